package check

import (
	"cmp"
	"slices"
	"time"

	"tidewater/tests/internal/history"
)

// acknowledgedWritesSurvive finds each acknowledged write in the log, at the revision of its
// reply. The run ends with a read of everything on every node, which ties the log to the disks.
func acknowledgedWritesSurvive(m *model, report reporter) {
	for _, op := range m.Ops {
		if !op.Wrote() {
			continue
		}
		puts := m.stored[op.Value]
		if !slices.ContainsFunc(puts, func(kv history.KeyValue) bool { return kv.Mod == op.Revision }) {
			report("an acknowledged write is not at its revision: %v; the log has its value at %+v", op, puts)
			continue
		}
		if op.Kind == history.Delete {
			if left := m.list(op.Range, op.Revision); len(left) > 0 {
				report("after %v there is still %+v", op, left[0])
			}
		} else if kv, _ := m.get(op.Key, op.Revision); kv.Value != op.Value || kv.Lease != op.Lease {
			report("after %v the key is %+v", op, kv)
		}
	}
}

// revisionsFormOneSequence checks that the log has no gap or repeat, that each version follows
// from the one before, and that no two writes were told the same revision.
func revisionsFormOneSequence(m *model, report reporter) {
	last := m.Log.Start - 1
	for _, reply := range m.Log.Replies {
		for i, event := range reply.Events {
			continues := i > 0 && event.Mod == last
			if !continues && event.Mod != last+1 {
				report("at %v the watch on all keys at %s went from revision %d to %d", reply.At, reply.Node, last, event.Mod)
			}
			last = event.Mod
		}
	}
	for _, event := range m.events {
		if !m.ours(event.Key) {
			continue
		}
		previous, existed := m.get(event.Key, event.Mod-1)
		follows := event.Version == previous.Version+1 && event.Create == cmp.Or(previous.Create, event.Mod)
		if event.Deleted() && !existed || !event.Deleted() && !follows {
			report("version %+v cannot follow %+v", event, previous)
		}
	}
	writers := map[int64]history.Op{}
	for _, op := range m.Ops {
		if !op.Wrote() {
			continue
		}
		if other, taken := writers[op.Revision]; taken {
			report("two writes got one revision: %v and %v", other, op)
		}
		writers[op.Revision] = op
	}
}

// onlyCommittedWritesShow traces every change in the log to a call that may have made it.
func onlyCommittedWritesShow(m *model, report reporter) {
	sent := map[string]bool{}
	// asked holds what each revision was to delete. The zero range holds no key.
	asked := map[int64]history.Range{}
	for _, op := range m.Ops {
		if !op.Writes() {
			continue
		}
		sent[op.Value] = true
		puts := m.stored[op.Value]
		switch {
		case len(puts) == 0:
			continue
		case len(puts) > 1:
			report("one write was applied %d times: %v as %+v", len(puts), op, puts)
		case op.Outcome != history.Unknown && !op.Wrote():
			report("a write was refused, yet applied at revision %d: %v", puts[0].Mod, op)
		}
		if op.Kind == history.Delete {
			asked[puts[0].Mod] = op.Range
		}
	}
	for _, event := range m.events {
		if !m.ours(event.Key) {
			continue
		}
		// The keys in a lock's queue have no value. Deletions of leased keys are judged with leases.
		if event.Value != "" && !sent[event.Value] {
			report("nobody wrote %+v", event)
		}
		if previous, _ := m.get(event.Key, event.Mod-1); event.Deleted() && previous.Lease == 0 &&
			!asked[event.Mod].Contains(event.Key) {
			report("nobody deleted %s at revision %d", event.Key, event.Mod)
		}
	}
}

