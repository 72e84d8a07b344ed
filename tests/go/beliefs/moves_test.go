//go:build thirdparty

package beliefs

import (
	"net/http"
	"strings"
	"sync"
	"testing"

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
	scenario(t, "paused node is left", func(t *testing.T, member client) {
		s := &memberSite{rig: newRig(t, cluster.Config{Size: 3}, 4*patience), client: member}
		s.joinAt(strings.Join(s.Endpoints(), ","), "VIEWS=v/")
		s.followPastEachPause()
	})
}
