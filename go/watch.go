package tidewater

import (
	"bytes"
	"context"
	"iter"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// Changes are the events of one or more whole revisions, in order. They must not be changed.
type Changes struct {
	Events []*clientv3.Event
	// Through is the revision to watch after, to carry on later.
	Through int64
}

// Watch yields every change to a range after a revision, such as that of a Get: once, in order and
// through any outage. Its last pair is an error: [ErrCompacted] or [ErrReplaced] if changes may
// have been missed, or why ctx ended.
//
// It has a stream of its own, so a slow loop holds up nothing else. It fails with gRPC's code
// ResourceExhausted rather than take one of the last streams that a proxy allows.
func (c *Client) Watch(ctx context.Context, keys Range, after int64) iter.Seq2[Changes, error] {
	return c.watch(ctx, c.ctx, keys, after)
}

// WatchPatiently is [Client.Watch] for changes that may come up to 3 s late. The node then sends them
// with the answers to renewals, which spares it and the network most of their packets.
func (c *Client) WatchPatiently(ctx context.Context, keys Range, after int64) iter.Seq2[Changes, error] {
	return c.watch(ctx, patiently(c.ctx), keys, after)
}

// watch takes its stream's headers from the client's context, and none from the caller's.
func (c *Client) watch(ctx, client context.Context, keys Range, after int64) iter.Seq2[Changes, error] {
	return func(yield func(Changes, error) bool) {
		err := keys.check()
		if after <= 0 {
			err = invalid("a watch needs a revision to start after, such as that of a Get")
		}
		if err != nil {
			yield(Changes{}, err)
			return
		}
		ctx, cancel := wake.Either(client, ctx)
		defer cancel()
		changes, ended := make(chan Changes), make(chan error, 1)
		var newest *mvccpb.KeyValue
		watch := &feed.Watch{Key: keys.Key, End: keys.End, Newest: func() (*mvccpb.KeyValue, bool) { return newest, false }}
		watch.Deliver = func(events []*mvccpb.Event, through int64) {
			if newest = newestAfter(newest, events); len(events) > 0 {
				select {
				case changes <- Changes{events, through}:
				case <-ctx.Done():
				}
			}
		}
		// Confirmations show up a silent node, and keep a quiet watch ahead of compaction.
		group := &feed.Group{
			From: feed.Origin{Revision: after, Sent: clock.Now()}, Watches: []*feed.Watch{watch},
			Confirm: func(clock.Moment) {}, OutlastsTakeovers: true,
		}
		go func() { ended <- c.newFeed(ctx, conn.Optional).Follow(ctx, group) }()
		for {
			select {
			case next := <-changes:
				if !yield(next, nil) {
					return
				}
			case err := <-ended:
				yield(Changes{}, err)
				return
			}
		}
	}
}

// newestAfter returns the key that was put last, unless it has been deleted.
func newestAfter(newest *mvccpb.KeyValue, events []*mvccpb.Event) *mvccpb.KeyValue {
	for _, event := range events {
		if !isDeletion(event) {
			newest = event.Kv
		} else if bytes.Equal(event.Kv.Key, newest.GetKey()) {
			newest = nil
		}
	}
	return newest
}
