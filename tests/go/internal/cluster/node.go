package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
)

const logTailBytes = 4096

// Node is one server: its addresses, its data folder and, while it runs, its process.
type Node struct {
	Index     int
	Name      string
	ClientURL string
	PeerURL   string
	DataDir   string
	LogPath   string
	// Flags and Env apply from the next start.
	Flags []string
	Env   []string

	command []string
	// peerAddress is where it listens, behind the proxy at PeerURL.
	peerAddress string

	mu      sync.Mutex
	process *process
}

func (n *Node) String() string { return n.Name }

type process struct {
	handle *os.Process
	exited chan struct{}
	// state is valid once exited is closed.
	state *os.ProcessState
	// ended means that the test asked for the exit.
	ended  bool
	paused bool
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Start starts the process, unless it is running. It does not wait for the node to serve.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return nil
	}
	log, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "=== started at %s\n", time.Now().UTC().Format(time.RFC3339Nano))
	cmd := exec.Command(n.command[0], slices.Concat(n.command[1:], n.Flags)...)
	cmd.Env = append(os.Environ(), n.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	// A test that panics or times out must leave no server behind.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	p := &process{handle: cmd.Process, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState says all that the error would.
		p.state = cmd.ProcessState
		close(p.exited)
	}()
	n.process = p
	return nil
}

// signal sends sig to a running process and returns a channel that is closed once it has exited.
func (n *Node) signal(sig syscall.Signal) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.process
	if !p.running() {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	p.paused = sig == syscall.SIGSTOP
	p.ended = p.ended || sig == syscall.SIGKILL || sig == syscall.SIGTERM
	// Either call fails only if the process has just exited.
	if sig == syscall.SIGSTOP || sig == syscall.SIGCONT {
		_ = syscall.Kill(-p.handle.Pid, sig)
	} else {
		_ = p.handle.Signal(sig)
	}
	return p.exited
}

// Kill sends SIGKILL to all the nodes at once and waits until they are gone.
func Kill(nodes ...*Node) {
	var guards []string
	for _, node := range nodes {
		guards = append(guards, children(node.PID())...)
	}
	var exits []<-chan struct{}
	for _, node := range nodes {
		exits = append(exits, node.signal(syscall.SIGKILL))
	}
	for _, exited := range exits {
		<-exited
	}
	// A node's ports and files stay open until its freeze guard has died too.
	for _, guard := range guards {
		waitExited(guard)
	}
}

// Kill sends SIGKILL and waits until the process is gone.
func (n *Node) Kill() { Kill(n) }

// Stop sends SIGTERM and waits for the exit. If ctx ends first, it kills the node and says so.
func (n *Node) Stop(ctx context.Context) error {
	select {
	case <-n.signal(syscall.SIGTERM):
		return nil
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%s did not stop on SIGTERM: %w", n.Name, ctx.Err())
	}
}

// Restart kills the process and starts it again.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Install changes the server's binary, from the next start.
func (n *Node) Install(binary string) { n.command = Command(binary) }

// SetFlag gives a flag a new value, from the next start.
func (n *Node) SetFlag(name, value string) {
	n.Flags = slices.DeleteFunc(n.Flags, func(flag string) bool { return strings.HasPrefix(flag, name+"=") })
	n.Flags = append(n.Flags, name+"="+value)
}

// Confine pins the node, from its next start, to one of the cores that this process may use.
func (n *Node) Confine() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	core := 0
	for skip := rand.IntN(allowed.Count()); skip > 0 || !allowed.IsSet(core); core++ {
		if allowed.IsSet(core) {
			skip--
		}
	}
	n.command = Pinned(core, 1, n.command...)
	return nil
}

// Pause freezes the process together with its freeze guard, so its sockets stay open.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Freeze is Pause, but leaves the node's freeze guard running, which resets its client connections.
func (n *Node) Freeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.process; p.running() {
		p.paused = true
		_ = p.handle.Signal(syscall.SIGSTOP) // It fails only if the process has just exited.
	}
}

// Resume wakes a paused process.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.PID() != 0 }

// Paused reports whether the process is frozen.
func (n *Node) Paused() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process.running() && n.process.paused
}

// PID returns the process id, or 0 if the node is not running.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.process.running() {
		return 0
	}
	return n.process.handle.Pid
}

