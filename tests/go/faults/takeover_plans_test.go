package faults

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

func TestTakeoverHoldsGrantsForALeaseThatIsOnlyInTheLogsTail(t *testing.T) {
	s := openSite(t, 3, func(node *cluster.Node) { node.SetFlag("--election-timeout", "3000") })
	survivor, err := s.Leader(s.ctx)
	s.must(err)
	lost := cluster.Except(s.nodes, survivor)
	// The leader logs the grant, and never learns whether the others have it.
	require.Error(t, s.call(survivor, time.Minute, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Get(ctx, "any")
		s.must(err)
		for _, node := range lost {
			node.Pause()
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, err = client.Grant(ctx, 100)
		return err
	}))
	cluster.Kill(lost...)
	result, err := s.takeOver([]*cluster.Node{survivor}, defaultHold)
	s.must(err)
	require.Equal(t, 100, result.HeldSeconds)
}

func TestSecondTakeoverKeepsWhatIsLeftOfTheFirstOnesHold(t *testing.T) {
	s := openSite(t, 5)
	s.insist(s.nodes[0], func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Grant(ctx, 599)
		return err
	})
	s.serve(s.nodes...)
	cluster.Kill(s.nodes[:3]...)
	_, err := s.takeOver(s.nodes[3:], defaultHold)
	s.must(err)
	s.serve(s.nodes[3:]...)
	s.nodes[3].Kill()
	second, err := s.takeOver(s.nodes[4:], defaultHold)
	s.must(err)
	require.Greater(t, second.HeldSeconds, 300)
}

func TestRepeatedTakeoverRefusesFlagsThatItsPlanDoesNotMeet(t *testing.T) {
	s := openSite(t, 3)
	survivors := s.nodes[2:]
	cluster.Kill(s.nodes[:2]...)
	s.interruptTakeover(survivors[0], survivors)
	s.start(survivors...)
	_, err := s.takeOver(survivors, "--min-revision=90000000000000")
	require.ErrorContains(t, err, "run this again without --min-revision")
	_, err = s.takeOver(survivors, "--hold-grants=300s")
	require.ErrorContains(t, err, "committed with a hold of 6s")
	_, err = s.takeOver(survivors)
	s.must(err)
}

func TestOutdatedTakeoverThatFoundedNothingKeepsItsFounder(t *testing.T) {
	s := openSite(t, 3)
	founder, other := s.addReplica(), s.addReplica()
	survivors := []*cluster.Node{founder, other}
	other.Kill()
	s.write(s.nodes[0], "before", 10)
	s.serve(founder)

	// Without its program, the founder cannot restart after its pledge, and is never told to found.
	program := filepath.Join(t.TempDir(), "tidewater")
	s.must(founder.Stop(s.ctx))
	s.installProgram(program)
	founder.Install(program)
	s.start(founder)
	s.serve(founder)
	s.must(os.Remove(program))
	cluster.Kill(s.nodes...)
	s.start(other)
	command := s.takeoverCommand(survivors)
	s.must(s.StartBeside(other, command))
	s.awaitLog(other, "restarts to take part in takeover")
	s.stops(founder)
	_ = command.Process.Kill()
	_ = command.Wait()
	takeover := s.unfinishedTakeover(other)

	s.installProgram(program)
	founder.SetFlag("--ignore-successor", takeover)
	s.start(founder)
	s.start(s.nodes...)
	s.write(s.nodes[0], "after", 10)
	s.serve(founder)
	cluster.Kill(s.nodes...)
	_, err := s.takeOver(survivors)
	require.ErrorContains(t, err, "with the same survivors, and --abandon "+takeover)
	_, err = s.takeOver(survivors, "--abandon="+takeover)
	s.must(err)
	s.serve(survivors...)
}

func TestTakeoverLeavesTheOperatorsFilesInTheLogsFolder(t *testing.T) {
	s := openSite(t, 5, separateLog)
	survivors := s.nodes[3:]
	var files []string
	for _, node := range survivors {
		for _, name := range []string{"nightly.backup", "server.log"} {
			files = append(files, filepath.Join(walDir(node), name))
			s.must(os.WriteFile(files[len(files)-1], []byte("mine"), 0o600))
		}
	}
	cluster.Kill(s.nodes[:3]...)
	_, err := s.takeOver(survivors)
	s.must(err)
	for _, file := range files {
		require.FileExists(t, file)
	}
}

