package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// A holder may count on the longest TTL that it was told, whatever comes later.
func TestLengthenedLeaseOutlastsAShorterRenewalAndAFailover(t *testing.T) {
	t.Parallel()
	const ttl = 4 * time.Second
	s := start(t, trial.Config{Voters: 3, Replicas: 1, PlainDisks: true})
	slow := s.Replicas[0]
	// On one core a node has one shard, which then sees all of its renewals.
	s.must(slow.Confine())
	s.Kill(slow)
	s.must(s.Mend())
	leader, followers := s.roles()
	tell := func(via *cluster.Node, lease int64) time.Duration {
		reply, err := s.On(via).Etcd.KeepAliveOnce(s.ctx, clientv3.LeaseID(lease))
		s.must(err)
		return time.Duration(reply.TTL) * time.Second
	}
	lease := s.insist(func() history.Op { return s.On(leader).Grant(s.ctx, ttl) }).Lease
	require.Equal(t, ttl, tell(slow, lease), "a calm node lengthened a lease")

	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{Delay: 800 * time.Millisecond})
	var sent time.Time
	s.await(trial.Patience, "three TTLs in an answer", func() bool {
		sent = time.Now()
		return tell(slow, lease) == 3*ttl
	})
	require.Equal(t, ttl, tell(followers[0], lease), "one node's strain lengthened another's leases")
	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{})
	s.Kill(leader)

	s.await(3*ttl+longestLife, "the abandoned lease to go", func() bool {
		return s.On(followers[0]).Inspect(s.ctx, lease).Outcome == history.NoLease
	})
	require.Greater(t, time.Since(sent), 3*ttl)
	lease = s.insist(func() history.Op { return s.On(slow).Grant(s.ctx, ttl) }).Lease
	require.Equal(t, ttl, tell(slow, lease), "the lengthening outlasted the strain")
}
