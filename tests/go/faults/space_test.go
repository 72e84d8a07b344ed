package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// countKeys returns how many keys have the prefix, or -1 if the cluster does not say in time.
func countKeys(ctx context.Context, client *clientv3.Client, prefix string) int64 {
	ctx, cancel := context.WithTimeout(ctx, load.CallTimeout)
	defer cancel()
	reply, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return -1
	}
	return reply.Count
}

// etcd 9992, 16779: past the quota, writes stayed refused until someone defragmented and cleared
// an alarm.
func TestKnown23WritesResumeUnaidedAfterQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes, valueBytes = 8 << 20, 64 << 10
	s := start(t, trial.Config{Voters: 3, Flags: []string{"--quota-backend-bytes=8388608"}})
	c := s.Load.Any()
	lease, _ := s.session(c, sessionTTL)
	var err error
	for puts := 0; err == nil; puts++ {
		require.Less(t, puts, 2*quotaBytes/valueBytes, "the quota is not enforced")
		_, err = c.Etcd.Put(s.ctx, bulkKey(puts), string(make([]byte, valueBytes)))
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Equal(t, history.Refused, c.Put(s.ctx, s.Load.Key("over"), valueBytes, 0).Outcome)

	require.Positive(t, s.count(bulk))
	require.Equal(t, history.OK, c.Renew(s.ctx, lease))
	_, err = c.Etcd.Delete(s.ctx, bulk, clientv3.WithPrefix())
	s.must(err)
	s.insist(func() history.Op { return c.Put(s.ctx, s.Load.Key("under"), valueBytes, 0) })
}

// etcd 8496, 10776: reclaiming disk space needed a defragmentation that stopped the member.
func TestKnown24DiskUseLevelsOffUnderChurn(t *testing.T) {
	const valueBytes, liveKeys, compactions = 16 << 10, 100, 8
	// Compacted history stays on disk for this long, so a shorter phase could not level off.
	const reclaimDelay = 16 * time.Second
	phaseBytes := sized(256<<20, 1<<30)
	s := start(t, trial.Config{Direct: true, Voters: 3, PlainDisks: true, Flags: frequentCheckpoints})
	churn := func() {
		for range compactions {
			s.fill(s.Voters, phaseBytes/compactions/valueBytes, liveKeys, valueBytes)
			s.compact(s.Voters[0])
			time.Sleep(reclaimDelay / compactions)
		}
	}
	s.undisturbed(func() {
		churn()
		early := s.peak(s.Voters, (*cluster.Node).DiskBytes, churn)
		late := s.peak(s.Voters, (*cluster.Node).DiskBytes, churn)
		t.Logf("the fullest disk held %d, then %d MiB", early>>20, late>>20)
		require.Less(t, late-early, int64(phaseBytes/2))
	})
	for _, op := range s.Load.Ops() {
		if op.Kind == history.Get && op.At == 0 {
			require.Equal(t, history.OK, op.Outcome, "a member stopped answering: %v", op)
		}
	}
}
