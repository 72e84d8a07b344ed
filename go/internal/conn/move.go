package conn

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/clock"
	"tidewater/internal/wake"
)

const (
	// The wait for a probe's answer doubles with each search for another node, so a cluster that is
	// slow all over gets one wave of handshakes and not a loop of them.
	firstProbeWait   = 500 * time.Millisecond
	longestProbeWait = 3 * time.Second
	// So does the least time between two searches for a node that refuses less.
	firstRest    = time.Second
	maxDoublings = 4
	calmAfter    = 30 * time.Second
	// A balancer may need several tries to pick a node that has a leader. But the whole cluster may
	// have none, so only this many searches follow each other at once.
	mostRedraws = 8
	redrawLasts = time.Second
	// A client leaves this many cut-off nodes at once. If the next is cut off too, the cluster is
	// probably down, and going round it would only cost handshakes.
	maxHastyMoves = 2
	// A search for a node that is merely better is given up after this long.
	searchTimeout = 3 * time.Second
	// A silent node's connection is closed after this long, even if there is no other.
	longestSilence = 10 * time.Second
)

var errSilent = errors.New("the node stopped answering")

// errBadlyLinked ends a stream of renewals, just after an answer.
var errBadlyLinked = status.Error(codes.Unavailable, "tidewater: this node or its network is slow; renew on another if there is one")

// complaint is about a node that answers, but does not serve.
type complaint struct {
	cause  error
	urgent bool
	// isCutOff means that the client has not waited for an election, because the node says that none will help.
	isCutOff bool
	// withdrawn, if not nil, is closed once the node has served the client after all.
	withdrawn <-chan struct{}
}

// SeekOther has the client move, if another node greets it before withdrawn is closed. That may be nil.
func (l *Link) SeekOther(cause error, withdrawn <-chan struct{}) {
	wake.Offer(l.complaints, complaint{cause: cause, urgent: true, withdrawn: withdrawn})
}

// CannotDoBetter reports whether err only advises a move, and the client knows no other node or has
// just looked in vain. Coming back to the same one would only cost a wait in its line of new clients.
func (l *Link) CannotDoBetter(err error) bool {
	f, ok := errors.AsType[*failure](err)
	if !ok || !errors.Is(f.err, errBadlyLinked) {
		return false
	}
	nodes := l.router.nodes
	return !l.hasSiblings && !nodes.hasOtherThan(l.address) || !nodes.tryLeaving()
}

// moves counts the recent searches for another node.
type moves struct {
	count int
	last  time.Time
}

func (m *moves) double(span time.Duration) time.Duration {
	return span << min(m.recent(), maxDoublings)
}

func (m *moves) recent() int {
	if time.Since(m.last) > calmAfter {
		return 0
	}
	return m.count
}

func (m *moves) add() { m.count, m.last = m.recent()+1, time.Now() }

// tend returns once the client has left the link, with its successor if it has one.
func (r *Router) tend(link *Link) (next *Link) {
	returnDue := r.nextReturn(link)
	for link.Usable() {
		silence, probeInterval := link.silence()
		if silence >= probeInterval {
			next = r.probe(link)
			continue
		}
		asked, due := link.asked, (<-chan time.Time)(nil)
		if silence > 0 {
			asked, due = nil, time.After(min(probeInterval-silence, firstProbe))
		}
		select {
		case <-asked:
		case <-due:
		case <-link.Left():
		case complaint := <-link.complaints:
			next = r.heed(link, complaint)
		case <-returnDue:
			next, returnDue = r.returnToOwnSite(link), r.nextReturn(link)
		}
	}
	if r.ctx.Err() == nil {
		r.Log.Warn("disconnected", "node", link.address, "cause", context.Cause(link.ctx))
	}
	r.show(nil, context.Cause(link.ctx))
	return next
}

// probe asks the node whether it is alive, and dials others for as long as it does not say.
func (r *Router) probe(link *Link) *Link {
	isEarly := link.noteProbe()
	waiting, stop := context.WithCancel(r.ctx)
	defer stop()
	began := clock.Now()
	go func() {
		// Any answer will do. A node that cannot serve says so to the calls themselves.
		_ = link.checkHealth(waiting)
		if link.Usable() {
			stop()
		}
	}()
	var standIn string
	select {
	case standIn = <-r.findStandInFor(waiting, link, began):
	case <-time.After(clock.Jitter(min(r.moves.double(firstProbeWait), longestProbeWait))):
	case <-waiting.Done():
	case <-link.Left():
	}
	if link.heardSince(began) || !link.Usable() {
		if !isEarly {
			link.probeLessOften()
		}
		return nil
	}
	r.moves.add()
	r.show(nil, errSilent)
	defer time.AfterFunc(longestSilence, func() { link.leave(errSilent) }).Stop()
	next := r.connect(waiting, standIn)
	if link.heardSince(began) && link.Usable() {
		if next != nil {
			next.leave(errHungUp)
		}
		r.show(link, nil)
		return nil
	}
	link.leave(errSilent)
	r.nodes.demote(link.address)
	return next
}

// findStandInFor cuts short the wait for a probe that was sent at the given time, if the node's
// process or machine has stopped. A node that answers knocks is only busy, and gets the whole wait.
func (r *Router) findStandInFor(ctx context.Context, link *Link, probed clock.Moment) <-chan string {
	others, _ := r.nodes.inOrder()
	// A knock on a name goes to the host after the one in use, so a name with siblings can stand in for itself.
	others = slices.DeleteFunc(others, func(address string) bool { return address == link.address && !link.hasSiblings })
	patience := r.moves.double(knockPatience)
	return r.knocks.findStandIn(ctx, patience+link.roundTrip, patience+2*link.roundTrip, link.host, r.nodes.inOrderOfKnocks(others), func(ctx context.Context, address string) bool {
		if address == link.host {
			return link.heardSince(probed) || knockOn(ctx, link.host)
		}
		return r.knock(ctx, address)
	})
}

func (r *Router) heed(link *Link, complaint complaint) *Link {
	if complaint.isCutOff && r.moves.recent() >= maxHastyMoves {
		return nil
	}
	if !complaint.urgent && time.Since(r.moves.last) < r.moves.double(firstRest) {
		return nil
	}
	select {
	case <-complaint.withdrawn:
		return nil
	default:
	}
	r.moves.add()
	ctx, cancel := context.WithTimeout(r.ctx, searchTimeout)
	defer cancel()
	go func() {
		select {
		case <-complaint.withdrawn:
			cancel()
		case <-ctx.Done():
		}
	}()
	next := r.dialAny(ctx, &round{isStranded: complaint.urgent})
	if next != nil {
		link.leave(complaint.cause)
		if complaint.urgent {
			r.nodes.demote(link.address)
			if next.address == link.address && r.moves.recent() <= mostRedraws {
				next.redrawn = time.Now()
			}
		}
	}
	return next
}
