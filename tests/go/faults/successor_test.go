package faults

import (
	"context"
	"errors"
	"fmt"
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
)

// restoreAsCluster restores the backup on the nodes, as a cluster of only those. It does not start them.
func (s *site) restoreAsCluster(backup string, nodes ...*cluster.Node) {
	s.t.Helper()
	var members []string
	for _, node := range nodes {
		members = append(members, node.Name+"="+node.PeerURL)
	}
	for _, node := range nodes {
		node.SetFlag("--initial-cluster", strings.Join(members, ","))
	}
	s.restore(backup, time.Now(), nodes...)
}

func (s *site) clusterID(node *cluster.Node) (id string) {
	s.insist(node, func(ctx context.Context, client *clientv3.Client) error {
		reply, err := client.Get(ctx, "any")
		if err == nil {
			id = fmt.Sprintf("%x", reply.Header.ClusterId)
		}
		return err
	})
	return id
}

// refuseToStart starts the nodes. Each must exit without having answered, and give this reason.
func (s *site) refuseToStart(reason string, nodes ...*cluster.Node) {
	s.t.Helper()
	s.start(nodes...)
	for _, node := range nodes {
		s.stops(node)
		log := node.LogTail()
		require.Contains(s.t, log[strings.LastIndex(log, "=== started")+1:], reason)
	}
}

func TestLostSiteServesNothingWhenItReturns(t *testing.T) {
	// The second restore is from a backup of the first one's cluster.
	for name, restores := range map[string]int{"successor": 1, "successor's successor": 2} {
		t.Run(name, func(t *testing.T) {
			s := openSite(t, 5)
			lost, recovered := s.nodes[:3], s.nodes[3:]
			s.write(lost[0], "shared", 10)
			backup, shared := s.backUp(), s.keys
			s.write(lost[0], "only in the old cluster", 5)
			all := s.keys
			s.serve(s.nodes...)
			cluster.Kill(s.nodes...)
			bringBack := s.setAside(recovered[0].DataDir)

			s.keys = shared
			for range restores {
				s.restoreAsCluster(backup, recovered...)
				s.start(recovered...)
				s.serve(recovered...)
				tidewater(t, "backup", backup, "--overwrite", "--endpoints="+recovered[0].ClientURL)
			}
			successor := s.clusterID(recovered[0])
			s.refuseToStart("superseded by cluster "+successor, lost...)
			s.serve(recovered...)

			// They remember it while it is down, and have kept their data.
			cluster.Kill(recovered...)
			s.refuseToStart("superseded by cluster "+successor, lost...)
			s.holds(lost[0], len(all))

			// The operator goes back to the old cluster.
			s.keys = all
			bringBack()
			for _, node := range lost {
				node.SetFlag("--ignore-successor", successor)
			}
			s.start(s.nodes[:4]...)
			s.serve(s.nodes[:4]...)
		})
	}
}

func TestOldSiteThatServesStopsForARealRestore(t *testing.T) {
	meet := func(s *site, backup string, restored *cluster.Node, lost ...*cluster.Node) {
		s.Isolate(restored)
		s.restoreAsCluster(backup, restored)
		s.start(restored)
		s.serve(restored)
		s.serve(lost...)
		s.Heal()
		s.awaitSuperseded(s.clusterID(restored), lost...)
		s.serve(restored)
	}
	t.Run("that it finds at a member's address", func(t *testing.T) {
		s := openSite(t, 1)
		// The backup knows neither of the added members, so nobody calls them.
		backup, second := s.backUp(), s.addMember(s.nodes)
		meet(s, backup, s.nodes[0], second, s.addMember([]*cluster.Node{s.nodes[0], second}))
	})
	t.Run("that calls it from a new address", func(t *testing.T) {
		s := openSite(t, 1)
		s.write(s.nodes[0], "before", 10)
		s.awaitPublished(s.nodes[0])
		elsewhere, err := s.NewMember(nil)
		s.must(err)
		meet(s, s.backUp(), elsewhere, s.nodes...)
	})
}

