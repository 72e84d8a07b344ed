package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// etcd 15247, 12528: a stalled leader acknowledged renewals after being replaced, and revoked
// live leases when it woke.
func TestKnown01StalledLeaderEndsNoLeaseEarly(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{})
	s.Load.Leases()
	s.Load.Registers(pause)
	for range sized(1, 5) {
		leader, followers := s.roles()
		s.Note("stall the disk of the leader, %v", leader)
		s.must(s.SetDisk(disk.State{Mode: disk.Stalled}, leader))
		s.await(trial.Patience, "the stalled leader to give way", func() bool {
			successor, _ := s.roles()
			return successor != leader
		})
		s.must(s.AwaitCommit(followers...))
		time.Sleep(4 * time.Second)
		s.must(s.Mend())
		s.deal(1, "depose")
	}
}

// etcd 9888: each election restored every TTL, so an abandoned lease could last for ever.
func TestKnown02AbandonedLeaseExpiresDespiteElections(t *testing.T) {
	t.Parallel()
	ttl := sized(15*time.Second, time.Minute)
	s := start(t, trial.Config{})
	grant := s.insist(func() history.Op { return s.Load.Any().Grant(s.ctx, ttl) })
	s.insist(func() history.Op { return s.Load.Any().Put(s.ctx, s.Load.Key("abandoned"), 0, grant.Lease) })
	for kills := 0; ; kills++ {
		time.Sleep(ttl / 3)
		if s.count(s.Load.Key("abandoned")) == 0 {
			t.Logf("gone within %v, after %d elections", s.Load.Now()-grant.Call, kills)
			return
		}
		require.Less(t, kills, 6, "the lease has had a leader for twice its TTL")
		leader, _ := s.roles()
		s.Kill(leader)
		s.must(s.Mend())
	}
}

// herd is many leases, each with one key, renewed on one stream per node and not recorded.
type herd struct {
	scene
	via    []*cluster.Node
	ttl    time.Duration
	mu     sync.Mutex
	leases []int64
	// stop ends the renewals, and returns an error if a lease was lost.
	stop func() error
}

func (s scene) herd(via []*cluster.Node, every time.Duration) *herd {
	ctx, cancel := context.WithCancel(s.ctx)
	s.t.Cleanup(cancel)
	h := &herd{scene: s, via: via, ttl: sessionTTL}
	var streams errgroup.Group
	for share, node := range via {
		client, err := node.Client()
		s.must(err)
		context.AfterFunc(ctx, func() { client.Close() })
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
		s.must(err)
		go h.send(ctx, stream, share, every)
		streams.Go(func() error {
			for {
				reply, err := stream.Recv()
				if ctx.Err() != nil {
					return nil
				}
				if err != nil || reply.TTL <= 0 {
					return fmt.Errorf("a renewal through %v got %v, %v", node, reply, err)
				}
			}
		})
	}
	h.stop = func() error {
		cancel()
		return streams.Wait()
	}
	return h
}

// send renews one stream's share all at once, again and again. Recv reports a broken stream.
func (h *herd) send(ctx context.Context, stream pb.Lease_LeaseKeepAliveClient, share int, every time.Duration) {
	for load.Sleep(ctx, every) {
		h.mu.Lock()
		leases := h.leases
		h.mu.Unlock()
		for i := share; i < len(leases); i += len(h.via) {
			if stream.Send(&pb.LeaseKeepAliveRequest{ID: leases[i]}) != nil {
				return
			}
		}
	}
}

func (h *herd) grow(by int) {
	h.must(each(by, 128, func(i int) error {
		etcd := h.On(h.via[i%len(h.via)]).Etcd
		grant, err := etcd.Grant(h.ctx, int64(h.ttl.Seconds()))
		if err != nil {
			return err
		}
		h.mu.Lock()
		h.leases = append(h.leases, int64(grant.ID))
		h.mu.Unlock()
		_, err = etcd.Put(h.ctx, fmt.Sprintf("%s%x", bulk, grant.ID), "", clientv3.WithLease(grant.ID))
		return err
	}))
}

// end requires that no lease was lost, and abandons them all.
func (h *herd) end() {
	require.Equal(h.t, len(h.leases), h.count(bulk), "renewed leases were lost")
	h.must(h.stop())
}

// etcd 9360, 12105: a few hundred expiries a second caused time-outs and a long backlog.
func TestKnown03MassExpiryIsPrompt(t *testing.T) {
	s := start(t, trial.Config{Direct: true, PlainDisks: true})
	h := s.herd(s.Voters, sessionTTL/8)
	h.grow(sized(10_000, 40_000))
	s.undisturbed(func() {
		h.end()
		s.await(sessionTTL+sized(10*time.Second, 3*time.Second), "the abandoned keys to go", func() bool { return s.count(bulk) == 0 })
	})
}

// etcd 11886: tens of thousands of leases lapsed although they were being renewed.
func TestKnown04RenewedLeasesSurviveARamp(t *testing.T) {
	s := start(t, trial.Config{Direct: true, PlainDisks: true})
	s.undisturbed(func() {
		h := s.herd(s.Voters, sessionTTL/3)
		for range 10 {
			h.grow(sized(1000, 6000))
			time.Sleep(sessionTTL / 8)
		}
		h.end()
	})
}

// etcd 9911: renewals through followers piled requests and connections onto the leader.
func TestKnown05RenewalsThroughFollowersSpareTheLeader(t *testing.T) {
	const slackBytes, slackFiles = 64 << 20, 20
	s := start(t, trial.Config{Direct: true, PlainDisks: true})
	leader, followers := s.roles()
	s.undisturbed(func() {
		filesBefore, err := leader.OpenFiles()
		s.must(err)
		h := s.herd(followers, 500*time.Millisecond)
		h.grow(sized(5000, 40_000))
		renewing := func() { time.Sleep(sized(5*time.Second, 30*time.Second)) }
		early := s.peak([]*cluster.Node{leader}, (*cluster.Node).ResidentBytes, renewing)
		late := s.peak([]*cluster.Node{leader}, (*cluster.Node).ResidentBytes, renewing)
		files, err := leader.OpenFiles()
		s.must(err)
		t.Logf("the leader held %d then %d MiB, and %d then %d files", early>>20, late>>20, filesBefore, files)
		require.Less(t, late, early+slackBytes)
		require.Less(t, files, filesBefore+slackFiles)
		h.end()
	})
}
