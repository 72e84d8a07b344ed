package conn

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// replicasPerRound keeps replicas that have gone from hiding the members for long.
	replicasPerRound = 3
	// A node that has been dialled or left goes after the others for this long.
	triesLast = 10 * time.Second
)

// nodes are the addresses that a client knows. Those that it has learnt are only fallbacks, since
// an operator who lists replicas alone means to keep the fleet off the voters.
type nodes struct {
	given []string
	// remote are those of the given addresses that are in other sites.
	remote []string

	mu                sync.Mutex
	replicas, members []string
	// last is the node that the client was on last.
	last string
	// tried has the time at which an address, or one of its hosts, was last dialled or left.
	tried map[string]time.Time
}

func newNodes(given []string, remote ...string) *nodes {
	return &nodes{given: given, remote: remote, tried: map[string]time.Time{}}
}

// inOrder returns a round of nodes to dial.
//
// A given address that the client has just left may be a proxy, with the learnt nodes behind a
// firewall. So it waits for only one of those.
func (n *nodes) inOrder() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	replicas := n.ordered(shuffled(n.replicas))
	all := slices.Concat(n.bySite(n.ordered(shuffled(n.given))), replicas[:min(len(replicas), replicasPerRound)], n.ordered(shuffled(n.members)))
	if at := slices.Index(all, n.last); at >= 0 {
		all = slices.Delete(all, at, at+1)
		if at = len(all); !n.isLearnt(n.last) {
			at = min(at, len(n.given))
		}
		all = slices.Insert(all, at, n.last)
	}
	return all
}

// hostsInOrder is for those that one name stands for.
func (n *nodes) hostsInOrder(hosts []string) []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ordered(slices.Clone(hosts))
}

func (n *nodes) tryLast(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = address
}

func (n *nodes) isLearnt(address string) bool { return !slices.Contains(n.given, address) }

func (n *nodes) noteTried(addresses ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forgetOldTries()
	for _, address := range addresses {
		n.tried[address] = time.Now()
	}
}

func (n *nodes) forgetOldTries() {
	maps.DeleteFunc(n.tried, func(_ string, at time.Time) bool { return time.Since(at) >= triesLast })
}

func (n *nodes) learn(replicas, members []string) {
	isGiven := func(address string) bool { return slices.Contains(n.given, address) }
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replicas, n.members = slices.DeleteFunc(replicas, isGiven), slices.DeleteFunc(members, isGiven)
}

// ordered puts last those that have lately been tried.
func (n *nodes) ordered(addresses []string) []string {
	n.forgetOldTries()
	slices.SortStableFunc(addresses, func(a, b string) int { return n.tried[a].Compare(n.tried[b]) })
	return addresses
}

func shuffled(addresses []string) []string {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}
