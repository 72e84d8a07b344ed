package conn

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"tidewater/internal/clock"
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
	r.nodes.tryLast(link.address, paused.Addr().String())
	hosts, err := r.resolve(ctx, link.address)
	require.NoError(t, err)
	require.Equal(t, []string{live.Addr().String(), paused.Addr().String()}, hosts)
}

func TestOnlyTheHostInUseOutlastsItsNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, known := NewRouter(t.Context(), Options{}), []string{"127.0.0.1:2379", "127.0.0.2:2379"}
		ask := func(delay time.Duration, hosts []string, err error) []string {
			r.lookUp = func(context.Context, string) ([]string, error) {
				time.Sleep(delay)
				return hosts, err
			}
			found, _ := r.resolve(t.Context(), "store.test:2379")
			time.Sleep(delay)
			synctest.Wait()
			return found
		}
		down := &net.DNSError{IsTemporary: true}
		require.Empty(t, ask(0, nil, down))
		require.Equal(t, known, ask(2*recallAfter, known, nil))
		r.nodes.tryLast("store.test:2379", known[1])
		time.Sleep(answerLasts)
		require.Equal(t, known[1:], ask(0, nil, down))
		require.Equal(t, known[1:], ask(2*recallAfter, known, nil))
		require.Equal(t, known, ask(2*recallAfter, known, nil), "a slow answer serves the next dial")
		time.Sleep(answerLasts)
		require.Equal(t, known[1:], ask(2*recallAfter, nil, &net.DNSError{IsNotFound: true}))
		require.Empty(t, ask(0, nil, down))
	})
}

func TestAPauseEndsBeforeASessionFallsIntoDoubt(t *testing.T) {
	r := NewRouter(t.Context(), Options{})
	r.CountSession(func() time.Duration { return time.Minute })
	r.CountSession(func() time.Duration { return -time.Second })
	ended := r.CountSession(func() time.Duration { return 400 * time.Millisecond })
	require.Equal(t, 200*time.Millisecond, r.sessions.shorten(time.Second))
	ended()
	require.Equal(t, time.Second, r.sessions.shorten(time.Second))
}

func TestFailedCallsShareOneLookAtTheSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, looks := NewRouter(t.Context(), Options{}), 0
		require.Greater(t, r.sessions.timeLeft(), time.Hour)
		r.CountSession(func() time.Duration {
			looks++
			return time.Second
		})
		require.Equal(t, time.Second, r.sessions.timeLeft())
		time.Sleep(scanLasts / 2)
		require.Equal(t, time.Second-scanLasts/2, r.sessions.timeLeft())
		require.Equal(t, 1, looks)
		time.Sleep(scanLasts / 2)
		require.Equal(t, time.Second, r.sessions.timeLeft())
	})
}

// balancer gives connections to a paused node, unless three others are waiting there.
type balancer struct {
	net.Listener
	waiting atomic.Int32
}

func (b *balancer) Accept() (net.Conn, error) {
	for {
		socket, err := b.Listener.Accept()
		if err != nil || b.waiting.Load() >= maxDialsInFlight {
			return socket, err
		}
		b.waiting.Add(1)
		go func() {
			_, _ = io.Copy(io.Discard, socket)
			b.waiting.Add(-1)
			socket.Close()
		}()
	}
}

func TestASilentAddressIsDialledAgainAsASessionNearsDoubt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go server.Serve(&balancer{Listener: listener})
	defer server.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{listener.Addr().String()}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.CountSession(func() time.Duration { return 400 * time.Millisecond })
	_, err = r.Link(ctx)
	require.NoError(t, err)
}

func TestANodeWithoutALeaderGetsOnlyHalfOfASessionsTime(t *testing.T) {
	const half = patienceWithNoLeader / 4
	r := NewRouter(t.Context(), Options{})
	r.CountSession(func() time.Duration { return half })
	link := newLink(r, "node:2379", "", nil)
	retry := Retry{refusedOn: link, refusedSince: time.Now().Add(-half)}
	retry.turnedAway(link, classify(rpctypes.ErrGRPCNoLeader, nil))
	require.Len(t, link.complaints, 1)
}

