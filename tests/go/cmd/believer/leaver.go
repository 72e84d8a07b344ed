package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"tidewater"
)

// leaver leaves while it works under a grant. beliefs/leaving_test.go has what it is told.
type leaver struct {
	way      string
	orders   *bufio.Scanner
	client   *tidewater.Client
	instance *tidewater.Instance
	session  *tidewater.Session
	working  sync.Once
	leaving  sync.WaitGroup
}

func leaveInRounds(args []string) {
	ctx := context.Background()
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); fmt.Println("left") {
		kind, plan := orders.Text(), tidewater.Plan{TTL: must(time.ParseDuration(args[1] + "s"))}
		if kind == "lead" {
			plan.Elections = map[string]string{"job": ""}
		}
		l := &leaver{way: args[2], orders: orders}
		l.client = must(tidewater.New(tidewater.Config{Endpoints: args[:1], FixedEndpoints: true}))
		l.instance = must(l.client.Join(ctx, plan))
		l.session = must(l.instance.Session(ctx))
		l.hold(ctx, kind)
		l.leaving.Wait()
	}
}

// hold ignores the errors that say how the grant ended. The store's keys are what is judged.
func (l *leaver) hold(ctx context.Context, kind string) {
	work := func(ctx context.Context, _ *tidewater.Grant) error {
		l.working.Do(func() { l.work(ctx) })
		return nil
	}
	under := func(grant *tidewater.Grant) {
		l.work(grant.Context())
		_ = grant.Release(ctx)
	}
	switch kind {
	case "lock":
		under(must(l.session.Lock(ctx, "job")))
	case "read":
		under(must(l.session.RLock(ctx, "job")))
	case "permit":
		under(must(l.session.Acquire(ctx, "job", 2)))
	case "lead":
		_ = l.instance.Candidacy("job").Lead(ctx, work)
	case "partition":
		_ = l.instance.Assign(ctx, tidewater.Assignment{Name: "job", Partitions: 1, Gather: -1},
			func(ctx context.Context, _ int, grant *tidewater.Grant) error { return work(ctx, grant) })
	}
}

func (l *leaver) work(ctx context.Context) {
	spare := must(l.session.Lock(ctx, "spare"))
	fmt.Println("working")
	l.orders.Scan()
	drain := func(ctx context.Context) error {
		return must(must(l.instance.Session(ctx)).Lock(ctx, "drain")).Release(ctx)
	}
	switch l.way {
	case "leave":
		l.leaving.Go(func() { _ = l.instance.Leave(context.Background(), drain) })
	case "session":
		l.leaving.Go(func() { _ = l.session.Close(context.Background()) })
	case "abandoned":
		l.leaving.Go(func() { _ = l.instance.Leave(ctx, nil) })
	case "own":
		_ = l.instance.Leave(ctx, nil)
	case "client":
		_ = l.client.Close()
	}
	<-ctx.Done()
	_ = spare.Release(context.Background())
	fmt.Println("told")
	l.orders.Scan()
}
