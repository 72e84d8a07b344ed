package tidewater

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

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
	listed  *wake.Outcome
	watched wake.Attempts

	mu sync.Mutex
	// Every change committed before confirmed is in the views.
	confirmed clock.Moment
	cluster   uint64
	// listing is the group that may change the views. It is nil until they have been listed.
	listing *feed.Group
	warning *time.Timer
}

func (s *viewSet) isStale() bool {
	return s.listing == nil || s.isOld(s.confirmed)
}

func (s *viewSet) isOld(confirmed clock.Moment) bool {
	return confirmed.Elapsed() >= s.client.staleAfter
}

func (s *viewSet) run() {
	if len(s.views) == 0 {
		s.listed.Set(nil)
		s.watched.Finish(nil)
		return
	}
	for s.ctx.Err() == nil {
		group, err := s.list()
		if err == nil {
			s.listed.Set(nil)
			err = s.client.feed.Follow(s.ctx, group)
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

// list fills the views, and returns the watches that carry on from there.
func (s *viewSet) list() (*feed.Group, error) {
	answers, err := transact(s.ctx, s.client.router.Insist(), len(s.views), func(i int, first int64) clientv3.Op {
		return clientv3.OpGet(s.views[i].keys.Key, clientv3.WithRange(s.views[i].keys.End), clientv3.WithRev(first))
	})
	if err != nil {
		return nil, err
	}
	from := answers[0].from
	if answers[len(answers)-1].from.Link != from.Link {
		// The parts may be of different clusters.
		return s.list()
	}
	group := &feed.Group{From: from, MuteLimit: s.client.staleAfter, Created: func() { s.watched.Finish(nil) }}
	// A callback for an earlier listing may still be on its way.
	ifCurrent := func(change func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.listing == group {
			change()
		}
	}
	group.Confirm = func(at clock.Moment) { ifCurrent(func() { s.confirm(at) }) }
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cluster != 0 && (s.cluster != from.Cluster || s.views[0].revision > from.Revision) {
		s.client.log.Warn("the views were of another cluster, or from before a restore")
	}
	s.listing, s.cluster = group, from.Cluster
	for i, view := range s.views {
		view.replace(keysIn(answers[i].ResponseOp), from.Revision)
		group.Watches = append(group.Watches, &feed.Watch{
			Key: view.keys.Key, End: view.keys.End, Newest: view.newest,
			Deliver: func(events []*mvccpb.Event, through int64) { ifCurrent(func() { view.apply(events, through) }) },
		})
	}
	s.confirm(from.Sent)
	return group, nil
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
