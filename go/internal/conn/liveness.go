package conn

import (
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tidewater/internal/clock"
	"tidewater/internal/pilot"
	"tidewater/internal/wake"
)

// A TCP handshake that took longer than this is put down to a lost packet, and not to distance.
const longestRoundTrip = 400 * time.Millisecond

// liveness records what a node has been asked, and when it was last heard.
type liveness struct {
	// asked tells the router of a request, and revived of the first byte after a probe.
	asked, revived chan struct{}

	mu sync.Mutex
	// Its Asked outlasts a call that has been cancelled, so calls with short deadlines still move the client.
	traffic  pilot.Traffic
	owed     int
	isProbed bool
	// received counts the connection's bytes.
	received int64
}

func newLiveness() *liveness {
	return &liveness{asked: make(chan struct{}, 1), revived: make(chan struct{}, 1), traffic: pilot.Traffic{Heard: clock.Now()}}
}

// Expect notes a request. Call the result once, when the wait for its answer is over.
func (l *liveness) Expect() (answered func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := clock.Now()
	if l.traffic.Asked <= l.traffic.Heard {
		l.traffic.Asked = now
	}
	if l.owed++; l.owed == 1 {
		l.traffic.OwedSince = now
	}
	wake.Offer(l.asked, struct{}{})
	return l.answered
}

func (l *liveness) answered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owed--; l.owed == 0 {
		l.traffic.OwedSince = 0
	}
}

// LongPoll is the option for a call whose answer the node may put off. The node owes that answer
// only after Wait, so until then its silence causes no probe and no repeat.
type LongPoll struct {
	grpc.EmptyCallOption
	Wait time.Duration
}

func longPollWait(options []grpc.CallOption) time.Duration {
	for _, option := range options {
		if poll, ok := option.(LongPoll); ok {
			return poll.Wait
		}
	}
	return 0
}

// expectAfter is Expect for an answer that is owed only after a wait.
func (l *liveness) expectAfter(wait time.Duration) (answered func()) {
	if wait == 0 {
		return l.Expect()
	}
	owed := make(chan func(), 1)
	timer := time.AfterFunc(wait, func() { owed <- l.Expect() })
	return func() {
		if !timer.Stop() {
			(<-owed)()
		}
	}
}

func (l *liveness) noteSuccess() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.traffic.Answered = clock.Now()
}

func (l *liveness) noteProbe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isProbed = true
}

func (l *liveness) snapshot() pilot.Traffic {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.traffic
}

// Received returns how many bytes have come, on all streams.
func (l *liveness) Received() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.received
}

func (l *liveness) hear(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.traffic.Heard, l.received = clock.Now(), l.received+int64(bytes)
	if l.isProbed {
		l.isProbed = false
		wake.Offer(l.revived, struct{}{})
	}
}

// listeningSocket counts every byte as a sign of life, so a long reply is not taken for silence.
type listeningSocket struct {
	net.Conn
	liveness *liveness
}

func (s listeningSocket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if n > 0 {
		s.liveness.hear(n)
	}
	return n, err
}
