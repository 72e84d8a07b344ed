package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// outrun stops the other survivors, and has the founder log an entry that takes no revision.
func (s *site) outrun(founder *cluster.Node, others ...*cluster.Node) {
	s.serve(founder)
	for _, other := range others {
		s.serve(other)
		s.must(other.Stop(s.ctx))
	}
	s.insist(founder, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Grant(ctx, 60)
		return err
	})
}

func TestFounderFetchesTheHistoryThatOnlyAnotherSurvivorHas(t *testing.T) {
	s := openSite(t, 1, shortLog)
	other := s.addReplica()
	s.writeUntilTrimmed()
	s.eventually(other, func() error { return s.watchFromTheStart(other) })
	// It begins with a snapshot, so its log cannot give it the first changes again.
	founder := s.addReplica()
	s.outrun(founder, other)
	s.must(founder.Stop(s.ctx))
	s.nodes[0].Kill()
	s.must(os.RemoveAll(filepath.Join(founder.DataDir, "history")))

	survivors := []*cluster.Node{founder, other}
	s.start(survivors...)
	_, err := s.takeOver(survivors)
	s.must(err)
	s.serve(survivors...)
	s.must(s.watchFromTheStart(founder))
}

func TestFounderFetchesHistoryWhenSurvivorsHaveNotStarted(t *testing.T) {
	// stop leaves two voters of five stopped. The one with the better log has no history.
	stop := func(s *site) (founder, lender *cluster.Node) {
		founder, lender = s.nodes[3], s.nodes[4]
		s.writeUntilTrimmed()
		// One more entry has the lender's log say that every put is committed.
		s.outrun(lender)
		s.outrun(founder, lender)
		s.must(founder.Stop(s.ctx))
		s.must(os.RemoveAll(filepath.Join(founder.DataDir, "history")))
		return founder, lender
	}
	check := func(s *site, flags ...string) {
		_, err := s.takeOver(s.nodes[3:], flags...)
		s.must(err)
		s.serve(s.nodes[3:]...)
		s.must(s.watchFromTheStart(s.nodes[3]))
	}
	for name, copied := range map[string]int{"the founder is a copy": 3, "the lender is a copy": 4} {
		t.Run(name, func(t *testing.T) {
			s := openSite(t, 5, shortLog)
			stop(s)
			cluster.Kill(s.nodes[:3]...)
			s.startOnCopies(s.nodes[copied])
			s.start(cluster.Except(s.nodes[3:], s.nodes[copied])...)
			check(s)
		})
	}
	t.Run("both are pledged", func(t *testing.T) {
		s := openSite(t, 5, shortLog)
		founder, lender := stop(s)
		first := s.addReplica()
		s.outrun(first)
		s.eventually(first, func() error { return s.watchFromTheStart(first) })
		cluster.Kill(s.nodes[:3]...)
		s.start(founder, lender)
		s.interruptTakeover(first, []*cluster.Node{first, founder, lender})
		check(s, "--abandon="+s.unfinishedTakeover(lender))
	})
}

func TestFounderFetchesAChangeThatItsLenderDoesNotKnowToBeCommitted(t *testing.T) {
	s := openSite(t, 5, shortLog)
	s.writeUntilTrimmed()
	leader, err := s.Leader(s.ctx)
	s.must(err)
	followers := cluster.Except(s.nodes, leader)
	founder, lender, lost := followers[0], followers[1], followers[2:]
	// The lender must sync the last put before that can commit, and no later entry tells it so.
	lost[0].Pause()
	lost[1].Pause()
	s.write(leader, "last", 1)
	lender.Kill()
	lost[0].Resume()
	lost[1].Resume()
	// Grants take no revision. They put that entry out of the founder's log.
	status, err := leader.Status(s.ctx)
	s.must(err)
	s.insist(founder, func(ctx context.Context, client *clientv3.Client) error {
		for trimmed := 0.0; trimmed < float64(status.RaftIndex); {
			if _, err := client.Grant(ctx, 60); err != nil {
				return err
			}
			trimmed, _ = founder.Metric("tidewater_log_trimmed_index")
		}
		return nil
	})
	s.must(founder.Stop(s.ctx))
	cluster.Kill(leader, lost[0], lost[1])
	s.must(os.RemoveAll(filepath.Join(founder.DataDir, "history")))

	survivors := []*cluster.Node{founder, lender}
	s.start(survivors...)
	_, err = s.takeOver(survivors)
	s.must(err)
	s.serve(survivors...)
	s.must(s.watchFromTheStart(founder))
}

