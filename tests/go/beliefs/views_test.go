//go:build thirdparty

package beliefs

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

func TestRuleOfViews(t *testing.T) {
	t.Parallel()
	scenario(t, "large revision", func(t *testing.T, member client) {
		s := member.site(t)
		for n := range 5 {
			s.do(clientv3.OpPut(fmt.Sprint("v/", n, strings.Repeat("k", 1<<20)), ""))
		}
		s.join("VIEWS=v/")
		s.untilKeys(5)
		s.do(clientv3.OpDelete("v/", clientv3.WithPrefix()))
		s.untilKeys(0)
	})
	scenario(t, "watch that brings nothing", func(t *testing.T, member client) {
		s := member.knownProxySite(t)
		s.front.set("watch", onlyCreated)
		s.join("VIEWS=v/")
		s.untilKeys(0)
		s.front.set("txn", unanswered)
		s.do(clientv3.OpPut("v/x", "1"))
		s.until("it says that it is stale", func() bool { return s.state().silence > 15*time.Second })
		s.front.set("txn", nil)
		s.untilKeys(1)
	})
	scenario(t, "watch that brings nothing, and no sign of a proxy", func(t *testing.T, member client) {
		s := member.site(t)
		s.front.set("watch", onlyCreated)
		s.join("VIEWS=v/")
		s.untilKeys(0)
		s.do(clientv3.OpPut("v/x", "1"))
		written := time.Now()
		s.untilKeys(1)
		// It takes 15 s. Two mute streams in a row would take 75 s.
		require.Less(t, time.Since(written), 70*time.Second)
	})
	scenario(t, "healthy watch needs no list", func(t *testing.T, member client) {
		s := member.site(t)
		s.join("VIEWS=v/ w/")
		s.untilKeys(0)
		x := 0
		s.until("a change comes by the watch alone", func() bool {
			lists := s.front.count("txn")
			x++
			s.do(clientv3.OpPut("v/x", strconv.Itoa(x)))
			s.do(clientv3.OpPut("elsewhere", ""))
			written := time.Now()
			s.until("it is known to be current", func() bool { return time.Since(written) > s.state().silence+time.Second })
			require.Equal(t, x, s.state().x)
			return s.front.count("txn") == lists
		})
	})
	scenario(t, "few streams", func(t *testing.T, member client) {
		s := member.site(t)
		s.front = s.gate(2)
		s.join("VIEWS=a/ b/ c/ d/")
		s.untilKeys(0)
		for _, name := range "abcd" {
			s.do(clientv3.OpPut(string(name)+"/y", ""))
		}
		s.untilKeys(4)
	})
	scenario(t, "slow list", func(t *testing.T, member client) {
		s := member.site(t)
		s.do(clientv3.OpPut("v/x", "1"))
		s.front.set("txn", answeredAfter(5500*time.Millisecond))
		s.join("VIEWS=v/")
		s.untilKeys(1)
	})
	narrowLink := func(name string, needed int64, play func(s *memberSite, view string, fill func())) {
		scenario(t, name, func(t *testing.T, member client) {
			s := member.site(t)
			s.requireOnASteadyLink("it began again while data was coming", func(try int) bool {
				var lists atomic.Int64
				s.front.set(anyKind, trickled(func() { lists.Add(1) }))
				s.front.set("watch", trickled(func() {}))
				view := fmt.Sprint("v", try, "/")
				play(s, view, func() {
					for key := range 8 {
						s.do(clientv3.OpPut(fmt.Sprint(view, key), strings.Repeat("x", 100_000)))
					}
				})
				s.untilKeys(8)
				return lists.Load() == needed
			})
		})
	}
	narrowLink("list on a narrow link", 1, func(s *memberSite, view string, fill func()) {
		fill()
		s.join("VIEWS=" + view)
	})
	narrowLink("changes on a narrow link", 0, func(s *memberSite, view string, fill func()) {
		s.join("VIEWS=" + view)
		s.untilKeys(0)
		fill()
	})
	scenarioOnBothPaths(t, "rebuilt cluster", func(t *testing.T, member client) {
		s := member.site(t)
		s.do(clientv3.OpPut("v/old", ""))
		s.join("VIEWS=v/")
		s.untilKeys(1)
		rebuilt := cluster.StartT(t, cluster.Config{Size: 1})
		s.admin = s.dial(rebuilt.Endpoints()...)
		for _, key := range []string{"v/x", "a", "b"} {
			s.do(clientv3.OpPut(key, "1"))
		}
		s.front.leadTo(rebuilt.Nodes()[0])
		s.Nodes()[0].Kill()
		s.until("it has the new key", func() bool { return s.state().x == 1 })
		require.Equal(t, 1, s.state().keys)
	})
	scenario(t, "new cluster beside the former", func(t *testing.T, member client) {
		s := member.site(t)
		for range 5 {
			s.do(clientv3.OpPut("v/old", ""))
		}
		s.join("VIEWS=v/")
		s.untilKeys(1)
		next := cluster.StartT(t, cluster.Config{Size: 1})
		s.admin = s.dial(next.Endpoints()...)
		s.do(clientv3.OpPut("v/x", "1"))
		s.front.leadTo(next.Nodes()[0])
		s.until("it has the new key", func() bool { return s.state().x == 1 })
	})
	scenario(t, "watch on a former cluster", func(t *testing.T, member client) {
		if member == "java" || member == "python" {
			t.Skip("it has only views")
		}
		s := member.site(t)
		s.join("KEY=instance")
		require.Equal(t, "watching", s.member.ask("watch"))
		s.front.leadTo(cluster.StartT(t, cluster.Config{Size: 1}).Nodes()[0])
		require.Equal(t, "replaced", s.member.ask("put"))
	})
	scenario(t, "busy view tells its age", func(t *testing.T, member client) {
		const keys, batch, changes = 40_000, 100, 3000
		s := member.site(t)
		for first := 0; first < keys; first += batch {
			var puts []clientv3.Op
			for n := range batch {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("v/host-%05d", first+n), ""))
			}
			s.do(clientv3.OpTxn(nil, puts, nil))
		}
		s.join("VIEWS=v/")
		s.untilKeys(keys)
		var written []time.Time
		isComplete := func() bool {
			asked, state := time.Now(), s.state()
			if state.x < len(written) {
				lacked := asked.Sub(written[state.x])
				require.LessOrEqual(t, lacked, state.silence+time.Millisecond, "the oldest change that it lacks")
			}
			return state.x == changes
		}
		// A slow disk makes for fewer changes, but for the last.
		for began := time.Now(); len(written) < changes-1 && time.Since(began) < 10*time.Second; {
			s.do(clientv3.OpPut("v/x", strconv.Itoa(len(written)+1)))
			if written = append(written, time.Now()); len(written)%100 == 0 {
				isComplete()
			}
		}
		s.do(clientv3.OpPut("v/x", strconv.Itoa(changes)))
		s.until("it catches up", isComplete)
	})
}
