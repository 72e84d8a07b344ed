package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/nemesis"
	"tidewater/tests/internal/trial"
)

// The short run: every workload under every fault once. Three clusters share the catalogue, since
// most of a round is waiting.
func TestPromisesHoldUnderEveryFault(t *testing.T) {
	parts := [3][]nemesis.Fault{2: nemesis.Stragglers}
	for i, fault := range nemesis.Outages {
		parts[i%2] = append(parts[i%2], fault)
	}
	for part, faults := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Replicas: 1, BallastMiB: 8 * (part % 2), Flags: frequentCheckpoints})
			s.Load.Mix(sized(2*pause, pause/5), sized(20, 300))
			s.Load.Tree(sized(2*pause, pause/5))
			s.Load.Compactions()
			for _, fault := range faults {
				s.deal(1, fault.Name)
			}
		})
	}
}

// P8: whole fleets die and start together, and nothing else happens.
func TestStormCostsNoElectionAndNoSession(t *testing.T) {
	const wave = 10 * time.Second
	s := start(t, trial.Config{Direct: true, Replicas: 1, PlainDisks: true})
	s.undisturbed(func() {
		s.Load.Fleet(load.Fleet{Instances: sized(200, 2000), TTL: sessionTTL, Wave: wave})
		time.Sleep(2*wave + wave/2)
	})
}

// P8: far more writes than slow disks can take, from clients that never back off.
func TestOverloadBringsOnlyDelayAndRefusals(t *testing.T) {
	const valueBytes, writersPerConnection = 64 << 10, 50
	s := start(t, trial.Config{Direct: true, Voters: 3})
	s.must(s.SetDisk(disk.Slow(200*time.Millisecond), s.Voters...))
	var connections []*load.Client
	for i := range sized(60, 300) {
		c, err := load.DialOnce(s.Load.Recorder, s.Voters[i%len(s.Voters)].ClientURL)
		s.must(err)
		defer c.Close()
		connections = append(connections, c)
	}
	// Not the log's watch, which carries the whole flood and starts over elsewhere when it lags.
	watcher := s.follow(s.Voters[0], history.Prefixed(s.Load.Key("registers/")), s.Load.Head()+1)
	from, until := s.undisturbed(func() {
		writers, end := len(connections)*writersPerConnection, time.Now().Add(sized(sessionTTL+2*time.Second, time.Minute))
		memory := s.peak(s.Voters, (*cluster.Node).ResidentBytes, func() {
			s.must(each(writers, writers, func(i int) error {
				for time.Now().Before(end) {
					connections[i%len(connections)].Put(s.ctx, s.Load.Key("flood/%d", i%100), valueBytes, 0)
				}
				return nil
			}))
		})
		t.Logf("the fullest node held %d MiB", memory>>20)
		require.Less(t, memory, int64(4<<30))
	})
	require.Less(t, check.LongestSilence(watcher.Watch(), from, until), maxStall(), "events stalled")
	s.must(s.AwaitCommit(s.Voters...))
	bystanders := slices.DeleteFunc(slices.Clone(s.Load.Ops()), func(op history.Op) bool {
		return !op.Writes() || strings.HasPrefix(op.Key, s.Load.Key("flood/"))
	})
	t.Logf("other connections sent %d writes; put p99 %v", len(bystanders), putLatency(bystanders, from, until, 0.99))
	require.Less(t, check.LongestStall(bystanders, from, until), load.CallTimeout)
	for _, op := range bystanders {
		require.Equal(t, history.OK, op.Outcome, "the flood held up another connection: %v", op)
	}
}

// Sessions that may use any node outlive the loss of a minority, and a planned restart of all.
func TestSessionsSurviveFailoversAndRollingRestarts(t *testing.T) {
	s := start(t, trial.Config{Direct: true, Flags: frequentCheckpoints})
	s.Load.Registers(pause)
	for range sized(50, 1000) {
		c, err := load.Dial(s.Load.Recorder, s.Endpoints()...)
		s.must(err)
		s.t.Cleanup(c.Close)
		s.session(c, sessionTTL)
	}
	s.deal(1, "rolling-restart")
	survivors, from := s.Voters, s.Load.Now()
	for range 2 {
		leader, _ := s.roles()
		s.Kill(leader)
		survivors = cluster.Except(survivors, leader)
		time.Sleep(sessionTTL + time.Second)
	}
	for _, op := range s.Load.Ops() {
		if op.Writes() && op.Call > from && slices.Contains(cluster.Endpoints(survivors), op.Node) {
			require.Equal(t, history.OK, op.Outcome, "a failover was more than a delay: %v", op)
		}
	}
	require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
}
