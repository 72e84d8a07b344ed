package faults

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// The tests here ask which leases get the grace that follows a change of leader.

// etcd's C++ client renews a second before its lease ends, so it depends on the grace if its node
// is paused just then.
func TestLateFirstRenewalSurvivesAPausedLeader(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, _ := s.roles()
	grant := s.insist(func() history.Op { return s.On(leader).Grant(s.ctx, sessionTTL) })
	time.Sleep(grant.Call + sessionTTL - time.Second - s.Load.Now())

	s.Note("pause the leader, %v", leader)
	leader.Pause()
	time.Sleep(2200 * time.Millisecond)
	leader.Resume()

	var outcome history.Outcome
	s.await(trial.Patience, "an answer to the renewal", func() bool {
		outcome = s.On(leader).Renew(s.ctx, grant.Lease)
		return outcome == history.OK || outcome == history.NoLease
	})
	require.Equal(t, history.OK, outcome, "the lease got no grace")
}

// The same holder's renewal waits 1.6 s behind a large write on its node's link. The node is never
// silent, and stays under the 2 s that would hold the lease clock for any holder.
func TestLateFirstRenewalSurvivesALaggingNode(t *testing.T) {
	t.Parallel()
	const rate = 200_000
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, followers := s.roles()
	via := s.On(followers[0])
	grant := s.abandon(followers[0])
	time.Sleep(grant.Call + sessionTTL - 1100*time.Millisecond - s.Load.Now())

	s.SetLinks(followers[:1], []*cluster.Node{leader}, cluster.Link{BytesPerSecond: rate})
	s.Load.Go(func(ctx context.Context) { _, _ = via.Etcd.Put(ctx, "/large", strings.Repeat("x", rate*17/10)) })
	time.Sleep(100 * time.Millisecond)

	sent := time.Now()
	outcome := via.Renew(s.ctx, grant.Lease)
	t.Logf("the renewal took %v", time.Since(sent))
	require.Equal(t, history.OK, outcome, "the clock was not held")
}

// Two holders renew on time, and one of them dies. The leader dies well after that.
func TestOnlyAHolderThatHadLapsedGetsNoGrace(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, followers := s.roles()
	via := s.On(followers[0])
	dead, live := s.abandon(followers[0]).Lease, s.abandon(followers[0]).Lease
	renewedAt := map[int64]time.Time{}
	for _, leases := range [][]int64{{dead, live}, {live}, {live}, {live}} {
		time.Sleep(sessionTTL / 4)
		for _, lease := range leases {
			renewedAt[lease] = time.Now()
			require.Equal(t, history.OK, via.Renew(s.ctx, lease))
		}
	}
	s.Kill(leader)

	life := func(lease int64) time.Duration {
		s.await(trial.Patience, "the lease to go", func() bool {
			return via.Inspect(s.ctx, lease).Outcome == history.NoLease
		})
		return time.Since(renewedAt[lease])
	}
	deadLife, liveLife := life(dead), life(live)
	t.Logf("the dead holder's lease lasted %v, and the other %v", deadLife, liveLife)
	require.Greater(t, deadLife, sessionTTL)
	require.Greater(t, liveLife, sessionTTL+time.Second, "a live holder got no grace")
	// Both waited for the same election, so only the second of grace is between them.
	require.Greater(t, liveLife-deadLife, 500*time.Millisecond, "a dead holder got grace")
}

func TestEarlierChangesOfLeaderDoNotDelayANewLease(t *testing.T) {
	t.Parallel()
	const ttl, allowedDelay = 3 * time.Second, 2 * time.Second
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, followers := s.roles()
	// The lease clock is idle unless some lease ends within a minute.
	s.insist(func() history.Op { return s.On(leader).Grant(s.ctx, 50*time.Second) })
	for _, next := range []*cluster.Node{followers[0], followers[1], leader} {
		s.lead(next)
		time.Sleep(2200 * time.Millisecond) // Longer than a new leader's grace.
	}

	grant := s.insist(func() history.Op { return s.On(leader).Grant(s.ctx, ttl) })
	s.await(ttl+allowedDelay, "the abandoned lease to go", func() bool {
		return s.On(leader).Inspect(s.ctx, grant.Lease).Outcome == history.NoLease
	})
}

// A script that renews with curl has no connection between its renewals. So a closed connection
// does not show that a holder has gone, nor that its node has no clients.
func TestHolderWithoutAConnectionGetsGrace(t *testing.T) {
	t.Parallel()
	// The grace is 1 s. The slack of 150 ms covers the ticks at which it begins and ends.
	const ttl, grace = 5 * time.Second, time.Second
	for _, name := range []string{"granted-by-leader", "granted-by-follower", "renewed-by-follower"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.StartT(t, cluster.Config{Size: 3, Direct: true, Dir: keptDir(t)})
			leader, err := c.Leader(t.Context())
			require.NoError(t, err)
			followers := cluster.Except(c.Nodes(), leader)
			silent := followers[0]
			if name == "granted-by-leader" {
				silent = leader
			}
			observer, err := followers[1].Client()
			require.NoError(t, err)
			defer observer.Close()
			holder, err := silent.Client()
			require.NoError(t, err)
			granter := holder
			if name == "renewed-by-follower" {
				granter = observer
			}

			sent := time.Now()
			grant, err := granter.Grant(t.Context(), int64(ttl.Seconds()))
			require.NoError(t, err)
			if granter != holder {
				_, err = holder.KeepAliveOnce(t.Context(), grant.ID)
				require.NoError(t, err)
			}
			holder.Close()
			time.Sleep(1500 * time.Millisecond) // Longer than a closed connection still counts.
			silent.Pause()

			require.Eventually(t, func() bool {
				left, err := observer.TimeToLive(t.Context(), grant.ID)
				return err == nil && left.TTL < 0
			}, trial.Patience, 20*time.Millisecond, "the lease never ended")
			require.Greater(t, time.Since(sent), ttl+grace, "the lease got no grace")
		})
	}
}
