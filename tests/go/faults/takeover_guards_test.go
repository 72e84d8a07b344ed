package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func TestTakeoverRehearsedOnACloneOfAMemberLeavesProductionServing(t *testing.T) {
	s := openSite(t, 3)
	original := s.nodes[2]
	s.write(original, "before", 10)
	rehearsal, err := s.NewTwin(original, s.nodes)
	s.must(err)
	s.must(original.Stop(s.ctx))
	s.must(os.CopyFS(rehearsal.DataDir, os.DirFS(original.DataDir)))
	// A clone of the disk keeps this file's inode, by which a node would notice a copy.
	birthmark := filepath.Join(rehearsal.DataDir, "log", "birthmark")
	s.must(os.Remove(birthmark))
	s.must(os.Link(filepath.Join(original.DataDir, "log", "birthmark"), birthmark))
	s.start(original)
	s.serve(s.nodes...)

	copies := []*cluster.Node{rehearsal}
	s.Partition(s.nodes, copies)
	s.start(rehearsal)
	for _, flag := range rehearsal.Flags {
		if url, found := strings.CutPrefix(flag, "--listen-peer-urls="); found {
			rehearsal.PeerURL = url
		}
	}
	_, err = s.takeOver(copies)
	s.must(err)

	s.Heal()
	s.awaitLog(rehearsal, "ran on a copy of a node that is still in the old cluster")
	s.write(original, "after", 10)
	s.serve(s.nodes...)
}

// startCopiesOfReplicas adds replicas, and starts nodes on copies of their folders, cut off from the site.
func (s *site) startCopiesOfReplicas(count int) (copies []*cluster.Node) {
	s.write(s.nodes[0], "before", 10)
	for range count {
		original := s.addReplica()
		copied, err := s.NewReplica(s.nodes)
		s.must(err)
		s.must(original.Stop(s.ctx))
		s.must(os.CopyFS(copied.DataDir, os.DirFS(original.DataDir)))
		copies = append(copies, copied)
	}
	s.Partition(s.nodes, copies)
	s.start(copies...)
	return copies
}

func TestTakeoverRehearsedOnCopiesOfReplicasLeavesProductionServing(t *testing.T) {
	s := openSite(t, 3)
	copies := s.startCopiesOfReplicas(2)
	result, err := s.takeOver(copies)
	s.must(err)
	require.True(t, result.Rehearsal)

	s.serve(copies...)
	copies[0].Kill()
	result, err = s.takeOver(copies[1:])
	s.must(err)
	require.True(t, result.Rehearsal, "a takeover from a rehearsal's cluster")

	s.Heal()
	s.must(copies[1].Restart())
	s.serve(copies[1])
	s.write(s.nodes[0], "after", 100)
	s.serve(s.nodes...)
}

func TestTakeoverStopsAnOldSiteThatHasReplacedItsFounder(t *testing.T) {
	s := openSite(t, 3)
	lost, survivors := s.nodes[:2], s.nodes[2:]
	s.write(lost[0], "before", 10)
	s.serve(s.nodes...)
	replacement, err := s.NewTwin(survivors[0], s.nodes)
	s.must(err)
	s.Partition([]*cluster.Node{lost[0], lost[1], replacement}, survivors)
	result, err := s.takeOver(survivors)
	s.must(err)

	s.Route(survivors[0], replacement)
	s.start(replacement)
	s.serve(replacement)
	s.SetLinks(survivors, lost, cluster.Link{})
	s.SetLinks(lost, survivors, cluster.Link{})
	for _, node := range lost {
		s.awaitLog(node, "superseded by cluster "+result.Cluster)
	}
}

func TestTakeoverThatNeverServedYieldsToTheReturnedMajority(t *testing.T) {
	s := openSite(t, 3)
	founder := s.addReplica()
	s.write(s.nodes[0], "before", 10)
	s.serve(founder)
	cluster.Kill(s.nodes...)

	// A file in the place of its staging folder stops the founder just after it is told to found.
	obstacle := filepath.Join(founder.DataDir, "checkpoints", "takeover")
	s.must(os.WriteFile(obstacle, nil, 0o600))
	command := s.takeoverCommand([]*cluster.Node{founder})
	s.must(s.StartBeside(founder, command))
	s.stops(founder)
	_ = command.Process.Kill()
	_ = command.Wait()
	s.must(os.Remove(obstacle))

	s.start(s.nodes...)
	s.write(s.nodes[0], "after", 10)
	s.refuseToStart("the old cluster came back", founder)
	cluster.Kill(s.nodes...)
	s.refuseToStart("the old cluster came back", founder)
	s.start(s.nodes...)
	s.serve(s.nodes...)
}

func TestTakeoverRestartsASurvivorWhoseProgramWasReplaced(t *testing.T) {
	program := filepath.Join(t.TempDir(), "tidewater")
	s := layOutSite(t, 3, func(node *cluster.Node) { node.Install(program) })
	install := func() { s.must(exec.Command("install", os.Getenv(cluster.BinaryEnv), program).Run()) }
	install()
	s.start(s.nodes...)
	s.write(s.nodes[0], "before", 10)
	s.serve(s.nodes...)
	install()
	cluster.Kill(s.nodes[:2]...)
	_, err := s.takeOver(s.nodes[2:])
	s.must(err)
	s.serve(s.nodes[2])
}
