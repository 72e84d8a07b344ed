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

// Of starts with the given durations.
func Of(values ...time.Duration) *Samples { return &Samples{values: slices.Clone(values)} }

// Add records one duration.
func (s *Samples) Add(value time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values = append(s.values, value)
}

// Percentile returns zero if there are no samples.
func (s *Samples) Percentile(percent int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.values) == 0 {
		return 0
	}
	slices.Sort(s.values)
	return s.values[(len(s.values)-1)*percent/100]
}

// String gives the median, the 99th percentile and the maximum.
func (s *Samples) String() string {
	s.mu.Lock()
	isEmpty := len(s.values) == 0
	s.mu.Unlock()
	if isEmpty {
		return "no samples"
	}
	at := func(percent int) float64 { return Millis(s.Percentile(percent)) }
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
