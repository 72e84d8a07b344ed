package tidewater

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
)

// watchAfter spares the many locks that are released sooner a watch. It starts from the past, and
// misses nothing.
const watchAfter = 50 * time.Millisecond

// Grant is one unbroken hold on a lock or a leadership. Once it has ended, even by doubt, it never
// comes back: only [Grant.Resume] or [Candidacy.Lead] hands out the next.
//
// Calls through its KV are applied only if the lock is still held when they commit, and otherwise
// fail with [ErrFenced].
type Grant struct {
	clientv3.KV

	claim *claim
	ctx   context.Context
	end   context.CancelCauseFunc
	// run has the renewals that count for the key.
	run atomic.Pointer[run]
}

func newGrant(claim *claim, at *place) *Grant {
	g := &Grant{claim: claim}
	g.ctx, g.end = context.WithCancelCause(claim.ctx)
	g.KV = conn.KV(guarded{claim.session.client.Conn(), claim.fence(), claim.lose})
	g.run.Store(at.run)
	go g.followKey(at)
	go func() {
		for g.Err() == nil {
			clock.Sleep(g.ctx, min(g.run.Load().untilDoubt(), clock.Nap))
		}
	}()
	return g
}

func (g *Grant) followKey(at *place) {
	session, key := g.claim.session, g.claim.key
	isTaken := func(_ string, kv *mvccpb.KeyValue) bool {
		return !session.owns(kv) || kv.CreateRevision != g.claim.token
	}
	for clock.Sleep(g.ctx, watchAfter); g.ctx.Err() == nil; {
		ctx, cancel := wake.Either(g.ctx, at.run.ctx)
		go g.standInForRoll(ctx, at.run)
		taken := session.awaitChange(ctx, at.from, at.run.proof, []string{key}, isTaken)
		cancel()
		if taken {
			session.log.Warn("the lock's key was taken from its session", "key", key)
			g.claim.lose()
			return
		}
		g.run.Store(at.run.frozen())
		for at = nil; at == nil && g.ctx.Err() == nil; {
			var err error
			if at, err = g.lookAgain(g.ctx); err != nil {
				session.client.rejected(g.ctx, "cannot read the lock's key", err)
			} else if g.Err() == nil {
				g.run.Store(at.run)
			}
		}
	}
}

// standInForRoll reads the key if a roll call behind a proxy is so late that renewals stop counting.
func (g *Grant) standInForRoll(ctx context.Context, r *run) {
	left := func() time.Duration { return r.proof.Load().Left(proofTTLs * r.ttl) }
	for clock.Sleep(ctx, max(left(), pauseAfterRejection)) {
		if left() > 0 || !r.link.IsProxied() {
			continue
		}
		if at, err := g.lookAgain(ctx); err == nil {
			r.proof.Raise(at.from.Sent)
		}
	}
}

// lookAgain must be answered before any renewal counts. So behind a proxy it is repeated as a renewal is.
func (g *Grant) lookAgain(ctx context.Context) (*place, error) {
	type outcome struct {
		at  *place
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, silent := make(chan outcome, 1), make(chan struct{}, 1)
	var sent clock.Moment
	for silences := 0; ; silences++ {
		current, err := g.claim.session.soundRun(ctx)
		if err != nil {
			return nil, err
		}
		if silences == 0 || current.link.AdmitRepeat(ctx, sent) {
			sent = clock.Now()
			go func() {
				at, err := g.claim.look(ctx)
				wake.Offer(outcomes, outcome{at, err})
			}()
		}
		answered := current.link.AfterSilence(g.run.Load().patience(silences), func() { wake.Offer(silent, struct{}{}) })
		select {
		case first := <-outcomes:
			answered()
			return first.at, first.err
		case <-silent:
			answered()
		}
	}
}

// Token is the fencing token, which rises from holder to holder. Store it in 64 bits.
func (g *Grant) Token() int64 { return g.claim.token }

// Fence lets another process make fenced writes, with [Client.Fenced].
func (g *Grant) Fence() Fence { return g.claim.fence() }

// Context ends when the grant does. Do the holder's work under it.
func (g *Grant) Context() context.Context { return g.ctx }

// Err is nil while it is safe to act as the holder. It is then [ErrInDoubt] if the lock may still
// be resumed, or [ErrFenced]. It reads the clock, so it is right even just after a pause: ask
// before each step of the work.
func (g *Grant) Err() error {
	if g.run.Load().inDoubt() {
		g.end(ErrInDoubt)
	}
	if cause := context.Cause(g.claim.ctx); cause != nil {
		return fenced(cause)
	}
	return context.Cause(g.ctx)
}

// ValidUntil is the earliest that the lock can pass on by expiry, so work must have stopped by then.
// A suspend of the machine brings it forward, so ask again rather than keep it.
func (g *Grant) ValidUntil() time.Time { return g.run.Load().validUntil() }

// Resume waits out a doubt. If the cluster then shows that nobody else has had the lock, it returns
// a new grant with the same token. If not, it fails with [ErrFenced].
func (g *Grant) Resume(ctx context.Context) (*Grant, error) {
	if g.Err() == nil {
		return g, nil
	}
	return g.claim.await(ctx, nil, true)
}

// Proclaim changes the value that those who follow the [Election] see.
func (g *Grant) Proclaim(ctx context.Context, value string) error {
	_, err := g.Put(ctx, g.claim.key, value, clientv3.WithLease(g.claim.session.id))
	return err
}

// Release ends the grant, and hands the lock to the next in the queue. Call it for a grant that has
// ended too. If ctx ends first, the error is [ErrOutcomeUnknown], and the client keeps trying.
func (g *Grant) Release(ctx context.Context) error {
	return g.claim.session.client.awaitWrite(ctx, g.claim.withdraw())
}
