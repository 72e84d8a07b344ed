package conn

import (
	"net"
	"sync"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/wake"
)

const (
	// A node that owes an answer is asked whether it is alive after this much silence.
	firstProbe = 300 * time.Millisecond
	// After earlyProbeRest without a probe, earlyProbe is enough. So a node that is usually quick is
	// soon found silent, and one that is always slow gets few more probes for that.
	earlyProbe     = 100 * time.Millisecond
	earlyProbeRest = 5 * time.Second
	// The interval doubles up to this. A fleet that waits for a busy node must not fill its link.
	longestProbe = 4 * time.Second
	// A TCP handshake that took longer than this is put down to a lost packet, and not to distance.
	longestRoundTrip = 400 * time.Millisecond
)

// liveness knows for how long a node has owed an answer and sent nothing at all.
type liveness struct {
	asked chan struct{}
	// roundTrip is how long the TCP handshake took, up to longestRoundTrip.
	roundTrip time.Duration

	mu    sync.Mutex
	heard clock.Moment
	// firstAsked is the earliest request since anything was heard. It outlasts a call that has been
	// cancelled, so calls with short deadlines still move the client.
	firstAsked    clock.Moment
	owed          int
	probeInterval time.Duration
	// probed is when the last probe was sent.
	probed time.Time
	// received counts the connection's bytes.
	received int64
}

func newLiveness() *liveness {
	return &liveness{asked: make(chan struct{}, 1), heard: clock.Now(), probeInterval: firstProbe}
}

// Expect notes a request. Call the result once, when the wait for its answer is over.
func (l *liveness) Expect() (answered func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.firstAsked <= l.heard {
		l.firstAsked = clock.Now()
	}
	l.owed++
	wake.Offer(l.asked, struct{}{})
	return l.answered
}

func (l *liveness) answered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed--
	l.probeInterval = firstProbe
}

// silence is zero if nothing is owed.
func (l *liveness) silence() (span, probeInterval time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owed > 0 || l.firstAsked > l.heard {
		span = max(max(l.firstAsked, l.heard).Elapsed(), 1)
	}
	if time.Since(l.probed) > earlyProbeRest {
		return span, earlyProbe + l.roundTrip
	}
	return span, l.probeInterval + l.roundTrip
}

// noteProbe reports whether the probe that is being sent is an early one.
func (l *liveness) noteProbe() (isEarly bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isEarly, l.probed = time.Since(l.probed) > earlyProbeRest, time.Now()
	return isEarly
}

func (l *liveness) heardSince(moment clock.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard > moment
}

// Received returns how many bytes have come, on all streams.
func (l *liveness) Received() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.received
}

func (l *liveness) probeLessOften() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.probeInterval = min(2*l.probeInterval, longestProbe)
}

// listeningSocket counts every byte as a sign of life, so a long reply is not taken for silence.
type listeningSocket struct {
	net.Conn
	liveness *liveness
}

func (s listeningSocket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if n > 0 {
		s.liveness.mu.Lock()
		s.liveness.heard = clock.Now()
		s.liveness.received += int64(n)
		s.liveness.mu.Unlock()
	}
	return n, err
}
