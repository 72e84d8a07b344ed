// Package compat runs programs that people use with etcd, unmodified, against five nodes, and
// kills the leader under each. The Go client and etcdctl need only Go. The rest are behind the
// build tag "thirdparty", and tests/compat/run installs them.
package compat

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

const (
	patience = 90 * time.Second
	poll     = 100 * time.Millisecond
)

// rig is a cluster under one test.
type rig struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

func newRig(t *testing.T) *rig { return newRigOf(t, 5) }

func newRigOf(t *testing.T, size int) *rig { return newRigFor(t, size, 2*patience) }

func newRigFor(t *testing.T, size int, longest time.Duration) *rig {
	t.Parallel()
	nodes := cluster.StartT(t, cluster.Config{Size: size})
	ctx, cancel := context.WithTimeout(t.Context(), longest)
	t.Cleanup(cancel)
	return &rig{nodes, t, ctx}
}

func (r *rig) dial(endpoints ...string) *clientv3.Client { return cluster.DialT(r.t, endpoints...) }

func (r *rig) leaderAndFollowers() (*cluster.Node, []*cluster.Node) {
	leader, err := r.Leader(r.ctx)
	require.NoError(r.t, err)
	return leader, cluster.Except(r.Nodes(), leader)
}

// killLeader returns the other nodes once they serve again.
func (r *rig) killLeader() []*cluster.Node {
	leader, followers := r.leaderAndFollowers()
	leader.Kill()
	for _, node := range followers {
		require.NoError(r.t, node.WaitReady(r.ctx))
	}
	return followers
}

func address(url string) string {
	return strings.TrimPrefix(url, "http://")
}

// historyLength puts of 500 bytes, at revisions 2 and up, make about 5 MB to catch up on.
const historyLength = 10_000

// cuts says after how many bytes from the server each connection is dropped. The first falls
// between a watch's creation and its first events, and the others between batches.
var cuts = []int64{2_000, 1_200_000, 1_600_000}

// brokenCatchUp writes history under "history/" and returns an endpoint that loses its first
// connections. Each new one reaches another node, and the first cut also kills the leader.
func (r *rig) brokenCatchUp() string {
	const writers = 50
	client := r.dial(r.Endpoints()...)
	var filling sync.WaitGroup
	for writer := range writers {
		filling.Go(func() {
			for range historyLength / writers {
				if _, err := client.Put(r.ctx, fmt.Sprint("history/", writer), strings.Repeat("x", 500)); err != nil {
					r.t.Error(err)
					return
				}
			}
		})
	}
	filling.Wait()
	require.NoError(r.t, r.WaitReady(r.ctx))

	leader, followers := r.leaderAndFollowers()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.t, err)
	accepted := make(chan int, 1)
	r.t.Cleanup(func() {
		listener.Close()
		if count := <-accepted; count <= len(cuts) {
			r.t.Errorf("the client connected only %d times, so not every cut was tried", count)
		}
	})
	go func() {
		for count := 0; ; count++ {
			conn, err := listener.Accept()
			if err != nil {
				accepted <- count
				return
			}
			go func() {
				if count == 0 {
					relay(conn, leader, cuts[0])
					leader.Kill()
				} else {
					relay(conn, followers[count%len(followers)], append(cuts, 1<<62)[min(count, len(cuts))])
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

// relay joins conn to node until the node has sent limit bytes or either side hangs up.
func relay(conn net.Conn, node *cluster.Node, limit int64) {
	defer conn.Close()
	server, err := net.Dial("tcp", address(node.ClientURL))
	if err != nil {
		return
	}
	defer server.Close()
	go func() { _, _ = io.Copy(server, conn) }()
	_, _ = io.CopyN(conn, server, limit)
}
