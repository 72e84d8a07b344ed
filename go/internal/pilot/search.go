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
	// A search begins with one quick dial, and each closed port adds one, up to as many as nodes may be frozen.
	firstQuickDials, mostQuickDials = 1, 2
)

// Attempt is one dial, until its node greets.
type Attempt struct {
	stage stage
	// since is when the stage began, and grace is the patience with which the knock was made.
	since     clock.Moment
	grace     time.Duration
	roundTrip time.Duration
	// looks counts the dials beside this one that have found no room.
	looks int
	// isQuick means that a late session waits only briefly for a sign of life, whatever the patience.
	isQuick bool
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
	// quickDials is how many more may be quick. If all were, starved nodes would be dialled without rest.
	quickDials int
}

// Accepted is for a dial whose TCP connection is open.
func (p *Pilot) Accepted(now clock.Moment, d *Attempt, roundTrip time.Duration) {
	d.stage, d.since, d.roundTrip = accepted, now, roundTrip
	if d.isQuick = p.quickDials > 0; d.isQuick {
		p.quickDials--
	}
}

// Alive is for a dial whose knock has been answered.
func (p *Pilot) Alive(now clock.Moment, d *Attempt) { d.stage, d.since = alive, now }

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
	p.quickDials = min(p.quickDials+1, mostQuickDials)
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
		if d.stage == accepted && p.hasBeenSilent(d, p.span) {
			d.stage, d.since, d.grace = knocked, p.now, p.span
			p.spend()
			p.order(Knock, d)
		}
	}
	if !p.isNextDue() || p.pause > 0 && !p.hasPassed(p.lastDial, p.pause) {
		return
	}
	if len(p.dials) == 2 {
		younger := p.dials[1]
		p.hangUp(func(d *Attempt) bool { return d == younger })
	}
	if len(p.dials) == 1 && p.dials[0].stage == connecting {
		p.spend()
	}
	next := &Attempt{since: p.now}
	p.dials, p.lastDial, p.pause = append(p.dials, next), p.now, 0
	p.order(Dial, next)
	p.seek()
}

func (p *Pilot) hasBeenSilent(d *Attempt, span time.Duration) bool {
	if d.isQuick {
		span = max(p.short(span), leastPatience)
	}
	return p.hasPassed(d.since, span+2*d.roundTrip)
}

// needlessOf keeps a waiting client to one connection: the one that has had a place in a live node's
// line for longest. It returns nil while both are needed.
func (p *Pilot) needlessOf(older, younger *Attempt) *Attempt {
	switch {
	case younger.stage == alive && older.stage != alive:
		return older
	// The older one has only been slow, and has just shown a sign of life.
	case (older.stage == accepted || older.stage == alive) && older.since > p.lastDial:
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
		return look.stage == alive && p.hasPassed(look.since, p.hurriedLong(firstLook))
	}
	return p.hasPassed(look.since, p.span+2*look.roundTrip)
}

func (p *Pilot) isNextDue() bool {
	if len(p.dials) == 0 {
		return true
	}
	newest := p.dials[len(p.dials)-1]
	isLook := len(p.dials) == 2 && p.dials[0].stage == alive
	switch {
	case isLook && (newest.stage == alive || !p.isHurried()):
	case newest.stage == connecting:
		return p.hasPassed(newest.since, p.pace())
	case newest.stage == knocked:
		return p.hasBeenSilent(newest, min(newest.grace, p.span))
	// A client that only acts on advice has a node, and can do without looking further.
	case newest.stage == alive && (p.link == nil || p.link.suspected != 0):
		return p.hasPassed(newest.since, p.hurriedLong(firstLook)<<newest.looks)
	// Unless its session is late: a node that is cut off answers knocks, and withholds its greeting.
	case newest.stage == alive && p.isHurried() && newest.looks == 0:
		return p.hasPassed(newest.since, p.pace())
	}
	return false
}
