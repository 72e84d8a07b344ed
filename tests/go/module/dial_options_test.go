package module

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tidewater/failover"
	"tidewater/tidewatertest"
)

// etcdClient is etcd's own client with the dial options.
type etcdClient struct {
	*clientv3.Client
	// streamNodes has the address on which each kind of stream was last opened.
	streamNodes sync.Map
}

func (s *site) etcdClient(endpoints ...string) *etcdClient {
	c := &etcdClient{}
	noteStream := grpc.WithChainStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, options...)
		if err == nil && desc.ClientStreams {
			node, _ := peer.FromContext(stream.Context())
			c.streamNodes.Store(method[strings.LastIndex(method, "/")+1:], node.Addr.String())
		}
		return stream, err
	})
	c.Client = must(clientv3.New(clientv3.Config{
		Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: append(failover.DialOptions(), noteStream),
	}))
	s.Cleanup(func() { c.Close() })
	return c
}

func (c *etcdClient) addressOf(stream string) string {
	address, _ := c.streamNodes.Load(stream)
	return address.(string)
}

// pathsTo returns a path of its own to each address.
func (s *site) pathsTo(addresses ...string) (paths []*tidewatertest.Path, endpoints []string) {
	for _, address := range addresses {
		path := tidewatertest.NewPath(s, []string{address})
		paths, endpoints = append(paths, path), append(endpoints, path.Config().Endpoints...)
	}
	return paths, endpoints
}

func TestDialOptionsMoveRenewalsAndWatchesOffTwoPausedNodes(t *testing.T) {
	s := start(t, 5)
	client := s.etcdClient(s.Endpoints()...)
	lease := must(client.Grant(s.ctx, 12)).ID
	renewals := must(client.KeepAlive(s.ctx, lease))
	receive(s, renewals)
	events := client.Watch(s.ctx, "key", clientv3.WithRev(s.put("other", "")))

	at := slices.Index(s.Endpoints(), "http://"+client.addressOf("LeaseKeepAlive"))
	s.Nodes()[at].Pause()
	s.Nodes()[(at+1)%5].Pause()
	// The put is made twice if it reaches a node just as that stops.
	s.put("key", "value")
	revision := s.list("key").Kvs[0].CreateRevision
	require.Equal(t, revision, receive(s, events).Events[0].Kv.ModRevision)
	s.until("the lease is renewed on another node", func() bool {
		renewal := receive(s, renewals)
		require.NotNil(t, renewal, "the client gave its lease up")
		return renewal.Revision >= revision
	})
}

func TestDialOptionsMoveAWatchThatAsksForNothing(t *testing.T) {
	s := start(t, 1)
	paths, endpoints := s.pathsTo(s.Endpoints()[0], s.Endpoints()[0])
	client := s.etcdClient(endpoints...)
	events := client.Watch(s.ctx, "key", clientv3.WithRev(s.put("other", "")))
	// The second round shows that a node which was left is used again once it answers.
	for range 2 {
		path := paths[slices.Index(endpoints, client.addressOf("Watch"))]
		path.Cut()
		revision := s.put("key", "value")
		require.Equal(t, revision, receive(s, events).Events[0].Kv.ModRevision)
		path.Heal()
	}
}

func TestDialOptionsDoNotRepeatAWriteWhoseNodeWentSilent(t *testing.T) {
	s := start(t, 1)
	var pathTo sync.Map
	applyAndGoSilent := func(p *proxy, c call) error {
		if path, _ := pathTo.Load(p); c.kind == "Put" {
			path.(*tidewatertest.Path).Cut()
		}
		return c.forward()
	}
	one, two := s.proxy(applyAndGoSilent), s.proxy(applyAndGoSilent)
	paths, endpoints := s.pathsTo(one.address, two.address)
	pathTo.Store(one, paths[0])
	pathTo.Store(two, paths[1])

	_, err := s.etcdClient(endpoints...).Put(s.ctx, "key", "value")
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "may or may not be applied")
	s.untilCount("key", 1)
	require.Equal(t, 1, one.count("Put")+two.count("Put"))
}

