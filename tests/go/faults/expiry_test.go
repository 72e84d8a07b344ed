package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// The tests here ask how long a dead session stays while nodes are in trouble.

// longestLife is for how long an abandoned session may stay under one leader while most nodes keep
// up: its TTL, the slack, and all that the budget can hold.
const longestLife = sessionTTL + 200*time.Millisecond + 3*time.Second + sessionTTL/4

func (s scene) abandon(via *cluster.Node) history.Op {
	return s.insist(func() history.Op { return s.On(via).Grant(s.ctx, sessionTTL) })
}

// awaitExpiry requires that the lease is gone within longestLife of the given time.
func (s scene) awaitExpiry(via *cluster.Node, lease int64, from history.Time) {
	s.t.Helper()
	s.await(longestLife+maxStall()-(s.Load.Now()-from), "the abandoned lease to go", func() bool {
		return s.On(via).Inspect(s.ctx, lease).Outcome == history.NoLease
	})
	s.t.Logf("gone within %v", s.Load.Now()-from)
}

// Nodes whose clients may be unable to renew hold expiry back, but only by 3 s and a quarter of
// the TTL, however many of them take turns.
func TestTroubledNodesDelayExpiryOnlySoLong(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Direct: true, Replicas: 2})
	s.populate()
	leader, followers := s.roles()
	grant := s.abandon(leader)
	s.must(s.SetDisk(disk.State{Mode: disk.Stalled}, followers[0]))
	troubled := append([]*cluster.Node{followers[1]}, s.Replicas...)
	s.Load.Go(func(context.Context) {
		for turn := 0; t.Context().Err() == nil; turn++ {
			node := troubled[turn%len(troubled)]
			node.Pause()
			time.Sleep(600 * time.Millisecond)
			node.Resume()
		}
	})
	s.awaitExpiry(leader, grant.Lease, grant.Return)
}

// While most nodes lag, expiry waits and their sessions live. Once they have recovered, died or
// been removed, nothing of that may linger.
func TestExpiryResumesWhenMostNodesNoLongerLag(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s scene, leader, follower *cluster.Node){
		"recover": func(s scene, _, _ *cluster.Node) { s.Heal() },
		"die":     func(s scene, _, follower *cluster.Node) { s.Kill(append(s.Replicas, follower)...) },
		"leave": func(s scene, leader, follower *cluster.Node) {
			status, err := follower.Status(s.ctx)
			s.must(err)
			_, err = s.On(leader).Etcd.MemberRemove(s.ctx, status.Header.MemberId)
			s.must(err)
			s.Voters = cluster.Except(s.Voters, follower)
			s.must(s.Load.SetEndpoints(cluster.Endpoints(s.Members())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Voters: 3, Replicas: 2, PlainDisks: true})
			leader, followers := s.roles()
			for _, replica := range s.Replicas {
				replica.Follow(followers[1:])
			}
			s.Kill(s.Replicas...)
			s.must(s.Mend())
			s.populate()
			grant := s.abandon(leader)
			s.Note("delay the links of %v and %v", followers[0], s.Replicas)
			s.Delay(100*time.Millisecond, append(s.Replicas, followers[0])...)
			time.Sleep(longestLife)
			require.Equal(t, history.OK, s.On(leader).Inspect(s.ctx, grant.Lease).Outcome, "the clock was not held for most nodes")
			require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
			end(s, leader, followers[0])
			s.awaitExpiry(leader, grant.Lease, s.Load.Now())
		})
	}
}