func TestRestoreGoesOnCallingTheSiteThatWasLostBefore(t *testing.T) {
	restoreAgain := func(s *site, node *cluster.Node) {
		backup := filepath.Join(s.t.TempDir(), "backup")
		tidewater(s.t, "backup", backup, "--endpoints="+node.ClientURL)
		s.restoreAlone(backup, node)
		s.start(node, s.nodes[0])
		s.awaitSuperseded(s.clusterID(node), s.nodes[0])
	}
	t.Run("a takeover", func(t *testing.T) {
		s := openSite(t, 1)
		survivor := s.addReplica()
		s.nodes[0].Kill()
		_, err := s.takeOver([]*cluster.Node{survivor})
		s.must(err)
		s.serve(survivor)
		restoreAgain(s, survivor)
	})
	t.Run("an earlier restore", func(t *testing.T) {
		s := openSite(t, 1)
		s.awaitPublished(s.nodes[0])
		backup := s.backUp()
		s.nodes[0].Kill()
		elsewhere, err := s.NewMember(nil)
		s.must(err)
		s.restoreAsCluster(backup, elsewhere)
		s.start(elsewhere)
		s.serve(elsewhere)
		restoreAgain(s, elsewhere)
	})
}

func TestBackupOfAFolderWithADamagedIdentityKnowsItsClustersOrigin(t *testing.T) {
	stopsTheOthers := func(s *site, survivor *cluster.Node, lost ...*cluster.Node) {
		s.serve(survivor)
		cluster.Kill(s.Nodes()...)
		identity, backup := filepath.Join(survivor.DataDir, "identity"), filepath.Join(s.t.TempDir(), "backup")
		contents, err := os.ReadFile(identity)
		s.must(err)
		contents[20] ^= 1
		s.must(os.WriteFile(identity, contents, 0o600))
		tidewater(s.t, "backup", backup, "--from-data-dir="+survivor.DataDir)
		s.restoreAlone(backup, survivor)
		s.start(survivor)
		successor := s.clusterID(survivor)
		s.start(lost...)
		s.awaitSuperseded(successor, lost...)
	}
	t.Run("a restore", func(t *testing.T) {
		s := openSite(t, 3)
		s.restore(s.backUp(), time.Now(), s.nodes...)
		s.start(s.nodes...)
		s.serve(s.nodes...)
		stopsTheOthers(s, s.nodes[0], s.nodes[1:]...)
	})
	t.Run("a takeover", func(t *testing.T) {
		s := openSite(t, 1)
		survivor := s.addReplica()
		s.nodes[0].Kill()
		_, err := s.takeOver([]*cluster.Node{survivor})
		s.must(err)
		stopsTheOthers(s, survivor, s.nodes...)
	})
}

// restoreAlone makes the node a cluster of one, at the present time, which is later than any earlier epoch.
func (s *site) restoreAlone(backup string, node *cluster.Node) {
	s.t.Helper()
	s.wipe(node)
	node.Flags = slices.DeleteFunc(node.Flags, func(flag string) bool { return strings.HasPrefix(flag, "--replica-of") })
	node.SetFlag("--initial-cluster", node.Name+"="+node.PeerURL)
	tidewater(s.t, append([]string{"restore", backup, "--no-rehearsal"}, node.Flags...)...)
}

// awaitPublished waits until a backup from the node would know its members' peer URLs.
func (s *site) awaitPublished(via *cluster.Node) {
	s.t.Helper()
	s.insist(via, func(ctx context.Context, client *clientv3.Client) error {
		list, err := client.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, member := range list.Members {
			if member.Name == "" {
				return errors.New("a member has yet to publish its URLs")
			}
		}
		return nil
	})
}

