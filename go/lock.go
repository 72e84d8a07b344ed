package tidewater

import (
	"context"
	"errors"

	"tidewater/internal/wake"
)

// Lock waits for a lock, in order of arrival and through any outage. If ctx ends, it gives up its
// place in the queue.
//
// Locks are not re-entrant. Names must not nest: "a" also waits for the holders of "a/b".
func (s *Session) Lock(ctx context.Context, name string) (*Grant, error) {
	return s.acquire(ctx, name, "", "", true)
}

// TryLock takes a lock if nobody holds it, and otherwise fails with [ErrLocked].
func (s *Session) TryLock(ctx context.Context, name string) (*Grant, error) {
	return s.acquire(ctx, name, "", "", false)
}

// Campaign is [Session.Lock] with a value, which those who follow the [Election] see.
func (s *Session) Campaign(ctx context.Context, name, value string) (*Grant, error) {
	return s.acquire(ctx, name, "", value, true)
}

func (s *Session) acquire(ctx context.Context, name, suffix, value string, mayQueue bool) (*Grant, error) {
	if name == "" {
		return nil, invalid("a lock needs a name")
	}
	ctx, cancel := wake.Either(ctx, s.ctx)
	defer cancel()
	for {
		claim, err := s.enter(ctx, name, suffix, value, mayQueue)
		if err != nil {
			return nil, s.explain(err)
		}
		grant, err := claim.await(ctx, claim.first, mayQueue)
		if err == nil {
			return grant, nil
		}
		// So that the caller's next try does not find this one ahead. It goes on if ctx has ended.
		_ = claim.withdraw().Wait(ctx)
		// A waiter whose key was deleted queues again. If the lease has gone too, that says so.
		if !errors.Is(err, ErrFenced) {
			return nil, s.explain(err)
		}
	}
}
