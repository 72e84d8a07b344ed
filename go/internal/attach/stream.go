package attach

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
	"tidewater/internal/wire"
)

const (
	method = "/tidewaterpb.Instance/Attach"
	// What an instance follows once it has joined comes from several goroutines, and shares one request.
	gatherAfterJoin = 5 * time.Millisecond
)

// Stream is one call of Attach.
type Stream struct {
	Link      *conn.Link
	owner     *Streams
	ctx       context.Context
	end       context.CancelCauseFunc
	hasServed atomic.Bool
	hasNews   chan struct{}

	mu     sync.Mutex
	seats  int
	unsent []*Request
	// unopened are groups that wait for the next Open.
	unopened []*Group
	mustDrop bool

	// These belong to the stream's goroutine.
	call       *conn.Stream[wire.Message]
	lastID     int64
	unanswered map[int64]*Request
	groups     []*Group
	lastView   int64
	views      map[int64]*View
	// confirmed is when the latest request to have been answered was sent.
	confirmed, joined clock.Moment
	scratch           []byte
}

func newStream(owner *Streams, link *conn.Link) *Stream {
	s := &Stream{Link: link, owner: owner, hasNews: make(chan struct{}, 1), unanswered: map[int64]*Request{}, views: map[int64]*View{}}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	return s
}

// Done is closed when the stream has ended.
func (s *Stream) Done() <-chan struct{} { return s.ctx.Done() }

// Err is then ErrDeclined, or is for Retry.Wait.
func (s *Stream) Err() error { return context.Cause(s.ctx) }

// Seat lets a session renew or join here, until the result is called. It returns nil if there is no room.
func (s *Stream) Seat() (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seats == mostSeats {
		return nil
	}
	s.seats++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seats--
	}
}

// Renew needs a seat.
func (s *Stream) Renew(lease int64) *Request { return s.submit(&Request{lease: lease}) }

// Join needs a seat. It begins the group, if there is one, with the same answer.
func (s *Stream) Join(ctx context.Context, join Join, g *Group) *Request {
	r := &Request{join: &join, isOpen: true}
	if g != nil {
		s.adopt(ctx, g)
		r.groups = []*Group{g}
	}
	return s.submit(r)
}

// Follow runs a group until ctx ends or the group does, and returns what [Group.Wait] does.
func (s *Stream) Follow(ctx context.Context, g *Group) error {
	s.adopt(ctx, g)
	s.tell(func() { s.unopened = append(s.unopened, g) }, func() { g.end(s.Err()) })
	return g.Wait()
}

func (s *Stream) adopt(ctx context.Context, g *Group) {
	g.stream = s
	g.ctx, g.end = context.WithCancelCause(ctx)
}

func (s *Stream) demandDrop() { s.tell(func() { s.mustDrop = true }, func() {}) }

func (s *Stream) submit(r *Request) *Request {
	r.Done = make(chan struct{})
	s.tell(func() { s.unsent = append(s.unsent, r) }, func() { r.fail(s.Err()) })
	return r
}

func (s *Stream) tell(note, fail func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		fail()
		return
	}
	note()
	wake.Offer(s.hasNews, struct{}{})
}

func (r *Request) fail(err error) {
	for _, g := range r.groups {
		g.end(err)
	}
	r.Err = err
	close(r.Done)
}

func (s *Stream) run(retry *conn.Retry) {
	err := s.serve(retry)
	mayBeApplied := conn.MayBeApplied(err)
	if conn.IsRejection(err) || s.Link.IsProxied() && conn.IsSilence(err) {
		s.Link.Log().Debug("using etcd's API on this connection", "cause", err)
		err = ErrDeclined
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(err)
	for _, r := range s.unanswered {
		r.answered()
		r.MayBeApplied = mayBeApplied
		r.fail(err)
	}
	for _, r := range s.unsent {
		r.fail(err)
	}
	for _, g := range slices.Concat(s.groups, s.unopened) {
		g.end(err)
	}
	s.unanswered, s.unsent, s.groups, s.unopened, s.views = nil, nil, nil, nil, nil
}

func (s *Stream) serve(retry *conn.Retry) (err error) {
	if s.call, err = conn.Open[wire.Message](s.owner.ctx, s.Link, retry, conn.Vital, method, wire.AsIs); err != nil {
		return err
	}
	defer s.call.Close()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		if wait := s.sendWhatIsDue(); wait > 0 {
			timer.Reset(wait)
		} else {
			timer.Stop()
		}
		select {
		case reply, isOpen := <-s.call.Replies:
			if !isOpen {
				return s.call.Err()
			}
			if err := s.receive(*reply); err != nil {
				s.Link.Log().Warn("cannot read the node's reply", "cause", err)
				return ErrDeclined
			}
			if s.Link.IsProxied() && !s.awaits(func(r *Request) bool { return r.join != nil }) {
				return ErrDeclined
			}
		case <-s.hasNews:
		case <-timer.C:
		}
	}
}

func (s *Stream) awaits(matches func(*Request) bool) bool {
	for _, r := range s.unanswered {
		if matches(r) {
			return true
		}
	}
	return false
}

