package conn

import (
	"sync"
	"time"
)

// leastPause bounds how often a client tries in the last moments before doubt.
const leastPause = 15 * time.Millisecond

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

// shorten has a pause end with half of any session's time still left.
func (s *sessions) shorten(pause time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	for untilDoubt := range s.untilDoubt {
		if left := (*untilDoubt)(); left > 0 {
			pause = min(pause, max(left/2, leastPause))
		}
	}
	return pause
}
