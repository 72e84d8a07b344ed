package pilot

import (
	"time"

	"tidewater/internal/clock"
)

const (
	leastPatience = 100 * time.Millisecond
	mostPatience  = 3200 * time.Millisecond
	// Up to this patience, a client takes advice to move at once.
	eagerPatience = 400 * time.Millisecond
	// A dial that reaches no node costs no node anything, so the next never waits longer than this.
	longestPace = 800 * time.Millisecond
	// A node that is known to be alive is waited for this many times as long.
	longTimes = 10
	// An answer takes a tenth off the patience, at most once in refillGap. A move brings many answers
	// at once, and must not pay for itself.
	refillShare = 10
	refillGap   = time.Second
	// A session that becomes late cuts the patience to the first share of its TTL, if there have been
	// so many refills since it last did, and otherwise only to longShare.
	loanShare, refillsPerLoan = 32, 10
	// The loan also pays for so many hasty dials. Any search has one.
	hastyPerLoan = 8
	// While it is late, waits that cost nodes little and those that cost more are at most these shares.
	shortShare = 16
	longShare  = 4
)

// patience is the budget. Whatever the client does beyond its work doubles it, and only answers bring
// it down again. So the client takes five steps, then one for each seven answers, and otherwise one
// for each wait at the ceiling. A late session's loan adds four, and answers must repay that too.
type patience struct {
	span time.Duration
	// spread is from 1 to 1.25, so that clients that began to wait together do not act together.
	spread   float64
	refilled clock.Moment
	// owed counts the refills until the next loan.
	owed int
	// hasty is how many more dials a late session may make without waiting for any sign from the last.
	hasty int
	// lateTTL is that of a session that is late, or zero.
	lateTTL time.Duration
}

func (p *patience) spend() { p.span = min(2*p.span, mostPatience) }

// spendHaste puts the next loan off by two more answers.
func (p *patience) spendHaste() { p.hasty, p.owed = p.hasty-1, p.owed+2 }

func (p *patience) refill(answered clock.Moment) {
	if answered >= p.refilled+clock.Moment(refillGap) {
		p.span, p.refilled = max(p.span-p.span/refillShare, leastPatience), answered
		p.owed = max(p.owed-1, 0)
	}
}

// lend is for a session that has just become late. Waits that stayed short until it was renewed would
// feed the overload that made it late.
func (p *patience) lend(ttl time.Duration) {
	limit := ttl / longShare
	if p.owed == 0 {
		limit, p.owed, p.hasty = ttl/loanShare, refillsPerLoan, hastyPerLoan
	}
	p.span = max(min(p.span, limit), leastPatience)
}

func (p *patience) isHurried() bool { return p.lateTTL > 0 }

// stride is the time between hasty dials.
func (p *patience) stride() time.Duration { return max(p.lateTTL/loanShare, leastPatience) }

func (p *patience) short(span time.Duration) time.Duration { return Hurried(span, p.lateTTL) }

func (p *patience) pace() time.Duration { return p.short(min(p.span, longestPace)) }

func (p *patience) long() time.Duration { return p.spreadOut(longTimes * p.span) }

func (p *patience) spreadOut(span time.Duration) time.Duration {
	return time.Duration(float64(span) * p.spread)
}

// hurriedLong is for a long wait that may keep a late session from a node that would renew it.
func (p *patience) hurriedLong(span time.Duration) time.Duration {
	if p.isHurried() {
		span = min(span, p.lateTTL/longShare)
	}
	return p.spreadOut(span)
}

// Hurried shortens a wait for the sake of a late session that has this TTL, which is zero if there is none.
func Hurried(span, lateTTL time.Duration) time.Duration {
	if lateTTL == 0 {
		return span
	}
	return min(span, lateTTL/shortShare)
}
