// Package module tests the Go module in go/ against the server in TIDEWATER_BIN, which may be etcd.
package module

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater"
	"tidewater/tests/internal/cluster"
	"tidewater/tidewatertest"
)

const (
	// Only a failure waits this out.
	patience = time.Minute
	// No test lets a session this long expire.
	longTTL = 10 * time.Minute
	// A session this short may fall into doubt, or expire, whenever the machine is busy.
	shortTTL = 3 * time.Second
	poll     = 20 * time.Millisecond
)

// site is a test's cluster, and a client that no fault is aimed at.
type site struct {
	*testing.T
	*cluster.Cluster
	ctx   context.Context
	admin *tidewater.Client
}

func start(t *testing.T, size int, flags ...string) *site {
	t.Parallel()
	return at(t, cluster.StartT(t, cluster.Config{Size: size, Flags: flags, Direct: true}))
}

func at(t *testing.T, c *cluster.Cluster) *site {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	s := &site{T: t, Cluster: c, ctx: ctx}
	s.admin = s.client(tidewater.Config{})
	return s
}

func skipOnEtcd(t *testing.T, why string) {
	if filepath.Base(os.Getenv(cluster.BinaryEnv)) == "etcd" {
		t.Skip(why)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *site) client(config tidewater.Config) *tidewater.Client {
	if config.Endpoints == nil {
		config.Endpoints = s.Endpoints()
	}
	if config.Logger == nil {
		_, config.Logger = s.newLog()
	}
	return tidewatertest.NewClient(s, config)
}

func (s *site) join(client *tidewater.Client, plan tidewater.Plan) *tidewater.Instance {
	s.Helper()
	instance, err := client.Join(s.ctx, plan)
	require.NoError(s, err)
	return instance
}

func (s *site) follow(client *tidewater.Client, keys tidewater.Range) *tidewater.View {
	return s.join(client, tidewater.Plan{Follow: []tidewater.Range{keys}}).View(keys)
}

// insist repeats a write that is safe to repeat, and returns a revision at which it had been applied.
func (s *site) insist(op clientv3.Op) int64 {
	s.Helper()
	for {
		reply, err := s.admin.Txn(s.ctx).Then(op).Commit()
		if err == nil {
			return reply.Header.Revision
		}
		require.ErrorIs(s, err, tidewater.ErrOutcomeUnknown)
	}
}

func (s *site) put(key, value string) int64 { return s.insist(clientv3.OpPut(key, value)) }

func (s *site) delete(prefix string) int64 {
	return s.insist(clientv3.OpDelete(prefix, clientv3.WithPrefix()))
}

func (s *site) list(prefix string) *clientv3.GetResponse {
	return must(s.admin.Get(s.ctx, prefix, clientv3.WithPrefix()))
}

func (s *site) until(what string, isSo func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !isSo(); time.Sleep(poll) {
		require.True(s, time.Now().Before(deadline), "waited until %s", what)
	}
}

func (s *site) untilCount(prefix string, count int64) {
	s.Helper()
	s.until(prefix+" has its keys", func() bool { return s.list(prefix).Count == count })
}

// untilShown waits for a fresh view with these keys and values, as in "a=1 b=2".
func (s *site) untilShown(view *tidewater.View, want string) {
	s.Helper()
	for snapshot := range view.Updates(s.ctx) {
		if !snapshot.Stale && text(snapshot) == want {
			return
		}
	}
	s.Fatalf("the view shows %q, not %q", text(view.Snapshot()), want)
}

func text(snapshot tidewater.Snapshot) string {
	var pairs []string
	for _, kv := range snapshot.KVs {
		pairs = append(pairs, string(kv.Key)+"="+string(kv.Value))
	}
	return strings.Join(pairs, " ")
}

func receive[T any](s *site, from <-chan T) (value T) {
	s.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		s.Fatal("nothing came")
	}
	return value
}

// lead hands over each grant that a candidacy wins, and holds it until it ends.
func (s *site) lead(candidacy *tidewater.Candidacy) (<-chan *tidewater.Grant, <-chan error) {
	grants, ended := make(chan *tidewater.Grant, 100), make(chan error, 1)
	go func() {
		ended <- candidacy.Lead(s.ctx, func(ctx context.Context, grant *tidewater.Grant) error {
			grants <- grant
			<-ctx.Done()
			return nil
		})
	}()
	return grants, ended
}

// logbook holds what a client has logged, and shows it if the test fails.
type logbook struct {
	mu   sync.Mutex
	text strings.Builder
}

func (s *site) newLog() (*logbook, *slog.Logger) {
	book := &logbook{}
	s.Cleanup(func() {
		if s.Failed() {
			s.Log("a client's log:\n", book)
		}
	})
	return book, slog.New(slog.NewTextHandler(book, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

func (b *logbook) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(line)
}

func (b *logbook) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}
