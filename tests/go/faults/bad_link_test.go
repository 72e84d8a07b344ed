package faults

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// lose does to one direction what the loss of 35% of its packets does to TCP: it stalls for 200 ms,
// and twice as long each time that the packet is lost again. The stalls stay under an election timeout.
func (s scene) lose(ctx context.Context, from, to *cluster.Node) {
	defer s.SetLink(from, to, cluster.Link{})
	random := rand.New(rand.NewPCG(*seed, uint64(to.Index)))
	for load.Sleep(ctx, 30*time.Millisecond) {
		stall := 200 * time.Millisecond
		if random.Float64() < 0.35 {
			stall *= 3
		}
		s.SetLink(from, to, cluster.Link{Cut: true})
		load.Sleep(ctx, stall+stall/4)
		s.SetLink(from, to, cluster.Link{})
	}
}

// P8: a leader whose messages all arrive, but late, must not keep a healthy majority waiting.
func TestLeaderWithABadLinkGivesWay(t *testing.T) {
	for _, fault := range []string{"delay", "loss"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Voters: 3, PlainDisks: true})
			leader, followers := s.roles()
			s.Load.Registers(pause)
			for _, node := range followers {
				s.session(s.On(node), sessionTTL)
			}
			ctx, heal := context.WithCancel(s.ctx)
			defer heal()
			from := s.Load.Now()
			for _, node := range followers {
				if fault == "delay" {
					s.SetLink(leader, node, cluster.Link{Delay: 850 * time.Millisecond})
				} else {
					go s.lose(ctx, leader, node)
				}
			}
			aFollowerLeads := func() bool {
				first, _ := followers[0].Metric("etcd_server_is_leader")
				second, _ := followers[1].Metric("etcd_server_is_leader")
				return first+second > 0
			}
			s.await(4*time.Second+maxStall(), "the leader to give way", aFollowerLeads)
			t.Logf("it gave way within %v", s.Load.Now()-from)
			time.Sleep(sized(4*time.Second, time.Minute))
			require.True(t, aFollowerLeads(), "leadership came back")
			s.must(s.AwaitCommit(followers...))
			require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
		})
	}
}

// A node with a bad link may lose touch at any moment, too late for its sessions to move. So it ends
// their streams while it still can, each just after an answer. A client with no other node loses nothing.
func TestNodeWithABadLinkSendsItsSessionsAway(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, followers := s.roles()
	client := s.On(followers[0])
	s.session(client, sessionTTL)
	lease := s.insist(func() history.Op { return client.Grant(s.ctx, sessionTTL) }).Lease
	for _, node := range []*cluster.Node{leader, followers[1]} {
		s.SetLink(followers[0], node, cluster.Link{Delay: 400 * time.Millisecond})
	}
	ctx, cancel := context.WithTimeout(s.ctx, trial.Patience)
	defer cancel()
	// The second client repeats its renewal while it waits, and so always has one unanswered.
	for _, ahead := range []int{0, 1} {
		stream, err := pb.NewLeaseClient(client.Etcd.ActiveConnection()).LeaseKeepAlive(ctx)
		for sent := 0; err == nil; sent++ {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv tells why it failed.
			if sent < ahead {
				time.Sleep(200 * time.Millisecond)
			} else {
				_, err = stream.Recv()
			}
		}
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "this node or its network is slow")
	}
	time.Sleep(sessionTTL + time.Second)
	require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
}

// Such a node starts only a few clients a second. It refuses calls that wait in its line, so that etcd's
// client makes them on its next endpoint. Clients that know no other get through by repeating them.
func TestNodeWithABadLinkKeepsNoCallWaiting(t *testing.T) {
	t.Parallel()
	const clients = 160
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	_, followers := s.roles()
	node := followers[0]
	s.narrow(node)
	var refusals atomic.Int64
	for end := time.Now().Add(trial.Patience); refusals.Load() == 0; {
		require.True(t, time.Now().Before(end), "every call waited out the line")
		// A link that has only ever been timed with the delay takes it for distance.
		s.Delay(0, node)
		time.Sleep(time.Second)
		s.Delay(200*time.Millisecond, node)
		s.must(each(clients, clients, func(i int) error {
			c, err := load.DialOnce(s.Load.Recorder, node.ClientURL)
			if err != nil {
				return err
			}
			defer c.Close()
			c.Timeout = trial.Patience
			ctx, cancel := context.WithTimeout(s.ctx, trial.Patience)
			defer cancel()
			_, err = load.Insist(ctx, func() history.Op {
				put := c.Put(ctx, s.Load.Key("waiting/%d", i), 0, 0)
				if put.Outcome == history.Refused && time.Duration(put.Return-put.Call) >= time.Second {
					refusals.Add(1)
				}
				return put
			})
			return err
		}))
	}
}

// Where no voter is better placed, an election would only add a pause.
func TestLeaderStaysWhenEveryLinkIsSlow(t *testing.T) {
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	s.populate()
	term := s.Term()
	s.Delay(150*time.Millisecond, s.Voters...)
	time.Sleep(sized(6*time.Second, time.Minute))
	s.Heal() // Over such links, asking for the term takes too long.
	s.must(s.AwaitCommit(s.Voters...))
	require.Equal(t, term, s.Term(), "slow links caused an election")
}
