package tidewater

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/attach"
	"tidewater/internal/clock"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

var errSeen = errors.New("the change came")

// awaitChange waits for a change that matters to one of the keys, after a read of them. That is given
// nil for a key that is not there. Meanwhile it raises proof to when there was last known to be none.
//
// If it returns false, then ctx has ended or the watch cannot tell, and the keys must be read again.
func (s *Session) awaitChange(
	ctx context.Context, from feed.Origin, proof *clock.Latest, keys []string, matters func(key string, kv *mvccpb.KeyValue) bool,
) bool {
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer s.enrol(&rollEntry{keys, matters, proof, func() { stop(errSeen) }})()
	err := s.viewKeys(watching, from, proof, keys, matters)
	if err == attach.ErrDeclined {
		err = s.watchKeys(watching, from, proof, keys, matters)
	}
	if watching.Err() == nil && err != errSeen && err != feed.ErrGap && !errors.Is(err, ErrCompacted) {
		s.client.rejected(ctx, "cannot watch keys", err)
	}
	return err == errSeen
}

// viewKeys is awaitChange over a stream of Attach that is open already. Its answers prove the keys.
func (s *Session) viewKeys(
	ctx context.Context, from feed.Origin, proof *clock.Latest, keys []string, matters func(key string, kv *mvccpb.KeyValue) bool,
) error {
	stream := s.client.streams.Serving(from.Link)
	if stream == nil {
		return attach.ErrDeclined
	}
	group, hasBegun := &attach.Group{Cluster: from.Cluster}, false
	for _, key := range keys {
		group.Views = append(group.Views, &attach.View{Key: key, Known: from.Revision})
	}
	group.Deliver = func(cluster uint64, revision int64, confirmed clock.Moment) error {
		if cluster != from.Cluster || revision < from.Revision {
			return attach.ErrDeclined
		}
		for _, view := range group.Views {
			change := view.Change
			isGone := len(change.Put)+len(change.Known) == 0 && (!hasBegun || len(change.Removed) > 0)
			if isGone && matters(view.Key, nil) || len(change.Put) > 0 && matters(view.Key, change.Put[0]) {
				return errSeen
			}
		}
		hasBegun = true
		proof.Raise(confirmed)
		return nil
	}
	err := stream.Follow(ctx, group)
	if err == errSeen || err == attach.ErrDeclined {
		return err
	}
	return feed.ErrGap
}

// watchKeys is awaitChange over etcd's API.
func (s *Session) watchKeys(
	ctx context.Context, from feed.Origin, proof *clock.Latest, keys []string, matters func(key string, kv *mvccpb.KeyValue) bool,
) error {
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	deliver := func(events []*mvccpb.Event, _ int64) {
		for _, event := range events {
			kv := event.Kv
			if isDeletion(event) {
				kv = nil
			}
			if matters(string(event.Kv.Key), kv) {
				stop(errSeen)
			}
		}
	}
	group := &feed.Group{From: from, Vouch: proof.Raise}
	for _, key := range keys {
		group.Watches = append(group.Watches, &feed.Watch{Key: key, Deliver: deliver})
	}
	return s.client.feed.Follow(watching, group)
}

// rejected logs the failure of background work, and waits before it is tried again.
func (c *Client) rejected(ctx context.Context, what string, cause error) {
	if ctx.Err() == nil {
		c.log.Warn(what, "cause", cause)
		clock.Sleep(ctx, clock.Jitter(pauseAfterRejection))
	}
}

func isDeletion(event *mvccpb.Event) bool { return event.Type == mvccpb.Event_DELETE }

// owns is false for nil.
func (s *Session) owns(kv *mvccpb.KeyValue) bool { return kv.GetLease() == int64(s.id) }

// isSiblingOf reports whether the cluster that granted the session's lease granted the other too. It
// numbers its leases in order, while those that it inherits get ids at random.
func (s *Session) isSiblingOf(lease int64) bool {
	const within = 1 << 40
	distance := lease - int64(s.id)
	return -within < distance && distance < within
}

// listing tells the keys that a registrar has put, and any updates of them, from those that the program
// creates later. It is nil for a key that is never used again.
type listing struct {
	// seen is a revision by which the registrar's keys had been created.
	seen int64
	// values identify a put of the registrar's that is applied later still. It is nil if none can be.
	values map[string]string
}

func (l *listing) has(key string, kv *mvccpb.KeyValue) bool {
	return l == nil || kv.CreateRevision <= l.seen || l.values != nil && string(kv.Value) == l.values[key]
}

// deletion deletes the key if the listing has it. So a copy that lands late spares a new one.
func (l *listing) deletion(key string) clientv3.Op {
	deletion := clientv3.OpDelete(key)
	if l == nil {
		return deletion
	}
	isSeen := clientv3.Compare(clientv3.CreateRevision(key), "<", l.seen+1)
	if l.values == nil {
		return when(isSeen, deletion)
	}
	return clientv3.OpTxn(
		[]clientv3.Cmp{isSeen},
		[]clientv3.Op{deletion},
		[]clientv3.Op{when(clientv3.Compare(clientv3.Value(key), "=", l.values[key]), deletion)},
	)
}

// remove deletes those of the keys that are the session's and in the listing, in the background.
//
// No condition can stop a put that went unanswered from being applied later. So if they mayReturn,
// they are deleted whenever they turn up, for as long as the session lives.
func (s *Session) remove(keys []string, listed *listing, mayReturn bool) *wake.Outcome {
	removed := wake.NewOutcome()
	if len(keys) == 0 {
		removed.Set(nil)
		return removed
	}
	deleteOwn := func(i int) clientv3.Op {
		return when(clientv3.Compare(clientv3.LeaseValue(keys[i]), "=", s.id), listed.deletion(keys[i]))
	}
	isBack := func(key string, kv *mvccpb.KeyValue) bool { return s.owns(kv) && listed.has(key, kv) }
	go func() {
		for s.tidying.Err() == nil {
			call := s.client.router.Insist()
			answers, err := s.transact(s.tidying, call, len(keys), deleteOwn)
			if err != nil {
				if s.tidying.Err() == nil {
					removed.Set(call.Doubt(err))
				}
				s.client.rejected(s.tidying, "cannot delete the session's keys", err)
				continue
			}
			if removed.Set(nil); !mayReturn || s.ctx.Err() != nil {
				return
			}
			from := answers[0].from
			s.awaitChange(s.ctx, from, clock.NewLatest(from.Sent), keys, isBack)
		}
		// The keys go with the lease.
		<-s.gone.Done()
		removed.Set(s.gone.Err())
	}()
	return removed
}
