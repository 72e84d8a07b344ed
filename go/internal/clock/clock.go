// Package clock tells time that goes on while the machine is suspended.
//
// A lease runs out whether or not its holder's machine is awake, but Go's monotonic clock stands
// still in a suspend.
package clock

import (
	"context"
	"math/rand/v2"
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
