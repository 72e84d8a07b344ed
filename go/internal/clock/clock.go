// Package clock tells time that goes on while the machine is suspended.
//
// A lease runs out whether or not its holder's machine is awake, but Go's monotonic clock stands
// still in a suspend.
package clock

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Nap is the longest that a wait should sleep before it reads the clock again, since timers too
// stand still in a suspend.
const Nap = 250 * time.Millisecond

// Moment is a reading of the clock.
type Moment time.Duration

// Elapsed returns the time since m.
func (m Moment) Elapsed() time.Duration { return time.Duration(Now() - m) }

// Left returns how much of a span that began at m is still to come.
func (m Moment) Left(span time.Duration) time.Duration { return span - m.Elapsed() }

// Latest is a moment that only moves forward. It is safe for concurrent use.
type Latest struct{ moment atomic.Int64 }

// NewLatest returns one that starts at m.
func NewLatest(m Moment) *Latest {
	l := &Latest{}
	l.moment.Store(int64(m))
	return l
}

// Load returns the moment.
func (l *Latest) Load() Moment { return Moment(l.moment.Load()) }

// Raise moves it to m, unless it is past that.
func (l *Latest) Raise(m Moment) {
	for old := l.Load(); old < m && !l.moment.CompareAndSwap(int64(old), int64(m)); old = l.Load() {
	}
}

// Sleep reports whether the whole time passed before ctx ended.
func Sleep(ctx context.Context, span time.Duration) bool {
	select {
	case <-time.After(span):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// Jitter moves a span by up to a quarter, so that clients that failed together do not return together.
func Jitter(span time.Duration) time.Duration { return span*3/4 + rand.N(span/2+1) }
