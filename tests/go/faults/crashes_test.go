package faults

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// busy starts a cluster that writes, compacts and checkpoints all the time.
func busy(t *testing.T, voters int) scene {
	t.Parallel()
	s := start(t, trial.Config{Voters: voters, Flags: frequentCheckpoints})
	s.Load.Registers(sized(pause, pause/10))
	s.Load.Compactions()
	return s
}

// etcd 20418: pausing a process let a linearizable read return stale data.
func TestKnown16PausesGiveNoStaleRead(t *testing.T) {
	busy(t, 5).deal(sized(1, 10), "pause", "depose")
}

// etcd 3.5: a crash could save the applied position without its data, so one member skipped a write.
func TestKnown17MembersAgreeAfterCrashes(t *testing.T) {
	s := busy(t, 5)
	s.deal(sized(1, 10), "kill", "crash-loop", "kill-all")
	var first history.Op
	s.await(trial.Patience, "all members to answer at one revision", func() bool {
		first = s.Load.Any().Get(s.ctx, history.Prefixed(s.Load.Prefix()))
		for _, node := range s.Voters {
			read := s.On(node).Read(s.ctx, history.Op{Range: first.Range, At: first.Revision, Serializable: true})
			if read.Outcome != history.OK || first.Outcome != history.OK {
				return false
			}
			require.Equal(t, first.KVs, read.KVs, "the content of %v", node)
		}
		return true
	})
}

// etcd 14370: a one-member cluster acknowledged a write before it was durable.
func TestKnown18AcknowledgedWritesSurvivePowerCuts(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) { busy(t, voters).deal(sized(3, 30), "blackout") })
	}
}

// etcd 10518: after a power cut, a damaged file made the member crash at start-up.
func TestKnown19MemberRecoversFromPowerCutsAndDamage(t *testing.T) {
	s := busy(t, 5)
	s.deal(sized(1, 10), "crash-loop")
	for i := range sized(8, 100) {
		time.Sleep(500 * time.Millisecond)
		s.must(s.Damage(s.Voters[i%len(s.Voters)]))
		s.must(s.Mend())
	}
}

// etcd 3504, 13509: a member restarted with an empty data folder panicked on rejoining.
func TestKnown20WipedMemberRejoinsSafely(t *testing.T) {
	s := busy(t, 5)
	leader, followers := s.roles()
	s.must(s.Wipe(followers[0]))
	s.must(followers[0].Start())
	s.Kill(leader)
	s.must(s.AwaitCommit(followers[0]))
	s.must(s.Mend())
	s.deal(sized(1, 5), "empty-disk-votes")
}

// Consul 6186, etcd 5317: the log was trimmed faster than a snapshot loaded, so a follower
// fetched snapshots endlessly.
func TestKnown21FollowerCatchesUpOverSlowLink(t *testing.T) {
	const valueBytes, writers = 32 << 10, 30
	dataBytes, linkBytes, putsPerSecond := sized(32<<20, 2<<30), sized(4<<20, 50<<20), sized(300, 3000)
	s := start(t, trial.Config{Voters: 3, PlainDisks: true, Flags: sized(frequentCheckpoints, []string{"--snapshot-count=9999"})})
	leader, followers := s.roles()
	laggard := followers[0]
	s.Kill(laggard)
	s.fill([]*cluster.Node{leader}, dataBytes/valueBytes, dataBytes/valueBytes, valueBytes)
	s.compact(leader)
	for i := range writers {
		s.Load.Go(func(ctx context.Context) {
			for load.Sleep(ctx, time.Second*writers/time.Duration(putsPerSecond)) {
				s.On(leader).Put(ctx, s.Load.Key("steady/%d", i), 256, 0)
			}
		})
	}
	time.Sleep(3 * time.Second)
	s.SetLinks(s.Voters, []*cluster.Node{laggard}, cluster.Link{BytesPerSecond: linkBytes})
	s.Note("start %v", laggard)
	s.must(laggard.Start())
	oneTransfer := time.Duration(dataBytes/linkBytes) * time.Second
	s.await(2*oneTransfer+trial.Patience, "the follower to catch up", func() bool {
		return s.On(laggard).Get(s.ctx, history.Range{Key: s.Load.Key("steady/0")}).Outcome == history.OK
	})
	s.Note("%v has caught up", laggard)
}

// Each life starts from the checkpoints of the last and adds its own, under every workload.
func TestCheckpointsSurviveRepeatedBlackouts(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{BallastMiB: 20, Flags: frequentCheckpoints})
	s.Load.Mix(pause/3, 30)
	s.Load.Compactions()
	s.deal(sized(12, 100), "blackout")
}

// P9: a node that starts where it can reach nobody holds its clients back, but only for a while.
// It then passes the probe that would have it restarted, answers nothing, and stops when told to.
func TestNodeThatStartsAloneIsAliveButAnswersNothing(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Replicas: 1})
	s.Load.Registers(pause)
	_, followers := s.roles()
	for _, node := range []*cluster.Node{followers[0], s.Replicas[0]} {
		probe := func(path string) int {
			reply, err := (&http.Client{Timeout: load.CallTimeout}).Get(node.ClientURL + path)
			if err != nil {
				return 0
			}
			defer reply.Body.Close()
			return reply.StatusCode
		}
		s.Kill(node)
		s.Isolate(node)
		s.must(node.Start())
		s.await(15*time.Second, "the node to be alive", func() bool { return probe("/livez") == http.StatusOK })
		require.NotEqual(t, http.StatusOK, probe("/readyz"))
		stale := s.On(node).Read(s.ctx, history.Op{Range: allBulk, Serializable: true})
		require.NotEqual(t, history.OK, stale.Outcome, "a node answers before it has caught up")
		ctx, cancel := trial.Deadline()
		s.must(node.Stop(ctx))
		cancel()
		s.must(s.Mend())
	}
}
