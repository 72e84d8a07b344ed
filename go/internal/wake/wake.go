// Package wake has the ways in which the client's goroutines wait for each other. The side that
// gives the news never blocks.
package wake

import (
	"context"
	"sync"
)

// Signal wakes everyone who waits for some state to change. Call Next before reading that state.
type Signal struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Fire closes.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Fire wakes those who wait.
func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Outcome is how a piece of background work ended.
type Outcome struct {
	once sync.Once
	done chan struct{}
	err  error
}

// NewOutcome returns one that is not known yet.
func NewOutcome() *Outcome { return &Outcome{done: make(chan struct{})} }

// Set records the outcome, and reports whether it was the first. Later ones are ignored.
func (o *Outcome) Set(err error) (first bool) {
	o.once.Do(func() {
		o.err, first = err, true
		close(o.done)
	})
	return first
}

// Done is closed once the outcome is known.
func (o *Outcome) Done() <-chan struct{} { return o.done }

// Wait returns the outcome, or the cause with which ctx ended.
func (o *Outcome) Wait(ctx context.Context) error {
	select {
	case <-o.done:
		return o.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Either returns a child of ctx that also ends with other, and then has its cause.
func Either(ctx, other context.Context) (context.Context, context.CancelFunc) {
	child, cancel := context.WithCancelCause(ctx)
	if other.Err() != nil {
		cancel(context.Cause(other))
	}
	stop := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return child, func() {
		stop()
		cancel(nil)
	}
}

// Offer puts a value in a channel's buffer, unless that is full.
func Offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}
