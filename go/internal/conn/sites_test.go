package conn

import (
	"context"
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
	"google.golang.org/grpc/metadata"
)

func TestRemoteNodesComeFirstOnlyWhileTwoLocalOnesHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNodes([]string{"a", "b", "c", "d", "far"}, "far")
		order := n.inOrder
		require.Equal(t, 4, slices.Index(order(), "far"))
		n.tryLast("a")
		require.Equal(t, 3, slices.Index(order(), "far"))
		n.noteTried("b")
		require.Equal(t, 0, slices.Index(order(), "far"))
		time.Sleep(triesLast)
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
	r.nodes.noteTried(local)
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

// healthyNode passes on the generation that each health check names.
func healthyNode(t *testing.T, generations chan<- []string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		select {
		case generations <- metadata.ValueFromIncomingContext(ctx, generationHeader):
		default:
		}
		return handle(ctx, request)
	}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestAClientGoesRemoteAfterLeavingTwoLocalNodesThatStillGreet(t *testing.T) {
	addresses := []string{healthyNode(t, nil), healthyNode(t, nil), healthyNode(t, nil)}
	r := NewRouter(t.Context(), Options{Addresses: addresses, Remote: addresses[2:], Fixed: true, Log: slog.New(slog.DiscardHandler)})
	var used []string
	for range 6 {
		link, err := r.Link(t.Context())
		require.NoError(t, err)
		used = append(used, link.address)
		link.leave(errHungUp)
	}
	require.Contains(t, used, addresses[2])
}

func TestOverdueLocalDialsBringARemoteNodeForward(t *testing.T) {
	n := newNodes([]string{"a", "b", "c", "d", "far"}, "far")
	n.noteTried("a")
	require.Equal(t, "b", n.nextOf([]string{"b", "c", "d", "far"}))
	n.noteTried("b")
	require.Equal(t, "far", n.nextOf([]string{"c", "d", "far"}))
}

func TestTheCheckBeforeAReturnNamesTheGeneration(t *testing.T) {
	generations := make(chan []string, 1)
	addresses := []string{healthyNode(t, generations), healthyNode(t, nil)}
	r := NewRouter(t.Context(), Options{Addresses: addresses, Remote: addresses[1:], Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.generation.learnFrom(metadata.Pairs(generationHeader, "restored"))
	require.Eventually(t, func() bool { return r.dialOwnSite(t.Context()) != nil }, time.Minute, time.Millisecond)
	require.Equal(t, []string{"restored"}, <-generations)
}
