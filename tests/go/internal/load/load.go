// Package load drives a cluster with etcd's Go client and records all that happens.
//
// A Load always keeps the log: a watch on every key that moves between nodes whenever its own
// goes quiet. On top of that a test starts whichever workloads it wants (workloads.go, fleet.go),
// or makes its own recorded calls through a Client. The load knows endpoints only, so the faults
// can come from anywhere.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tidewater/tests/internal/history"
)

const (
	retryPause = 20 * time.Millisecond
	// The log's watch moves on after this much silence, doubled each time that moving did not help.
	shortestPatience = 500 * time.Millisecond
	longestPatience  = 8 * time.Second
)

// Load is a set of running workloads and their record.
type Load struct {
	*history.Recorder
	// Log follows every key.
	Log *Follower

	// work ends when the workloads are to stop; life, when the watches are to stop as well.
	work, life        context.Context
	stopWork, stopAll context.CancelFunc
	workers, watchers sync.WaitGroup
	options           []grpc.DialOption
	random            *rand.Rand

	mu        sync.Mutex
	clients   map[string]*pair
	endpoints []string
	// following holds the watches that must be current when the run ends.
	following map[*Follower]struct{}
	// failure is the first thing that a workload saw go wrong and that no record can show.
	failure error
}

// pair holds the clients of one node: the tests' repeats calls, the workloads' does not.
type pair struct{ stock, once *Client }

// Start begins the log, from the cluster's present revision. The seed is for the workloads' random
// choices, and the options are for the clients that On returns.
func Start(ctx context.Context, endpoints []string, seed uint64, options ...grpc.DialOption) (*Load, error) {
	l := &Load{
		// The prefix is not seeded, since runs on one cluster must not share keys.
		Recorder:  history.NewRecorder(fmt.Sprintf("/fault-test/%06x/", rand.IntN(1<<24))),
		options:   options,
		random:    rand.New(&lockedSource{source: rand.NewPCG(seed, 1)}),
		clients:   map[string]*pair{},
		following: map[*Follower]struct{}{},
	}
	l.life, l.stopAll = context.WithCancel(context.Background())
	l.work, l.stopWork = context.WithCancel(l.life)
	if err := l.SetEndpoints(endpoints); err != nil {
		return nil, err
	}
	first, err := Insist(ctx, func() history.Op { return l.Any().Get(ctx, l.keys()) })
	if err != nil {
		l.Close()
		return nil, err
	}
	l.Log = NewFollower(history.Watch{Name: "log", Range: history.Everything, Start: first.Revision + 1})
	l.watchers.Go(l.keepLog)
	return l, nil
}

// Insist repeats a call until it succeeds.
func Insist(ctx context.Context, call func() history.Op) (history.Op, error) {
	var last history.Op
	succeeded := Until(ctx, func() bool {
		op := call()
		if last.Kind == "" || ctx.Err() == nil || op.Outcome == history.OK {
			last = op
		}
		return op.Outcome == history.OK
	})
	if !succeeded {
		return last, fmt.Errorf("a call never succeeded: %v", last)
	}
	return last, nil
}

func (l *Load) keys() history.Range { return history.Prefixed(l.Prefix()) }

// Key returns a key under the record's prefix.
func (l *Load) Key(format string, args ...any) string {
	return l.Prefix() + fmt.Sprintf(format, args...)
}

// SetEndpoints says which nodes the workloads use from now on.
func (l *Load) SetEndpoints(endpoints []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, endpoint := range endpoints {
		if l.clients[endpoint] == nil {
			stock, stockErr := dial(l.Recorder, stockAttempts, []string{endpoint}, l.options...)
			once, onceErr := DialOnce(l.Recorder, endpoint)
			if err := errors.Join(stockErr, onceErr); err != nil {
				return err
			}
			l.clients[endpoint] = &pair{stock, once}
		}
	}
	l.endpoints = slices.Clone(endpoints)
	return nil
}

// Endpoints returns the nodes in use.
func (l *Load) Endpoints() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.endpoints
}

// On returns the shared client that talks only to one endpoint.
func (l *Load) On(endpoint string) *Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clients[endpoint].stock
}

// slot returns the client of the node in a position, whichever node that is now.
func (l *Load) slot(position int) *Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clients[l.endpoints[position%len(l.endpoints)]].once
}

// AnyOf returns the client of one of the given endpoints.
func (l *Load) AnyOf(endpoints []string) *Client {
	return l.On(endpoints[l.random.IntN(len(endpoints))])
}

