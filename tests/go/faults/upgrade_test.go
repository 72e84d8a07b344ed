package faults

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// releaseEnv names the variable that holds the path of the last release's server.
const releaseEnv = "TIDEWATER_RELEASE_BIN"

// Every workload runs throughout. Both builds lead the mixed cluster, and each sends the other a
// snapshot. Afterwards the cluster replaces a lost disk and comes back from a blackout.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	release := os.Getenv(releaseEnv)
	if release == "" {
		t.Skipf("set %s to the path of the last release's server", releaseEnv)
	}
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
	stop := func(node *cluster.Node) {
		ctx, cancel := trial.Deadline()
		defer cancel()
		s.must(node.Stop(ctx))
	}
	upgrade := func(nodes ...*cluster.Node) {
		for _, node := range nodes {
			s.Note("upgrade %v", node)
			stop(node)
			node.Install(os.Getenv(cluster.BinaryEnv))
			s.must(s.Mend())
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
		stop(laggard)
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
