package conn

import (
	"sync"
	"time"

	"tidewater/internal/wake"
)

// lateSessions are those whose renewals are overdue. A client that has one has more to lose by waiting.
type lateSessions struct {
	began chan struct{}

	mu    sync.Mutex
	count int
	// ttl is the shortest since there was none.
	ttl time.Duration
}

// Hurry shortens the router's waits for the sake of a late session, until the result is called.
func (r *Router) Hurry(ttl time.Duration) (stop func()) {
	s := &r.late
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count++; s.count == 1 || ttl < s.ttl {
		s.ttl = ttl
		wake.Offer(s.began, struct{}{})
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.count--; s.count == 0 {
			s.ttl = 0
		}
	}
}

// shortestTTL is zero if no session is late.
func (s *lateSessions) shortestTTL() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ttl
}