func TestDialOptionsWaitForASlowWriteWhileItsNodeAnswersProbes(t *testing.T) {
	s := start(t, 1)
	slow := func(p *proxy, c call) error {
		for p.count("List") < 3 && c.ctx.Err() == nil {
			time.Sleep(poll)
		}
		return c.forward()
	}
	must(s.etcdClient(s.proxy(slow).address, s.proxy(slow).address).Put(s.ctx, "key", "value"))
}

func TestDialOptionsEndNoWriteWhileEveryNodeIsSilent(t *testing.T) {
	s := start(t, 1)
	var cut atomic.Pointer[tidewatertest.Path]
	stall := func(_ *proxy, c call) error {
		if c.kind == "Put" {
			cut.Load().Cut()
			time.AfterFunc(3*time.Second, cut.Load().Heal)
		}
		return c.forward()
	}
	cut.Store(tidewatertest.NewPath(t, []string{s.proxy(stall).address, s.proxy(stall).address}))
	must(s.etcdClient(cut.Load().Config().Endpoints...).Put(s.ctx, "key", "value"))
}

func TestDialOptionsFollowNewEndpointsAndAllowCallsToOneNode(t *testing.T) {
	s := start(t, 1)
	old, next := s.proxy(forward), s.proxy(forward)
	client := s.etcdClient(old.address)
	must(client.Put(s.ctx, "key", "value"))
	must(client.Status(s.ctx, next.address))
	require.Equal(t, 1, next.count("Status"))
	client.SetEndpoints(next.address)
	s.until("reads go to the new endpoint", func() bool {
		must(client.Get(s.ctx, "key"))
		return next.count("Range") > 0
	})
}

// Events look like answers on a stream of watches. If they counted, the node would seem to owe nothing.
func TestDialOptionsProbeForAWatchThatIsUnconfirmedAfterAnEvent(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward)
	client := s.etcdClient(p.address)
	client.Watch(s.ctx, "key")
	p.holdWatchReplies.Store(true)
	s.put("key", "value")
	event, probes := receive(s, p.held), p.count("List")
	go client.Watch(s.ctx, "other")
	require.True(t, receive(s, p.held).Created)
	event.pass()
	// An idle stream would be probed only after 3.2 s.
	require.Eventually(t, func() bool { return p.count("List") > probes }, 3*time.Second, poll)
}

// etcd's client logs in before each stream, and repeats that until it reaches a node that serves.
func TestDialOptionsTryStreamsOnEveryNodeWhateverCallsComeBetween(t *testing.T) {
	s := start(t, 1)
	serving, other := s.proxy(forward), s.proxy(forward)
	client := s.etcdClient(serving.address, other.address)
	callUntilServedBy := func(p *proxy) {
		for before := p.count("Range"); p.count("Range") == before; {
			must(client.Get(s.ctx, "key"))
		}
	}
	callUntilServedBy(other)
	s.until("a stream opens on the node that served the call before it", func() bool {
		callUntilServedBy(serving)
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		must(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))
		return client.addressOf("Watch") == serving.address
	})
}

// starvedNode answers only when a test lets it, except for probes while it is not stalled.
type starvedNode struct {
	address   string
	isStalled atomic.Bool
	streams   chan grpc.ServerStream
}

func (s *site) starvedNode() *starvedNode {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	n := &starvedNode{address: listener.Addr().String(), streams: make(chan grpc.ServerStream, 100)}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		isRenewal := method == pb.Lease_LeaseKeepAlive_FullMethodName
		if isRenewal {
			n.streams <- stream
		}
		if isRenewal || n.isStalled.Load() {
			<-stream.Context().Done()
		}
		return nil
	}))
	go server.Serve(listener)
	s.Cleanup(server.Stop)
	return n
}

