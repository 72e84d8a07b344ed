package move

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
)

// liveMove is a running etcd, the cluster that is to take its place, and the balancer that clients dial.
type liveMove struct {
	t               *testing.T
	etcd, tidewater *store
	// balanced has an address for each member. serving says whose members they lead to.
	balanced []string
	serving  atomic.Pointer[store]
}

// startEtcd starts etcd, and lays out a Tidewater cluster of the same size.
func startEtcd(t *testing.T, size int, secured bool, flags ...string) *liveMove {
	layOut := func(command []string) *store {
		c := must(cluster.New(cluster.Config{Size: size, Dir: t.TempDir(), Command: command, Direct: true, Flags: append([]string{"--bcrypt-cost=4"}, flags...)}))
		t.Cleanup(func() {
			c.Close()
			for _, node := range c.Nodes() {
				if t.Failed() {
					t.Logf("end of the log of %s:\n%s", node.ClientURL, node.LogTail())
				}
			}
		})
		return &store{Cluster: c, t: t}
	}
	m := &liveMove{t: t, etcd: layOut([]string{filepath.Join(etcdDir, "etcd")}), tidewater: layOut(nil)}
	if secured {
		m.certify()
	}
	m.etcd.restart()
	if secured {
		m.etcd.addUsers()
		m.tidewater.login = m.etcd.login
	}
	m.serving.Store(m.etcd)
	for index := range size {
		m.balanced = append(m.balanced, m.balance(index))
	}
	return m
}

// certify gives each side an authority of its own, and has both accept the clients of either.
func (m *liveMove) certify() {
	var authorities []byte
	both := filepath.Join(m.t.TempDir(), "authorities.pem")
	for _, s := range []*store{m.etcd, m.tidewater} {
		s.files = must(s.RequireCertificates())
		authorities = append(authorities, must(os.ReadFile(s.files.CA))...)
		for _, node := range s.Nodes() {
			node.SetFlag("--trusted-ca-file", both)
		}
	}
	for _, node := range m.etcd.Nodes() {
		node.SetFlag("--auth-token", "jwt,sign-method=ES256,priv-key="+m.etcd.files.Key)
	}
	require.NoError(m.t, os.WriteFile(both, authorities, 0o600))
}

// balance stands for a load balancer, which sends each new connection to the store that is serving.
func (m *liveMove) balance(index int) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	m.t.Cleanup(func() { listener.Close() })
	go relay(listener, func() string { return cluster.Address(m.serving.Load().Nodes()[index].ClientURL) })
	scheme, _, _ := strings.Cut(m.etcd.Endpoints()[0], "//")
	return scheme + "//" + listener.Addr().String()
}

// dial is a stock client behind the balancer. It logs in as store.dial does.
//
// One with a password leaves out the first of several members, which is the one of etcd's that tests kill. It would
// log in again for its watches during etcd's election, and etcd's "leader changed" then ends them, with or without a move.
func (m *liveMove) dial(login string) *clientv3.Client {
	user, password, _ := strings.Cut(login, ":")
	endpoints := m.balanced
	if login != "" && len(endpoints) > 1 {
		endpoints = endpoints[1:]
	}
	client := must(clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: cluster.TLS(m.etcd.Endpoints()[0]), Logger: zap.NewNop(),
		Username: user, Password: password, DialTimeout: patience,
	}))
	m.t.Cleanup(func() { client.Close() })
	return client
}

func (m *liveMove) arguments(args ...string) []string {
	all := []string{"move", "--etcd", strings.Join(m.etcd.Endpoints(), ",")}
	if m.etcd.login != "" {
		all = append(all, "--etcd-cacert", m.etcd.files.CA)
	}
	return append(all, args...)
}

func (m *liveMove) run(args ...string) string {
	m.t.Helper()
	return m.tidewater.run(m.arguments(args...)...)
}

func (m *liveMove) refuses(reason string, args ...string) {
	m.t.Helper()
	output, err := m.tidewater.command(m.arguments(args...)...).CombinedOutput()
	require.Error(m.t, err, "%s", output)
	require.Contains(m.t, string(output), reason)
}

type begun struct {
	File    string
	Cluster string `json:"etcd_cluster"`
	Epoch   int64
}

func (m *liveMove) snapshot() (it begun) {
	require.NoError(m.t, json.Unmarshal([]byte(m.run("begin", "--json", filepath.Join(m.t.TempDir(), "etcd.db"))), &it))
	return it
}

