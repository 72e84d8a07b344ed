package tidewater

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/wake"
)

// Leave undoes [Client.Join], in order:
//
//  1. It deletes the instance's keys, so that no new work is sent to it. In an outage it waits for
//     that for a TTL, or half of the time until ctx's deadline if that is less.
//  2. It calls drain, if that is not nil. Views, the session and leaderships go on meanwhile.
//  3. It resigns: it ends the work of each [Candidacy.Lead] and [Instance.Assign], and waits for that to return.
//  4. It closes the session: see [Session.Close]. That ends its other grants, and waits for their release.
//
// If ctx ends first, the renewals stop. The session is then revoked when the last work has returned,
// unless it has expired. Later calls wait for the first, and return [ErrClosed].
//
// Work that wants to leave must call it on another goroutine, or it would wait for itself.
func (i *Instance) Leave(ctx context.Context, drain func(context.Context) error) error {
	err := ErrClosed
	i.leaving.Do(func() { err = i.leave(ctx, drain) })
	return err
}

// Deregistered waits until [Instance.Leave] has deleted the instance's keys, which in an outage may
// be after the drain has begun. A drain that puts one of those keys again must call it first: the
// deletion cannot tell that put from an earlier update, and would remove it.
func (i *Instance) Deregistered(ctx context.Context) error {
	removal := i.removal.Load()
	if removal == nil {
		return errors.New("tidewater: Leave has not begun to delete the instance's keys")
	}
	return i.client.awaitWrite(ctx, removal)
}

func (i *Instance) leave(ctx context.Context, drain func(context.Context) error) (err error) {
	defer i.saving.Wait()
	defer i.stopViews(ErrClosed)
	session := i.registrar.stop()
	if session != nil {
		i.deregister(ctx, session)
	}
	if drain != nil {
		err = drain(ctx)
	}
	i.resign(ErrClosed)
	if session == nil {
		return err
	}
	defer session.end(errSessionClosed)
	for _, candidacy := range i.candidacies {
		if !candidacy.takeTurn(ctx) {
			return errors.Join(err, fmt.Errorf("tidewater: the leader of %q has not stopped: %w", candidacy.name, context.Cause(ctx)))
		}
		candidacy.endTurn()
	}
	for stopped, name := range i.workers.Range {
		if cause := stopped.(*wake.Outcome).Wait(ctx); cause != nil {
			return errors.Join(err, fmt.Errorf("tidewater: the work on %q has not stopped: %w", name, cause))
		}
	}
	return errors.Join(err, session.Close(ctx))
}

func (i *Instance) deregister(ctx context.Context, session *Session) {
	limit := session.ttl
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r := i.registrar
	listed := &listing{seen: r.seen}
	if r.mayReturn {
		listed.values = r.values
	}
	// The keys go with the session in any case.
	leased, removal := session.remove(r.keys, listed, r.mayReturn), wake.NewOutcome()
	go func() {
		<-leased.Done()
		err := leased.Err()
		if err == nil {
			err = r.removeRestored(i.client.ctx)
		}
		removal.Set(err)
	}()
	i.removal.Store(removal)
	if err := i.Deregistered(ctx); err != nil {
		session.log.Warn("draining while still listed", "cause", err)
	}
}
