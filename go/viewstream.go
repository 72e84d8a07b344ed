package tidewater

import (
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/attach"
	"tidewater/internal/clock"
	"tidewater/internal/conn"
)

var errOtherHistory = errors.New("the node has another history than the views")

// stream follows the views over Attach, from one link to the next, beginning with a group that a join
// has made, if any. It returns when a node declines, or the views end. Unless it is the views that the
// node has declined, outdone is closed once the client has met one that has the call.
func (s *viewSet) stream(joined *attach.Group, mayResume bool) (outdone <-chan struct{}) {
	streams, retry := s.client.streams, conn.Retry{Patient: true}
	for isDeclined := joined != nil && joined.Wait() == attach.ErrDeclined; ; {
		link, err := s.client.router.Link(s.ctx)
		if outdone = streams.Served.Next(); err != nil || isDeclined && streams.Serving(link) != nil {
			return nil
		}
		if isDeclined {
			return outdone
		}
		stream := streams.On(link, retry)
		if stream == nil {
			return outdone
		}
		began := clock.Now()
		err = stream.Follow(s.ctx, s.newStreamGroup(mayResume))
		if err == errOtherHistory {
			mayResume = false
			continue
		}
		if s.isConfirmedSince(began) {
			retry.Succeeded()
			mayResume = true
		}
		isDeclined = retry.Wait(s.ctx, link, err) != nil
	}
}

func (s *viewSet) isConfirmedSince(moment clock.Moment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listing != nil && s.confirmed >= moment
}

// newStreamGroup returns views that carry on from what the set has, if it may resume and has been listed.
func (s *viewSet) newStreamGroup(mayResume bool) *attach.Group {
	s.mu.Lock()
	defer s.mu.Unlock()
	group, f := &attach.Group{NeedsConfirming: true, Views: make([]*attach.View, len(s.views))}, &following{}
	if s.listing != nil {
		// From here on nothing else changes the views, so they stay at the revisions that the node is told.
		s.listing = f
	}
	if mayResume = mayResume && s.listing != nil; mayResume {
		group.Cluster = s.cluster
	}
	for i, view := range s.views {
		group.Views[i] = &attach.View{Key: view.keys.Key, End: view.keys.End, Patient: view.feed == s.client.patientFeed}
		if mayResume {
			group.Views[i].Known = view.revision
		}
	}
	former, hasBegun := s.listing, false
	group.Deliver = func(cluster uint64, revision int64, confirmed clock.Moment) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case !hasBegun && s.listing == former:
			if hasBegun = s.begin(f, group, cluster, revision); !hasBegun {
				return errOtherHistory
			}
			s.confirm(confirmed)
			s.listed.Set(nil)
			s.watched.Finish(nil)
		case s.listing == f:
			for i, view := range s.views {
				view.apply(eventsOf(group.Views[i].Change), group.Views[i].Revision)
			}
			if confirmed > s.confirmed {
				s.confirm(confirmed)
			}
		}
		return nil
	}
	return group
}

// begin changes nothing and fails if the node takes the views to have keys that they lack.
func (s *viewSet) begin(f *following, group *attach.Group, cluster uint64, revision int64) bool {
	lists := make([][]*mvccpb.KeyValue, len(s.views))
	for i, view := range s.views {
		streamed := group.Views[i]
		if cluster == group.Cluster && revision < streamed.Known {
			return false
		}
		lists[i] = streamed.Change.Put
		for _, known := range streamed.Change.Known {
			own := view.entries[string(known.Key)]
			if own == nil || own.ModRevision != known.ModRevision {
				return false
			}
			lists[i] = append(lists[i], own)
		}
	}
	s.adopt(f, cluster, revision)
	for i, view := range s.views {
		if streamed := group.Views[i]; streamed.Known != 0 && len(streamed.Change.Put) == 0 && len(lists[i]) == len(view.entries) {
			view.revision = revision
		} else {
			view.replace(lists[i], revision)
		}
	}
	return true
}

func eventsOf(change attach.Change) (events []*mvccpb.Event) {
	events = slices.Grow(events, len(change.Removed)+len(change.Put))
	for _, kv := range change.Removed {
		events = append(events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: kv})
	}
	for _, kv := range change.Put {
		events = append(events, &mvccpb.Event{Kv: kv})
	}
	return events
}
