// A small cluster of real nodes, and the verdict.
package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater"
)

var (
	host     = fmt.Sprintf("127.16.%d.%d", 1+rand.N(250), 1+rand.N(250))
	control  = os.Args[len(os.Args)-1] == "control"
	bg       = context.Background()
	dir      = must(os.MkdirTemp("", "case-"))
	nextPort atomic.Int32
	mu       sync.Mutex
	children []*exec.Cmd
	began    = time.Now()
)

func init() {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGINT, syscall.SIGTERM)
	go func() { <-stop; finish(2, "interrupted") }()
}

func address() string { return fmt.Sprintf("%s:%d", host, 21000+nextPort.Add(1)) }

func say(format string, values ...any) {
	fmt.Printf("%6.2f  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, values...))
}

// finish ends every child, prints the verdict and exits: 1 for the bug, 0 if right, 2 if not set up.
func finish(code int, format string, values ...any) {
	mu.Lock()
	for _, child := range children {
		_ = child.Process.Kill()
		_ = child.Wait()
	}
	_ = os.RemoveAll(dir)
	fmt.Printf("%s: %s\n", [...]string{"ok", "BUG", "not set up"}[code], fmt.Sprintf(format, values...))
	os.Exit(code)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cases has each file's case, by the name that is given as the first argument.
var cases = map[string]func(){}

// main turns a failed step of the set-up into exit code 2.
func main() {
	defer func() { finish(2, "%v", recover()) }()
	cases[os.Args[1]]()
}

func verdict(isBug bool, format string, values ...any) {
	finish(map[bool]int{true: 1}[isBug], format, values...)
}

func has(argument string) bool { return slices.Contains(os.Args[2:], argument) }

func within(span time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(bg, span)
	time.AfterFunc(span+time.Second, cancel)
	return ctx
}

func until(span time.Duration, holds func() bool) bool {
	for end := time.Now().Add(span); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func spawn(log string, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	out := must(os.OpenFile(filepath.Join(dir, log), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	mu.Lock()
	defer mu.Unlock()
	must(0, cmd.Start())
	children = append(children, cmd)
	return cmd
}

type Cluster struct {
	Clients, Peers []string
	flags          []string
	nodes          []*exec.Cmd
}

func NewCluster(size int, flags ...string) *Cluster {
	c := &Cluster{flags: flags, nodes: make([]*exec.Cmd, size)}
	for range size {
		c.Clients, c.Peers = append(c.Clients, address()), append(c.Peers, address())
	}
	c.StartAll()
	return c
}

func (c *Cluster) folder(n int) string { return filepath.Join(dir, "data-"+c.Peers[n]) }

func (c *Cluster) identity(n int) []string {
	var members []string
	for m, peer := range c.Peers {
		members = append(members, fmt.Sprintf("n%d=http://%s", m, peer))
	}
	return []string{fmt.Sprintf("--name=n%d", n), "--data-dir=" + c.folder(n),
		"--initial-cluster=" + strings.Join(members, ","), "--initial-advertise-peer-urls=http://" + c.Peers[n]}
}

func (c *Cluster) Start(n int) {
	argv := []string{os.Getenv("TIDEWATER_BIN"), "serve"}
	if server := os.Getenv("SERVER"); server != "" { // SERVER=etcd runs etcd's nodes instead.
		argv = []string{server}
	}
	argv = append(append(argv, c.identity(n)...), "--listen-client-urls=http://"+c.Clients[n],
		"--advertise-client-urls=http://"+c.Clients[n], "--listen-peer-urls=http://"+c.Peers[n])
	c.nodes[n] = spawn(fmt.Sprintf("n%d.log", n), append(argv, c.flags...)...)
}

func (c *Cluster) StartAll() {
	for n := range c.nodes {
		c.Start(n)
	}
	for n := range c.nodes {
		if !until(40*time.Second, func() bool { return strings.Contains(c.get(n, "/health"), `"true"`) }) {
			log, _ := os.ReadFile(filepath.Join(dir, fmt.Sprintf("n%d.log", n)))
			panic(fmt.Sprintf("node %d did not start: %s", n, log[max(0, len(log)-600):]))
		}
	}
}

func (c *Cluster) get(n int, path string) string {
	reply, err := (&http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + c.Clients[n] + path)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return string(text)
}

func (c *Cluster) Signal(n int, how syscall.Signal) { _ = c.nodes[n].Process.Signal(how) }

func (c *Cluster) Stop(n int, how syscall.Signal) {
	c.Signal(n, how)
	_ = c.nodes[n].Wait()
}

func (c *Cluster) KillAll() {
	for n := range c.nodes {
		c.Stop(n, syscall.SIGKILL)
	}
}

func (c *Cluster) Wipe() {
	c.KillAll()
	for n := range c.nodes {
		must(0, os.RemoveAll(c.folder(n)))
	}
}

// Command runs a tidewater command against the cluster.
func (c *Cluster) Command(args ...string) string {
	cmd := exec.Command(os.Getenv("TIDEWATER_BIN"), args...)
	cmd.Env = append(os.Environ(), "TIDEWATER_ENDPOINTS=http://"+strings.Join(c.Clients, ",http://"))
	out, err := cmd.CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("tidewater %v: %v: %s", args, err, out))
	}
	return string(out)
}

// Restore returns the new cluster's id.
func (c *Cluster) Restore(backup string, flags ...string) (id string) {
	c.Wipe()
	epoch := fmt.Sprintf("--epoch=%d", time.Now().Unix())
	for n := range c.nodes {
		report := c.Command(append(append([]string{"restore", backup, "--no-rehearsal", epoch}, c.identity(n)...), flags...)...)
		_, rest, _ := strings.Cut(report, "in cluster ")
		id = strings.Fields(rest)[0]
	}
	c.StartAll()
	return id
}

// logger is silent unless VERBOSE is set.
func logger() *slog.Logger {
	if os.Getenv("VERBOSE") != "" {
		return slog.Default()
	}
	return slog.New(slog.DiscardHandler)
}

func connect(endpoints ...string) *tidewater.Client {
	return must(tidewater.New(tidewater.Config{Endpoints: endpoints, FixedEndpoints: true, Logger: logger()}))
}
