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
	// returnInterval is about how often a client on a remote node dials a local one.
	returnInterval = 30 * time.Second
	// The link is not watched for silence meanwhile, and a nearby node that has room answers sooner.
	returnTimeout = 500 * time.Millisecond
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
		hasFailed[address] = address == n.last || time.Since(n.tried[address]) < triesLast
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

// nextOf picks the next address of a round afresh, since the client's own site may now count as down.
func (n *nodes) nextOf(untried []string) string {
	if n.isLearnt(untried[0]) {
		return untried[0]
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bySite(slices.DeleteFunc(slices.Clone(untried), n.isLearnt))[0]
}

// nextReturn yields when it is time to try the client's own site, and never if the link is there already.
func (r *Router) nextReturn(link *Link) <-chan time.Time {
	if !r.nodes.isInOtherSite(link.address) {
		return nil
	}
	return time.After(clock.Jitter(r.returnInterval))
}

// dialOwnSite dials one local node, and returns nil unless that serves.
func (r *Router) dialOwnSite(ctx context.Context) *Link {
	local := slices.DeleteFunc(r.nodes.inOrder(), r.nodes.isInOtherSite)
	if len(local) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	next, err := r.dial(ctx, local[rand.IntN(len(local))], func(string, time.Duration) {})
	if err != nil {
		return nil
	}
	// A node that is cut off greets too, and so does one of a superseded cluster.
	health, err := grpc_health_v1.NewHealthClient(next.conn).Check(r.generation.addTo(withAbilities(ctx)), &grpc_health_v1.HealthCheckRequest{})
	if health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING && status.Code(err) != codes.Unimplemented {
		next.leave(errHungUp)
		return nil
	}
	return next
}
