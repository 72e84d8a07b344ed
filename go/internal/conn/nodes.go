package conn

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// replicasPerRound keeps replicas that have gone from hiding the members for long.
const replicasPerRound = 3

// vainSearchLasts is how long a client that has left a slow node stays on the next, if that is slow too.
const vainSearchLasts = 10 * time.Second

// nodes are the addresses that a client knows. Those that it has learnt are only fallbacks, since
// an operator who lists replicas alone means to keep the fleet off the voters.
type nodes struct {
	given []string
	// remote are those of the given addresses that are in other sites.
	remote []string

	mu                sync.Mutex
	replicas, members []string
	// cluster is the one that named the replicas and members.
	cluster uint64
	// last is the node that the client was on last, and host is what its name stood for.
	last, host string
	// leftSlowHost is when the client last left one on its own advice.
	leftSlowHost time.Time
	// demoted has the time at which a node was last found slow, or was left for not serving.
	demoted   map[string]time.Time
	notBefore map[string]time.Time
	// failed has the time at which a node was last left, or a dial of it failed or was overdue.
	failed map[string]time.Time
}

func newNodes(given []string, remote ...string) *nodes {
	return &nodes{given: given, remote: remote, demoted: map[string]time.Time{}, notBefore: map[string]time.Time{}, failed: map[string]time.Time{}}
}

// inOrder returns the nodes to dial, and apart from them those that have asked to be left alone.
func (n *nodes) inOrder() (welcoming, avoided []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	replicas := n.ordered(n.replicas)
	all := slices.Concat(n.bySite(n.ordered(n.given)), replicas[:min(len(replicas), replicasPerRound)], n.ordered(n.members))
	if at := slices.Index(all, n.last); at >= 0 {
		all = append(slices.Delete(all, at, at+1), n.last)
	}
	for _, address := range all {
		if time.Now().Before(n.notBefore[address]) {
			avoided = append(avoided, address)
		} else {
			welcoming = append(welcoming, address)
		}
	}
	return welcoming, avoided
}

func (n *nodes) hasOtherThan(address string) bool {
	welcoming, _ := n.inOrder()
	return slices.ContainsFunc(welcoming, func(other string) bool { return other != address })
}

func (n *nodes) tryLast(address, host string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last, n.host = address, host
}

// lastGiven returns the address that the client was on last, if that was given.
func (n *nodes) lastGiven() (address string, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last, !n.isLearnt(n.last)
}

func (n *nodes) isLearnt(address string) bool { return !slices.Contains(n.given, address) }

func (n *nodes) lastHost() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.host
}

// tryLeaving notes a move away from a slow host, unless there has been one lately.
func (n *nodes) tryLeaving() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.leftSlowHost) < vainSearchLasts {
		return false
	}
	n.leftSlowHost = time.Now()
	return true
}

func (n *nodes) demote(addresses ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, address := range addresses {
		n.demoted[address] = time.Now()
	}
}

func (n *nodes) noteFailure(addresses ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, address := range addresses {
		n.failed[address] = time.Now()
	}
}

func (n *nodes) avoid(address string, span time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if until := time.Now().Add(span); until.After(n.notBefore[address]) {
		n.notBefore[address] = until
	}
}

func (n *nodes) learn(cluster uint64, replicas, members []string) {
	isGiven := func(address string) bool { return slices.Contains(n.given, address) }
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cluster, n.replicas, n.members = cluster, slices.DeleteFunc(replicas, isGiven), slices.DeleteFunc(members, isGiven)
}

func (n *nodes) learntFrom() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cluster
}

// ordered is at random, but for those that were slow.
func (n *nodes) ordered(addresses []string) []string {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	slices.SortStableFunc(addresses, func(a, b string) int { return n.demoted[a].Compare(n.demoted[b]) })
	return addresses
}
