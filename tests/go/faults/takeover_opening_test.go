package faults

import (
	"context"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

const takeoverCancelled = "the old cluster came back"

var abandonedID = regexp.MustCompile(`--abandon (\w+)`)

// startBlindTakeover returns a founder that has converted its folders, and its running command. The old
// voters run, cut off from each other. Only the founder can see them.
func (s *site) startBlindTakeover(complaint io.Writer) (*cluster.Node, *exec.Cmd) {
	founder := s.addReplica()
	console, err := s.NewReplica(s.nodes)
	s.must(err)
	s.write(s.nodes[0], "before", 10)
	s.serve(founder)
	for _, voter := range s.nodes {
		s.Partition([]*cluster.Node{voter}, cluster.Except(s.Nodes(), voter, founder))
	}
	command := s.takeoverCommand([]*cluster.Node{founder})
	command.Stderr = complaint
	s.must(s.StartBeside(console, command))
	s.awaitLog(founder, "Converted")
	return founder, command
}

// startUnopenedFounder returns a founder that has converted its folders and started, and whose command
// has been killed. The old voters run, cut off from each other. Only the founder could see them.
func (s *site) startUnopenedFounder() *cluster.Node {
	founder, command := s.startBlindTakeover(nil)
	_ = command.Process.Kill()
	_ = command.Wait()
	return founder
}

func TestFounderThatHasNeverServed(t *testing.T) {
	t.Run("yields if the old cluster serves first", func(t *testing.T) {
		s := openSite(t, 3)
		founder := s.startUnopenedFounder()
		require.Empty(t, s.tempt(founder))
		s.Heal()
		s.write(s.nodes[0], "after", 10)
		s.stops(founder)
		require.Contains(t, founder.LogTail(), takeoverCancelled)
		s.serve(s.nodes...)
	})
	t.Run("waits if it boots before the old cluster", func(t *testing.T) {
		s := openSite(t, 3)
		founder := s.startUnopenedFounder()
		founder.Kill()
		s.Heal()
		s.write(s.nodes[0], "after", 10)
		cluster.Kill(s.nodes...)

		s.start(founder)
		require.Empty(t, s.tempt(founder))
		s.start(s.nodes...)
		s.stops(founder)
		require.Contains(t, founder.LogTail(), takeoverCancelled)
		s.serve(s.nodes...)
	})
	t.Run("needs the command again once it has seen the old cluster", func(t *testing.T) {
		s := openSite(t, 3)
		founder := s.startUnopenedFounder()
		s.awaitLog(founder, "is suspended")
		cluster.Kill(s.nodes...)
		require.Empty(t, s.tempt(founder))

		repeated := time.Now()
		_, err := s.takeOver([]*cluster.Node{founder})
		s.must(err)
		s.insist(founder, func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Grant(ctx, int64(lockTTL.Seconds()))
			return err
		})
		require.GreaterOrEqual(t, time.Since(repeated), lockTTL, "the hold on grants was cut short")
	})
	t.Run("fails its command once it has seen the old cluster", func(t *testing.T) {
		s := openSite(t, 3)
		var complaint strings.Builder
		founder, command := s.startBlindTakeover(&complaint)
		require.Error(t, command.Wait())
		require.Contains(t, complaint.String(), "the takeover is suspended")
		cluster.Kill(s.nodes...)
		require.Empty(t, s.tempt(founder))

		_, err := s.takeOver([]*cluster.Node{founder})
		s.must(err)
	})
	t.Run("fails its command though the old cluster falls silent as it restarts", func(t *testing.T) {
		s := openSite(t, 3)
		var complaint strings.Builder
		founder, command := s.startBlindTakeover(&complaint)
		s.must(command.Process.Signal(syscall.SIGSTOP))
		s.awaitLog(founder, "is suspended")
		cluster.Kill(s.nodes...)
		s.must(command.Process.Signal(syscall.SIGCONT))
		require.Error(t, command.Wait())
		require.Contains(t, complaint.String(), "the takeover is suspended")
	})
	t.Run("serves once the command is repeated", func(t *testing.T) {
		s := openSite(t, 3)
		founder := s.startUnopenedFounder()
		founder.Kill()
		s.start(founder)
		_, err := s.takeOver([]*cluster.Node{founder})
		require.ErrorContains(t, err, "has not lost its majority")

		cluster.Kill(s.nodes...)
		_, err = s.takeOver([]*cluster.Node{founder}, "--rehearsal")
		require.ErrorContains(t, err, "has begun as a real one")
		result, err := s.takeOver([]*cluster.Node{founder})
		s.must(err)
		founder.Kill()
		s.start(founder)
		s.serve(founder)
		s.refuseToStart("superseded by cluster "+result.Cluster, s.nodes[0])
	})
}

func TestTakeoverIsNotResumedOverWritesThatASurvivorHasSince(t *testing.T) {
	s := openSite(t, 3)
	founder, other := s.addReplica(), s.addReplica()
	survivors := []*cluster.Node{founder, other}
	other.Kill()
	s.write(s.nodes[0], "before", 10)
	s.serve(founder)
	cluster.Kill(s.nodes...)
	s.Partition(survivors[:1], survivors[1:])
	s.start(other)
	s.interruptTakeover(founder, survivors)
	_, err := s.takeOver(survivors[1:])
	require.ErrorContains(t, err, "--abandon ")

	other.Kill()
	other.SetFlag("--ignore-successor", abandonedID.FindStringSubmatch(err.Error())[1])
	s.start(other)
	s.start(s.nodes...)
	s.write(s.nodes[0], "after", 10)
	s.serve(other)
	cluster.Kill(s.nodes...)
	s.Heal()
	s.start(founder)
	_, err = s.takeOver(survivors)
	require.ErrorContains(t, err, "would lose those writes")

	s.wipe(founder)
	_, err = s.takeOver(survivors[1:], "--abandon="+abandonedID.FindStringSubmatch(err.Error())[1])
	s.must(err)
	s.serve(other)
}
