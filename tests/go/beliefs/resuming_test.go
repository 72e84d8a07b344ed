//go:build thirdparty

package beliefs

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

func TestRuleOfResuming(t *testing.T) {
	t.Parallel()
	etcd := filepath.Join(os.Getenv("COMPAT_TOOLS"), "believers", "etcd")
	siteOn := func(t *testing.T, member client, server string) *memberSite {
		r := newRig(t, cluster.Config{Size: 1, Command: cluster.Command(server)}, 2*patience)
		return &memberSite{rig: r, admin: r.dial(r.Endpoints()...), front: r.gate(0), client: member}
	}
	for name, server := range map[string]string{"": os.Getenv(cluster.BinaryEnv), " on etcd": etcd} {
		scenario(t, "compacted view fetches what changed"+name, func(t *testing.T, member client) {
			// The keys that stay and those that change each fill more than one page.
			const old, added, valueBytes = 1200, 600, 2000
			s := siteOn(t, member, server)
			s.putMany("v/old", old, strings.Repeat("x", valueBytes))
			s.do(clientv3.OpPut("v/x", "1"))
			s.do(clientv3.OpPut("w/only", ""))
			s.join("VIEWS=v/ w/ empty/")
			keys := old + 2
			s.untilKeys(keys)
			var sent atomic.Int64
			s.front.set(anyKind, func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
				forward.ServeHTTP(metered{w, &sent}, r)
			})
			resume := func(x int, changes func()) {
				s.missAndCompact(changes)
				s.until("it has resumed", func() bool { now := s.state(); return now.keys == keys && now.x == x })
				bytes := sent.Swap(0)
				t.Log("bytes:", bytes)
				require.Less(t, bytes, int64(old*valueBytes/4))
			}

			resume(2, func() {
				s.putMany("v/new", added, "")
				s.do(clientv3.OpPut("v/x", "2"))
				keys += added
			})
			// The count of v/ stays the same, and x must keep its value.
			resume(2, func() {
				s.do(clientv3.OpDelete("v/old1100"))
				s.do(clientv3.OpPut("v/other", ""))
				s.do(clientv3.OpDelete("w/only"))
				keys--
			})
			s.do(clientv3.OpDelete("v/other"))
			s.untilKeys(keys - 1)
			s.do(clientv3.OpPut("v/old1100", ""))
			s.untilKeys(keys)
		})
	}
	// After a restore, etcd has the same id and a higher revision, and answers old watches with "compacted".
	scenario(t, "value that etcd has rolled back", func(t *testing.T, member client) {
		s := siteOn(t, member, etcd)
		node, backup := s.Nodes()[0], filepath.Join(t.TempDir(), "backup")
		s.do(clientv3.OpPut("v/x", "1"))
		node.Kill()
		require.NoError(t, node.SaveData(backup))
		s.outage(func() {})
		s.do(clientv3.OpPut("v/x", "2"))
		s.join("VIEWS=v/")
		s.untilKeys(1)
		require.Equal(t, 2, s.state().x)
		s.missAndCompact(func() {
			s.outage(func() { require.NoError(t, node.RollBack(backup)) })
		})
		s.until("it has the older value", func() bool { return s.state().x == 1 })
	})
	scenarioOnBothPaths(t, "compacted cluster with the same keys", func(t *testing.T, member client) {
		s := member.site(t)
		s.do(clientv3.OpPut("v/x", "1"))
		s.join("VIEWS=v/")
		s.untilKeys(1)
		s.missAndCompact(func() {
			next := cluster.StartT(t, cluster.Config{Size: 1})
			s.admin = s.dial(next.Endpoints()...)
			s.do(clientv3.OpPut("v/x", "2"))
			s.front.leadTo(next.Nodes()[0])
		})
		s.until("it has the new cluster's value", func() bool { return s.state().x == 2 })
	})
}

// missAndCompact keeps changes from the member until they are no longer in history.
func (s *memberSite) missAndCompact(changes func()) {
	s.member.signal(syscall.SIGSTOP)
	s.until("it has stopped", func() bool {
		stat, _ := os.ReadFile(fmt.Sprint("/proc/", s.member.Process.Pid, "/stat"))
		return strings.Contains(string(stat), ") T ")
	})
	s.front.CloseClientConnections()
	changes()
	var revision int64
	for range 3 {
		revision = s.do(clientv3.OpPut("elsewhere", "")).Put().Header.Revision
	}
	_, err := s.admin.Compact(s.ctx, revision, clientv3.WithCompactPhysical())
	require.NoError(s.t, err)
	s.member.signal(syscall.SIGCONT)
}

func (s *memberSite) putMany(prefix string, count int, value string) {
	var puts []clientv3.Op
	for n := range count {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%04d", prefix, n), value))
	}
	for batch := range slices.Chunk(puts, 100) {
		s.do(clientv3.OpTxn(nil, batch, nil))
	}
}

// metered counts the bytes of an answer.
type metered struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (m metered) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m metered) Write(data []byte) (int, error) {
	m.bytes.Add(int64(len(data)))
	return m.ResponseWriter.Write(data)
}
