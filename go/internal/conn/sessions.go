package conn

import (
	"math"
	"sync"
	"time"
)

// These bound how often a client acts in the last moments before doubt.
const (
	leastPause       = 15 * time.Millisecond
	leastHeadStart   = 100 * time.Millisecond
	leastStayOnANode = 250 * time.Millisecond
)

// sessions are those that a router renews. A client that has one has more to lose by waiting.
type sessions struct {
	mu         sync.Mutex
	untilDoubt map[*func() time.Duration]bool
}

// CountSession tells the router of a session, until the result is called.
func (r *Router) CountSession(untilDoubt func() time.Duration) (ended func()) {
	s := &r.sessions
	s.mu.Lock()
	defer s.mu.Unlock()
	s.untilDoubt[&untilDoubt] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.untilDoubt, &untilDoubt)
	}
}

func (s *sessions) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.untilDoubt) > 0
}

// timeLeft is how soon the next session falls into doubt. Those that are in doubt already do not
// count, so a fleet is in no hurry after a long outage.
func (s *sessions) timeLeft() time.Duration {
	least := time.Duration(math.MaxInt64)
	s.mu.Lock()
	defer s.mu.Unlock()
	for untilDoubt := range s.untilDoubt {
		if left := (*untilDoubt)(); left > 0 {
			least = min(least, left)
		}
	}
	return least
}

// shorten has a pause end with half of any session's time still left.
func (s *sessions) shorten(pause time.Duration) time.Duration {
	return min(pause, max(s.timeLeft()/2, leastPause))
}
