// Package testserver stands in for the package of that name in k8s.io/apiserver. Where that one
// embeds etcd, this one starts five processes of the server named by TIDEWATER_BIN.
package testserver

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"k8s.io/apiserver/pkg/storage/etcd3/testserver/cluster"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
)

// NewTestConfig returns settings for RunEtcd, which reads only the progress interval.
func NewTestConfig(testing.TB) *embed.Config {
	return &embed.Config{}
}

// RunEtcd starts a cluster that ends with the test, and returns a client of one node: a follower,
// or with KILL_LEADER set, the leader until that is killed in the middle of the test.
//
// The tests were written for a single server. Some expect a watch with no start revision to begin
// after a write that has just returned, which on any replicated store holds only within one node.
func RunEtcd(t testing.TB, config *embed.Config) *kubernetes.Client {
	t.Helper()
	var flags []string
	if config != nil && config.WatchProgressNotifyInterval != 0 {
		flags = append(flags, "--watch-progress-notify-interval="+config.WatchProgressNotifyInterval.String())
	}
	nodes := cluster.StartT(t, cluster.Config{Size: 5, Flags: flags})
	leader, err := nodes.Leader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	follower := cluster.Except(nodes.Nodes(), leader)[0]
	settings := clientv3.Config{Endpoints: []string{follower.ClientURL}, Logger: zap.NewNop()}
	kill := &leaderKill{t: t, leader: leader, survivor: follower}
	if os.Getenv("KILL_LEADER") != "" {
		settings.Endpoints = []string{leader.ClientURL}
		settings.DialOptions = []grpc.DialOption{grpc.WithChainUnaryInterceptor(kill.intercept)}
	}
	client, err := kubernetes.New(settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	kill.client = client.Client

	// The tests count calls through these recorders.
	lists := storagetesting.NewKubernetesRecorder(client.Kubernetes)
	client.KV, client.Kubernetes = storagetesting.NewKVRecorder(client.KV, lists), lists
	return client
}

// leaderKill kills the client's node, the leader, before a test's second write. The test has data
// by then, and often watches, which have to resume on another node.
//
// No call is in flight at that moment: no store can say what became of such a write, and the tests
// take any error for a failure.
type leaderKill struct {
	t                testing.TB
	client           *clientv3.Client
	leader, survivor *cluster.Node

	writes   atomic.Int32
	inFlight sync.RWMutex
}

func (k *leaderKill) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	isWrite := strings.HasSuffix(method, "/Txn") || strings.HasSuffix(method, "/Put")
	if isWrite && k.writes.Add(1) == 2 {
		if err := k.strike(); err != nil {
			return err
		}
	}
	k.inFlight.RLock()
	defer k.inFlight.RUnlock()
	return invoke(ctx, method, request, reply, conn, options...)
}

func (k *leaderKill) strike() error {
	k.inFlight.Lock()
	defer k.inFlight.Unlock()
	k.leader.Kill()
	k.t.Log("killed the leader")
	k.client.SetEndpoints(k.survivor.ClientURL)
	return k.survivor.WaitReady(k.t.Context())
}
