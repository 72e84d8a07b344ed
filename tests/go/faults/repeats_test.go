package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// A slow node answers a repeated renewal without logging it, if an earlier renewal's slack covers the
// reply. That slack is gone if the lease has been revoked, and its id granted again.
func TestRepeatedRenewalOfAReusedIDLastsItsTTLFromTheReply(t *testing.T) {
	const id, ttlSeconds = 77, 4
	s := start(t, trial.Config{Voters: 3, Replicas: 2, PlainDisks: true})
	// On one core a node has one shard, which then sees all of its renewals.
	for _, replica := range s.Replicas {
		s.must(replica.Confine())
	}
	s.Kill(s.Replicas...)
	s.must(s.Mend())
	leader, _ := s.roles()
	slow, quicker := s.Replicas[0], s.Replicas[1]
	leases := map[*cluster.Node]pb.LeaseClient{}
	for _, node := range []*cluster.Node{leader, slow, quicker} {
		leases[node] = pb.NewLeaseClient(s.On(node).Etcd.ActiveConnection())
	}
	renew := func(via *cluster.Node, lease int64) int64 {
		stream, err := leases[via].LeaseKeepAlive(s.ctx)
		s.must(err)
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}))
		reply, err := stream.Recv()
		s.must(err)
		return reply.TTL
	}
	exists := func() bool {
		reply, err := leases[leader].LeaseTimeToLive(s.ctx, &pb.LeaseTimeToLiveRequest{ID: id})
		s.must(err)
		return reply.TTL >= 0
	}
	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{Delay: 400 * time.Millisecond})
	s.SetLinks(s.Nodes(), []*cluster.Node{quicker}, cluster.Link{Delay: 130 * time.Millisecond})
	request := &pb.LeaseGrantRequest{ID: id, TTL: ttlSeconds}
	_, err := leases[leader].LeaseGrant(s.ctx, request)
	s.must(err)

	// Steady repeats get four rounds of slack, and are looked up for the first two of those.
	lookedUp := func() float64 {
		count, err := slow.Metric("tidewater_renewals_looked_up_total")
		s.must(err)
		return count
	}
	s.await(time.Minute, "a logged renewal after one that was looked up", func() bool {
		before := lookedUp()
		renew(slow, id)
		return before > 0 && lookedUp() == before
	})
	// This round gives the grant 260 ms of slack: enough for a look-up, but less than the slow node's round.
	renew(quicker, id+1)
	_, err = leases[leader].LeaseRevoke(s.ctx, &pb.LeaseRevokeRequest{ID: id})
	s.must(err)
	granted := make(chan error, 1)
	go func() {
		_, err := leases[quicker].LeaseGrant(s.ctx, request)
		granted <- err
	}()
	s.await(time.Minute, "the second grant", exists)
	told := time.Duration(renew(slow, id)) * time.Second
	answered := time.Now()
	require.GreaterOrEqual(t, told, ttlSeconds*time.Second)
	s.must(<-granted)

	s.await(time.Minute, "the lease to end", func() bool { return !exists() })
	require.GreaterOrEqual(t, time.Since(answered), told)
}
