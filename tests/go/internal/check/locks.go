package check

import (
	"slices"

	"tidewater/tests/internal/history"
)

// tenure returns the revisions at which a key became the oldest in its queue and was deleted.
func (m *model) tenure(op history.Op) (from, until int64) {
	from = op.Token
	for _, ahead := range m.list(history.Prefixed(op.Queue), op.Token) {
		if ahead.Create < op.Token {
			from = max(from, m.deletion(ahead.Key, op.Token))
		}
	}
	return from, m.deletion(op.Holder, op.Token)
}

// grantsGoToTheOldest checks that each winner was the oldest live key of its queue at some
// moment during its call. Only one key is the oldest at a revision, and keys leave in time for
// younger ones, so this gives single holders and rising tokens.
func grantsGoToTheOldest(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Kind != history.Acquire || op.Outcome != history.OK {
			continue
		}
		op.Token = m.token(op)
		if kv, exists := m.get(op.Holder, op.Token); !exists || kv.Create != op.Token || kv.Lease != op.Lease {
			report("the token is not the revision that created the winner's key, %+v: %v", kv, op)
			continue
		}
		from, until := m.tenure(op)
		if until <= max(from, m.floor.before(op.Call)) {
			report("a candidate won although its key was never the oldest (those ahead gone at %d, its own at %d): %v", from, until, op)
		} else if witness, found := m.precedes(op.Return, from); found {
			report("a candidate won before those ahead were gone, at revision %d: %v, then %v", from, op, witness)
		}
	}
}

// token returns a grant's token. If the reply held none, that is the creation of the first key
// of its name which was not known to be gone when the call was sent.
func (m *model) token(op history.Op) int64 {
	if op.Token != 0 {
		return op.Token
	}
	known := m.floor.before(op.Call)
	for _, version := range m.versions[op.Holder] {
		if version.Version == 1 && m.deletion(op.Holder, version.Mod) > known {
			return version.Mod
		}
	}
	return 0
}

// holdersStopInTime checks that no client called itself the holder before its key was the oldest,
// or once anybody had seen that key gone.
func holdersStopInTime(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Kind != history.Hold {
			continue
		}
		from, until := m.tenure(op)
		if _, early := m.precedes(op.Return, from); early || until <= max(from, m.floor.before(op.Call)) {
			report("a client acted outside its tenure, from revision %d to %d: %v", from, until, op)
		}
	}
}

// fencesHold checks that a write guarded by a token passes exactly while its key lives, and
// that its writer then held the lock.
func fencesHold(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Kind != history.Fenced {
			continue
		}
		from, until := m.tenure(op)
		for _, put := range m.stored[op.Value] {
			if put.Mod <= from || put.Mod > until {
				report("a fenced write passed at revision %d, outside its holder's tenure from %d to %d: %v", put.Mod, from, until, op)
			}
		}
		if op.Outcome == history.OK && op.Failed && op.Revision < until {
			report("a fenced write failed although its key lived: %v", op)
		}
	}
}

// releasesTakeEffect checks that a holder's key is gone at the revision of its release's reply.
func releasesTakeEffect(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Kind != history.Release || op.Outcome != history.OK {
			continue
		}
		if kv, exists := m.get(op.Holder, op.Revision); exists {
			report("after %v there is still %+v", op, kv)
		}
	}
}

// jobsNeverOverlap checks that no job runs on after its successor has begun, and that each job's
// token is a revision that created a key in its queue.
func jobsNeverOverlap(m *model, report reporter) {
	newest := map[string]history.Op{}
	for _, op := range m.Ops {
		if op.Kind != history.Work || op.Token == newest[op.Queue].Token {
			continue
		}
		if op.Token < newest[op.Queue].Token {
			report("a job ran on after its successor had begun: %v, then %v", newest[op.Queue], op)
			continue
		}
		newest[op.Queue] = op
		queue := m.list(history.Prefixed(op.Queue), op.Token)
		if !slices.ContainsFunc(queue, func(kv history.KeyValue) bool { return kv.Create == op.Token }) {
			report("a job's token created no key in its queue: %v", op)
		}
	}
}
