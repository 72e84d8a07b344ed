// Package wake has the ways in which the client's goroutines wait for each other. The side that
// gives the news never blocks.
package wake

import (
	"cmp"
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

// IsAwaited reports whether Next has been called since the last Fire.
func (s *Signal) IsAwaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next != nil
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

// Err is the outcome, once Done is closed.
func (o *Outcome) Err() error { return o.err }

// Wait returns the outcome, or the cause with which ctx ended.
func (o *Outcome) Wait(ctx context.Context) error {
	select {
	case <-o.done:
		return o.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Attempts has the outcomes of background work that is repeated until it succeeds.
type Attempts struct {
	mu     sync.Mutex
	next   *Outcome
	isOver bool
}

// Next returns the outcome of the next attempt to end, or of the last if there will be no other.
func (a *Attempts) Next() *Outcome {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.next == nil {
		a.next = NewOutcome()
	}
	return a.next
}

// Fail ends an attempt that will be repeated.
func (a *Attempts) Fail(err error) { a.end(err, false) }

// Finish ends the last attempt. Later outcomes are ignored.
func (a *Attempts) Finish(err error) { a.end(err, true) }

func (a *Attempts) end(err error, isLast bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isOver {
		return
	}
	ended := cmp.Or(a.next, NewOutcome())
	ended.Set(err)
	if a.next, a.isOver = nil, isLast; isLast {
		a.next = ended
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
