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

// Each failed call asks for the time until doubt, so one look at all sessions serves for this long.
const scanLasts = 50 * time.Millisecond

// sessions are those that a router renews. A client that has one has more to lose by waiting.
type sessions struct {
	mu         sync.Mutex
	untilDoubt map[*func() time.Duration]bool
	// The last scan ended at scanned, and found that nearest had least left.
	scanned time.Time
	nearest *func() time.Duration
	least   time.Duration
}

// CountSession tells the router of a session, until the result is called.
func (r *Router) CountSession(untilDoubt func() time.Duration) (ended func()) {
	s := &r.sessions
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.untilDoubt[&untilDoubt] = true; s.nearest == nil {
		s.scanned = time.Time{}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.untilDoubt, &untilDoubt)
		if s.nearest == &untilDoubt {
			s.scanned = time.Time{}
		}
	}
}

func (s *sessions) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.untilDoubt) > 0
}

// timeLeft is how soon the next session falls into doubt or, from there, may expire. Those that are past
// that do not count, so a fleet is in no hurry after a long outage.
func (s *sessions) timeLeft() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if age := time.Since(s.scanned); age < scanLasts {
		return max(s.least-age, 0)
	}
	s.nearest, s.least = nil, math.MaxInt64
	for untilDoubt := range s.untilDoubt {
		if left := (*untilDoubt)(); left > 0 && left < s.least {
			s.nearest, s.least = untilDoubt, left
		}
	}
	s.scanned = time.Now()
	return s.least
}

// shorten has a pause end with half of any session's time still left.
func (s *sessions) shorten(pause time.Duration) time.Duration {
	return min(pause, max(s.timeLeft()/2, leastPause))
}
