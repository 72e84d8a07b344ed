package move

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
)

const (
	ttlSeconds = 8
	pairs      = 6
	counterKey = "/app/counter"
)

// instance is a stock client with a session, a watch, and a lock that it holds or waits for.
type instance struct {
	session *concurrency.Session
	mutex   *concurrency.Mutex
	locked  chan error
	// seen is the counter's last version that the watch delivered.
	seen atomic.Int64
}

func startInstance(ctx context.Context, t *testing.T, tasks *sync.WaitGroup, client *clientv3.Client, lock int) *instance {
	session := must(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))
	it := &instance{session: session, mutex: concurrency.NewMutex(session, fmt.Sprint("/app/lock/", lock)), locked: make(chan error, 1)}
	tasks.Go(func() { it.locked <- it.mutex.Lock(ctx) })
	events := client.Watch(ctx, counterKey, clientv3.WithCreatedNotify())
	<-events
	tasks.Go(func() {
		for reply := range events {
			for _, event := range reply.Events {
				assert.Equal(t, it.seen.Add(1), event.Kv.Version, "an event was lost or repeated")
			}
			assert.True(t, ctx.Err() != nil || reply.Err() == nil, "the watch of %q failed: %v", client.Username, reply.Err())
		}
	})
	return it
}

// writer keeps writing new keys and the counter, and remembers what was acknowledged.
type writer struct {
	mu        sync.Mutex
	revisions map[string]int64
}

