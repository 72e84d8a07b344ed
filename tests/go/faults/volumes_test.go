package faults

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
)

// The tests here start nodes on folders that are late, damaged, unfinished or left over.

// kops 73, ZOOKEEPER-3056: after a reboot, the store started before its data volume was mounted.
func TestLateDataVolumesLoseNothing(t *testing.T) {
	t.Parallel()
	for _, late := range []int{2, 3} {
		t.Run(fmt.Sprint(late, " of 3"), func(t *testing.T) {
			s := openSite(t, 3, separateLog, shortLog)
			s.writeUntilTrimmed()
			cluster.Kill(s.nodes...)
			var mounts []func()
			for _, node := range s.nodes[:late] {
				mounts = append(mounts, s.setAside(node.DataDir))
			}
			s.start(s.nodes...)
			s.tempt(s.nodes...)

			cluster.Kill(s.nodes...)
			for _, mount := range mounts {
				mount()
			}
			s.start(s.nodes...)
			s.serve(s.nodes...)
		})
	}
}

// aks-engine 1515, tarmak 313: the data volume was mounted only after the store had started.
func TestVolumeMountedUnderARunningNodeIsUntouched(t *testing.T) {
	s := openSite(t, 3, shortLog)
	s.write(s.nodes[0], "real", 50)
	cluster.Kill(s.nodes...)
	real, before := s.keys, map[*cluster.Node]map[string]string{}
	var mounts []func()
	for _, node := range s.nodes {
		before[node] = s.files(node.DataDir)
		mounts = append(mounts, s.setAside(node.DataDir))
	}

	// Nothing tells bare mount points from a first start.
	s.keys = nil
	s.start(s.nodes...)
	s.serve(s.nodes...)
	for _, mount := range mounts {
		mount()
	}
	for range 20 { // More than a log segment.
		s.insist(s.nodes[0], func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Put(ctx, "/large", strings.Repeat("v", 1<<20))
			return err
		})
	}
	s.writeUntilTrimmed()
	cluster.Kill(s.nodes...)
	for _, node := range s.nodes {
		require.True(t, maps.Equal(before[node], s.files(node.DataDir)), "%v wrote into the volume", node)
	}
	s.keys = real
	s.start(s.nodes...)
	s.serve(s.nodes...)
}

// spoilCheckpoints changes each of a stopped node's checkpoints, and returns what they then hold.
func (s *site) spoilCheckpoints(node *cluster.Node, spoil func([]byte) []byte) (spoiled []string) {
	paths, err := filepath.Glob(filepath.Join(node.DataDir, "checkpoints", "*.checkpoint"))
	s.must(err)
	require.NotEmpty(s.t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		s.must(err)
		content = spoil(content)
		s.must(os.WriteFile(path, content, 0o600))
		spoiled = append(spoiled, string(content))
	}
	return spoiled
}

// flipABit picks another place for each node.
func flipABit(node *cluster.Node) func([]byte) []byte {
	return func(content []byte) []byte {
		content[len(content)*(node.Index+1)/8] ^= 1
		return content
	}
}

// ZOOKEEPER-2325, etcd 5518 and 11949: every member's snapshot was empty after a power cut.
func TestEmptyCheckpointsFoundNoNewCluster(t *testing.T) {
	s := openSite(t, 3, shortLog)
	s.writeUntilTrimmed()
	cluster.Kill(s.nodes...)
	for _, node := range s.nodes {
		s.spoilCheckpoints(node, func([]byte) []byte { return nil })
	}
	s.start(s.nodes...)
	require.Empty(t, s.tempt(s.nodes...))
}

