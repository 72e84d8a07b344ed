package compat

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/naming/endpoints"
)

const sessionTTL = 10

func (r *rig) session(client *clientv3.Client) *concurrency.Session {
	session, err := concurrency.NewSession(client, concurrency.WithTTL(sessionTTL))
	require.NoError(r.t, err)
	r.t.Cleanup(session.Orphan)
	return session
}

func TestGoLocksAndElectionsOutliveTheLeader(t *testing.T) {
	r := newRig(t)
	client := r.dial(r.Endpoints()...)
	first, second := r.session(client), r.session(client)

	holder, waiter := concurrency.NewMutex(first, "lock"), concurrency.NewMutex(second, "lock")
	require.NoError(t, holder.Lock(r.ctx))
	require.ErrorIs(t, waiter.TryLock(r.ctx), concurrency.ErrLocked)
	incumbent, challenger := concurrency.NewElection(first, "election"), concurrency.NewElection(second, "election")
	require.NoError(t, incumbent.Campaign(r.ctx, "first"))
	observed := challenger.Observe(r.ctx)
	require.EqualValues(t, "first", (<-observed).Kvs[0].Value)

	won := make(chan error, 2)
	go func() { won <- waiter.Lock(r.ctx) }()
	go func() { won <- challenger.Campaign(r.ctx, "second") }()
	require.Eventually(t, func() bool {
		all, err := client.Get(r.ctx, "", clientv3.WithPrefix())
		return err == nil && all.Count == 4
	}, patience, poll, "both must be queued before the kill")

	r.killLeader()
	time.Sleep((sessionTTL + 1) * time.Second)
	require.Empty(t, won, "a session was lost")

	require.NoError(t, incumbent.Proclaim(r.ctx, "still first"))
	require.EqualValues(t, "still first", (<-observed).Kvs[0].Value)
	require.NoError(t, holder.Unlock(r.ctx))
	require.NoError(t, incumbent.Resign(r.ctx))
	require.NoError(t, <-won)
	require.NoError(t, <-won)
	require.EqualValues(t, "second", (<-observed).Kvs[0].Value)

	fenced, err := client.Txn(r.ctx).If(waiter.IsOwner()).Then(clientv3.OpPut("count", "x")).Commit()
	require.NoError(t, err)
	require.True(t, fenced.Succeeded)
	_, err = concurrency.NewSTM(client, func(stm concurrency.STM) error {
		stm.Put("count", stm.Get("count")+"x")
		return nil
	})
	require.NoError(t, err)
	count, err := client.Get(r.ctx, "count")
	require.NoError(t, err)
	require.EqualValues(t, "xx", count.Kvs[0].Value)
}

func TestGoEndpointsWatchOutlivesTheLeader(t *testing.T) {
	r := newRig(t)
	client := r.dial(r.Endpoints()...)
	manager, err := endpoints.NewManager(client, "payments")
	require.NoError(t, err)
	register := func(name string) *concurrency.Session {
		session := r.session(client)
		require.NoError(t, manager.AddEndpoint(r.ctx, name, endpoints.Endpoint{Addr: name}, clientv3.WithLease(session.Lease())))
		return session
	}
	old := register("payments/old")

	// This watch never recovers from an error, so the one on the leader must not be given any.
	var watches []endpoints.WatchChannel
	for _, node := range r.Nodes() {
		pinned := r.dial(node.ClientURL)
		watcher, err := endpoints.NewManager(pinned, "payments")
		require.NoError(t, err)
		watch, err := watcher.NewWatchChannel(r.ctx)
		require.NoError(t, err)
		require.Equal(t, "payments/old", (<-watch)[0].Key)
		pinned.SetEndpoints(r.Endpoints()...)
		watches = append(watches, watch)
	}

	r.killLeader()
	register("payments/new")
	require.NoError(t, old.Close())
	for _, watch := range watches {
		var updates []*endpoints.Update
		for len(updates) < 2 {
			more, open := <-watch
			require.True(t, open)
			updates = append(updates, more...)
		}
		require.Equal(t, []*endpoints.Update{
			{Op: endpoints.Add, Key: "payments/new", Endpoint: endpoints.Endpoint{Addr: "payments/new"}},
			{Op: endpoints.Delete, Key: "payments/old"},
		}, updates)
	}
	listed, err := manager.List(r.ctx)
	require.NoError(t, err)
	require.Contains(t, slices.Collect(maps.Keys(listed)), "payments/new")
}

func TestGoCatchUpHasNoGap(t *testing.T) {
	r := newRig(t)
	watch := r.dial(r.brokenCatchUp()).Watch(r.ctx, "history/", clientv3.WithPrefix(), clientv3.WithRev(2))
	for next := int64(2); next < 2+historyLength; {
		response, open := <-watch
		require.True(t, open)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, next, event.Kv.ModRevision)
			next++
		}
	}
}
