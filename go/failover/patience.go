package failover

import "time"

const (
	leastPatience, mostPatience = 100 * time.Millisecond, 3200 * time.Millisecond
	// A node that is known to be alive and busy is waited for this many times as long.
	longTimes = 10
	// An answer takes a tenth off the patience, at most once a second. A move brings many answers at
	// once, and must not pay for itself.
	refillShare, refillGap = 10, time.Second
	// On the node that has the renewals, each of a check's three waits is at most this share of the TTL.
	ttlShare = 10
)

// patience is a client's budget, as in the Go module. Each probe and each move doubles it, and only
// answers bring it down again, so they stay a small part of the client's work however full the nodes are.
type patience struct {
	span     time.Duration
	refilled time.Time
	// ttl is the shortest that an answer has named, or the latest of that same lease.
	ttl   time.Duration
	lease int64
}

func (p *patience) spend() { p.span = min(2*p.span, mostPatience) }

func (p *patience) refill(now time.Time) {
	if now.Sub(p.refilled) >= refillGap {
		p.span, p.refilled = max(p.span-p.span/refillShare, leastPatience), now
	}
}

func (p *patience) noteTTL(lease, seconds int64) {
	if ttl := time.Duration(seconds) * time.Second; ttl > 0 && (p.ttl == 0 || ttl < p.ttl || lease == p.lease) {
		p.ttl, p.lease = ttl, lease
	}
}
