//go:build thirdparty

package beliefs

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func leading(t *testing.T, member client) *memberSite {
	s := member.site(t)
	s.join("KEY=instance", "ELECTION=e")
	s.untilLeading(true)
	return s
}

func TestRuleOfHolders(t *testing.T) {
	t.Parallel()
	scenario(t, "deposed while writes are refused", func(t *testing.T, member client) {
		s := leading(t, member)
		s.run(tidewater("limit", "set", "--prefix", "e/", "--writes", "0"))
		s.untilMore("txn", 2)
		s.do(clientv3.OpDelete("e/", clientv3.WithPrefix()))
		s.untilLeading(false)
		s.untilMore("txn", 3)
		s.run(tidewater("limit", "set", "--prefix", "e/", "--writes", "1000"))
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	scenarioOnBothPaths(t, "try after resigning", func(t *testing.T, member client) {
		s := member.site(t)
		s.join("KEY=instance", "ELECTION=e", "ONCE=1")
		for _, end := range []string{"fail", "return", "fail", "return"} {
			require.Equal(t, "leading", s.member.ask("lead"))
			// Whatever is sent beside the resignation overtakes it.
			var hasHeld atomic.Bool
			late := func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
				if !hasHeld.Swap(true) {
					time.Sleep(3 * poll)
				}
				forward.ServeHTTP(w, r)
			}
			s.front.set("txn", late)
			s.front.set("deleterange", late)
			require.Equal(t, "true", s.member.ask(end), "the try after the work's end: %s", end)
		}
	})
	scenario(t, "renewals alone keep no grant", func(t *testing.T, member client) {
		s := leading(t, member)
		s.front.set("txn", unanswered)
		s.untilLeading(false)
		s.front.set("txn", nil)
		s.untilLeading(true)
	})
	scenario(t, "slow link", func(t *testing.T, member client) {
		s := leading(t, member)
		s.front.set(anyKind, answeredAfter(1300*time.Millisecond))
		// So many take longer than the last quick renewal counts.
		s.untilMore("keepalive", 8)
		s.untilLeading(true)
	})
	scenario(t, "bad gateway", func(t *testing.T, member client) {
		s := leading(t, member)
		s.front.set(anyKind, badGateway)
		s.untilLeading(false)
		s.front.set(anyKind, nil)
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	scenario(t, "plain key", func(t *testing.T, member client) {
		s := member.site(t)
		lease, err := s.admin.Grant(s.ctx, 600)
		require.NoError(t, err)
		s.do(clientv3.OpPut("e/first", "", clientv3.WithLease(lease.ID)))
		s.join("KEY=instance", "ELECTION=e")
		s.until("it waits", func() bool { return s.front.count("watch") > 0 })
		s.do(clientv3.OpPut("e/first", ""))
		s.until("it is told", func() bool { return s.state().thrown > 0 })
		s.do(clientv3.OpDelete("e/first"))
		s.untilLeading(true)
	})
	scenarioOnBothPaths(t, "plain key further ahead", func(t *testing.T, member client) {
		s := leading(t, member)
		own := s.do(clientv3.OpGet("e/", clientv3.WithPrefix())).Get().Kvs[0]
		lease, err := s.admin.Grant(s.ctx, 600)
		require.NoError(t, err)
		s.do(clientv3.OpPut("e/first", ""))
		s.do(clientv3.OpPut("e/second", "", clientv3.WithLease(lease.ID)))
		s.do(clientv3.OpDelete(string(own.Key)))
		s.until("it is told", func() bool { return s.state().thrown > 0 })
	})
	scenarioOnBothPaths(t, "newer instance", func(t *testing.T, member client) {
		s := member.site(t)
		s.join("KEY=instance")
		// A start that is still being repeated would rightly take the key.
		s.state()
		has := func(key, value string) bool {
			kvs := s.do(clientv3.OpGet(key)).Get().Kvs
			return len(kvs) == 1 && string(kvs[0].Value) == value
		}
		s.until("it registers", func() bool { return has("instance", "member") })
		s.do(clientv3.OpPut("instance", "newer"))
		leases, err := s.admin.Leases(s.ctx)
		require.NoError(t, err)
		for _, lease := range leases.Leases {
			// It may have expired.
			_, _ = s.admin.Revoke(s.ctx, lease.ID)
		}
		s.until("its other key is back", func() bool { return has("instance2", "member") })
		require.True(t, has("instance", "newer"))
		s.do(clientv3.OpDelete("instance"))
		s.until("it registers again", func() bool { return has("instance", "member") })
	})
}
