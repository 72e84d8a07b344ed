package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// sourceOf returns the voter that says it feeds the only edge.
func sourceOf(t *testing.T, voters []*cluster.Node) (source *cluster.Node) {
	t.Helper()
	require.Eventually(t, func() bool {
		for _, source = range voters {
			if edges, err := source.Metric("tidewater_edges"); err == nil && edges > 0 {
				return true
			}
		}
		return false
	}, trial.Patience, 20*time.Millisecond, "no voter feeds an edge")
	return source
}

// The recorded check, while edges and their sources are killed, paused, cut off and starved.
func TestEdgesKeepThePromises(t *testing.T) {
	const short, long = time.Second, 4 * time.Second
	type fault func(s scene, edge, source *cluster.Node) time.Duration
	parts := map[string][]fault{
		"edge": {
			func(s scene, edge, _ *cluster.Node) time.Duration { s.Kill(edge); return short },
			func(s scene, edge, _ *cluster.Node) time.Duration {
				s.Note("pause %v", edge)
				edge.Pause()
				return long
			},
			func(s scene, edge, _ *cluster.Node) time.Duration {
				s.Note("isolate %v", edge)
				s.Isolate(edge)
				return long
			},
			func(s scene, edge, _ *cluster.Node) time.Duration {
				s.Note("starve %v", edge)
				s.SetLinks(s.Voters, []*cluster.Node{edge}, cluster.Link{BytesPerSecond: 5_000})
				return long
			},
		},
		"source": {
			func(s scene, edge, source *cluster.Node) time.Duration {
				s.Kill(source)
				s.must(s.AwaitCommit(edge))
				return short
			},
			func(s scene, edge, source *cluster.Node) time.Duration {
				s.Note("pause %v", source)
				source.Pause()
				s.must(s.AwaitCommit(edge))
				return short
			},
			func(s scene, edge, source *cluster.Node) time.Duration {
				s.Note("cut %v off from the voters", source)
				s.Partition([]*cluster.Node{source}, cluster.Except(s.Voters, source))
				s.must(s.AwaitCommit(edge))
				return short
			},
			func(s scene, edge, _ *cluster.Node) time.Duration {
				for range 5 {
					s.Note("reset the links of %v", edge)
					s.ResetConnections(edge)
					time.Sleep(300 * time.Millisecond)
				}
				return 0
			},
			func(s scene, _, _ *cluster.Node) time.Duration { s.Kill(s.Voters...); return short },
		},
	}
	for name, faults := range parts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Voters: 3, Edges: 3, PlainDisks: true, EdgeFlags: []string{"--edge-memory-bytes=4194304"}})
			s.Load.Mix(sized(2*pause, pause/5), sized(20, 300))
			s.Load.Tree(sized(2*pause, pause/5))
			s.Load.Compactions()
			s.Load.Joined(sized(6, 30))
			for round := range sized(1, 6) * len(faults) {
				time.Sleep(time.Second)
				time.Sleep(faults[round%len(faults)](s, s.Edges[round%3], sourceOf(t, s.Voters)))
				s.must(s.Mend())
			}
		})
	}
}

// An edge moves to another source without its clients' noticing more than a delay.
func TestSessionsAndWatchesOnAnEdgeOutliveItsSources(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Edges: 1, PlainDisks: true})
	edge := s.Edges[0]
	s.populate()
	// Not the client's own watch, which would hide a stream that ends.
	stream, err := pb.NewWatchClient(s.On(edge).Etcd.ActiveConnection()).Watch(s.ctx)
	s.must(err)
	create := &pb.WatchCreateRequest{Key: []byte("/moving")}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	_, err = stream.Recv()
	s.must(err)
	for _, strike := range []func(*cluster.Node){(*cluster.Node).Kill, (*cluster.Node).Pause} {
		source := sourceOf(t, s.Voters)
		s.Note("strike %v", source)
		strike(source)
		other := cluster.Except(s.Voters, source)[0]
		s.must(s.AwaitCommit(other))
		put, err := s.On(other).Etcd.Put(s.ctx, "/moving", "on")
		s.must(err)
		reply, err := stream.Recv()
		require.NoError(t, err, "the stream ended")
		require.Len(t, reply.Events, 1)
		require.Equal(t, put.Header.Revision, reply.Events[0].Kv.ModRevision)
		s.must(s.Mend())
		require.Eventually(t, func() bool {
			var links float64
			for _, voter := range s.Voters {
				edges, err := voter.Metric("tidewater_edges")
				if links += edges; err != nil {
					return false
				}
			}
			return links == 1
		}, trial.Patience, 20*time.Millisecond, "a voter keeps a link that the edge has left")
	}
	require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
}

