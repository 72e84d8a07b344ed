package faults

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The tests here ask how long a dead session stays while nodes are in trouble.

// longestLife is for how long an abandoned session may stay under one leader while most nodes keep
// up: its TTL, the slack, and all that the budget can hold.
const longestLife = sessionTTL + 200*time.Millisecond + 3*time.Second + sessionTTL/4

// startWithOneSource starts three voters and two replicas, which copy from the same follower.
func startWithOneSource(t *testing.T) (s scene, leader, source, other *cluster.Node) {
	s = start(t, trial.Config{Voters: 3, Replicas: 2, PlainDisks: true})
	leader, followers := s.roles()
	for _, replica := range s.Replicas {
		replica.Follow(followers[:1])
	}
	s.Kill(s.Replicas...)
	s.must(s.Mend())
	s.populate()
	return s, leader, followers[0], followers[1]
}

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

// One node's slow link delays its neighbours' pings too, but they must not pass for most nodes.
func TestOneSlowLinkDelaysExpiryOnlySoLong(t *testing.T) {
	for _, role := range []string{"leader", "source"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			s, leader, source, _ := startWithOneSource(t)
			s.Delay(75*time.Millisecond, map[string]*cluster.Node{"leader": leader, "source": source}[role])
			grant := s.abandon(leader)
			s.awaitExpiry(leader, grant.Lease, grant.Return)
		})
	}
}

// starve lets the nodes run only for moments, together, until the returned function is called.
func (s scene) starve(nodes ...*cluster.Node) (stop func()) {
	s.Note("starve %v", nodes)
	ctx, cancel := context.WithCancel(s.t.Context())
	var starving sync.WaitGroup
	starving.Go(func() {
		for load.Sleep(ctx, 100*time.Millisecond) {
			for _, node := range nodes {
				node.Pause()
			}
			load.Sleep(ctx, 1200*time.Millisecond)
			for _, node := range nodes {
				node.Resume()
			}
		}
	})
	return func() {
		cancel()
		starving.Wait()
	}
}

// While most nodes are starved, expiry waits and their sessions live. Once they have recovered or
// died, or a removal has made them fewer than most, nothing of that may linger.
func TestExpiryResumesWhenMostNodesAreNoLongerInTrouble(t *testing.T) {
	for _, ending := range []string{"recover", "die", "leave"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			s, leader, _, follower := startWithOneSource(t)
			status, err := follower.Status(s.ctx)
			s.must(err)
			troubled, grant := append([]*cluster.Node{follower}, s.Replicas...), s.abandon(leader)
			relieve := s.starve(troubled...)
			time.Sleep(longestLife + time.Second)
			require.Equal(t, history.OK, s.On(leader).Inspect(s.ctx, grant.Lease).Outcome, "the clock was not held for most nodes")
			require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
			switch ending {
			case "recover":
				relieve()
			case "die":
				s.Kill(troubled...)
			case "leave":
				_, err = s.On(leader).Etcd.MemberRemove(s.ctx, status.Header.MemberId)
				s.must(err)
				s.Voters = cluster.Except(s.Voters, follower)
				s.must(s.Load.SetEndpoints(cluster.Endpoints(s.Members())))
			}
			s.awaitExpiry(leader, grant.Lease, s.Load.Now())
		})
	}
}
