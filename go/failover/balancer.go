package failover

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/roundrobin"
	"google.golang.org/grpc/connectivity"
)

const (
	policyName = "tidewater_failover"
	// Streams past this many go round robin, so that they do not use up a proxy's limit for one connection.
	maxStreamsTogether = 8
)

func init() { balancer.Register(builder{}) }

// builder makes gRPC's own round robin policy, which keeps the connections, and replaces its picker.
// That uses only the parts of gRPC's balancer API that are the same in all supported versions.
type builder struct{}

func (builder) Name() string { return policyName }

func (builder) Build(conn balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	p := &pool{ClientConn: conn, created: time.Now(), patience: patience{span: leastPatience}, turn: rand.Uint64(), streamTurn: rand.Uint64()}
	return policy{balancer.Get(roundrobin.Name).Build(p, options), p}
}

type policy struct {
	balancer.Balancer
	pool *pool
}

func (p policy) Close() {
	p.Balancer.Close()
	p.pool.setReady(nil)
}

// pool holds the nodes to which one client is connected, and picks one for each call.
type pool struct {
	balancer.ClientConn
	created time.Time
	// createsInTurn means that the client's watches are no longer pipelined.
	createsInTurn atomic.Bool

	// mu also guards the nodes and their calls' placements.
	mu    sync.Mutex
	nodes []*node
	// Streams take their own turns. etcd's client logs in before each stream, so with a shared turn every
	// stream would go to the node after the one that served the login, even if that node refuses them all.
	turn, streamTurn uint64
	// streamNode gets new streams. With watches beside the renewals, each renewal tests the watches' node for free.
	streamNode *node
	// nextHeard, if not nil, is closed when any node is next heard.
	nextHeard chan struct{}
	patience  patience
}

func (p *pool) noteTTL(lease, seconds int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.patience.noteTTL(lease, seconds)
}

// UpdateState is called by the round robin policy whenever a connection comes or goes.
func (p *pool) UpdateState(state balancer.State) {
	var ready []balancer.SubConn
	for state.ConnectivityState == connectivity.Ready {
		picked, err := state.Picker.Pick(balancer.PickInfo{})
		if err != nil || slices.Contains(ready, picked.SubConn) {
			break
		}
		ready = append(ready, picked.SubConn)
	}
	if p.setReady(ready); len(ready) > 0 {
		state.Picker = p
	}
	p.ClientConn.UpdateState(state)
}

func (p *pool) setReady(ready []balancer.SubConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nodes = slices.DeleteFunc(p.nodes, func(n *node) bool {
		if !slices.Contains(ready, n.conn) {
			n.retire()
		}
		return n.isRetired
	})
	for _, conn := range ready {
		if !slices.ContainsFunc(p.nodes, func(n *node) bool { return n.conn == conn }) {
			p.nodes = append(p.nodes, newNode(p, conn))
		}
	}
}

// Pick sends a probe to its own node, and any other call to the next node that is answering.
func (p *pool) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n, isProbe := info.Ctx.Value(probeKey{}).(*node); isProbe {
		if n.isRetired {
			return balancer.PickResult{}, errSilent
		}
		return balancer.PickResult{SubConn: n.conn, Done: n.beginProbe()}, nil
	}
	if len(p.nodes) == 0 {
		return balancer.PickResult{}, balancer.ErrNoSubConnAvailable
	}
	c, isIntercepted := info.Ctx.Value(callKey{}).(*call)
	if !isIntercepted {
		return balancer.PickResult{SubConn: p.choose(false).conn}, nil
	}
	n := p.choose(c.isStream)
	return balancer.PickResult{SubConn: n.conn, Done: n.begin(c)}, nil
}

// choose goes round the nodes in the best standing, so a client with only bad nodes still uses them.
func (p *pool) choose(forStream bool) *node {
	now, best := time.Now(), silent
	for _, n := range p.nodes {
		best = min(best, n.standingAt(now))
	}
	hasStreamNode := p.streamNode != nil && p.streamNode.standingAt(now) == best
	if forStream && hasStreamNode && p.streamNode.streams < maxStreamsTogether {
		return p.streamNode
	}
	turn := &p.turn
	if forStream {
		turn = &p.streamTurn
	}
	// With little budget left, a second silent node is not yet suspected when renewals leave the first.
	needsProof := forStream && slices.ContainsFunc(p.nodes, func(n *node) bool { return n.standingAt(now) == best && n.endCheck == nil })
	for {
		*turn++
		if n := p.nodes[*turn%uint64(len(p.nodes))]; n.standingAt(now) == best && (!needsProof || n.endCheck == nil) {
			if forStream && !hasStreamNode {
				p.streamNode = n
			}
			return n
		}
	}
}

// sendStreamsElsewhere has the next stream go to the node after n, if it would have gone to n.
func (p *pool) sendStreamsElsewhere(n *node) {
	if p.streamNode == n {
		p.streamNode, p.streamTurn = nil, uint64(slices.Index(p.nodes, n))
	}
}
