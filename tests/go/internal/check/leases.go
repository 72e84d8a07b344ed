package check

import (
	"fmt"
	"time"

	"tidewater/tests/internal/history"
)

// renewalSlack is how much longer than its TTL a lease must last after a renewal was sent. It makes
// the TTL hold from the reply's arrival too, if the reply took no longer than this.
const renewalSlack = 150 * time.Millisecond

// ending is the first sign that a lease was gone.
type ending struct {
	at   history.Time
	sign string
}

// firstCalls returns, for each lease, when a call of the kind was first sent.
func (m *model) firstCalls(kind history.Kind) map[int64]history.Time {
	first := map[int64]history.Time{}
	for _, op := range m.Ops {
		if at, known := first[op.Lease]; op.Kind == kind && (!known || op.Call < at) {
			first[op.Lease] = op.Call
		}
	}
	return first
}

// saysGone reports whether a reply says that its lease no longer exists.
func saysGone(op history.Op) bool {
	return op.Outcome == history.NoLease || op.Kind == history.Revoke && op.Outcome == history.OK
}

// endings collects the signs: a reply that says so, and the deletion of a key that was put with
// the lease or that holds a lock which its owner has not released.
func (m *model) endings() map[int64]ending {
	endings := map[int64]ending{}
	note := func(lease int64, at history.Time, format string, args ...any) {
		if earlier, known := endings[lease]; !known || at < earlier.at {
			endings[lease] = ending{at, fmt.Sprintf(format, args...)}
		}
	}
	released := m.firstCalls(history.Release)
	for _, op := range m.Ops {
		if saysGone(op) {
			note(op.Lease, op.Return, "%v", op)
		}
		if op.Lease == 0 || op.Outcome != history.OK || op.Kind != history.Put && op.Kind != history.Acquire {
			continue
		}
		key, since := op.Key, op.Revision
		if op.Kind == history.Acquire {
			key, since = op.Holder, m.token(op)
		}
		revision := m.deletion(key, since)
		at, deleted := m.seen[revision]
		if release, asked := released[op.Lease]; deleted && (op.Kind == history.Put || !asked || at < release) {
			note(op.Lease, at, "%s was deleted at revision %d", key, revision)
		}
	}
	return endings
}

// leasesLastTheirTTL checks that no client saw a lease gone less than a TTL after sending a
// renewal that was acknowledged, whether the acknowledgement came before or after.
func leasesLastTheirTTL(m *model, report reporter) {
	endings, revoked := m.endings(), m.firstCalls(history.Revoke)
	for _, op := range m.Ops {
		if op.Kind != history.Grant && op.Kind != history.Renew || op.Outcome != history.OK {
			continue
		}
		due := op.Call + op.TTL
		if op.Kind == history.Renew {
			due += renewalSlack
		}
		end, ended := endings[op.Lease]
		if !ended || end.at >= due {
			continue
		}
		// A revocation excuses an early end, but not a renewal acknowledged after the end.
		if revocation, asked := revoked[op.Lease]; asked && revocation < end.at && op.Call < end.at {
			continue
		}
		report("a lease was gone %v early, at %v (%s), despite %v", due-end.at, end.at, end.sign, op)
	}
}

// leasesEndAtOnce checks that one revision deletes all the keys put with a lease, and that a
// lease is not reported gone while they are still there.
func leasesEndAtOnce(m *model, report reporter) {
	deleted := map[int64]int64{}
	for _, op := range m.Ops {
		if op.Kind != history.Put || op.Lease == 0 || !op.Wrote() {
			continue
		}
		revision := m.deletion(op.Key, op.Revision)
		if other, known := deleted[op.Lease]; known && other != revision {
			report("the keys of lease %d went at different revisions, %d and %d", op.Lease, other, revision)
		}
		deleted[op.Lease] = revision
	}
	for _, op := range m.Ops {
		if !saysGone(op) {
			continue
		}
		if witness, found := m.precedes(op.Return, deleted[op.Lease]); found {
			report("a lease was reported gone before its keys were: %v, then %v", op, witness)
		}
	}
}

// endedLeasesStayEnded checks that no id is granted twice, and that no call finds a lease alive
// after some client saw it gone.
func endedLeasesStayEnded(m *model, report reporter) {
	endings, grants := m.endings(), map[int64]history.Op{}
	for _, op := range m.Ops {
		if op.Lease == 0 || op.Outcome != history.OK || op.Kind == history.Release {
			continue
		}
		if op.Kind == history.Grant {
			if other, taken := grants[op.Lease]; taken {
				report("one lease id was granted twice: %v and %v", other, op)
			}
			grants[op.Lease] = op
		}
		if end, ended := endings[op.Lease]; ended && end.at < op.Call {
			report("a lease was gone at %v (%s), yet alive for %v", end.at, end.sign, op)
		}
	}
}
