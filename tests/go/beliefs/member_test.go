//go:build thirdparty

package beliefs

// A member takes endpoints, and these variables: VIEWS, prefixes to follow; KEY, to register with a TTL
// of 8 s; ELECTION, to stand in; READS, names of which to take and release a read lock; PASSWORD, to log in as root; and TLS, a folder of PEM files, with which
// it prints "loaded" and waits for a line. Java and Python also take AFTER_WARNING,
// to connect only once the PEM files have failed to load. Only with LEARNS does it fall back on other nodes.
//
// It answers an empty line with its memberState. At "put" or "get" it makes that call on the key
// "written", and answers "done", "unknown" or "failed". At "leave" it leaves, and answers likewise.
//
// With ONCE it leads only when it is told "lead". Its work prints "leading", and at the next line returns,
// or fails if that is "fail". It then tries the election's lock at once, and answers whether it got it.
//
// At "watch", Rust and Go watch the key "written", and print "watching". At the next line they put it, and
// answer "changed", "replaced", or "silent" if the watch says nothing for a minute.

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// memberState has, as x, the number under the key "x" of the first view.
type memberState struct {
	token, thrown, keys, x int
	silence                time.Duration
}

// memberSite is one node behind a gate, and one member.
type memberSite struct {
	*rig
	admin  *clientv3.Client
	front  *gate
	client client
	member *process
}

// scenario plays against every client.
func scenario(t *testing.T, name string, play func(t *testing.T, member client)) {
	for _, c := range clients {
		t.Run(string(c)+"/"+name, func(t *testing.T) { play(t, c) })
	}
}

// attachedScenario plays over Attach. Java and Python stay on etcd's API.
func attachedScenario(t *testing.T, name string, play func(t *testing.T, member client)) {
	for _, c := range attachedClients {
		t.Run(string(c)+"/"+name, func(t *testing.T) { play(t, c) })
	}
}

func scenarioOnBothPaths(t *testing.T, name string, play func(t *testing.T, member client)) {
	scenario(t, name, play)
	attachedScenario(t, name, play)
}

func (c client) site(t *testing.T, flags ...string) *memberSite {
	r := newRig(t, cluster.Config{Size: 1, Flags: flags}, 4*patience)
	s := &memberSite{rig: r, admin: r.dial(r.Endpoints()...), front: r.gate(0), client: c}
	if c.isAttached() {
		s.front.set("attach", s.front.countingRenewals)
		t.Cleanup(func() { assert.NotZero(t, s.front.count("attach"), "it never used Attach") })
	}
	return s
}

// knownProxySite is for scenarios in which one stream of a connection is silent. The
// clients are quick to give such a stream up only behind a proxy that shows itself.
func (c client) knownProxySite(t *testing.T) *memberSite {
	s := c.site(t)
	s.front.showsItself.Store(true)
	return s
}

// requireOnASteadyLink is for scenarios in which a moment's silence would rightly make a client repeat
// a call. Each try has a new gate, and one that fails is repeated only if the gate or the node stalled.
func (s *memberSite) requireOnASteadyLink(failure string, play func(try int) (holds bool)) {
	for try := range 5 {
		var hasStalled atomic.Bool
		var widen func()
		s.front, widen = s.gateForOneConnection()
		// Python has a connection for each call, and does not move from a lone address.
		if s.client == "python" {
			widen()
		}
		stop := s.onStall(func(pause time.Duration) {
			s.t.Log("a stall of", pause)
			hasStalled.Store(true)
			// A client that has given its connection up may keep it open until it has another.
			widen()
		})
		holds := func() bool {
			defer stop()
			return play(try)
		}()
		if holds {
			return
		}
		require.True(s.t, hasStalled.Load(), failure)
	}
	require.Fail(s.t, failure)
}

// onStall tells of each time that this process gets no write through the node for half a second.
func (s *memberSite) onStall(tell func(pause time.Duration)) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for last := time.Now(); ctx.Err() == nil; last = time.Now() {
			time.Sleep(50 * time.Millisecond)
			_, _ = s.admin.Delete(ctx, "absent")
			if pause := time.Since(last); pause > 500*time.Millisecond {
				tell(pause)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func (s *memberSite) join(settings ...string) { s.joinAt(s.front.URL, settings...) }

func (s *memberSite) joinAt(endpoints string, settings ...string) {
	s.member = s.start(s.client.playing("member", endpoints), settings...)
}

func (s *memberSite) state() (state memberState) {
	_, err := fmt.Sscan(s.member.ask(""), &state.token, &state.thrown, &state.keys, &state.x, &state.silence)
	require.NoError(s.t, err)
	state.silence *= time.Millisecond
	return state
}

func (s *memberSite) untilLeading(leads bool) {
	s.until(fmt.Sprint("leading is ", leads), func() bool { return (s.state().token != 0) == leads })
}

func (s *memberSite) untilKeys(count int) {
	s.until(fmt.Sprint("the views have ", count, " keys"), func() bool { return s.state().keys == count })
}

func (s *memberSite) untilMore(kind string, count int) {
	count += s.front.count(kind)
	s.until("more calls: "+kind, func() bool { return s.front.count(kind) >= count })
}

func (s *memberSite) do(op clientv3.Op) clientv3.OpResponse {
	reply, err := s.admin.Do(s.ctx, op)
	require.NoError(s.t, err)
	return reply
}
