package faults

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// outrun stops the other survivor, and has the founder log an entry that takes no revision.
func (s *site) outrun(founder, other *cluster.Node) {
	s.serve(founder, other)
	s.must(other.Stop(s.ctx))
	s.insist(founder, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Grant(ctx, 60)
		return err
	})
}

func TestFounderFetchesTheHistoryThatOnlyAnotherSurvivorHas(t *testing.T) {
	s := openSite(t, 1, shortLog)
	other := s.addReplica()
	s.writeUntilTrimmed()
	s.eventually(other, func() error { return s.watchFromTheStart(other) })
	// It begins with a snapshot, so its log cannot give it the first changes again.
	founder := s.addReplica()
	s.outrun(founder, other)
	s.must(founder.Stop(s.ctx))
	s.nodes[0].Kill()
	s.must(os.RemoveAll(filepath.Join(founder.DataDir, "history")))

	survivors := []*cluster.Node{founder, other}
	s.start(survivors...)
	_, err := s.takeOver(survivors)
	s.must(err)
	s.serve(survivors...)
	s.must(s.watchFromTheStart(founder))
}

// watchFromTheStart fails unless a watch gives the put of every key.
func (s *site) watchFromTheStart(node *cluster.Node) error {
	return s.call(node, time.Minute, func(ctx context.Context, client *clientv3.Client) error {
		seen := map[string]bool{}
		for reply := range client.Watch(ctx, siteKeys, clientv3.WithPrefix(), clientv3.WithRev(1)) {
			for _, event := range reply.Events {
				seen[string(event.Kv.Key)] = true
			}
			if len(seen) == len(s.keys) || reply.Err() != nil {
				return reply.Err()
			}
		}
		return ctx.Err()
	})
}

// linkedLog makes a node's log/ a link to another mount.
func linkedLog(t *testing.T) func(*cluster.Node) {
	device := func(path string) uint64 {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		return status.Dev
	}
	return func(node *cluster.Node) {
		require.NoError(t, os.MkdirAll(node.DataDir, 0o700))
		mount := "/dev/shm"
		if device(mount) == device(node.DataDir) {
			mount = "/var/tmp"
		}
		folder, err := os.MkdirTemp(mount, "tidewater-log-")
		require.NoError(t, err)
		t.Cleanup(func() { _ = os.RemoveAll(folder) })
		require.NoError(t, os.Symlink(folder, filepath.Join(node.DataDir, "log")))
	}
}

func TestSurvivorWhoseLogIsOnAnotherMountJoinsAndKeepsItsOldFiles(t *testing.T) {
	s := openSite(t, 3, linkedLog(t))
	founder, other := s.addReplica(), s.nodes[2]
	s.write(s.nodes[0], "before", 10)
	s.outrun(founder, other)
	cluster.Kill(s.nodes[:2]...)
	s.start(other)
	result, err := s.takeOver([]*cluster.Node{founder, other})
	s.must(err)
	s.serve(founder, other)

	aside, backup := "superseded-"+result.Predecessor, filepath.Join(t.TempDir(), "backup")
	tidewater(t, "backup", backup, "--from-data-dir="+filepath.Join(other.DataDir, aside), "--wal-dir="+filepath.Join(other.DataDir, "log", aside))
	require.Contains(t, tidewater(t, "backup", "verify", backup), " 10 keys")
}

func TestSurvivorStartsWithADamagedRecordOfItsTakeover(t *testing.T) {
	s := openSite(t, 1)
	survivor := s.addReplica()
	s.nodes[0].Kill()
	_, err := s.takeOver([]*cluster.Node{survivor})
	s.must(err)
	survivor.Kill()
	s.must(os.Truncate(filepath.Join(survivor.DataDir, "takeover"), 0))
	s.start(survivor)
	s.serve(survivor)
}

func TestSurvivorTakesOverAgainIfTheFounderDiesBeforeItHasCopiedTheData(t *testing.T) {
	layouts := map[string]func(*cluster.Node){"one folder": shortLog, "a separate log": separateLog, "a linked log": linkedLog(t)}
	for name, option := range layouts {
		t.Run(name, func(t *testing.T) {
			s := openSite(t, 3, option)
			founder, other := s.addReplica(), s.nodes[2]
			s.write(s.nodes[0], "before", 10)
			// The other exits on a file in the place of the folder for its old files.
			obstacle := filepath.Join(other.DataDir, "superseded-"+s.clusterID(other))
			s.outrun(founder, other)
			cluster.Kill(s.nodes[:2]...)
			s.must(os.WriteFile(obstacle, nil, 0o600))
			s.start(other)
			command := s.takeoverCommand([]*cluster.Node{founder, other})
			s.must(s.StartBeside(founder, command))
			s.awaitLog(other, "Joining")
			s.stops(other)
			_ = command.Process.Kill()
			_ = command.Wait()
			founder.Kill()
			s.must(os.Remove(obstacle))
			s.start(other)
			s.awaitLog(other, "Done")

			result, err := s.takeOver([]*cluster.Node{other}, "--abandon="+s.unfinishedTakeover(other))
			s.must(err)
			s.write(other, "after", 10)
			s.serve(other)
			require.NoError(t, s.watchFromTheStart(other))
			s.start(founder)
			s.awaitSuperseded(result.Cluster, founder)
		})
	}
}
