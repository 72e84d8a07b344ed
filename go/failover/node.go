package failover

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
)

const (
	// A node that only holds streams is probed after at least this long. Renewals with a TTL of up to 9 s
	// come sooner, so a healthy fleet with such sessions sends no probes.
	idleProbeInterval = 3200 * time.Millisecond
	// An answer that took longer than this is put down to a stall, and not to distance.
	longestRoundTrip = 400 * time.Millisecond
	// A node that was silent gets no calls for this long after it answers again, in case it stutters.
	probationTime = 5 * time.Second
)

// standing is how far a node is trusted with new calls. Lower is better.
type standing int

const (
	answering standing = iota
	onProbation
	suspected
	silent
)

// placement is the part of a call that its node keeps up.
type placement struct {
	node atomic.Pointer[node]
	// owed counts the call's requests that have had no reply.
	owed int
}

// node records what one connection has been asked, and when it last answered. Its methods need the
// pool's lock, unless they take it themselves.
type node struct {
	pool *pool
	conn balancer.SubConn
	// isRetired means that the connection takes no new calls. After a GOAWAY, it may still have old ones.
	isRetired bool

	calls map[*call]bool
	// streams counts the calls that are streams, and owed sums what the calls are owed.
	streams, owed int
	// renewals counts the streams of those.
	renewals int
	// A node that answers a probe while it owes answers isBusy until it gives one, and isExcused until it owes none.
	isBusy, isExcused bool
	heard             time.Time
	// asked is the first request since the node was heard. It outlasts a cancelled call, so that
	// calls with short deadlines also lead to a probe.
	asked     time.Time
	roundTrip time.Duration

	standing      standing
	probationEnds time.Time

	sendProbe func(context.Context)
	timer     *time.Timer
	// timerDue is zero unless the timer is running.
	timerDue time.Time
	// endCheck is nil unless the node is being checked.
	endCheck context.CancelFunc
}

func newNode(p *pool, conn balancer.SubConn) *node {
	n := &node{pool: p, conn: conn, calls: map[*call]bool{}}
	// Connecting took at least two round trips. The first answer gives a closer bound.
	n.roundTrip = min(time.Since(p.created)/2, longestRoundTrip)
	n.hear()
	return n
}

func (n *node) standingAt(now time.Time) standing {
	if n.standing == answering && now.Before(n.probationEnds) {
		return onProbation
	}
	return n.standing
}

// begin places a call on the node. gRPC calls the result when that attempt has ended.
func (n *node) begin(c *call) func(balancer.DoneInfo) {
	began := time.Now()
	c.node.Store(n)
	n.calls[c], n.sendProbe = true, c.sendProbe
	if n.owed += c.owed; c.isStream {
		n.streams++
	}
	if c.onSilence != nil {
		n.renewals++
	}
	n.ask()
	return func(done balancer.DoneInfo) {
		n.pool.mu.Lock()
		defer n.pool.mu.Unlock()
		delete(n.calls, c)
		if n.owed -= c.owed; c.onSilence != nil {
			n.renewals--
		}
		wasCancelled := c.ctx.Err() != nil
		switch {
		case c.isStream:
			if n.streams--; n.streams == 0 || done.Err != nil && !wasCancelled {
				n.pool.sendStreamsElsewhere(n)
			}
		case done.BytesReceived && !wasCancelled:
			n.roundTrip = min(n.roundTrip, time.Since(began))
			if done.Err == nil {
				n.succeed()
			}
			n.hear()
		}
		if n.isRetired && len(n.calls) == 0 {
			n.stopCheck()
		}
	}
}

// beginProbe is begin for a probe. Even an error counts as its answer, if the node sent it.
func (n *node) beginProbe() func(balancer.DoneInfo) {
	began := time.Now()
	return func(done balancer.DoneInfo) {
		n.pool.mu.Lock()
		defer n.pool.mu.Unlock()
		if done.BytesReceived {
			n.roundTrip, n.isBusy = min(time.Since(began), longestRoundTrip), n.owed > 0
			n.isExcused = n.isBusy
			n.hear()
		}
	}
}

