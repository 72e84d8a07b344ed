package compat

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// etcdctl runs the stock binary against some of the nodes.
type etcdctl struct {
	*rig
	binary string
	nodes  []*cluster.Node
}

func newEtcdctl(t *testing.T) etcdctl {
	r := newRig(t)
	ctl := etcdctl{r, filepath.Join(t.TempDir(), "etcdctl"), r.Nodes()}
	r.output(exec.Command("go", "build", "-o", ctl.binary, "../cmd/etcdctl"))
	return ctl
}

func TestEtcdctl(t *testing.T) {
	ctl := newEtcdctl(t)
	r := ctl.rig
	ctl.exercise("before")
	watch := r.start(ctl.cmd("watch", "signal", fmt.Sprint("--rev=", ctl.revision()+1)))
	ctl.nodes = r.killLeader()
	ctl.run("put", "signal", "killed")
	watch.expect("PUT", "signal", "killed")
	ctl.exercise("after")
	ctl.backUpUnderAudit(t)
}

func (c etcdctl) cmd(args ...string) *exec.Cmd {
	cmd := c.command(c.binary, args...)
	cmd.Env = append(os.Environ(), "ETCDCTL_ENDPOINTS="+strings.Join(cluster.Endpoints(c.nodes), ","))
	return cmd
}

func (c etcdctl) run(args ...string) string {
	return c.output(c.cmd(args...))
}

func (c etcdctl) revision() int64 {
	response, err := c.dial(c.nodes[0].ClientURL).Get(c.ctx, "any")
	require.NoError(c.t, err)
	return response.Header.Revision
}

func (c etcdctl) exercise(key string) {
	t := c.t
	require.Equal(t, "OK\n", c.run("put", key, "one"))
	first := fmt.Sprint("--rev=", c.revision())
	txn := c.cmd("txn")
	txn.Stdin = strings.NewReader(fmt.Sprintf("value(%q) = \"one\"\n\nput %s two\n\nget %s\n\n", key, key, key))
	require.Equal(t, "SUCCESS\n\nOK\n", c.output(txn))
	require.Equal(t, key+"\ntwo\n", c.run("get", key, "--prefix"))
	require.Equal(t, key+"\none\n", c.run("get", key, first))
	c.start(c.cmd("watch", key, first)).expect("PUT", key, "one", "PUT", key, "two")

	lease := strings.Fields(c.run("lease", "grant", "60"))[1]
	c.run("put", key, "leased", "--lease="+lease)
	require.Contains(t, c.run("lease", "keep-alive", "--once", lease), "keepalived with TTL(60)")
	require.Contains(t, c.run("lease", "timetolive", "--keys", lease), "attached keys(["+key+"])")
	c.run("lease", "revoke", lease)
	require.Empty(t, c.run("get", key))

	require.Equal(t, "held\n", c.run("lock", key+"-lock", "echo", "held"))
	candidate := c.start(c.cmd("elect", key+"-election", "me"))
	leaderKey := candidate.line()
	candidate.expect("me")
	c.start(c.cmd("elect", "--listen", key+"-election")).expect(leaderKey, "me")

	require.Contains(t, c.run("compact", fmt.Sprint(c.revision())), "compacted revision")
	output, err := c.cmd("get", key, first).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "required revision has been compacted")

	status := c.run("endpoint", "status")
	require.Equal(t, len(c.nodes), strings.Count(status, "\n"), status)
	require.Equal(t, 1, strings.Count(status, ", true, false,"), "one leader:\n%s", status)
	require.Equal(t, len(c.nodes), strings.Count(c.run("endpoint", "health"), "is healthy"))
	require.Equal(t, 5, strings.Count(c.run("member", "list"), "started"))
}
