package module

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

var errLost = status.Error(codes.Unavailable, "the answer was lost")

// proxy stands before the first node, counts the requests that pass, and lets a test meddle with calls.
type proxy struct {
	address string
	// node takes the calls that begin from now on.
	node atomic.Pointer[grpc.ClientConn]
	// Unless it hasAttach it lacks that call, as etcd does, and so keeps the others apart.
	hasAttach atomic.Bool
	// onAttach, if set, gets the next stream of Attach and its first request, in place of the node.
	onAttach atomic.Pointer[func(client grpc.ServerStream, forward func() *emptypb.Empty) error]
	// dropWatchEvents makes it look like a node that has fallen behind.
	dropWatchEvents atomic.Bool
	// holdWatchReplies sends them to held, for the test to pass on.
	holdWatchReplies atomic.Bool
	held             chan heldReply
	// silentStreams is how many of each kind, from the first, get no answer.
	silentStreams atomic.Int32
	// slowRenewals holds a renewal's answer until a later stream has been opened.
	slowRenewals atomic.Bool
	// afterRenewal, if set, ends each stream of renewals with its error, just after an answer.
	afterRenewal atomic.Pointer[func(context.Context) error]

	mu       sync.Mutex
	requests map[string]int
	sockets  []net.Conn
}

type heldReply struct {
	*pb.WatchResponse
	pass func()
}

// call is a unary call. Its kind is its method's name, or "Write" for a transaction with a put.
type call struct {
	kind string
	ctx  context.Context
	// txn is what a transaction forwards.
	txn *pb.TxnRequest
	// forward may be called any number of times, even after the call has been answered.
	forward func() error
}

func (s *site) dial() *grpc.ClientConn {
	node := must(grpc.NewClient(cluster.Address(s.Endpoints()[0]), grpc.WithTransportCredentials(insecure.NewCredentials())))
	s.Cleanup(func() { node.Close() })
	return node
}

func (s *site) proxy(meddle func(*proxy, call) error, options ...grpc.ServerOption) *proxy {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	p := &proxy{address: listener.Addr().String(), requests: map[string]int{}, held: make(chan heldReply, 10_000)}
	p.node.Store(s.dial())
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, client grpc.ServerStream) error {
		node := p.node.Load()
		method, _ := grpc.MethodFromServerStream(client)
		kind := method[strings.LastIndex(method, "/")+1:]
		if kind == "Attach" && !p.hasAttach.Load() {
			return status.Error(codes.Unimplemented, "unknown service")
		}
		if kind == "Attach" {
			if meddle := p.onAttach.Swap(nil); meddle != nil {
				var request emptypb.Empty
				if err := client.RecvMsg(&request); err != nil {
					return err
				}
				return (*meddle)(client, func() (reply *emptypb.Empty) {
					server := must(node.NewStream(s.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method))
					reply = &emptypb.Empty{}
					err := errors.Join(server.SendMsg(&request), server.RecvMsg(reply))
					if status.Code(err) == codes.FailedPrecondition {
						return nil // A repeat has barred the join.
					}
					return must(reply, err)
				})
			}
		}
		if kind == "Watch" || kind == "LeaseKeepAlive" || kind == "Attach" {
			return p.relay(client, node, method, kind)
		}
		// An empty message carries any other as unknown fields.
		var request, reply emptypb.Empty
		if err := client.RecvMsg(&request); err != nil {
			return err
		}
		var txn pb.TxnRequest
		var forwarded any = &request
		if kind == "Txn" && proto.Unmarshal(must(proto.Marshal(&request)), &txn) == nil {
			if forwarded = &txn; strings.Contains(txn.String(), "request_put") {
				kind = "Write"
			}
		}
		// A node that is starved for a moment must not move the client, or calls would be repeated.
		if p.note(kind); kind == "Check" || kind == "List" {
			return client.SendMsg(&reply)
		}
		if err := meddle(p, call{kind, client.Context(), &txn, func() error { return node.Invoke(s.ctx, method, forwarded, &reply) }}); err != nil {
			return err
		}
		return client.SendMsg(&reply)
	}))...)
	go server.Serve(noting{listener, p})
	s.Cleanup(server.Stop)
	return p
}

// noting keeps a proxy's connections for hangUp.
type noting struct {
	net.Listener
	*proxy
}

func (n noting) Accept() (net.Conn, error) {
	socket, err := n.Listener.Accept()
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.sockets = append(n.sockets, socket)
	}
	return socket, err
}

func (p *proxy) hangUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
}

func forward(_ *proxy, c call) error { return c.forward() }

func (p *proxy) relay(client grpc.ServerStream, node *grpc.ClientConn, method, kind string) error {
	server, err := node.NewStream(client.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	number := p.note(kind + " stream")
	go func() {
		for request := new(emptypb.Empty); client.RecvMsg(request) == nil; request = new(emptypb.Empty) {
			p.note(kind)
			_ = server.SendMsg(request) // The other direction reports a failure.
		}
	}()
	for {
		var reply emptypb.Empty
		if err := server.RecvMsg(&reply); err != nil {
			return err
		}
		if number <= int(p.silentStreams.Load()) {
			continue
		}
		for kind == "LeaseKeepAlive" && p.slowRenewals.Load() && p.count(kind+" stream") == number && client.Context().Err() == nil {
			time.Sleep(poll)
		}
		var watch pb.WatchResponse
		if kind == "Watch" && proto.Unmarshal(must(proto.Marshal(&reply)), &watch) == nil {
			if p.dropWatchEvents.Load() && !watch.Created {
				continue
			}
			if p.holdWatchReplies.Load() {
				p.held <- heldReply{&watch, func() { _ = client.SendMsg(&reply) }}
				continue
			}
		}
		if err := client.SendMsg(&reply); err != nil {
			return err
		}
		if end := p.afterRenewal.Load(); end != nil && kind == "LeaseKeepAlive" {
			return (*end)(client.Context())
		}
	}
}

func (p *proxy) note(kind string) (number int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests[kind]++
	return p.requests[kind]
}

func (p *proxy) count(kind string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests[kind]
}

func through(proxies ...*proxy) tidewater.Config {
	config := tidewater.Config{FixedEndpoints: true}
	for _, p := range proxies {
		config.Endpoints = append(config.Endpoints, p.address)
	}
	return config
}

// refuse answers as an overloaded node does.
func (c call) refuse(hintMillis string) error {
	_ = grpc.SetTrailer(c.ctx, metadata.Pairs("grpc-retry-pushback-ms", hintMillis))
	return status.Error(codes.Unavailable, "there is no connection available")
}
