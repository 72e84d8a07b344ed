//go:build thirdparty

package compat

// The programs in tests/compat take a mode and endpoints.
//
// In mode "kill" a program exercises its client, sets up a lease and a watch on "signal", prints
// "kill the leader" and waits for a line. By then the leader is dead and "signal" is "killed". It
// checks that the lease and the watch survived, exercises the client again, and exits with 0.
// If the line names an endpoint, the program's only node has died. Once its client reports that, it
// connects there and takes its lease and its watch up again.
//
// In mode "catch-up" it watches "history/" from revision 2 and prints each event's revision.
//
// In mode "pause" it sets up a lease and a watch on "signal", and prints "ready". It then prints each
// new value of that key, once the lease has been renewed after it.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func tool(path string) string {
	return filepath.Join(os.Getenv("COMPAT_TOOLS"), path)
}

// program is a command line that lacks only the mode and the endpoints.
type program []string

func (p program) start(r *rig, mode string, endpoints ...string) *process {
	return r.start(r.command(p[0], slices.Concat(p[1:], []string{mode}, endpoints)...))
}

func (p program) survivesKill(r *rig, moveTo string, endpoints ...string) {
	running := p.start(r, "kill", endpoints...)
	running.expect("kill the leader")
	_, err := r.dial(r.killLeader()[0].ClientURL).Put(r.ctx, "signal", "killed")
	require.NoError(r.t, err)
	_, err = fmt.Fprintln(running.stdin, moveTo)
	require.NoError(r.t, err)
	require.NoError(r.t, running.Wait())
}

// onOneNode is for clients that never move to another node by themselves.
func (p program) onOneNode(t *testing.T) {
	t.Run("follower", func(t *testing.T) {
		r := newRig(t)
		_, followers := r.leaderAndFollowers()
		p.survivesKill(r, "", followers[0].ClientURL)
	})
	t.Run("leader", func(t *testing.T) {
		r := newRig(t)
		leader, followers := r.leaderAndFollowers()
		p.survivesKill(r, followers[0].ClientURL, leader.ClientURL)
	})
}

// onAllNodes puts the leader first, so that a client that starts there has to move.
func (p program) onAllNodes(t *testing.T) {
	r := newRig(t)
	leader, followers := r.leaderAndFollowers()
	endpoints := []string{leader.ClientURL}
	for _, node := range followers {
		endpoints = append(endpoints, node.ClientURL)
	}
	p.survivesKill(r, "", endpoints...)
}

func (p program) catchesUpWithoutGap(t *testing.T) {
	r := newRig(t)
	running := p.start(r, "catch-up", r.brokenCatchUp())
	for revision := range historyLength {
		running.expect(fmt.Sprint(2 + revision))
	}
}

func (p program) outlastsAPauseOfEachNode(t *testing.T) {
	r := newRig(t)
	running := p.start(r, "pause", r.Endpoints()...)
	running.expect("ready")
	for i, node := range r.Nodes() {
		node.Pause()
		other, signal := r.dial(r.Nodes()[(i+1)%len(r.Nodes())].ClientURL), fmt.Sprint("paused ", i)
		// The put may fail while a leader is elected.
		for _, err := other.Put(r.ctx, "signal", signal); err != nil; _, err = other.Put(r.ctx, "signal", signal) {
			require.NoError(t, r.ctx.Err())
		}
		running.expect(signal)
		node.Resume()
	}
}

func TestPython(t *testing.T) {
	for _, client := range []string{"aetcd", "etcd3gw"} {
		t.Run(client, program{tool("python/bin/python"), "../../compat/python/with_" + client + ".py"}.onOneNode)
	}
}

func TestPythonWithSeveralAddresses(t *testing.T) {
	program{tool("python/bin/python"), "../../compat/python/with_grpcio.py"}.onAllNodes(t)
}

func TestOldGoClient(t *testing.T) {
	t.Run("kill", program{tool("go35")}.onAllNodes)
	t.Run("pause", program{tool("go35")}.outlastsAPauseOfEachNode)
}

func TestNode(t *testing.T) {
	node := program{"env", "NODE_PATH=" + tool("node/node_modules"), "node", "../../compat/node/with_etcd3.js"}
	t.Run("kill", node.onAllNodes)
	t.Run("catch-up", node.catchesUpWithoutGap)
}

func TestJava(t *testing.T) {
	java := program{"java", "-enableassertions", "--class-path", tool("java/*"), "../../compat/java/WithJetcd.java"}
	t.Run("kill", java.onAllNodes)
	t.Run("catch-up", java.catchesUpWithoutGap)
}

func TestRust(t *testing.T) {
	program{tool("rust/target/debug/with-etcd-client")}.onOneNode(t)
}
