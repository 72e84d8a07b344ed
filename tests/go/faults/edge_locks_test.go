package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// edgeLine is a lock that is held through a voter, and has one waiter on an edge.
type edgeLine struct {
	*testing.T
	*cluster.Cluster
	ctx            context.Context
	voters         []*cluster.Node
	edge           *cluster.Node
	direct         *clientv3.Client
	holder, waiter clientv3.LeaseID
	giveUp         context.CancelFunc
	outcome        chan error
}

func startEdgeLine(t *testing.T, size int) *edgeLine {
	t.Parallel()
	ctx, cancel := trial.Deadline()
	t.Cleanup(cancel)
	l := &edgeLine{T: t, ctx: ctx, outcome: make(chan error, 1)}
	l.Cluster = cluster.StartT(t, cluster.Config{Size: size, Dir: keptDir(t)})
	l.voters, l.direct = l.Nodes(), cluster.DialT(t, l.Endpoints()...)
	l.edge = l.StartEdgeT(t, l.voters)
	for _, lease := range []*clientv3.LeaseID{&l.holder, &l.waiter} {
		grant, err := l.direct.Grant(ctx, 600)
		require.NoError(t, err)
		*lease = grant.ID
	}
	require.NoError(t, lockAs(ctx, l.direct, l.holder))
	client := cluster.DialT(t, l.edge.ClientURL)
	ctx, l.giveUp = context.WithCancel(ctx)
	go func() { l.outcome <- lockAs(ctx, client, l.waiter) }()
	l.awaitKeys(2)
	// A read through the edge follows the news of the waiter's key.
	require.EqualValues(t, 2, countKeys(ctx, client, "lock/"))
	return l
}

func lockAs(ctx context.Context, via *clientv3.Client, lease clientv3.LeaseID) error {
	request := &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease)}
	_, err := v3lockpb.NewLockClient(via.ActiveConnection()).Lock(ctx, request)
	return err
}

func (l *edgeLine) awaitKeys(count int64) {
	l.Helper()
	require.Eventually(l, func() bool { return countKeys(l.ctx, l.direct, "lock/") == count }, trial.Patience, 10*time.Millisecond)
}

func (l *edgeLine) revoke(lease clientv3.LeaseID) {
	l.Helper()
	_, err := l.direct.Revoke(l.ctx, lease)
	require.NoError(l, err)
}

func TestWaiterOnAnEdgeOutlivesItsSource(t *testing.T) {
	l := startEdgeLine(t, 3)
	source := sourceOf(t, l.voters)
	source.Kill()
	others := cluster.Except(l.voters, source)
	l.direct = cluster.DialT(t, cluster.Endpoints(others)...)
	require.NoError(t, l.edge.WaitReady(l.ctx))
	require.Eventually(t, func() bool {
		last, err := l.direct.Get(l.ctx, "lock/", clientv3.WithLastCreate()...)
		return len(l.outcome) > 0 || err == nil && last.Kvs[0].Version > 1
	}, trial.Patience, 10*time.Millisecond, "the waiter did not take its place again")
	require.Empty(t, l.outcome, "the call ended while the lock was held")
	l.revoke(l.holder)
	require.NoError(t, <-l.outcome)
	l.awaitKeys(1)
}

// The grant stands in the link while the client gives up.
func TestEdgeWithdrawsAGrantThatItCannotDeliver(t *testing.T) {
	l := startEdgeLine(t, 1)
	l.SetLink(l.voters[0], l.edge, cluster.Link{Cut: true})
	l.revoke(l.holder)
	time.Sleep(200 * time.Millisecond) // For the grant to leave its node.
	l.giveUp()
	require.Error(t, <-l.outcome)
	l.awaitKeys(0)
}

// Its client may have given up unheard, won by another call, and released.
func TestResumedWaiterDoesNotTakeAReleasedLockAgain(t *testing.T) {
	l := startEdgeLine(t, 1)
	l.SetLink(l.voters[0], l.edge, cluster.Link{Cut: true})
	l.revoke(l.holder)
	require.NoError(t, lockAs(l.ctx, l.direct, l.waiter))
	_, err := l.direct.Delete(l.ctx, "lock/", clientv3.WithPrefix())
	require.NoError(t, err)
	l.ResetConnections(l.edge)
	l.Heal()
	require.Error(t, <-l.outcome)
	require.Zero(t, countKeys(l.ctx, l.direct, "lock/"))
}

func TestGrantThatWasLostWithItsLinkIsMadeAgain(t *testing.T) {
	l := startEdgeLine(t, 1)
	l.SetLink(l.voters[0], l.edge, cluster.Link{Cut: true})
	l.revoke(l.holder)
	time.Sleep(200 * time.Millisecond) // For the grant to leave its node.
	l.ResetConnections(l.edge)
	l.Heal()
	require.NoError(t, <-l.outcome)
	l.awaitKeys(1)
}
