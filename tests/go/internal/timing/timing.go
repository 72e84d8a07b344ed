// Package timing paces open-loop work and summarizes how long it took.
package timing

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Samples collects durations from any number of goroutines.
type Samples struct {
	mu     sync.Mutex
	values []time.Duration
}

// Add records one duration.
func (s *Samples) Add(value time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values = append(s.values, value)
}

// String gives the median, the 99th percentile and the maximum.
func (s *Samples) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.values) == 0 {
		return "no samples"
	}
	slices.Sort(s.values)
	at := func(percent int) float64 { return Millis(s.values[(len(s.values)-1)*percent/100]) }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", at(50), at(99), at(100))
}

// Millis converts to milliseconds.
func Millis(d time.Duration) float64 { return d.Seconds() * 1000 }

// Every starts work once a period until ctx ends, whether or not earlier work has returned, and
// then waits for all of it. Work is told when it was due, so a stall counts for every call it delays.
func Every(ctx context.Context, period time.Duration, work func(due time.Time)) {
	var running sync.WaitGroup
	defer running.Wait()
	for due := time.Now(); ; due = due.Add(period) {
		time.Sleep(time.Until(due))
		if ctx.Err() != nil {
			return
		}
		running.Go(func() { work(due) })
	}
}
