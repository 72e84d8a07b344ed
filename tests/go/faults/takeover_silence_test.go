package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

// Offering the call's withdrawal to each silent voter would outlast the deadline of the survivor's stop.
func TestTakeoverFromASilentSiteWhileALockCallWaits(t *testing.T) {
	s := openSite(t, 5)
	survivors, lost := s.nodes[:1], s.nodes[1:]
	client, err := survivors[0].Client()
	s.must(err)
	defer client.Close()
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	for range 2 {
		lease, err := client.Grant(s.ctx, 600)
		s.must(err)
		go func() { _, _ = locks.Lock(s.ctx, &v3lockpb.LockRequest{Name: []byte("line"), Lease: int64(lease.ID)}) }()
	}
	s.insist(survivors[0], func(ctx context.Context, client *clientv3.Client) error {
		line, err := client.Get(ctx, "line/", clientv3.WithPrefix())
		if err == nil && line.Count < 2 {
			return errors.New("no call waits yet")
		}
		return err
	})
	for _, node := range lost {
		node.Pause()
	}

	_, err = s.takeOver(survivors)
	require.NoError(t, err, survivors[0].LogTail())
	s.serve(survivors...)
}

func TestPausedSiteServesNothingWhenItResumesAfterATakeover(t *testing.T) {
	// With this timeout the site still believes in its leader when it resumes.
	s := openSite(t, 3, func(node *cluster.Node) { node.SetFlag("--election-timeout", "2000") })
	s.write(s.nodes[0], "before", 1)
	s.serve(s.nodes...)
	leader, err := s.Leader(s.ctx)
	s.must(err)
	survivors := cluster.Except(s.nodes, leader)[:1]
	lost := cluster.Except(s.nodes, survivors...)
	for _, node := range lost {
		node.Pause()
	}
	_, err = s.takeOver(survivors)
	s.must(err)
	s.write(survivors[0], "after", 1)

	distant := cluster.Link{Delay: 20 * time.Millisecond}
	s.SetLinks(lost, survivors, distant)
	s.SetLinks(survivors, lost, distant)
	for _, node := range lost {
		node.Resume()
	}
	s.stops(leader)
}
