//go:build thirdparty

package beliefs

import (
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// joinBesideAnEdge gives the member only the gate, and waits until it has asked for the nodes.
func (s *memberSite) joinBesideAnEdge() (edge *cluster.Node) {
	voters := s.Nodes()
	edge = s.StartEdgeT(s.t, voters)
	s.until("the edge is listed", func() bool {
		command := tidewater("status", "--endpoints", voters[0].ClientURL)
		rows, err := exec.CommandContext(s.ctx, command[0], command[1:]...).Output()
		return err == nil && strings.Contains(string(rows), "edge of")
	})
	// A node that was listed as it started is offered to clients from the next topology on.
	time.Sleep(time.Second)
	var isTold atomic.Bool
	for _, kind := range []string{"memberlist", "list"} {
		s.front.set(kind, func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			forward.ServeHTTP(w, r)
			isTold.Store(true)
		})
	}
	s.join("VIEWS=v/", "KEY=registered", "LEARNS=1")
	s.until("it has asked for the nodes", isTold.Load)
	s.do(clientv3.OpPut("v/first", ""))
	s.untilKeys(1)
	return edge
}

func (s *memberSite) loseTheGate() {
	require.NoError(s.t, s.front.Config.Close())
	s.do(clientv3.OpPut("v/second", ""))
	s.untilKeys(2)
}

func TestRuleOfLearning(t *testing.T) {
	t.Parallel()
	scenario(t, "it falls back on an edge before a voter", func(t *testing.T, member client) {
		s := member.site(t)
		edge := s.joinBesideAnEdge()
		s.loseTheGate()
		s.until("it follows through the edge", func() bool {
			watches, _ := edge.Metric("tidewater_watches")
			views, _ := edge.Metric("tidewater_views")
			return watches+views > 0
		})
	})
	scenario(t, "it stays out of a learnt address that a stranger has taken", func(t *testing.T, member client) {
		s := member.site(t)
		edge := s.joinBesideAnEdge()
		edge.Kill()
		strangers := cluster.StartT(t, cluster.Config{Size: 1, Prepare: func(node *cluster.Node) error {
			node.SetFlag("--listen-client-urls", node.ClientURL+","+edge.ClientURL)
			return nil
		}})
		s.loseTheGate()
		s.until("a put is done", func() bool { return s.member.ask("put") == "done" })
		require.NotEmpty(t, s.do(clientv3.OpGet("written")).Get().Kvs)
		read, err := s.dial(strangers.Endpoints()...).Get(s.ctx, "written")
		require.NoError(t, err)
		require.EqualValues(t, 1, read.Header.Revision, "the stranger was written to")
	})
}

// Java and Python learn nodes only since 0.6.0, so their programs may be behind a firewall unawares.
func TestRuleOfLearningBehindAFirewall(t *testing.T) {
	t.Parallel()
	for _, member := range []client{"java", "python"} {
		t.Run(string(member)+"/it only knocks on a learnt node that is silent", func(t *testing.T) {
			s := member.site(t)
			edge := s.joinBesideAnEdge()
			edge.Kill()
			silent, err := net.Listen("tcp", cluster.Address(edge.ClientURL))
			require.NoError(t, err)
			defer silent.Close()
			s.loseTheGate()
			require.NoError(t, silent.(*net.TCPListener).SetDeadline(time.Now().Add(patience)))
			first, err := silent.Accept()
			require.NoError(t, err)
			defer first.Close()
			_, err = first.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, "it has spoken to the silent node, and so waited for it")
		})
	}
}
