package clusters

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A loop is a workload in which each client repeats one operation as fast as it is answered.
type loop struct {
	name    string
	clients int
	// prepare is not timed.
	prepare func(context.Context, caller) (operation, error)
}

// An operation makes its calls and checks their answers.
type operation func() error

var loops = []loop{
	{"1 client: puts", 1, puts},
	{"1 client: current gets", 1, gets},
	{"1 client: locks", 1, locks(Recipe)},
	{"200 clients: puts", 200, puts},
	{"200 clients: current gets", 200, gets},
	{"20 clients: puts", 20, puts},
	{"20 clients: hand-overs by the recipe", 20, locks(Recipe)},
	{"20 clients: hand-overs by the Lock call", 20, locks(LockCall)},
	{"20 clients: hand-overs by the Go module", 20, locks(Module)},
}

// A caller is one client of a loop.
type caller struct {
	Client
	// other is a client of another node.
	other Client
	// key is the caller's own. All callers share lockDir, and count themselves in holders.
	key, lockDir string
	holders      *atomic.Int64
}

func valueOf(serial int) string { return fmt.Sprintf("%0256d", serial) }

// puts requires rising revisions, and now and then reads its last write from another node.
func puts(ctx context.Context, c caller) (operation, error) {
	const readBackEvery = 256
	serial, last := 0, int64(0)
	return func() error {
		serial++
		revision, err := c.Put(ctx, c.key, valueOf(serial))
		if err != nil {
			return err
		} else if revision <= last {
			return fmt.Errorf("a put got revision %d after %d", revision, last)
		}
		if last = revision; serial%readBackEvery == 1 {
			return expectValue(ctx, c.other, c.key, valueOf(serial))
		}
		return nil
	}, c.Create(ctx, c.key, "")
}

// gets reads a value that was written through another node.
func gets(ctx context.Context, c caller) (operation, error) {
	value := fmt.Sprintf("%256s", c.key)
	return func() error { return expectValue(ctx, c, c.key, value) }, c.other.Create(ctx, c.key, value)
}

func expectValue(ctx context.Context, c Client, key, want string) error {
	got, err := c.Get(ctx, key)
	if err == nil && got != want {
		return fmt.Errorf("%s does not hold what was last written", key)
	}
	return err
}

func locks(kind LockKind) func(context.Context, caller) (operation, error) {
	return func(ctx context.Context, c caller) (operation, error) {
		lock, err := c.NewLock(ctx, c.lockDir, kind)
		return takeAndRelease(ctx, c, lock), err
	}
}

func takeAndRelease(ctx context.Context, c caller, lock Lock) operation {
	return func() error {
		if err := lock.Lock(ctx); err != nil {
			return err
		}
		if c.holders.Add(1) != 1 {
			return errors.New("two clients hold the lock")
		}
		runtime.Gosched()
		c.holders.Add(-1)
		return lock.Unlock(ctx)
	}
}

// A tally is what timed runs of a loop have done and used.
type tally struct {
	operations   atomic.Int64
	elapsed, cpu time.Duration
}

// measure gives a lone client the same time on each node, since the leader answers sooner.
func (l loop) measure(ctx context.Context, store Store, duration time.Duration) ([]figure, error) {
	runs := 1
	if l.clients == 1 {
		runs = voters
	}
	var total tally
	for firstNode := range runs {
		if err := l.run(ctx, store, firstNode, duration/time.Duration(runs), &total); err != nil {
			return nil, err
		}
	}
	count := float64(total.operations.Load())
	return []figure{
		{l.name + " a second", count / total.elapsed.Seconds()},
		{l.name + ", servers' CPU µs for each", float64(total.cpu.Microseconds()) / count},
	}, nil
}

func (l loop) run(ctx context.Context, store Store, firstNode int, duration time.Duration, total *tally) error {
	// The last client only serves as the other one of its neighbour.
	clients := make([]Client, l.clients+1)
	defer closeAll(clients)
	if err := forEach(len(clients), func(number int) (err error) {
		clients[number], err = store.Dial((firstNode + number) % voters)
		return err
	}); err != nil {
		return err
	}
	root, holders, operations := newRoot(), new(atomic.Int64), make([]operation, l.clients)
	if err := errors.Join(clients[0].MakeDir(ctx, root), clients[0].MakeDir(ctx, root+"/lock")); err != nil {
		return err
	}
	// A first call makes each client connect before the clock starts.
	if err := forEach(len(clients), func(number int) error { return clients[number].Create(ctx, root+"/connected", "") }); err != nil {
		return err
	}
	if err := forEach(l.clients, func(number int) (err error) {
		c := caller{clients[number], clients[number+1], fmt.Sprint(root, "/", number), root + "/lock", holders}
		operations[number], err = l.prepare(ctx, c)
		return err
	}); err != nil {
		return err
	}
	var callers errgroup.Group
	started, cpuBefore := time.Now(), cpuTime(store)
	for _, operate := range operations {
		callers.Go(func() error {
			for {
				total.operations.Add(1)
				if err := operate(); err != nil || time.Since(started) >= duration {
					return err
				}
			}
		})
	}
	err := callers.Wait()
	total.elapsed += time.Since(started)
	total.cpu += cpuTime(store) - cpuBefore
	return err
}
