//go:build thirdparty

package beliefs

// A leaver takes an endpoint, a TTL in seconds, and one of these ways out:
//
//	leave      leaves, with a drain that takes a lock
//	session    closes its session
//	abandoned  leaves, and stops waiting for that once its work has been told to stop
//	own        has the work itself leave
//	client     closes only its client, or in Rust drops its instance
//
// It plays a round for each line that names a kind of grant. It joins with a new client, takes the
// lock "spare" and that kind of grant on "job", and prints "working". At the next line it takes its
// way out. When the work is told to stop, it releases "spare" and prints "told", but it ends only at
// the next line. The round's last word is "left".

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// No lease of this TTL expires within a test.
const endlessTTL = "3600"

var grantKinds = []string{"lock", "read", "permit", "lead", "partition"}

func (c client) leaver(t *testing.T, ttl, way string) *memberSite {
	s := c.site(t)
	s.member = s.start(c.playing("leaver", s.front.URL, ttl, way))
	return s
}

func (s *memberSite) keysUnder(prefix string) int64 {
	return s.do(clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Get().Count
}

// round is a leaver's work under one grant.
type round struct {
	*memberSite
	kind string
	key  *mvccpb.KeyValue
}

// leaveInMidStep returns while the work is in its last step.
func (s *memberSite) leaveInMidStep(kind string) round {
	require.Equal(s.t, "working", s.member.ask(kind))
	// A partition's key is newer than its worker's.
	key := s.do(clientv3.OpGet("job/", clientv3.WithLastCreate()...)).Get().Kvs[0]
	require.Equal(s.t, "told", s.member.ask("leave"))
	return round{s, kind, key}
}

func (r round) requireGrantKept() {
	r.until("the released lock passes on", func() bool { return r.keysUnder("spare/") == 0 })
	// A revocation or a deletion gets some time to show.
	time.Sleep(3 * poll)
	require.NotZero(r.t, r.keysUnder(string(r.key.Key)), "the %s passed on under its work", r.kind)
}

func (r round) requireRevocation() {
	require.Equal(r.t, "left", r.member.line())
	r.until("the lease is revoked", func() bool {
		lease, err := r.admin.TimeToLive(r.ctx, clientv3.LeaseID(r.key.Lease))
		require.NoError(r.t, err)
		return lease.TTL < 0
	})
}

func TestRuleOfLeaving(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"leave", "session", "abandoned", "own"} {
		scenarioOnBothPaths(t, "way out: "+way, func(t *testing.T, member client) {
			s, kinds := member.leaver(t, endlessTTL, way), grantKinds
			if member == "java" && way == "own" {
				// Its other grants belong to no thread, so it waits for them as for work that never ends.
				kinds = []string{"lead", "partition"}
			}
			for _, kind := range kinds {
				r := s.leaveInMidStep(kind)
				r.requireGrantKept()
				s.member.tell("finish")
				r.requireRevocation()
			}
		})
	}
	scenario(t, "work ends in an outage", func(t *testing.T, member client) {
		s := member.leaver(t, endlessTTL, "abandoned")
		for _, kind := range grantKinds {
			r := s.leaveInMidStep(kind)
			r.requireGrantKept()
			s.front.set("txn", badGateway)
			s.front.set("revoke", badGateway)
			s.member.tell("finish")
			s.untilMore("revoke", 1)
			s.front.set("txn", nil)
			s.front.set("revoke", nil)
			r.requireRevocation()
		}
	})
	for _, way := range []string{"leave", "client"} {
		scenarioOnBothPaths(t, "work never ends: "+way, func(t *testing.T, member client) {
			s := member.leaver(t, "8", way)
			s.leaveInMidStep("lock")
			s.until("the lease expires", func() bool { return s.keysUnder("job/") == 0 })
			require.Zero(t, s.front.count("revoke"))
		})
	}
}
