package conn

import (
	"context"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/wake"
	"tidewater/internal/wire"
)

// Stream is a two-way stream, which ends with its link. Its methods are for one goroutine.
type Stream[Reply any] struct {
	// Replies is closed when the stream ends.
	Replies <-chan *Reply
	Close   func()

	stream grpc.ClientStream
	link   *Link
	retry  *Retry
	cancel context.CancelCauseFunc
	token  *token
	err    error
	// answered is nil unless an answer is owed.
	answered func()

	mu        sync.Mutex
	unsent    []any
	isSending bool
}

// Open's errors, and the stream's, are for retry.Wait.
func Open[Reply any](ctx context.Context, link *Link, retry *Retry, rank Rank, method string, options ...grpc.CallOption) (*Stream[Reply], error) {
	release := link.streams.take(rank)
	if release == nil {
		return nil, errNoStream
	}
	ctx, stop := wake.Either(withAbilities(ctx), link.ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	replies := make(chan *Reply)
	s := &Stream[Reply]{Replies: replies, link: link, retry: retry, cancel: cancel}
	s.Close = func() {
		s.Answered()
		stop()
		release()
	}
	var err error
	if s.stream, s.token, err = link.open(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, options...); err != nil {
		s.Close()
		return nil, err
	}
	go s.receive(ctx, replies)
	return s, nil
}

func (s *Stream[Reply]) receive(ctx context.Context, replies chan<- *Reply) {
	defer close(replies)
	header, _ := s.stream.Header() // A failure shows in RecvMsg.
	s.link.noteHeader(header)
	for {
		reply := new(Reply)
		if err := s.stream.RecvMsg(reply); err != nil {
			f := classifyUnder(ctx, err, s.stream.Trailer())
			f.token, s.err = s.token, f
			return
		}
		if isSuccess(reply) {
			s.link.noteReply(reply)
		}
		select {
		case replies <- reply:
		case <-ctx.Done():
		}
		// No reply may follow one that was dropped.
		if ctx.Err() != nil {
			s.err = classifyUnder(ctx, ctx.Err(), nil)
			return
		}
	}
}

// isSuccess is false for an event, which answers no request, and for a refusal inside a reply. Whoever
// decodes a reply itself calls NoteAnswer.
func isSuccess(reply any) bool {
	switch reply := reply.(type) {
	case *pb.WatchResponse:
		return len(reply.Events) == 0 && !reply.Canceled
	case *wire.Message:
		return false
	}
	return true
}

func (l *Link) open(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, *token, error) {
	ctx, token, err := l.authorize(ctx)
	if err != nil {
		return nil, nil, err
	}
	stream, err := l.conn.NewStream(l.router.generation.addTo(ctx), desc, method, options...)
	if err != nil {
		return nil, nil, classify(err, nil)
	}
	return stream, token, nil
}

// Send never blocks, since a node stops reading requests while its replies are not being read. It
// reports no error, since a stream that has failed closes Replies.
func (s *Stream[Reply]) Send(request any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent = append(s.unsent, request); !s.isSending {
		s.isSending = true
		go func() {
			for requests := s.takeUnsent(); len(requests) > 0; requests = s.takeUnsent() {
				for _, request := range requests {
					_ = s.stream.SendMsg(request)
				}
			}
		}()
	}
}

func (s *Stream[Reply]) takeUnsent() (requests []any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	requests, s.unsent, s.isSending = s.unsent, nil, len(s.unsent) > 0
	return requests
}

// GiveUp ends the stream, so that another is opened on the same connection.
func (s *Stream[Reply]) GiveUp() { s.cancel(errSilentStream) }

// ExpectAnswer ends the stream unless Answered is called in time.
func (s *Stream[Reply]) ExpectAnswer() {
	if s.answered == nil {
		s.answered = s.link.AfterSilence(Patience(s.retry.silences), s.GiveUp)
	}
}

// Answered notes that a reply has come.
func (s *Stream[Reply]) Answered() {
	if s.answered != nil {
		s.answered()
		s.answered = nil
	}
}

// Err says why Replies was closed.
func (s *Stream[Reply]) Err() error { return s.err }

// Refusal reads the reason for which a watch was cancelled, which is an error's text inside more
// text. If mayPass, the error is for Retry.Wait.
func (s *Stream[Reply]) Refusal(reason string) (mayPass bool, err error) {
	for _, known := range slices.Concat(refusals, expiredLogins, []error{rpctypes.ErrGRPCPermissionDenied}) {
		if !strings.HasSuffix(reason, rpctypes.ErrorDesc(known)) {
			continue
		}
		f := classify(known, nil)
		if f.token = s.token; f.kind == final {
			return false, f.err
		}
		return true, f
	}
	return false, status.Error(codes.FailedPrecondition, reason)
}
