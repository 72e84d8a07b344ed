package clusters

import (
	"context"
	"fmt"
	"io"
	"log"
	"path"
	"slices"
	"time"

	"github.com/go-zookeeper/zk"
)

const (
	// A ZooKeeper watch fires once, and setting it again fetches the whole list. The client waits this
	// long first, so that changes share a fetch, as Tidewater's events share a write under load.
	rewatchDelay = 160 * time.Millisecond
	// The library's default buffers would take 3 MiB for each connection.
	zooKeeperBufferBytes = 32 << 10
)

var openACL = zk.WorldACL(zk.PermAll)

// zooKeeperClient's calls take no context. They fail once a server has been silent for two thirds of
// the session's timeout.
type zooKeeperClient struct{ conn *zk.Conn }

func (z *zooKeeper) Dial(node int) (Client, error) {
	conn, _, err := zk.Connect([]string{fmt.Sprintf("%s:%d", z.host(node), zooKeeperClientPort)}, sessionTTL,
		zk.WithLogger(log.New(io.Discard, "", 0)), zk.WithMaxBufferSize(zooKeeperBufferBytes), zk.WithMaxConnBufferSize(zooKeeperBufferBytes))
	if err != nil {
		return nil, err
	}
	return zooKeeperClient{conn}, nil
}

func (c zooKeeperClient) MakeDir(ctx context.Context, dir string) error {
	return c.Create(ctx, dir, "")
}

func (c zooKeeperClient) Create(_ context.Context, key, value string) error {
	return c.create(key, value, zk.FlagPersistent)
}

func (c zooKeeperClient) Register(_ context.Context, key, value string) error {
	return c.create(key, value, zk.FlagEphemeral)
}

// create may be repeated after a lost reply.
func (c zooKeeperClient) create(key, value string, flags int32) error {
	if _, err := c.conn.Create(key, []byte(value), flags, openACL); err != zk.ErrNodeExists {
		return err
	}
	return nil
}

func (c zooKeeperClient) Put(_ context.Context, key, value string) (int64, error) {
	const anyVersion = -1
	stat, err := c.conn.Set(key, []byte(value), anyVersion)
	if err != nil {
		return 0, err
	}
	return stat.Mzxid, nil
}

// Get syncs first, because a ZooKeeper server answers reads from its own copy, however old.
func (c zooKeeperClient) Get(_ context.Context, key string) (string, error) {
	if _, err := c.conn.Sync(key); err != nil {
		return "", err
	}
	value, _, err := c.conn.Get(key)
	return string(value), err
}

// OpenSession has nothing to do: every connection has a session, and the first call waits for it.
func (c zooKeeperClient) OpenSession(context.Context) error { return nil }

func (c zooKeeperClient) NewLock(_ context.Context, dir string, _ LockKind) (Lock, error) {
	return zooKeeperLock{zk.NewLock(c.conn, dir, openACL)}, nil
}

type zooKeeperLock struct{ recipe *zk.Lock }

func (l zooKeeperLock) Lock(context.Context) error   { return l.recipe.Lock() }
func (l zooKeeperLock) Unlock(context.Context) error { return l.recipe.Unlock() }

func (c zooKeeperClient) WatchKey(ctx context.Context, key string, report func(string)) error {
	return keepWatching(ctx, key, c.conn.GetW, func(value []byte) { report(string(value)) })
}

func (c zooKeeperClient) WatchDir(ctx context.Context, dir string, report func(int)) error {
	return keepWatching(ctx, dir, c.conn.ChildrenW, func(names []string) { report(len(names)) })
}

// keepWatching returns after the first read, and reads again whenever the watch has fired.
func keepWatching[T any](ctx context.Context, key string, read func(string) (T, *zk.Stat, <-chan zk.Event, error), report func(T)) error {
	content, _, fired, err := read(key)
	if err != nil {
		return err
	}
	report(content)
	go func() {
		<-fired // Closing the client fires it too.
		if time.Sleep(rewatchDelay); ctx.Err() == nil {
			// A watch that cannot be set again leaves a stale view, which the workload reports.
			_ = retry(ctx, func() error { return keepWatching(ctx, key, read, report) })
		}
	}()
	return nil
}

func (c zooKeeperClient) Campaign(ctx context.Context, dir string, elected func()) error {
	own, err := c.conn.Create(dir+"/n", nil, zk.FlagEphemeralSequential, openACL)
	if err != nil {
		return err
	}
	go func() {
		if retry(ctx, func() error { return c.awaitTurn(ctx, dir, path.Base(own)) }) == nil {
			elected()
		}
	}()
	return nil
}

func (c zooKeeperClient) awaitTurn(ctx context.Context, dir, name string) error {
	for ctx.Err() == nil {
		names, _, err := c.conn.Children(dir)
		if err != nil {
			return err
		}
		slices.Sort(names)
		place := slices.Index(names, name)
		if place < 0 {
			return zk.ErrSessionExpired
		} else if place == 0 {
			return nil
		}
		_, _, fired, err := c.conn.GetW(dir + "/" + names[place-1])
		if err == nil {
			<-fired
		} else if err != zk.ErrNoNode {
			return err
		}
	}
	return ctx.Err()
}

func (c zooKeeperClient) Close() { c.conn.Close() }
