//go:build thirdparty

package beliefs

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// The clients send a put or a get either by itself or inside a transaction.
var keyCalls = []string{"put", "range", "txn"}

// once has a fault strike the next of the keyCalls, and requires that there is one.
func (s *memberSite) once(meddle fault) {
	var hasStruck atomic.Bool
	for _, kind := range keyCalls {
		s.front.set(kind, func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if hasStruck.Swap(true) {
				passed(w, r, forward)
			} else {
				meddle(w, r, forward)
			}
		})
	}
	s.t.Cleanup(func() { assert.True(s.t, hasStruck.Load(), "the fault struck") })
}

func (s *memberSite) untilLateRenewalsAreRepeated() {
	var waiting atomic.Int32
	s.front.set("keepalive", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		waiting.Add(1)
		defer waiting.Add(-1)
		// On a busy machine the time may run out first. A slow answer then starts another round.
		select {
		case <-r.Context().Done():
		case <-time.After(5 * time.Second):
			passed(w, r, forward)
		}
	})
	s.until("three are out at once", func() bool { return waiting.Load() >= 3 })
}

func TestRuleOfRepeats(t *testing.T) {
	t.Parallel()
	// call returns the outcome that the member reports, and how often its key was written.
	call := func(t *testing.T, member client, name string, meddle fault) (outcome string, writes int64) {
		s := member.site(t)
		s.join()
		read := func() { s.until("it reads", func() bool { return s.member.ask("get") == "done" }) }
		// The call's time limit must not be spent on connecting.
		read()
		s.once(meddle)
		outcome = s.member.ask(name)
		read()
		for _, kv := range s.do(clientv3.OpGet("written")).Get().Kvs {
			writes = kv.Version
		}
		return outcome, writes
	}
	for _, want := range []struct {
		scenario, call string
		meddle         fault
		outcome        string
		writes         int64
	}{
		{"unanswered write is not repeated", "put", answerLost, "unknown", 1},
		{"refused write is repeated", "put", noLeader, "done", 1},
		{"unanswered read is repeated", "get", answerLost, "done", 0},
	} {
		scenario(t, want.scenario, func(t *testing.T, member client) {
			outcome, writes := call(t, member, want.call, want.meddle)
			require.Equal(t, want.outcome, outcome, "with %d writes", writes)
			require.Equal(t, want.writes, writes)
		})
	}
	scenario(t, "unanswered claim takes one place", func(t *testing.T, member client) {
		s := member.site(t)
		s.once(answerLost)
		s.join("KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		require.Len(t, s.do(clientv3.OpGet("e/", clientv3.WithPrefix())).Get().Kvs, 1)
	})
	scenario(t, "renewal beside a late one", func(t *testing.T, member client) {
		s := member.knownProxySite(t)
		s.join("KEY=instance")
		s.untilLateRenewalsAreRepeated()
	})
	scenario(t, "renewal behind a proxy that takes nodes in turn", func(t *testing.T, member client) {
		if member == "rust" || member == "go" {
			t.Skip("it knows a proxy only by its headers")
		}
		r := newRig(t, cluster.Config{Size: 3}, 4*patience)
		s := &memberSite{rig: r, front: r.gate(0), client: member}
		s.join("KEY=instance")
		s.state()
		for _, node := range s.Nodes() {
			s.front.leadTo(node)
			s.untilMore("keepalive", 1)
		}
		s.untilLateRenewalsAreRepeated()
	})
	scenario(t, "renewal behind two TCP proxies", func(t *testing.T, member client) {
		if member != "python" {
			t.Skip("its probe follows the renewal to the silent node")
		}
		s := member.site(t)
		_, endpoints, _ := s.doors(2)
		s.joinAt(endpoints, "KEY=instance")
		s.state()
		s.untilLateRenewalsAreRepeated()
	})
	scenario(t, "late renewal is heard out", func(t *testing.T, member client) {
		s := member.knownProxySite(t)
		s.join("KEY=instance")
		var renewals, waiting atomic.Int32
		var overlapped atomic.Bool
		s.front.set("keepalive", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if renewals.Add(1)%2 == 1 {
				waiting.Add(1)
				defer waiting.Add(-1)
				<-r.Context().Done()
				return
			}
			overlapped.CompareAndSwap(false, waiting.Load() > 0)
			passed(w, r, forward)
		})
		s.until("one is still awaited as it is repeated", overlapped.Load)
	})
}
