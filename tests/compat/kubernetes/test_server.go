// Package testserver stands in for the package of that name in k8s.io/apiserver. Where that one
// embeds etcd, this one starts five processes of the server named by TIDEWATER_BIN.
package testserver

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"k8s.io/apiserver/pkg/storage/etcd3/testserver/cluster"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
)

// NewTestConfig returns settings for RunEtcd, which reads only the progress interval.
func NewTestConfig(testing.TB) *embed.Config {
	return &embed.Config{}
}

// RunEtcd starts a cluster that ends with the test, and returns a client of one follower.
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
	client, err := kubernetes.New(clientv3.Config{Endpoints: []string{follower.ClientURL}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })

	// The tests count calls through these recorders.
	lists := storagetesting.NewKubernetesRecorder(client.Kubernetes)
	client.KV, client.Kubernetes = storagetesting.NewKVRecorder(client.KV, lists), lists
	return client
}
