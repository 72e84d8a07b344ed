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

// confirmation finds out how current a stream is. A quiet watch looks the same whether nothing has
// changed or its node has fallen behind. So one linearizable read gives the cluster's revision, and
// a group that has reached it has every change that was committed before the read was sent.
type confirmation struct {
	enrolled []*Group
	// due is nil during the read, and while no group is enrolled.
	due       <-chan time.Time
	isReading bool
	// waiting are the groups that have yet to reach the revision of read.
	read    Origin
	waiting []*Group
	// askedUpTo is the newest watch that an unanswered request for progress covers. On etcd a later
	// watch's "created" can overtake the notice.
	askedUpTo int64
}

func (s *stream) enrol(g *Group) {
	s.enrolled = append(s.enrolled, g)
	if s.due == nil && !s.isReading {
		s.due = time.After(g.From.Sent.Left(s.feed.confirmEvery))
	}
}

func (s *stream) continueConfirming() {
	s.due = nil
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
			s.await(OriginOf(call, reply.Header), s.enrolled...)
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
	// etcd says nothing while any watch starts past its revision, which on an idle store is for good.
	for _, w := range slices.Collect(maps.Values(s.watches)) {
		if w.start > max(s.read.Revision, w.through) {
			s.cancelWatch(w)
			s.createWatch(w, w.through)
		}
	}
	if s.askedUpTo == 0 {
		s.askedUpTo = s.lastID
	}
	// If no byte follows, the node is asked whether it is alive.
	s.link.Expect()()
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	s.due = time.After(min(askAgain, s.feed.confirmEvery))
}

func (s *stream) progress(revision int64) {
	for id, w := range s.watches {
		if id <= s.askedUpTo {
			w.advance(nil, revision)
		}
	}
	s.askedUpTo = 0
}

// settle confirms the groups that have caught up.
func (s *stream) settle() {
	if len(s.waiting) == 0 {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(g *Group) bool {
		if slices.ContainsFunc(g.Watches, func(w *Watch) bool { return w.through < s.read.Revision }) {
			return g.hasEnded()
		}
		g.Confirm(s.read.Sent)
		return true
	})
	if len(s.waiting) == 0 {
		s.due = time.After(s.read.Sent.Left(min(clock.Jitter(s.feed.confirmEvery), s.feed.confirmEvery)))
	}
}

func (g *Group) hasEnded() bool { return g.ctx.Err() != nil }
