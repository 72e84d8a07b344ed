package move

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// record is what clients sent and were told, whichever store answered.
type record struct {
	t  *testing.T
	mu sync.Mutex
	// acknowledged has the revision of each write, by its key. refused has those that etcd said it did not make.
	acknowledged map[string]int64
	refused      map[string]bool
	newest       int64
	lastWrite    time.Time
	longestPause time.Duration
	// tokens are those of the contested lock, in the order of its grants.
	tokens []int64
	isHeld bool
	// events is every change, as one watch delivered it from the start.
	events []*clientv3.Event
}

func newRecord(t *testing.T) *record {
	return &record{t: t, acknowledged: map[string]int64{}, refused: map[string]bool{}}
}

func (r *record) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// write keeps writing new keys and the counter, and checks that no read goes back.
func (r *record) write(ctx context.Context, client *clientv3.Client, name string) {
	for number := 0; ctx.Err() == nil; number++ {
		key := fmt.Sprintf("/app/written/%s/%d", name, number)
		reply, err := client.Txn(ctx).Then(clientv3.OpPut(key, key), clientv3.OpPut(counterKey, key)).Commit()
		var newest int64
		r.locked(func() {
			r.refused[key] = errors.Is(err, rpctypes.ErrCorrupt)
			if err == nil {
				r.acknowledged[key], r.newest = reply.Header.Revision, max(r.newest, reply.Header.Revision)
				if !r.lastWrite.IsZero() {
					r.longestPause = max(r.longestPause, time.Since(r.lastWrite))
				}
				r.lastWrite = time.Now()
			}
			newest = r.newest
		})
		if read, err := client.Get(ctx, counterKey); err == nil && newest > 0 {
			assert.GreaterOrEqual(r.t, read.Kvs[0].ModRevision, newest, "a read missed an acknowledged write")
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// takePause returns the longest time without an acknowledged write since the last call.
func (r *record) takePause() (pause time.Duration) {
	r.locked(func() { pause, r.longestPause = r.longestPause, 0 })
	return pause
}

// contend keeps taking and releasing one lock.
func (r *record) contend(ctx context.Context, session *concurrency.Session) {
	mutex := concurrency.NewMutex(session, "/app/contested")
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if mutex.Lock(ctx) != nil {
			continue
		}
		key := mutex.Key()
		if own, err := session.Client().Get(ctx, key); err == nil && assert.NotZero(r.t, own.Count, "a holder's key is gone") {
			r.locked(func() {
				assert.False(r.t, r.isHeld, "the lock has two holders")
				r.isHeld, r.tokens = true, append(r.tokens, own.Kvs[0].CreateRevision)
			})
			time.Sleep(20 * time.Millisecond)
			r.locked(func() { r.isHeld = false })
		}
		for ctx.Err() == nil && mutex.Unlock(ctx) != nil {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// passLeases keeps granting leases, and revokes most of them before anyone could ask for their TTL.
func passLeases(ctx context.Context, client *clientv3.Client) {
	for number := 0; ctx.Err() == nil; number++ {
		// The failures of a move's pauses leave a lease to expire.
		if lease, err := client.Grant(ctx, ttlSeconds); err == nil {
			_, _ = client.Put(ctx, fmt.Sprint("/app/passing/", number), "", clientv3.WithLease(lease.ID))
			if number%4 != 0 {
				_, _ = client.Revoke(ctx, lease.ID)
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (r *record) watch(ctx context.Context, client *clientv3.Client, from int64) {
	for reply := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(from)) {
		assert.True(r.t, ctx.Err() != nil || reply.Err() == nil, "the watch of everything failed: %v", reply.Err())
		r.locked(func() { r.events = append(r.events, reply.Events...) })
	}
}

// awaitMore waits until more writes are acknowledged, and the lock has changed hands.
func (r *record) awaitMore() {
	r.t.Helper()
	var writes, grants int
	r.locked(func() { writes, grants = len(r.acknowledged)+20, len(r.tokens)+3 })
	eventually(r.t, "writes and grants go on", func() (enough bool) {
		r.locked(func() { enough = len(r.acknowledged) >= writes && len(r.tokens) >= grants })
		return enough
	})
}

// check compares the record with itself and with the store's history. The writers must have stopped.
func (r *record) check(ctx context.Context, client *clientv3.Client, from int64) {
	last := must(client.Put(ctx, "/end", "")).Header.Revision
	var seen []*clientv3.Event
	eventually(r.t, "the watch of everything is current", func() bool {
		r.locked(func() { seen = r.events })
		return seen[len(seen)-1].Kv.ModRevision >= last
	})
	var kept []*clientv3.Event
	for reply := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(from)) {
		require.NoError(r.t, reply.Err())
		if kept = append(kept, reply.Events...); len(kept) >= len(seen) {
			break
		}
	}
	written, reached := map[string]int64{}, from-1
	for index, event := range seen {
		require.Equal(r.t, event.String(), kept[index].String(), "history differs from what was delivered")
		require.Contains(r.t, []int64{reached, reached + 1}, event.Kv.ModRevision, "a revision was skipped or used again")
		reached = event.Kv.ModRevision
		if _, isOurs := r.refused[string(event.Kv.Key)]; isOurs {
			require.EqualValues(r.t, 1, event.Kv.Version, "%s was written twice", event.Kv.Key)
			require.False(r.t, r.refused[string(event.Kv.Key)], "%s was refused, and written", event.Kv.Key)
			written[string(event.Kv.Key)] = reached
		}
	}
	for key, revision := range r.acknowledged {
		require.Equal(r.t, revision, written[key], "the acknowledged write of %s", key)
	}
	require.IsIncreasing(r.t, r.tokens)
}
