package failover

import (
	"context"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// gather is how long a creation waits for others to share its write.
	gather = 2 * time.Millisecond
	// The ids that a node picks for other watches stay far below this.
	firstEarlyID = 1 << 40
	// wholeStream is the watch id of a progress notice that speaks for every watch.
	wholeStream = -1
)

var errNotAsConfirmed = status.Error(codes.Unavailable, "tidewater: the node did not create a watch as asked")

// pipeline is a stream of watches on which creations share their round trips.
//
// etcd's client asks for one watch at a time, and waits for each answer. A watch that names its first
// revision delivers the same events whenever the node creates it. So it is confirmed early, here, and
// the node's own confirmation is dropped.
//
// If the node refuses one, or gives it another id as etcd's proxy does, the stream fails. The client
// then asks for its watches again, one at a time from then on, and so hears the reason.
type pipeline struct {
	*stream
	pool *pool
	// replies is closed when the stream has ended with err.
	replies chan reply
	err     error
	// hasNews tells RecvMsg of a confirmation.
	hasNews chan struct{}
	// These belong to RecvMsg. held is a reply that has to wait for a confirmation.
	held          *reply
	isMidFragment bool
	// told is the last early id that the client has been given.
	told int64

	// sending keeps the requests in order. It is taken before mu.
	sending sync.Mutex
	mu      sync.Mutex
	lastID  int64
	unsent  []any
	// creations has an id for each that the node has yet to answer, or zero for one not confirmed early.
	creations     []int64
	confirmations []*pb.WatchResponse
	// isPlain means that no more are confirmed early on this stream.
	isPlain bool
}

// reply is one from the node, with the last early id that it had confirmed by then.
type reply struct {
	*pb.WatchResponse
	created int64
}

func pipelined(s *stream, p *pool) *pipeline {
	l := &pipeline{stream: s, pool: p, replies: make(chan reply), hasNews: make(chan struct{}, 1), lastID: firstEarlyID}
	go func() {
		defer close(l.replies)
		l.err = l.read(s.call.ctx)
		s.call.cancel(nil)
	}()
	return l
}

// SendMsg never blocks. etcd's client reads no replies while it sends, and a node stops reading requests
// while its replies are not being read.
func (l *pipeline) SendMsg(message any) error {
	if l.call.ctx.Err() != nil {
		return io.EOF
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var wait time.Duration
	if request, isWatch := message.(*pb.WatchRequest); isWatch && l.confirmEarly(request) {
		wait = gather
	}
	if l.unsent = append(l.unsent, message); len(l.unsent) == 1 {
		time.AfterFunc(wait, l.flush)
	}
	return nil
}

// confirmEarly reports whether it has. It needs l.mu.
func (l *pipeline) confirmEarly(request *pb.WatchRequest) bool {
	// A notice that was asked for must not be dropped, and would not speak for a later watch.
	l.isPlain = l.isPlain || request.GetProgressRequest() != nil
	create := request.GetCreateRequest()
	if create == nil {
		return false
	}
	// Confirmations come in the order of their requests.
	isBehindPlain := len(l.creations) > 0 && l.creations[len(l.creations)-1] == 0
	if l.isPlain || isBehindPlain || create.StartRevision <= 0 || create.WatchId != 0 {
		l.creations = append(l.creations, 0)
		return false
	}
	l.lastID++
	create.WatchId, l.creations = l.lastID, append(l.creations, l.lastID)
	header := &pb.ResponseHeader{Revision: create.StartRevision - 1}
	l.confirmations = append(l.confirmations, &pb.WatchResponse{Header: header, WatchId: l.lastID, Created: true})
	select {
	case l.hasNews <- struct{}{}:
	default:
	}
	return true
}

func (l *pipeline) flush() {
	l.sending.Lock()
	defer l.sending.Unlock()
	l.sendGathered()
}

// sendGathered needs l.sending.
func (l *pipeline) sendGathered() {
	l.mu.Lock()
	unsent := l.unsent
	l.unsent = nil
	l.mu.Unlock()
	for _, request := range unsent {
		// A stream that cannot send reports why to its receiver.
		_ = l.stream.SendMsg(request)
	}
}

func (l *pipeline) CloseSend() error {
	l.sending.Lock()
	defer l.sending.Unlock()
	l.sendGathered()
	return l.stream.CloseSend()
}

func (l *pipeline) read(ctx context.Context) error {
	for created := int64(0); ; {
		response := new(pb.WatchResponse)
		if err := l.stream.RecvMsg(response); err != nil {
			return err
		}
		if early := l.answeredBy(response); early != 0 {
			if response.Canceled || response.WatchId != early {
				l.pool.createsInTurn.Store(true)
				return errNotAsConfirmed
			}
			created = early
			continue
		}
		select {
		case l.replies <- reply{response, created}:
		case <-ctx.Done():
			return l.call.explain(status.FromContextError(ctx.Err()).Err())
		}
	}
}

// answeredBy returns the id of the early confirmation that a response makes good, or zero.
func (l *pipeline) answeredBy(response *pb.WatchResponse) (early int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if response.Created && len(l.creations) > 0 {
		early, l.creations = l.creations[0], l.creations[1:]
	}
	return early
}

// takeConfirmation returns nil between fragments, which the client would drop for it.
func (l *pipeline) takeConfirmation() (confirmation *pb.WatchResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.confirmations) > 0 && !l.isMidFragment {
		confirmation, l.confirmations = l.confirmations[0], l.confirmations[1:]
		l.told = confirmation.WatchId
	}
	return confirmation
}

// next puts each confirmation before its watch's events.
func (l *pipeline) next() (*pb.WatchResponse, error) {
	for {
		if confirmation := l.takeConfirmation(); confirmation != nil {
			return confirmation, nil
		}
		if held := l.held; held != nil {
			l.held, l.isMidFragment = nil, held.Fragment
			// The client would resume every watch after such a notice, even one that the node did not have yet.
			if held.WatchId != wholeStream || held.Created || held.Canceled || held.created >= l.told {
				return held.WatchResponse, nil
			}
		}
		select {
		case <-l.hasNews:
		case reply, isOpen := <-l.replies:
			if !isOpen {
				return nil, l.err
			}
			l.held = &reply
		}
	}
}

func (l *pipeline) RecvMsg(message any) error {
	next, err := l.next()
	if err != nil {
		return err
	}
	reply := message.(*pb.WatchResponse)
	reply.Header, reply.WatchId, reply.Events = next.Header, next.WatchId, next.Events
	reply.Created, reply.Canceled, reply.Fragment = next.Created, next.Canceled, next.Fragment
	reply.CompactRevision, reply.CancelReason = next.CompactRevision, next.CancelReason
	return nil
}
