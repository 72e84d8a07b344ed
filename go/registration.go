package tidewater

import (
	"context"
	"iter"
	"time"

	"tidewater/internal/clock"
)

// Registration says whether those who follow an instance's keys see them.
type Registration int

const (
	// Unlisted means that a key or the session is missing. Unless it is on standby, is drained or has
	// left, the instance is registering.
	Unlisted Registration = iota
	// Listed means that every key is there.
	Listed
	// InDoubt means that the session has not been renewed in time, or the keys not read, so they may be gone.
	InDoubt
	// Replaced means that another process has put one of the keys. The instance takes it back when
	// that one leaves.
	Replaced
)

func (r Registration) String() string {
	return [...]string{"unlisted", "listed", "in doubt", "replaced"}[r]
}

type registrationStatus struct {
	state   Registration
	session *Session
	// run has the renewals that count for the keys.
	run *run
}

// Registration returns the state now. It reads the clock, so it is right even just after a pause.
func (i *Instance) Registration() Registration { return i.registrar.current().now() }

// Registrations yields the state at once, and again whenever it has changed, until ctx ends or the
// instance resigns.
func (i *Instance) Registrations(ctx context.Context) iter.Seq[Registration] {
	return func(yield func(Registration) bool) {
		for shown := Registration(-1); ctx.Err() == nil && i.standing.Err() == nil; {
			changed, status := i.registrar.changed.Next(), i.registrar.current()
			state := status.now()
			if state != shown && !yield(state) {
				return
			}
			var mayTurn <-chan time.Time
			if shown = state; state == Listed {
				mayTurn = time.After(status.run.untilDoubt())
			} else if state == InDoubt {
				mayTurn = time.After(clock.Nap)
			}
			select {
			case <-changed:
			case <-mayTurn:
			case <-ctx.Done():
			case <-i.standing.Done():
			}
		}
	}
}

func (s registrationStatus) now() Registration {
	switch {
	case s.session == nil || s.session.ctx.Err() != nil:
		return Unlisted
	case s.state == Listed && s.run.inDoubt():
		return InDoubt
	}
	return s.state
}

func (r *registrar) current() registrationStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status
}

func (r *registrar) show(status registrationStatus) {
	r.mu.Lock()
	r.status = status
	r.mu.Unlock()
	r.changed.Fire()
}

func (r *registrar) showReading(last *reading) {
	state := Listed
	if len(last.drains) > 0 {
		state = Unlisted
	}
	if len(last.theirs) > 0 {
		if state = Replaced; r.current().state != Replaced {
			r.session.log.Warn("another process has put the instance's keys", "keys", last.theirs)
		}
	}
	r.show(registrationStatus{state, r.session, last.run})
}

func (r *registrar) awaitSession(ctx context.Context) (*Session, error) {
	announced := r.announced.Next()
	for attempted := announced.Done(); ; {
		changed := r.changed.Next()
		if session := r.current().session; session != nil && session.ctx.Err() == nil {
			return session, nil
		}
		select {
		case <-changed:
		case <-attempted:
			switch err := announced.Err(); {
			case err == nil:
				attempted = nil
			case isOutOfRoom(err):
				announced = r.announced.Next()
				attempted = announced.Done()
			default:
				return nil, err
			}
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		case <-ctx.Done():
			return nil, r.client.router.GaveUp(ctx)
		}
	}
}