// readsMatchTheirRevision compares every read, however stale it may be, with the log.
func readsMatchTheirRevision(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Outcome == history.OK && op.Revision > m.head {
			report("a reply names a revision past the last one, %d: %v", m.head, op)
			continue
		}
		if op.Kind != history.Get {
			continue
		}
		if op.Outcome == history.Compacted && op.At >= m.compactedBy(op.Return) {
			report("a read was told of a compaction that nobody asked for: %v", op)
		}
		if op.Outcome != history.OK {
			continue
		}
		want := m.list(op.Range, cmp.Or(op.At, op.Revision))
		if op.Shape != nil {
			count, more := int64(len(want)), false
			if want, more = shaped(want, *op.Shape); op.Count != count || op.More != more {
				report("%v should have count %d and more %v", op, count, more)
			}
		}
		if !slices.Equal(op.KVs, want) {
			got, want := firstDifference(op.KVs, want)
			report("%v returned %+v where the log has %+v", op, got, want)
		}
	}
}

// shaped returns what a read of that shape shows of a list, and whether its limit cut any off.
func shaped(list []history.KeyValue, shape history.Shape) (shown []history.KeyValue, more bool) {
	if shape.CountOnly {
		return nil, false
	}
	for _, kv := range list {
		if shape.KeysOnly {
			kv.Value = ""
		}
		if kv.Mod >= shape.MinMod {
			shown = append(shown, kv)
		}
	}
	if shape.Descending {
		slices.Reverse(shown)
	}
	if shape.Limit > 0 && int64(len(shown)) > shape.Limit {
		return shown[:shape.Limit], true
	}
	return shown, false
}

// firstDifference returns the first items at which two lists differ; nothing for one that ends.
func firstDifference[T comparable](a, b []T) ([]T, []T) {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	return a[:min(1, len(a))], b[:min(1, len(b))]
}

// linearizable reports whether the call's reply must reflect all that was committed before it.
func linearizable(op history.Op) bool {
	return op.Outcome == history.OK && (op.Writes() || op.Kind == history.Get && !op.Serializable)
}

// revisionsFollowRealTime checks linearizability across keys: once any client has seen a
// revision, by any means, no later call may act as of an earlier one.
func revisionsFollowRealTime(m *model, report reporter) {
	for _, op := range m.Ops {
		known := m.floor.before(op.Call)
		if linearizable(op) && (op.Revision < known || op.Wrote() && op.Revision == known) {
			report("revision %d had been seen before %v", known, op)
		}
		if op.Kind == history.Get && !op.Serializable && op.Outcome == history.FutureRevision && op.At <= known {
			report("revision %d had been seen before %v", known, op)
		}
	}
}

// unstatedAge is how stale an answer with no age may be, at the default election timeout.
const unstatedAge = 3 * time.Second

// staleReadsAreAsFreshAsTheySay checks that a read lacks nothing that is older than its age. A limit
// shows that every node has been upgraded, and so would state one.
func staleReadsAreAsFreshAsTheySay(m *model, report reporter) {
	limits := m.answered(history.Limit)
	for _, op := range m.Ops {
		age := op.Age
		if age == 0 && op.Serializable && len(limits) > 0 && op.Call > limits[0].Return {
			age = unstatedAge
		}
		if known := m.floor.before(op.Call - age); age != 0 && op.Outcome == history.OK && op.Revision < known {
			report("revision %d had been seen longer ago than the age of %v", known, op)
		}
	}
}

// amnesiacsCatchUpFirst checks that a restarted node, which may have lost data, answers nothing,
// not even a call that may be stale, until it has all that was committed before it came back.
func amnesiacsCatchUpFirst(m *model, report reporter) {
	for _, fault := range m.Faults {
		if len(fault.Stopped) == 0 {
			continue
		}
		known := m.floor.before(fault.At)
		for _, op := range m.Ops {
			answered := op.Outcome == history.OK && (op.Kind == history.Get || op.Kind == history.WatchNow)
			if answered && op.Call > fault.At && op.Revision < known && slices.Contains(fault.Stopped, op.Node) {
				report("revision %d was committed before %q at %v, yet the node answered %v", known, fault.What, fault.At, op)
			}
		}
	}
}