// hedgedRenewals renews leases 1 and 2 on a node that stalls, and waits until another node has both renewals.
func (s *site) hedgedRenewals() (renewals pb.Lease_LeaseKeepAliveClient, first, hedge grpc.ServerStream) {
	stalled, other := s.starvedNode(), s.starvedNode()
	client := s.etcdClient(stalled.address, other.address)
	renewals = must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(s.ctx))
	if client.addressOf("LeaseKeepAlive") == other.address {
		stalled, other = other, stalled
	}
	stalled.isStalled.Store(true)
	for _, lease := range []int64{1, 2} {
		require.NoError(s, renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}))
	}
	first, hedge = receive(s, stalled.streams), receive(s, other.streams)
	s.expectRenewals(hedge, 1, 2)
	return renewals, first, hedge
}

func (s *site) expectRenewals(stream grpc.ServerStream, leases ...int64) {
	for _, lease := range leases {
		var request pb.LeaseKeepAliveRequest
		require.NoError(s, stream.RecvMsg(&request))
		require.Equal(s, lease, request.ID)
	}
}

// spentClient has used up its budget on a node that it then leaves for these.
func (s *site) spentClient(endpoints []string) *etcdClient {
	slow := s.proxy(func(p *proxy, c call) error {
		for probes := p.count("List"); p.count("List") == probes && c.ctx.Err() == nil; {
			time.Sleep(poll)
		}
		return c.forward()
	})
	client, reached := s.etcdClient(slow.address), map[string]bool{}
	for range 5 {
		must(client.Get(s.ctx, "any"))
	}
	client.SetEndpoints(endpoints...)
	s.until("it has reached every node", func() bool {
		var node peer.Peer
		_ = client.ActiveConnection().Invoke(s.ctx, "/any/Method", &pb.StatusRequest{}, &pb.StatusResponse{}, grpc.Peer(&node))
		reached[fmt.Sprint(node.Addr)] = true
		return !slices.ContainsFunc(endpoints, func(address string) bool { return !reached[address] })
	})
	return client
}

func TestDialOptionsWithNoBudgetLeftRepeatRenewalsOnANodeThatHasAnswered(t *testing.T) {
	s := start(t, 1)
	nodes := map[string]*starvedNode{}
	for range 20 {
		node := s.starvedNode()
		nodes[node.address] = node
	}
	client := s.spentClient(slices.Collect(maps.Keys(nodes)))
	renewals := must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(s.ctx))
	first := nodes[client.addressOf("LeaseKeepAlive")]
	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	require.NoError(t, receive(s, first.streams).SendMsg(&pb.LeaseKeepAliveResponse{ID: 1, TTL: 2}))
	must(renewals.Recv())

	var sound *starvedNode
	for _, node := range nodes {
		if sound == nil && node != first {
			sound = node
		}
		node.isStalled.Store(node != sound)
	}
	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	s.expectRenewals(receive(s, sound.streams), 1)
	for _, node := range nodes {
		require.Empty(t, node.streams)
	}
}

func TestDialOptionsTakeEachRenewalsFirstAnswerFromEitherNode(t *testing.T) {
	s := start(t, 1)
	renewals, first, hedge := s.hedgedRenewals()
	require.NoError(t, first.SendMsg(&pb.LeaseKeepAliveResponse{ID: 1, TTL: 8}))
	require.EqualValues(t, 1, must(renewals.Recv()).ID)

	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 3}))
	s.expectRenewals(hedge, 3)
	for _, lease := range []int64{1, 2, 3} {
		require.NoError(t, hedge.SendMsg(&pb.LeaseKeepAliveResponse{ID: lease, TTL: 8}))
	}
	require.EqualValues(t, 2, must(renewals.Recv()).ID)
	require.EqualValues(t, 3, must(renewals.Recv()).ID)
	receive(s, first.Context().Done())
	require.NoError(t, renewals.Context().Err())
}

func TestDialOptionsHaveRenewalsReopenedIfTheirHedgeIsRejected(t *testing.T) {
	s := start(t, 1)
	renewals, first, hedge := s.hedgedRenewals()
	// A message that cannot be encoded makes the server end the stream with the code Internal.
	require.Error(t, hedge.SendMsg("not a reply"))
	_, err := renewals.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	receive(s, first.Context().Done())
}