// Any returns the client of a random node.
func (l *Load) Any() *Client { return l.On(l.slot(l.random.Int()).node) }

// Head returns the last revision that the log has.
func (l *Load) Head() int64 { return l.Log.Next() - 1 }

// Go runs a workload until the load finishes.
func (l *Load) Go(workload func(context.Context)) {
	l.workers.Go(func() { workload(l.work) })
}

// Watch runs follow in the background. If that has not returned when the load finishes, the
// follower must become current.
func (l *Load) Watch(f *Follower, follow func(context.Context)) {
	l.mu.Lock()
	l.following[f] = struct{}{}
	l.mu.Unlock()
	l.watchers.Go(func() {
		follow(l.life)
		l.mu.Lock()
		defer l.mu.Unlock()
		if _, unsettled := l.following[f]; unsettled {
			delete(l.following, f)
			l.AddWatch(f.Watch())
		}
	})
}

func (l *Load) keepLog() {
	patience := shortestPatience
	for position := 0; l.Log.Compacted() == 0 && Sleep(l.life, retryPause); position++ {
		ctx, cancel := context.WithCancel(l.life)
		silence := time.AfterFunc(patience, cancel)
		patience = min(2*patience, longestPatience)
		l.Log.OnReply = func() {
			patience = shortestPatience
			silence.Reset(patience)
		}
		l.Log.Stream(ctx, l.slot(position))
		cancel()
	}
}

// Finish stops the workloads and makes the closing observations, which need a healthy cluster.
// The error says which of them the cluster did not allow before ctx ended.
func (l *Load) Finish(ctx context.Context) (*history.Record, error) {
	l.stopWork()
	l.workers.Wait()
	err := l.observeEnd(ctx)
	l.Close()
	return l.Recorder.Finish(l.Log.Watch()), errors.Join(err, l.failure)
}

func (l *Load) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = cmp.Or(l.failure, err)
}

func (l *Load) observeEnd(ctx context.Context) error {
	if err := l.AwaitExpiries(ctx); err != nil {
		return err
	}
	last, err := Insist(ctx, func() history.Op { return l.Any().Put(ctx, l.Key("end"), 0, 0) })
	if err != nil {
		return err
	}
	var errs []error
	for _, endpoint := range l.Endpoints() {
		read, err := Insist(ctx, func() history.Op { return l.On(endpoint).Get(ctx, l.keys()) })
		errs = append(errs, err)
		last.Revision = max(last.Revision, read.Revision)
	}
	if !l.Log.Reach(ctx, last.Revision) {
		return errors.Join(append(errs, fmt.Errorf("P5: no node delivers revision %d", l.Log.Next()))...)
	}
	l.replayOnEveryNode()

	l.mu.Lock()
	following := l.following
	l.following = map[*Follower]struct{}{}
	l.mu.Unlock()
	for follower := range following {
		l.AddWatch(follower.Settle(ctx, l.Log))
	}
	return errors.Join(errs...)
}

// AwaitExpiries waits until no recorded key has a lease.
func (l *Load) AwaitExpiries(ctx context.Context) error {
	var left history.Op
	for Sleep(ctx, 10*retryPause) {
		read := l.Any().Get(ctx, l.keys())
		if read.Outcome != history.OK {
			continue
		}
		left = read
		left.KVs = slices.DeleteFunc(slices.Clone(read.KVs), func(kv history.KeyValue) bool { return kv.Lease == 0 })
		if len(left.KVs) == 0 {
			return nil
		}
	}
	if len(left.KVs) == 0 {
		return errors.New("P8: the cluster serves no read")
	}
	return fmt.Errorf("P7: %d keys of abandoned leases did not expire, such as %+v", len(left.KVs), left.KVs[0])
}

// replayOnEveryNode asks each node for all retained history, which it may have had to fetch
// after a snapshot or repair after damage.
func (l *Load) replayOnEveryNode() {
	oldest := l.Log.Watch().Start
	for _, op := range l.Ops() {
		if op.Kind == history.Compact {
			oldest = max(oldest, op.At)
		}
	}
	for _, endpoint := range l.Endpoints() {
		follower := NewFollower(history.Watch{Name: "replay", Range: l.keys(), Start: oldest, PrevKV: true})
		l.Watch(follower, func(ctx context.Context) { follower.Follow(ctx, l.On(endpoint)) })
	}
}

// Close stops everything at once.
func (l *Load) Close() {
	l.stopAll()
	l.workers.Wait()
	l.watchers.Wait()
	for _, clients := range l.clients {
		clients.stock.Close()
		clients.once.Close()
	}
}
