package cluster

import (
	"cmp"
	"maps"
	"net"
	"os/exec"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// chunksInFlight bounds what one direction of a connection holds, like a TCP window.
	chunksInFlight = 32
)

// Link is the state of one direction between two nodes. The zero value is a perfect link.
type Link struct {
	// Cut holds all bytes back. As on a real network, neither end is told, and a connection that
	// outlives the cut delivers its old bytes afterwards.
	Cut bool
	// Delay is added to every byte.
	Delay time.Duration
	// BytesPerSecond, if not zero, caps each connection.
	BytesPerSecond int
	// LargestPacket, if not zero, is the most that may be sent at once. More holds its connection up.
	LargestPacket int
}

type direction struct{ from, to *Node }

// network carries peer traffic through one TCP proxy in front of each node. The proxy knows
// nothing of the protocol: it learns who dialled from which process holds the other end of the
// socket. Client traffic does not pass through it.
type network struct {
	// guests maps the ids of processes other than nodes to the node whose machine each runs on.
	guests map[int]*Node
	nodes  func() []*Node

	searching sync.Mutex
	// owners holds the sockets that searches have found, by their inodes.
	owners map[uint32]*Node

	mu      sync.Mutex
	changed *sync.Cond
	links   map[direction]Link
	// routes holds the nodes whose peer URL leads to another node.
	routes    map[*Node]*Node
	listeners []net.Listener
	circuits  map[*circuit]struct{}
}

// circuit is one proxied connection.
type circuit struct {
	direction
	dialler, listener net.Conn
}

func newNetwork(nodes func() []*Node) *network {
	n := &network{guests: map[int]*Node{}, nodes: nodes, owners: map[uint32]*Node{}, links: map[direction]Link{}, routes: map[*Node]*Node{}, circuits: map[*circuit]struct{}{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// SetLink sets the state of what from sends to to, whichever of them dialled.
func (n *network) SetLink(from, to *Node, link Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[direction{from, to}] = link
	n.changed.Broadcast()
}

// SetLinks sets the state of everything that one group sends to another.
func (n *network) SetLinks(from, to []*Node, link Link) {
	for _, sender := range from {
		for _, receiver := range to {
			n.SetLink(sender, receiver, link)
		}
	}
}

// Partition cuts both directions between two groups. Nodes in neither still reach both.
func (n *network) Partition(a, b []*Node) {
	n.SetLinks(a, b, Link{Cut: true})
	n.SetLinks(b, a, Link{Cut: true})
}

// Isolate cuts the given nodes off from all the others. Clients still reach them.
func (n *network) Isolate(nodes ...*Node) {
	n.Partition(nodes, Except(n.nodes(), nodes...))
}

// Delay adds a delay, each way, to all that the given nodes exchange with the others. The nodes
// cannot tell it from a queue on their network links.
func (n *network) Delay(delay time.Duration, nodes ...*Node) {
	n.SetLinks(nodes, n.nodes(), Link{Delay: delay})
	n.SetLinks(n.nodes(), nodes, Link{Delay: delay})
}

// Route sends new connections to the peer URL of named to another node, as a change in DNS would.
func (n *network) Route(named, to *Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.routes[named] = to
}

// Heal makes every link perfect.
func (n *network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.links)
	n.changed.Broadcast()
}

// ResetConnections breaks the node's peer connections and drops the bytes that they hold.
func (n *network) ResetConnections(node *Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.circuits {
		if c.from == node || c.to == node {
			n.dropLocked(c)
		}
	}
}

func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
	for c := range n.circuits {
		n.dropLocked(c)
	}
}

func (n *network) dropLocked(c *circuit) {
	delete(n.circuits, c)
	c.dialler.Close()
	c.listener.Close()
	n.changed.Broadcast()
}

// proxy forwards connections made to the advertised address to the one where node listens.
func (n *network) proxy(node *Node, advertised string) error {
	listener, err := net.Listen("tcp", advertised)
	if err != nil {
		return err
	}
	n.mu.Lock()
	n.listeners = append(n.listeners, listener)
	n.mu.Unlock()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(conn, node)
		}
	}()
	return nil
}

func (n *network) serve(dialler net.Conn, named *Node) {
	defer dialler.Close()
	from := n.owner(dialler)
	if from == nil { // It closed already. Letting its bytes pass could cross a partition.
		return
	}
	n.mu.Lock()
	to := cmp.Or(n.routes[named], named)
	n.mu.Unlock()
	listener, err := net.Dial("tcp", to.peerAddress)
	if err != nil {
		return
	}
	c := &circuit{direction{from, to}, dialler, listener}
	n.mu.Lock()
	n.circuits[c] = struct{}{}
	n.mu.Unlock()
	go n.pump(c, direction{to, from}, listener, dialler)
	n.pump(c, c.direction, dialler, listener)
}

// owner returns the node that holds the other end of conn. One search runs at a time, and notes
// every socket that it passes. With a search for each connection, a dozen nodes that dialled
// together timed out, and dialled again faster than the searches ended.
func (n *network) owner(conn net.Conn) *Node {
	n.searching.Lock()
	defer n.searching.Unlock()
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 { // A socket that has been closed has none.
		return nil
	}
	n.mu.Lock()
	hosts := maps.Clone(n.guests)
	n.mu.Unlock()
	for _, node := range n.nodes() {
		hosts[node.PID()] = node
	}
	for pid, host := range hosts {
		if n.owners[inode] != nil {
			break
		}
		for _, socket := range socketsOf(pid) {
			n.owners[socket] = host
		}
	}
	return n.owners[inode]
}

// StartBeside starts a command on the host's machine: it reaches the peer ports that the host does.
func (n *network) StartBeside(host *Node, command *exec.Cmd) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	err := command.Start()
	if err == nil {
		n.guests[command.Process.Pid] = host
	}
	return err
}

type chunk struct {
	bytes []byte
	read  time.Time
}

// pump copies one direction of a circuit, and ends the circuit when that direction ends.
func (n *network) pump(c *circuit, way direction, source, sink net.Conn) {
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now()}
		}
	}()
	for next := range chunks {
		link := n.awaitOpen(c, way, len(next.bytes))
		time.Sleep(time.Until(next.read.Add(link.Delay)))
		if link.BytesPerSecond != 0 {
			time.Sleep(time.Duration(len(next.bytes)) * time.Second / time.Duration(link.BytesPerSecond))
		}
		if _, err := sink.Write(next.bytes); err != nil {
			source.Close() // Ends the reader, and with it this loop.
		}
	}
	n.awaitOpen(c, way, 0) // The news of a close cannot cross a cut either.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dropLocked(c)
}

// awaitOpen waits until the link carries so many bytes or the circuit is gone.
func (n *network) awaitOpen(c *circuit, way direction, size int) Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		if _, alive := n.circuits[c]; !alive {
			return Link{}
		}
		if link := n.links[way]; !link.Cut && size <= cmp.Or(link.LargestPacket, size) {
			return link
		}
		n.changed.Wait()
	}
}
