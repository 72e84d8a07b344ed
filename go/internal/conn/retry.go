package conn

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater/internal/clock"
	"tidewater/internal/pilot"
	"tidewater/internal/wake"
)

const (
	firstPause   = 25 * time.Millisecond
	longestPause = 800 * time.Millisecond
	// How long a node may turn calls away before the client looks for another. The second outlasts
	// an election, in which all nodes are alike.
	patienceWithLoad     = time.Second
	patienceWithNoLeader = 2 * time.Second
)

func pauseAfter(failures int) time.Duration {
	return clock.Jitter(min(firstPause<<min(failures, 10), longestPause))
}

// Retry is one run of failures.
type Retry struct {
	// Patient outlasts a password that has been changed under a running client, which may yet be
	// given the new one.
	Patient bool

	failures int
	// silences counts the failures that were of the kind unanswered.
	silences     int
	refusedOn    *Link
	refusedSince time.Time
}

// Succeeded ends the run.
func (r *Retry) Succeeded() { *r = Retry{Patient: r.Patient} }

// Progressed ends the run, except that the patience which slow answers have earned is kept.
func (r *Retry) Progressed() { *r = Retry{Patient: r.Patient, silences: r.silences} }

// Wait acts on a failure on link, and returns when the next attempt is due or ctx ends. It returns
// an error if there should be no other.
func (r *Retry) Wait(ctx context.Context, link *Link, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	f, ok := errors.AsType[*failure](err)
	if !ok {
		return err
	}
	if link.Usable() {
		link.router.note(f.err)
	}
	switch f.kind {
	case final:
		return f.err
	case loginRefused:
		if !r.Patient || !link.router.hasLoggedIn.Load() {
			return f.err
		}
	case loginExpired:
		if f.token == nil {
			return f.err
		}
		link.login.forget(f.token)
	case turnedAway:
		r.turnedAway(link, f)
	case broken:
		link.doubtAfter(f)
	case limited:
		// Every node would say the same, and this one serves the client's other calls.
		clock.Sleep(ctx, max(f.hint, firstPause))
		return nil
	case unanswered:
		r.silences++
		return nil
	}
	pause := pauseAfter(r.failures)
	if r.Patient {
		pause = pilot.Hurried(pause, link.router.late.shortestTTL())
	}
	// The pause spares the node, so it ends if the client moves meanwhile.
	var moved <-chan struct{}
	if link.Usable() {
		moved = link.Left()
	}
	select {
	case <-time.After(pause):
	case <-moved:
	case <-ctx.Done():
	}
	r.failures++
	// The hint binds only while the client stays with that node.
	for hint := time.After(f.hint); ; r.turnedAway(link, f) {
		select {
		case <-time.After(patienceWithLoad):
			// The last search may have found no other.
			continue
		case <-hint:
		case <-link.Left():
		case <-ctx.Done():
		}
		return nil
	}
}

func (r *Retry) turnedAway(link *Link, f *failure) {
	if r.refusedOn != link {
		r.refusedOn, r.refusedSince = link, time.Now()
	}
	refusing := time.Since(r.refusedSince)
	switch {
	case f.hint > 0:
		if refusing+f.hint >= patienceWithLoad {
			wake.Offer(link.advice, advice{cause: f.err, needsOther: true})
		}
	// A refusal without a hint comes from a node that is going away, or whose cluster is superseded.
	case errors.Is(f.err, errRefused), errors.Is(f.err, errSuperseded):
		link.leave(f.err)
	case f.isCutOff, refusing >= pilot.Hurried(patienceWithNoLeader, link.router.late.shortestTTL()):
		wake.Offer(link.advice, advice{cause: f.err, hasNoLeader: true})
	}
}

// doubtAfter takes a broken call for advice to move, unless the cause is one that all nodes share. A
// client that dropped its connection first would have none under overload, when calls break most.
func (l *Link) doubtAfter(f *failure) {
	if !f.replyTooLong && !errors.Is(f.err, rpctypes.ErrLeaderChanged) {
		wake.Offer(l.advice, advice{cause: f.err, needsOther: errors.Is(f.err, errBadlyLinked)})
	}
}
