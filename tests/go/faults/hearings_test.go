package faults

import (
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

func shakeHands(t *testing.T, node *cluster.Node, protocols ...string) error {
	config := cluster.TLS(node.ClientURL)
	config.NextProtos = protocols
	conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", cluster.Address(node.ClientURL))
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return err
}

// A node pays for a newcomer's handshake only when it can start that client. Whoever may have a
// session passes that line, which is judged by how far the line has moved meanwhile.
func TestSessionsAndProbesPassALineOfHandshakes(t *testing.T) {
	const line = 600
	s := start(t, trial.Config{Voters: 3, PlainDisks: true, TLS: true})
	leader, followers := s.roles()
	node := followers[0]
	s.narrow(node)
	grant, err := s.On(leader).Etcd.Grant(s.ctx, 600)
	s.must(err)
	fillLink(t, s.Cluster, node)
	var paidFor atomic.Int64
	var newcomers errgroup.Group
	for range line {
		newcomers.Go(func() error {
			defer paidFor.Add(1)
			return shakeHands(t, node, "tidewater-new", "h2")
		})
	}
	awaitLine(t, node, line)

	s.must(shakeHands(t, node, "tidewater-session", "h2"))
	s.must(shakeHands(t, node, "h2", "http/1.1"))
	stock, err := node.Client()
	s.must(err)
	defer stock.Close()
	_, err = stock.KeepAliveOnce(s.ctx, grant.ID)
	s.must(err)
	require.Less(t, paidFor.Load(), int64(line/2), "newcomers' handshakes came first")

	s.Heal()
	s.must(newcomers.Wait())
}

// Newcomers wait without a limit, so their line could take every descriptor.
func TestLineOfHandshakesLeavesDescriptorsForSessions(t *testing.T) {
	const connections, sessions = 1024 - 384, 8
	limited := []string{"sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh", os.Getenv(cluster.BinaryEnv), "serve"}
	c := cluster.StartT(t, cluster.Config{Size: 3, TLS: true, Dir: keptDir(t), Command: limited})
	node := c.Nodes()[0]
	require.NoError(t, node.Confine())
	require.NoError(t, node.Restart())
	require.NoError(t, node.WaitReady(t.Context()))
	fillLink(t, c, node)
	var closed atomic.Int64
	var newcomers sync.WaitGroup
	// All of them fit, and leave less room than the sessions need.
	for range connections - sessions + 1 {
		newcomers.Go(func() {
			if shakeHands(t, node, "tidewater-new", "h2") != nil {
				closed.Add(1)
			}
		})
	}
	t.Cleanup(newcomers.Wait)
	require.Eventually(t, func() bool { return closed.Load() > 1 }, trial.Patience, pause, "no newcomer gave way")
	for range sessions {
		require.Eventually(t, func() bool { return shakeHands(t, node, "tidewater-session", "h2") == nil }, trial.Patience, pause)
	}
	require.Less(t, closed.Load(), int64(connections/10), "more gave way than had to")
}

// The command gives a node 3 s, and the line may take 1.8 s and more.
func TestStatusAsksToPassALineOfHandshakes(t *testing.T) {
	offers := make(chan []string, 16)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offers <- hello.SupportedProtos
			return nil, errors.ErrUnsupported
		},
	})
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake() // It ends at the hello.
			conn.Close()
		}
	}()
	status := exec.Command(os.Getenv(cluster.BinaryEnv), "status", "--endpoints=https://"+listener.Addr().String())
	output, _ := status.CombinedOutput() // Nothing answers it.
	require.NotEmpty(t, offers, "%s", output)
	require.Contains(t, <-offers, "tidewater-session")
}
