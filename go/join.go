package tidewater

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/wake"
)

// liveStartWait is how long a start that has a view file waits for a store that is silent.
const liveStartWait = time.Second

// Instance is a service's presence in the store: its views, its keys and its candidacies.
type Instance struct {
	client      *Client
	views       map[Range]*View
	set         *viewSet
	stopViews   context.CancelCauseFunc
	saving      sync.WaitGroup
	registrar   *registrar
	candidacies map[string]*Candidacy
	// workers has the name for each Assign that is running, under a *wake.Outcome that it sets on return.
	workers sync.Map
	// standing ends when the instance resigns.
	standing context.Context
	resign   context.CancelCauseFunc
	leaving  sync.Once
	// removal is the outcome of Leave's deletion of the keys, once that has begun.
	removal atomic.Pointer[wake.Outcome]
}

// Join starts an instance, and waits for the store until ctx ends. On Tidewater that takes one round
// trip. On etcd, or for a very large plan, it takes three:
//
//  1. It opens a session, and reads all the ranges at one revision.
//  2. It puts the keys, enters the elections and creates the watches. Join then returns.
//  3. It watches its own keys, and whoever is ahead of it in an election.
//
// A step whose outcome is unknown is repeated, and one that is too large is split. If Join fails,
// what it began is revoked in the background. The instance does not end with ctx, but with
// [Instance.Leave].
func (c *Client) Join(ctx context.Context, plan Plan) (*Instance, error) {
	if err := plan.check(); err != nil {
		return nil, err
	}
	i := c.newInstance(plan)
	hasSavedViews := false
	if plan.ViewFile != "" {
		file := &viewFile{set: i.set, path: plan.ViewFile, maxAge: plan.MaxFileAge}
		hasSavedViews = file.load()
		i.saving.Go(file.keepSaving)
	}
	steps := []*wake.Outcome{i.set.watched.Next()}
	if !plan.Standby {
		steps = append(steps, i.registrar.announced.Next())
		i.registrar.start()
	}
	if plan.Standby || plan.TTL == 0 {
		i.set.start(nil)
	}
	waiting := ctx
	if hasSavedViews {
		var stop context.CancelFunc
		waiting, stop = c.whileReachable(ctx)
		defer stop()
	}
	err := await(waiting, c.router.GaveUp, steps...)
	if err != nil && !(hasSavedViews && errors.Is(err, ErrUnavailable)) {
		i.resign(ErrClosed)
		i.stopViews(ErrClosed)
		go i.registrar.abandon()
		return nil, err
	}
	return i, nil
}

func (c *Client) newInstance(plan Plan) *Instance {
	i := &Instance{client: c, views: map[Range]*View{}, candidacies: map[string]*Candidacy{}}
	i.standing, i.resign = context.WithCancelCause(c.ctx)
	i.set = &viewSet{client: c, listed: wake.NewOutcome()}
	i.set.ctx, i.stopViews = context.WithCancelCause(c.ctx)
	for _, keys := range plan.Follow {
		if i.views[keys] == nil {
			i.views[keys] = &View{set: i.set, keys: keys, feed: c.feed}
			if slices.Contains(plan.Patient, keys) {
				i.views[keys].feed = c.patientFeed
			}
			i.set.views = append(i.set.views, i.views[keys])
		}
	}
	for name, value := range plan.Elections {
		i.candidacies[name] = &Candidacy{instance: i, name: name, value: value, turn: make(chan struct{}, 1)}
	}
	i.registrar = newRegistrar(c, plan, slices.Collect(maps.Values(i.candidacies)), i.set)
	return i
}

// whileReachable returns a child of ctx that ends once the store seems to be down.
func (c *Client) whileReachable(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, liveStartWait)
	go func() {
		_ = c.router.Unreachable.Wait(ctx)
		// A client that has been in use may have reached the store since.
		if _, err := c.Node(); err != nil {
			cancel()
		}
	}()
	return ctx, cancel
}

// Register puts the instance's keys and enters its elections, unless that has begun already, and
// waits until that is done and its views are live. It is for an instance on standby, or one that
// started from a file. The work goes on after an error, until the instance leaves: that is
// [ErrOutcomeUnknown] if ctx ends first, or else the rejection of the latest attempt.
func (i *Instance) Register(ctx context.Context) error {
	watched, announced := i.set.watched.Next(), i.registrar.announced.Next()
	i.registrar.start()
	return i.client.awaitWrite(ctx, watched, announced)
}

// View returns the view of a range in [Plan.Follow]. It panics for any other.
func (i *Instance) View(keys Range) *View {
	view := i.views[keys]
	if view == nil {
		panic(fmt.Sprintf("tidewater: the plan does not follow %v", keys))
	}
	return view
}

// Candidacy returns the candidacy for a name in [Plan.Elections]. It panics for any other.
func (i *Instance) Candidacy(name string) *Candidacy {
	candidacy := i.candidacies[name]
	if candidacy == nil {
		panic(fmt.Sprintf("tidewater: the plan has no election %q", name))
	}
	return candidacy
}

// Session waits until the instance has a session that is not lost. If that one is lost later, the
// instance opens another. It waits out a limit or a lack of space, and returns other rejections of
// the instance's start.
func (i *Instance) Session(ctx context.Context) (*Session, error) {
	return i.registrar.awaitSession(ctx)
}
