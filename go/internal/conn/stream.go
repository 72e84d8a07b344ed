package conn

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/wake"
)

// Stream is a two-way stream, which ends with its link.
type Stream[Reply any] struct {
	// Replies is closed when the stream ends.
	Replies <-chan *Reply
	Close   func()

	stream grpc.ClientStream
	token  *token
	err    error
}

// Open's errors, and the stream's, are for Retry.Wait.
func Open[Reply any](ctx context.Context, link *Link, method string) (*Stream[Reply], error) {
	ctx, cancel := wake.Either(link.ctx, ctx)
	stream, token, err := link.open(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		cancel()
		return nil, err
	}
	replies := make(chan *Reply)
	s := &Stream[Reply]{Replies: replies, Close: cancel, stream: stream, token: token}
	go func() {
		defer close(replies)
		for {
			reply := new(Reply)
			if err := stream.RecvMsg(reply); err != nil {
				f := classify(err, stream.Trailer())
				f.token, s.err = token, f
				return
			}
			select {
			case replies <- reply:
			case <-ctx.Done():
			}
			// No reply may follow one that was dropped.
			if ctx.Err() != nil {
				s.err = classify(ctx.Err(), nil)
				return
			}
		}
	}()
	return s, nil
}

func (l *Link) open(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, *token, error) {
	ctx, token, err := l.authorize(ctx)
	if err != nil {
		return nil, nil, err
	}
	stream, err := l.conn.NewStream(ctx, desc, method, options...)
	if err != nil {
		return nil, nil, classify(err, nil)
	}
	return stream, token, nil
}

// Send reports no error, since a stream that has failed closes Replies.
func (s *Stream[Reply]) Send(request any) { _ = s.stream.SendMsg(request) }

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
