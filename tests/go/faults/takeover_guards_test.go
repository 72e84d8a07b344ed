package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

const mayBeClone = "whether these nodes are clones"

// cloneDisk stops the original, and gives the clone what a block-level copy of its disk would hold.
func (s *site) cloneDisk(original, clone *cluster.Node) {
	s.must(original.Stop(s.ctx))
	s.must(os.CopyFS(clone.DataDir, os.DirFS(original.DataDir)))
	// A clone of the disk keeps these files' inodes, by which a node would notice a copy.
	for _, file := range []string{"log/birthmark", "log-reach", "log-reach-spare"} {
		if os.Remove(filepath.Join(clone.DataDir, file)) == nil {
			s.must(os.Link(filepath.Join(original.DataDir, file), filepath.Join(clone.DataDir, file)))
		}
	}
}

func TestTakeoverOnACloneOfAReplicaNeedsTheOperatorsWord(t *testing.T) {
	takeOver := func(s *site, word string) takeoverResult {
		original := s.addReplica()
		s.write(original, "before", 10)
		clone, err := s.NewReplica(s.nodes)
		s.must(err)
		s.cloneDisk(original, clone)
		s.Isolate(clone)
		s.start(clone)
		_, err = s.takeOver([]*cluster.Node{clone}, noPurpose)
		require.ErrorContains(s.t, err, mayBeClone)
		result, err := s.takeOver([]*cluster.Node{clone}, word)
		s.must(err)
		s.Heal()
		return result
	}
	t.Run("a rehearsal", func(t *testing.T) {
		s := openSite(t, 3)
		require.True(t, takeOver(s, "--rehearsal").Rehearsal)
		s.tempt(s.nodes...)
		s.serve(s.nodes...)
	})
	t.Run("a real one", func(t *testing.T) {
		s := openSite(t, 3)
		result := takeOver(s, "--no-rehearsal")
		for _, node := range s.nodes {
			s.awaitLog(node, "superseded by cluster "+result.Cluster)
		}
	})
}

// A machine that is cloned with its memory is in just this state: it runs on, and reaches nobody.
func TestTakeoverOnANodeThatNeverRestartedNeedsTheOperatorsWord(t *testing.T) {
	s := openSite(t, 1)
	survivor := s.addReplica()
	s.Isolate(survivor)
	_, err := s.takeOver([]*cluster.Node{survivor}, noPurpose)
	require.ErrorContains(t, err, mayBeClone)
	s.Heal()
	s.serve(s.nodes[0], survivor)
}

func TestTakeoverOnACopyThatHasServedNeedsTheOperatorsWord(t *testing.T) {
	s := openSite(t, 3)
	moved := s.startCopiesOfReplicas(1)
	s.Heal()
	s.eventually(moved[0], func() error { return s.read(moved[0]) })
	cluster.Kill(s.Nodes()...)
	s.start(moved...)
	_, err := s.takeOver(moved, noPurpose)
	require.ErrorContains(t, err, mayBeClone)
	result, err := s.takeOver(moved, "--no-rehearsal")
	s.must(err)
	require.False(t, result.Rehearsal)
	s.refuseToStart("superseded by cluster "+result.Cluster, s.nodes[0])
}

// takeOverOnACloneOfAMember returns the clone, which can reach production again, and its cluster.
func (s *site) takeOverOnACloneOfAMember(flags ...string) (*cluster.Node, string) {
	original := s.nodes[2]
	s.write(original, "before", 10)
	rehearsal, err := s.NewTwin(original, s.nodes)
	s.must(err)
	s.cloneDisk(original, rehearsal)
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
	result, err := s.takeOver(copies, flags...)
	s.must(err)
	s.Heal()
	return rehearsal, result.Cluster
}

func TestTakeoverThatIsDeclaredRealStopsAClusterThatHasItsFoundersOriginal(t *testing.T) {
	s := openSite(t, 3)
	_, successor := s.takeOverOnACloneOfAMember("--no-rehearsal")
	s.awaitSuperseded(successor, s.nodes[:2]...)
}