func TestHolderOnAnEdgeThatDiesGetsGrace(t *testing.T) {
	t.Parallel()
	const ttl, grace = 5 * time.Second, time.Second
	c := cluster.StartT(t, cluster.Config{Size: 3, Direct: true, Dir: keptDir(t)})
	observer := cluster.DialT(t, c.Endpoints()...)
	edge := c.StartEdgeT(t, c.Nodes())
	sent := time.Now()
	grant, err := cluster.DialT(t, edge.ClientURL).Grant(t.Context(), int64(ttl.Seconds()))
	require.NoError(t, err)
	time.Sleep(time.Second)
	edge.Kill()
	require.Eventually(t, func() bool {
		left, err := observer.TimeToLive(t.Context(), grant.ID)
		return err == nil && left.TTL < 0
	}, trial.Patience, 20*time.Millisecond, "the lease never ended")
	require.Greater(t, time.Since(sent), ttl+grace, "the lease got no grace")
}

// Its clients read and watch many times what it may keep, and from before it started.
func TestSmallEdgeServesAStoreThatItCannotHold(t *testing.T) {
	t.Parallel()
	const directories, keys, limit = 20, 20, 8 << 20
	c := cluster.StartT(t, cluster.Config{Size: 1, Direct: true, Dir: keptDir(t)})
	ctx, cancel := trial.Deadline()
	defer cancel()
	voter := cluster.DialT(t, c.Endpoints()...)
	fill := func(value string) {
		require.NoError(t, each(directories*keys, 16, func(i int) error {
			_, err := voter.Put(ctx, fmt.Sprintf("/data/%02d/%02d", i%directories, i/directories), value)
			return err
		}))
	}
	fill("short")
	edge := c.StartEdgeT(t, c.Nodes(), fmt.Sprint("--edge-memory-bytes=", limit))
	client := cluster.DialT(t, edge.ClientURL)
	readAll := func(want string) {
		for directory := range directories {
			list, err := client.Get(ctx, fmt.Sprintf("/data/%02d/", directory), clientv3.WithPrefix())
			require.NoError(t, err)
			require.Len(t, list.Kvs, keys)
			for _, kv := range list.Kvs {
				require.True(t, string(kv.Value) == want, "%s is stale", kv.Key)
			}
		}
	}
	metric := func(name string) float64 {
		value, err := edge.Metric(name)
		require.NoError(t, err)
		return value
	}
	readAll("short")
	require.EqualValues(t, directories*keys, metric("tidewater_edge_keys"))

	events, long := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(2), clientv3.WithPrevKV()), strings.Repeat("x", 64<<10)
	fill(long)
	for next := int64(2); next < 2+2*directories*keys; {
		reply := <-events
		require.NoError(t, reply.Err())
		require.NoError(t, ctx.Err())
		for _, event := range reply.Events {
			require.Equal(t, next, event.Kv.ModRevision)
			require.Equal(t, event.Kv.Version == 2, event.PrevKv != nil && string(event.PrevKv.Value) == "short")
			next++
		}
	}
	readAll(long)
	require.Eventually(t, func() bool { return metric("tidewater_edge_bytes") <= limit/2 }, trial.Patience, 20*time.Millisecond)
	_, err := client.Get(ctx, "/data/", clientv3.WithPrefix())
	require.ErrorContains(t, err, "more than this edge has memory for")

	_, err = voter.Compact(ctx, 100)
	require.NoError(t, err)
	reply := <-client.Watch(ctx, "/other", clientv3.WithRev(99))
	require.ErrorIs(t, reply.Err(), rpctypes.ErrCompacted)
	reply = <-client.Watch(ctx, "/data/", clientv3.WithPrefix(), clientv3.WithRev(100))
	require.NoError(t, reply.Err())
	require.EqualValues(t, 100, reply.Events[0].Kv.ModRevision)
}

// A client's certificate does not open the door, since an edge speaks for any user.
func TestEdgeNeedsAPeerCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 1, Direct: true, TLS: true, Dir: keptDir(t)})
	voters := c.Nodes()
	trusted := c.StartEdgeT(t, voters)
	stranger := c.StartEdgeT(t, voters)
	cluster.Kill(c.Nodes()...)
	ofClients, err := c.RequireCertificates()
	require.NoError(t, err)
	host, _, _ := net.SplitHostPort(cluster.Address(voters[0].PeerURL))
	ofPeers, err := cluster.Certify(t.TempDir(), net.ParseIP(host), net.IPv4(127, 0, 0, 1))
	require.NoError(t, err)
	for node, shown := range map[*cluster.Node]cluster.Credentials{voters[0]: ofPeers, trusted: ofPeers, stranger: ofClients} {
		node.Flags = slices.DeleteFunc(node.Flags, func(flag string) bool { return strings.HasSuffix(flag, "auto-tls") })
		node.SetFlag("--peer-trusted-ca-file", ofPeers.CA)
		node.SetFlag("--peer-cert-file", shown.Cert)
		node.SetFlag("--peer-key-file", shown.Key)
	}
	require.NoError(t, c.StartAll())

	ctx, cancel := trial.Deadline()
	defer cancel()
	require.NoError(t, trusted.WaitReady(ctx))
	_, err = cluster.DialT(t, trusted.ClientURL).Put(ctx, "key", "value")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return strings.Contains(stranger.LogTail(), "fatal alert")
	}, trial.Patience, 20*time.Millisecond, "the stranger was not refused")
	require.Error(t, stranger.Ready())
	edges, err := voters[0].Metric("tidewater_edges")
	require.NoError(t, err)
	require.EqualValues(t, 1, edges)
	brief, stop := context.WithTimeout(ctx, 300*time.Millisecond)
	defer stop()
	_, err = cluster.DialT(t, stranger.ClientURL).Get(brief, "key")
	require.Error(t, err)
}

