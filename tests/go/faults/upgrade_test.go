package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

const (
	lastReleaseFormat = 6
	newestFormat      = 7
)

// lastRelease is the path of the server that can be upgraded to this build one node at a time.
func lastRelease(t *testing.T) string {
	path := os.Getenv("TIDEWATER_RELEASE_BIN")
	if path == "" {
		t.Skip("set TIDEWATER_RELEASE_BIN to the path of the last release's server")
	}
	return path
}

// Every workload runs throughout. Both builds lead the mixed cluster, and each sends the other a
// snapshot. Afterwards the cluster replaces a lost disk and comes back from a blackout.
func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Command: cluster.Command(lastRelease(t)), Replicas: 1, BallastMiB: 2, Flags: frequentCheckpoints})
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
		s.lead(leader)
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

	for _, voter := range s.Voters {
		s.await(trial.Patience, "the format to rise", func() bool { return formatOf(s, voter) == newestFormat })
	}
	s.must(s.Wipe(early[0]))
	s.must(s.Mend())
	s.deal(1, "blackout")
}

// One replica of a release is enough to keep the cluster in that release's format, and until
// it is upgraded any voter can go back.
func TestTheFormatFollowsTheLastRelease(t *testing.T) {
	t.Parallel()
	release, thisBuild := lastRelease(t), os.Getenv(cluster.BinaryEnv)
	s := start(t, trial.Config{Command: cluster.Command(release), Replicas: 2})
	for _, voter := range s.Voters {
		s.install(voter, thisBuild)
	}
	s.install(s.Replicas[0], thisBuild)
	// A leader raises the format after three quiet election timeouts, if it is going to.
	time.Sleep(5 * time.Second)
	for _, voter := range s.Voters {
		require.Equal(t, lastReleaseFormat, formatOf(s, voter))
	}
	s.fill(s.Replicas, 1, 1, 1)

	s.install(s.Voters[0], release)
	s.fill(s.Voters[:1], 1, 1, 1)
	s.install(s.Voters[0], thisBuild)

	s.install(s.Replicas[1], thisBuild)
	for _, voter := range s.Voters {
		s.await(trial.Patience, "the format to rise", func() bool { return formatOf(s, voter) == newestFormat })
	}
	s.fill(s.Replicas, 1, 1, 1)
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

// The last release has the ninth replica and later ones copy from other replicas.
func TestRollingUpgradeOfReplicasInTiers(t *testing.T) {
	for _, first := range []string{"replicas", "voters"} {
		t.Run(first+" first", func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Command: cluster.Command(lastRelease(t)), Voters: 3, Replicas: 10, PlainDisks: true})
			s.Load.Mix(2*pause, 10)
			s.await(trial.Patience, "a second tier", func() bool {
				rows, _ := exec.Command(lastRelease(t), "status", "--endpoints", s.Voters[0].ClientURL).Output()
				return slices.ContainsFunc(s.Replicas, func(relay *cluster.Node) bool {
					return strings.Contains(string(rows), "replica of "+relay.Name+" ")
				})
			})
			replicas := slices.Collect(slices.Chunk(s.Replicas, 4))
			voters := slices.Collect(slices.Chunk(s.Voters, 1))
			order := slices.Concat(replicas, voters)
			if first == "voters" {
				order = slices.Concat(voters, replicas)
			}
			for _, batch := range order {
				s.Note("install this build on %v", batch)
				for _, node := range batch {
					s.stop(node)
					node.Install(os.Getenv(cluster.BinaryEnv))
				}
				s.must(s.Mend())
				for _, replica := range s.Replicas {
					s.must(s.AwaitCommit(replica))
				}
			}
		})
	}
}
