// Package failover makes etcd's own Go client, 3.5.0 or later, leave a node that has gone silent:
//
//	client, err := clientv3.New(clientv3.Config{
//		Endpoints:   endpoints,
//		DialOptions: failover.DialOptions(),
//	})
//
// A frozen process, or a machine without power, closes no connection. So etcd's client keeps its
// renewals and watches there until its sessions have expired. These options probe a node that owes
// an answer. If it stays silent while another node answers, its calls end with gRPC's Unavailable,
// just as if the connection had closed, and new calls avoid it.
//
// Probes and moves come from a budget that only answers refill, so they add little to overload. Watches
// that name their first revision are created together, where etcd's client would wait for each.
//
// The package itself repeats only lease renewals. etcd's client resumes its watches, repeats its
// reads, and returns the error of a put, a delete or a transaction, which may have been applied. No
// connection is opened or closed, so a false alarm costs no handshake.
package failover

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// Every server answers probeMethod at once, if only to say that it has no such method. Tidewater
	// would take Health/Check from a client that waits for admission as an offer to go elsewhere.
	probeMethod   = "/grpc.health.v1.Health/List"
	rangeMethod   = "/etcdserverpb.KV/Range"
	renewalMethod = "/etcdserverpb.Lease/LeaseKeepAlive"
	watchMethod   = "/etcdserverpb.Watch/Watch"
)

// errSilent must not have either of the two texts after which etcd's client repeats a write.
var errSilent = status.Error(codes.Unavailable, "tidewater: the node stopped answering; a write may or may not be applied")

// By default, gRPC waits up to two minutes before it dials a node that was down.
var redialling = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 250 * time.Millisecond, Multiplier: 1.3, Jitter: 0.2, MaxDelay: 3 * time.Second},
	MinConnectTimeout: 20 * time.Second,
}

// DialOptions returns the value for the DialOptions of a clientv3.Config. Append any others to it,
// except for a load balancing policy. Any number of clients may share the result.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		// etcd's resolver asks for plain round robin, which would override the default policy.
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultServiceConfig(fmt.Sprintf(`{"loadBalancingPolicy": %q}`, policyName)),
		grpc.WithChainUnaryInterceptor(interceptUnary),
		grpc.WithChainStreamInterceptor(interceptStream),
		grpc.WithConnectParams(redialling),
	}
}

func interceptUnary(
	ctx context.Context, method string, request, reply any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	c := newCall(ctx, func(ctx context.Context) {
		_ = invoke(ctx, probeMethod, &emptypb.Empty{}, &emptypb.Empty{}, conn)
	})
	defer c.cancel(nil)
	c.mayWrite, c.owed, c.requestBytes = method != rangeMethod, 1, sizeOf(request)
	err := invoke(c.ctx, method, request, reply, conn, options...)
	if grant, isGrant := reply.(*pb.LeaseGrantResponse); isGrant && err == nil && c.node.Load() != nil {
		c.node.Load().pool.noteTTL(grant.ID, grant.TTL)
	}
	return c.explain(err)
}

// sizeOf knows the messages of etcd's client up to 3.6, and those since.
func sizeOf(request any) int {
	switch message := request.(type) {
	case interface{ Size() int }:
		return message.Size()
	case proto.Message:
		return proto.Size(message)
	}
	return 0
}

func interceptStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	openOne := func(ctx context.Context, onSilence func()) (grpc.ClientStream, error) {
		c := newCall(ctx, func(ctx context.Context) {
			if probe, err := open(ctx, &grpc.StreamDesc{}, conn, probeMethod); err == nil && probe.SendMsg(&emptypb.Empty{}) == nil {
				_ = probe.RecvMsg(&emptypb.Empty{})
			}
		})
		c.isStream, c.onSilence = true, onSilence
		opened, err := open(c.ctx, desc, conn, method, options...)
		if err != nil {
			defer c.cancel(nil)
			return nil, c.explain(err)
		}
		s := &stream{opened, c}
		if n := c.node.Load(); method == watchMethod && n != nil && !n.pool.createsInTurn.Load() {
			return pipelined(s, n.pool), nil
		}
		return s, nil
	}
	if method == renewalMethod {
		return openRenewalStream(ctx, openOne)
	}
	return openOne(ctx, nil)
}

type callKey struct{}

// call is a unary call or a stream. It reaches the balancer through its context.
type call struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// sendProbe makes one call that bypasses etcd's interceptor, which would log and repeat it.
	sendProbe          func(context.Context)
	isStream, mayWrite bool
	requestBytes       int
	// onSilence, if not nil, is called in place of ending the call, under the pool's lock.
	onSilence func()
	placement
}

func newCall(ctx context.Context, sendProbe func(context.Context)) *call {
	c := &call{sendProbe: sendProbe}
	// etcd's client shows the program every progress notice, so it does not claim "resumes".
	ctx = metadata.AppendToOutgoingContext(ctx, "tidewater-client", "moves,ttl")
	c.ctx, c.cancel = context.WithCancelCause(context.WithValue(ctx, callKey{}, c))
	return c
}

// explain replaces the error of a call that was ended for its node's silence. gRPC reports that as
// Canceled, after which etcd's client would end a watch for good, and would repeat even a write.
func (c *call) explain(err error) error {
	isCancellation := status.Code(err) == codes.Canceled || errors.Is(err, context.Canceled)
	if isCancellation && context.Cause(c.ctx) == errSilent {
		return errSilent
	}
	return err
}

// stream tells its node's record of each request and reply.
type stream struct {
	grpc.ClientStream
	call *call
}

func (s *stream) SendMsg(request any) error {
	if n := s.call.node.Load(); n != nil {
		// Of the requests on a stream of watches, only a creation is sure to be answered.
		watch, isWatch := request.(*pb.WatchRequest)
		n.noteRequest(s.call, !isWatch || watch.GetCreateRequest() != nil)
	}
	return s.call.explain(s.ClientStream.SendMsg(request))
}

func (s *stream) RecvMsg(reply any) error {
	if err := s.ClientStream.RecvMsg(reply); err != nil {
		defer s.call.cancel(nil)
		return s.call.explain(err)
	}
	if n := s.call.node.Load(); n != nil {
		watch, isWatch := reply.(*pb.WatchResponse)
		n.noteReply(s.call, !isWatch || watch.Created)
		if renewal, isRenewal := reply.(*pb.LeaseKeepAliveResponse); isRenewal {
			n.pool.noteTTL(renewal.ID, renewal.TTL)
		}
	}
	return nil
}
