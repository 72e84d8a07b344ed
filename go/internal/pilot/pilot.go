// Package pilot decides when a client probes, dials and moves. It does no I/O: it is told the time and
// what has happened, and returns orders.
//
// One question is asked of a connection that owes a greeting or an answer: is its node alive? If so,
// the client waits there in silence, however full the node is. If not, it dials one other.
//
//	request or dial      probe or knock       dial the next       its knock      dial a third
//	       0                  0.1 s               0.2 s             0.4 s           0.6 s
//
// Every wait is made of one number, the patience, which each step doubles and only answers restore.
// docs/clients.md has the rules.
package pilot

import (
	"math"
	"time"

	"tidewater/internal/clock"
)

const (
	// Never is the wait when only an event can bring another order.
	Never = time.Duration(math.MaxInt64)
	// Soonest is the least time from a request to an order that it causes.
	Soonest = leastPatience
	// Timers are this late on a sound machine.
	leastStall = 10 * time.Millisecond
	// A search for a node that is merely better is given up after this long.
	adviceLasts = 3 * time.Second
	// A client that is greeted but not served looks elsewhere after this long, and whenever that has doubled.
	firstLookInLine = 8 * time.Second
	// A silent node's connection is closed after this long, even if there is no other.
	longestSilence = 10 * time.Second
)

// Kind is what an order asks for.
type Kind int

const (
	// Probe sends a health call on the link.
	Probe Kind = iota
	// Suspect keeps new calls off the link, until Trust.
	Suspect
	Trust
	// Look begins a search for a node that has room.
	Look
	// Drop closes the link. Report that with Lost.
	Drop
	// Dial connects to the next node.
	Dial
	// Knock asks whether the node of a dial is alive.
	Knock
	// HangUp ends a dial.
	HangUp
)

// Order names its dial, if it has one.
type Order struct {
	Kind Kind
	Dial *Attempt
}

// Traffic is what has passed on the link, the connection that has greeted the client.
type Traffic struct {
	// Heard is the last byte, and Answered the last request that succeeded.
	Heard, Answered clock.Moment
	// Asked is the first request after Heard, if it is later than that.
	Asked clock.Moment
	// OwedSince is when the node last began to owe answers, or zero if it owes none.
	OwedSince clock.Moment
	// HasWrites means that a move could leave an outcome unknown.
	HasWrites bool
	RoundTrip time.Duration
}

// Pilot is one client's state.
type Pilot struct {
	patience
	search
	// link is nil while the client has none.
	link *link

	// due is when the last Step asked to be called again, or zero. No wait ends before caughtUp.
	due, caughtUp clock.Moment

	// These belong to the current Step.
	now    clock.Moment
	orders []Order
	wait   time.Duration
}

type link struct {
	// probed is zero unless a probe is unanswered, and grace is the patience with which it was sent.
	probed clock.Moment
	grace  time.Duration
	// provedAlive is when a probe was last answered.
	provedAlive clock.Moment
	// suspected and advised are when a search began for that reason, or zero.
	suspected, advised clock.Moment
	adviceLasts        time.Duration
	// greetedLate is zero unless the node was found alive before it greeted.
	greetedLate clock.Moment
	looks       int
}

// New takes a random number from 0 to 1.
func New(random float64) *Pilot {
	return &Pilot{patience: patience{span: leastPatience, spread: 1 + random/4, hasty: 1}}
}

// Step returns what is due, and the time after which to call it again. Also call it after any event.
// The traffic is ignored while there is no link. lateTTL is that of a session that is late, or zero.
func (p *Pilot) Step(now clock.Moment, traffic Traffic, lateTTL time.Duration) (_ []Order, wait time.Duration) {
	if lateTTL > 0 && !p.isHurried() {
		p.lend(lateTTL)
	}
	p.now, p.lateTTL, p.orders, p.wait = now, lateTTL, nil, Never
	p.allowForStall()
	if p.link != nil {
		p.refill(traffic.Answered)
		p.watch(p.link, traffic)
	}
	if p.IsSearching() {
		p.seek()
	} else {
		p.hangUp(func(*Attempt) bool { return true })
		p.hasty = max(p.hasty, 1)
	}
	if p.due = 0; p.wait != Never {
		p.due = now + clock.Moment(p.wait)
	}
	return p.orders, p.wait
}

