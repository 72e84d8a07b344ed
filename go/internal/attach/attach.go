// Package attach speaks Tidewater's call Attach: one stream that joins in one round trip, renews, and
// carries views as differences. crates/wire/proto/attach.proto has its rules.
//
// It is only a cheaper way to do what etcd's API does. Whatever a node lacks, rejects or will not
// carry fails with [ErrDeclined], and the caller then uses that API, which gives any error its usual
// form. A stream lasts for at most one link, and its callers open the next.
package attach

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
)

const (
	// A node reads no further while 16 requests are unanswered. So a stream serves only this many
	// sessions, and has one other Open and one confirmation out at a time.
	mostSeats = 4
	mostViews = 256
	// Views that have ended wait this long for a request whose packet they can share.
	dropWithin = 3 * time.Second
)

// ErrDeclined sends the caller to etcd's API.
var ErrDeclined = errors.New("the node does not carry this on one stream")

// Streams has a client's stream.
type Streams struct {
	ctx          context.Context
	confirmEvery time.Duration
	// Served fires when a stream has had its first answer.
	Served wake.Signal

	mu sync.Mutex
	// latest may have ended.
	latest *Stream
}

// New has views confirmed at least once in confirmEvery.
func New(ctx context.Context, confirmEvery time.Duration) *Streams {
	return &Streams{ctx: ctx, confirmEvery: confirmEvery}
}

// On returns the link's stream, and opens one if need be. It returns nil if the link has declined.
//
// An HTTP proxy sends each stream to a node of its own, and only etcd's API lets a client repeat a
// late request beside the first. So a proxy that has shown itself gets no such stream.
func (a *Streams) On(link *conn.Link, retry conn.Retry) *Stream {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch last := a.latest; {
	case link.MayBeProxied():
		return nil
	case last != nil && last.Link == link && last.ctx.Err() == nil:
		return last
	case last != nil && last.Link == link && last.Err() == ErrDeclined:
		return nil
	}
	s := newStream(a, link)
	// The caller may have been given its link just before the client moved.
	if link.Usable() {
		a.latest = s
	}
	go s.run(&retry)
	return s
}

// Serving returns the link's stream if that is open and has answered, or nil.
func (a *Streams) Serving(link *conn.Link) *Stream {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.latest; s != nil && s.Link == link && s.ctx.Err() == nil && s.hasServed.Load() {
		return s
	}
	return nil
}

// Request is a renewal or a join.
type Request struct {
	// Done is closed when there is an answer or an error. The fields below are valid from then on.
	Done chan struct{}
	Sent clock.Moment
	Answer
	// Err is ErrDeclined, or is for Retry.Wait.
	Err error
	// MayBeApplied is for one that has failed.
	MayBeApplied bool

	lease    int64
	join     *Join
	groups   []*Group
	isOpen   bool
	answered func()
}

// View follows one key, or the keys from Key up to End.
type View struct {
	Key, End string
	// Known is a revision at which the caller has the range, or zero.
	Known   int64
	Patient bool
	// Change is for Deliver to read, and is empty if the view has not changed.
	Change Change
	// Revision is the one whose keys the view has after that.
	Revision int64

	group  *Group
	number int64
	table  table
}

// Group is some views that begin and end together. Its callbacks run on the stream's goroutine, so
// one that blocks holds up the renewals too.
type Group struct {
	Views []*View
	// Cluster is the one that the Known revisions are of.
	Cluster uint64
	// Deliver is called for each response, with its revision. Some views may stay behind that.
	// Every change committed before confirmed is in them, which is zero if the response shows no such
	// thing. The first call has the whole of each view, and is confirmed. An error ends the group.
	Deliver func(cluster uint64, revision int64, confirmed clock.Moment) error
	// NeedsConfirming has the stream ask for an answer if no renewal brings one.
	NeedsConfirming bool

	stream   *Stream
	ctx      context.Context
	end      context.CancelCauseFunc
	hasBegun bool
}

// Wait returns why the group has ended: ErrDeclined, Deliver's error, the cause of its context, or
// the stream's error. A callback that has begun may still be running.
func (g *Group) Wait() error {
	<-g.ctx.Done()
	time.AfterFunc(dropWithin, g.stream.demandDrop)
	return context.Cause(g.ctx)
}
