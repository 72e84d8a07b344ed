//go:build thirdparty

package compat

// The example services print "leading TOKEN" and "not leading", and write to a ledger in between.
// They print "stopped" once they have left.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
)

// ledgerSite is three nodes with mutual TLS, and the database of the services.
type ledgerSite struct {
	*rig
	files    cluster.Credentials
	admin    *clientv3.Client
	database string
}

func newLedgerSite(t *testing.T) *ledgerSite {
	t.Parallel()
	nodes, err := cluster.New(cluster.Config{Size: 3, Dir: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(nodes.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	site := &ledgerSite{rig: &rig{nodes, t, ctx}, database: filepath.Join(t.TempDir(), "ledger.db")}
	site.files, err = nodes.RequireCertificates()
	require.NoError(t, err)
	return site
}

func (s *ledgerSite) serve() {
	require.NoError(s.t, s.StartAll())
	require.NoError(s.t, s.WaitReady(s.ctx))
	s.admin = s.dial(s.Endpoints()...)
}

func (s *ledgerSite) run(p program, first ...string) *process {
	rest := []string{strings.Join(s.Endpoints(), ","), s.files.CA, s.files.Cert, s.files.Key}
	return s.start(s.command(p[0], slices.Concat(p[1:], first, rest)...))
}

func (r *rig) until(what string, holds func() bool) {
	for !holds() {
		require.NoError(r.t, r.ctx.Err(), what)
		time.Sleep(poll)
	}
}

func (s *ledgerSite) count(prefix string) int64 {
	reply, err := s.admin.Get(s.ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(s.t, err)
	return reply.Count
}

func (s *ledgerSite) query(statement string) string {
	const script = `import sqlite3, sys
with sqlite3.connect(sys.argv[1], timeout=60) as db: print(db.execute(sys.argv[2]).fetchone())`
	return strings.TrimSpace(s.output(s.command("python3", "-c", script, s.database, statement)))
}

func (s *ledgerSite) untilWritten(token, peers int) {
	want := fmt.Sprintf("(%d, %d)", token, peers)
	s.until("the ledger ends with "+want, func() bool { return s.query("SELECT * FROM ledger ORDER BY rowid DESC") == want })
}

// token reads up to the next tenure.
func (p *process) token() int {
	for {
		if text, found := strings.CutPrefix(p.line(), "leading "); found {
			token, err := strconv.Atoi(text)
			require.NoError(p.r.t, err)
			return token
		}
	}
}

func (p *process) signal(signal syscall.Signal) {
	require.NoError(p.r.t, p.Process.Signal(signal))
}

// startPair starts the first service before the store, as after a power cut.
func (s *ledgerSite) startPair(service program) (a, b *process, token int) {
	a = s.run(service, "a", s.database)
	s.serve()
	token = a.token()
	b = s.run(service, "b", s.database)
	s.untilWritten(token, 2)
	s.until("both stand", func() bool { return s.count("elections/") == 2 })
	return a, b, token
}

func testRecipes(t *testing.T, service, locker program) {
	t.Run("paused leader", func(t *testing.T) {
		s := newLedgerSite(t)
		a, b, first := s.startPair(service)
		// Paused inside a transaction, it would keep SQLite's own lock.
		for a.signal(syscall.SIGSTOP); s.command("python3", "-c", takeLock, s.database).Run() != nil; a.signal(syscall.SIGSTOP) {
			a.signal(syscall.SIGCONT)
			time.Sleep(poll)
		}
		second := b.token()
		require.Greater(t, second, first)
		s.untilWritten(second, 1)
		a.signal(syscall.SIGCONT)
		a.expect("not leading")
		s.untilWritten(second, 2)

		b.signal(syscall.SIGTERM)
		for b.line() != "stopped" {
		}
		require.Zero(t, s.count("/services/ledger/b"))
		s.untilWritten(a.token(), 1)
		require.Equal(t, "(0,)", s.query("SELECT count(*) FROM ledger a JOIN ledger b ON b.rowid = a.rowid + 1 WHERE b.token < a.token"))
	})
	t.Run("outage", func(t *testing.T) {
		s := newLedgerSite(t)
		a, _, token := s.startPair(service)
		cluster.Kill(s.Nodes()...)
		a.expect("not leading")
		// Long enough for gRPC's own backoff to outlast the session.
		time.Sleep(20 * time.Second)
		s.serve()
		require.Equal(t, token, a.token())
		_, err := s.admin.Put(s.ctx, "/services/ledger/c", "")
		require.NoError(t, err)
		s.untilWritten(token, 3)
		for _, notText := range []string{"\xfe", "\xff"} {
			_, err := s.admin.Put(s.ctx, "/services/ledger/"+notText, "")
			require.NoError(t, err)
		}
		s.untilWritten(token, 5)
	})
	t.Run("silent nodes", func(t *testing.T) {
		s := newLedgerSite(t)
		_, _, token := s.startPair(service)
		for number, node := range s.Nodes() {
			node.Pause()
			others := cluster.Except(s.Nodes(), node)
			require.NoError(t, others[0].WaitReady(s.ctx))
			admin := s.dial(others[0].ClientURL)
			// The view must list again if it resumes from before this.
			var put *clientv3.PutResponse
			var err error
			for range 2 {
				put, err = admin.Put(s.ctx, fmt.Sprint("/services/ledger/", number), "")
				require.NoError(t, err)
			}
			_, err = admin.Compact(s.ctx, put.Header.Revision)
			require.NoError(t, err)
			s.untilWritten(token, 3+number)
			node.Resume()
			require.NoError(t, s.WaitReady(s.ctx))
		}
	})
	t.Run("fence", func(t *testing.T) {
		s := newLedgerSite(t)
		a, b, token := s.startPair(service)
		s.query(fmt.Sprintf("UPDATE fences SET token = %d", token+1))
		rows := s.query("SELECT count(*) FROM ledger")
		time.Sleep(time.Second)
		require.Equal(t, rows, s.query("SELECT count(*) FROM ledger"))

		held, err := s.admin.Get(s.ctx, "elections/", clientv3.WithFirstCreate()...)
		require.NoError(t, err)
		_, err = s.admin.Delete(s.ctx, string(held.Kvs[0].Key))
		require.NoError(t, err)
		a.expect("not leading")
		s.untilWritten(b.token(), 2)
	})
	t.Run("lock", func(t *testing.T) {
		s := newLedgerSite(t)
		s.serve()
		session, err := concurrency.NewSession(s.admin)
		require.NoError(t, err)
		mutex := concurrency.NewMutex(session, "nightly")
		require.NoError(t, mutex.Lock(s.ctx))
		waiter := s.run(locker, "nightly")
		s.until("it waits", func() bool { return s.count("nightly/") == 2 })
		require.Zero(t, s.count("report"))
		require.NoError(t, mutex.Unlock(s.ctx))
		token := waiter.line()
		require.NoError(t, waiter.Wait())
		report, err := s.admin.Get(s.ctx, "report")
		require.NoError(t, err)
		require.Equal(t, token, string(report.Kvs[0].Value))
		require.Zero(t, s.count("nightly/"))
	})
}

const takeLock = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=0.2).execute('BEGIN EXCLUSIVE')"

func TestPythonRecipes(t *testing.T) {
	python := tool("python/bin/python")
	testRecipes(t, program{python, "-B", "../../../python/examples/service.py"}, program{python, "-B", "../../../python/examples/report.py"})
}

func javaClassPath() string {
	return tool("java-client/classes") + string(os.PathListSeparator) + tool("java-client/lib/*")
}

func TestJavaExamples(t *testing.T) {
	path := javaClassPath()
	testRecipes(t, program{"java", "--class-path", path, "example.Service"}, program{"java", "--class-path", path, "example.Report"})
}