// sendWhatIsDue returns the time until more is, or zero if only news can bring that about.
func (s *Stream) sendWhatIsDue() (wait time.Duration) {
	mayOpen := !s.awaits(func(r *Request) bool { return r.isOpen && r.join == nil })
	s.mu.Lock()
	due := s.unsent
	s.unsent = nil
	if s.unopened = slices.DeleteFunc(s.unopened, (*Group).hasEnded); mayOpen && len(s.unopened) > 0 {
		if wait = s.joined.Left(gatherAfterJoin); wait <= 0 {
			due = append(due, s.takeOpen())
		}
	}
	mayDrop := mayOpen && (len(due) > 0 || s.mustDrop)
	s.mustDrop = s.mustDrop && !mayDrop
	s.mu.Unlock()
	if mayDrop && !slices.ContainsFunc(due, func(r *Request) bool { return r.isOpen }) && slices.ContainsFunc(s.groups, (*Group).hasEnded) {
		s.Link.Gather()
		due = append(due, &Request{isOpen: true, Done: make(chan struct{})})
	}
	for _, r := range due {
		s.send(r)
	}
	needsConfirming := func(g *Group) bool { return g.NeedsConfirming && g.hasBegun && !g.hasEnded() }
	if wait > 0 || !slices.ContainsFunc(s.groups, needsConfirming) || s.awaits(func(r *Request) bool { return !r.isOpen }) {
		return wait
	}
	if wait = s.confirmed.Left(s.owner.confirmEvery); wait <= 0 {
		s.send(&Request{Done: make(chan struct{})})
	}
	return wait
}

// takeOpen takes the groups whose revisions are of one cluster. It needs s.mu.
func (s *Stream) takeOpen() *Request {
	r, cluster := &Request{isOpen: true, Done: make(chan struct{})}, s.unopened[0].Cluster
	s.unopened = slices.DeleteFunc(s.unopened, func(g *Group) bool {
		if g.Cluster == cluster {
			r.groups = append(r.groups, g)
		}
		return g.Cluster == cluster
	})
	return r
}

func (g *Group) hasEnded() bool { return g.ctx.Err() != nil }

func (s *Stream) send(r *Request) {
	s.lastID++
	encoded := wire.Message{}.WithNumber(1, s.lastID)
	if r.isOpen {
		encoded = encoded.WithBytes(2, s.encodeOpen(r))
	} else {
		encoded = encoded.WithNumber(3, r.lease)
	}
	r.Sent, r.answered, s.unanswered[s.lastID] = clock.Now(), s.Link.Expect(), r
	s.call.ExpectAnswer()
	s.call.Send(encoded)
}

// encodeOpen also drops the groups that have ended, and takes on the request's.
func (s *Stream) encodeOpen(r *Request) (open wire.Message) {
	if r.join != nil {
		open = open.WithBytes(1, r.join.encode())
	}
	s.groups = slices.DeleteFunc(s.groups, func(g *Group) bool {
		if !g.hasEnded() {
			return false
		}
		for _, v := range g.Views {
			delete(s.views, v.number)
			open = open.WithNumber(3, v.number)
		}
		return true
	})
	var follow wire.Message
	for _, g := range r.groups {
		if len(s.views)+len(g.Views) > mostViews {
			g.end(ErrDeclined)
			continue
		}
		s.groups = append(s.groups, g)
		for _, v := range g.Views {
			// The numbers have 32 bits.
			for v.number = 0; v.number == 0 || s.views[v.number] != nil; v.number = s.lastView {
				s.lastView = (s.lastView + 1) % (1 << 32)
			}
			v.group, s.views[v.number], follow = g, v, v.encode(follow[:0])
			open = open.WithBytes(2, follow)
		}
	}
	if len(r.groups) > 0 && r.groups[0].Cluster != 0 {
		open = open.WithNumber(4, int64(r.groups[0].Cluster))
	}
	return open
}

func (s *Stream) receive(encoded wire.Message) error {
	var reply response
	if err := encoded.Each(reply.set); err != nil {
		return err
	}
	r := s.unanswered[reply.answers]
	if r == nil && reply.answers != 0 || r != nil && r.join != nil && reply.Lease == 0 {
		return fmt.Errorf("it does not answer request %d", reply.answers)
	}
	// Whoever is woken from here on finds the stream.
	if r != nil && !s.hasServed.Swap(true) && !s.Link.IsProxied() {
		s.owner.Served.Fire()
	}
	for _, u := range reply.updates {
		if err := s.update(u, reply.Revision); err != nil {
			return err
		}
	}
	var confirmed clock.Moment
	if r != nil {
		confirmed, s.confirmed = r.Sent, max(s.confirmed, r.Sent)
		s.Link.NoteAnswer(reply.Cluster)
		for _, g := range r.groups {
			g.hasBegun = true
		}
	}
	for _, g := range s.groups {
		if g.hasBegun && !g.hasEnded() {
			if !reply.isPartial {
				for _, v := range g.Views {
					v.Revision = reply.Revision
				}
			}
			if err := g.Deliver(reply.Cluster, reply.Revision, confirmed); err != nil {
				g.end(err)
			}
		}
	}
	for _, u := range reply.updates {
		if v := s.views[u.view]; v != nil {
			v.Change = Change{}
		}
	}
	if r != nil {
		s.answer(r, &reply)
	}
	return nil
}

func (s *Stream) update(u update, revision int64) (err error) {
	switch v := s.views[u.view]; {
	case v == nil:
	case u.ended != "":
		s.Link.Log().Debug("the node has ended a view", "key", v.Key, "cause", u.ended)
		v.group.end(ErrDeclined)
	default:
		if u.base != nil {
			v.table.base = u.base
		}
		v.Revision = revision
		v.Change, err = v.table.apply(u.entries, &s.scratch)
	}
	return err
}

func (s *Stream) answer(r *Request, reply *response) {
	delete(s.unanswered, reply.answers)
	r.answered()
	if s.call.Answered(); len(s.unanswered) > 0 {
		s.call.ExpectAnswer()
	}
	if r.join != nil {
		s.joined = clock.Now()
	}
	r.Answer = reply.Answer
	close(r.Done)
}