func TestTakeoverRehearsedOnACloneOfAMemberLeavesProductionServing(t *testing.T) {
	s := openSite(t, 3)
	rehearsal, _ := s.takeOverOnACloneOfAMember(noPurpose, "--lost-members-stopped")
	s.awaitLog(rehearsal, "ran on a copy of a node that is still in the old cluster")
	s.write(s.nodes[2], "after", 10)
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
	_, err := s.takeOver(copies, noPurpose)
	require.ErrorContains(t, err, mayBeClone)
	result, err := s.takeOver(copies, "--rehearsal")
	s.must(err)
	require.True(t, result.Rehearsal)

	s.serve(copies...)
	copies[0].Kill()
	result, err = s.takeOver(copies[1:], noPurpose, "--lost-members-stopped")
	s.must(err)
	require.True(t, result.Rehearsal, "a takeover from a rehearsal's cluster")

	s.Heal()
	s.must(copies[1].Restart())
	s.serve(copies[1])
	s.write(s.nodes[0], "after", 100)
	s.serve(s.nodes...)
}

func TestTakeoversInsideARehearsalDoNotMakeItsBackupsReal(t *testing.T) {
	s := openSite(t, 1)
	trial := s.nodes[0]
	s.restoreAs("--rehearsal", s.backUp(), time.Now(), trial)
	s.start(trial)
	s.serve(trial)
	heirs := []*cluster.Node{s.addReplica(), s.addReplica()}
	for i, lost := range []*cluster.Node{trial, heirs[0]} {
		lost.Kill()
		_, err := s.takeOver(heirs[i:])
		s.must(err)
		s.serve(heirs[i:]...)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	tidewater(t, "backup", backup, "--endpoints="+heirs[1].ClientURL)
	s.wipe(trial)
	arguments := append(restoreArguments(trial, backup, time.Now().Add(2*time.Second)), "--no-rehearsal")
	complaint, err := exec.Command(os.Getenv(cluster.BinaryEnv), arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(complaint), "this backup is of a rehearsal")
	tidewater(t, append(arguments, "--original-stopped")...)
}

func TestTakeoverStopsAnOldSiteThatHasReplacedItsFounder(t *testing.T) {
	s := openSite(t, 3)
	lost, survivors := s.nodes[:2], s.nodes[2:]
	s.write(lost[0], "before", 10)
	s.serve(s.nodes...)
	replacement, err := s.NewTwin(survivors[0], s.nodes)
	s.must(err)
	s.Partition([]*cluster.Node{lost[0], lost[1], replacement}, survivors)
	result, err := s.takeOver(survivors, noPurpose, "--lost-members-stopped")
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

// interruptTakeover runs the command until the founder, which has been told to found, exits.
func (s *site) interruptTakeover(founder *cluster.Node, survivors []*cluster.Node, flags ...string) {
	// The founder fails on a file in the place of its staging folder.
	obstacle := filepath.Join(founder.DataDir, "checkpoints", "takeover")
	s.must(os.WriteFile(obstacle, nil, 0o600))
	command := s.takeoverCommand(survivors, flags...)
	s.must(s.StartBeside(s.nodes[0], command))
	s.stops(founder)
	_ = command.Process.Kill()
	_ = command.Wait()
	s.must(os.Remove(obstacle))
}

func TestTakeoverThatNeverServedYieldsToTheReturnedMajority(t *testing.T) {
	s := openSite(t, 3)
	founder := s.addReplica()
	s.write(s.nodes[0], "before", 10)
	s.serve(founder)
	cluster.Kill(s.nodes...)
	s.interruptTakeover(founder, []*cluster.Node{founder})

	s.start(s.nodes...)
	s.write(s.nodes[0], "after", 10)
	s.refuseToStart("the old cluster came back", founder)
	cluster.Kill(s.nodes...)
	s.refuseToStart("the old cluster came back", founder)
	s.start(s.nodes...)
	s.serve(s.nodes...)
}

func (s *site) installProgram(path string) {
	s.must(exec.Command("install", os.Getenv(cluster.BinaryEnv), path).Run())
}

func TestTakeoverRestartsASurvivorWhoseProgramWasReplaced(t *testing.T) {
	program := filepath.Join(t.TempDir(), "tidewater")
	s := layOutSite(t, 3, func(node *cluster.Node) { node.Install(program) })
	s.installProgram(program)
	s.start(s.nodes...)
	s.write(s.nodes[0], "before", 10)
	s.serve(s.nodes...)
	s.installProgram(program)
	cluster.Kill(s.nodes[:2]...)
	_, err := s.takeOver(s.nodes[2:])
	s.must(err)
	s.serve(s.nodes[2])
}
