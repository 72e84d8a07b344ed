package faults

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The tests here ask what heavy work, or a slow machine, costs everyone else.

// longestHold is for how long a node may hold events back to send them together.
const longestHold = 2 * time.Second

// A fault would hide a watch that a node has forgotten, since the client then opens it again.
func TestEventsStayTimelyBesideAStormAndUnreadStreams(t *testing.T) {
	const wave, unreadPerNode = 5 * time.Second, 200
	// Left to itself, gRPC would widen each window to 16 MiB, and be reading 12 GB all through the storm.
	windows := []grpc.DialOption{grpc.WithStaticStreamWindowSize(256 << 10), grpc.WithStaticConnWindowSize(16 << 20)}
	s := start(t, trial.Config{Direct: true, Voters: 3, Replicas: 1, PlainDisks: true, DialOptions: windows})
	// This client's connection also carries a session, and a watch that is read.
	var watchers []*load.Follower
	for _, node := range s.Members() {
		for range unreadPerNode {
			_, err := s.Load.OpenRawBeside(s.ctx, s.On(node), followers(1, s.Load.Head()+1)...)
			s.must(err)
		}
		watchers = append(watchers, s.follow(node, history.Prefixed(s.Load.Key("tree/")), s.Load.Head()+1))
	}
	s.fill(s.Voters, 400, 10, 64<<10) // More than gRPC's largest window.
	s.undisturbed(func() {
		s.Load.Tree(sized(pause, pause/10))
		s.Load.Fleet(load.Fleet{Instances: sized(100, 2000), TTL: sessionTTL, Wave: wave})
		time.Sleep(2*wave + wave/2)
	})
	watches := slices.DeleteFunc(slices.Clone(s.Load.EndedWatches()), func(w *history.Watch) bool { return w.Name != load.TreeWatch })
	require.NotEmpty(t, watches)
	for _, watcher := range watchers {
		watches = append(watches, watcher.Watch())
	}
	delay := check.LongestDelay(s.Load.Ops(), watches)
	t.Logf("the latest event came %v after its write's reply", delay)
	require.Less(t, delay, longestHold+maxStall())
}

// clientHello returns the first bytes of a TLS handshake.
func clientHello(endpoint string) ([]byte, error) {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, cluster.TLS(endpoint)).Handshake()
	hello := make([]byte, 16<<10)
	length, err := far.Read(hello)
	return hello[:length], err
}

// P8: clients that do nothing but shake hands. Most leave once the server has done its part, or
// this one process would tire before the nodes do. A few finish, and a few never say anything.
// The flood has a process of its own, or it would starve the clients that time the server.
func TestHandshakeFloodCostsNoSession(t *testing.T) {
	const targets = "TIDEWATER_TEST_FLOOD"
	if endpoints := os.Getenv(targets); endpoints != "" {
		floodWithHandshakes(t, strings.Fields(endpoints))
		return
	}
	s := start(t, trial.Config{Direct: true, Voters: 3, Replicas: 1, PlainDisks: true, TLS: true})
	s.undisturbed(func() {
		flood := exec.CommandContext(s.ctx, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-full=", *full))
		flood.Env = append(os.Environ(), targets+"="+strings.Join(cluster.Endpoints(s.Members()), " "))
		output, err := flood.CombinedOutput()
		t.Logf("the flood says:\n%s", output)
		s.must(err)
	})
}

func floodWithHandshakes(t *testing.T, endpoints []string) {
	const oneIn = 25
	clients := sized(3000, 15_000)
	hello, err := clientHello(endpoints[0])
	require.NoError(t, err)
	var answered, finished atomic.Int64
	shake := func(ctx context.Context, i int) {
		endpoint := endpoints[i%len(endpoints)]
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", cluster.Address(endpoint))
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		switch i % oneIn {
		case 0:
			if tls.Client(conn, cluster.TLS(endpoint)).Handshake() == nil {
				finished.Add(1)
			}
			return
		case 1:
		default:
			_, _ = conn.Write(hello) // The read fails too.
		}
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			answered.Add(1)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), sized(sessionTTL+2*time.Second, time.Minute))
	defer cancel()
	require.NoError(t, each(clients, clients, func(i int) error {
		for ctx.Err() == nil {
			shake(ctx, i)
		}
		return nil
	}))
	t.Logf("%d handshakes were answered, and %d more finished", answered.Load(), finished.Load())
	require.Positive(t, finished.Load(), "new clients were starved")
}