func (n *node) noteRequest(stream *call, awaitsAnswer bool) {
	n.pool.mu.Lock()
	defer n.pool.mu.Unlock()
	if !n.calls[stream] {
		return
	}
	if awaitsAnswer {
		stream.owed++
		n.owed++
	}
	n.ask()
}

func (n *node) noteReply(stream *call, isAnswer bool) {
	n.pool.mu.Lock()
	defer n.pool.mu.Unlock()
	if !n.calls[stream] {
		return
	}
	if isAnswer && stream.owed > 0 {
		stream.owed--
		n.owed--
		n.succeed()
	}
	n.hear()
}

func (n *node) ask() {
	if n.asked.IsZero() {
		n.asked = time.Now()
	}
	n.scheduleCheck()
}

func (n *node) succeed() {
	n.isBusy, n.isExcused = false, n.isExcused && n.owed > 0
	n.pool.patience.refill(time.Now())
}

// hurried keeps a wait short enough for a session to be moved in time, however little budget is left.
func (n *node) hurried(span time.Duration) time.Duration {
	if ttl := n.pool.patience.ttl; n.renewals > 0 && ttl > 0 {
		return min(span, ttl/ttlShare)
	}
	return span
}

func (n *node) hear() {
	now := time.Now()
	if n.standing == silent {
		n.probationEnds = now.Add(probationTime)
	}
	n.heard, n.asked, n.standing = now, time.Time{}, answering
	n.stopCheck()
	n.scheduleCheck()
	if p := n.pool; p.nextHeard != nil {
		close(p.nextHeard)
		p.nextHeard = nil
	}
}

// retire leaves a check running if calls remain, since the node may be silent all the same.
func (n *node) retire() {
	n.isRetired = true
	if n.pool.streamNode == n {
		n.pool.streamNode = nil
	}
	if len(n.calls) == 0 {
		n.stopCheck()
	}
}

// checkDue returns when the node's silence calls for a probe, if it ever does.
func (n *node) checkDue() (due time.Time, isNeeded bool) {
	wait, long := n.pool.patience.span, longTimes*n.pool.patience.span
	if n.isBusy {
		wait = long
	}
	switch {
	case n.endCheck != nil:
		return due, false
	// A connection that is draining cannot be probed. Its streams are moved once it goes quiet.
	case n.isRetired:
		return n.heard.Add(idleProbeInterval), n.streams > 0
	case !n.asked.IsZero():
		return n.asked.Add(n.hurried(wait) + n.roundTrip), true
	case n.owed > 0 && n.isExcused:
		return n.heard.Add(long), true
	case n.owed > 0:
		return n.heard.Add(wait + n.roundTrip), true
	}
	return n.heard.Add(max(idleProbeInterval, long)), n.streams > 0
}

// scheduleCheck only ever brings the timer forward, so a busy client seldom touches it.
func (n *node) scheduleCheck() {
	due, isNeeded := n.checkDue()
	if !isNeeded || !n.timerDue.IsZero() && !due.Before(n.timerDue) {
		return
	}
	if n.timerDue = due; n.timer == nil {
		n.timer = time.AfterFunc(time.Until(due), n.checkIfDue)
	} else {
		n.timer.Reset(time.Until(due))
	}
}

func (n *node) checkIfDue() {
	n.pool.mu.Lock()
	defer n.pool.mu.Unlock()
	n.timerDue = time.Time{}
	if due, isNeeded := n.checkDue(); isNeeded && time.Until(due) <= 0 {
		n.startCheck(n.sendProbe, n.pool.patience.span, true)
		// A client that only watches has no answers with which to pay for the probes of its idle streams.
		if n.owed > 0 || !n.asked.IsZero() {
			n.pool.patience.spend()
		}
	}
	n.scheduleCheck()
}
