package faults

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// P8: a renewal is applied before writes that reached its node earlier and wait there for credit.
func TestRenewalOvertakesWaitingWrites(t *testing.T) {
	const puts, connections, valueBytes = 3000, 20, 8 << 10
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	_, followers := s.roles()
	node := followers[0]
	s.narrow(node)
	tenant := s.On(node).Etcd
	lease := s.insist(func() history.Op { return s.On(node).Grant(s.ctx, time.Minute) })
	s.Delay(200*time.Millisecond, node)
	defer s.Heal()

	flood, stop := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var ended atomic.Int64
	value := strings.Repeat("v", valueBytes)
	for range connections {
		client, err := node.Client()
		s.must(err)
		defer client.Close()
		for i := range puts / connections {
			writers.Go(func() {
				_, _ = client.Put(flood, bulkKey(i), value) // Only its place in line matters.
				ended.Add(1)
			})
		}
	}
	// The rest have had a trip to the leader and back in which to arrive.
	s.await(trial.Patience, "the first put", func() bool { return ended.Load() > 0 })
	renewal, err := tenant.KeepAliveOnce(s.ctx, clientv3.LeaseID(lease.Lease))
	s.must(err)
	t.Logf("the renewal came at revision %d, when %d puts had ended", renewal.Revision, ended.Load())
	require.Less(t, renewal.Revision, int64(puts*3/4))
	require.Less(t, ended.Load(), int64(puts*3/4))
}