// Crashed returns an error if the last process exited without being asked to.
func (n *Node) Crashed() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil || n.process.running() || n.process.ended {
		return nil
	}
	return fmt.Errorf("%s exited by itself (%s); its log ends:\n%s", n.Name, n.process.state, n.LogTail())
}

// LogTail returns the end of what the node has printed.
func (n *Node) LogTail() string {
	log, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

// Client connects to this node alone. The caller closes it.
func (n *Node) Client() (*clientv3.Client, error) { return Dial(n.ClientURL) }

// Status asks the node for its status once, over a new connection.
func (n *Node) Status(ctx context.Context) (*clientv3.StatusResponse, error) {
	return n.statusWithin(ctx, probeTimeout)
}

func (n *Node) statusWithin(ctx context.Context, timeout time.Duration) (*clientv3.StatusResponse, error) {
	var status *clientv3.StatusResponse
	err := n.probe(ctx, timeout, func(ctx context.Context, client *clientv3.Client) (err error) {
		status, err = client.Status(ctx, n.ClientURL)
		return err
	})
	return status, err
}

func (n *Node) get(path string) (*http.Response, error) {
	transport := &http.Transport{TLSClientConfig: TLS(n.ClientURL), DisableKeepAlives: true}
	return (&http.Client{Transport: transport, Timeout: probeTimeout}).Get(n.ClientURL + path)
}

// Ready asks /readyz once. It is what an operator waits for before touching the next node.
func (n *Node) Ready() error {
	reply, err := n.get("/readyz")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz answers %s", reply.Status)
	}
	return nil
}

// Metric returns the value of a series without labels.
func (n *Node) Metric(name string) (float64, error) {
	reply, err := n.get("/metrics")
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no series %s", n.Name, name)
}

// probe uses a new connection, because gRPC backs off for long on one that has failed.
func (n *Node) probe(ctx context.Context, timeout time.Duration, call func(context.Context, *clientv3.Client) error) error {
	client, err := n.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, client)
}

// WaitReady waits until the node serves a linearizable read and says that it is ready. It fails at
// once if the node exits.
func (n *Node) WaitReady(ctx context.Context) error {
	for {
		err := n.probe(ctx, probeTimeout, func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Get(ctx, "ready")
			return err
		})
		if err == nil {
			err = n.Ready()
		}
		if err == nil {
			return nil
		}
		if crash := n.Crashed(); crash != nil {
			return crash
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s does not serve (%w); its log ends:\n%s", n.Name, err, n.LogTail())
		case <-time.After(pollInterval):
		}
	}
}

// Wipe kills the node and deletes its data folder.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir)
}

const reachNote = "log-reach"

// SaveData copies the data folder to a new folder. A running node is frozen meanwhile, so the
// copy is what a volume snapshot would hold.
func (n *Node) SaveData(to string) error {
	if n.Running() && !n.Paused() {
		n.Pause()
		defer n.Resume()
		if err := waitFrozen(n.PID()); err != nil {
			return err
		}
	}
	// The server replaces this file now and then, and a block snapshot would bring its inode back.
	_ = os.Remove(to + reachNote)
	if err := os.Link(filepath.Join(n.DataDir, reachNote), to+reachNote); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return copyFolder(n.DataDir, to)
}

// RollBack kills the node and replaces its data folder with a copy made by SaveData. The files are
// new ones, so the server can tell.
func (n *Node) RollBack(from string) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return copyFolder(from, n.DataDir)
}

// RollBackInPlace is RollBack as a block snapshot does it: the folders and files that remain keep
// their inodes, so nothing on the disk tells that they are old.
func (n *Node) RollBackInPlace(from string) error {
	n.Kill()
	err := fs.WalkDir(os.DirFS(n.DataDir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if _, err = os.Stat(filepath.Join(from, path)); errors.Is(err, fs.ErrNotExist) {
			return os.Remove(filepath.Join(n.DataDir, path))
		}
		return err
	})
	// Or the file may keep two names, and cp would then make a new one.
	_ = os.Remove(filepath.Join(n.DataDir, reachNote))
	if moved := os.Rename(from+reachNote, filepath.Join(n.DataDir, reachNote)); !errors.Is(moved, fs.ErrNotExist) {
		err = errors.Join(err, moved)
	}
	return errors.Join(err, copyFolder(from, n.DataDir))
}

func copyFolder(from, to string) error {
	if output, err := exec.Command("cp", "-a", "-T", from, to).CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(output)))
	}
	return nil
}
