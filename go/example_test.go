package tidewater_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater"
	"tidewater/tidewatertest"
)

var endpoints []string

func TestMain(m *testing.M) {
	store := must(tidewatertest.Launch())
	defer store.Stop()
	endpoints = store.Endpoints
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func ExampleClient_Join() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: endpoints}))
	defer client.Close()

	instance := must(client.Join(ctx, tidewater.Plan{
		TTL:    time.Minute,
		Keys:   map[string]string{tidewater.ServiceKey("payments", "a"): "10.0.0.1:8080"},
		Follow: []tidewater.Range{tidewater.Service("payments")},
	}))
	defer instance.Leave(ctx, nil)

	// The views are read before the instance registers, so it sees its own key arrive.
	for peers := range instance.View(tidewater.Service("payments")).Updates(ctx) {
		if len(peers.KVs) > 0 {
			fmt.Printf("%s is at %s\n", peers.KVs[0].Key, peers.KVs[0].Value)
			break
		}
	}
	// Output: /services/payments/a is at 10.0.0.1:8080
}

func ExampleInstance_Register() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: endpoints}))
	defer client.Close()
	must(client.Put(ctx, "/config/currency", "EUR"))

	instance := must(client.Join(ctx, tidewater.Plan{
		TTL:     time.Minute,
		Keys:    map[string]string{tidewater.ServiceKey("rates", "a"): "10.0.0.1:8080"},
		Follow:  []tidewater.Range{tidewater.Prefix("/config/")},
		Standby: true,
	}))
	currency, _ := instance.View(tidewater.Prefix("/config/")).Get("/config/currency")
	fmt.Printf("warming up for %s while %v\n", currency.Value, instance.Registration())

	if err := instance.Register(ctx); err != nil {
		log.Panic(err)
	}
	fmt.Println("serving while", instance.Registration())

	err := instance.Leave(ctx, func(context.Context) error {
		fmt.Println("draining while", instance.Registration())
		return nil
	})
	fmt.Println(err)
	// Output:
	// warming up for EUR while unlisted
	// serving while listed
	// draining while unlisted
	// <nil>
}

func ExampleCandidacy_Lead() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: endpoints}))
	defer client.Close()
	instance := must(client.Join(ctx, tidewater.Plan{TTL: time.Minute, Elections: map[string]string{"/election/reports": "a"}}))
	defer instance.Leave(ctx, nil)

	err := instance.Candidacy("/election/reports").Lead(ctx, func(ctx context.Context, grant *tidewater.Grant) error {
		fmt.Println("leading")
		// This is applied only if the instance still leads when it commits.
		_, err := grant.Put(ctx, "/reports/latest", "June")
		return err
	})
	fmt.Println("resigned:", err)
	// Output:
	// leading
	// resigned: <nil>
}

func ExampleSession_Lock() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: endpoints}))
	defer client.Close()
	session := must(client.NewSession(ctx, time.Minute))
	defer session.Close(ctx)

	lock := must(session.Lock(ctx, "/locks/ledger"))
	_, err := session.TryLock(ctx, "/locks/ledger")
	fmt.Println("locked:", errors.Is(err, tidewater.ErrLocked))

	if err := lock.Release(ctx); err != nil {
		log.Panic(err)
	}
	_, err = lock.Put(ctx, "/ledger/balance", "0")
	fmt.Println("fenced:", errors.Is(err, tidewater.ErrFenced))
	// Output:
	// locked: true
	// fenced: true
}

func ExampleClient_Watch() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: endpoints}))
	defer client.Close()
	list := must(client.Get(ctx, "/jobs/", clientv3.WithPrefix()))
	must(client.Put(ctx, "/jobs/1", "settle"))

	for changes, err := range client.Watch(ctx, tidewater.Prefix("/jobs/"), list.Header.Revision) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%v %s\n", changes.Events[0].Type, changes.Events[0].Kv.Key)
		break
	}
	// Output: PUT /jobs/1
}