func (w *writer) run(ctx context.Context, client *clientv3.Client) {
	for number := 0; ctx.Err() == nil; number++ {
		key := fmt.Sprint("/app/written/", number)
		reply, err := client.Txn(ctx).Then(clientv3.OpPut(key, key), clientv3.OpPut(counterKey, key)).Commit()
		if err == nil {
			w.mu.Lock()
			w.revisions[key] = reply.Header.Revision
			w.mu.Unlock()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (w *writer) awaitMore(t *testing.T) {
	count := func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return len(w.revisions)
	}
	wanted := count() + 30
	eventually(t, "writes are acknowledged", func() bool { return count() >= wanted })
}

func TestAFleetMovesToEtcdAndLosesNothing(t *testing.T) {
	moveFleet(t, func(s *store, file string) func() {
		s.prepareEtcd(file, s.Nodes()...)
		return s.restart
	})
}

// A large etcd takes longer to start than a session lasts, so it starts first, and is kept from electing a leader.
func TestAFleetMovesToAnEtcdThatStartedAhead(t *testing.T) {
	moveFleet(t, func(s *store, file string) func() {
		etcd := must(cluster.New(cluster.Config{Size: 3, Dir: t.TempDir()}))
		t.Cleanup(etcd.Close)
		must(etcd.RequireCertificates())
		for _, node := range etcd.Nodes() {
			node.SetFlag("--trusted-ca-file", s.files.CA)
			etcd.Isolate(node)
		}
		s.prepareEtcd(file, etcd.Nodes()...)
		require.NoError(t, etcd.StartAll())
		for _, node := range etcd.Nodes() {
			eventually(t, "etcd has loaded its keys", func() bool {
				return bytes.Contains(must(os.ReadFile(node.LogPath)), []byte("kvstore restored"))
			})
		}
		// Its leases would have ended by now, if they aged without a leader.
		time.Sleep((ttlSeconds + 2) * time.Second)
		return func() {
			cluster.Kill(s.Nodes()...)
			etcd.Heal()
			for index, node := range s.Nodes() {
				forward(t, cluster.Address(node.ClientURL), cluster.Address(etcd.Endpoints()[index]))
			}
		}
	})
}

// forward stands for a load balancer.
func forward(t *testing.T, from, to string) {
	listener := must(net.Listen("tcp", from))
	t.Cleanup(func() { listener.Close() })
	go relay(listener, func() string { return to })
}

func relay(listener net.Listener, to func() string) {
	pass := func(sink, source net.Conn) {
		defer sink.Close()
		_, _ = io.Copy(sink, source) // Any error ends the connection.
	}
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		server, err := net.Dial("tcp", to())
		if err != nil {
			client.Close()
			continue
		}
		go pass(client, server)
		go pass(server, client)
	}
}

// moveFleet calls prepare with the export, and then what that returns, which must put etcd in Tidewater's place.
func moveFleet(t *testing.T, prepare func(s *store, file string) (cutOver func())) {
	t.Parallel()
	s := start(t, 3)
	s.secure()
	root, tasks := s.dial(s.login), new(sync.WaitGroup)
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	churn(ctx, root, 1)
	must(root.Compact(ctx, churn(ctx, root, 2)))
	churn(ctx, root, 3)

	var holders, waiters []*instance
	for lock := range pairs {
		logins := []string{"", "pw:word"}
		holders = append(holders, startInstance(ctx, t, tasks, s.dial(logins[lock%2]), lock))
		require.NoError(t, <-holders[lock].locked)
		waiters = append(waiters, startInstance(ctx, t, tasks, s.dial(logins[lock/2%2]), lock))
	}
	eventually(t, "the waiters are in line", func() bool {
		return must(root.Get(ctx, "/app/lock/", clientv3.WithPrefix())).Count == 2*pairs
	})
	writes, writing := &writer{revisions: map[string]int64{}}, new(sync.WaitGroup)
	writeCtx, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	app := s.dial("")
	writing.Go(func() { writes.run(writeCtx, app) })
	writes.awaitMore(t)
	abandoned := must(root.Grant(ctx, 5)).ID
	must(root.Put(ctx, "/app/abandoned", "", clientv3.WithLease(abandoned)))

	s.run("read-only", "on")
	began, revision := time.Now(), must(root.Get(ctx, "any")).Header.Revision
	leader := must(s.Leader(ctx))
	leader.Kill()
	report := s.export()
	require.Equal(t, revision, report.Revision)
	before, rules := readPast(t, root, report.OldestRevision, revision), readRules(ctx, root)
	cutOver := prepare(s, report.File)
	// Only renewals carry a session for longer than its TTL.
	time.Sleep(time.Until(began.Add((ttlSeconds + 1) * time.Second)))
	require.Equal(t, revision, must(root.Get(ctx, "any")).Header.Revision)
	for _, node := range cluster.Except(s.Nodes(), leader) {
		require.Equal(t, 1.0, metric(t, node, "tidewater_read_only"))
	}

	cutOver()
	root = s.dial(s.login)
	began = time.Now()
	require.Equal(t, rules, readRules(ctx, root))
	require.Equal(t, before, readPast(t, root, report.OldestRevision, revision))
	writes.awaitMore(t)
	stopWriting()
	writing.Wait()
	for key, revision := range writes.revisions {
		found := must(root.Get(ctx, key)).Kvs
		require.True(t, len(found) == 1 && found[0].ModRevision == revision, "%s, written at %d, is %v", key, revision, found)
	}
	eventually(t, "the lease that nobody renews ends", func() bool { return must(root.Get(ctx, "/app/abandoned")).Count == 0 })
	time.Sleep(time.Until(began.Add((ttlSeconds + 2) * time.Second)))

	version := must(root.Get(ctx, counterKey)).Kvs[0].Version
	for lock, holder := range holders {
		waiter := waiters[lock]
		for _, it := range []*instance{holder, waiter} {
			require.NoError(t, it.session.Ctx().Err(), "a session was lost")
			eventually(t, "the watch is current", func() bool { return it.seen.Load() >= version })
		}
		require.True(t, must(root.Txn(ctx).If(holder.mutex.IsOwner()).Commit()).Succeeded)
		require.Empty(t, waiter.locked, "a waiter was answered while its lock was held")
		require.NoError(t, holder.mutex.Unlock(ctx))
		require.NoError(t, <-waiter.locked)
		require.NoError(t, waiter.mutex.Unlock(ctx))
		require.NoError(t, holder.mutex.Lock(ctx))
		require.Greater(t, must(root.Get(ctx, holder.mutex.Key())).Kvs[0].CreateRevision, revision)
	}
	_, err := s.dial("pw:word").Put(ctx, "/other", "")
	require.ErrorContains(t, err, "permission denied")

	imported := start(t, 1)
	imported.files, imported.login = imported.SecureT(t), s.login
	imported.becomeImport(report.File, "--keep-sessions")
	root = imported.dial(s.login)
	require.Equal(t, rules, readRules(ctx, root))
	require.Equal(t, before, readPast(t, root, report.OldestRevision, revision))
}
