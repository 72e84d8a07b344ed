package conn

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tidewater/internal/clock"
)

// A client may be given remote addresses, in other sites, beside its local ones. It turns to those
// once its own site seems to have failed, and goes back when a local node serves again.
const (
	// A client that has lately left this many local nodes takes their site for down.
	failuresPerSite = 2
	failuresLast    = 10 * time.Second
	// returnInterval is about how often a client on a remote node dials a local one.
	returnInterval = 30 * time.Second
)

var errReturning = errors.New("returning to the client's own site")

// isInOtherSite reports whether the client has remote addresses, and this is not a local one.
func (n *nodes) isInOtherSite(address string) bool {
	return len(n.remote) > 0 && (n.isLearnt(address) || slices.Contains(n.remote, address))
}

// bySite puts local addresses before remote ones, and both before those that have lately failed.
// The caller holds n.mu.
func (n *nodes) bySite(given []string) []string {
	if len(n.remote) == 0 {
		return given
	}
	hasFailed, localFailures := map[string]bool{}, 0
	for _, address := range n.given {
		hasFailed[address] = address == n.last || min(time.Since(n.demoted[address]), time.Since(n.failed[address])) < failuresLast
		if hasFailed[address] && !n.isInOtherSite(address) {
			localFailures++
		}
	}
	rank := func(address string) (rank int) {
		if n.isInOtherSite(address) {
			rank = 1
		}
		if hasFailed[address] || rank == 0 && localFailures >= failuresPerSite {
			rank += 2
		}
		return rank
	}
	slices.SortStableFunc(given, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return given
}

// afterFailure notes dials that have failed or are overdue. Since their site may now count as down, it
// picks the next of the untried addresses afresh.
func (n *nodes) afterFailure(untried []string, failed ...string) []string {
	n.noteFailure(failed...)
	if len(untried) == 0 || n.isLearnt(untried[0]) {
		return untried
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return toFront(untried, n.bySite(slices.DeleteFunc(slices.Clone(untried), n.isLearnt))[0])
}

// inOrderOfKnocks moves a node of another site into second place. Only the first two are knocked on,
// and the client's whole site may be silent.
func (n *nodes) inOrderOfKnocks(addresses []string) []string {
	addresses = slices.Clone(addresses)
	if at := slices.IndexFunc(addresses, n.isInOtherSite); at > 1 {
		addresses[1], addresses[at] = addresses[at], addresses[1]
	}
	return addresses
}

// nextReturn yields when it is time to try the client's own site, and never if the link is there already.
func (r *Router) nextReturn(link *Link) <-chan time.Time {
	if !r.nodes.isInOtherSite(link.address) {
		return nil
	}
	return time.After(clock.Jitter(r.returnInterval))
}

// returnToOwnSite dials one local node. If that serves, it leaves the link and returns the new one.
func (r *Router) returnToOwnSite(link *Link) *Link {
	local, _ := r.nodes.inOrder()
	if local = slices.DeleteFunc(local, r.nodes.isInOtherSite); len(local) == 0 {
		return nil
	}
	// The link is not watched for silence meanwhile, and a nearby node that has room answers sooner.
	ctx, cancel := context.WithTimeout(link.ctx, firstProbeWait)
	defer cancel()
	next, err := r.dial(ctx, local[rand.IntN(len(local))])
	if err != nil {
		return nil
	}
	// A node that is cut off greets too, and so does one of a superseded cluster.
	health, err := grpc_health_v1.NewHealthClient(next.conn).Check(r.generation.addTo(ctx), &grpc_health_v1.HealthCheckRequest{})
	if health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING && status.Code(err) != codes.Unimplemented {
		next.leave(errHungUp)
		return nil
	}
	link.leave(errReturning)
	return next
}
