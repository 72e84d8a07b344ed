package feed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/conn"
)

// maxLandmarks bounds the reads of history that a node's failure brings on the others.
const maxLandmarks = 8

// landmark is a read of the past, and the key that it must return, if any.
type landmark struct {
	read clientv3.Op
	want *mvccpb.KeyValue
}

// resume first makes sure of the cluster. One that was wiped and founded again can have the same
// id, and may have passed the old revision, so a watch that resumed there would splice two histories.
func (s *stream) resume(g *Group) {
	landmarks, reached := g.landmarks()
	s.inBackground(func() func() {
		read, same, err := s.lookFor(landmarks, g.Watches[0].Key)
		if errors.Is(err, rpctypes.ErrCompacted) {
			// The watches themselves show whether that cost them anything.
			read, same, err = s.lookFor(nil, g.Watches[0].Key)
		}
		return func() {
			generation := s.feed.router.Generation(read.Cluster)
			isSuccessor := g.OutlastsTakeovers && generation.Supersedes(g.generation)
			same = same && read.Revision >= reached && (g.From.Cluster == 0 || g.From.Cluster == read.Cluster || isSuccessor)
			switch {
			case g.hasEnded():
			case errors.Is(err, rpctypes.ErrFutureRev) || err == nil && !same:
				g.end(ErrReplaced)
			case err != nil:
				g.end(err)
			default:
				g.From.Cluster, g.generation = read.Cluster, generation
				s.create(g)
				if len(s.enrolled) == 1 && !s.isReading {
					s.await(read, g)
				} else if s.due != nil {
					s.due = time.After(0)
				}
			}
		}
	})
}

// landmarks picks the keys that changed last, and also returns the furthest position.
func (g *Group) landmarks() (landmarks []landmark, reached int64) {
	for _, w := range g.Watches {
		reached = max(reached, w.through)
		switch kv, known := w.Newest(); {
		case kv != nil:
			landmarks = append(landmarks, landmark{clientv3.OpGet(string(kv.Key), clientv3.WithRev(w.through)), kv})
		case known:
			landmarks = append(landmarks, landmark{read: clientv3.OpGet(w.Key, clientv3.WithRange(w.End), clientv3.WithRev(w.through), clientv3.WithLimit(1))})
		}
	}
	slices.SortFunc(landmarks, func(a, b landmark) int { return cmp.Compare(b.want.GetModRevision(), a.want.GetModRevision()) })
	return landmarks[:min(len(landmarks), maxLandmarks)], reached
}

// lookFor makes one linearizable read, so a node that is merely behind is not taken for another cluster.
func (s *stream) lookFor(landmarks []landmark, readable string) (read Origin, same bool, err error) {
	var reads []clientv3.Op
	for _, landmark := range landmarks {
		reads = append(reads, landmark.read)
	}
	call := s.feed.router.Insist()
	reply, err := conn.KV(call).Txn(s.ctx).Then(append(reads, clientv3.OpGet(readable, clientv3.WithCountOnly()))...).Commit()
	if err != nil {
		return read, false, err
	}
	for i, landmark := range landmarks {
		var found *mvccpb.KeyValue
		if kvs := reply.Responses[i].GetResponseRange().GetKvs(); len(kvs) > 0 {
			found = kvs[0]
		}
		if !proto.Equal(found, landmark.want) {
			return read, false, nil
		}
	}
	return OriginOf(call, reply.Header), true, nil
}
