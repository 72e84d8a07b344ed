package differential

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// watches is one long-lived stream to each side. The servers batch events differently, so it
// compares what each watch has received once both have promised that nothing is outstanding.
type watches struct {
	p       *pair
	streams []*watchStream
	// latestStart is the highest start revision. etcd promises nothing before reaching it.
	latestStart int64
}

type watchStream struct {
	pb.Watch_WatchClient
	cancel    context.CancelFunc
	responses chan *pb.WatchResponse
	// received holds each watch's events and ending, as text.
	received map[int64][]string
}

// progressID is the watch id of a reply to a progress request, and of a refused creation.
const progressID = -1

func newWatches(p *pair) *watches {
	w := &watches{p: p}
	for _, s := range p.sides() {
		ctx, cancel := p.context(s, longTTL*time.Second)
		client, err := pb.NewWatchClient(s.nodes[0]).Watch(ctx)
		require.NoError(p.t, err)
		stream := &watchStream{client, cancel, make(chan *pb.WatchResponse), map[int64][]string{}}
		go stream.receive()
		w.streams = append(w.streams, stream)
	}
	return w
}

func (s *watchStream) receive() {
	defer close(s.responses)
	for {
		response, err := s.Recv()
		if err != nil {
			return
		}
		select {
		case s.responses <- response:
		case <-s.Context().Done():
			return
		}
	}
}

func (w *watches) close() {
	for _, stream := range w.streams {
		stream.cancel()
	}
}

// await files what arrives until wanted accepts a response. It returns nil after timeout.
func (w *watches) await(s *watchStream, timeout time.Duration, wanted func(*pb.WatchResponse) bool) *pb.WatchResponse {
	deadline := time.After(timeout)
	for {
		select {
		case <-deadline:
			return nil
		case response, open := <-s.responses:
			require.True(w.p.t, open, "the watch stream ended")
			w.file(s, response)
			if wanted(response) {
				return response
			}
		}
	}
}

func (w *watches) file(s *watchStream, response *pb.WatchResponse) {
	id := response.WatchId
	for _, event := range response.Events {
		s.received[id] = append(s.received[id], event.String())
	}
	if response.Canceled {
		s.received[id] = append(s.received[id], fmt.Sprintf("canceled: %q, %d", response.CancelReason, response.CompactRevision))
	}
}

func (p *pair) watchRequest() *pb.WatchCreateRequest {
	key, end := p.keyRange()
	request := &pb.WatchCreateRequest{Key: key, RangeEnd: end, PrevKv: p.oneIn(2), StartRevision: pick(p, 0, p.nearbyRevision(), p.revision+3)}
	if p.oneIn(4) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(p.IntN(2)))
	}
	if p.oneIn(4) {
		request.WatchId = 1000 + p.Int64N(4)
	}
	return request
}

func (w *watches) create() {
	request := w.p.watchRequest()
	if request.StartRevision == 0 || request.StartRevision >= w.p.compacted {
		w.open(request)
		return
	}
	// A compacted watch would stop etcd from answering progress requests on its stream.
	doomed := newWatches(w.p)
	defer doomed.close()
	if doomed.open(request) {
		for _, stream := range doomed.streams {
			doomed.await(stream, patience, (*pb.WatchResponse).GetCanceled)
		}
		doomed.compare()
	}
}

// open reports whether the watch was accepted.
func (w *watches) open(request *pb.WatchCreateRequest) bool {
	p := w.p
	w.latestStart = max(w.latestStart, request.StartRevision)
	// A watch starts from what its node has applied, and a linearizable read brings that up to date.
	ctx, cancel := p.context(p.ours, patience)
	defer cancel()
	_, _ = pb.NewKVClient(p.ours.nodes[0]).Range(ctx, &pb.RangeRequest{Key: []byte("a")})

	var answers []answer
	for _, stream := range w.streams {
		require.NoError(p.t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		created := w.await(stream, patience, (*pb.WatchResponse).GetCreated)
		require.NotNil(p.t, created, "no answer to %v", request)
		created = proto.CloneOf(created)
		// See deliberate_test.go.
		if request.StartRevision != 0 {
			created.Header.Revision = 0
		}
		answers = append(answers, answer{created, nil})
	}
	p.agree("Watch/Watch", request, answers[0], answers[1])
	return !answers[0].response.(*pb.WatchResponse).Canceled
}

// tryWatch checks only whether the present user may start a watch.
func (p *pair) tryWatch() {
	w := newWatches(p)
	defer w.close()
	key, end := p.keyRange()
	w.open(&pb.WatchCreateRequest{Key: key, RangeEnd: end})
}

// cancel ends a new watch, so that both sides are sure to know the id.
func (w *watches) cancel() {
	const id = 2000
	w.open(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte{0}, WatchId: id})
	for _, stream := range w.streams {
		request := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}
		require.NoError(w.p.t, stream.Send(&pb.WatchRequest{RequestUnion: request}))
		canceled := w.await(stream, patience, func(r *pb.WatchResponse) bool { return r.Canceled && r.WatchId == id })
		require.NotNil(w.p.t, canceled)
	}
}

// settle waits until both sides have delivered everything, and compares it.
func (w *watches) settle() {
	p := w.p
	// etcd answers a progress request only on a stream that has a watch.
	w.open(&pb.WatchCreateRequest{Key: []byte("quiet")})
	for p.call("KV/Put", &pb.PutRequest{Key: []byte("a")}, &pb.PutResponse{}) && p.revision < w.latestStart {
	}
	for _, stream := range w.streams {
		caughtUp := func(r *pb.WatchResponse) bool {
			return r.WatchId == progressID && !r.Created && r.Header.Revision >= p.revision
		}
		for start := time.Now(); ; {
			request := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
			require.NoError(p.t, stream.Send(&pb.WatchRequest{RequestUnion: request}))
			if w.await(stream, 50*time.Millisecond, caughtUp) != nil {
				break
			}
			require.Less(p.t, time.Since(start), patience, "no progress to revision %d", p.revision)
		}
	}
	w.compare()
}

func (w *watches) compare() {
	p := w.p
	etcd, ours := w.streams[0].received, w.streams[1].received
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(etcd)), slices.Sorted(maps.Keys(ours))) {
		require.Equal(p.t, etcd[id], ours[id], "watch %d, compacted %d", id, p.compacted)
	}
	for _, received := range etcd {
		p.outcomes["watch event"] += len(received)
	}
	clear(etcd)
	clear(ours)
}
