package timing

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPUTime reads a process's CPU clock, which is far finer than the ticks in /proc. It returns zero
// for a process that is gone.
func CPUTime(pid int) time.Duration {
	const schedulerClock = 2 // See clock_getcpuclockid(3).
	var now unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &now); err != nil {
		return 0
	}
	return time.Duration(now.Nano())
}
