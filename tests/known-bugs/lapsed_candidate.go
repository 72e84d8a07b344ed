//go:build ignore

// Campaigns for "job" with etcd's Go client, at the endpoint in its argument, and prints the outcome.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

func main() {
	client, err := clientv3.NewFromURL(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	session, err := concurrency.NewSession(client)
	if err != nil {
		log.Fatal(err)
	}
	if err := concurrency.NewElection(session, "job").Campaign(context.Background(), "up"); err != nil {
		log.Fatal(err)
	}
	fmt.Println("elected")
}
