package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

const (
	// temptation is how long a test leaves nodes in a position to do harm. With the timeouts of a
	// site it is twice their patience with a bare majority, and covers an election afterwards.
	temptation = 3500 * time.Millisecond
	siteKeys   = "/site/"
)

var siteFlags = []string{"--heartbeat-interval=50", "--election-timeout=500"}

// site is a cluster with no recorded load, for faults past a minority, in which the cluster may
// wait or be founded again. The test writes numbered keys and checks who answers with which.
type site struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	dir string
	// nodes are the founders.
	nodes []*cluster.Node
	// keys are those that every answer must hold, and no others.
	keys []string
}

// openSite starts a cluster. Each option may change a node before its first start.
func openSite(t *testing.T, size int, options ...func(*cluster.Node)) *site {
	s := layOutSite(t, size, options...)
	s.start(s.nodes...)
	s.serve(s.nodes...)
	return s
}

func layOutSite(t *testing.T, size int, options ...func(*cluster.Node)) *site {
	t.Parallel()
	dir := keptDir(t)
	c, err := cluster.New(cluster.Config{Size: size, Dir: dir, Flags: siteFlags, Prepare: func(node *cluster.Node) error {
		for _, option := range options {
			option(node)
		}
		return nil
	}})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return &site{Cluster: c, t: t, ctx: ctx, dir: dir, nodes: c.Nodes()}
}

func walDir(node *cluster.Node) string { return node.DataDir + ".wal" }

func separateLog(node *cluster.Node) { node.SetFlag("--wal-dir", walDir(node)) }

func shortLog(node *cluster.Node) { node.SetFlag("--snapshot-count", "100") }

func (s *site) must(err error) {
	s.t.Helper()
	require.NoError(s.t, err)
}

func (s *site) start(nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.must(node.Start())
	}
}

// wipe kills the nodes together, and deletes their data and log folders.
func (s *site) wipe(nodes ...*cluster.Node) {
	s.t.Helper()
	cluster.Kill(nodes...)
	for _, node := range nodes {
		s.must(node.Wipe())
		s.must(os.RemoveAll(walDir(node)))
	}
}

// setAside moves a folder away, as a volume that is not mounted. The function that it returns
// brings the same folder back, and hides whatever has been put in its place.
func (s *site) setAside(folder string) (bringBack func()) {
	s.t.Helper()
	aside, err := os.MkdirTemp(s.dir, "aside")
	s.must(err)
	s.must(os.Rename(folder, filepath.Join(aside, "volume")))
	return func() {
		s.must(os.MkdirAll(folder, 0o700))
		s.must(os.Rename(folder, filepath.Join(aside, "hidden")))
		s.must(os.Rename(filepath.Join(aside, "volume"), folder))
	}
}

// call makes one attempt over a new connection, since gRPC backs off for long on one that failed.
func (s *site) call(node *cluster.Node, limit time.Duration, call func(context.Context, *clientv3.Client) error) error {
	client, err := node.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	return call(ctx, client)
}

// insist repeats a call until it succeeds.
func (s *site) insist(node *cluster.Node, call func(context.Context, *clientv3.Client) error) {
	s.t.Helper()
	s.eventually(node, func() error { return s.call(node, load.CallTimeout, call) })
}

func (s *site) eventually(node *cluster.Node, attempt func() error) {
	s.t.Helper()
	ctx, cancel := trial.Deadline()
	defer cancel()
	var err error
	load.Until(ctx, func() bool {
		err = attempt()
		return err == nil || node.Crashed() != nil
	})
	require.NoError(s.t, err, "the log of %v ends:\n%s", node, node.LogTail())
}

// write puts new keys of 1 KiB, each in a log entry of its own.
func (s *site) write(via *cluster.Node, name string, count int) {
	s.t.Helper()
	done := 0
	s.insist(via, func(ctx context.Context, client *clientv3.Client) error {
		for ; done < count; done++ {
			key := fmt.Sprintf("%s%s/%04d", siteKeys, name, done)
			if _, err := client.Put(ctx, key, strings.Repeat("v", 1024)); err != nil {
				return err
			}
			s.keys = append(s.keys, key)
		}
		return nil
	})
}

