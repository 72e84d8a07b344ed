package clock

import "golang.org/x/sys/unix"

// Now reads the boot clock.
func Now() Moment {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return Moment(now.Nano())
}
