// Package feed carries many watches on one stream, and carries them on when it breaks.
//
// A watch is a position: the last revision that it has delivered. The position moves only with
// events and progress notices, never with the header of a "created" reply, which on etcd is ahead
// of a watch that is catching up.
//
// One goroutine runs every callback, so one that blocks holds up the whole feed.
package feed

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
)

var (
	// ErrGap ends a group that does not resume.
	ErrGap = errors.New("the watch stream broke")
	// ErrMute ends a group that has a MuteLimit.
	ErrMute = errors.New("watches are accepted, but bring nothing")
	// ErrReplaced is documented in the package tidewater.
	ErrReplaced = errors.New("tidewater: the cluster has been replaced by one with another history")
)

// Origin is the read from which watches carry on.
type Origin struct {
	// Link and Cluster are zero if only the revision is known.
	Link     *conn.Link
	Cluster  uint64
	Revision int64
	Sent     clock.Moment
}

// OriginOf describes the last reply to a call.
func OriginOf(call *conn.Call, header *pb.ResponseHeader) Origin {
	return Origin{Link: call.Link, Cluster: header.GetClusterId(), Revision: header.GetRevision(), Sent: call.Sent}
}

// Watch follows one key, or the keys from Key up to End.
type Watch struct {
	Key, End string
	// Deliver gets whole revisions. With no events, it only moves the position.
	Deliver func(events []*mvccpb.Event, through int64)
	// Newest returns a key of the range as it is at the watch's position, or nil if the range is
	// empty there. A group that resumes must have it.
	Newest func() (kv *mvccpb.KeyValue, known bool)

	group   *Group
	id      int64
	start   int64
	through int64
	// askedBefore counts the stream's requests for progress that came before the watch.
	askedBefore int
	isCreated   bool
}

// Group is some watches that begin at one revision, and end together.
type Group struct {
	From    Origin
	Watches []*Watch
	// Confirm is told that every change committed before a moment has been delivered. Only a group
	// that has it resumes after a break. Others end with ErrGap.
	Confirm func(clock.Moment)
	// Vouch, if set, is told the same, but only when others' confirmations happen to show it.
	Vouch func(clock.Moment)
	// Created, if set, is called each time a node has accepted all the watches.
	Created func()
	// MuteLimit, if set, ends the group once stream after stream has been mute for this long. A mute
	// stream accepts its watches, and then answers nothing.
	MuteLimit time.Duration
	// OutlastsTakeovers lets it resume in a successor that has kept its history.
	OutlastsTakeovers bool

	ctx context.Context
	end context.CancelCauseFunc
	// generation is that of the cluster in which it last resumed.
	generation conn.Generation
	// isUnopened means that it has been on no stream yet.
	isUnopened bool
	// muteSince is when the first mute stream was asked, or zero if the group has advanced since.
	muteSince clock.Moment
}

// Feed opens its stream when it first has a watch.
type Feed struct {
	ctx          context.Context
	router       *conn.Router
	rank         conn.Rank
	confirmEvery time.Duration
	start        func()
	// groups belongs to the feed's goroutine.
	groups map[*Group]bool

	hasNews chan struct{}
	mu      sync.Mutex
	// news are the groups that have begun or ended.
	news []*Group
}

// New returns a feed that lasts as long as ctx.
func New(ctx context.Context, router *conn.Router, rank conn.Rank, confirmEvery time.Duration) *Feed {
	f := &Feed{ctx: ctx, router: router, rank: rank, confirmEvery: confirmEvery, groups: map[*Group]bool{}, hasNews: make(chan struct{}, 1)}
	f.start = sync.OnceFunc(func() { go f.run() })
	return f
}

// Follow runs a group until ctx ends or one of its watches does, and returns the cause. A callback
// that has begun may still be running.
func (f *Feed) Follow(ctx context.Context, g *Group) error {
	ctx, cancel := wake.Either(ctx, f.ctx)
	defer cancel()
	g.ctx, g.end = context.WithCancelCause(ctx)
	g.isUnopened = true
	for _, w := range g.Watches {
		w.group, w.through = g, g.From.Revision
	}
	f.start()
	f.tell(g)
	<-g.ctx.Done()
	f.tell(g)
	return context.Cause(g.ctx)
}

func (f *Feed) tell(g *Group) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.news = append(f.news, g)
	wake.Offer(f.hasNews, struct{}{})
}

// takeNews brings f.groups up to date, and returns those that it added or removed.
func (f *Feed) takeNews() (begun, ended []*Group) {
	f.mu.Lock()
	news := f.news
	f.news = nil
	f.mu.Unlock()
	for _, g := range news {
		if g.ctx.Err() != nil {
			delete(f.groups, g)
			ended = append(ended, g)
		} else {
			f.groups[g] = true
			begun = append(begun, g)
		}
	}
	return begun, ended
}

func (f *Feed) run() {
	retry := conn.Retry{Patient: true}
	for {
		for f.takeNews(); len(f.groups) == 0; f.takeNews() {
			select {
			case <-f.hasNews:
			case <-f.ctx.Done():
				return
			}
		}
		link, err := f.router.Link(f.ctx)
		if err != nil {
			return
		}
		err = f.serve(link, &retry)
		for g := range f.groups {
			if g.Confirm == nil {
				g.end(ErrGap)
			}
		}
		if err := retry.Wait(f.ctx, link, err); err != nil {
			for g := range f.groups {
				g.end(err)
			}
		}
	}
}
