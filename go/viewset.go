package tidewater

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/attach"
	"tidewater/internal/clock"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// viewSet is an instance's views. They are listed at one revision, and have one age.
type viewSet struct {
	client *Client
	ctx    context.Context
	views  []*View
	// listed is set by the first list, and watched by the first watches.
	listed     *wake.Outcome
	watched    wake.Attempts
	hasStarted atomic.Bool

	mu sync.Mutex
	// Every change committed before confirmed is in the views.
	confirmed clock.Moment
	cluster   uint64
	// listing has the watches that may change the views. It is nil until they have been listed.
	listing *following
	warning *time.Timer
}

func (s *viewSet) isStale() bool {
	return s.listing == nil || s.isOld(s.confirmed)
}

func (s *viewSet) isListed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listing != nil
}

func (s *viewSet) isOld(confirmed clock.Moment) bool {
	return confirmed.Elapsed() >= s.client.staleAfter
}

// start keeps the views current from now on, unless that has begun. It takes the group that a join has
// made for them, or nil.
func (s *viewSet) start(joined *attach.Group) {
	if !s.hasStarted.Swap(true) {
		go s.run(joined)
	}
}

func (s *viewSet) run(joined *attach.Group) {
	if len(s.views) == 0 {
		s.listed.Set(nil)
		s.watched.Finish(nil)
		return
	}
	for mayResume := true; s.ctx.Err() == nil; joined = nil {
		outdone := s.stream(joined, mayResume)
		list := s.listWhole
		if mayResume && s.isListed() {
			list = s.listChanges
		}
		lists, from, err := list()
		if err == nil {
			current := s.fill(lists, from)
			s.listed.Set(nil)
			err = current.follow(s.ctx, outdone)
			if mayResume = !errors.Is(err, ErrReplaced); err == nil {
				continue
			}
		}
		if errors.Is(err, ErrCompacted) || errors.Is(err, ErrReplaced) || errors.Is(err, feed.ErrMute) {
			s.client.log.Info("listing the views again", "cause", err)
			continue
		}
		if s.ctx.Err() == nil {
			s.watched.Fail(err)
		}
		s.client.rejected(s.ctx, "cannot follow the views", err)
	}
	s.listed.Set(ErrClosed)
	s.watched.Finish(ErrClosed)
}

// following is the watches that carry on from one list: a group on each feed that the views use. It
// has none while they are on Attach.
type following struct {
	groups map[*feed.Feed]*feed.Group
	// These are guarded by the set's lock. The first has each group's confirmation.
	confirmed map[*feed.Group]clock.Moment
	created   map[*feed.Group]bool
}

// follow returns when any group has ended, or nil once outdone is closed.
func (f *following) follow(ctx context.Context, outdone <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, len(f.groups))
	for feed, group := range f.groups {
		go func() { ended <- feed.Follow(ctx, group) }()
	}
	select {
	case err := <-ended:
		return err
	case <-outdone:
		return nil
	}
}

// fill gives each view its list, and returns the watches that carry on from there.
func (s *viewSet) fill(lists [][]*mvccpb.KeyValue, from feed.Origin) *following {
	f := &following{map[*feed.Feed]*feed.Group{}, map[*feed.Group]clock.Moment{}, map[*feed.Group]bool{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.adopt(f, from.Cluster, from.Revision)
	for i, view := range s.views {
		view.replace(lists[i], from.Revision)
		if f.groups[view.feed] == nil {
			f.groups[view.feed] = s.newGroup(f, from)
		}
		group := f.groups[view.feed]
		group.Watches = append(group.Watches, &feed.Watch{
			Key: view.keys.Key, End: view.keys.End, Newest: view.newest,
			Deliver: func(events []*mvccpb.Event, through int64) { s.ifCurrent(f, func() { view.apply(events, through) }) },
		})
	}
	s.confirm(from.Sent)
	return f
}

// adopt comes before the views are given the keys of a revision.
func (s *viewSet) adopt(f *following, cluster uint64, revision int64) {
	if s.cluster != 0 && (s.cluster != cluster || s.views[0].revision > revision) {
		s.client.log.Warn("the views were of another cluster, or from before a restore")
	}
	s.listing, s.cluster = f, cluster
}

func (s *viewSet) newGroup(f *following, from feed.Origin) *feed.Group {
	group := &feed.Group{From: from, MuteLimit: s.client.staleAfter}
	f.confirmed[group] = from.Sent
	group.Created = func() {
		s.ifCurrent(f, func() {
			if f.created[group] = true; len(f.created) == len(f.groups) {
				s.watched.Finish(nil)
			}
		})
	}
	group.Confirm = func(at clock.Moment) {
		s.ifCurrent(f, func() {
			f.confirmed[group] = at
			s.confirm(slices.Min(slices.Collect(maps.Values(f.confirmed))))
		})
	}
	return group
}

// ifCurrent drops a callback for an earlier list, which may still be on its way.
func (s *viewSet) ifCurrent(f *following, change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listing == f {
		change()
	}
}

func (s *viewSet) confirm(at clock.Moment) {
	wasStale := s.isStale()
	s.confirmed = at
	if wasStale {
		for _, view := range s.views {
			view.updated.Fire()
		}
	}
	if left := at.Left(s.client.staleAfter); s.warning == nil {
		s.warning = time.AfterFunc(left, s.warn)
	} else if !s.warning.Reset(left) && left > 0 {
		s.client.log.Info("the views are fresh again")
	}
}

func (s *viewSet) warn() {
	if s.ctx.Err() == nil {
		s.client.log.Warn("the views are stale")
	}
}
