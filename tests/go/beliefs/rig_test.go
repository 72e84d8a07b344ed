//go:build thirdparty

package beliefs

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

const (
	patience = 90 * time.Second
	poll     = 100 * time.Millisecond
)

// client is the language of one of the libraries.
type client string

var clients = []client{"rust", "go", "java", "python"}

// attachedClients are the libraries that use Attach, behind a gate that has it.
var attachedClients = []client{"rust" + attachedSuffix, "go" + attachedSuffix}

const attachedSuffix = "-attached"

func (c client) isAttached() bool { return strings.HasSuffix(string(c), attachedSuffix) }

// playing returns the command line of the client's subject in a role.
func (c client) playing(role string, args ...string) []string {
	installed := filepath.Join(os.Getenv("COMPAT_TOOLS"), "believers", strings.TrimSuffix(string(c), attachedSuffix))
	command := []string{installed, role}
	switch c {
	case "java":
		command = []string{
			"java", "-Xmx512m", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC",
			"--class-path", installed + "/classes:" + installed + "/lib/*", strings.ToUpper(role[:1]) + role[1:],
		}
	case "python":
		command = []string{installed + "/bin/python", "-B", "../../compat/python/" + role + ".py"}
	}
	return append(command, args...)
}

// rig is a cluster under one test.
type rig struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

func newRig(t *testing.T, config cluster.Config, longest time.Duration) *rig {
	t.Parallel()
	nodes := cluster.StartT(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), longest)
	t.Cleanup(cancel)
	return &rig{nodes, t, ctx}
}

func (r *rig) dial(endpoints ...string) *clientv3.Client { return cluster.DialT(r.t, endpoints...) }

func (r *rig) until(what string, holds func() bool) {
	for ; !holds(); time.Sleep(poll) {
		require.NoError(r.t, r.ctx.Err(), what)
	}
}

func tidewater(args ...string) []string {
	return append([]string{os.Getenv(cluster.BinaryEnv)}, args...)
}

// run requires a command to succeed.
func (r *rig) run(command []string) string {
	cmd := exec.CommandContext(r.ctx, command[0], command[1:]...)
	var stderr strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), "TIDEWATER_ENDPOINTS="+strings.Join(r.Endpoints(), ",")), &stderr
	output, err := cmd.Output()
	require.NoError(r.t, err, "%v\n%s", command, &stderr)
	return string(output)
}

// process is a program that is killed when the test ends or runs out of time.
type process struct {
	*exec.Cmd
	t     *testing.T
	stdin io.Writer
	lines *bufio.Scanner
	// exited is closed once ProcessState is set.
	exited chan struct{}
}

func (r *rig) start(command []string, settings ...string) *process {
	cmd := exec.CommandContext(r.ctx, command[0], command[1:]...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), settings...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdin, err := cmd.StdinPipe()
	require.NoError(r.t, err)
	// This pipe outlives the process, so that what its children still print is heard.
	stdout, writer, err := os.Pipe()
	require.NoError(r.t, err)
	defer writer.Close()
	stderr, err := os.CreateTemp(r.t.TempDir(), "")
	require.NoError(r.t, err)
	defer stderr.Close()
	cmd.Stdout, cmd.Stderr = writer, stderr
	require.NoError(r.t, cmd.Start())
	p := &process{cmd, r.t, stdin, bufio.NewScanner(stdout), make(chan struct{})}
	go func() {
		_ = cmd.Wait()
		close(p.exited)
	}()
	r.t.Cleanup(func() {
		const shownBytes = 4000
		p.kill()
		stdout.Close()
		if text, _ := os.ReadFile(stderr.Name()); r.t.Failed() {
			r.t.Logf("%v:\n%s", command, text[max(0, len(text)-shownBytes):])
		}
	})
	return p
}

func (p *process) kill() {
	// It may have exited.
	_ = p.Process.Kill()
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) signal(signal syscall.Signal) { require.NoError(p.t, p.Process.Signal(signal)) }

func (p *process) line() string {
	require.True(p.t, p.lines.Scan(), "%v ended early, or the test ran out of time", p.Args)
	return p.lines.Text()
}

func (p *process) tell(line string) {
	_, err := fmt.Fprintln(p.stdin, line)
	require.NoError(p.t, err)
}

func (p *process) ask(question string) string {
	p.tell(question)
	return p.line()
}

// outage kills every node, and starts them again after meanwhile.
func (r *rig) outage(meanwhile func()) {
	cluster.Kill(r.Nodes()...)
	meanwhile()
	require.NoError(r.t, r.StartAll())
	require.NoError(r.t, r.WaitReady(r.ctx))
}