// awaitSuperseded waits until each node has exited for the successor.
func (s *site) awaitSuperseded(successor string, nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.awaitLog(node, "superseded by cluster "+successor)
		s.stops(node)
	}
}

func TestNoPeerBringsASupersededMemberBack(t *testing.T) {
	s := openSite(t, 5)
	lost, recovered := s.nodes[:4], s.nodes[4]
	backup := s.backUp()
	cluster.Kill(s.nodes...)
	s.restoreAsCluster(backup, recovered)
	s.start(recovered)
	successor := s.clusterID(recovered)
	s.refuseToStart("superseded by cluster "+successor, lost[0])

	recovered.Kill()
	s.start(lost[1:]...)
	s.serve(lost[1:]...)
	s.refuseToStart("superseded by cluster "+successor, lost[0])
}

func TestRehearsalOnAMemberStopsNothing(t *testing.T) {
	s := openSite(t, 5)
	rest, rehearsal := s.nodes[:4], s.nodes[4]
	s.write(rest[0], "before", 10)
	backup := s.backUp()
	s.Isolate(rehearsal)
	rehearsal.SetFlag("--initial-cluster", rehearsal.Name+"="+rehearsal.PeerURL)
	s.wipe(rehearsal)
	complaint, err := exec.Command(os.Getenv(cluster.BinaryEnv), restoreArguments(rehearsal, backup, time.Now())...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(complaint), "--rehearsal to leave them alone")
	s.restoreAs("--rehearsal", backup, time.Now(), rehearsal)
	s.start(rehearsal)
	s.serve(s.nodes...)

	// One member is down as the others meet the rehearsal's cluster, and meets it as it starts.
	rest[3].Kill()
	s.serve(rest[:3]...)
	s.Heal()
	s.start(rest[3])
	s.tempt(rest...)
	s.serve(rest...)

	cluster.Kill(rest...)
	s.start(rest...)
	s.write(rest[0], "after", 10)
	s.serve(rest...)
}

func TestRestoreOnTheSoleFounderServesNothingBesideTheOthers(t *testing.T) {
	s := openSite(t, 1)
	founder := s.nodes[0]
	second := s.addMember(s.nodes)
	others := []*cluster.Node{second, s.addMember([]*cluster.Node{founder, second})}
	backup := s.backUp()
	s.write(second, "after the backup", 10)
	s.restore(backup, time.Now(), founder)
	reason := "member of cluster " + s.clusterID(second) + ", which was still running"
	s.refuseToStart(reason, founder)
	s.serve(others...)

	// Nor does it found a successor by being the first to start after an outage.
	cluster.Kill(others...)
	s.refuseToStart(reason, founder)
	s.wipe(founder)
	s.start(others...)
	s.serve(others...)
	s.start(founder)
	s.serve(founder)
}

func TestLostSiteFindsASuccessorThatIsStillStarting(t *testing.T) {
	s := openSite(t, 5)
	lost, recovered := s.nodes[:3], s.nodes[3:]
	backup := s.backUp()
	cluster.Kill(s.nodes...)
	s.restoreAsCluster(backup, recovered...)
	s.start(recovered...)
	s.serve(recovered...)
	successor := s.clusterID(recovered[0])

	// A node on a copied folder joins no consensus until every voter answers.
	cluster.Kill(recovered...)
	moved := recovered[0]
	s.must(os.Rename(moved.DataDir, moved.DataDir+".original"))
	s.must(os.CopyFS(moved.DataDir, os.DirFS(moved.DataDir+".original")))
	s.start(moved)
	s.awaitLog(moved, "this folder is a copy")
	s.refuseToStart("superseded by cluster "+successor, lost...)
}

// addReplica starts a replica of the first node. It dials the others as members.
func (s *site) addReplica() *cluster.Node {
	replica, err := s.NewReplica(s.nodes[:1])
	s.must(err)
	s.start(replica)
	s.serve(replica)
	return replica
}

