package failover

import (
	"context"
	"slices"
	"time"
)

// A check decides whether a node is silent. It ends as soon as the node is heard. On a short path, with
// the whole budget left:
//
//	request    probe    suspected: probe the others    silent: end reads and streams    end writes
//	   0       100 ms            200 ms                          400 ms                    1 s
//
// The verdict needs a witness: another node that has answered meanwhile. So a client whose own
// network or process has stalled, or whose nodes are all slow, stays where it is.
const (
	// writeGrace is the further wait for calls that may write, since ending one leaves its outcome unknown.
	writeGrace = 600 * time.Millisecond
	// A probe waits behind a long request, so one of over longRequestBytes also gets the time that it
	// takes at this rate.
	longRequestBytes, leastBytesPerSecond = 64 << 10, 16_000
	// An unanswered probe is replaced after this long. A proxy may have sent it to a node that is gone.
	probeTimeout = 3 * time.Second
)

type probeKey struct{}

// startCheck needs the pool's lock. A check that probesOthers also checks every other node once this
// one is suspected, which finds a witness, and finds a second silent node before any call does.
func (n *node) startCheck(sendProbe func(context.Context), patience time.Duration, probesOthers bool) {
	if n.endCheck != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.endCheck = cancel
	go n.keepProbing(ctx, sendProbe)
	go n.check(ctx, n.hurried(patience)+n.roundTrip*3/2, patience, probesOthers)
}

func (n *node) stopCheck() {
	if n.endCheck != nil {
		n.endCheck()
		n.endCheck = nil
	}
}

// keepProbing lets its last probe outlive the check, because that answer measures the round trip.
func (n *node) keepProbing(check context.Context, sendProbe func(context.Context)) {
	for check.Err() == nil {
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), probeKey{}, n), probeTimeout)
		sendProbe(ctx)
		select {
		case <-ctx.Done():
		case <-check.Done():
		}
		cancel()
	}
}

func (n *node) check(ctx context.Context, suspicionDelay, patience time.Duration, probesOthers bool) {
	p, othersProbed := n.pool, time.Now()
	// after runs a step under the lock, unless the node is heard first.
	after := func(delay time.Duration, step func()) {
		sleep(ctx, delay)
		p.mu.Lock()
		defer p.mu.Unlock()
		if ctx.Err() == nil {
			step()
		}
	}
	var verdictDelay time.Duration
	after(suspicionDelay, func() {
		n.standing, verdictDelay = suspected, n.hurried(2*patience)
		if probesOthers {
			othersProbed = time.Now()
			for _, other := range p.nodes {
				other.startCheck(n.sendProbe, patience, false)
			}
		}
	})
	// Calls come here again if the other nodes are lost, so the verdict is repeated for each new witness.
	for ctx.Err() == nil {
		n.awaitWitness(ctx, othersProbed)
		after(verdictDelay+2*min(time.Since(othersProbed), longestRoundTrip), func() {
			if n.standing != silent && len(n.calls) > 0 {
				p.patience.spend()
			}
			n.standing = silent
			n.hedgeRenewals()
		})
		// Only renewals are worth the hurry. A watch that moves must be created again, and may find its history gone.
		after(2*patience-verdictDelay, func() { n.endCalls(false) })
		// A draining connection has had no probe, so its silence says too little to give up a write.
		after(writeGrace, func() {
			n.endCalls(!n.isRetired)
			if uploads, span := n.uploads(); len(uploads) > 0 {
				go after(span, func() { n.endUploads(uploads) })
			}
		})
		othersProbed = time.Now()
	}
}

func (c *call) isUpload() bool { return c.mayWrite && c.requestBytes > longRequestBytes }

// uploads returns the long writes, and the time that they may need together.
func (n *node) uploads() (uploads []*call, span time.Duration) {
	for c := range n.calls {
		if c.isUpload() {
			uploads = append(uploads, c)
			span += time.Duration(c.requestBytes) * time.Second / leastBytesPerSecond
		}
	}
	return uploads, span
}

func (n *node) endUploads(uploads []*call) {
	for _, c := range uploads {
		if _, isStillHere := n.calls[c]; isStillHere && !n.isRetired {
			c.cancel(errSilent)
		}
	}
}

func (n *node) hedgeRenewals() {
	for c := range n.calls {
		if c.onSilence != nil {
			c.onSilence()
		}
	}
}

func (n *node) endCalls(evenShortWrites bool) {
	for c := range n.calls {
		if c.onSilence == nil && (evenShortWrites && !c.isUpload() || !c.mayWrite) {
			c.cancel(errSilent)
		}
	}
}

// awaitWitness returns once another node has been heard since the given time, or ctx has ended.
func (n *node) awaitWitness(ctx context.Context, since time.Time) {
	for p := n.pool; ctx.Err() == nil; {
		p.mu.Lock()
		hasWitness := slices.ContainsFunc(p.nodes, func(other *node) bool { return other != n && !other.heard.Before(since) })
		if p.nextHeard == nil {
			p.nextHeard = make(chan struct{})
		}
		nextHeard := p.nextHeard
		p.mu.Unlock()
		if hasWitness {
			return
		}
		select {
		case <-nextHeard:
		case <-ctx.Done():
		}
	}
}

// sleep waits for span, and then as long again as it overslept, up to another span. A process that
// was paused or starved thus gets time to read the answers that have arrived meanwhile.
func sleep(ctx context.Context, span time.Duration) {
	for range 2 {
		due, timer := time.Now().Add(span), time.NewTimer(span)
		select {
		case <-timer.C:
			span = min(span, time.Since(due))
		case <-ctx.Done():
			timer.Stop()
			return
		}
	}
}
