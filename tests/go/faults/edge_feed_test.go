package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// fedEdge is an edge with its one voter, and a client of each.
type fedEdge struct {
	*testing.T
	ctx             context.Context
	cluster         *cluster.Cluster
	edge            *cluster.Node
	direct, through *clientv3.Client
}

func startFedEdge(t *testing.T, flags ...string) fedEdge {
	t.Parallel()
	ctx, cancel := trial.Deadline()
	t.Cleanup(cancel)
	c := cluster.StartT(t, cluster.Config{Size: 1, Direct: true, Dir: keptDir(t)})
	direct := cluster.DialT(t, c.Endpoints()...)
	edge := c.StartEdgeT(t, c.Nodes(), flags...)
	return fedEdge{t, ctx, c, edge, direct, cluster.DialT(t, edge.ClientURL)}
}

func (f fedEdge) put(key, value string, options ...clientv3.OpOption) int64 {
	f.Helper()
	reply, err := f.direct.Put(f.ctx, key, value, options...)
	require.NoError(f, err)
	return reply.Header.Revision
}

func (f fedEdge) heldKeys() int {
	f.Helper()
	keys, err := f.edge.Metric("tidewater_edge_keys")
	require.NoError(f, err)
	return int(keys)
}

func TestEdgeFollowsItsClientsOwnKeysAndNotTheirNeighbours(t *testing.T) {
	const own = 40
	f := startFedEdge(t)
	var watches []clientv3.WatchChan
	for i := range own {
		key := fmt.Sprint("/status/own", i)
		f.put(key, "up")
		f.put(fmt.Sprint("/status/other", i), "up")
		found, err := f.through.Get(f.ctx, key)
		require.NoError(t, err)
		watches = append(watches, f.through.Watch(f.ctx, key, clientv3.WithRev(found.Header.Revision+1), clientv3.WithPrevKV()))
	}
	require.Equal(t, own, f.heldKeys())

	_, err := f.direct.Delete(f.ctx, "/status/", clientv3.WithPrefix())
	require.NoError(t, err)
	for _, watch := range watches {
		reply := <-watch
		require.Len(t, reply.Events, 1)
		require.Equal(t, clientv3.EventTypeDelete, reply.Events[0].Type)
		require.Equal(t, "up", string(reply.Events[0].PrevKv.Value))
	}
}

// The read is the one with which a candidate of etcd's Election looks for whoever is ahead of it.
func TestEdgeThatAnswersWaitersItselfLetsNoLapsedCandidateWin(t *testing.T) {
	f := startFedEdge(t)
	stand := func() (clientv3.LeaseID, int64) {
		grant, err := f.direct.Grant(f.ctx, 600)
		require.NoError(t, err)
		return grant.ID, f.put(fmt.Sprintf("/election/a/%x", grant.ID), "me", clientv3.WithLease(grant.ID))
	}
	look := func(token int64) (*clientv3.GetResponse, error) {
		return f.through.Get(f.ctx, "/election/a/", append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(token-1))...)
	}
	first, firstToken := stand()
	second, token := stand()
	require.Eventually(t, func() bool {
		ahead, err := look(token)
		return err == nil && len(ahead.Kvs) == 1 && ahead.Kvs[0].CreateRevision == firstToken && f.heldKeys() == 2
	}, trial.Patience, time.Millisecond)

	_, err := f.direct.Revoke(f.ctx, first)
	require.NoError(t, err)
	ahead, err := look(token)
	require.NoError(t, err)
	require.Empty(t, ahead.Kvs)

	_, err = f.direct.Revoke(f.ctx, second)
	require.NoError(t, err)
	_, err = look(token)
	require.ErrorContains(t, err, "session is expired")
}

// The edge has room to pass on one such reply at a time.
func TestStoppedReaderOnAnEdgeMakesWayForOtherLongReplies(t *testing.T) {
	const keys = 12
	f := startFedEdge(t, fmt.Sprint("--edge-memory-bytes=", 8<<20))
	for i := range keys {
		f.put(fmt.Sprint("big/", i), strings.Repeat("x", 1<<20))
	}
	stopped, err := grpc.NewClient(strings.TrimPrefix(f.edge.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
	require.NoError(t, err)
	defer stopped.Close()
	unread, err := stopped.NewStream(f.ctx, &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
	require.NoError(t, err)
	require.NoError(t, unread.SendMsg(&pb.RangeRequest{Key: []byte("big/"), RangeEnd: []byte("big0")}))
	_, err = unread.Header()
	require.NoError(t, err)

	list, err := f.through.Get(f.ctx, "big/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Len(t, list.Kvs, keys)
}
