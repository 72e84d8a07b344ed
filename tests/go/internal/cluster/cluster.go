// Package cluster runs a cluster of real server processes on loopback and does to it what the
// world does: kills, pauses, partitions, and lost or rolled-back disks.
//
// It works with any command that takes etcd's flags, so one test can drive Tidewater and etcd:
//
//	c := cluster.StartT(t, cluster.Config{Size: 3}) // the server named by TIDEWATER_BIN
//	client, err := c.Client()
//	leader, err := c.Leader(ctx)
//	c.Isolate(leader)
//
// Each cluster takes a random 127.x.y.0/24, so clusters can run side by side and a restarted
// node always gets its ports back. Peers advertise the address of a proxy (see network.go).
// Linux only.
package cluster

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	// BinaryEnv names the variable that holds the path of the server under test.
	BinaryEnv = "TIDEWATER_BIN"

	// The ports lie below the ephemeral range, so no outgoing connection can take one.
	clientPort    = 12379
	peerPort      = 12380
	peerProxyPort = 12381

	subnetAttempts = 5

	startTimeout = 60 * time.Second
	probeTimeout = time.Second
	pollInterval = 50 * time.Millisecond
	// lateProbeTimeout outlasts the 1.8 s for which a node that wants no clients holds its greeting.
	lateProbeTimeout = 3 * time.Second
)

// Config describes a cluster to start.
type Config struct {
	// Command is the server and its leading arguments. The default is Command($TIDEWATER_BIN).
	Command []string
	// Size is the number of founding voters.
	Size int
	// Dir receives each node's data folder and log.
	Dir string
	// Flags are passed to every node.
	Flags []string
	// Prepare, if set, may change each node's Flags and Env before its first start.
	Prepare func(*Node) error
	// Direct lets peers dial each other without a proxy, for timing. No link can then be cut.
	Direct bool
	// TLS encrypts client and peer traffic, with certificates that the nodes make themselves.
	TLS bool
	// Key, if set, is the key that RequireCertificates certifies.
	Key crypto.Signer
	// Cores, if not zero, pins each node to that many cores of its own, from FirstCore up.
	Cores, FirstCore int
}

// Cluster is a set of nodes and the network between them.
type Cluster struct {
	*network
	config Config
	subnet string

	mu    sync.Mutex
	nodes []*Node
}

// Command returns the command that serves: a binary named etcd as it is, any other with "serve".
func Command(binary string) []string {
	if filepath.Base(binary) == "etcd" {
		return []string{binary}
	}
	return []string{binary, "serve"}
}

// Pinned returns a command that runs the given one on count cores, from first up.
func Pinned(first, count int, command ...string) []string {
	return append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", first, first+count-1)}, command...)
}

// New lays out a cluster without starting any process.
func New(config Config) (*Cluster, error) {
	if config.Command == nil {
		binary := os.Getenv(BinaryEnv)
		if binary == "" {
			return nil, fmt.Errorf("set %s to the path of the server to test", BinaryEnv)
		}
		config.Command = Command(binary)
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		c, err := layOut(config)
		if !errors.Is(err, syscall.EADDRINUSE) || attempt == subnetAttempts {
			return c, err
		}
	}
}

// layOut tries one random subnet, which another cluster may hold.
func layOut(config Config) (*Cluster, error) {
	c := &Cluster{
		config: config,
		subnet: fmt.Sprintf("127.%d.%d", 128+rand.IntN(127), rand.IntN(256)),
	}
	c.network = newNetwork(c.Nodes)
	for range config.Size {
		if _, err := c.newNode(); err != nil {
			c.Close()
			return nil, err
		}
	}
	for _, node := range c.nodes {
		node.Flags = append(node.Flags, c.memberFlags(node, c.nodes, "new")...)
	}
	return c, nil
}

