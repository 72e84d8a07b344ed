package module

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"tidewater"
	"tidewater/naming"
)

func TestTheResolverFollowsAServiceButKeepsAListThatVanishes(t *testing.T) {
	s := start(t, 1)
	var addresses []string
	for range 4 {
		listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go server.Serve(listener)
		defer server.Stop()
		addresses = append(addresses, listener.Addr().String())
	}
	slices.Sort(addresses)
	key := func(i int) string { return tidewater.ServiceKey("payments", fmt.Sprint(i)) }
	conn := must(grpc.NewClient("tidewater:///payments", grpc.WithResolvers(naming.NewBuilder(s.admin)), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	backends := grpc_health_v1.NewHealthClient(conn)
	reached := func() (addresses []string) {
		for range 20 {
			var backend peer.Peer
			must(backends.Check(s.ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Peer(&backend), grpc.WaitForReady(true)))
			addresses = append(addresses, backend.Addr.String())
		}
		slices.Sort(addresses)
		return slices.Compact(addresses)
	}

	_, err := backends.Check(s.ctx, &grpc_health_v1.HealthCheckRequest{})
	require.ErrorContains(t, err, `"payments" has no instances`)

	s.put(key(0), addresses[0])
	s.put(key(1), addresses[1])
	s.put(key(2), fmt.Sprintf(`{"Addr": %q}`, addresses[2]))
	s.until("all three are called", func() bool { return slices.Equal(addresses[:3], reached()) })
	s.delete(key(0))
	s.until("the first is not", func() bool { return slices.Equal(addresses[1:3], reached()) })
	s.delete("/services/")
	s.put(key(3), addresses[3])
	s.until("the newcomer is called beside those that vanished", func() bool {
		// The first returns too, unless it went over a minute ago.
		return slices.Equal(addresses[1:], slices.DeleteFunc(reached(), func(address string) bool { return address == addresses[0] }))
	})
}
