package module

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// buildService builds the example as a user would, in a folder outside the checkout.
func buildService(t *testing.T) string {
	module, dir := must(filepath.Abs("../../../go")), t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(module+"/examples/service")))
	for _, args := range [][]string{{"mod", "edit", "-replace=tidewater=" + module}, {"build", "-buildvcs=false", "."}} {
		cmd := exec.Command("go", args...)
		// Optimizing SQLite takes a minute.
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_CFLAGS=-O0")
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return dir
}

// query runs a script, and returns the first column of a statement's rows.
func query(database, script, statement string) []string {
	const program = `import sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=60)
db.executescript(sys.argv[2])
for row in db.execute(sys.argv[3]): print(row[0])`
	return strings.Fields(string(must(exec.Command("python3", "-c", program, database, script, statement).Output())))
}

func TestTheExampleService(t *testing.T) {
	s, settings := startWithTLS(t)
	dir := buildService(t)
	s.ctx = t.Context()
	database := filepath.Join(dir, "ledger.db")
	query(database, string(must(os.ReadFile(dir+"/schema.sql"))), "PRAGMA journal_mode = WAL")
	run := func(name string) *exec.Cmd {
		book, _ := s.newLog()
		cmd := exec.CommandContext(t.Context(), dir+"/service")
		cmd.Env = []string{
			"NAME=" + name, "DATABASE=" + database + "?_busy_timeout=60000", "TIDEWATER_ENDPOINTS=" + s.Endpoints()[0],
			"TIDEWATER_CACERT=" + settings.CAFile, "TIDEWATER_CERT=" + settings.CertFile, "TIDEWATER_KEY=" + settings.KeyFile,
		}
		cmd.Stderr, cmd.SysProcAttr = book, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, cmd.Start())
		return cmd
	}
	untilWrittenBy := func(name string) {
		s.until(name+" writes", func() bool {
			return slices.Equal([]string{name}, query(database, "", "SELECT leader FROM ledger ORDER BY id DESC LIMIT 1"))
		})
	}

	a := run("a")
	untilWrittenBy("a")
	b := run("b")
	s.untilCount("/services/settlement/", 2)
	s.untilCount("/election/", 2)

	// The lock passes on at once, so only the database's fence holds the old leader back.
	s.delete(string(must(s.admin.Get(s.ctx, "/election/", clientv3.WithFirstCreate()...)).Kvs[0].Key))
	untilWrittenBy("b")

	require.NoError(t, b.Process.Signal(syscall.SIGTERM))
	require.NoError(t, b.Wait())
	require.Zero(t, s.list("/services/settlement/b").Count)
	untilWrittenBy("a")

	require.NoError(t, a.Process.Signal(syscall.SIGTERM))
	require.NoError(t, a.Wait())
	require.Zero(t, s.list("/").Count)
	tokens := query(database, "", "SELECT token FROM ledger ORDER BY id")
	require.True(t, slices.IsSortedFunc(tokens, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }), tokens)
}
