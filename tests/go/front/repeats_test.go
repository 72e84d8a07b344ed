package front

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// The tests here repeat a renewal on a node whose rounds take about a second. The node answers most
// repeats without logging them, and each answer must still keep P7.

// repeater sends a renewal every 100 ms, whether or not the earlier ones have been answered.
type repeater struct {
	*rig
	node   *cluster.Node
	stream pb.Lease_LeaseKeepAliveClient
	// sent has the time just before each unanswered renewal was sent. It is closed after stop.
	sent chan time.Time
	stop func()
	// ttl is as granted, and promised is until when the answers have said that the lease lasts.
	ttl      int64
	promised time.Time
}

// repeatOnSlowNode grants a lease through the leader, and starts to renew it on a distant
// follower. It returns once that node has answered several renewals from its own state.
func repeatOnSlowNode(t *testing.T, ttl int64) (*repeater, *clientv3.Client, clientv3.LeaseID) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	// Every link is slow, so that no node sends its sessions to a better one.
	r.Delay(200*time.Millisecond, r.Nodes()...)
	client := r.client(leader)
	grant, err := client.Grant(r.ctx, ttl)
	r.must(err)
	stream, err := pb.NewLeaseClient(r.connect(followers[0])).LeaseKeepAlive(r.ctx)
	r.must(err)
	sending, stop := context.WithCancel(r.ctx)
	t.Cleanup(stop)
	p := &repeater{rig: r, node: followers[0], stream: stream, sent: make(chan time.Time, 1000), stop: stop, ttl: ttl}
	go func() {
		defer close(p.sent)
		for range time.Tick(100 * time.Millisecond) {
			at := time.Now()
			if sending.Err() != nil || stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(grant.ID)}) != nil {
				return
			}
			p.sent <- at
		}
	}()
	for answered := 0; p.lookedUp() < 10; answered++ {
		require.Less(t, answered, 100, "nearly every repeat is logged")
		p.expectAnswer(t, <-p.sent)
	}
	return p, client, grant.ID
}

func (p *repeater) lookedUp() float64 {
	count, err := p.node.Metric("tidewater_renewals_looked_up_total")
	p.must(err)
	return count
}

func (p *repeater) nextTTL() int64 {
	reply, err := p.stream.Recv()
	p.must(err)
	return reply.TTL
}

// expectAnswer allows a longer TTL, since rounds this slow are a strain.
func (p *repeater) expectAnswer(t *testing.T, sent time.Time) {
	told := p.nextTTL()
	require.GreaterOrEqual(t, told, p.ttl)
	require.LessOrEqual(t, told, max(p.ttl, min(3*p.ttl, 60)))
	if until := sent.Add(time.Duration(told) * time.Second); until.After(p.promised) {
		p.promised = until
	}
}

func TestUnloggedRepeatHasItsTTL(t *testing.T) {
	const ttl = 5
	p, client, lease := repeatOnSlowNode(t, ttl)
	p.stop()
	for sent := range p.sent {
		p.expectAnswer(t, sent)
	}
	p.await("the abandoned lease to end", func() bool { return p.secondsLeft(client, int64(lease)) < 0 })
	require.Positive(t, time.Since(p.promised))
}

func TestRepeatAfterARevocationIsNotAcknowledged(t *testing.T) {
	p, client, lease := repeatOnSlowNode(t, longTTL)
	_, err := client.Revoke(p.ctx, lease)
	p.must(err)
	revoked := time.Now()
	for (<-p.sent).Before(revoked) {
		p.nextTTL()
	}
	require.Zero(t, p.nextTTL())
}
