package move

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
)

// It runs alone: beside other tests on a few cores, three members of etcd time out by themselves.
func TestAFleetMovesInFromALiveEtcdAndBack(t *testing.T) {
	m := startEtcd(t, 3, true)
	root, tasks, writers := m.dial(m.etcd.login), new(sync.WaitGroup), new(sync.WaitGroup)
	defer tasks.Wait()
	defer writers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	must(root.Compact(ctx, churn(ctx, root, 1)))
	first := churn(ctx, root, 2) + 1

	var holders, waiters []*instance
	logins := []string{"", "pw:word"}
	for lock := range pairs {
		holders = append(holders, startInstance(ctx, t, tasks, m.dial(logins[lock%2]), lock))
		require.NoError(t, <-holders[lock].locked)
		waiters = append(waiters, startInstance(ctx, t, tasks, m.dial(logins[lock/2%2]), lock))
	}
	r := newRecord(t)
	writeCtx, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	tasks.Go(func() { r.watch(ctx, root, first) })
	var sessions []*concurrency.Session
	for index, login := range logins {
		client := m.dial(login)
		session := must(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))
		sessions = append(sessions, session)
		writers.Go(func() { r.write(writeCtx, client, fmt.Sprint(index)) })
		writers.Go(func() { r.contend(writeCtx, session) })
		writers.Go(func() { passLeases(writeCtx, client) })
	}
	r.awaitMore()

	m.found(m.snapshot())
	follower, copied := m.follow(), m.tidewater.dial(m.etcd.login)
	m.awaitCopy(root, copied)
	must(root.Compact(ctx, first-1))
	must(root.UserAdd(ctx, "late", "comer"))
	must(root.UserGrantRole(ctx, "late", "apps"))
	for _, leader := range []*cluster.Node{m.leadFromFirst(root), must(m.tidewater.Leader(ctx))} {
		leader.Kill()
		m.awaitCopy(root, copied)
		require.NoError(t, leader.Start())
		eventually(t, "the node is back", func() bool { return leader.Ready() == nil })
		require.Empty(t, follower.ended, "the follower gave up")
	}
	follower.kill()
	r.awaitMore()
	follower = m.follow()
	eventually(t, "the move is ready", func() bool { return m.tidewater.command(m.arguments("status")...).Run() == nil })

	r.takePause()
	frozen := m.cutOver()
	require.NoError(t, follower.wait(t))
	r.awaitMore()
	t.Logf("on the way in, no store took writes for %.2f s, and clients' writes paused for %v", frozen, r.takePause())
	must(m.dial("late:comer").Get(ctx, counterKey))
	// Only renewals carry a session for longer than its TTL.
	outlast := func() {
		abandoned := must(root.Grant(ctx, ttlSeconds)).ID
		must(root.Put(ctx, "/app/abandoned", "", clientv3.WithLease(abandoned)))
		eventually(t, "the lease that nobody renews ends", func() bool { return must(root.Get(ctx, "/app/abandoned")).Count == 0 })
	}
	outlast()

	m.tidewater.run("read-only", "on")
	report := m.tidewater.export()
	require.Equal(t, first-1, report.OldestRevision, "etcd's compaction was not followed")
	m.tidewater.becomeEtcd(report.File)
	r.awaitMore()
	outlast()
	stopWriting()
	writers.Wait()
	r.check(ctx, root, first)

	version := must(root.Get(ctx, counterKey)).Kvs[0].Version
	for _, session := range sessions {
		require.NoError(t, session.Ctx().Err(), "a session was lost")
	}
	for lock, holder := range holders {
		waiter := waiters[lock]
		for _, it := range []*instance{holder, waiter} {
			require.NoError(t, it.session.Ctx().Err(), "a session was lost")
			eventually(t, "the watch is current", func() bool { return it.seen.Load() >= version })
		}
		require.True(t, must(root.Txn(ctx).If(holder.mutex.IsOwner()).Commit()).Succeeded)
		require.Empty(t, waiter.locked, "a waiter was answered while its lock was held")
		require.NoError(t, holder.mutex.Unlock(ctx))
		select {
		case err := <-waiter.locked:
			require.NoError(t, err)
		case <-time.After(patience):
			t.Fatal("a waiter did not get its lock")
		}
	}
}
