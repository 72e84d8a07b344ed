package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"tidewater/tests/internal/history"
)

// never is the revision of something that did not happen.
const never = math.MaxInt64

// model is a record with its log indexed.
type model struct {
	*history.Record
	// events is the log in the order of delivery.
	events []history.KeyValue
	head   int64
	// keys is sorted; versions holds each key's part of the log.
	keys     []string
	versions map[string][]history.KeyValue
	// stored finds the puts of a value.
	stored map[string][]history.KeyValue
	// seen is when any watch first showed each revision.
	seen map[int64]history.Time
	// compactions are those that may have taken effect.
	compactions []history.Op
	// witnesses are the linearizable calls, in the order sent.
	witnesses []history.Op
	floor     floor
}

func newModel(record *history.Record) *model {
	m := &model{
		Record:   record,
		head:     record.Log.Start - 1,
		versions: map[string][]history.KeyValue{},
		stored:   map[string][]history.KeyValue{},
		seen:     map[int64]history.Time{},
	}
	for _, reply := range record.Log.Replies {
		for _, event := range reply.Events {
			m.events = append(m.events, event.KeyValue)
			m.head = max(m.head, event.Mod)
			m.versions[event.Key] = append(m.versions[event.Key], event.KeyValue)
			m.stored[event.Value] = append(m.stored[event.Value], event.KeyValue)
		}
	}
	m.keys = slices.Sorted(maps.Keys(m.versions))
	for _, watch := range append([]*history.Watch{record.Log}, record.Watches...) {
		for _, reply := range watch.Replies {
			for _, event := range reply.Events {
				if at, known := m.seen[event.Mod]; !known || reply.At < at {
					m.seen[event.Mod] = reply.At
				}
			}
		}
	}
	var sightings []sighting
	for revision, at := range m.seen {
		sightings = append(sightings, sighting{at, revision})
	}
	for _, op := range record.Ops {
		if op.Kind == history.Compact && (op.Outcome == history.OK || op.Outcome == history.Unknown) {
			m.compactions = append(m.compactions, op)
		}
		if linearizable(op) {
			m.witnesses = append(m.witnesses, op)
		}
		if op.Outcome == history.OK {
			sightings = append(sightings, sighting{op.Return, op.Revision})
		}
	}
	slices.SortFunc(m.witnesses, func(a, b history.Op) int { return cmp.Compare(a.Call, b.Call) })
	m.floor = newFloor(sightings)
	return m
}

// get returns the key as it was at a revision, and whether it existed.
func (m *model) get(key string, revision int64) (history.KeyValue, bool) {
	versions := m.versions[key]
	after := sort.Search(len(versions), func(i int) bool { return versions[i].Mod > revision })
	if after == 0 || versions[after-1].Deleted() {
		return history.KeyValue{}, false
	}
	return versions[after-1], true
}

// list returns the keys in a range as they were at a revision.
func (m *model) list(r history.Range, revision int64) []history.KeyValue {
	var found []history.KeyValue
	first, _ := slices.BinarySearch(m.keys, r.Key)
	for _, key := range m.keys[first:] {
		if !r.Contains(key) {
			break
		}
		if kv, exists := m.get(key, revision); exists {
			found = append(found, kv)
		}
	}
	return found
}

// deletion returns the first revision after the given one that deleted the key, or never.
func (m *model) deletion(key string, after int64) int64 {
	for _, version := range m.versions[key] {
		if version.Mod > after && version.Deleted() {
			return version.Mod
		}
	}
	return never
}

// compactedBy returns the highest revision that a compaction had been asked for by a time.
func (m *model) compactedBy(at history.Time) int64 {
	var highest int64
	for _, op := range m.compactions {
		if op.Call <= at {
			highest = max(highest, op.At)
		}
	}
	return highest
}

// precedes returns a call which proves that a revision was not yet committed at a time.
func (m *model) precedes(at history.Time, revision int64) (history.Op, bool) {
	next := sort.Search(len(m.witnesses), func(i int) bool { return m.witnesses[i].Call > at })
	if next == len(m.witnesses) || m.witnesses[next].Revision >= revision {
		return history.Op{}, false
	}
	return m.witnesses[next], true
}

// ours reports whether only recorded calls touch the key.
func (m *model) ours(key string) bool { return history.Prefixed(m.Prefix).Contains(key) }

// sighting says that some client knew a revision to be committed at a time.
type sighting struct {
	at       history.Time
	revision int64
}

// floor holds sightings in order of time, each raised to the highest revision so far.
type floor []sighting

func newFloor(sightings []sighting) floor {
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(sightings); i++ {
		sightings[i].revision = max(sightings[i].revision, sightings[i-1].revision)
	}
	return sightings
}

// before returns the highest revision known to be committed before a time.
func (f floor) before(at history.Time) int64 {
	later := sort.Search(len(f), func(i int) bool { return f[i].at >= at })
	if later == 0 {
		return 0
	}
	return f[later-1].revision
}
