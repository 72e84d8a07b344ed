package cluster

import (
	"context"
	"io"
	"net"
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

func TestLeaderIsFoundThoughItGreetsLate(t *testing.T) {
	c := StartT(t, Config{Size: 1})
	node := c.Nodes()[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := Address(node.ClientURL)
	node.ClientURL = "http://" + listener.Addr().String()
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			time.AfterFunc(1800*time.Millisecond, func() {
				defer client.Close()
				if server, err := net.Dial("tcp", address); err == nil {
					defer server.Close()
					go io.Copy(client, server)
					io.Copy(server, client)
				}
			})
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	leader, err := c.Leader(ctx)
	require.NoError(t, err)
	require.Same(t, node, leader)
}
