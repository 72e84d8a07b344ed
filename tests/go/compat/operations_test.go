package compat

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// The etcdctl commands of docs/operations.md, through the whole life of one member.
func TestEtcdctlChangesMembersAndBacksUp(t *testing.T) {
	ctl := newEtcdctl(t)
	r := ctl.rig
	ctl.run("put", "kept", "value")

	newcomer, err := r.NewMember(ctl.nodes)
	require.NoError(t, err)
	// It is announced under the address of a node that never starts, and then corrected.
	spare, err := r.NewMember(ctl.nodes)
	require.NoError(t, err)
	added := ctl.run("member", "add", newcomer.Name, "--learner", "--peer-urls", spare.PeerURL)
	require.Contains(t, added, `ETCD_INITIAL_CLUSTER_STATE="existing"`)
	id := strings.Fields(added)[1]
	ctl.run("member", "update", id, "--peer-urls", newcomer.PeerURL)
	require.NoError(t, newcomer.Start())
	require.Eventually(t, func() bool { return ctl.cmd("member", "promote", id).Run() == nil }, patience, poll)
	require.NoError(t, newcomer.WaitReady(r.ctx))

	require.Contains(t, ctl.run("move-leader", id), "to "+id)
	leader, _ := r.leaderAndFollowers()
	require.Same(t, newcomer, leader)

	one := etcdctl{r, ctl.binary, []*cluster.Node{newcomer}}
	backup := filepath.Join(t.TempDir(), "backup")
	one.run("snapshot", "save", backup)
	verify := r.command(os.Getenv(cluster.BinaryEnv), "backup", "verify", backup)
	require.Contains(t, r.output(verify), "revision 2, 1 keys")

	ctl.run("member", "remove", id)
	require.Eventually(t, func() bool { return !newcomer.Running() }, patience, poll)
	for _, node := range ctl.nodes {
		require.NoError(t, node.WaitReady(r.ctx))
	}
	require.NotContains(t, ctl.run("member", "list"), id)
	require.Equal(t, "kept\nvalue\n", ctl.run("get", "kept"))
}
