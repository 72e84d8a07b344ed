// etcd's Go client 3.5.0, whose `:authority` is no URI authority, across a leader kill, or
// with the dial options across pauses. See tests/go/compat/programs_test.go for the protocol.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/failover"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if os.Args[1] == "pause" {
		outlastPauses(context.Background())
	} else {
		outlastKill(context.Background())
	}
}

func outlastPauses(ctx context.Context) {
	client := must(clientv3.New(clientv3.Config{Endpoints: os.Args[2:], DialOptions: failover.DialOptions()}))
	renewals := must(client.KeepAlive(ctx, must(client.Grant(ctx, 12)).ID))
	signals := client.Watch(ctx, "signal", clientv3.WithRev(1))
	fmt.Println("ready")
	for signal := range signals {
		for _, event := range signal.Events {
			awaitRenewalAfter(event.Kv.ModRevision, renewals)
			fmt.Println(string(event.Kv.Value))
		}
	}
	log.Fatal("the watch ended")
}

func awaitRenewalAfter(revision int64, renewals <-chan *clientv3.LeaseKeepAliveResponse) {
	for renewal := range renewals {
		if renewal.Revision >= revision {
			return
		}
	}
	log.Fatal("the client gave its lease up")
}

func outlastKill(ctx context.Context) {
	client := must(clientv3.New(clientv3.Config{Endpoints: os.Args[2:]}))
	lease := must(client.Grant(ctx, 10)).ID
	must(client.KeepAlive(ctx, lease))
	put := must(client.Put(ctx, "session", "alive", clientv3.WithLease(lease)))
	signal := client.Watch(ctx, "signal", clientv3.WithRev(put.Header.Revision+1))

	fmt.Println("kill the leader")
	must(os.Stdin.Read(make([]byte, 1)))

	if value := string((<-signal).Events[0].Kv.Value); value != "killed" {
		log.Fatalf("the signal is %q", value)
	}
	must(client.KeepAliveOnce(ctx, lease))
	if must(client.Get(ctx, "session")).Count != 1 {
		log.Fatal("the session's key is gone")
	}
}