// Start starts a cluster and waits until every node serves linearizable reads.
func Start(config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	if err = c.StartAll(); err == nil {
		err = c.WaitReady(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// StartT starts a cluster that ends with the test. If the test fails, it prints the end of each log.
func StartT(t testing.TB, config Config) *Cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := Start(config)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(func() {
		c.Close()
		if t.Failed() {
			for _, node := range c.Nodes() {
				t.Logf("end of the log of %s:\n%s", node.Name, node.LogTail())
			}
		}
	})
	return c
}

func (c *Cluster) newNode() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := len(c.nodes)
	host := fmt.Sprintf("%s.%d", c.subnet, index+1)
	name := fmt.Sprintf("n%d", index)
	scheme, security := "http://", []string(nil)
	if c.config.TLS {
		scheme, security = "https://", []string{"--auto-tls", "--peer-auto-tls"}
	}
	node := &Node{
		Index:     index,
		Name:      name,
		ClientURL: fmt.Sprintf("%s%s:%d", scheme, host, clientPort),
		PeerURL:   fmt.Sprintf("%s%s:%d", scheme, host, peerProxyPort),
		DataDir:   filepath.Join(c.config.Dir, name),
		LogPath:   filepath.Join(c.config.Dir, name+".log"),
		command:   c.config.Command,
	}
	node.peerAddress = fmt.Sprintf("%s:%d", host, peerPort)
	if c.config.Direct {
		node.PeerURL = scheme + node.peerAddress
	}
	if cores := c.config.Cores; cores > 0 {
		node.command = Pinned(c.config.FirstCore+index*cores, cores, node.command...)
	}
	node.Flags = slices.Concat([]string{
		"--name=" + name,
		"--data-dir=" + node.DataDir,
		"--listen-client-urls=" + node.ClientURL,
		"--advertise-client-urls=" + node.ClientURL,
		"--listen-peer-urls=" + scheme + node.peerAddress,
		"--initial-advertise-peer-urls=" + node.PeerURL,
	}, security, c.config.Flags)
	if c.config.Prepare != nil {
		if err := c.config.Prepare(node); err != nil {
			return nil, err
		}
	}
	// The proxy listens even if nobody dials it: its port is the claim on the subnet.
	if err := c.proxy(node, fmt.Sprintf("%s:%d", host, peerProxyPort)); err != nil {
		return nil, err
	}
	c.nodes = append(c.nodes, node)
	return node, nil
}

func (c *Cluster) memberFlags(node *Node, members []*Node, state string) []string {
	var pairs []string
	for _, member := range members {
		pairs = append(pairs, member.Name+"="+member.PeerURL)
	}
	if !slices.Contains(members, node) {
		pairs = append(pairs, node.Name+"="+node.PeerURL)
	}
	return []string{
		"--initial-cluster=" + strings.Join(pairs, ","),
		"--initial-cluster-state=" + state,
		"--initial-cluster-token=" + c.subnet,
	}
}

// NewMember lays out a node that will join the given members. The caller announces its PeerURL
// with MemberAdd and then starts it.
func (c *Cluster) NewMember(members []*Node) (*Node, error) {
	node, err := c.newNode()
	if err != nil {
		return nil, err
	}
	node.Flags = append(node.Flags, c.memberFlags(node, members, "existing")...)
	return node, nil
}

// NewTwin lays out a second node with a member's name and peer URL, like the pod that replaces one
// on a cut-off host. Peers that dial the URL reach it once Route says so. The caller starts it.
func (c *Cluster) NewTwin(original *Node, members []*Node) (*Node, error) {
	node, err := c.newNode()
	if err != nil {
		return nil, err
	}
	node.PeerURL = original.PeerURL
	node.SetFlag("--name", original.Name)
	node.SetFlag("--initial-advertise-peer-urls", original.PeerURL)
	node.Flags = append(node.Flags, c.memberFlags(original, members, "new")...)
	return node, nil
}

// NewReplica lays out a non-voting replica that follows the given nodes. The caller starts it.
func (c *Cluster) NewReplica(upstreams []*Node) (*Node, error) {
	node, err := c.newNode()
	if err != nil {
		return nil, err
	}
	node.Follow(upstreams)
	return node, nil
}

// NewEdge lays out an edge that the given nodes may feed. The caller starts it.
func (c *Cluster) NewEdge(sources []*Node) (*Node, error) {
	node, err := c.newNode()
	if err != nil {
		return nil, err
	}
	node.Flags = slices.DeleteFunc(node.Flags, func(flag string) bool {
		name, _, _ := strings.Cut(flag, "=")
		return slices.Contains([]string{"--data-dir", "--listen-peer-urls", "--initial-advertise-peer-urls"}, name)
	})
	node.SetFlag("--edge-of", peerURLs(sources))
	return node, nil
}

// Follow says which nodes a replica pulls from, from its next start.
func (n *Node) Follow(upstreams []*Node) { n.SetFlag("--replica-of", peerURLs(upstreams)) }

func peerURLs(nodes []*Node) string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.PeerURL)
	}
	return strings.Join(urls, ",")
}

