package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// Two followers feed the replicas. Each round takes the leader and a fifth of
// the replicas, so that others are left without a source and move while they serve.
func TestReplicasKeepThePromisesWhileTheirSourcesChange(t *testing.T) {
	s := start(t, trial.Config{Voters: 3, Replicas: sized(10, 30), PlainDisks: true})
	s.Load.Mix(2*pause, sized(10, 100))
	for round := range sized(1, 10) {
		time.Sleep(3 * time.Second)
		leader, _ := s.roles()
		dead := []*cluster.Node{leader}
		for i := round % 5; i < len(s.Replicas); i += 5 {
			dead = append(dead, s.Replicas[i])
		}
		s.Kill(dead...)
		for _, replica := range s.Replicas {
			if !slices.Contains(dead, replica) {
				s.must(s.AwaitCommit(replica))
			}
		}
		time.Sleep(3 * time.Second)
		s.must(s.Mend())
	}
}

// The usual refusal is held, and has a random hint. A few of those in a row would outlast a session.
func TestReplicaThatIsBehindTellsSessionsToMoveAtOnce(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 1, Replicas: 1, PlainDisks: true})
	replica := s.Replicas[0]
	conn, err := grpc.NewClient(cluster.Address(replica.ClientURL), grpc.WithTransportCredentials(insecure.NewCredentials()))
	s.must(err)
	defer conn.Close()
	leases := pb.NewLeaseClient(conn)
	renewals, err := leases.LeaseKeepAlive(s.ctx)
	s.must(err)
	s.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	_, err = renewals.Recv()
	s.must(err)

	s.SetLinks(s.Voters, s.Replicas, cluster.Link{BytesPerSecond: 100_000})
	for range 3 {
		_, err = s.On(s.Voters[0]).Etcd.Put(s.ctx, bulkKey(0), strings.Repeat("x", 1<<20))
		s.must(err)
	}
	_, err = renewals.Recv()
	require.ErrorContains(t, err, "lost touch")
	renewals, err = leases.LeaseKeepAlive(s.ctx)
	s.must(err)
	_, err = renewals.Recv()
	require.ErrorContains(t, err, "there is no connection available")
	// A client that waited for its greeting takes this hint as a reason to choose another node.
	require.Equal(t, []string{"1000"}, renewals.Trailer().Get("grpc-retry-pushback-ms"))
	s.must(s.Mend())
}

// These clients know only one node, so those that it sends away come back to it.
func TestStockClientsThatAreSentElsewhereLoseNothing(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Direct: true, Voters: 3, PlainDisks: true})
	crowded, key := s.Voters[0], bulkKey(0)
	var sessions []*concurrency.Session
	var watches []clientv3.WatchChan
	for range 40 {
		client, err := crowded.Client()
		s.must(err)
		t.Cleanup(func() { client.Close() })
		session, err := concurrency.NewSession(client, concurrency.WithTTL(int(sessionTTL.Seconds())))
		s.must(err)
		watch := client.Watch(s.ctx, key, clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)
		sessions, watches = append(sessions, session), append(watches, watch)
	}
	var written []int64
	write := func() {
		put, err := s.On(s.Voters[1]).Etcd.Put(s.ctx, key, "v")
		s.must(err)
		written = append(written, put.Header.Revision)
	}
	s.await(2*trial.Patience, "a session to be sent away", func() bool {
		write()
		return strings.Contains(crowded.LogTail(), "asked clients to use other nodes")
	})
	// A session that was not taken up again would end in this time.
	for end := time.Now().Add(sessionTTL + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		write()
	}
	for i, watch := range watches {
		var seen []int64
		for len(seen) < len(written) {
			response, open := <-watch
			require.True(t, open && response.Err() == nil, "a watch ended: %v", response.Err())
			for _, event := range response.Events {
				seen = append(seen, event.Kv.ModRevision)
			}
		}
		require.Equal(t, written, seen)
		require.NoError(t, sessions[i].Ctx().Err(), "a session was lost")
	}
}
