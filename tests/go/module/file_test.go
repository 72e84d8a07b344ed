package module

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater"
)

// saved returns a plan whose file has /peers/old, and stops the store.
func (s *site) saved() tidewater.Plan {
	s.put("/peers/old", "1")
	plan := member("a", longTTL)
	plan.ViewFile, plan.MaxFileAge, plan.Standby = filepath.Join(s.TempDir(), "state", "views"), time.Hour, true
	require.NoError(s, s.join(s.admin, plan).Leave(s.ctx, nil))
	s.Nodes()[0].Kill()
	plan.Standby = false
	return plan
}

func TestAnInstanceStartsFromItsFileWhileTheStoreIsDown(t *testing.T) {
	s := start(t, 1)
	plan := s.saved()
	require.EqualValues(t, 0o600, must(os.Stat(plan.ViewFile)).Mode().Perm())

	instance := s.join(s.client(tidewater.Config{}), plan)
	defer instance.Leave(s.ctx, nil)
	view := instance.View(plan.Follow[0])
	grants, _ := s.lead(instance.Candidacy("/leader"))
	require.Equal(t, "/peers/old=1", text(view.Snapshot()))
	require.True(t, view.Snapshot().Stale)
	require.Equal(t, tidewater.Unlisted, instance.Registration())
	require.Empty(t, grants)

	// Nothing of the file survives contact with a store that has another history.
	require.NoError(t, s.Nodes()[0].Wipe())
	require.NoError(t, s.StartAll())
	require.NoError(t, instance.Register(s.ctx))
	s.untilShown(view, "/peers/a=a")
	receive(s, grants)
}

func TestAFileThatCannotBeTrustedIsIgnored(t *testing.T) {
	s := start(t, 1)
	good := s.saved()
	text := must(os.ReadFile(good.ViewFile))
	for cause, spoil := range map[string]func(*tidewater.Plan, *tidewater.Config) error{
		"damaged": func(p *tidewater.Plan, _ *tidewater.Config) error {
			return os.WriteFile(p.ViewFile, bytes.Replace(text, []byte(`"version":`), []byte(`"version":1`), 1), 0)
		},
		"not a view file":     func(p *tidewater.Plan, _ *tidewater.Config) error { return os.Truncate(p.ViewFile, 0) },
		"open to other users": func(p *tidewater.Plan, _ *tidewater.Config) error { return os.Chmod(p.ViewFile, 0o644) },
		"too old": func(p *tidewater.Plan, _ *tidewater.Config) error {
			p.MaxFileAge = time.Second
			time.Sleep(p.MaxFileAge)
			return nil
		},
		"lacks": func(p *tidewater.Plan, _ *tidewater.Config) error {
			p.Follow = []tidewater.Range{config}
			return nil
		},
		"another cluster": func(_ *tidewater.Plan, c *tidewater.Config) error {
			c.Endpoints = []string{s.proxy(forward).address}
			return nil
		},
	} {
		book, log := s.newLog()
		plan, settings := good, tidewater.Config{Logger: log}
		plan.ViewFile = filepath.Join(t.TempDir(), "views")
		require.NoError(t, os.WriteFile(plan.ViewFile, text, 0o600))
		require.NoError(t, spoil(&plan, &settings))

		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		_, err := s.client(settings).Join(ctx, plan)
		cancel()
		require.ErrorIs(t, err, tidewater.ErrUnavailable, cause)
		require.Contains(t, book.String(), cause)
	}
}

func TestAnInstanceOutlastsRejectionsOnceItHasJoined(t *testing.T) {
	s := start(t, 1)
	plan := member("a", longTTL)
	plan.ViewFile, plan.MaxFileAge = filepath.Join(t.TempDir(), "views"), time.Hour
	var hasJoined atomic.Pointer[chan bool]
	var rejected sync.Map
	p := s.proxy(func(_ *proxy, c call) error {
		if joined := hasJoined.Load(); joined != nil {
			<-*joined
			if _, again := rejected.LoadOrStore(c.kind, true); !again {
				return rpctypes.ErrGRPCNoSpace
			}
		}
		return c.forward()
	})
	require.NoError(t, s.join(s.client(through(p)), plan).Leave(s.ctx, nil))

	joined := make(chan bool)
	hasJoined.Store(&joined)
	instance := s.join(s.client(through(p)), plan)
	defer instance.Leave(s.ctx, nil)
	grants, _ := s.lead(instance.Candidacy("/leader"))
	close(joined)
	receive(s, grants)
	require.NoError(t, instance.Register(s.ctx))
	s.untilShown(instance.View(plan.Follow[0]), "/peers/a=a")

	// So does its next place in the queue.
	rejected.Delete("Write")
	s.delete("/leader/")
	receive(s, grants)
}

func TestAnInstanceDoesNotStandAfterLeadHasReturned(t *testing.T) {
	s := start(t, 1)
	instance := s.join(s.client(tidewater.Config{}), s.saved())
	defer instance.Leave(s.ctx, nil)
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	require.ErrorIs(t, instance.Candidacy("/leader").Lead(ended, nil), context.Canceled)

	require.NoError(t, s.StartAll())
	require.NoError(t, instance.Register(s.ctx))
	require.Zero(t, s.list("/leader/").Count)
	grants, _ := s.lead(instance.Candidacy("/leader"))
	receive(s, grants)
}
