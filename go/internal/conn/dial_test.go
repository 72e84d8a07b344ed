package conn

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

func TestEachAddressOfANameMustGreet(t *testing.T) {
	// The kernel accepts connections for it, as for a paused node.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	live, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go server.Serve(live)
	defer server.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{"store.test:2379"}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.lookUp = func(context.Context, string) ([]string, error) {
		return []string{paused.Addr().String(), live.Addr().String()}, nil
	}
	link, err := r.Link(ctx)
	require.NoError(t, err)
	require.Equal(t, live.Addr().String(), link.host)

	// A node that greets may still be one to leave.
	r.nodes.tryLast(link.address, paused.Addr().String())
	hosts, err := r.resolve(ctx, link.address)
	require.NoError(t, err)
	require.Equal(t, []string{live.Addr().String(), paused.Addr().String()}, hosts)
}

func TestAPauseEndsBeforeASessionFallsIntoDoubt(t *testing.T) {
	r := NewRouter(t.Context(), Options{})
	r.CountSession(func() time.Duration { return time.Minute })
	r.CountSession(func() time.Duration { return -time.Second })
	ended := r.CountSession(func() time.Duration { return 400 * time.Millisecond })
	require.Equal(t, 200*time.Millisecond, r.sessions.shorten(time.Second))
	ended()
	require.Equal(t, time.Second, r.sessions.shorten(time.Second))
}
