//go:build !linux

package clock

import "time"

var origin = time.Now()

// Now reads the monotonic clock, which on these systems may miss a suspend.
func Now() Moment { return Moment(time.Since(origin)) }
