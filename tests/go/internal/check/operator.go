package check

import (
	"slices"
	"sort"

	"tidewater/tests/internal/history"
)

// keyOverhead is what a key counts against a limit besides its name and value.
const keyOverhead = 64

func (m *model) answered(kind history.Kind) []history.Op {
	var ops []history.Op
	for _, op := range m.Ops {
		if op.Kind == kind && op.Outcome == history.OK {
			ops = append(ops, op)
		}
	}
	return ops
}

// mustKnow returns whether a call asked of a revision that was retained, and was made when every
// node had been upgraded.
func (m *model) mustKnow() func(date history.Op) bool {
	limits := m.answered(history.Limit)
	return func(date history.Op) bool {
		return len(limits) > 0 && date.At > max(limits[0].Revision, m.compactedBy(date.Return))
	}
}

// revisionsHaveOneDate checks that every node always gives a revision the same time.
func revisionsHaveOneDate(m *model, report reporter) {
	mustKnow, dates := m.mustKnow(), map[int64]history.Op{}
	for _, op := range m.answered(history.Date) {
		if op.Seconds == 0 {
			if mustKnow(op) {
				report("a revision has no time: %v", op)
			}
			continue
		}
		if other, known := dates[op.At]; known && other.Seconds != op.Seconds {
			report("a revision has two times: %v and %v", other, op)
		}
		dates[op.At] = op
	}
}

// causesAreTrue compares the stated cause of each deletion with the calls that can have made it.
func causesAreTrue(m *model, report reporter) {
	ends := map[int64][]history.Cause{}
	for _, op := range m.answered(history.Grant) {
		ends[op.Lease] = []history.Cause{history.Expired}
	}
	for lease := range m.firstCalls(history.Revoke) {
		ends[lease] = []history.Cause{history.Expired, history.Revoked}
	}
	for _, op := range m.answered(history.Revoke) {
		ends[op.Lease] = []history.Cause{history.Revoked}
	}
	ends[0] = []history.Cause{history.Deleted}
	possible := map[int64][]history.Cause{}
	for _, event := range m.events {
		// A lock's key, which has no value, can also be released.
		if previous, _ := m.get(event.Key, event.Mod-1); event.Deleted() && m.ours(event.Key) && previous.Value != "" {
			possible[event.Mod] = ends[previous.Lease]
		}
	}
	mustKnow := m.mustKnow()
	for _, op := range m.answered(history.Date) {
		causes := possible[op.At]
		if len(causes) > 0 && !slices.Contains(causes, op.Cause) && (op.Cause != history.UnknownCause || mustKnow(op)) {
			report("the cause should be one of %v: %v", causes, op)
		}
	}
}

// holding is a tenant's keys from a revision on.
type holding struct {
	since int64
	keys  []history.KeyValue
}

func (h holding) use() history.Use {
	var bytes int
	leases := map[int64]bool{0: true}
	for _, kv := range h.keys {
		bytes += len(kv.Key) + history.Size(kv.Value) + keyOverhead
		leases[kv.Lease] = true
	}
	return history.Use{Bytes: bytes, Leases: len(leases) - 1}
}

func (h holding) after(change history.KeyValue) holding {
	keys := slices.DeleteFunc(slices.Clone(h.keys), func(kv history.KeyValue) bool { return kv.Key == change.Key })
	if !change.Deleted() {
		keys = append(keys, change)
	}
	return holding{change.Mod, keys}
}

// limitsAreExact checks that a tenant is never over its limit, is refused only what would take it
// over, and has its use counted by every node as the log has it.
func limitsAreExact(m *model, report reporter) {
	for _, limit := range m.answered(history.Limit) {
		isOver := func(h holding) bool { return h.use().Bytes > limit.Use.Bytes || h.use().Leases > limit.Use.Leases }
		holdings := []holding{{}}
		for _, event := range m.events {
			if limit.Contains(event.Key) {
				next := holdings[len(holdings)-1].after(event)
				if holdings = append(holdings, next); isOver(next) {
					report("revision %d takes the tenant to %+v despite %v", event.Mod, next.use(), limit)
				}
			}
		}
		at := func(revision int64) int {
			return sort.Search(len(holdings), func(i int) bool { return holdings[i].since > revision }) - 1
		}
		for _, op := range m.answered(history.Usage) {
			if want := holdings[at(op.Revision)].use(); *op.Use != want {
				report("the log has %+v for %v", want, op)
			}
		}
		for _, op := range m.Ops {
			if op.Outcome != history.OverLimit {
				continue
			}
			latest := m.head
			if witness, found := m.precedes(op.Return, never); found {
				latest = witness.Revision
			}
			first := at(m.floor.before(op.Call))
			put := history.KeyValue{Key: op.Key, Value: op.Value, Version: 1, Lease: op.Lease}
			if !slices.ContainsFunc(holdings[first:max(first, at(latest))+1], func(h holding) bool { return isOver(h.after(put)) }) {
				report("the tenant had room for %v", op)
			}
		}
	}
}