func TestReplicaThatWasLeftRunningStopsForASuccessor(t *testing.T) {
	s := openSite(t, 3)
	replica, backup, restored := s.addReplica(), s.backUp(), s.nodes[2]
	cluster.Kill(s.nodes[1:]...)
	s.awaitLog(replica, "answering only serializable reads")
	s.nodes[0].Kill()
	s.restoreAsCluster(backup, restored)
	s.start(restored)
	successor := s.clusterID(restored)
	s.stops(replica)
	require.Contains(t, replica.LogTail(), "superseded by cluster "+successor)
}

func TestReplicaThatWasLeftRunningIsNoLiveCluster(t *testing.T) {
	s := openSite(t, 3)
	replica, backup, restored := s.addReplica(), s.backUp(), s.nodes[2]
	cluster.Kill(s.nodes...)
	s.awaitLog(replica, "cannot stay current")
	s.restoreAsCluster(backup, restored)
	s.start(restored)
	s.serve(restored)
}

// startTrial restores a backup on a new machine, with these flags, and starts it.
func (s *site) startTrial(flags ...string) *cluster.Node {
	trial, err := s.NewMember(nil)
	s.must(err)
	trial.SetFlag("--initial-cluster", trial.Name+"="+trial.PeerURL)
	tidewater(s.t, append(restoreArguments(trial, s.backUp(), time.Now()), flags...)...)
	s.start(trial)
	s.serve(trial)
	return trial
}

func TestRestoreWithoutAPurposeIsRefusedAtAnyAddress(t *testing.T) {
	s := openSite(t, 1)
	backup := s.backUp()
	spare, err := s.NewMember(nil)
	s.must(err)
	spare.SetFlag("--initial-cluster", spare.Name+"="+spare.PeerURL)
	s.wipe(s.nodes...)
	for _, node := range []*cluster.Node{spare, s.nodes[0]} {
		complaint, err := exec.Command(os.Getenv(cluster.BinaryEnv), restoreArguments(node, backup, time.Now())...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(complaint), "--rehearsal to leave them alone")
	}
}

func TestAddingAMachineThatStillRunsATrialRestoreStopsNothing(t *testing.T) {
	add := func(s *site, trial *cluster.Node) {
		tidewater(s.t, "member", "add", trial.Name, "--peer-urls="+trial.PeerURL, "--endpoints="+s.nodes[0].ClientURL)
	}
	goesOn := func(s *site) {
		s.tempt(s.nodes...)
		s.serve(s.nodes...)
		s.must(s.nodes[0].Restart())
		s.serve(s.nodes...)
	}
	t.Run("a rehearsal", func(t *testing.T) {
		s := openSite(t, 1)
		add(s, s.startTrial("--rehearsal"))
		goesOn(s)
	})
	t.Run("by 0.4.0, which asked for no purpose", func(t *testing.T) {
		s, trial := openSiteBesideAnOldTrial(t)
		trial.Kill()
		add(s, trial)
		s.start(trial)
		s.serve(trial)
		goesOn(s)
	})
}

// openSiteBesideAnOldTrial returns an upgraded site, and a node on which 0.4.0 has restored its backup.
func openSiteBesideAnOldTrial(t *testing.T) (*site, *cluster.Node) {
	old := os.Getenv("TIDEWATER_OLD_BIN")
	if old == "" {
		t.Skip("set TIDEWATER_OLD_BIN to the path of a server of 0.4.0")
	}
	s := openSite(t, 1, func(node *cluster.Node) { node.Install(old) })
	trial, err := s.NewMember(nil)
	s.must(err)
	trial.SetFlag("--initial-cluster", trial.Name+"="+trial.PeerURL)
	s.run(old, restoreArguments(trial, s.backUp(), time.Now())...)
	s.start(trial)
	s.serve(trial)
	s.upgrade(s.nodes...)
	return s, trial
}

