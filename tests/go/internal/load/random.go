package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// lockedSource lets all the workers of a load draw from one seeded sequence. The scheduler still
// decides which worker gets which number.
type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// upTo returns a random duration below the limit.
func (l *Load) upTo(limit time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(limit)))
}

// dawdle sleeps for a random time with the given mean, and reports whether ctx is still live.
func (l *Load) dawdle(ctx context.Context, mean time.Duration) bool {
	return Sleep(ctx, l.upTo(2*mean))
}

func (l *Load) chance(oneIn int) bool { return l.random.IntN(oneIn) == 0 }
