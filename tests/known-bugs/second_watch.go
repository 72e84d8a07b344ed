// Opens a watch with etcd's Go client, writes for 12 s, and prints the error of a later watch.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

func main() {
	ctx := context.Background()
	client, err := clientv3.New(clientv3.Config{Endpoints: os.Args[1:], Username: "root", Password: "pw"})
	if err != nil {
		log.Fatal(err)
	}
	<-client.Watch(ctx, "first", clientv3.WithCreatedNotify())
	// A new stream takes a new token, so the first watch's goes unused.
	if _, err := concurrency.NewSession(client, concurrency.WithTTL(5)); err != nil {
		log.Fatal(err)
	}
	for range 48 {
		if _, err := client.Put(ctx, "busy", ""); err != nil {
			log.Fatal(err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	for range 3 {
		later := <-client.Watch(ctx, "later", clientv3.WithCreatedNotify())
		if later.Err() != nil {
			fmt.Print(later.Err())
			return
		}
	}
}
