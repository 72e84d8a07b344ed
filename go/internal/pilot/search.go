package pilot

import (
	"slices"
	"time"

	"tidewater/internal/clock"
)

const (
	// closedPortPause is between dials once every node has been found with its port closed.
	closedPortPause = 160 * time.Millisecond
	// A client in a live node's line first looks elsewhere after this long, and then whenever its time
	// there has doubled. A serving node of 0.5.0 greets within 1.8 s of its handshake, however full it is.
	firstLook = 2 * time.Second
)

// Attempt is one dial, until its node greets.
type Attempt struct {
	stage stage
	// since is when the stage began, and grace is the patience with which the knock was made.
	since     clock.Moment
	grace     time.Duration
	roundTrip time.Duration
	// looks counts the dials beside this one that have found no room.
	looks      int
	isRebuffed bool
}

type stage int

const (
	connecting stage = iota
	// A kernel accepts connections for a frozen process too.
	accepted
	knocked
	alive
)

// search has the client's dials.
type search struct {
	// dials has at most two, the older first.
	dials []*Attempt
	// The next dial comes no sooner than pause after lastDial.
	lastDial clock.Moment
	pause    time.Duration
	// closedPorts counts the refused dials since the last greeting.
	closedPorts int
}

// Accepted is for a dial whose TCP connection is open.
func (p *Pilot) Accepted(now clock.Moment, d *Attempt, roundTrip time.Duration) {
	d.stage, d.since, d.roundTrip = accepted, now, roundTrip
}

// Alive is for a dial whose knock has been answered.
func (p *Pilot) Alive(now clock.Moment, d *Attempt) { d.stage, d.since = alive, now }

// Rebuffed is for a dial whose knock has been reset, as by a node that knows of room elsewhere.
func (p *Pilot) Rebuffed(d *Attempt) { d.isRebuffed = true }

// Greeted makes a connection the link. The dial is nil if the caller made it of its own accord.
func (p *Pilot) Greeted(now clock.Moment, d *Attempt) {
	p.forget(d)
	p.link, p.closedPorts, p.pause = &link{}, 0, 0
	if d != nil && d.stage == alive {
		p.link.greetedLate = now
	}
}

// Refused is for a dial that found the port closed, by a client that knows so many nodes.
func (p *Pilot) Refused(d *Attempt, nodes int) {
	p.forget(d)
	if p.closedPorts++; p.closedPorts >= nodes {
		p.pause = p.short(p.spreadOut(closedPortPause))
	}
}

// Failed is for a dial that has ended in any other way.
func (p *Pilot) Failed(d *Attempt) {
	p.forget(d)
	p.pause = p.pace()
	p.spend()
}

func (p *Pilot) forget(d *Attempt) {
	p.dials = slices.DeleteFunc(p.dials, func(other *Attempt) bool { return other == d })
}

func (p *Pilot) hangUp(isNeedless func(*Attempt) bool) {
	p.dials = slices.DeleteFunc(p.dials, func(d *Attempt) bool {
		if !isNeedless(d) {
			return false
		}
		p.order(HangUp, d)
		return true
	})
}

func (p *Pilot) seek() {
	if len(p.dials) == 2 {
		if needless := p.needlessOf(p.dials[0], p.dials[1]); needless != nil {
			p.hangUp(func(d *Attempt) bool { return d == needless })
		}
	}
	for _, d := range p.dials {
		if d.stage == accepted && !p.isLooking() && p.hasBeenSilent(d, p.span) {
			d.stage, d.since, d.grace = knocked, p.now, p.span
			p.spend()
			p.order(Knock, d)
		}
	}
	isDue := p.isNextDue()
	if !isDue && !p.isHasteDue() || p.pause > 0 && !p.hasPassed(p.lastDial, p.pause) {
		return
	}
	if !isDue {
		p.spendHaste()
	}
	if len(p.dials) == 2 {
		replaced := p.replaceableOf(p.dials[0], p.dials[1])
		p.hangUp(func(d *Attempt) bool { return d == replaced })
	}
	if len(p.dials) == 1 && p.dials[0].stage == connecting {
		p.spend()
	}
	next := &Attempt{since: p.now}
	p.dials, p.lastDial, p.pause = append(p.dials, next), p.now, 0
	p.order(Dial, next)
	p.seek()
}

// isHasteDue does not go by knocks. Behind a balancer one reaches another node than the dial did, and a
// node that is cut off answers it and never greets.
func (p *Pilot) isHasteDue() bool {
	return p.isHurried() && p.hasty > 0 && p.hasPassed(p.lastDial, p.stride()+4*p.dials[len(p.dials)-1].roundTrip)
}

// replaceableOf leaves one dial at a time to a node for the whole patience. So a late session that
// hurries past nodes which are only starved still hears from one, and then waits there.
func (p *Pilot) replaceableOf(older, younger *Attempt) *Attempt {
	if older.stage != alive && time.Duration(p.now-older.since) >= 2*mostPatience {
		return older
	}
	return younger
}

func (p *Pilot) hasBeenSilent(d *Attempt, span time.Duration) bool {
	return p.hasPassed(d.since, max(p.short(span), leastPatience)+2*d.roundTrip)
}

// needlessOf keeps a waiting client to one connection: the one that has had a place in a live node's
// line for longest. It returns nil while both are needed.
func (p *Pilot) needlessOf(older, younger *Attempt) *Attempt {
	switch {
	case younger.stage == alive && older.stage != alive:
		return older
	// The older one has only been slow, and has just shown a sign of life.
	case (older.stage == accepted || older.stage == alive) && older.since > p.lastDial && !p.isHurried():
		return younger
	case older.stage == alive && p.isLookOver(younger):
		older.looks++
		p.spend()
		return younger
	}
	return nil
}

// isLookOver gives a late session time for a full node's greeting, since its own node may never send one.
func (p *Pilot) isLookOver(look *Attempt) bool {
	if p.isHurried() {
		return p.hasPassed(p.lastDial, p.hurriedLong(firstLook))
	}
	return p.hasPassed(look.since, p.span+2*look.roundTrip)
}

// isLooking is true for a client that has a place in a live node's line, and a dial beside it.
func (p *Pilot) isLooking() bool { return len(p.dials) == 2 && p.dials[0].stage == alive }

func (p *Pilot) isNextDue() bool {
	if len(p.dials) == 0 {
		return true
	}
	newest := p.dials[len(p.dials)-1]
	switch {
	case p.isLooking():
	case newest.stage == connecting:
		return p.hasPassed(newest.since, p.pace())
	case newest.stage == knocked:
		return newest.isRebuffed || p.hasBeenSilent(newest, min(newest.grace, p.span))
	// A client that only acts on advice has a node, and can do without looking further.
	case newest.stage == alive && (p.link == nil || p.link.suspected != 0):
		return p.hasPassed(newest.since, p.hurriedLong(firstLook)<<newest.looks)
	}
	return false
}
