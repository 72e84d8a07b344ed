package conn

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"tidewater/internal/clock"
)

func TestOnlyARunningProcessAnswersAKnock(t *testing.T) {
	require.True(t, knockOn(t.Context(), listen(t, true)))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.False(t, knockOn(ctx, listen(t, false)))
}

func TestAStandInMustBeMuchQuickerThanTheSuspect(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, story := range map[string]struct {
		suspect, first, second time.Duration
		standIn                string
		knocks                 int32
	}{
		"a withheld greeting":        {ms, ms, ms, "", 1},
		"one silent node":            {never, 5 * ms, ms, "first", 3},
		"two silent nodes":           {never, never, ms, "second", 3},
		"the client is cut off":      {never, never, never, "", 3},
		"round trips of 300 ms":      {640 * ms, 560 * ms, 600 * ms, "", 3},
		"overload that is not even":  {900 * ms, 300 * ms, 500 * ms, "", 3},
		"a stall shorter than 0.1 s": {90 * ms, ms, ms, "", 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			var knocks atomic.Int32
			delays := map[string]time.Duration{"suspect": story.suspect, "first": story.first, "second": story.second}
			knock := func(ctx context.Context, address string) bool {
				knocks.Add(1)
				return clock.Sleep(ctx, delays[address])
			}
			began, standIn := time.Now(), ""
			select {
			case standIn = <-new(knockBudget).findStandIn(t.Context(), knockAfter, knockPatience, "suspect", []string{"first", "second", "third"}, knock):
				require.Less(t, time.Since(began), 250*ms, name)
			case <-time.After(time.Minute):
			}
			require.Equal(t, story.standIn, standIn, name)
			require.Equal(t, story.knocks, knocks.Load(), name)
		})
	}
}

func TestAClientOfAnOverloadedClusterKnocksSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var knocks atomic.Int32
		var budget knockBudget
		for range 45 {
			budget.findStandIn(t.Context(), knockAfter, knockPatience, "a", []string{"b", "c"}, func(ctx context.Context, _ string) bool {
				knocks.Add(1)
				return clock.Sleep(ctx, 500*time.Millisecond)
			})
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 6, knocks.Load())
	})
}

func TestADialPassesTwoFrozenNodesBeforeTheirHeadStartsEnd(t *testing.T) {
	// Without knocks, the third dial would begin after at least three quarters of both head starts.
	ctx, cancel := context.WithTimeout(t.Context(), (headStartAmong(1)+headStartAmong(2))*3/4)
	defer cancel()
	live := listen(t, true)
	r := NewRouter(ctx, Options{Addresses: []string{listen(t, false), listen(t, false), live}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	r.nodes.demote(live)
	_, err := r.Link(ctx)
	require.NoError(t, err)
}

func TestAConnectedClientFindsAStandInForItsFrozenNode(t *testing.T) {
	frozen, live := listen(t, false), listen(t, true)
	r := NewRouter(t.Context(), Options{Addresses: []string{frozen, listen(t, false), live}})
	select {
	case standIn := <-r.findStandInFor(t.Context(), newLink(r, frozen, frozen, nil), clock.Now()):
		require.Equal(t, live, standIn)
	case <-time.After(time.Minute):
		t.Fatal("no stand-in was found")
	}
}

func TestDialsOfClosedPortsAreSpreadOutAndNoMoreFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 40 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), outage)
		defer cancel()
		r := NewRouter(ctx, Options{Addresses: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}, Log: slog.New(slog.DiscardHandler)})
		var mu sync.Mutex
		last, longestGap, dials := time.Now(), time.Duration(0), 0
		r.lookUp = func(context.Context, string) ([]string, error) {
			mu.Lock()
			defer mu.Unlock()
			last, longestGap, dials = time.Now(), max(longestGap, time.Since(last)), dials+1
			return nil, syscall.ECONNREFUSED
		}
		require.Nil(t, r.connect(ctx, ""))
		synctest.Wait()
		require.LessOrEqual(t, longestGap, 200*time.Millisecond)
		require.InEpsilon(t, len(r.Addresses)*int(outage/longestPause), dials, 0.25)
	})
}

func TestAClientLeavesTwoCutOffNodesAtOnceButNotAThird(t *testing.T) {
	r := NewRouter(t.Context(), Options{Addresses: []string{listen(t, true)}, Fixed: true, Log: slog.New(slog.DiscardHandler)})
	refuse := func(trailer metadata.MD) *Link {
		link := newLink(r, "cut-off:2379", "", nil)
		new(Retry).turnedAway(link, classify(rpctypes.ErrGRPCNoLeader, trailer))
		return link
	}
	require.Empty(t, refuse(nil).complaints, "an election is waited out")
	for moves := range maxHastyMoves + 1 {
		link := refuse(metadata.Pairs(hintTrailer, "0"))
		require.Len(t, link.complaints, 1)
		require.Equal(t, moves < maxHastyMoves, r.heed(link, <-link.complaints) != nil)
	}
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
