package front

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
)

func (r *rig) session(client *clientv3.Client, lease int64) *concurrency.Session {
	session, err := concurrency.NewSession(client, concurrency.WithLease(clientv3.LeaseID(lease)))
	r.must(err)
	return session
}

// readAhead is the read by which a waiter of etcd's recipes with this token looks for its predecessor.
func (r *rig) readAhead(client *clientv3.Client, prefix string, token int64) error {
	_, err := client.Get(r.ctx, prefix, append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(token-1))...)
	return err
}

func TestOnlyARecipesWaiterThatStillHasItsKeyWins(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	outcome := func(lapses bool, wait func(*concurrency.Session) error) error {
		leader, waiter := r.session(client, r.grant(client)), r.session(client, r.grant(client))
		defer waiter.Close()
		r.campaign(r.first, int64(leader.Lease()), "leader")
		done := make(chan error, 1)
		go func() { done <- wait(waiter) }()
		r.awaitLine(client, 2)
		if lapses {
			r.must(waiter.Close())
		}
		r.must(leader.Close())
		return <-done
	}
	campaign := func(s *concurrency.Session) error { return concurrency.NewElection(s, "line").Campaign(r.ctx, "up") }
	nameless := func(s *concurrency.Session) error { return concurrency.NewElection(s, "line").Campaign(r.ctx, "") }
	lock := func(s *concurrency.Session) error { return concurrency.NewMutex(s, "line").Lock(r.ctx) }

	require.NoError(t, outcome(false, campaign))
	require.ErrorContains(t, outcome(true, campaign), "session is expired")
	require.NoError(t, outcome(false, nameless))
	require.ErrorContains(t, outcome(true, nameless), "session is expired")
	require.NoError(t, outcome(false, lock))
	require.ErrorIs(t, outcome(true, lock), concurrency.ErrSessionExpired)
}

func TestLapsedCandidateWithAnEmptyValueDoesNotWinAfterARestart(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	session := r.session(client, r.grant(client))
	election := concurrency.NewElection(session, "line")
	r.must(errors.Join(election.Campaign(r.ctx, ""), session.Close()))
	r.must(errors.Join(r.first.Stop(r.ctx), r.first.Start(), r.first.WaitReady(r.ctx)))
	require.ErrorContains(t, r.readAhead(r.client(r.first), "line/", election.Rev()), "session is expired")
}

func TestLapsedMutexIsSparedBesideACampaignWithAnEmptyValue(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	session := r.session(client, r.grant(client))
	mutex := concurrency.NewMutex(session, "line")
	r.must(errors.Join(mutex.Lock(r.ctx), concurrency.NewElection(session, "elsewhere").Campaign(r.ctx, ""), session.Close()))
	require.NoError(t, r.readAhead(client, "line/", mutex.Header().Revision))
}

func TestOnlyALapsedMutexIsSparedAfterACheckpoint(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: []string{"--snapshot-count=20"}})
	client := r.client(r.first)
	session := r.session(client, r.grant(client))
	election, mutex := concurrency.NewElection(session, "elsewhere"), concurrency.NewMutex(session, "line")
	r.must(errors.Join(election.Campaign(r.ctx, ""), mutex.Lock(r.ctx), session.Close()))
	for range 200 {
		r.put(client, "other", "")
	}
	r.must(errors.Join(r.first.Stop(r.ctx), r.first.Start(), r.first.WaitReady(r.ctx)))
	client = r.client(r.first)
	require.ErrorContains(t, r.readAhead(client, "elsewhere/", election.Rev()), "session is expired")
	require.NoError(t, r.readAhead(client, "line/", mutex.Header().Revision))
}

func TestLapsedCandidateWithAVeryLongValueDoesNotWin(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: []string{"--max-request-bytes=8000000"}})
	client := r.client(r.first)
	lease := r.grant(client)
	put, err := pb.NewKVClient(r.connect(r.first)).Put(r.ctx, &pb.PutRequest{Key: []byte(keyOf(lease)), Value: make([]byte, 5<<20), Lease: lease})
	r.must(err)
	require.NoError(t, r.readAhead(client, "line/", put.Header.Revision))
	_, err = client.Revoke(r.ctx, clientv3.LeaseID(lease))
	r.must(err)
	require.ErrorContains(t, r.readAhead(client, "line/", put.Header.Revision), "session is expired")
}

func TestReadThatOnlyLooksLikeAWaitersIsAnswered(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	elsewhere := r.put(client, "elsewhere", "value")
	job, err := client.Put(r.ctx, "jobs/first", "value", clientv3.WithLease(clientv3.LeaseID(r.grant(client))))
	r.must(err)
	_, err = client.Delete(r.ctx, "jobs/first")
	r.must(err)
	require.NoError(t, r.readAhead(client, "jobs/", elsewhere))
	require.NoError(t, r.readAhead(client, "jobs/", job.Header.Revision))
}

func TestLapsedCandidateDoesNotWinOnceItsTokenIsCompacted(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lease := r.grant(client)
	token := r.campaign(r.first, lease, "up").Rev
	_, err := client.Revoke(r.ctx, clientv3.LeaseID(lease))
	r.must(err)
	_, err = client.Compact(r.ctx, r.put(client, "data/plain", "value"))
	r.must(err)
	require.ErrorIs(t, r.readAhead(client, "line/", token), rpctypes.ErrCompacted)
	require.NoError(t, r.readAhead(client, "data/", token))
}