// allowForStall gives a client that has overslept as long again, once, to read what has come meanwhile.
// A starved process would otherwise take its own stall for every node's silence, and add dials to it.
func (p *Pilot) allowForStall() {
	if p.due != 0 && p.now > p.due+clock.Moment(leastStall) && p.due != p.caughtUp {
		p.caughtUp = p.now + min(p.now-p.due, clock.Moment(mostPatience))
	}
}

// IsSearching reports whether the client wants another node.
func (p *Pilot) IsSearching() bool {
	return p.link == nil || p.link.suspected != 0 || p.link.advised != 0
}

// hasPassed also has Step called again when the span does pass.
func (p *Pilot) hasPassed(since clock.Moment, span time.Duration) bool {
	left := max(span-time.Duration(p.now-since), time.Duration(p.caughtUp-p.now))
	if left > 0 {
		p.wait = min(p.wait, left)
	}
	return left <= 0
}

func (p *Pilot) order(kind Kind, dial *Attempt) { p.orders = append(p.orders, Order{kind, dial}) }

func (p *Pilot) watch(l *link, traffic Traffic) {
	if p.isLookDue(l, traffic) {
		l.advised, l.adviceLasts, l.looks = p.now, longestPace+2*traffic.RoundTrip, l.looks+1
		p.order(Look, nil)
	}
	if l.advised != 0 && p.hasPassed(l.advised, l.adviceLasts) {
		l.advised = 0
	}
	if l.probed != 0 && traffic.Heard > l.probed {
		if l.suspected != 0 {
			p.order(Trust, nil)
		}
		l.probed, l.suspected, l.provedAlive = 0, 0, traffic.Heard
	}
	if l.probed == 0 && p.isProbeDue(l, traffic) {
		l.probed, l.grace = p.now, p.span
		p.spend()
		p.order(Probe, nil)
	}
	if l.probed != 0 && l.suspected == 0 && p.hasPassed(l.probed, min(l.grace, p.span)+2*traffic.RoundTrip) {
		l.suspected = p.now
		p.order(Suspect, nil)
	}
	if l.suspected != 0 && p.hasPassed(l.suspected, longestSilence) {
		p.order(Drop, nil)
	}
}

// isLookDue is for a node that greeted the client late, and has kept it in line ever since. Only one with
// room greets within a look. Each costs a full node of 0.5.0 a handshake, so they are few.
func (p *Pilot) isLookDue(l *link, traffic Traffic) bool {
	isInLine := l.greetedLate != 0 && traffic.Answered == 0 && traffic.OwedSince != 0
	return isInLine && !traffic.HasWrites && !p.IsSearching() && p.hasPassed(l.greetedLate, p.spreadOut(firstLookInLine)<<l.looks)
}

func (p *Pilot) isProbeDue(l *link, traffic Traffic) bool {
	short := p.span + 2*traffic.RoundTrip
	switch {
	case traffic.Asked > traffic.Heard:
		return p.hasPassed(traffic.Asked, short)
	case traffic.OwedSince == 0:
		return false
	case l.provedAlive > traffic.OwedSince:
		return p.hasPassed(traffic.Heard, p.long())
	}
	return p.hasPassed(traffic.Heard, short)
}

// Advise is for a node that is alive, but does not serve the client or calls itself slow. It reports
// whether a search begins. Advice that is not taken is forgotten, since a lasting cause repeats it.
//
// A client that has yet to be served may spend its whole budget on it.
// A late session leaves a node that has no leader sooner, since a majority may be up elsewhere.
func (p *Pilot) Advise(now clock.Moment, hasNoLeader bool) bool {
	hasBudget, rest := p.span <= eagerPatience || p.refilled == 0 && p.span < mostPatience, p.long()
	if hasNoLeader && p.isHurried() {
		hasBudget, rest = p.span < mostPatience, p.hurriedLong(longTimes*p.span)
	}
	if p.IsSearching() {
		return false
	}
	if !hasBudget && time.Duration(now-p.lastDial) < rest {
		// What is left of a late session's loan pays for it.
		if !p.isHurried() || p.hasty <= 1 {
			return false
		}
		p.spendHaste()
	}
	p.link.advised, p.link.adviceLasts = now, adviceLasts
	p.spend()
	return true
}

// Withdraw takes the advice back, since the node has served the client after all.
func (p *Pilot) Withdraw() {
	if p.link != nil {
		p.link.advised = 0
	}
}

// Lost is for a link that has closed.
func (p *Pilot) Lost() {
	if !p.IsSearching() {
		p.spend()
		p.pause = p.pace()
	}
	p.link = nil
}
