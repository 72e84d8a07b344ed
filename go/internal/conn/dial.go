package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	// The kernel's own retries of a SYN soon come too seldom to notice a machine that is back.
	socketTimeout = 2500 * time.Millisecond
	// A client that hangs up loses its place in a full node's line, so this outlasts a burst.
	greetingTimeout = 5 * time.Minute
	// Fixed windows also spare the node gRPC's ping after each burst of data.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 16 << 20
)

var (
	errHungUp     = errors.New("the connection was closed")
	errNoGreeting = errors.New("the node did not greet")
)

// dial returns once the node has sent its HTTP/2 settings. The kernel accepts connections for a
// paused process too, and a write sent there would have an unknown outcome.
func (r *Router) dial(ctx context.Context, address string, accepted func(host string, roundTrip time.Duration)) (*Link, error) {
	hosts, isRemembered, err := r.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	link, err := r.openSocket(ctx, address, hosts)
	if err != nil {
		return nil, err
	}
	accepted(link.host, link.traffic.RoundTrip)
	if link.conn, err = grpc.NewClient("passthrough:///"+address, r.dialOptions(link)...); err != nil {
		link.leave(err)
		return nil, errors.Join(err, link.socket.Close())
	}
	context.AfterFunc(link.ctx, link.close)
	err = link.awaitGreeting(ctx)
	if err == nil && (isRemembered || r.nodes.isLearnt(address)) {
		err = link.checkCluster(ctx)
	}
	if err != nil {
		link.leave(err)
		return nil, err
	}
	link.isTrusted.Store(true)
	go func() {
		link.conn.WaitForStateChange(link.ctx, connectivity.Ready)
		link.leave(errHungUp)
	}()
	return link, nil
}

// openSocket passes over the hosts that fail. One that is silent goes last in the next dial of its name.
func (r *Router) openSocket(ctx context.Context, address string, hosts []string) (*Link, error) {
	err := errNoAnswer
	for _, host := range r.nodes.hostsInOrder(hosts) {
		if ctx.Err() != nil {
			break
		}
		r.nodes.noteTried(host)
		began := time.Now()
		var socket net.Conn
		if socket, err = (&net.Dialer{Timeout: socketTimeout}).DialContext(ctx, "tcp", host); err == nil {
			link := newLink(r, address, host, socket)
			link.traffic.RoundTrip = min(time.Since(began), longestRoundTrip)
			// One address in each family is one node.
			inV6 := strings.Count(strings.Join(hosts, ""), "[")
			link.hasSiblings = max(inV6, len(hosts)-inV6) > 1
			return link, nil
		}
	}
	return nil, err
}

// knockOn reports whether a running process answers at an IP address and port before ctx ends.
//
// A node that has no room withholds its greeting, and a frozen node's kernel accepts connections. A
// knock tells them apart: the client opens a TCP connection and closes its own half, having sent
// nothing. Any server that is running then closes the other half, which a kernel alone never does.
// That costs the server no handshake, and needs no support from it.
func knockOn(ctx context.Context, host string) bool {
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", host)
	if err != nil {
		return false
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if socket.(*net.TCPConn).CloseWrite() != nil {
		return false
	}
	// Some servers greet without waiting for the client.
	_, err = socket.Read(make([]byte, 1))
	return err == nil || err == io.EOF
}

// introduced tells the node, before it pays for a handshake, whether the client can wait in its line.
// No server selects either name.
func (r *Router) introduced(config *tls.Config) *tls.Config {
	name := "tidewater-session"
	if r.cluster.Load() == 0 {
		name = "tidewater-new"
	}
	config = config.Clone()
	config.NextProtos = slices.Concat(config.NextProtos, []string{"h2", name})
	return config
}

// dialOptions give gRPC the one socket, and leave it no decisions.
func (r *Router) dialOptions(link *Link) []grpc.DialOption {
	security := insecure.NewCredentials()
	if r.TLS != nil {
		security = credentials.NewTLS(r.introduced(r.TLS()))
	}
	unused := make(chan net.Conn, 1)
	unused <- link.socket
	return []grpc.DialOption{
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			select {
			case socket := <-unused:
				return socket, nil
			default:
				return nil, errHungUp
			}
		}),
		grpc.WithTransportCredentials(overhearing{security, link.streams}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: greetingTimeout}),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	}
}

func (l *Link) awaitGreeting(ctx context.Context) error {
	l.conn.Connect()
	for state := l.conn.GetState(); state != connectivity.Ready; state = l.conn.GetState() {
		if state == connectivity.TransientFailure {
			// gRPC names the cause, such as a bad certificate, only to a call.
			return fmt.Errorf("%w: %v", errNoGreeting, l.checkHealth(ctx))
		}
		if !l.conn.WaitForStateChange(ctx, state) {
			return errNoGreeting
		}
	}
	return nil
}
