//go:build thirdparty

package beliefs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// leaseOf is 0 for a key that is absent.
func (s *memberSite) leaseOf(key string) clientv3.LeaseID {
	for _, kv := range s.do(clientv3.OpGet(key)).Get().Kvs {
		return clientv3.LeaseID(kv.Lease)
	}
	return 0
}

func (s *memberSite) untilLeasedAnew(key string, former clientv3.LeaseID) {
	s.until(key+" is under a new lease", func() bool {
		lease := s.leaseOf(key)
		return lease != 0 && lease != former
	})
}

func registered(t *testing.T, member client) *memberSite {
	s := member.site(t)
	s.join("KEY=instance")
	// It answers only once it has joined.
	s.state()
	return s
}

func (s *memberSite) succeed(flags ...string) *cluster.Node {
	successor, err := s.StartSuccessor(s.ctx, flags...)
	require.NoError(s.t, err)
	return successor
}

func (s *memberSite) giveWayTo(successor *cluster.Node) {
	s.front.leadTo(successor)
	s.Nodes()[0].Kill()
	s.admin = s.dial(successor.ClientURL)
}

// restore leads the gate to a restored cluster, which grants no lease until the gate lets it.
func (s *memberSite) restore() {
	s.front.set("grant", unanswered)
	// A long hold would keep the key in the same way, under an id that has only the low bits of its own.
	inherited := 1<<21 | s.leaseOf("instance")&(1<<20-1)
	s.giveWayTo(s.succeed())
	_, err := pb.NewLeaseClient(s.admin.ActiveConnection()).LeaseGrant(s.ctx, &pb.LeaseGrantRequest{ID: int64(inherited), TTL: 600})
	require.NoError(s.t, err)
	s.do(clientv3.OpPut("instance", "member", clientv3.WithLease(inherited)))
}

func (s *memberSite) putAsNewer() clientv3.LeaseID {
	newer, err := s.admin.Grant(s.ctx, 600)
	require.NoError(s.t, err)
	s.do(clientv3.OpPut("instance", "member", clientv3.WithLease(newer.ID)))
	return newer.ID
}

func (s *memberSite) requireLeftAlone(newer clientv3.LeaseID) {
	// By the second session's end, it has done all that it would.
	for range 2 {
		lease := s.leaseOf("instance2")
		// It may have expired.
		_, _ = s.admin.Revoke(s.ctx, lease)
		s.untilLeasedAnew("instance2", lease)
	}
	require.Equal(s.t, newer, s.leaseOf("instance"))
}

func TestRuleOfRegistrations(t *testing.T) {
	t.Parallel()
	scenarioOnBothPaths(t, "newer instance with the same value", func(t *testing.T, member client) {
		s := registered(t, member)
		s.requireLeftAlone(s.putAsNewer())
	})
	scenarioOnBothPaths(t, "newer instance after a restore", func(t *testing.T, member client) {
		s := registered(t, member)
		s.restore()
		newer := s.putAsNewer()
		s.front.set("grant", nil)
		s.front.CloseClientConnections()
		s.requireLeftAlone(newer)
	})
	scenario(t, "older instance wakes during the start", func(t *testing.T, member client) {
		s := member.site(t)
		s.requireOnASteadyLink("the start did not take the key", func(try int) bool {
			key := fmt.Sprint(try, "/instance")
			s.front.set("grant", beforeTheAnswer(func() {
				_, err := s.admin.Put(s.ctx, key, "older")
				assert.NoError(t, err)
			}))
			s.join("KEY=" + key)
			s.state()
			return s.leaseOf(key) != 0
		})
	})
	scenarioOnBothPaths(t, "restored key is taken back", func(t *testing.T, member client) {
		s := registered(t, member)
		s.restore()
		held := s.leaseOf("instance")
		s.front.set("grant", nil)
		s.front.CloseClientConnections()
		s.untilLeasedAnew("instance", held)
	})
	scenarioOnBothPaths(t, "newer instance beside a kept session", func(t *testing.T, member client) {
		s := registered(t, member)
		s.giveWayTo(s.succeed("--keep-lease-ids"))
		s.untilMore("keepalive", 4)
		revocations, newer := s.front.count("revoke"), s.putAsNewer()
		s.untilMore("keepalive", 3)
		require.Equal(t, revocations, s.front.count("revoke"), "it gave up its session")
		require.Equal(t, "done", s.member.ask("leave"))
		require.Equal(t, newer, s.leaseOf("instance"))
	})
	scenarioOnBothPaths(t, "leaving beside a newer instance after a restore", func(t *testing.T, member client) {
		s := registered(t, member)
		s.restore()
		newer := s.putAsNewer()
		s.untilDone("get")
		require.Equal(t, "done", s.member.ask("leave"))
		require.Equal(t, newer, s.leaseOf("instance"))
	})
	scenarioOnBothPaths(t, "leaving during the hold of an older backup", func(t *testing.T, member client) {
		s := member.site(t)
		// The backup has the key of an earlier run.
		s.putAsNewer()
		successor := s.succeed("--hold-grants=10m")
		s.join("KEY=instance")
		s.state()
		s.giveWayTo(successor)
		require.NotZero(t, s.leaseOf("instance"))
		s.untilDone("get")
		require.Equal(t, "done", s.member.ask("leave"))
		require.Zero(t, s.leaseOf("instance"))
	})
	scenarioOnBothPaths(t, "leaving after a restore", func(t *testing.T, member client) {
		s := registered(t, member)
		s.restore()
		s.do(clientv3.OpPut("instance2", "newer"))
		s.until("it reaches the restored cluster", func() bool { return s.member.ask("get") == "done" })
		require.Equal(t, "done", s.member.ask("leave"))
		left := s.do(clientv3.OpGet("instance", clientv3.WithPrefix())).Get().Kvs
		require.Len(t, left, 1)
		require.Equal(t, "newer", string(left[0].Value))
	})
}
