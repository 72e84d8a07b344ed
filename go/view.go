package tidewater

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// View is a local copy of a range, which the client keeps current whether or not anybody reads it.
// After a break it resumes, fetches what has changed if history was compacted, or lists the range
// again if that was replaced.
type View struct {
	set  *viewSet
	keys Range
	feed *feed.Feed
	// updated fires when the keys change, or the view turns fresh.
	updated wake.Signal
	// sorting lets one snapshot at a time bring sorted up to date. It is taken before the set's lock.
	sorting sync.Mutex

	// These are guarded by the set's lock.
	entries map[string]*mvccpb.KeyValue
	// sorted is the last snapshot's keys, and edits is what has changed since, with nil for a
	// deleted key. While edits is nil, the next snapshot must sort all of entries.
	sorted   []*mvccpb.KeyValue
	edits    map[string]*mvccpb.KeyValue
	revision int64
	changes  uint64
}

// Snapshot is what a view showed at one moment. Its keys are shared, and must not be changed.
type Snapshot struct {
	// KVs is the range at Revision, in the order of its keys.
	KVs      []*mvccpb.KeyValue
	Revision int64
	// Age says that KVs has every change that was committed more than this long ago.
	Age time.Duration
	// Stale means that Age has reached [Config.StaleAfter], or that the keys came from a file.
	Stale bool
}

// Range returns the keys that the view follows.
func (v *View) Range() Range { return v.keys }

// Get returns one key, or nil, without the cost of a snapshot. It must not be changed.
func (v *View) Get(key string) (kv *mvccpb.KeyValue, stale bool) {
	v.set.mu.Lock()
	defer v.set.mu.Unlock()
	return v.entries[key], v.set.isStale()
}

// Snapshot returns what the view shows now. A stale view keeps its last keys.
func (v *View) Snapshot() Snapshot {
	snapshot, _ := v.snapshot()
	return snapshot
}

// snapshot sorts outside the set's lock, which all of the client's watches wait for.
func (v *View) snapshot() (_ Snapshot, changes uint64) {
	v.sorting.Lock()
	defer v.sorting.Unlock()
	v.set.mu.Lock()
	kvs, edits := v.sorted, v.edits
	isCurrent := edits != nil && len(edits) == 0
	if edits == nil {
		kvs = v.unsorted()
	}
	if !isCurrent {
		v.edits = map[string]*mvccpb.KeyValue{}
	}
	revision, changes, confirmed, isLive := v.revision, v.changes, v.set.confirmed, v.set.listing != nil
	v.set.mu.Unlock()
	if !isCurrent {
		if edits == nil {
			slices.SortFunc(kvs, byKey)
		} else {
			kvs = merge(kvs, edits)
		}
		v.set.mu.Lock()
		if v.edits != nil {
			v.sorted = kvs
		}
		v.set.mu.Unlock()
	}
	return Snapshot{KVs: kvs, Revision: revision, Age: confirmed.Elapsed(), Stale: !isLive || v.set.isOld(confirmed)}, changes
}

// merge returns a copy of sorted with the edits made, or nil if no key is left.
func merge(sorted []*mvccpb.KeyValue, edits map[string]*mvccpb.KeyValue) []*mvccpb.KeyValue {
	merged := make([]*mvccpb.KeyValue, 0, len(sorted)+len(edits))
	for _, key := range slices.Sorted(maps.Keys(edits)) {
		place, isThere := slices.BinarySearchFunc(sorted, &mvccpb.KeyValue{Key: []byte(key)}, byKey)
		merged = append(merged, sorted[:place]...)
		if sorted = sorted[place:]; isThere {
			sorted = sorted[1:]
		}
		if kv := edits[key]; kv != nil {
			merged = append(merged, kv)
		}
	}
	if merged = append(merged, sorted...); len(merged) == 0 {
		return nil
	}
	return slices.Clip(merged)
}

// byKey is a variable so that a test can hold up a sort.
var byKey = func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) }

func (v *View) unsorted() []*mvccpb.KeyValue {
	return slices.Clip(slices.AppendSeq(slices.Grow([]*mvccpb.KeyValue(nil), len(v.entries)), maps.Values(v.entries)))
}

// Updates yields a snapshot at once, and another when the keys have changed or the view has turned
// stale or fresh, until ctx ends or the instance leaves. A slow loop skips to the latest, and holds
// up nothing else. For every single change, use [Client.Watch].
func (v *View) Updates(ctx context.Context) iter.Seq[Snapshot] {
	return func(yield func(Snapshot) bool) {
		var shown uint64
		for wasStale, isFirst := false, true; ctx.Err() == nil && v.set.ctx.Err() == nil; isFirst = false {
			updated := v.updated.Next()
			snapshot, changes := v.snapshot()
			var turnsStale <-chan time.Time
			if !snapshot.Stale {
				turnsStale = time.After(v.set.client.staleAfter - snapshot.Age)
			}
			if (isFirst || changes != shown || snapshot.Stale != wasStale) && !yield(snapshot) {
				return
			}
			shown, wasStale = changes, snapshot.Stale
			select {
			case <-updated:
			case <-turnsStale:
			case <-ctx.Done():
			case <-v.set.ctx.Done():
			}
		}
	}
}

// Leader returns the leader's key in a view of an [Election], or nil. Its CreateRevision is the
// fencing token. The oldest key leads, unless it has no lease: nobody wins behind such a key.
func (s Snapshot) Leader() *mvccpb.KeyValue {
	if len(s.KVs) == 0 {
		return nil
	}
	oldest := slices.MinFunc(s.KVs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) })
	if oldest.Lease == 0 {
		return nil
	}
	return oldest
}

func (v *View) replace(kvs []*mvccpb.KeyValue, revision int64) {
	v.entries = make(map[string]*mvccpb.KeyValue, len(kvs))
	for _, kv := range kvs {
		v.entries[string(kv.Key)] = kv
	}
	v.revision, v.sorted, v.edits = revision, nil, nil
	v.changed()
}

func (v *View) apply(events []*mvccpb.Event, through int64) {
	for _, event := range events {
		key := string(event.Kv.Key)
		if isDeletion(event) {
			delete(v.entries, key)
		} else {
			v.entries[key] = event.Kv
		}
		if v.edits != nil {
			v.edits[key] = v.entries[key]
		}
	}
	// A view that nobody reads must not gather edits without end, and past this a sort is as quick.
	if len(v.edits) > len(v.entries)/2 {
		v.sorted, v.edits = nil, nil
	}
	if v.revision = through; len(events) > 0 {
		v.changed()
	}
}

func (v *View) changed() {
	v.changes++
	v.updated.Fire()
}

func (v *View) newest() (newest *mvccpb.KeyValue, known bool) {
	v.set.mu.Lock()
	defer v.set.mu.Unlock()
	for _, kv := range v.entries {
		if kv.ModRevision > newest.GetModRevision() {
			newest = kv
		}
	}
	return newest, true
}
