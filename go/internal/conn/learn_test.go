package conn

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestOnlySafeAddressesAreLearnt(t *testing.T) {
	peer := []string{"https://peer.example:2380"}
	replicas, members := reachable([]*pb.Member{
		{PeerURLs: peer, ClientURLs: []string{"https://a.example:2379", "http://a.example:2381", "https://localhost:2379"}},
		{PeerURLs: peer, ClientURLs: []string{"https://0.0.0.0:2379", "unix://socket"}},
		{PeerURLs: peer, ClientURLs: []string{"https://learner.example:2379"}, IsLearner: true},
		{ClientURLs: []string{"https://replica.example:2379"}, IsLearner: true},
	}, true, false)
	require.Equal(t, []string{"replica.example:2379"}, replicas)
	require.Equal(t, []string{"a.example:2379"}, members)
}

func TestLearntNodesAreFallbacks(t *testing.T) {
	n := newNodes([]string{"slow", "given", "left"})
	n.learn([]string{"replica", "given"}, []string{"member"})
	n.noteTried("slow")
	n.tryLast("left")
	require.Equal(t, []string{"given", "slow", "replica", "left", "member"}, n.inOrder())
}
