package conn

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func TestRemoteNodesComeFirstOnlyWhileTwoLocalOnesHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNodes([]string{"a", "b", "c", "d", "far"}, "far")
		order := func() []string {
			welcoming, _ := n.inOrder()
			return welcoming
		}
		require.Equal(t, 4, slices.Index(order(), "far"))
		require.Equal(t, "far", n.inOrderOfKnocks(order())[1])
		n.tryLast("a", "")
		require.Equal(t, 3, slices.Index(order(), "far"))
		n.demote("b")
		require.Equal(t, 0, slices.Index(order(), "far"))
		time.Sleep(failuresLast)
		require.Equal(t, 3, slices.Index(order(), "far"))
	})
}

// countingListener reports each connection that it accepts.
type countingListener struct {
	net.Listener
	accepted chan struct{}
}

func (l countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	select {
	case l.accepted <- struct{}{}:
	default:
	}
	return socket, err
}

func TestAClientReturnsToItsOwnSiteOnceThatServes(t *testing.T) {
	start := func() (countingListener, *health.Server) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		counting, server, state := countingListener{listener, make(chan struct{})}, grpc.NewServer(), health.NewServer()
		grpc_health_v1.RegisterHealthServer(server, state)
		go server.Serve(counting)
		t.Cleanup(server.Stop)
		return counting, state
	}
	localNode, localHealth := start()
	remoteNode, _ := start()
	local, remote := localNode.Addr().String(), remoteNode.Addr().String()
	localHealth.Shutdown()
	r := NewRouter(t.Context(), Options{Addresses: []string{local, remote}, Remote: []string{remote}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.returnInterval = 10 * time.Millisecond
	r.nodes.demote(local)
	link, err := r.Link(t.Context())
	require.NoError(t, err)
	require.Equal(t, remote, link.address)

	for range 3 {
		select {
		case <-localNode.accepted:
		case <-time.After(time.Minute):
			t.Fatal("the client does not dial its own site")
		case <-link.Left():
			t.Fatal("the client left for a node that does not serve")
		}
	}
	localHealth.Resume()
	require.Eventually(t, func() bool {
		address, _ := r.State()
		return address == local
	}, time.Minute, time.Millisecond)
}
