package faults

import (
	"crypto/tls"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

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
	shakeHands := func(protocols ...string) error {
		config := cluster.TLS(node.ClientURL)
		config.NextProtos = protocols
		conn, err := (&tls.Dialer{Config: config}).DialContext(s.ctx, "tcp", cluster.Address(node.ClientURL))
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}
	var paidFor atomic.Int64
	var newcomers errgroup.Group
	for range line {
		newcomers.Go(func() error {
			defer paidFor.Add(1)
			return shakeHands("tidewater-new", "h2")
		})
	}
	awaitLine(t, node, line)

	s.must(shakeHands("tidewater-session", "h2"))
	s.must(shakeHands("h2", "http/1.1"))
	stock, err := node.Client()
	s.must(err)
	defer stock.Close()
	_, err = stock.KeepAliveOnce(s.ctx, grant.ID)
	s.must(err)
	require.Less(t, paidFor.Load(), int64(line/2), "newcomers' handshakes came first")

	s.Heal()
	s.must(newcomers.Wait())
}
