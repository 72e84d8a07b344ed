package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
)

// wholeStream is the watch id of a progress notice that speaks for every watch.
const wholeStream = -1

var errTooLarge = errors.New("tidewater: the events of one revision exceed 2 GiB")

// stream is a feed's time on one gRPC stream.
type stream struct {
	*conn.Stream[pb.WatchResponse]
	feed *Feed
	link *conn.Link
	ctx  context.Context
	// results brings the outcomes of reads back to the feed's goroutine.
	results chan func()

	lastID  int64
	watches map[int64]*Watch
	// creations are in the order of their requests, since a refusal does not name its watch.
	creations []creation
	confirmation
}

type creation struct {
	watch    *Watch
	id       int64
	answered func()
}

// serve returns why the stream broke.
func (f *Feed) serve(link *conn.Link, retry *conn.Retry) error {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	opened, err := conn.Open[pb.WatchResponse](ctx, link, retry, f.rank, pb.Watch_Watch_FullMethodName)
	if err != nil {
		return err
	}
	defer opened.Close()
	s := &stream{Stream: opened, feed: f, link: link, ctx: ctx, results: make(chan func()), watches: map[int64]*Watch{}}
	defer func() {
		for _, creation := range s.creations {
			creation.answered()
		}
	}()
	f.takeNews()
	s.begin(slices.Collect(maps.Keys(f.groups)))
	for {
		select {
		case reply, ok := <-s.Replies:
			if !ok {
				if conn.IsSilence(s.Err()) && len(s.creations) == 0 {
					s.noteMute()
				}
				return s.Err()
			}
			s.Answered()
			s.unanswered = nil
			if err := s.receive(reply); err != nil {
				return err
			}
			if len(s.creations) > 0 {
				s.ExpectAnswer()
			}
			// The events that follow may be what took too long last time.
			if reply.Created {
				retry.Progressed()
			} else {
				retry.Succeeded()
			}
		case <-f.hasNews:
			begun, ended := f.takeNews()
			s.cancel(ended)
			s.begin(begun)
		case result := <-s.results:
			result()
		case <-s.soonDue:
			s.renewal = link.Renewing.Next()
		case <-s.renewal:
			s.continueConfirming()
		case <-s.due:
			s.continueConfirming()
		}
		s.settle()
	}
}

func (s *stream) noteMute() {
	since := clock.Now()
	if s.unanswered != nil {
		since = s.unanswered.sent
	}
	for _, w := range s.watches {
		g := w.group
		if g.muteSince = cmp.Or(g.muteSince, since); g.MuteLimit > 0 && g.muteSince.Elapsed() >= g.MuteLimit {
			g.end(ErrMute)
		}
	}
}

// inBackground runs a read, and then what it returns on the feed's goroutine.
func (s *stream) inBackground(read func() (then func())) {
	go func() {
		then := read()
		select {
		case s.results <- func() {
			// A read on a later link says nothing of this one, which is about to end.
			if s.link.Usable() {
				then()
			}
		}:
		case <-s.ctx.Done():
		}
	}()
}

func (s *stream) begin(groups []*Group) {
	for _, g := range groups {
		switch {
		case g.isUnopened && g.From.Link == s.link:
			s.create(g)
		case g.Confirm == nil:
			g.end(ErrGap)
		default:
			s.resume(g)
		}
	}
}

// create sends every request without waiting for an answer.
func (s *stream) create(g *Group) {
	g.isUnopened = false
	for _, w := range g.Watches {
		s.createWatch(w, w.through+1)
	}
	if g.Confirm != nil {
		s.enrol(g)
	}
}

func (s *stream) createWatch(w *Watch, start int64) {
	s.lastID++
	w.id, w.start, w.askedBefore, s.watches[s.lastID] = s.lastID, start, s.asked, w
	w.isCreated = false
	s.ExpectAnswer()
	s.creations = append(s.creations, creation{w, w.id, s.link.Expect()})
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(w.Key), RangeEnd: []byte(w.End), StartRevision: start, WatchId: w.id,
	}}})
}

func (s *stream) cancel(groups []*Group) {
	for _, g := range groups {
		for _, w := range g.Watches {
			s.cancelWatch(w)
		}
	}
}

func (s *stream) cancelWatch(w *Watch) {
	if s.watches[w.id] == w {
		delete(s.watches, w.id)
		s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: w.id}}})
	}
}

// receive returns an error if the whole stream must be opened again.
func (s *stream) receive(reply *pb.WatchResponse) error {
	w := s.watches[reply.WatchId]
	if reply.Created && len(s.creations) > 0 {
		w = s.creations[0].watch
		w.isCreated = w.id == s.creations[0].id
		s.creations[0].answered()
		s.creations = s.creations[1:]
	}
	switch {
	case w == nil:
		if reply.WatchId == wholeStream && !reply.Canceled {
			s.progress(reply.Header.GetRevision())
		}
	case reply.Created && isOfAnotherCluster(reply, w.group):
		// Behind a proxy, the stream and the group's read may have reached different clusters.
		w.group.end(ErrReplaced)
		s.GiveUp()
	case reply.CompactRevision > 0:
		w.group.end(fmt.Errorf("%w: the oldest is %d", rpctypes.ErrCompacted, reply.CompactRevision))
	case reply.Canceled:
		mayPass, err := s.Refusal(reply.CancelReason)
		if mayPass {
			return err
		}
		w.group.end(err)
	case reply.Fragment:
		w.group.end(errTooLarge)
	case reply.Created:
		if g := w.group; g.Created != nil && w == g.Watches[len(g.Watches)-1] && g.ctx.Err() == nil {
			g.Created()
		}
	case len(reply.Events) > 0:
		w.advance(reply, reply.Events[len(reply.Events)-1].Kv.GetModRevision())
	default:
		w.advance(reply, reply.Header.GetRevision())
	}
	return nil
}

func (w *Watch) advance(reply *pb.WatchResponse, through int64) {
	if through > w.through && w.group.ctx.Err() == nil {
		isOld := func(event *mvccpb.Event) bool { return event.Kv.GetModRevision() <= w.through }
		events := slices.DeleteFunc(reply.GetEvents(), isOld)
		w.through, w.group.muteSince = through, 0
		w.Deliver(events, through)
	}
}

func isOfAnotherCluster(reply *pb.WatchResponse, g *Group) bool {
	cluster := reply.Header.GetClusterId()
	return cluster != 0 && cluster != g.From.Cluster
}
