package faults

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// A holder may count on the longest TTL that it was told, whatever comes later.
func TestLengthenedLeaseOutlastsAShorterRenewalAndAFailover(t *testing.T) {
	t.Parallel()
	const ttl = 4 * time.Second
	s := start(t, trial.Config{Voters: 3, Replicas: 1, PlainDisks: true})
	slow := s.Replicas[0]
	// On one core a node has one shard, which then sees all of its renewals.
	s.must(slow.Confine())
	s.Kill(slow)
	s.must(s.Mend())
	leader, followers := s.roles()
	tell := func(via *cluster.Node, lease int64) time.Duration {
		reply, err := s.On(via).Etcd.KeepAliveOnce(s.ctx, clientv3.LeaseID(lease))
		s.must(err)
		return time.Duration(reply.TTL) * time.Second
	}
	lease := s.insist(func() history.Op { return s.On(leader).Grant(s.ctx, ttl) }).Lease
	require.Equal(t, ttl, tell(slow, lease), "a calm node lengthened a lease")

	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{Delay: 800 * time.Millisecond})
	var sent time.Time
	s.await(trial.Patience, "three TTLs in an answer", func() bool {
		sent = time.Now()
		return tell(slow, lease) == 3*ttl
	})
	require.Equal(t, ttl, tell(followers[0], lease), "one node's strain lengthened another's leases")
	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{})
	s.Kill(leader)

	s.await(3*ttl+longestLife, "the abandoned lease to go", func() bool {
		return s.On(followers[0]).Inspect(s.ctx, lease).Outcome == history.NoLease
	})
	require.Greater(t, time.Since(sent), 3*ttl)
	lease = s.insist(func() history.Op { return s.On(slow).Grant(s.ctx, ttl) }).Lease
	require.Equal(t, ttl, tell(slow, lease), "the lengthening outlasted the strain")
}

// The reprieve and the grace are part of the state, so a refilled node and an archive must agree on them.
func TestReprieveOfALeaseOutlastsAFailoverAndReplaysFromAnArchive(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Replicas: 1, PlainDisks: true})
	slow := s.Replicas[0]
	s.narrow(slow)
	leader, followers := s.roles()
	calm, archive := s.On(followers[0]), filepath.Join(t.TempDir(), "archive")
	s.must(os.MkdirAll(filepath.Join(archive, "log"), 0o700))
	upload := func() {
		tidewater(t, "backup", "--to", archive, "--endpoints="+strings.Join(cluster.Endpoints(followers), ","))
	}
	upload()

	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{Delay: 800 * time.Millisecond})
	other := s.abandon(followers[0]).Lease
	s.await(trial.Patience, "strain", func() bool {
		reply, err := s.On(slow).Etcd.KeepAliveOnce(s.ctx, clientv3.LeaseID(other))
		return err == nil && time.Duration(reply.TTL)*time.Second > sessionTTL
	})
	straining, relieve := context.WithCancel(s.ctx)
	defer relieve()
	go func() {
		for load.Sleep(straining, pause) {
			_, _ = s.On(slow).Etcd.KeepAliveOnce(straining, clientv3.LeaseID(other)) // Only its delay matters.
		}
	}()

	// One holder renews on time, and then falls silent. The other's lease would end just after its.
	var late int64
	awaitSecondsLeft := func(most int64) {
		s.await(trial.Patience, "the lease clock", func() bool {
			left, err := calm.Etcd.TimeToLive(s.ctx, clientv3.LeaseID(late))
			return err == nil && left.TTL <= most
		})
	}
	s.await(trial.Patience, "a renewal within half of the TTL", func() bool {
		began := time.Now()
		late = s.abandon(followers[0]).Lease
		awaitSecondsLeft(6)
		return calm.Renew(s.ctx, late) == history.OK && time.Since(began) < sessionTTL/2
	})
	granted := time.Now()
	dead := s.abandon(followers[0]).Lease
	awaitSecondsLeft(2)
	reply, err := s.On(slow).Etcd.KeepAliveOnce(s.ctx, clientv3.LeaseID(late))
	s.must(err)
	require.Equal(t, 3*sessionTTL, time.Duration(reply.TTL)*time.Second)
	relieve()
	s.SetLinks(s.Nodes(), []*cluster.Node{slow}, cluster.Link{})

	s.Kill(leader)
	s.must(s.Wipe(leader))
	s.must(s.Mend())
	s.await(3*sessionTTL+longestLife, "the abandoned lease to go", func() bool {
		return s.On(leader).Inspect(s.ctx, dead).Outcome == history.NoLease
	})
	require.Greater(t, time.Since(granted), 3*sessionTTL, "the lease got no reprieve")
	upload()
	tidewater(t, "backup", "verify", archive)
	fulls, err := os.ReadDir(filepath.Join(archive, "full"))
	s.must(err)
	require.Len(t, fulls, 1, "the log was not replayed")
}
