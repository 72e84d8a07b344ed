package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The tests here make an operator's mistakes.

func TestRemovalThatWouldLoseTheMajorityIsRefused(t *testing.T) {
	s := busy(t, 3)
	leader, followers := s.roles()
	needed, err := followers[1].Status(s.ctx)
	s.must(err)
	s.Kill(followers[0])
	s.must(s.AwaitCommit(leader)) // The dead node's last messages have arrived by then.
	ctx, cancel := trial.Deadline()
	defer cancel()
	_, err = s.On(leader).Etcd.MemberRemove(ctx, needed.Header.MemberId)
	require.Error(t, err)
	s.must(s.AwaitCommit(followers[1]))
}

func TestSecondProcessOnAFolderIsRefused(t *testing.T) {
	s := busy(t, 3)
	ctx, cancel := trial.Deadline()
	defer cancel()
	second := exec.CommandContext(ctx, os.Getenv(cluster.BinaryEnv), "serve", "--name", s.Voters[0].Name, "--data-dir", s.Voters[0].DataDir,
		"--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0")
	output, err := second.CombinedOutput()
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the second process kept running")
	require.Contains(t, string(output), s.Voters[0].DataDir)
	s.must(s.AwaitCommit(s.Voters[0]))
}

// withFolder starts a follower on a folder that is not its own, and then takes the leader away,
// so that the impostor would get its chance. It may stop, or idle, or fetch the right data. The
// record shows if it answers from the wrong data or spreads it.
func (s scene) withFolder(node *cluster.Node, folder string) {
	s.Note("give %v the folder %s", node, filepath.Base(folder))
	s.must(node.RollBack(folder))
	s.must(node.Start())
	time.Sleep(3 * time.Second)
	leader, _ := s.roles()
	s.Note("restart the leader, %v", leader)
	s.must(leader.Restart())
	time.Sleep(5 * time.Second)
	for _, other := range cluster.Except(s.Voters, node) {
		s.must(s.AwaitCommit(other))
	}
	s.t.Logf("the log of %v ends:\n%s", node, node.LogTail())
	s.must(s.Wipe(node))
	s.must(node.Start())
}

func TestAnotherMembersFolderDoesNoHarm(t *testing.T) {
	s := busy(t, 5)
	_, followers := s.roles()
	folder := followers[1].DataDir + ".copy"
	s.must(followers[1].SaveData(folder))
	s.withFolder(followers[0], folder)
}

// The other cluster ran earlier with the same flags, as after a reinstall that missed one machine.
// It has the longer log and the later term, so Raft alone would prefer it.
func TestAnotherClustersFolderDoesNoHarm(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{PlainDisks: true})
	s.deal(1, "move-leader")
	for range 1000 { // One at a time, so that each is a log entry.
		s.fill(s.Voters, 1, 1, 1)
	}
	node := s.Voters[0]
	folder := node.DataDir + ".earlier"
	s.must(node.SaveData(folder))

	s.Load.Close()
	cluster.Kill(s.Voters...)
	for _, voter := range s.Voters {
		s.must(voter.Wipe())
	}
	s.must(s.Mend())
	ctx, cancel := context.WithTimeout(s.ctx, trial.Patience)
	defer cancel()
	var err error
	s.Load, err = load.Start(ctx, s.Endpoints(), *seed)
	s.must(err)
	s.Load.Registers(pause)
	s.await(trial.Patience, "writes to the new cluster", func() bool { return s.Load.Head() >= 100 })
	s.withFolder(node, folder)
}
