package conn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/pilot"
	"tidewater/internal/wake"
)

var (
	errSilent      = errors.New("the node stopped answering")
	errLongLine    = errors.New("another node has room, and this one has not")
	errLateRenewal = errors.New("the node did not answer a renewal in time")
)

// advice is about a node that is alive, but does not serve the client.
type advice struct {
	cause error
	// needsOther means that the same node would be no better on a new connection.
	needsOther  bool
	hasNoLeader bool
	// withdrawn, if not nil, is closed once the node has served the client after all.
	withdrawn <-chan struct{}
}

// NoteLateRenewal has the client move, if its budget allows and a node greets it before answered is closed.
func (l *Link) NoteLateRenewal(answered <-chan struct{}) {
	wake.Offer(l.advice, advice{cause: errLateRenewal, withdrawn: answered})
}

// helm is the router's goroutine. It tells the pilot what happens, and carries out its orders.
type helm struct {
	*Router
	pilot *pilot.Pilot
	dials map[*pilot.Attempt]*dial
	// events brings news from the dials' goroutines.
	events chan func()

	// inUse is nil while the client has no link.
	inUse     *Link
	isSuspect bool
	endProbe  context.CancelFunc
	returnDue <-chan time.Time

	// reason is the advice for which a search is on, if any.
	reason advice
	// untried is the rest of the search's round over the nodes, and rounds counts those.
	untried []string
	rounds  int
}

type dial struct {
	ctx    context.Context
	hangUp context.CancelFunc
	// host is set once it has accepted.
	host string
}

// noLink's channels never yield.
var noLink = &Link{liveness: &liveness{}, ctx: context.Background()}

func (r *Router) run() {
	h := &helm{Router: r, pilot: pilot.New(rand.Float64()), dials: map[*pilot.Attempt]*dial{}, events: make(chan func()), endProbe: func() {}}
	timer := time.NewTimer(pilot.Never)
	defer timer.Stop()
	for r.ctx.Err() == nil {
		link, wait := noLink, h.step()
		if h.inUse != nil {
			link = h.inUse
		}
		// A busy client is not woken for each request.
		asked := link.asked
		if timer.Reset(wait); wait <= pilot.Soonest {
			asked = nil
		}
		select {
		case <-timer.C:
		case <-asked:
		case <-link.revived:
		case <-r.late.began:
		case event := <-h.events:
			// The link may have been heard meanwhile, which ends the search.
			h.step()
			event()
		case advice := <-link.advice:
			h.consider(advice)
		case <-h.reason.withdrawn:
			h.pilot.Withdraw()
			h.reason = advice{}
		case <-h.returnDue:
			h.tryOwnSite()
		case <-link.Left():
			h.pilot.Lost()
			h.part()
		case <-r.ctx.Done():
		}
	}
}

func (h *helm) step() (wait time.Duration) {
	var traffic pilot.Traffic
	if h.inUse != nil {
		traffic = h.inUse.snapshot()
		traffic.HasWrites = h.inUse.writes.Load() > 0
	}
	orders, wait := h.pilot.Step(clock.Now(), traffic, h.late.shortestTTL())
	for _, order := range orders {
		switch order.Kind {
		case pilot.Probe:
			h.probe()
		case pilot.Suspect:
			h.isSuspect = true
			h.show(nil, errSilent)
		case pilot.Trust:
			h.isSuspect = false
			h.show(h.inUse, nil)
		case pilot.Look:
			h.reason = advice{cause: errLongLine, needsOther: true}
		case pilot.Drop:
			h.inUse.leave(errSilent)
		case pilot.Dial:
			h.beginDial(order.Dial)
		case pilot.Knock:
			h.knock(order.Dial)
		case pilot.HangUp:
			h.endDial(order.Dial)
		}
	}
	if !h.pilot.IsSearching() {
		h.reason, h.untried, h.rounds = advice{}, nil, 0
	}
	return wait
}

// probe gives up the one before, which a proxy may have sent to a node that is gone.
func (h *helm) probe() {
	h.endProbe()
	ctx, cancel := context.WithCancel(h.inUse.ctx)
	h.endProbe = cancel
	h.inUse.noteProbe()
	// Any byte will do for an answer. A node that cannot serve says so to the calls themselves.
	go h.inUse.checkHealth(ctx)
}

func (h *helm) consider(advice advice) {
	select {
	case <-advice.withdrawn:
		return
	default:
	}
	if advice.needsOther && !h.inUse.hasSiblings && len(h.nodes.inOrder()) == 1 {
		return
	}
	if h.pilot.Advise(clock.Now(), advice.hasNoLeader) {
		h.reason = advice
	}
}

