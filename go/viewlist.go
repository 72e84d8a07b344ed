package tidewater

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/feed"
)

// rangeRead is one read of a view's range.
type rangeRead struct {
	keys    Range
	options []clientv3.OpOption
}

// read makes all the reads at one revision.
func (s *viewSet) read(reads []rangeRead) ([]answer, error) {
	for {
		answers, err := transact(s.ctx, s.client.router.Insist(), len(reads), func(i int, first int64) clientv3.Op {
			return clientv3.OpGet(reads[i].keys.Key, append(reads[i].options, clientv3.WithRange(reads[i].keys.End), clientv3.WithRev(first))...)
		})
		// Parts that came over different connections may be of different clusters.
		if err != nil || answers[len(answers)-1].from.Link == answers[0].from.Link {
			return answers, err
		}
	}
}

// listWhole returns each view's keys.
func (s *viewSet) listWhole() (lists [][]*mvccpb.KeyValue, from feed.Origin, err error) {
	reads := make([]rangeRead, len(s.views))
	for i, view := range s.views {
		reads[i].keys = view.keys
	}
	answers, err := s.read(reads)
	if err != nil {
		return nil, from, err
	}
	for _, answer := range answers {
		lists = append(lists, keysIn(answer.ResponseOp))
	}
	return lists, answers[0].from, nil
}

// listChanges is listWhole for views that have missed some changes, and needs no history. It fetches
// the values from each view's newest on, and only the names of the older keys.
//
// Those must be as the view has them, and so must its newest value. The range's count would not do:
// etcd keeps its id across a restore, which puts older values in the place of newer ones.
func (s *viewSet) listChanges() (lists [][]*mvccpb.KeyValue, from feed.Origin, err error) {
	var reads []rangeRead
	// known is the revision up to which a view's values are not fetched, or zero.
	known := make([]int64, len(s.views))
	for i, view := range s.views {
		if newest, _ := view.newest(); view.keys.End != "" {
			known[i] = max(newest.GetModRevision()-1, 0)
		}
		reads = append(reads, rangeRead{view.keys, []clientv3.OpOption{clientv3.WithMinModRev(known[i] + 1)}})
		if known[i] > 0 {
			reads = append(reads, rangeRead{view.keys, []clientv3.OpOption{clientv3.WithMaxModRev(known[i]), clientv3.WithKeysOnly()}})
		}
	}
	answers, err := s.read(reads)
	if err != nil {
		return nil, from, err
	}
	if lists = s.merged(answers, known); lists == nil {
		return s.listWhole()
	}
	return lists, answers[0].from, nil
}

// merged returns nil if the answers are not of the history that the views have.
func (s *viewSet) merged(answers []answer, known []int64) (lists [][]*mvccpb.KeyValue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := answers[0].from
	next := func() []*mvccpb.KeyValue {
		kvs := keysIn(answers[0].ResponseOp)
		answers = answers[1:]
		return kvs
	}
	for i, view := range s.views {
		if from.Cluster != s.cluster || from.Revision < view.revision {
			return nil
		}
		list := next()
		if known[i] > 0 {
			for _, kv := range list {
				if kv.ModRevision <= view.revision && !proto.Equal(kv, view.entries[string(kv.Key)]) {
					return nil
				}
			}
			for _, kept := range next() {
				own := view.entries[string(kept.Key)]
				if own.GetModRevision() != kept.ModRevision {
					return nil
				}
				list = append(list, own)
			}
		}
		lists = append(lists, list)
	}
	return lists
}
