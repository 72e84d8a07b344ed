// Command timer is the Go module's timer. scripts/bench-calls.py has the protocol.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"tidewater"
)

const ttl = 30 * time.Second

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	ctx := context.Background()
	client := must(tidewater.New(tidewater.Config{Endpoints: os.Args[1:]}))
	session := must(client.NewSession(ctx, ttl))
	var follower *tidewater.Instance
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var verb, key string
		var number, answer int
		must(fmt.Sscan(lines.Text(), &verb, &key, &number))
		switch verb {
		case "put":
			must(client.Put(ctx, key, strings.Repeat("v", number)))
		case "get":
			answer = len(must(client.Get(ctx, key)).Kvs[0].Value)
		case "lock":
			grant := must(session.Lock(ctx, key))
			answer = int(grant.Token())
			check(grant.Release(ctx))
		case "permit":
			grant := must(session.Acquire(ctx, key, number))
			answer = int(grant.Token())
			check(grant.Release(ctx))
		case "hold":
			grants := map[int64]*tidewater.Grant{}
			for n := range number {
				grant := must(session.Lock(ctx, fmt.Sprint(key, n)))
				grants[grant.Token()] = grant
			}
			for _, grant := range grants {
				check(grant.Release(ctx))
			}
			answer = len(grants)
		case "join":
			keys := map[string]string{}
			for n := range number {
				keys[tidewater.ServiceKey(key, fmt.Sprint(n))] = "127.0.0.1:80"
			}
			must(client.Join(ctx, tidewater.Plan{TTL: ttl, Keys: keys}))
		case "view":
			follower = must(client.Join(ctx, tidewater.Plan{Follow: []tidewater.Range{tidewater.Prefix(key)}}))
			answer = len(follower.View(tidewater.Prefix(key)).Snapshot().KVs)
		case "follow":
			for snapshot := range follower.View(tidewater.Prefix(key)).Updates(ctx) {
				if answer = len(snapshot.KVs); answer == number {
					break
				}
			}
			check(follower.Leave(ctx, nil))
		default:
			log.Fatalf("unknown verb %q", verb)
		}
		fmt.Println(answer)
	}
}
