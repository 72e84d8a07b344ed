package tidewater

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/clock"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

var errSeen = errors.New("the event came")

// awaitEvent waits for an event on one of the keys, after a read of them. If it returns false, then
// ctx has ended or the watch cannot tell, and the keys must be read again.
func (c *Client) awaitEvent(ctx context.Context, from feed.Origin, keys []string, matters func(*mvccpb.Event) bool) bool {
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	deliver := func(events []*mvccpb.Event, _ int64) {
		if slices.ContainsFunc(events, matters) {
			stop(errSeen)
		}
	}
	group := &feed.Group{From: from}
	for _, key := range keys {
		group.Watches = append(group.Watches, &feed.Watch{Key: key, Deliver: deliver})
	}
	err := c.feed.Follow(watching, group)
	if err != errSeen && watching.Err() == nil && err != feed.ErrGap && !errors.Is(err, ErrCompacted) {
		c.rejected(ctx, "cannot watch keys", err)
	}
	return err == errSeen
}

// rejected logs the failure of background work, and waits before it is tried again.
func (c *Client) rejected(ctx context.Context, what string, cause error) {
	if ctx.Err() == nil {
		c.log.Warn(what, "cause", cause)
		clock.Sleep(ctx, clock.Jitter(pauseAfterRejection))
	}
}

func isDeletion(event *mvccpb.Event) bool { return event.Type == mvccpb.Event_DELETE }

// owns is false for a deletion's key, which has no lease.
func (s *Session) owns(kv *mvccpb.KeyValue) bool { return kv.GetLease() == int64(s.id) }

// remove deletes those of the keys that are the session's, in the background.
//
// No condition can stop a put that went unanswered from being applied later. So if they mayReturn,
// they are deleted whenever they turn up, for as long as the session lives.
func (s *Session) remove(keys []string, mayReturn bool) *wake.Outcome {
	removed := wake.NewOutcome()
	deleteOwn := func(i int, _ int64) clientv3.Op {
		return when(clientv3.Compare(clientv3.LeaseValue(keys[i]), "=", s.id), clientv3.OpDelete(keys[i]))
	}
	go func() {
		// The keys go with the session.
		defer removed.Set(nil)
		for s.ctx.Err() == nil && len(keys) > 0 {
			answers, err := transact(s.ctx, s.client.router.Insist(), len(keys), deleteOwn)
			if err != nil {
				if s.ctx.Err() == nil {
					removed.Set(err)
				}
				s.client.rejected(s.ctx, "cannot delete the session's keys", err)
				continue
			}
			if removed.Set(nil); !mayReturn {
				return
			}
			s.client.awaitEvent(s.ctx, answers[0].from, keys, func(event *mvccpb.Event) bool { return s.owns(event.Kv) })
		}
	}()
	return removed
}