// P8: disks that are all slow are no reason to change the leader, or to lose a session.
func TestSlowDisksCostNoElectionAndNoSession(t *testing.T) {
	s := start(t, trial.Config{Direct: true, Replicas: 1, Flags: frequentCheckpoints})
	s.Load.Registers(pause)
	for i := range sized(24, 1000) {
		s.session(s.On(s.Members()[i%len(s.Members())]), sessionTTL)
	}
	term := s.Term()
	s.must(s.SetDisk(disk.Slow(700*time.Millisecond), s.Members()...))
	time.Sleep(sized(2*sessionTTL, time.Minute))
	for _, node := range s.Members() {
		s.must(s.AwaitCommit(node))
	}
	require.Equal(t, term, s.Term(), "slow disks caused an election")
	require.Empty(t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
}

// stock makes unrecorded puts of the bulk keys, many to a transaction.
func (s scene) stock(keys int) {
	s.t.Helper()
	const putsPerTxn = 100
	s.must(each(keys/putsPerTxn, 8, func(txn int) error {
		var puts []clientv3.Op
		for i := txn * putsPerTxn; i < (txn+1)*putsPerTxn; i++ {
			puts = append(puts, clientv3.OpPut(bulkKey(i), bulkKey(i)))
		}
		_, err := s.Load.Any().Etcd.Txn(s.ctx).Then(puts...).Commit()
		return err
	}))
}

// One revision deletes a great many keys. No read or watch may see a part of it, whether it comes
// at once, or after a power cut that gave the nodes no time to finish their share of the work.
func TestVastDeletionIsAllOrNothing(t *testing.T) {
	keys := sized(80_000, 1_000_000)
	s := start(t, trial.Config{Direct: true, Voters: 3, Replicas: 1, Flags: frequentCheckpoints})
	s.stock(keys)
	someKeys := func(i int) history.Range { return history.Range{Key: bulkKey(i), End: bulkKey(i + 20)} }
	places := []int{0, keys / 2, keys - 20}
	for _, node := range s.Members() {
		s.Load.Go(func(ctx context.Context) {
			for i := 0; load.Sleep(ctx, pause); i++ {
				s.On(node).Read(ctx, history.Op{Range: someKeys(places[i%len(places)]), Shape: &history.Shape{}, Serializable: i%2 == 0})
			}
		})
	}
	// Each node is asked for the deletion with what it removed, and for the keys as they were.
	examine := func(deleted int64) {
		for i, node := range s.Members() {
			for _, keys := range []history.Range{someKeys(places[i%len(places)]), {Key: bulkKey(keys / 3)}} {
				watcher := load.NewFollower(history.Watch{Name: "deleted", Range: keys, Start: deleted, PrevKV: true})
				s.Load.Watch(watcher, func(ctx context.Context) { watcher.Follow(ctx, s.On(node)) })
				s.insist(func() history.Op { return s.On(node).Read(s.ctx, history.Op{Range: keys, At: deleted - 1}) })
			}
			for _, at := range []int64{deleted - 1, deleted, 0} {
				s.insist(func() history.Op {
					return s.On(node).Read(s.ctx, history.Op{Range: allBulk, At: at, Shape: &history.Shape{Limit: 5}})
				})
			}
		}
	}
	// The first and the last key are spared, and two are back at once.
	deleteMost := func() int64 {
		deletion := s.Load.Any().Delete(s.ctx, history.Range{Key: bulkKey(1), End: bulkKey(keys - 1)})
		require.Equal(t, history.OK, deletion.Outcome, deletion.Error)
		for _, i := range []int{keys / 3, keys / 2} {
			s.insist(func() history.Op { return s.Load.Any().Put(s.ctx, bulkKey(i), 0, 0) })
		}
		return deletion.Revision
	}
	var first int64
	s.undisturbed(func() { first = deleteMost() })
	examine(first)

	s.stock(keys)
	second := deleteMost()
	s.must(s.CutPower(s.Members()...))
	s.must(s.Wipe(s.Voters[0]))
	// Two rebooted voters of three wait for the operator's word.
	for _, node := range s.Voters[1:] {
		s.must(node.Start())
		s.must(node.Vouch())
	}
	s.must(s.Mend())
	examine(first)
	examine(second)
}

// P3: a flood large enough to be refused goes on through a failover. The record's checks then
// require that no refused write was applied, on members or replicas.
func TestRefusedWritesAreNeverApplied(t *testing.T) {
	const valueBytes, writersPerConnection = 32 << 10, 100
	s := start(t, trial.Config{Direct: true, Voters: 3, Replicas: 1})
	s.must(s.SetDisk(disk.Slow(400*time.Millisecond), s.Voters...))
	s.Load.Registers(pause)
	flood, stop := context.WithCancel(s.ctx)
	defer stop()
	var refusals atomic.Int64
	nodes := s.Members()
	for i := range sized(16, 100) {
		c, err := load.DialOnce(s.Load.Recorder, nodes[i%len(nodes)].ClientURL)
		s.must(err)
		t.Cleanup(c.Close)
		for writer := range writersPerConnection {
			s.Load.Go(func(context.Context) {
				for load.Sleep(flood, pause) {
					if c.Put(flood, s.Load.Key("flood/%d/%d", i, writer), valueBytes, 0).Outcome == history.Refused {
						refusals.Add(1)
					}
				}
			})
		}
	}
	awaitRefusals := func() {
		enough := refusals.Load() + sized[int64](500, 20_000)
		s.await(trial.Patience, "refusals", func() bool { return refusals.Load() > enough })
	}
	awaitRefusals()
	leader, others := s.roles()
	s.must(s.CutPower(leader))
	s.must(s.AwaitCommit(others...))
	awaitRefusals()
	t.Logf("%d writes were refused", refusals.Load())
}
