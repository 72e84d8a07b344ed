package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// The guard resets connections under every kind of call, and the node thaws among what is left of them.
func TestPromisesHoldWhenGuardsResetConnections(t *testing.T) {
	s := start(t, trial.Config{Replicas: 1})
	s.Load.Mix(sized(2*pause, pause/5), sized(20, 300))
	s.deal(sized(3, 20), "freeze")
}

// etcd's client on its default settings never leaves a node whose connection stays open.
func TestUnchangedClientsKeepTheirSessionsWhenNodesFreeze(t *testing.T) {
	s := start(t, trial.Config{Direct: true})
	s.Load.Registers(pause)
	sessions := make([]*concurrency.Session, 40)
	s.must(each(len(sessions), len(sessions), func(i int) error {
		client, err := cluster.Dial(s.Endpoints()...)
		if err == nil {
			t.Cleanup(func() { _ = client.Close() })
			sessions[i], err = concurrency.NewSession(client, concurrency.WithTTL(int(sessionTTL.Seconds())))
		}
		return err
	}))
	leader, followers := s.roles()
	leader.Freeze()
	followers[0].Freeze()
	// A client gives its session up within a second of a TTL without an answer.
	time.Sleep(sessionTTL + 2*time.Second)
	lost := 0
	for _, session := range sessions {
		select {
		case <-session.Done():
			lost++
		default:
		}
	}
	require.Zero(t, lost, "sessions were lost")
	s.must(s.Mend())
}
