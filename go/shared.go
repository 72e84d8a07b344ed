package tidewater

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/clock"
	"tidewater/internal/feed"
	"tidewater/internal/sharing"
)

const (
	// readerSuffix ends the key of a reader's claim.
	readerSuffix = "+shared"
	// longestPoll bounds how long a node may put off its answer to a waiter or a worker.
	longestPoll = 2 * time.Second
	// mostLongPolls is half of the streams that nginx allows, so that reads wait behind no waiter.
	mostLongPolls = 64
)

// RLock waits for a read lock, which any number may hold at once. The writer's lock is [Session.Lock]
// of the same name. All are served in order of arrival, so a reader waits behind a waiting writer.
//
// Readers overlap, so do not refuse one for a token below the highest seen.
func (s *Session) RLock(ctx context.Context, name string) (*Grant, error) {
	return s.acquire(ctx, name, readerSuffix, "", true)
}

// TryRLock takes a read lock unless a writer holds it or waits for it, and then fails with [ErrLocked].
func (s *Session) TryRLock(ctx context.Context, name string) (*Grant, error) {
	return s.acquire(ctx, name, readerSuffix, "", false)
}

// Acquire waits for a permit of a semaphore that has at most limit holders, in order of arrival. The
// cluster rejects a limit other than the one that is in use.
//
// Holders overlap, so do not refuse one for a token below the highest seen.
func (s *Session) Acquire(ctx context.Context, name string, limit int) (*Grant, error) {
	return s.acquirePermit(ctx, name, limit, true)
}

// TryAcquire takes a permit if one is free, and otherwise fails with [ErrLocked].
func (s *Session) TryAcquire(ctx context.Context, name string, limit int) (*Grant, error) {
	return s.acquirePermit(ctx, name, limit, false)
}

func (s *Session) acquirePermit(ctx context.Context, name string, limit int, mayQueue bool) (*Grant, error) {
	if limit < 1 || limit > math.MaxInt32 {
		return nil, invalid("the limit is %d, and must be from 1 to %d", limit, math.MaxInt32)
	}
	return s.acquire(ctx, name, fmt.Sprint("+limit=", limit), "", mayQueue)
}

// pollWait is short enough that an answer which was put off still counts as a recent sight of a key.
func (s *Session) pollWait() time.Duration { return min(s.ttl/2, longestPoll) }

func (c *claim) onWire() sharing.Claim {
	return sharing.Claim{Key: c.key, Token: c.token, Lease: int64(c.session.id)}
}

// awaitAdmission waits until the store says that a reader's or a semaphore's claim holds its name.
func (c *claim) awaitAdmission(ctx context.Context, mayQueue bool) (*place, error) {
	defer c.session.waiters.add(c)()
	for wait := time.Duration(0); ; wait = c.session.pollWait() {
		wait, endPoll := c.session.client.beginPoll(ctx, wait)
		before, err := c.session.soundRun(ctx)
		if err != nil {
			endPoll()
			return nil, err
		}
		call := c.session.client.router.Insist()
		reply, err := sharing.Turn(ctx, call, c.onWire(), wait, !mayQueue)
		switch endPoll(); {
		case err != nil:
			return nil, asPlainKey(err)
		case reply.Standing == sharing.Holding:
			c.isAdmitted = true
			return newPlace(nil, feed.OriginOf(call, &reply.Header), before), nil
		case reply.Standing == sharing.Gone:
			c.withdraw()
			return nil, ErrFenced
		case !mayQueue:
			return nil, ErrLocked
		}
		c.session.waiters.awaitOlder(ctx, c)
	}
}

// beginPoll returns for how long the node may put off its answer. Without room for another long
// poll, it does that waiting itself.
func (c *Client) beginPoll(ctx context.Context, wait time.Duration) (left time.Duration, end func()) {
	if wait > 0 {
		select {
		case c.longPolls <- struct{}{}:
			return wait, func() { <-c.longPolls }
		default:
			clock.Sleep(ctx, wait)
		}
	}
	return 0, func() {}
}

// asPlainKey makes the store's refusal of a queue with a key that has no lease match ErrPlainKey.
func asPlainKey(err error) error {
	if status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "has no lease") {
		return fmt.Errorf("%w: %w", ErrPlainKey, err)
	}
	return err
}

// waiters are a session's claims that await admission. Of those in one queue only the oldest polls,
// since none is admitted before it. So a crowd of goroutines keeps one stream open, and not one each.
type waiters struct {
	mu sync.Mutex
	// done has a channel for each claim, which is closed when its wait is over.
	done map[*claim]chan struct{}
}

func (w *waiters) add(c *claim) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.done == nil {
		w.done = map[*claim]chan struct{}{}
	}
	w.done[c] = make(chan struct{})
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		close(w.done[c])
		delete(w.done, c)
	}
}

func (w *waiters) awaitOlder(ctx context.Context, c *claim) {
	for done := w.nextOlder(c); done != nil && ctx.Err() == nil; done = w.nextOlder(c) {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// nextOlder returns the channel of the waiter just ahead of a claim, or nil.
func (w *waiters) nextOlder(c *claim) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	var nearest *claim
	for other := range w.done {
		if other.queue == c.queue && other.token < c.token && (nearest == nil || other.token > nearest.token) {
			nearest = other
		}
	}
	return w.done[nearest]
}
