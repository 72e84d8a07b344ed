package faults

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// openReleasedSite starts a cluster of the last release, and also returns that program.
func openReleasedSite(t *testing.T, size int) (*site, string) {
	released := lastRelease(t)
	return openSite(t, size, func(node *cluster.Node) { node.Install(released) }), released
}

func (s *site) run(program string, arguments ...string) {
	s.t.Helper()
	output, err := exec.CommandContext(s.ctx, program, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// upgrade restarts each node in turn on this build.
func (s *site) upgrade(nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		node.Install(os.Getenv(cluster.BinaryEnv))
		s.must(node.Restart())
		s.serve(node)
	}
}

func TestLostSiteFindsASuccessorOfAnotherRelease(t *testing.T) {
	meet := func(s *site, program string) {
		backup, restored := s.backUp(), s.nodes[2]
		cluster.Kill(s.nodes...)
		s.wipe(restored)
		restored.Install(program)
		restored.SetFlag("--initial-cluster", restored.Name+"="+restored.PeerURL)
		s.run(program, append(restoreArguments(restored, backup, time.Now()), "--no-rehearsal", "--original-stopped")...)
		s.start(restored)
		s.refuseToStart("superseded by cluster "+s.clusterID(restored), s.nodes[0])
	}
	t.Run("newer", func(t *testing.T) {
		s, _ := openReleasedSite(t, 3)
		s.awaitPublished(s.nodes[0])
		meet(s, os.Getenv(cluster.BinaryEnv))
	})
	t.Run("older", func(t *testing.T) {
		released := lastRelease(t)
		meet(openSite(t, 3), released)
	})
}

func TestRestoreAtNewAddressesStopsAClusterOfTheLastRelease(t *testing.T) {
	s, _ := openReleasedSite(t, 3)
	s.upgrade(s.nodes[0])
	backup := s.backUp()
	restored, err := s.NewMember(nil)
	s.must(err)
	restored.Install(os.Getenv(cluster.BinaryEnv))
	restored.SetFlag("--initial-cluster", restored.Name+"="+restored.PeerURL)
	s.restore(backup, time.Now(), restored)
	s.start(restored)
	s.awaitSuperseded(s.clusterID(restored), s.nodes...)
}

func TestEveryMemberOfAnUpgradedTakeoverCallsTheLostSite(t *testing.T) {
	s, released := openReleasedSite(t, 1)
	lost, survivor := s.nodes[0], s.addReplica()
	lost.Kill()
	takeover := exec.CommandContext(s.ctx, released, "takeover", "--no-rehearsal", "--survivors="+survivor.PeerURL)
	s.must(s.StartBeside(survivor, takeover))
	s.must(takeover.Wait())
	s.nodes = []*cluster.Node{survivor}
	added := s.addMember(s.nodes)
	s.upgrade(added, survivor)

	s.nodes = []*cluster.Node{added}
	s.eventually(added, func() error {
		backup, err := os.ReadFile(s.backUp())
		if err == nil && !strings.Contains(string(backup), lost.PeerURL) {
			return errors.New("it has yet to hear of the lost member")
		}
		return err
	})
	successor := s.clusterID(added)
	survivor.Kill()
	s.start(lost)
	s.awaitSuperseded(successor, lost)
}
