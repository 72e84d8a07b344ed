//go:build thirdparty

package beliefs

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

func (s *memberSite) followPastEachPause() {
	for paused, node := range s.Nodes() {
		s.untilKeys(paused)
		node.Pause()
		others := s.dial(cluster.Endpoints(cluster.Except(s.Nodes(), node))...)
		s.until("a key is put", func() bool {
			_, err := others.Put(s.ctx, "v/"+node.Name, "")
			return err == nil
		})
		s.untilKeys(paused + 1)
		node.Resume()
	}
}

func TestRuleOfMoves(t *testing.T) {
	t.Parallel()
	scenario(t, "silent node is not watched again", func(t *testing.T, member client) {
		s := member.site(t)
		gates, silent := []*gate{s.front, s.gate(0)}, make(chan *gate, 1)
		var first sync.Once
		for _, g := range gates {
			g.set("watch", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
				meddle := fault(passed)
				first.Do(func() {
					g.set(anyKind, unanswered)
					g.set("watch", nil)
					silent <- g
					meddle = onlyCreated
				})
				meddle(w, r, forward)
			})
		}
		s.joinAt(gates[0].URL+","+gates[1].URL, "VIEWS=v/")
		s.until("it watches", func() bool { return len(silent) == 1 })
		s.do(clientv3.OpPut("v/x", "1"))
		s.untilKeys(1)
		require.Equal(t, 1, (<-silent).count("watch"))
	})
	scenario(t, "one name for all nodes", func(t *testing.T, member client) {
		if member == "rust" || member == "go" {
			t.Skip("it resolves names through the system, which takes no file of names from a test")
		}
		s := &memberSite{rig: newRig(t, cluster.Config{Size: 3}, 4*patience), client: member}
		var lines, host, port string
		for _, node := range s.Nodes() {
			host, port, _ = strings.Cut(cluster.Address(node.ClientURL), ":")
			lines += host + " store.test\n"
		}
		hosts := filepath.Join(t.TempDir(), "hosts")
		require.NoError(t, os.WriteFile(hosts, []byte(lines), 0o600))
		s.joinAt("http://store.test:"+port, "VIEWS=v/", "HOSTS="+hosts, "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file="+hosts)
		s.followPastEachPause()
	})
	scenario(t, "address that its name has left", func(t *testing.T, member client) {
		if member == "rust" || member == "go" {
			t.Skip("it resolves names through the system, which takes no file of names from a test")
		}
		s := member.site(t)
		own, other := s.Nodes()[0], cluster.StartT(t, cluster.Config{Size: 1}).Nodes()[0]
		ownHost, port, _ := strings.Cut(cluster.Address(own.ClientURL), ":")
		otherHost, _, _ := strings.Cut(cluster.Address(other.ClientURL), ":")
		hosts := filepath.Join(t.TempDir(), "hosts")
		name := func(addresses ...string) {
			require.NoError(t, os.WriteFile(hosts+".new", []byte(strings.Join(append(addresses, ""), " store.test\n")), 0o600))
			require.NoError(t, os.Rename(hosts+".new", hosts))
		}
		for range 3 {
			other.Kill()
			name(ownHost, otherHost)
			s.joinAt("http://store.test:"+port, "HOSTS="+hosts, "JAVA_TOOL_OPTIONS=-Dsun.net.inetaddr.ttl=0 -Djdk.net.hosts.file="+hosts)
			s.until("it connects", func() bool { return s.member.ask("get") == "done" })
			name(ownHost)
			time.Sleep(6 * time.Second)
			require.NoError(t, errors.Join(other.Start(), other.WaitReady(s.ctx)))
			killed := time.Now()
			own.Kill()
			if s.member.ask("get") == "failed" {
				// Nothing but the name kept it from the other cluster.
				name(otherHost)
				s.until("it follows the name", func() bool { return s.member.ask("get") == "done" })
				return
			}
			// A client rightly uses its last addresses once it has waited a second, as in a stall.
			waited := time.Since(killed)
			require.GreaterOrEqual(t, waited, time.Second, "another cluster answered its read at once")
			t.Log("another cluster answered after", waited)
			s.member.kill()
			require.NoError(t, errors.Join(own.Start(), own.WaitReady(s.ctx)))
		}
		require.Fail(t, "another cluster answered its read")
	})
	scenario(t, "paused node is left", func(t *testing.T, member client) {
		s := &memberSite{rig: newRig(t, cluster.Config{Size: 3}, 4*patience), client: member}
		s.joinAt(strings.Join(s.Endpoints(), ","), "VIEWS=v/")
		s.followPastEachPause()
	})
}