// The nodes may repair each other. If they wait, the damaged files are the only copies.
func TestDamagedCheckpointsOnEveryNodeAreKept(t *testing.T) {
	s := openSite(t, 5, shortLog)
	s.writeUntilTrimmed()
	cluster.Kill(s.nodes...)
	spoiled := map[*cluster.Node][]string{}
	for _, node := range s.nodes {
		spoiled[node] = s.spoilCheckpoints(node, flipABit(node))
	}
	s.start(s.nodes...)
	if len(s.tempt(s.nodes...)) > 0 {
		s.serve(s.nodes...)
		return
	}
	cluster.Kill(s.nodes...)
	for _, node := range s.nodes {
		kept := slices.Collect(maps.Values(s.files(node.DataDir)))
		require.True(t, slices.ContainsFunc(spoiled[node], func(file string) bool { return slices.Contains(kept, file) }),
			"%v has deleted its damaged checkpoint", node)
	}
}

func TestMajorityWithDamagedCheckpointsWaitsForTheRest(t *testing.T) {
	s := openSite(t, 5, shortLog)
	s.writeUntilTrimmed()
	cluster.Kill(s.nodes...)
	damaged := s.nodes[:3]
	for _, node := range damaged {
		s.spoilCheckpoints(node, flipABit(node))
	}
	s.start(damaged...)
	s.tempt(damaged...)
	s.start(s.nodes...)
	s.serve(s.nodes...)
	s.write(damaged[0], "afterwards", 1)
	s.serve(s.nodes...)
}

// A cluster is set up again, and one machine keeps the log folder of the last. That log is longer
// and of a later term, so Raft alone would prefer it.
func TestAnEarlierClustersLogDoesNoHarm(t *testing.T) {
	t.Parallel()
	// It returns the third node, killed, and a way to give that its old log folder.
	earlier := func(s *site) (stale *cluster.Node, returnOldLog func()) {
		stale = s.nodes[2]
		for round := range 4 {
			s.write(stale, fmt.Sprint("old", round), 40)
			cluster.Kill(s.nodes...)
			s.start(s.nodes...)
		}
		s.serve(s.nodes...)
		cluster.Kill(s.nodes...)
		s.keys = nil
		return stale, s.setAside(walDir(stale))
	}
	t.Run("as the others are restored", func(t *testing.T) {
		s := openSite(t, 3, separateLog)
		backup, epoch := s.backUp(), time.Now()
		stale, returnOldLog := earlier(s)
		s.restore(backup, epoch, s.nodes[:2]...)
		s.wipe(stale)
		returnOldLog()
		s.start(s.nodes...)
		require.NotContains(t, s.tempt(s.nodes...), stale)

		s.restore(backup, epoch, stale)
		s.start(stale)
		s.serve(s.nodes...)
	})
	t.Run("in a cluster that is running", func(t *testing.T) {
		s := openSite(t, 3, separateLog)
		stale, returnOldLog := earlier(s)
		s.wipe(s.nodes...)
		s.start(s.nodes...)
		s.write(stale, "new", 20)
		s.serve(s.nodes...)
		s.wipe(stale)
		returnOldLog()
		s.start(stale)
		require.NotContains(t, s.tempt(s.nodes...), stale)

		s.wipe(stale)
		s.start(stale)
		s.serve(s.nodes...)
	})
}

// The unit starts the server at boot, whether or not the restore had finished.
func TestInterruptedRestoreIsNeverServed(t *testing.T) {
	s := openSite(t, 1)
	node := s.nodes[0]
	s.write(node, "saved", 200)
	backup := s.backUp()
	s.wipe(node)

	library, err := disk.Build(s.dir)
	s.must(err)
	stalled, err := disk.New(library, node.DataDir)
	s.must(err)
	s.must(stalled.Set(disk.State{Mode: disk.Stalled}))
	restore := exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), append(restoreArguments(node, backup, time.Now()), "--no-rehearsal")...)
	restore.Env = append(os.Environ(), stalled.Env()...)
	s.must(restore.Start())
	s.eventually(node, func() error {
		_, err := os.Stat(filepath.Join(node.DataDir, "tidewater-unfinished"))
		return err
	})
	s.must(restore.Process.Kill())
	require.Error(t, restore.Wait())

	s.start(node)
	s.stops(node)
	require.Contains(t, node.LogTail(), "restore")
	tidewater(t, append(restoreArguments(node, backup, time.Now()), "--no-rehearsal")...)
	s.start(node)
	s.serve(node)
}
