package feed

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/internal/clock"
)

// askAgain repeats a request for progress, which etcd drops while a watch lags.
const askAgain = time.Second

const (
	// A view waits for progress only until it would be stale, but at least this long: a node under
	// load holds replies for seconds.
	leastMute = 10 * time.Second
	// More bytes than this in that time may be a long reply on a narrow link.
	mostIdleBytes = 16 << 10
)

// confirmation finds out how current a stream is. A quiet watch looks the same whether nothing has
// changed or its node has fallen behind. So one linearizable read gives the cluster's revision, and
// a group that has reached it has every change that was committed before the read was sent.
type confirmation struct {
	enrolled []*Group
	// due is nil during the read, and while no group is enrolled.
	due       <-chan time.Time
	isReading bool
	// A read is made early if it can leave with a renewal: soonDue says when, and renewal waits for one.
	soonDue <-chan time.Time
	renewal <-chan struct{}
	// waiting are the groups that have yet to reach the revision of read.
	read    Origin
	waiting []*Group

	// A notice does not say which request it answers, and a node may drop or merge requests. But the
	// nth notice was written after the nth request, so it speaks for the watches that came before that.
	// Tidewater also writes notices unasked, but each speaks for all the watches that it has confirmed.
	asked, noticed int
	// askedAt is when the last request was sent, unless a notice has come since.
	askedAt clock.Moment
	// unanswered is nil if a reply has come since the last request.
	unanswered *question
}

// question is the first of some requests for progress that have had no reply.
type question struct {
	sent clock.Moment
	// received is what the link had brought by then.
	received int64
}

func (s *stream) enrol(g *Group) {
	s.enrolled = append(s.enrolled, g)
	if s.due == nil && !s.isReading {
		s.confirmAfter(g.From.Sent)
	}
}

func (s *stream) confirmAfter(read clock.Moment) {
	s.due, s.soonDue = time.After(read.Left(s.feed.confirmEvery)), time.After(read.Left(s.feed.confirmEvery*3/4))
}

func (s *stream) continueConfirming() {
	s.due, s.soonDue, s.renewal = nil, nil, nil
	if len(s.waiting) > 0 {
		s.askForProgress()
		return
	}
	if s.enrolled = slices.DeleteFunc(s.enrolled, (*Group).hasEnded); len(s.enrolled) == 0 {
		return
	}
	s.isReading = true
	// The cheapest read that whoever may have the watch is allowed.
	request := &pb.RangeRequest{Key: []byte(s.enrolled[0].Watches[0].Key), CountOnly: true}
	reached := s.read.Revision
	s.inBackground(func() func() {
		call := s.feed.router.Insist()
		reply, err := pb.NewKVClient(call).Range(s.ctx, request)
		return func() {
			s.isReading = false
			if err != nil {
				s.enrolled[0].end(err)
				s.due = time.After(0)
				return
			}
			read := OriginOf(call, reply.Header)
			// Behind a proxy, the stream may have outlived its cluster.
			for _, g := range s.enrolled {
				if read.Cluster != g.From.Cluster || read.Revision < reached {
					g.end(ErrReplaced)
				}
			}
			s.await(read, s.enrolled...)
		}
	})
}

func (s *stream) await(read Origin, groups ...*Group) {
	s.read, s.waiting = read, slices.Clone(groups)
	if s.settle(); len(s.waiting) > 0 {
		s.askForProgress()
	}
}

func (s *stream) askForProgress() {
	// Each request that is merged with another costs every later watch a round trip.
	pause := min(askAgain, s.feed.confirmEvery)
	if left := s.askedAt.Left(pause); s.askedAt != 0 && left > 0 {
		s.due = time.After(left)
		return
	}
	// etcd says nothing while any watch starts past its revision, which on an idle store is for good.
	for _, w := range slices.Collect(maps.Values(s.watches)) {
		if w.start > max(s.read.Revision, w.through) {
			s.cancelWatch(w)
			s.createWatch(w, w.through)
		}
	}
	if s.unanswered == nil {
		s.unanswered = &question{clock.Now(), s.link.Received()}
	} else if s.isMute() {
		s.GiveUp()
	}
	s.asked, s.askedAt = s.asked+1, clock.Now()
	// If no byte follows, the node is asked whether it is alive.
	s.link.Expect()()
	s.ExpectAnswer()
	// The client's other stream asks at the same time.
	s.link.Gather()
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	s.due = time.After(pause)
}

// isMute reports whether a view has waited for long enough, while nothing much was arriving.
func (s *stream) isMute() bool {
	hasWaited := func(g *Group) bool {
		return g.MuteLimit > 0 && s.unanswered.sent.Elapsed() >= max(g.MuteLimit, leastMute)
	}
	return len(s.creations) == 0 && slices.ContainsFunc(s.waiting, hasWaited) && s.link.Received()-s.unanswered.received < mostIdleBytes
}

func (s *stream) progress(revision int64) {
	s.noticed, s.askedAt = min(s.noticed+1, s.asked), 0
	missedAny := false
	for _, w := range s.watches {
		if w.isCreated && w.askedBefore < s.noticed {
			w.advance(nil, revision)
		} else {
			missedAny = true
		}
	}
	if s.settle(); missedAny && len(s.waiting) > 0 {
		s.askForProgress()
	}
}

// settle confirms the groups that have caught up.
func (s *stream) settle() {
	if len(s.waiting) == 0 {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(g *Group) bool {
		hasCaughtUp := s.hasCaughtUp(g)
		if hasCaughtUp {
			g.Confirm(s.read.Sent)
		}
		return hasCaughtUp || g.hasEnded()
	})
	if len(s.waiting) > 0 {
		return
	}
	s.confirmAfter(s.read.Sent)
	for g := range s.feed.groups {
		if g.Vouch != nil && g.From.Cluster == s.read.Cluster && s.hasCaughtUp(g) {
			g.Vouch(s.read.Sent)
		}
	}
}

func (s *stream) hasCaughtUp(g *Group) bool {
	return !g.hasEnded() && !slices.ContainsFunc(g.Watches, func(w *Watch) bool { return w.through < s.read.Revision })
}

func (g *Group) hasEnded() bool { return g.ctx.Err() != nil }
