package tidewater

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
)

// firstStreamIsSilent is a proxy that sends its first stream of renewals to a paused node.
func firstStreamIsSilent(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var streams atomic.Int32
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		_ = stream.SendHeader(metadata.Pairs("server", "nginx"))
		if method, _ := grpc.MethodFromServerStream(stream); method == pb.Lease_LeaseKeepAlive_FullMethodName && streams.Add(1) == 1 {
			<-stream.Context().Done()
		}
		return stream.SendMsg(&pb.LeaseKeepAliveResponse{})
	}))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestARenewalThatIsOvertakenKeepsItsProxyAndMakesRoomForItsRepeat(t *testing.T) {
	client, err := New(Config{Endpoints: []string{firstStreamIsSilent(t)}, FixedEndpoints: true})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	link, err := client.router.Link(ctx)
	require.NoError(t, err)
	open := func() (*renewalStream, error) {
		return conn.Open[pb.LeaseKeepAliveResponse](ctx, link, &conn.Retry{}, conn.Vital, pb.Lease_LeaseKeepAlive_FullMethodName)
	}
	first, err := open()
	require.NoError(t, err)
	for !link.IsProxied() {
		require.True(t, clock.Sleep(ctx, 10*time.Millisecond))
	}
	hasRoom, closeFirst := false, first.Close
	first.Close = func() {
		hasRoom = true
		closeFirst()
	}

	// The renewal is late many times over, but far from doubt, and others are answered all the while.
	session := &Session{told: term{ttl: 300 * time.Millisecond}}
	session.run.Store(newRun(time.Hour, link, clock.Now()))
	link.NoteRenewal(math.MaxInt64)
	answer, err := session.renewOnce(link, first, func() (*renewalStream, error) {
		if !hasRoom {
			return nil, errors.New("no room")
		}
		return open()
	})
	require.NoError(t, err)
	require.NotNil(t, answer.reply)
	require.True(t, link.Usable())
}