// Install changes the server's binary for the nodes that are laid out from now on.
func (c *Cluster) Install(binary string) { c.config.Command = Command(binary) }

// Nodes returns every node ever laid out, in order of Index.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Endpoints returns the client URLs of all nodes.
func (c *Cluster) Endpoints() []string {
	return Endpoints(c.Nodes())
}

// Endpoints returns the client URLs of the given nodes.
func Endpoints(nodes []*Node) []string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.ClientURL)
	}
	return urls
}

// Except returns nodes without the excluded ones.
func Except(nodes []*Node, excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(excluded, n) })
}

// Client connects to all nodes. The caller closes it.
func (c *Cluster) Client() (*clientv3.Client, error) {
	return Dial(c.Endpoints()...)
}

// Dial returns a quiet client with default settings. It connects on first use.
func Dial(endpoints ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: TLS(endpoints[0]), Logger: zap.NewNop()})
}

// TLS returns a client's settings for an endpoint, or nil for a plain one. It verifies nothing,
// since most nodes' certificates are self-signed and new at each start.
func TLS(endpoint string) *tls.Config {
	if !strings.HasPrefix(endpoint, "https://") {
		return nil
	}
	config := &tls.Config{InsecureSkipVerify: true}
	if pair, found := presented.Load(endpoint); found {
		config.Certificates = []tls.Certificate{pair.(tls.Certificate)}
	}
	return config
}

// Address returns an endpoint's host and port.
func Address(endpoint string) string {
	return strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://")
}

// StartAll starts every node that is not running.
func (c *Cluster) StartAll() error {
	var errs []error
	for _, node := range c.Nodes() {
		errs = append(errs, node.Start())
	}
	return errors.Join(errs...)
}

// WaitReady waits until every node serves a linearizable read.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, node := range c.Nodes() {
		if err := node.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Leader waits for a node that says it leads. A deposed leader may still say so, so the claim
// must come from the highest term that any node reports.
//
// A leader can be one of the nodes that greet late, so a search that has gone on waits for those.
func (c *Cluster) Leader(ctx context.Context) (*Node, error) {
	var heard []string
	for began, timeout := time.Now(), probeTimeout; ; {
		if time.Since(began) > lateProbeTimeout {
			timeout = lateProbeTimeout
		}
		leader, answers := c.claimant(ctx, timeout)
		if leader != nil {
			return leader, nil
		}
		if ctx.Err() == nil {
			heard = answers
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no node leads (answers: %q): %w", heard, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// claimant also returns what each node answered.
func (c *Cluster) claimant(ctx context.Context, timeout time.Duration) (leader *Node, answers []string) {
	nodes := c.Nodes()
	statuses := make([]*clientv3.StatusResponse, len(nodes))
	var probes sync.WaitGroup
	for i, node := range nodes {
		if node.Running() && !node.Paused() {
			// A node that does not answer makes no claim.
			probes.Go(func() { statuses[i], _ = node.statusWithin(ctx, timeout) })
		}
	}
	probes.Wait()
	var term uint64
	for i, status := range statuses {
		if status == nil {
			continue
		}
		answers = append(answers, fmt.Sprintf("%v: term %d, leader %x", nodes[i], status.RaftTerm, status.Leader))
		if status.RaftTerm < term {
			continue
		}
		if status.RaftTerm > term {
			leader, term = nil, status.RaftTerm
		}
		if status.Leader != 0 && status.Leader == status.Header.GetMemberId() {
			leader = nodes[i]
		}
	}
	return leader, answers
}

// Close kills every node and closes the proxies. The files stay.
func (c *Cluster) Close() {
	Kill(c.Nodes()...)
	c.network.close()
}
