package clusters

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	voters     = 5
	sessionTTL = 8 * time.Second
	// parallelism bounds the calls that set a workload up or tear it down.
	parallelism = 128
)

// A Store is a running cluster of five voters.
type Store interface {
	// Dial returns a client of one node.
	Dial(node int) (Client, error)
	// PIDs returns the ids of the nodes' processes.
	PIDs() []int
	Close()
}

// A Client does what the workloads need, in the way that is usual for its store. Keys are paths.
// The callbacks run until the context ends or the client is closed.
type Client interface {
	// MakeDir prepares a path to have keys below it. Its parent must have been prepared.
	MakeDir(ctx context.Context, dir string) error
	Create(ctx context.Context, key, value string) error
	// Put changes a key that exists, and returns the revision of the write, or its zxid in ZooKeeper.
	Put(ctx context.Context, key, value string) (revision int64, err error)
	// Get sees every write that was acknowledged before the call.
	Get(ctx context.Context, key string) (string, error)
	// OpenSession must come before Register and Campaign.
	OpenSession(ctx context.Context) error
	// NewLock opens a session for the lock. A store that lacks that kind uses its recipe.
	NewLock(ctx context.Context, dir string, kind LockKind) (Lock, error)
	// Register creates a key that ends with the session.
	Register(ctx context.Context, key, value string) error
	// WatchKey reports a key's value now, and after it changes.
	WatchKey(ctx context.Context, key string, report func(value string)) error
	// WatchDir reports the number of keys in dir now, and after it changes.
	WatchDir(ctx context.Context, dir string, report func(keys int)) error
	// Campaign returns once the client is a candidate, and calls elected when it is the oldest.
	Campaign(ctx context.Context, dir string, elected func()) error
	// Close ends the session too.
	Close()
}

// A LockKind is one of the ways to take a lock.
type LockKind int

const (
	// Recipe runs in the store's usual client, and each waiter watches its predecessor.
	Recipe LockKind = iota
	// LockCall leaves the waiting to the server.
	LockCall
	// Module is Tidewater's Go module.
	Module
)

// A Lock belongs to one client.
type Lock interface {
	Lock(context.Context) error
	Unlock(context.Context) error
}

// forEach calls work for each number below count, several at once, and returns the first error.
func forEach(count int, work func(number int) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for number := range count {
		group.Go(func() error { return work(number) })
	}
	return group.Wait()
}

func closeAll(clients []Client) {
	_ = forEach(len(clients), func(number int) error {
		if clients[number] != nil {
			clients[number].Close()
		}
		return nil
	})
}

// retry repeats a call until it succeeds. If ctx ends first, it returns the call's last error.
func retry(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}
