package main

import (
	"math"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

// A worker plays a thousand instances in one process. This file removes the stalls that they would
// cause each other there, and that instances on hosts of their own do not have.

const (
	// heapBytesPerInstance is what a worker may use for each instance before it collects garbage anyway.
	heapBytesPerInstance = 2 << 20
	baseHeapBytes        = 64 << 20
	// lastStartTime is how long after the ramp the collector stays off.
	lastStartTime = 2 * time.Second
)

// postponeGC turns the garbage collector off until the given time, unless memory runs short.
// One collection slows every start in a worker for up to 300 ms, and would set the fleet's p99.
func postponeGC(instances int, until time.Time) {
	debug.SetMemoryLimit(baseHeapBytes + int64(instances)*heapBytesPerInstance)
	percent := debug.SetGCPercent(-1)
	time.AfterFunc(time.Until(until), func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(math.MaxInt64)
	})
}

// reserveDescriptors grows the kernel's table of descriptors now. Each later doubling would stop
// every dial for tens of milliseconds.
func reserveDescriptors(count int) {
	// Under a lower limit on descriptors, the table just grows as it fills.
	if highest, err := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, count); err == nil {
		_ = unix.Close(highest) // It was only a duplicate.
	}
}
