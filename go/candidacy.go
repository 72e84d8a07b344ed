package tidewater

import (
	"context"
	"errors"
	"sync"

	"tidewater/internal/wake"
)

// Candidacy is an instance's part in one election.
type Candidacy struct {
	instance    *Instance
	name, value string
	// turn is full while Lead runs.
	turn chan struct{}

	mu sync.Mutex
	// entered is the place that the instance took as it registered, until Lead takes it over.
	entered *claim
	// hasResigned is set from the end of one Lead until the next.
	hasResigned bool
}

// Lead calls work each time that the instance becomes the leader, and never twice at once.
//
// The context of work ends when the grant does, and work must then return. Lead ignores its result,
// and waits to lead again: with the same token if the grant was only in doubt, and otherwise from
// the back of the queue.
//
// If work returns by itself, Lead resigns, waits up to a TTL for that, and returns its result. If ctx
// ends, or the instance leaves, it waits for work to return, resigns in the background, and returns
// the cause of ctx or [ErrClosed]. The instance then does not stand until Lead is called again.
func (c *Candidacy) Lead(ctx context.Context, work func(context.Context, *Grant) error) error {
	ctx, cancel := wake.Either(ctx, c.instance.standing)
	defer cancel()
	if !c.takeTurn(ctx) {
		return context.Cause(ctx)
	}
	defer c.endTurn()
	c.setResigned(false)
	defer c.setResigned(true)
	var last *claim
	err := c.instance.keepClaiming(ctx, "cannot enter the election", c.enter, func(claim *claim) (bool, error) {
		last = claim
		return claim.workWhileHeld(ctx, work, func(cause error) {
			claim.session.log.Warn("no longer the leader", "election", c.name, "cause", cause)
		})
	})
	if last != nil {
		// So that the caller's next try does not find this key ahead. The deletion goes on regardless.
		resigning, stop := context.WithTimeout(ctx, last.session.ttl)
		defer stop()
		_ = last.withdraw().Wait(resigning)
	}
	return err
}

// keepClaiming makes one claim after another until serve says that it is over, or ctx ends. It outlasts
// the loss of a session, and logs the complaint while a limit or a lack of space refuses the claim.
func (i *Instance) keepClaiming(
	ctx context.Context, complaint string, enter func(context.Context) (*claim, error), serve func(*claim) (isOver bool, err error),
) error {
	for {
		claim, err := enter(ctx)
		if err == nil {
			var isOver bool
			if isOver, err = serve(claim); !isOver {
				continue
			}
		} else if errors.Is(err, ErrSessionLost) && ctx.Err() == nil {
			continue
		} else if isOutOfRoom(err) && ctx.Err() == nil {
			i.client.rejected(ctx, complaint, err)
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
}

func (c *Candidacy) enter(ctx context.Context) (*claim, error) {
	session, err := c.instance.Session(ctx)
	if claim := c.takeEntered(); claim != nil {
		return claim, nil
	}
	if err != nil {
		return nil, err
	}
	return session.enterWhileAlive(ctx, c.name, "", c.value)
}

func (c *Candidacy) stands() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.hasResigned
}

func (c *Candidacy) setResigned(hasResigned bool) {
	c.mu.Lock()
	c.hasResigned = hasResigned
	c.mu.Unlock()
	c.withdrawIfResigned()
}

func (c *Candidacy) setEntered(claim *claim) {
	c.mu.Lock()
	c.entered = claim
	c.mu.Unlock()
	c.withdrawIfResigned()
}

func (c *Candidacy) withdrawIfResigned() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasResigned && c.entered != nil {
		c.entered.withdraw()
		c.entered = nil
	}
}

func (c *Candidacy) takeEntered() (claim *claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	claim, c.entered = c.entered, nil
	return claim
}

// takeTurn fails only if ctx ends while Lead is running.
func (c *Candidacy) takeTurn(ctx context.Context) bool {
	select {
	case c.turn <- struct{}{}:
		return true
	default:
	}
	select {
	case c.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Candidacy) endTurn() { <-c.turn }
