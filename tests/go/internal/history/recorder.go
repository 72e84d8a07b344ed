package history

import (
	"slices"
	"sync"
	"time"
)

// Recorder builds a Record from many goroutines.
type Recorder struct {
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the clock of a record whose keys lie under prefix.
func NewRecorder(prefix string) *Recorder {
	return &Recorder{record: Record{Began: time.Now(), Prefix: prefix}}
}

// Now returns the time on the record's clock.
func (r *Recorder) Now() Time { return time.Since(r.record.Began) }

// Prefix returns the prefix of the recorded keys.
func (r *Recorder) Prefix() string { return r.record.Prefix }

// Add records a finished call.
func (r *Recorder) Add(op Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Ops = append(r.record.Ops, op)
}

// Ops returns the calls finished so far.
func (r *Recorder) Ops() []Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.record.Ops)
}

// AddWatch records a watch that has ended.
func (r *Recorder) AddWatch(watch *Watch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Watches = append(r.record.Watches, watch)
}

// EndedWatches returns the watches that have ended so far.
func (r *Recorder) EndedWatches() []*Watch {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.record.Watches)
}

// AddFault records a fault at the present time.
func (r *Recorder) AddFault(fault Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fault.At = r.Now()
	r.record.Faults = append(r.record.Faults, fault)
}

// Finish returns the record, with the given log.
func (r *Recorder) Finish(log *Watch) *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	record := r.record
	record.Log = log
	return &record
}
