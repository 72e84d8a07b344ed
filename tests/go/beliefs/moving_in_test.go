//go:build thirdparty

package beliefs

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func TestRuleOfMovingIn(t *testing.T) {
	t.Parallel()
	etcd := filepath.Join(os.Getenv("COMPAT_TOOLS"), "believers", "etcd")
	scenario(t, "leader stays through a move from etcd", func(t *testing.T, member client) {
		r := newRig(t, cluster.Config{Size: 1, Command: cluster.Command(etcd)}, 4*patience)
		s := &memberSite{rig: r, admin: r.dial(r.Endpoints()...), front: r.gate(0), client: member}
		s.join("KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		lease, token := s.leaseOf("instance"), s.state().token

		heirs, err := cluster.New(cluster.Config{Size: 1, Dir: t.TempDir()})
		require.NoError(t, err)
		t.Cleanup(heirs.Close)
		heir, file := heirs.Nodes()[0], filepath.Join(t.TempDir(), "etcd.db")
		move := func(args ...string) *exec.Cmd {
			command := tidewater(append([]string{"move", "--etcd", r.Endpoints()[0], "--endpoints", heir.ClientURL}, args...)...)
			return exec.CommandContext(s.ctx, command[0], command[1:]...)
		}
		var begun struct {
			Cluster string `json:"etcd_cluster"`
		}
		output, err := move("begin", "--json", file).Output()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(output, &begun))
		s.run(tidewater(slices.Concat([]string{"import", file, "--follow", begun.Cluster}, heir.Flags)...))
		require.NoError(t, heir.Start())
		require.NoError(t, heirs.WaitReady(s.ctx))
		output, _ = move("cut-over", "--switch", "false", "--expendable-ttl", "8s").CombinedOutput()
		require.Contains(t, string(output), "both renew sessions")
		s.giveWayTo(heir)
		require.NoError(t, move("cut-over", "--switch", "true").Run())

		s.untilMore("keepalive", 4)
		require.Equal(t, lease, s.leaseOf("instance"))
		s.untilLeading(true)
		require.Equal(t, token, s.state().token)
	})
}
