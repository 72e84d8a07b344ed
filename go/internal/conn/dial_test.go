package conn

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/internal/wake"
)

func TestEachAddressOfANameMustGreet(t *testing.T) {
	// The kernel accepts connections for it, as for a paused node.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	live, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go server.Serve(live)
	defer server.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{"store.test:2379"}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.lookUp = func(context.Context, string) ([]string, error) {
		return []string{paused.Addr().String(), live.Addr().String()}, nil
	}
	link, err := r.Link(ctx)
	require.NoError(t, err)
	require.Equal(t, live.Addr().String(), link.host)

	// A node that greets may still be one to leave.
	r.nodes.noteTried(link.host)
	hosts := r.nodes.hostsInOrder([]string{link.host, paused.Addr().String()})
	require.Equal(t, []string{paused.Addr().String(), link.host}, hosts)
}

func TestANamesHostsOutlastItsNameServerAsRememberedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, known := NewRouter(t.Context(), Options{}), []string{"127.0.0.1:2379", "127.0.0.2:2379"}
		expect := func(want []string, isRemembered bool, delay time.Duration, hosts []string, err error) {
			t.Helper()
			r.lookUp = func(context.Context, string) ([]string, error) {
				time.Sleep(delay)
				return hosts, err
			}
			found, wasRemembered, _ := r.resolve(t.Context(), "store.test:2379")
			require.Equal(t, want, found)
			require.Equal(t, isRemembered, wasRemembered)
			time.Sleep(delay)
			synctest.Wait()
		}
		down := &net.DNSError{IsTemporary: true}
		expect(nil, false, 0, nil, down)
		expect(known, false, 2*recallAfter, known, nil)
		expect(known, true, 0, nil, down)
		expect(known, true, 2*recallAfter, known[1:], nil)
		expect(known[1:], true, 2*recallAfter, nil, &net.DNSError{IsNotFound: true})
		expect(nil, false, 0, nil, down)
	})
}

// member answers MemberList as a node of a cluster does. Only a restored one names a generation.
func member(t *testing.T, cluster uint64, generation ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		_ = stream.SetHeader(metadata.MD{generationHeader: generation})
		return stream.SendMsg(&pb.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: cluster}})
	}))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestARememberedHostMustBeOfTheSameClusterOrItsSuccessor(t *testing.T) {
	r := NewRouter(t.Context(), Options{Addresses: []string{"store.test:2379"}})
	r.lookUp = func(context.Context, string) ([]string, error) { return nil, &net.DNSError{IsTemporary: true} }
	r.cluster.Store(7)
	dial := func(host string) error {
		r.answers.Store("store.test:2379", []string{host})
		_, err := r.dial(t.Context(), "store.test:2379", func(string, time.Duration) {})
		return err
	}
	require.NoError(t, dial(member(t, 7)))
	require.NoError(t, dial(member(t, 8, "0000000000000001-0000000000000007")))
	require.ErrorContains(t, dial(member(t, 9)), "belongs to cluster 9")
	require.ErrorContains(t, dial(member(t, 9, "0000000000000005-0000000000000001")), "belongs to cluster 9")
	require.Empty(t, r.generation.text, "it has learnt from a stranger")
}

func TestARefusedCallPausesOnlyBrieflyWhileASessionIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(t.Context(), Options{})
		pause := func() time.Duration {
			began, retry := time.Now(), Retry{Patient: true, failures: 10}
			require.NoError(t, retry.Wait(t.Context(), newLink(r, "node:2379", "", nil), classify(rpctypes.ErrGRPCNoLeader, nil)))
			return time.Since(began)
		}
		stopLong, stopShort := r.Hurry(time.Minute), r.Hurry(1600*time.Millisecond)
		require.Equal(t, 100*time.Millisecond, pause())
		stopLong()
		stopShort()
		require.Greater(t, pause(), longestPause/2)
	})
}

func TestARefusedCallStopsPausingOnceTheClientHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, began := newLink(NewRouter(t.Context(), Options{}), "cut-off:2379", "", nil), time.Now()
		time.AfterFunc(time.Millisecond, func() { link.leave(errHungUp) })
		retry := Retry{failures: 10}
		require.NoError(t, retry.Wait(t.Context(), link, classify(rpctypes.ErrGRPCNoLeader, nil)))
		require.Equal(t, time.Millisecond, time.Since(began))
	})
}