// The copies are a majority, and wait for a voter that is gone or has an empty disk.
func TestTakeoverRunsOnCopiesOfMembersFolders(t *testing.T) {
	for _, purpose := range []string{"--rehearsal", "--no-rehearsal"} {
		t.Run(purpose, func(t *testing.T) {
			s := openSite(t, 3)
			copies := s.nodes[1:]
			s.write(s.nodes[0], "before", 10)
			s.serve(s.nodes...)
			s.wipe(s.nodes[0])
			cluster.Kill(copies...)
			s.startOnCopies(copies...)
			if purpose == "--no-rehearsal" {
				s.start(s.nodes[0])
			}
			_, err := s.takeOver(copies, noPurpose)
			require.ErrorContains(t, err, mayBeClone)
			_, err = s.takeOver(copies, purpose)
			s.must(err)
			s.write(copies[0], "after", 10)
			s.serve(copies...)
		})
	}
}

func TestTakeoverRunsOnCopiesOfAnEarlierTakeoversMembers(t *testing.T) {
	for _, purpose := range []string{"--rehearsal", "--no-rehearsal"} {
		t.Run(purpose, func(t *testing.T) {
			s := openSite(t, 1)
			survivors, first := s.takeOverByThreeAndKillThem()
			copies := survivors[1:]
			s.startOnCopies(copies...)
			second, err := s.takeOver(copies, purpose)
			s.must(err)
			require.Equal(t, first.Cluster, second.Predecessor)
			s.serve(copies...)
		})
	}
}

func TestTakeoverIsRefusedWhileAnEarlierOnesMajorityWaitsAfterAPowerCut(t *testing.T) {
	s := openSite(t, 1)
	survivors, _ := s.takeOverByThreeAndKillThem()
	for _, node := range survivors[1:] {
		s.must(node.DeleteRestartNote())
		s.start(node)
	}
	_, err := s.takeOver(survivors[1:])
	require.ErrorContains(t, err, "has not lost its majority")
}

func (s *site) takeOverByThreeAndKillThem() ([]*cluster.Node, takeoverResult) {
	s.write(s.nodes[0], "before", 10)
	survivors := []*cluster.Node{s.addReplica(), s.addReplica(), s.addReplica()}
	s.nodes[0].Kill()
	result, err := s.takeOver(survivors)
	s.must(err)
	s.serve(survivors...)
	cluster.Kill(survivors...)
	return survivors, result
}

// startOnCopies starts each of the stopped nodes on a copy of its folder.
func (s *site) startOnCopies(nodes ...*cluster.Node) {
	for _, node := range nodes {
		s.must(os.Rename(node.DataDir, node.DataDir+".original"))
		s.must(os.CopyFS(node.DataDir, os.DirFS(node.DataDir+".original")))
	}
	s.start(nodes...)
}

func TestSurvivorThatIsStoppedAsItLeavesForATakeoverDoesNotRestart(t *testing.T) {
	s := openSite(t, 3)
	survivor := s.nodes[2]
	// A call that never ends keeps the survivor draining.
	slow, err := net.Dial("tcp", strings.TrimPrefix(survivor.ClientURL, "http://"))
	s.must(err)
	defer slow.Close()
	_, err = io.WriteString(slow, "POST /v3/kv/range HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 100\r\n\r\n{")
	s.must(err)
	cluster.Kill(s.nodes[:2]...)
	command := s.takeoverCommand(s.nodes[2:])
	s.must(s.StartBeside(s.nodes[0], command))
	s.awaitLog(survivor, "the node is stopping")
	ctx, cancel := context.WithTimeout(s.ctx, 25*time.Second)
	defer cancel()
	s.must(survivor.Stop(ctx))
	require.NotContains(t, survivor.LogTail(), "taking over")
	_ = command.Process.Kill()
	_ = command.Wait()
}
