package module

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
	"tidewater/tidewatertest"
)

var config = tidewater.Prefix("/config/")

// lastError watches from a revision, and returns the error that ends the watch.
func (s *site) lastError(client *tidewater.Client, after int64, delivered chan<- int64) <-chan error {
	ended := make(chan error, 1)
	go func() {
		for changes, err := range client.Watch(s.ctx, config, after) {
			for _, event := range changes.Events {
				delivered <- event.Kv.Version
			}
			if err != nil {
				ended <- err
			}
		}
	}()
	return ended
}

func TestViewsAndWatchesCarryOnFromAnotherNode(t *testing.T) {
	s := start(t, 3)
	book, log := s.newLog()
	client := s.client(tidewater.Config{Logger: log})
	view, versions := s.follow(client, config), make(chan int64, 1000)
	s.lastError(client, view.Snapshot().Revision, versions)

	for i := range 30 {
		if s.put("/config/a", fmt.Sprint(i)); i%10 == 5 {
			require.NoError(t, s.WaitReady(s.ctx))
			require.NoError(t, s.nodeOf(client).Restart())
		}
	}
	s.untilShown(view, "/config/a=29")
	for want := range s.list("/config/a").Kvs[0].Version {
		require.Equal(t, want+1, receive(s, versions))
	}
	require.NotContains(t, book.String(), "listing the views again")
}

func TestAViewListsAgainAfterCompaction(t *testing.T) {
	s := start(t, 1)
	s.put("/config/gone", "1")
	// A view on Attach needs no history.
	path := tidewatertest.NewPath(t, []string{s.proxy(forward).address})
	book, log := s.newLog()
	settings := path.Config()
	settings.Logger = log
	client := s.client(settings)
	view := s.follow(client, config)

	path.Cut()
	ended := s.lastError(client, view.Snapshot().Revision, nil)
	require.NoError(t, s.Nodes()[0].Restart())
	s.delete("/config/gone")
	must(s.admin.Compact(s.ctx, s.put("/config/new", "2")))
	path.Heal()

	s.untilShown(view, "/config/new=2")
	require.Contains(t, book.String(), "compacted")
	require.ErrorIs(t, receive(s, ended), tidewater.ErrCompacted)
}

// The new cluster has the same flags, and is past the old one's revision when the client returns.
func TestAViewNoticesAnotherHistory(t *testing.T) {
	s := start(t, 1)
	path := tidewatertest.NewPath(t, s.Endpoints())
	client := s.client(path.Config())
	view, empty, versions := s.follow(client, config), s.follow(client, tidewater.Key("/empty")), make(chan int64, 10)
	ended := s.lastError(client, view.Snapshot().Revision, versions)
	s.put("/config/dead", "1")
	s.untilShown(view, "/config/dead=1")
	receive(s, versions)
	s.until("the empty view has moved on", func() bool { return empty.Snapshot().Revision >= view.Snapshot().Revision })

	path.Cut()
	require.NoError(t, s.Nodes()[0].Wipe())
	require.NoError(t, s.StartAll())
	s.put("/empty", "no more")
	s.put("/config/live", "2")
	path.Heal()

	s.untilShown(view, "/config/live=2")
	s.untilShown(empty, "/empty=no more")
	require.ErrorIs(t, receive(s, ended), tidewater.ErrReplaced)
}

func TestAViewSaysWhenItIsStale(t *testing.T) {
	s := start(t, 1)
	s.put("/config/a", "1")
	p := s.proxy(forward)
	path := tidewatertest.NewPath(t, []string{p.address})
	settings := path.Config()
	settings.StaleAfter = time.Second
	view := s.follow(s.client(settings), config)
	untilStale := func(want string) {
		for snapshot := range view.Updates(s.ctx) {
			if snapshot.Stale {
				break
			}
		}
		require.NoError(t, s.ctx.Err())
		require.Equal(t, want, text(view.Snapshot()))
	}

	path.Cut()
	s.put("/config/a", "2")
	untilStale("/config/a=1")
	path.Heal()
	s.untilShown(view, "/config/a=2")

	// The node answers reads, but its watches have fallen behind.
	p.dropWatchEvents.Store(true)
	s.put("/config/a", "3")
	untilStale("/config/a=2")
}

func TestOneReadConfirmsAllViews(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward)
	settings := through(p)
	settings.StaleAfter = time.Second
	var plan tidewater.Plan
	for i := range 20 {
		plan.Follow = append(plan.Follow, tidewater.Key(fmt.Sprint("/config/", i)))
	}
	began := time.Now()
	instance := s.join(s.client(settings), plan)

	for range 3 {
		revision := s.put("/elsewhere", "")
		for _, keys := range plan.Follow {
			s.until("the view is confirmed", func() bool {
				snapshot := instance.View(keys).Snapshot()
				return snapshot.Revision >= revision && !snapshot.Stale
			})
		}
	}
	reads := p.count("Range")
	require.LessOrEqual(t, float64(reads), 3*time.Since(began).Seconds())
}

func TestAViewTakesMoreThanOneWindowOfKeys(t *testing.T) {
	s := start(t, 1)
	for i := range 6 {
		s.put(fmt.Sprint("/config/", i), strings.Repeat("v", 1<<20))
	}
	require.Len(t, s.follow(s.admin, config).Snapshot().KVs, 6)
}

// The instance's own put is the last revision, so the watch on that key starts in the future.
func TestViewsStayFreshOnAnIdleStore(t *testing.T) {
	s := start(t, 1)
	plan := member("a", longTTL)
	plan.Follow = append(plan.Follow, config)
	instance := s.join(s.client(tidewater.Config{StaleAfter: time.Second}), plan)
	time.Sleep(2 * time.Second)
	s.untilShown(instance.View(config), "")
	require.Equal(t, tidewater.Listed, instance.Registration())
}