// watchFromTheStart fails unless a watch gives the put of every key.
func (s *site) watchFromTheStart(node *cluster.Node) error {
	return s.call(node, time.Minute, func(ctx context.Context, client *clientv3.Client) error {
		seen := map[string]bool{}
		for reply := range client.Watch(ctx, siteKeys, clientv3.WithPrefix(), clientv3.WithRev(1)) {
			for _, event := range reply.Events {
				seen[string(event.Kv.Key)] = true
			}
			if len(seen) == len(s.keys) || reply.Err() != nil {
				return reply.Err()
			}
		}
		return ctx.Err()
	})
}

// linkedLog makes a node's log/ a link to another mount.
func linkedLog(t *testing.T) func(*cluster.Node) {
	device := func(path string) uint64 {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		return status.Dev
	}
	return func(node *cluster.Node) {
		require.NoError(t, os.MkdirAll(node.DataDir, 0o700))
		mount := "/dev/shm"
		if device(mount) == device(node.DataDir) {
			mount = "/var/tmp"
		}
		folder, err := os.MkdirTemp(mount, "tidewater-log-")
		require.NoError(t, err)
		t.Cleanup(func() { _ = os.RemoveAll(folder) })
		require.NoError(t, os.Symlink(folder, filepath.Join(node.DataDir, "log")))
	}
}

func TestSurvivorWhoseLogIsOnAnotherMountJoinsAndKeepsItsOldFiles(t *testing.T) {
	s := openSite(t, 3, linkedLog(t))
	founder, other := s.addReplica(), s.nodes[2]
	s.write(s.nodes[0], "before", 10)
	s.outrun(founder, other)
	cluster.Kill(s.nodes[:2]...)
	s.start(other)
	result, err := s.takeOver([]*cluster.Node{founder, other})
	s.must(err)
	s.serve(founder, other)

	aside, backup := "superseded-"+result.Predecessor, filepath.Join(t.TempDir(), "backup")
	tidewater(t, "backup", backup, "--from-data-dir="+filepath.Join(other.DataDir, aside), "--wal-dir="+filepath.Join(other.DataDir, "log", aside))
	require.Contains(t, tidewater(t, "backup", "verify", backup), " 10 keys")
}

func TestSurvivorStartsWithADamagedRecordOfItsTakeover(t *testing.T) {
	s := openSite(t, 1)
	survivor := s.addReplica()
	s.nodes[0].Kill()
	_, err := s.takeOver([]*cluster.Node{survivor})
	s.must(err)
	survivor.Kill()
	s.must(os.Truncate(filepath.Join(survivor.DataDir, "takeover"), 0))
	s.start(survivor)
	s.serve(survivor)
}

// strand has the founder of a takeover die before the others have copied anything.
func (s *site) strand(purpose string, others ...*cluster.Node) (founder *cluster.Node) {
	founder = s.addReplica()
	s.write(s.nodes[0], "before", 10)
	aside := "superseded-" + s.clusterID(founder)
	s.outrun(founder, others...)
	cluster.Kill(cluster.Except(s.nodes, others...)...)
	for _, other := range others {
		// It exits on a file in the place of the folder for its old files.
		s.must(os.WriteFile(filepath.Join(other.DataDir, aside), nil, 0o600))
	}
	s.start(others...)
	command := s.takeoverCommand(append(others, founder), purpose)
	s.must(s.StartBeside(founder, command))
	for _, other := range others {
		s.awaitLog(other, "Joining")
		s.stops(other)
	}
	_ = command.Process.Kill()
	_ = command.Wait()
	founder.Kill()
	for _, other := range others {
		s.must(os.Remove(filepath.Join(other.DataDir, aside)))
		s.start(other)
		s.awaitLog(other, "Done")
	}
	return founder
}