// A planned restart of its sources leaves no write through an edge in doubt.
func TestRollingRestartFailsNoWriteThroughAnEdge(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 3, Direct: true, Dir: keptDir(t)})
	voters := c.Nodes()
	client := cluster.DialT(t, c.StartEdgeT(t, voters).ClientURL)
	ctx, cancel := trial.Deadline()
	defer cancel()
	var writers errgroup.Group
	var isOver atomic.Bool
	for range 8 {
		writers.Go(func() (err error) {
			for err == nil && !isOver.Load() {
				_, err = client.Put(ctx, "key", "value")
			}
			return err
		})
	}
	for range 2 {
		source := sourceOf(t, voters)
		require.NoError(t, errors.Join(source.Stop(ctx), source.Start(), c.WaitReady(ctx)))
	}
	isOver.Store(true)
	require.NoError(t, writers.Wait())
}

// The grant is made while the lease lives, and stands in a slow link until after it has ended.
func TestEdgeWithholdsAGrantWhoseLeaseEndedOnTheWay(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 1, Dir: keptDir(t)})
	voters := c.Nodes()
	edge := c.StartEdgeT(t, voters)
	ctx, cancel := trial.Deadline()
	defer cancel()
	direct, client := cluster.DialT(t, voters[0].ClientURL), cluster.DialT(t, edge.ClientURL)
	lock := func(via *clientv3.Client, lease clientv3.LeaseID) error {
		request := &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease)}
		_, err := v3lockpb.NewLockClient(via.ActiveConnection()).Lock(ctx, request)
		return err
	}
	waiters := func() int64 { return countKeys(ctx, direct, "lock/") }
	holder, err := direct.Grant(ctx, 60)
	require.NoError(t, err)
	waiter, err := direct.Grant(ctx, 60)
	require.NoError(t, err)
	require.NoError(t, lock(direct, holder.ID))
	granted := make(chan error)
	go func() { granted <- lock(client, waiter.ID) }()
	require.Eventually(t, func() bool { return waiters() == 2 }, trial.Patience, 10*time.Millisecond)

	c.SetLink(voters[0], edge, cluster.Link{Cut: true})
	_, err = direct.Revoke(ctx, holder.ID)
	require.NoError(t, err)
	time.Sleep(200 * time.Millisecond) // For the grant to leave its node.
	_, err = direct.Revoke(ctx, waiter.ID)
	require.NoError(t, err)
	c.Heal()
	require.Error(t, <-granted)
}

// All are on one follower while the other is down, and that one is then made the leader.
func TestEdgesSpreadOverTheFollowers(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Edges: 4, Direct: true, PlainDisks: true})
	_, followers := s.roles()
	s.Kill(followers[0])
	feeds := func(node *cluster.Node, count float64) bool {
		edges, err := node.Metric("tidewater_edges")
		return err == nil && edges == count
	}
	s.await(trial.Patience, "all to use the other follower", func() bool { return feeds(followers[1], 4) })
	s.must(s.Mend())
	s.lead(followers[1])
	s.await(trial.Patience, "two on each follower", func() bool {
		_, now := s.roles()
		return feeds(now[0], 2) && feeds(now[1], 2)
	})
}

func TestOperatorsFindAnEdge(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 3, Direct: true, Dir: keptDir(t)})
	voters := c.Nodes()
	edge := c.StartEdgeT(t, voters)
	require.Eventually(t, func() bool {
		rows, err := exec.Command(os.Getenv(cluster.BinaryEnv), "status", "--endpoints", voters[0].ClientURL).Output()
		return err == nil && regexp.MustCompile(edge.Name+` +edge of n`).Match(rows)
	}, trial.Patience, 100*time.Millisecond, "status lists no healthy edge")
	// Each fails unless every node answers in its own name.
	for _, command := range [][]string{{"limit", "list"}, {"locks"}} {
		output, err := exec.Command(os.Getenv(cluster.BinaryEnv), append(command, "--endpoints", edge.ClientURL)...).CombinedOutput()
		require.NoError(t, err, "%v: %s", command, output)
	}
}
