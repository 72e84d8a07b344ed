package load

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/history"
)

// Follower reads one watch across any number of streams, and records it.
type Follower struct {
	// OnReply, if set, runs after each reply. It may block, to play a slow reader.
	OnReply func()

	mu        sync.Mutex
	watch     history.Watch
	next      int64
	compacted int64
}

// NewFollower prepares to follow the watch's range from its Start.
func NewFollower(watch history.Watch) *Follower {
	return &Follower{watch: watch, next: watch.Start}
}

// Next returns the first revision that the follower has not been told about.
func (f *Follower) Next() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.next
}

// Compacted returns the oldest retained revision if the watch ended for lack of history, or zero.
func (f *Follower) Compacted() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.compacted
}

// Watch returns the record so far.
func (f *Follower) Watch() *history.Watch {
	f.mu.Lock()
	defer f.mu.Unlock()
	watch := f.watch
	return &watch
}

// Last returns the last revision that this follower saw of those that a watch wants, or zero.
func (f *Follower) Last(watch *history.Watch) int64 {
	replies := f.Watch().Replies
	for i := len(replies) - 1; i >= 0; i-- {
		events := replies[i].Events
		for j := len(events) - 1; j >= 0; j-- {
			if watch.Wants(events[j].KeyValue) {
				return events[j].Mod
			}
		}
	}
	return 0
}

// Stream follows on one call of the client's Watch, which reconnects by itself, until that fails
// or ctx ends.
func (f *Follower) Stream(ctx context.Context, c *Client) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := []clientv3.OpOption{clientv3.WithRange(f.watch.End), clientv3.WithRev(f.Next()), clientv3.WithProgressNotify()}
	if f.watch.PrevKV {
		options = append(options, clientv3.WithPrevKV())
	}
	if f.watch.NoPuts {
		options = append(options, clientv3.WithFilterPut())
	}
	if f.watch.NoDeletes {
		options = append(options, clientv3.WithFilterDelete())
	}
	for response := range c.Etcd.Watch(ctx, f.watch.Key, options...) {
		if response.Err() != nil && response.CompactRevision == 0 {
			return
		}
		f.note(history.Reply{At: c.recorder.Now(), Node: c.node}, &response)
		if f.OnReply != nil {
			f.OnReply()
		}
	}
}

// Follow streams again after every failure, until the watch is compacted or ctx ends.
func (f *Follower) Follow(ctx context.Context, c *Client) {
	for f.Stream(ctx, c); f.Compacted() == 0 && Sleep(ctx, retryPause); {
		f.Stream(ctx, c)
	}
}

func (f *Follower) note(reply history.Reply, response *clientv3.WatchResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	reply.Compacted, f.compacted = response.CompactRevision, response.CompactRevision
	if response.IsProgressNotify() {
		reply.Progress = response.Header.Revision
		f.next = max(f.next, reply.Progress+1)
	}
	for _, change := range response.Events {
		event := history.Event{KeyValue: keyValue(change.Kv)}
		if change.PrevKv != nil {
			event.Prev = new(keyValue(change.PrevKv))
		}
		reply.Events = append(reply.Events, event)
		f.next = event.Mod + 1
	}
	f.watch.Replies = append(f.watch.Replies, reply)
}

// Reach waits until the follower has a revision or has been told that it is compacted.
func (f *Follower) Reach(ctx context.Context, revision int64) bool {
	return Until(ctx, func() bool { return f.Next() > revision || f.Compacted() != 0 })
}

// Settle waits for what the log says that the follower is owed, and returns the record. If ctx
// ends first, the record shows the debt and the checker reports it.
func (f *Follower) Settle(ctx context.Context, log *Follower) *history.Watch {
	owed := log.Last(f.Watch())
	f.Reach(ctx, owed)
	watch := f.Watch()
	watch.Owed = owed
	return watch
}

// Sleep waits and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Until waits for a condition, and reports whether it held before ctx ended.
func Until(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !Sleep(ctx, retryPause) {
			return false
		}
	}
	return true
}