func TestSurvivorTakesOverAgainIfTheFounderDiesBeforeItHasCopiedTheData(t *testing.T) {
	layouts := map[string]func(*cluster.Node){"one folder": shortLog, "a separate log": separateLog, "a linked log": linkedLog(t)}
	for name, option := range layouts {
		t.Run(name, func(t *testing.T) {
			s := openSite(t, 3, option)
			other := s.nodes[2]
			founder := s.strand("--no-rehearsal", other)
			result, err := s.takeOver([]*cluster.Node{other}, "--abandon="+s.unfinishedTakeover(other))
			s.must(err)
			s.write(other, "after", 10)
			s.serve(other)
			require.NoError(t, s.watchFromTheStart(other))
			s.start(founder)
			s.awaitSuperseded(result.Cluster, founder)
		})
	}
}

func TestAbandonedRehearsalStaysARehearsal(t *testing.T) {
	s := openSite(t, 3)
	others := s.nodes[2:]
	s.strand("--rehearsal", others...)
	abandon := "--abandon=" + s.unfinishedTakeover(others[0])
	_, err := s.takeOver(others, abandon)
	require.ErrorContains(t, err, "has begun as a rehearsal")
	result, err := s.takeOver(others, abandon, noPurpose)
	s.must(err)
	require.True(t, result.Rehearsal)
}

func TestTakeoverIsNotAbandonedBesideAStrandedSurvivorThatIsNotListed(t *testing.T) {
	s := openSite(t, 1)
	others := []*cluster.Node{s.addReplica(), s.addReplica()}
	s.strand("--no-rehearsal", others...)
	_, err := s.takeOver(others[:1], "--abandon="+s.unfinishedTakeover(others[0]))
	require.ErrorContains(t, err, "has survived too")
}

func TestTakeoverIsAbandonedBesideItsFounderOnlyIfThatHasNoData(t *testing.T) {
	s := openSite(t, 3, separateLog)
	other := s.nodes[2]
	founder := s.strand("--no-rehearsal", other)
	abandon := "--abandon=" + s.unfinishedTakeover(other)
	// Nothing listens at source, which the founder's log names once it answers calls itself.
	startWithout := func(folder, source string) (bringBack func()) {
		founder.Kill()
		bringBack = s.setAside(folder)
		founder.SetFlag("--replica-of", source)
		s.start(founder)
		s.awaitLog(founder, source+": ")
		return bringBack
	}

	mountData := startWithout(founder.DataDir, s.nodes[0].PeerURL)
	_, err := s.takeOver([]*cluster.Node{other}, abandon)
	require.ErrorContains(t, err, "has survived too")

	mountLog := startWithout(walDir(founder), s.nodes[1].PeerURL)
	result, err := s.takeOver([]*cluster.Node{other}, abandon)
	s.must(err)
	s.write(other, "after", 10)

	// The disks were only late.
	founder.Kill()
	mountData()
	mountLog()
	s.start(founder)
	s.stops(founder)
	s.awaitSuperseded(result.Cluster, founder)
	s.serve(other)
}

func TestTakeoverKeepsTheFloorAndTheHoldOfOneThatItAbandons(t *testing.T) {
	const floor = 50_000_000_000_000
	s := openSite(t, 1)
	founder, other := s.addReplica(), s.addReplica()
	s.outrun(founder, other)
	s.nodes[0].Kill()
	s.start(other)
	s.interruptTakeover(founder, []*cluster.Node{founder, other}, fmt.Sprint("--min-revision=", floor), "--hold-grants=5m")
	result, err := s.takeOver([]*cluster.Node{other}, defaultHold, "--abandon="+s.unfinishedTakeover(other))
	s.must(err)
	require.Greater(t, result.FirstRevision, int64(floor))
	require.Equal(t, 300, result.HeldSeconds)
}
