package cluster

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func put(node *Node, timeout time.Duration) error {
	client, err := node.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err = client.Put(ctx, "key", "value")
	return err
}

// A fault that did nothing would let every other test pass.
func TestFaultsTakeEffect(t *testing.T) {
	c := StartT(t, Config{Size: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	leader, err := c.Leader(ctx)
	require.NoError(t, err)
	require.NoError(t, put(leader, time.Minute))
	require.NoError(t, leader.SaveData(filepath.Join(t.TempDir(), "copy")))

	c.Isolate(leader)
	require.Error(t, put(leader, 2*time.Second), "an isolated node committed")
	require.NoError(t, Except(c.Nodes(), leader)[0].WaitReady(ctx))
	successor, err := c.Leader(ctx)
	require.NoError(t, err)
	require.NotSame(t, leader, successor)
	c.Heal()
	require.NoError(t, c.WaitReady(ctx))

	leader.Pause()
	require.Error(t, put(leader, time.Second), "a paused node answered")
	require.NoError(t, leader.Restart())
	require.NoError(t, c.WaitReady(ctx))
	require.NoError(t, leader.Crashed())
}