// found imports the snapshot on every member, and starts them.
func (m *liveMove) found(it begun) {
	for _, node := range m.tidewater.Nodes() {
		m.tidewater.run(slices.Concat([]string{"import", it.File, "--follow", it.Cluster, "--epoch", fmt.Sprint(it.Epoch)}, node.Flags)...)
	}
	require.NoError(m.t, os.Remove(it.File))
	m.tidewater.restart()
}

// background is a command that runs beside the test.
type background struct {
	command *exec.Cmd
	file    string
	ended   chan error
}

func (s *store) spawn(args ...string) *background {
	it := &background{command: s.command(args...), file: filepath.Join(s.t.TempDir(), "output"), ended: make(chan error, 1)}
	output := must(os.Create(it.file))
	defer output.Close()
	it.command.Stdout, it.command.Stderr = output, output
	it.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(s.t, it.command.Start())
	go func() { it.ended <- it.command.Wait() }()
	s.t.Cleanup(func() {
		if s.t.Failed() {
			s.t.Logf("%v printed:\n%s", args, it.output())
		}
	})
	return it
}

func (b *background) output() string { return string(must(os.ReadFile(b.file))) }

// kill ends the command, and those that it has started.
func (b *background) kill() {
	if len(b.ended) == 0 {
		_ = syscall.Kill(-b.command.Process.Pid, syscall.SIGKILL) // It may have just ended.
	}
	<-b.ended
}

func (b *background) wait(t *testing.T) error {
	t.Helper()
	eventually(t, "the command ends", func() bool { return len(b.ended) > 0 })
	return <-b.ended
}

func (m *liveMove) follow() *background { return m.tidewater.spawn(m.arguments("follow")...) }

// cutOverUntilSwitch starts a cut-over, and returns once its switch has begun. The switch ends with finish.
func (m *liveMove) cutOverUntilSwitch(args ...string) (command *background, finish func()) {
	m.t.Helper()
	pipe := filepath.Join(m.t.TempDir(), "switch")
	require.NoError(m.t, syscall.Mkfifo(pipe, 0o600))
	command = m.tidewater.spawn(m.arguments(append([]string{"cut-over", "--json", "--switch", "cat " + pipe}, args...)...)...)
	opened := make(chan io.Closer, 1)
	go func() {
		if file, err := os.OpenFile(pipe, os.O_WRONLY, 0); err == nil {
			opened <- file
		}
	}()
	select {
	case file := <-opened:
		return command, func() { file.Close() }
	case err := <-command.ended:
		m.t.Fatalf("the cut-over ended before its switch: %v", err)
		return nil, nil
	}
}

func (m *liveMove) switchClients() {
	m.serving.Store(m.tidewater)
	cluster.Kill(m.etcd.Nodes()...)
}

// cutOver returns how long the command says that writes paused, in seconds.
func (m *liveMove) cutOver(args ...string) float64 {
	m.t.Helper()
	command, finish := m.cutOverUntilSwitch(args...)
	m.switchClients()
	finish()
	require.NoError(m.t, command.wait(m.t))
	lines := bytes.Split(bytes.TrimSpace([]byte(command.output())), []byte("\n"))
	var done struct {
		Stage string
		Pause float64 `json:"pause_seconds"`
	}
	require.NoError(m.t, json.Unmarshal(lines[len(lines)-1], &done))
	require.Equal(m.t, "open", done.Stage)
	return done.Pause
}

// awaitCopy waits until a client of the following cluster sees a change that is made on etcd now.
func (m *liveMove) awaitCopy(etcd, follower *clientv3.Client) {
	m.t.Helper()
	var revision int64
	eventually(m.t, "etcd takes a write", func() bool {
		reply, err := etcd.Put(m.t.Context(), "/app/marker", "")
		if err == nil {
			revision = reply.Header.Revision
		}
		return err == nil
	})
	eventually(m.t, "the write is copied", func() bool {
		reply, err := follower.Get(m.t.Context(), "/app/marker")
		return err == nil && reply.Count == 1 && reply.Kvs[0].ModRevision == revision
	})
}

// leadFromFirst makes etcd's first member its leader, and returns it.
func (m *liveMove) leadFromFirst(root *clientv3.Client) *cluster.Node {
	ctx, first := m.t.Context(), m.etcd.Nodes()[0]
	id := must(root.Status(ctx, first.ClientURL)).Header.MemberId
	eventually(m.t, "etcd's first member leads", func() bool {
		_, _ = root.MoveLeader(ctx, id) // Only the leader accepts it, and each call goes to the next member.
		status, err := root.Status(ctx, first.ClientURL)
		return err == nil && status.Leader == id
	})
	return first
}