func TestAClientThatHasComeBackToASlowNodeStaysForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(t.Context(), Options{Addresses: []string{"slow:2379", "dead:2379"}})
		link, advice := newLink(r, "slow:2379", "10.0.0.1:2379", nil), classify(errBadlyLinked, nil)
		require.False(t, link.CannotDoBetter(advice))
		require.True(t, link.CannotDoBetter(advice))
		time.Sleep(vainSearchLasts)
		require.False(t, link.CannotDoBetter(advice))
	})
}

func TestAClientDoesNotHopBetweenSlowNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(t.Context(), Options{Addresses: []string{"one:2379", "two:2379"}})
		advice := classify(errBadlyLinked, nil)
		require.False(t, newLink(r, "one:2379", "10.0.0.1:2379", nil).CannotDoBetter(advice))
		require.True(t, newLink(r, "two:2379", "10.0.0.2:2379", nil).CannotDoBetter(advice))
	})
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

func TestANodeThatWasLeftForNotServingIsTriedAfterTheOthers(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := NewRouter(ctx, Options{Addresses: []string{listen(t, true)}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	cutOff := newLink(r, "cut-off:2379", "", nil)
	for r.heed(cutOff, complaint{cause: rpctypes.ErrNoLeader, urgent: true}) == nil {
		require.NoError(t, ctx.Err())
	}
	for range 20 {
		require.Equal(t, "untried:2379", r.nodes.ordered([]string{cutOff.address, "untried:2379"})[0])
	}
}

func TestABalancerThatPicksAnotherNodeWithoutALeaderIsTriedAgainAtOnce(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	balancer := listen(t, true)
	r := NewRouter(ctx, Options{Addresses: []string{balancer}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	var next *Link
	for next == nil {
		require.NoError(t, ctx.Err())
		r.moves = moves{}
		next = r.heed(newLink(r, balancer, "", nil), complaint{cause: rpctypes.ErrNoLeader, urgent: true})
	}
	require.False(t, next.redrawn.IsZero())

	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(t.Context(), Options{})
		link := newLink(r, balancer, "", nil)
		link.redrawn = time.Now()
		require.Equal(t, patienceWithNoLeader, link.stayWithoutLeader())
		r.CountSession(func() time.Duration { return time.Second })
		require.Zero(t, link.stayWithoutLeader())
		time.Sleep(redrawLasts)
		require.Equal(t, time.Second, link.stayWithoutLeader())
	})
}

func TestAGivenAddressDoesNotWaitForEverySilentLearntOne(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	proxy := listen(t, true)
	r := NewRouter(ctx, Options{Addresses: []string{proxy}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	var learnt []string
	for range 4 * maxDialsInFlight {
		learnt = append(learnt, listen(t, false))
	}
	r.nodes.learn(1, nil, learnt)
	r.nodes.tryLast(proxy, proxy)
	var dials atomic.Int32
	r.lookUp = func(_ context.Context, address string) ([]string, error) {
		dials.Add(1)
		return []string{address}, nil
	}
	_, err := r.Link(ctx)
	require.NoError(t, err)
	require.Less(t, int(dials.Load()), len(learnt))
}

func TestANodeThatAnswersALateRenewalIsNotLeft(t *testing.T) {
	other, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	defer server.Stop()
	r := NewRouter(t.Context(), Options{Addresses: []string{other.Addr().String()}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	answered := make(chan struct{})
	// The answer comes once the search has begun, and the other node greets only if the search goes on.
	r.lookUp = func(ctx context.Context, address string) ([]string, error) {
		close(answered)
		if clock.Sleep(ctx, searchTimeout/3) {
			go server.Serve(other)
		}
		return []string{address}, nil
	}
	late := newLink(r, "late:2379", "", nil)
	for range 2 {
		late.SeekOther(errSilent, answered)
		require.Nil(t, r.heed(late, <-late.complaints))
		require.True(t, late.Usable())
	}
	require.Equal(t, 1, r.moves.recent(), "a complaint that is already withdrawn starts no search")
}
