// Command consumer is built with the last release's Go module. For each line of input it makes some
// gRPC calls, and prints the addresses that answered, and then all that it has ever dialled.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"maps"
	"net"
	"os"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"tidewater"
	"tidewater/naming"
)

func main() {
	client, err := tidewater.New(tidewater.Config{Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	var mu sync.Mutex
	dialled := map[string]bool{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		mu.Lock()
		dialled[address] = true
		mu.Unlock()
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	conn, err := grpc.NewClient("tidewater:///api", grpc.WithResolvers(naming.NewBuilder(client)),
		grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		answered := map[string]bool{}
		for range 50 {
			var backend peer.Peer
			if _, err := grpc_health_v1.NewHealthClient(conn).Check(context.Background(), &grpc_health_v1.HealthCheckRequest{}, grpc.Peer(&backend)); err == nil {
				answered[backend.Addr.String()] = true
			}
		}
		mu.Lock()
		fmt.Println(slices.Sorted(maps.Keys(answered)), slices.Sorted(maps.Keys(dialled)))
		mu.Unlock()
	}
}
