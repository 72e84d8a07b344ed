// As subject.py.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewater"
)

func ms() int64 { return time.Now().UnixMilli() }

func main() {
	ctx, name, election := context.Background(), os.Args[1], os.Args[4]
	ttl, _ := time.ParseDuration(os.Args[3] + "s")
	settings := tidewater.Config{Endpoints: strings.Split(os.Args[2], ",")}
	if len(os.Args) > 5 {
		settings.Username, settings.Password = os.Args[5], "pw"
	}
	client, err := tidewater.New(settings)
	if err != nil {
		panic(err)
	}
	config, queue := tidewater.Prefix("/config/"), tidewater.Election(election)
	instance, err := client.Join(ctx, tidewater.Plan{TTL: ttl, Keys: map[string]string{"/services/s/" + name: fmt.Sprint("10.0.0.1:", os.Getpid())},
		Follow: []tidewater.Range{config, queue}, Elections: map[string]string{election: name}})
	if err != nil {
		panic(err)
	}
	fmt.Println("J", ms())
	go func() {
		for ; ; time.Sleep(100 * time.Millisecond) {
			at, view, sum, leader := ms(), instance.View(config).Snapshot(), int64(0), "-"
			for _, kv := range view.KVs {
				sum += kv.ModRevision % 1000003
			}
			if kv := instance.View(queue).Snapshot().Leader(); kv != nil {
				leader = string(kv.Value)
			}
			fmt.Println("S", at, strings.ReplaceAll(instance.Registration().String(), " ", ""), view.Age.Milliseconds(), view.Stale, view.Revision, len(view.KVs), sum, leader)
		}
	}()
	go func() {
		for n := 0; os.Getenv("NO_WRITES") == ""; n++ {
			at := ms()
			limited, cancel := context.WithTimeout(ctx, 10*time.Second)
			reply, err := client.Put(limited, fmt.Sprint("/w/", name, "/", n), "x")
			cancel()
			switch {
			case err == nil:
				fmt.Println("W", at, ms(), n, reply.Header.Revision)
			case errors.Is(err, tidewater.ErrOutcomeUnknown):
				fmt.Println("W", at, ms(), n, "unknown", err)
			default:
				fmt.Println("W", at, ms(), n, "no", err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
	work := func(ctx context.Context, grant *tidewater.Grant) error {
		fmt.Println("B", ms(), grant.Token())
		for at := ms(); grant.Err() == nil; at = ms() {
			fmt.Println("L", at, grant.Token())
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}
	if os.Getenv("PARTITIONS") != "" {
		panic(instance.Assign(ctx, tidewater.Assignment{Name: election + "-parts", Partitions: 1},
			func(ctx context.Context, _ int, grant *tidewater.Grant) error { return work(ctx, grant) }))
	}
	panic(instance.Candidacy(election).Lead(ctx, work))
}
