package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// releasesEnv names the variable that lists the path of each release's server, oldest first.
const releasesEnv = "TIDEWATER_RELEASE_BINS"

func releases(t *testing.T) []string {
	paths := filepath.SplitList(os.Getenv(releasesEnv))
	if len(paths) == 0 {
		t.Skipf("set %s to the paths of the releases' servers", releasesEnv)
	}
	return paths
}

func TestRollingUpgradeFromEachRelease(t *testing.T) {
	t.Parallel()
	for _, release := range releases(t) {
		t.Run(filepath.Base(release), func(t *testing.T) { rollingUpgrade(t, release) })
	}
}

// Every workload runs throughout. Both builds lead the mixed cluster, and each sends the other a
// snapshot. Afterwards the cluster replaces a lost disk and comes back from a blackout.
func rollingUpgrade(t *testing.T, release string) {
	t.Parallel()
	s := start(t, trial.Config{Command: cluster.Command(release), Replicas: 1, BallastMiB: 2, Flags: frequentCheckpoints})
	s.Load.Mix(sized(2*pause, pause/5), sized(20, 300))
	s.Load.Tree(sized(2*pause, pause/5))
	s.Load.Compactions()
	sessions := map[int64]bool{}
	for range 10 {
		c, err := load.Dial(s.Load.Recorder, s.Endpoints()...)
		s.must(err)
		t.Cleanup(c.Close)
		lease, _ := s.session(c, sessionTTL)
		sessions[lease] = true
	}
	upgrade := func(nodes ...*cluster.Node) {
		for _, node := range nodes {
			s.install(node, os.Getenv(cluster.BinaryEnv))
			time.Sleep(500 * time.Millisecond)
		}
	}
	// leadAndLeaveBehind writes more than the log keeps while the laggard is down.
	leadAndLeaveBehind := func(leader, laggard *cluster.Node) {
		s.Note("let %v lead, and leave %v behind", leader, laggard)
		s.await(trial.Patience, "the leadership to move", func() bool {
			present, _ := s.roles()
			if status, err := leader.Status(s.ctx); err == nil && present != leader {
				_, _ = s.On(present).Etcd.MoveLeader(s.ctx, status.Header.MemberId) // The next look tells.
			}
			return present == leader
		})
		s.stop(laggard)
		for range 600 {
			s.fill([]*cluster.Node{leader}, 1, 1, 1)
		}
		time.Sleep(2 * time.Second)
		s.must(s.Mend())
	}

	early, late := s.Voters[:2], s.Voters[2:]
	upgrade(early...)
	leadAndLeaveBehind(early[0], late[0])
	leadAndLeaveBehind(late[1], early[1])
	upgrade(late...)
	upgrade(s.Replicas...)
	var ofSessions []history.Op
	for _, op := range s.Load.Ops() {
		if sessions[op.Lease] {
			ofSessions = append(ofSessions, op)
		}
	}
	require.Empty(t, check.SessionsSurvive(&history.Record{Ops: ofSessions}))

	s.must(s.Wipe(early[0]))
	s.must(s.Mend())
	s.deal(1, "blackout")
}

// The voters run this build, and two replicas run each release in turn, so that one always
// speaks for it. The release at index i has format i+1.
func TestTheFormatFollowsTheOldestBuild(t *testing.T) {
	t.Parallel()
	builds := append(releases(t), os.Getenv(cluster.BinaryEnv))
	s := start(t, trial.Config{Command: cluster.Command(builds[0]), Replicas: 2})
	for _, voter := range s.Voters {
		s.install(voter, builds[len(builds)-1])
	}
	for i, build := range builds {
		for _, replica := range s.Replicas {
			s.install(replica, build)
		}
		for _, voter := range s.Voters {
			s.await(trial.Patience, "the format to rise", func() bool { return formatOf(s, voter) > i })
		}
		// A leader raises the format after three quiet election timeouts, if it is going to.
		time.Sleep(5 * time.Second)
		require.Equal(t, i+1, formatOf(s, s.Voters[0]))
		s.fill(s.Replicas, 1, 1, 1)
	}
}

// After a lost majority, a replica may be the survivor that holds the most.
func TestReplicasFolderFromEachReleaseIsBackedUp(t *testing.T) {
	t.Parallel()
	for _, release := range releases(t) {
		c := cluster.StartT(t, cluster.Config{Size: 1, Dir: keptDir(t), Command: cluster.Command(release)})
		ctx, cancel := trial.Deadline()
		defer cancel()
		replica, err := c.NewReplica(c.Nodes())
		require.NoError(t, err)
		require.NoError(t, replica.Start())
		require.NoError(t, replica.WaitReady(ctx))
		client, err := replica.Client()
		require.NoError(t, err)
		_, err = client.Put(ctx, "key", "")
		require.NoError(t, errors.Join(err, client.Close()))
		// A replica serves what it has yet to write. Its folder may be read only while it is stopped.
		backup := filepath.Join(t.TempDir(), "backup")
		require.True(t, load.Until(ctx, func() bool {
			require.NoError(t, replica.Stop(ctx))
			tidewater(t, "backup", backup, "--overwrite", "--from-data-dir="+replica.DataDir)
			require.NoError(t, errors.Join(replica.Start(), replica.WaitReady(ctx)))
			return strings.Contains(tidewater(t, "backup", "verify", backup), " 1 key")
		}))
	}
}

// formatOf reads the version of a node's identity file, which follows its 12 bytes of kind.
func formatOf(s scene, node *cluster.Node) int {
	identity, err := os.ReadFile(filepath.Join(node.DataDir, "identity"))
	s.must(err)
	return int(identity[12])
}

func (s scene) stop(node *cluster.Node) {
	ctx, cancel := trial.Deadline()
	defer cancel()
	s.must(node.Stop(ctx))
}

func (s scene) install(node *cluster.Node, build string) {
	s.Note("install %s on %v", filepath.Base(build), node)
	s.stop(node)
	node.Install(build)
	s.must(s.Mend())
}
