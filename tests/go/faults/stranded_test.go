package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// A leader dies with an entry that one follower holds. That follower reaches only a voter that has
// rebooted, and which therefore votes for no log without the entry.
func TestMajorityCommitsBesideAnUnelectableFollower(t *testing.T) {
	strandAnEntry(t, 0, cluster.Link{})
}

func TestMajorityCommitsBesideAnUnelectableFollowerThatLosesLargePackets(t *testing.T) {
	strandAnEntry(t, 100_000, cluster.Link{LargestPacket: 1400})
}

func strandAnEntry(t *testing.T, valueBytes int, fromHolder cluster.Link) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 5})
	leader, followers := s.roles()
	holder, rebooted, others := followers[0], followers[1], followers[2:]
	s.Kill(rebooted)
	s.must(rebooted.DeleteRestartNote())
	s.must(s.AwaitCommit(holder))

	s.Partition([]*cluster.Node{leader, holder}, others)
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	stranded := s.On(holder).Put(ctx, s.Load.Key("stranded"), valueBytes, 0)
	require.NotEqual(t, history.OK, stranded.Outcome, "two of five voters committed")
	s.Kill(leader)
	s.SetLink(holder, rebooted, fromHolder)

	s.must(rebooted.Start())
	s.must(s.AwaitCommit(others...))
	s.must(s.Mend())
}