// writeUntilTrimmed leaves the first keys in no node's log. The nodes need shortLog.
func (s *site) writeUntilTrimmed() {
	s.t.Helper()
	const puts = 400
	s.write(s.nodes[0], "early", puts)
	for _, node := range s.nodes {
		s.eventually(node, func() error {
			trimmed, err := node.Metric("tidewater_log_trimmed_index")
			if err == nil && trimmed < puts/4 {
				err = fmt.Errorf("the log is trimmed only through entry %v", trimmed)
			}
			return err
		})
	}
	s.write(s.nodes[0], "late", 50)
	s.serve(s.nodes...)
}

// read fails the test if the node answers with other keys than it must.
func (s *site) read(node *cluster.Node) error {
	s.t.Helper()
	return s.call(node, 500*time.Millisecond, func(ctx context.Context, client *clientv3.Client) error {
		reply, err := client.Get(ctx, siteKeys, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		known := 0
		for _, kv := range reply.Kvs {
			if slices.Contains(s.keys, string(kv.Key)) {
				known++
			}
		}
		if known != len(s.keys) || known != len(reply.Kvs) {
			s.t.Fatalf("%v answers with %d of the %d acknowledged keys, and %d others", node, known, len(s.keys), len(reply.Kvs)-known)
		}
		return nil
	})
}

// serve waits until each node answers with the right keys, and is ready.
func (s *site) serve(nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.eventually(node, func() error { return errors.Join(s.read(node), node.Ready()) })
	}
}

// tempt reads from the nodes for a while. Each may wait, stop or answer, but only with the right
// keys. It returns those that answered.
func (s *site) tempt(nodes ...*cluster.Node) (answered []*cluster.Node) {
	s.t.Helper()
	for end, last := time.Now().Add(temptation), false; !last; time.Sleep(100 * time.Millisecond) {
		last = time.Now().After(end)
		for _, node := range nodes {
			if node.Running() && s.read(node) == nil && !slices.Contains(answered, node) {
				answered = append(answered, node)
			}
		}
	}
	return answered
}

// stops waits until the node exits by itself. It must not answer meanwhile.
func (s *site) stops(node *cluster.Node) {
	s.t.Helper()
	ctx, cancel := trial.Deadline()
	defer cancel()
	stopped := load.Until(ctx, func() bool {
		require.Error(s.t, s.read(node), "%v answers", node)
		return node.Crashed() != nil
	})
	require.True(s.t, stopped, "%v runs on; its log ends:\n%s", node, node.LogTail())
}

// holds requires that a backup from the stopped node's folder has so many keys.
func (s *site) holds(node *cluster.Node, keys int) {
	s.t.Helper()
	backup := filepath.Join(s.t.TempDir(), "backup")
	tidewater(s.t, "backup", backup, "--from-data-dir="+node.DataDir)
	require.Contains(s.t, tidewater(s.t, "backup", "verify", backup), fmt.Sprintf(" %d keys", keys))
}

func (s *site) backUp() string {
	backup := filepath.Join(s.t.TempDir(), "backup")
	tidewater(s.t, "backup", backup, "--endpoints="+s.nodes[0].ClientURL)
	return backup
}

// restoreArguments returns the command that restores a backup for the node.
func restoreArguments(node *cluster.Node, backup string, epoch time.Time) []string {
	return slices.Concat([]string{"restore", backup, fmt.Sprint("--epoch=", epoch.Unix())}, node.Flags)
}

// restore gives the nodes new folders made from the backup. It does not start them.
func (s *site) restore(backup string, epoch time.Time, nodes ...*cluster.Node) {
	s.t.Helper()
	s.restoreAs("--no-rehearsal", backup, epoch, nodes...)
}

func (s *site) restoreAs(purpose, backup string, epoch time.Time, nodes ...*cluster.Node) {
	s.t.Helper()
	s.wipe(nodes...)
	for _, node := range nodes {
		tidewater(s.t, append(restoreArguments(node, backup, epoch), purpose)...)
	}
}

// files returns the content of every file under a folder, by path.
func (s *site) files(folder string) map[string]string {
	s.t.Helper()
	files := map[string]string{}
	s.must(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}