func TestOnlyARunningProcessAnswersAKnock(t *testing.T) {
	require.True(t, knockOn(t.Context(), listen(t, true)))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.False(t, knockOn(ctx, listen(t, false)))
}

// balancer gives its first three connections to a paused node. Knocks reach a running one.
type balancer struct {
	net.Listener
	paused atomic.Int32
}

func (b *balancer) Accept() (net.Conn, error) {
	for {
		socket, err := b.Listener.Accept()
		if err != nil || b.paused.Load() >= 3 {
			return socket, err
		}
		go func() {
			defer socket.Close()
			if n, _ := socket.Read(make([]byte, 1)); n > 0 {
				b.paused.Add(1)
				_, _ = io.Copy(io.Discard, socket)
			}
		}()
	}
}

func TestASilentAddressIsDialledAgainForALateSession(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go server.Serve(&balancer{Listener: listener})
	defer server.Stop()

	// Without the session, the fourth dial would come after 14 s.
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{listener.Addr().String()}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.Hurry(2 * time.Second)
	_, err = r.Link(ctx)
	require.NoError(t, err)
}

func TestAnElectionIsWaitedOutUnlessASessionIsLateOrTheNodeIsCutOff(t *testing.T) {
	r := NewRouter(t.Context(), Options{})
	isAdvice := func(refusing time.Duration, trailer metadata.MD) bool {
		link := newLink(r, "node:2379", "", nil)
		retry := Retry{refusedOn: link}
		synctest.Test(t, func(*testing.T) {
			retry.refusedSince = time.Now().Add(-refusing)
			retry.turnedAway(link, classify(rpctypes.ErrGRPCNoLeader, trailer))
		})
		return len(link.advice) == 1
	}
	require.False(t, isAdvice(patienceWithNoLeader/4, nil))
	require.True(t, isAdvice(patienceWithNoLeader, nil))
	require.True(t, isAdvice(0, metadata.Pairs(hintTrailer, "0")))
	r.Hurry(8 * time.Second)
	require.True(t, isAdvice(patienceWithNoLeader/4, nil))
}

// listen returns the address of a node that greets, or else of one that is silent.
func listen(t *testing.T, greets bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	if greets {
		server := grpc.NewServer()
		go server.Serve(listener)
		t.Cleanup(server.Stop)
	}
	return listener.Addr().String()
}

func TestNodesThatWereLeftAreTriedAfterTheOthers(t *testing.T) {
	n := newNodes([]string{"first", "second", "untried"})
	n.noteTried("first")
	n.tryLast("second")
	for range 20 {
		require.Equal(t, []string{"untried", "first", "second"}, n.inOrder())
	}
}

func TestABalancerThatPicksANodeWithoutALeaderIsDialledAgain(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{listen(t, true)}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.Hurry(8 * time.Second)
	for range 5 {
		link, err := r.Link(ctx)
		require.NoError(t, err)
		for ; link.Usable(); time.Sleep(time.Millisecond) {
			wake.Offer(link.advice, advice{cause: rpctypes.ErrNoLeader, hasNoLeader: true})
		}
	}
}

func TestAGivenAddressDoesNotWaitForEverySilentLearntOne(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	proxy := listen(t, true)
	r := NewRouter(ctx, Options{Addresses: []string{proxy}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	var learnt []string
	for range 12 {
		learnt = append(learnt, listen(t, false))
	}
	r.nodes.learn(nil, learnt)
	r.nodes.tryLast(proxy)
	require.Equal(t, 1, slices.Index(r.nodes.inOrder(), proxy))
	_, err := r.Link(ctx)
	require.NoError(t, err)
}

func TestANodeThatAnswersALateRenewalIsNotLeft(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	other, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	r := NewRouter(ctx, Options{Addresses: []string{listen(t, true)}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	late, err := r.Link(ctx)
	require.NoError(t, err)
	r.nodes.learn(nil, []string{other.Addr().String()})

	answered := make(chan struct{})
	late.NoteLateRenewal(answered)
	dial, err := other.Accept()
	require.NoError(t, err)
	defer dial.Close()
	// Or the search would go on to the node's own address.
	go func() {
		for knock, err := other.Accept(); err == nil; knock, err = other.Accept() {
			knock.Close()
		}
	}()
	close(answered)
	// The other node greets only if the search goes on.
	emptySettings := []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}
	defer time.AfterFunc(time.Second, func() { _, _ = dial.Write(emptySettings) }).Stop()
	require.NoError(t, dial.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, _ = io.Copy(io.Discard, dial)
	require.True(t, late.Usable())
}
