package conn

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/clock"
	"tidewater/internal/wake"
)

// writeGrace lets a write finish on a node that the client has left, so that its outcome is known.
const writeGrace = 5 * time.Second

// A probe waits behind a long write, so the node may be sound. One of over longWriteBytes also gets
// the time that it takes at this rate.
const longWriteBytes, leastBytesPerSecond = 64 << 10, 16_000

// Link is one connection to one node.
type Link struct {
	*liveness
	router  *Router
	address string
	// host is the IP address and port that it stood for.
	host string
	// hasSiblings means that the name stood for other nodes too.
	hasSiblings bool
	streams     *streamLimit
	isProxied   atomic.Bool
	// isTrusted is set once the node is known not to be a stranger at a remembered address.
	isTrusted atomic.Bool
	// renewed is when the latest renewal to have been answered was sent, by any session.
	renewed clock.Latest
	repeats atomic.Int32
	answers answers
	socket  *gatheringSocket
	conn    *grpc.ClientConn
	// ctx ends when the client leaves the node.
	ctx    context.Context
	leave  context.CancelCauseFunc
	writes atomic.Int64
	// uploading is the time that the long ones among those may need.
	uploading atomic.Int64
	// shortWrites ends when the link stays open only for the long ones.
	shortWrites    context.Context
	endShortWrites context.CancelCauseFunc
	login          login
	// Renewing fires as a renewal is sent, so that work which is soon due can share its packet.
	Renewing wake.Signal
	// advice asks the router to look for a better node.
	advice chan advice
}

func newLink(r *Router, address, host string, socket net.Conn) *Link {
	l := &Link{liveness: newLiveness(), router: r, address: address, host: host, streams: newStreamLimit(), advice: make(chan advice, 1)}
	l.socket = &gatheringSocket{Conn: listeningSocket{socket, l.liveness}}
	l.ctx, l.leave = context.WithCancelCause(r.ctx)
	l.shortWrites, l.endShortWrites = context.WithCancelCause(context.Background())
	return l
}

// Usable reports whether the client is still on this link.
func (l *Link) Usable() bool { return l.ctx.Err() == nil }

// Log is the client's.
func (l *Link) Log() *slog.Logger { return l.router.Log }

// Gather has the requests of the next moment share a packet.
func (l *Link) Gather() { l.socket.Gather() }

// Left is closed once it is not.
func (l *Link) Left() <-chan struct{} { return l.ctx.Done() }

// beginWrite counts a write until end is called, and returns the context in which to send it.
func (l *Link) beginWrite(ctx context.Context, request any) (_ context.Context, end func()) {
	var upload int64
	if message, ok := request.(proto.Message); ok {
		if size := int64(proto.Size(message)); size > longWriteBytes {
			upload = size * int64(time.Second) / leastBytesPerSecond
		}
	}
	cancel := func() {}
	if upload == 0 {
		ctx, cancel = wake.Either(ctx, l.shortWrites)
	}
	l.writes.Add(1)
	l.uploading.Add(upload)
	return ctx, func() {
		cancel()
		l.writes.Add(-1)
		l.uploading.Add(-upload)
	}
}

func (l *Link) awaitWrites(limit time.Duration) {
	for began := clock.Now(); l.writes.Load() > 0 && began.Elapsed() < limit; {
		clock.Sleep(context.Background(), firstPause)
	}
}

func (l *Link) close() {
	l.awaitWrites(writeGrace)
	if uploading := time.Duration(l.uploading.Load()); uploading > 0 {
		l.endShortWrites(errSilentStream)
		l.awaitWrites(uploading)
	}
	// The socket goes first, since gRPC would wait to say goodbye to a node that does not read.
	_ = l.socket.Close()
	_ = l.conn.Close()
}

// withAbilities tells the node that the client moves by itself after a refusal, resumes after a progress
// notice that it did not ask for, and obeys the TTL in a renewal's answer.
func withAbilities(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tidewater-client", "moves,resumes,ttl")
}

// checkHealth returns once the node has answered, if only with an error.
//
// Any node answers a List at once, whether or not it has that call. Tidewater would take a Check from
// a client that waits in its line for a readiness to be sent away.
func (l *Link) checkHealth(ctx context.Context) error {
	var header metadata.MD
	_, err := grpc_health_v1.NewHealthClient(l.conn).List(withAbilities(ctx), &grpc_health_v1.HealthListRequest{}, grpc.Header(&header))
	l.noteHeader(header)
	return err
}

// invoke makes one attempt, after a login if one is due. Its error is a *failure.
func (l *Link) invoke(ctx context.Context, repeats *Retry, method string, request, reply any, options ...grpc.CallOption) error {
	ctx, token, err := l.authorize(ctx)
	if err != nil {
		return err
	}
	if f := l.send(ctx, repeats, method, request, reply, options...); f != nil {
		f.token = token
		return f
	}
	return nil
}

// send sends a request once. Only one that has repeats is given up for its silence.
func (l *Link) send(ctx context.Context, repeats *Retry, method string, request, reply any, options ...grpc.CallOption) *failure {
	wait := longPollWait(options)
	defer l.expectAfter(wait)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := l.conn.NewStream(l.router.generation.addTo(withAbilities(ctx)), &grpc.StreamDesc{}, method, options...)
	if err != nil {
		f := classify(err, nil)
		f.unsent = true
		return f
	}
	// Asking for this stops gRPC from sending the request again after a REFUSED_STREAM, which HAProxy
	// also gives for one that it has passed on.
	stream.Context()
	answered := func() {}
	if repeats != nil {
		answered = l.AfterSilence(wait+Patience(repeats.silences), func() { cancel(errSilentStream) })
	}
	// Any failure of the stream shows in RecvMsg.
	if err = stream.SendMsg(request); err == nil {
		header, _ := stream.Header()
		l.noteHeader(header)
	}
	if answered(); err == nil {
		err = stream.RecvMsg(reply)
	}
	if err != nil {
		return classifyUnder(ctx, err, stream.Trailer())
	}
	l.noteReply(reply)
	return nil
}