// openSiteBesideAnUnknownSuccessor returns a site of three, and a node that was restored from it for real. The two
// have not met, since the only member that the backup names has left.
func openSiteBesideAnUnknownSuccessor(t *testing.T) (*site, *cluster.Node) {
	s := openSite(t, 1)
	founder, backup, members := s.nodes[0], s.backUp(), slices.Clone(s.nodes)
	for range 3 {
		members = append(members, s.addMember(members))
	}
	s.nodes = members[1:]
	s.removeMember(founder)
	founder.Kill()
	s.serve(s.nodes...)
	successor, err := s.NewMember(nil)
	s.must(err)
	s.restoreAsCluster(backup, successor)
	s.start(successor)
	s.serve(successor)
	return s, successor
}

func TestNoMemberIsGivenTheAddressOfARunningSuccessor(t *testing.T) {
	s, trial := openSiteBesideAnUnknownSuccessor(t)
	rest, dead := s.nodes[:2], s.nodes[2]
	dead.Kill()
	s.serve(rest...)
	for _, change := range [][]string{{"add", trial.Name}, {"update", dead.Name}} {
		arguments := []string{"member", change[0], change[1], "--peer-urls=" + trial.PeerURL, "--endpoints=" + rest[0].ClientURL}
		complaint, err := exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(complaint), "restored from this one runs at that peer URL")
	}
	s.serve(rest...)
}

func TestReplicaThatLosesEverySourceAtOnceReportsNoLeaderAndStopsForASuccessor(t *testing.T) {
	s := openSite(t, 3)
	restored, replica, backup := s.nodes[2], s.addReplica(), s.backUp()
	reports := func(expected float64) {
		s.eventually(replica, func() error {
			has, err := replica.Metric("etcd_server_has_leader")
			if err == nil && has != expected {
				err = fmt.Errorf("etcd_server_has_leader is %v", has)
			}
			return err
		})
	}
	cluster.Kill(s.nodes...)
	reports(0)
	s.start(s.nodes...)
	reports(1)
	cluster.Kill(s.nodes...)
	reports(0)
	s.restoreAsCluster(backup, restored)
	s.start(restored)
	s.awaitLog(replica, "has been superseded by cluster "+s.clusterID(restored))
}

func TestIgnoredSuccessorAtAMembersAddressIsReported(t *testing.T) {
	s := openSite(t, 3)
	rest, restored, backup := s.nodes[:2], s.nodes[2], s.backUp()
	cluster.Kill(s.nodes...)
	s.restoreAsCluster(backup, restored)
	s.start(restored)
	for _, node := range rest {
		node.SetFlag("--ignore-successor", s.clusterID(restored))
	}
	s.start(rest...)
	for _, node := range rest {
		s.awaitLog(node, "restored from this one runs")
	}
	s.serve(rest...)
}

func TestRehearsalsBackupIsRefusedForARealRestore(t *testing.T) {
	s := openSite(t, 2)
	trial, backup := s.nodes[0], s.backUp()
	s.restoreAs("--rehearsal", backup, time.Now(), s.nodes...)
	s.start(s.nodes...)
	s.awaitPublished(trial)
	backup = s.backUp()
	s.wipe(s.nodes...)
	complaint, err := exec.Command(os.Getenv(cluster.BinaryEnv), append(restoreArguments(trial, backup, time.Now()), "--no-rehearsal")...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(complaint), "this backup is of a rehearsal")

	// Reusing only some of the rehearsal's addresses does not show that it had become production.
	trial.SetFlag("--initial-cluster", trial.Name+"="+trial.PeerURL)
	arguments := append(restoreArguments(trial, backup, time.Now()), "--no-rehearsal")
	complaint, err = exec.Command(os.Getenv(cluster.BinaryEnv), arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(complaint), "this backup is of a rehearsal")
	tidewater(t, append(arguments, "--original-stopped")...)
	s.start(trial)
	s.serve(trial)
}