func (h *helm) nextAddress() string {
	if len(h.untried) == 0 {
		if h.rounds++; h.rounds == 1 && h.inUse != nil {
			h.nodes.noteTried(h.inUse.address, h.inUse.host)
		}
		h.untried = h.nodes.inOrder()
		if h.reason.needsOther && !h.inUse.hasSiblings && len(h.untried) > 1 {
			h.untried = slices.DeleteFunc(h.untried, func(address string) bool { return address == h.inUse.address })
		}
	}
	address := h.nodes.nextOf(h.untried)
	h.untried = slices.DeleteFunc(h.untried, func(other string) bool { return other == address })
	h.nodes.noteTried(address)
	return address
}

// tell runs news on the helm's goroutine, and reports whether the dial was still wanted.
func (h *helm) tell(d *dial, news func()) (wasWanted bool) {
	outcome := make(chan bool, 1)
	event := func() {
		isWanted := d.ctx.Err() == nil
		if outcome <- isWanted; isWanted {
			news()
		}
	}
	select {
	case h.events <- event:
		return <-outcome
	case <-d.ctx.Done():
		return false
	}
}

func (h *helm) beginDial(attempt *pilot.Attempt) {
	address, d := h.nextAddress(), &dial{}
	d.ctx, d.hangUp = context.WithCancel(h.ctx)
	h.dials[attempt] = d
	go func() {
		link, err := h.dial(d.ctx, address, func(host string, roundTrip time.Duration) {
			h.tell(d, func() {
				d.host = host
				h.pilot.Accepted(clock.Now(), attempt, roundTrip)
			})
		})
		if err != nil {
			h.tell(d, func() { h.fail(attempt, address, err) })
		} else if !h.tell(d, func() { h.arrive(attempt, link) }) {
			link.leave(errHungUp)
		}
	}()
}

func (h *helm) knock(attempt *pilot.Attempt) {
	d := h.dials[attempt]
	go func() {
		if knockOn(d.ctx, d.host) {
			h.tell(d, func() { h.pilot.Alive(clock.Now(), attempt) })
		} else {
			h.tell(d, func() { h.pilot.Rebuffed(attempt) })
		}
	}()
}

func (h *helm) endDial(attempt *pilot.Attempt) {
	h.dials[attempt].hangUp()
	delete(h.dials, attempt)
}

func (h *helm) fail(attempt *pilot.Attempt, address string, err error) {
	h.endDial(attempt)
	if errors.Is(err, syscall.ECONNREFUSED) {
		h.pilot.Refused(attempt, len(h.nodes.inOrder()))
	} else {
		h.pilot.Failed(attempt)
	}
	h.Log.Debug("cannot connect", "node", address, "cause", err)
	err = fmt.Errorf("%s: %w", address, err)
	h.note(err)
	hasTriedAll := len(h.untried) == 0 || h.rounds > 1
	if hasTriedAll && len(h.dials) == 0 && h.inUse == nil && h.Unreachable.Set(err) {
		h.Log.Warn("cannot reach the store", "cause", err)
	}
}

func (h *helm) arrive(attempt *pilot.Attempt, link *Link) {
	h.endDial(attempt)
	h.pilot.Greeted(clock.Now(), attempt)
	if h.isSuspect {
		h.moveTo(link, errSilent)
	} else {
		h.moveTo(link, h.reason.cause)
	}
}

func (h *helm) moveTo(link *Link, why error) {
	if h.inUse != nil {
		h.inUse.leave(why)
		h.part()
	}
	h.Log.Info("connected", "node", link.address)
	h.inUse, h.returnDue, h.untried, h.rounds = link, h.nextReturn(link), nil, 0
	h.nodes.tryLast(link.address)
	h.show(link, nil)
}

// part follows the end of the link.
func (h *helm) part() {
	link, cause := h.inUse, context.Cause(h.inUse.ctx)
	h.inUse, h.isSuspect, h.reason, h.returnDue = nil, false, advice{}, nil
	if cause != errReturning {
		h.nodes.noteTried(link.address, link.host)
	}
	if h.ctx.Err() == nil {
		h.Log.Warn("disconnected", "node", link.address, "cause", cause)
	}
	h.show(nil, cause)
}

func (h *helm) tryOwnSite() {
	h.returnDue = h.nextReturn(h.inUse)
	if h.pilot.IsSearching() {
		return
	}
	if link := h.dialOwnSite(h.inUse.ctx); link != nil {
		h.pilot.Greeted(clock.Now(), nil)
		h.moveTo(link, errReturning)
	}
}
