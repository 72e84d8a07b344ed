package failover

import (
	"context"
	"io"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// maxAttempts bounds the streams that one renewalStream keeps open. The oldest is given up first.
const maxAttempts = 4

// renewalStream is a LeaseKeepAlive stream that is hedged, and not ended, when its node is silent. It
// repeats the unanswered renewals on another node, and returns the first answer to each, in order.
//
// A node that seems silent may only be starved. Ending its stream would discard the answer that is
// about to come, and etcd's client would then wait 0.5 s. A few such moves in a row cost a session.
type renewalStream struct {
	ctx    context.Context
	cancel context.CancelFunc
	// open starts one attempt, and has onSilence called if its node is found silent.
	open func(ctx context.Context, onSilence func()) (grpc.ClientStream, error)
	// results carries what the attempts receive.
	results chan result

	mu sync.Mutex
	// attempts are the open streams, oldest first. Only the last gets new renewals.
	attempts []*attempt
	// unanswered has the leases of the renewals that follow the first answered ones.
	unanswered   []int64
	answered     int
	isSendClosed bool
	// failure is the error with which the stream has ended.
	failure error
}

// attempt is a stream to one node.
type attempt struct {
	grpc.ClientStream
	cancel context.CancelFunc
	// sending keeps new renewals behind the repeated ones.
	sending sync.Mutex
	// next is the number of the renewal that this stream answers next.
	next int
	// isUnproven marks a hedge that has yet to answer.
	isUnproven bool
}

type result struct {
	from  *attempt
	reply *pb.LeaseKeepAliveResponse
	err   error
}

func openRenewalStream(ctx context.Context, open func(context.Context, func()) (grpc.ClientStream, error)) (grpc.ClientStream, error) {
	s := &renewalStream{open: open, results: make(chan result)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if err := s.addAttempt(); err != nil {
		s.cancel()
		return nil, err
	}
	return s, nil
}

// addAttempt opens a stream to the best node, and sends it every unanswered renewal.
func (s *renewalStream) addAttempt() error {
	ctx, cancel := context.WithCancel(s.ctx)
	added := make(chan struct{})
	stream, err := s.open(ctx, sync.OnceFunc(func() { go s.hedge(added) }))
	if err != nil {
		cancel()
		return err
	}
	a := &attempt{ClientStream: stream, cancel: cancel}
	a.sending.Lock()
	defer a.sending.Unlock()

	s.mu.Lock()
	a.next, a.isUnproven = s.answered, len(s.attempts) > 0
	s.attempts = append(s.attempts, a)
	s.closeNeedlessAttempts()
	leases, isSendClosed := slices.Clone(s.unanswered), s.isSendClosed
	s.mu.Unlock()
	close(added)

	go s.receiveFrom(a)
	// A stream that cannot send reports why to its receiver.
	for _, lease := range leases {
		_ = a.SendMsg(&pb.LeaseKeepAliveRequest{ID: lease})
	}
	if isSendClosed {
		_ = a.CloseSend()
	}
	return nil
}

// hedge adds an attempt after the one whose node is silent.
func (s *renewalStream) hedge(added <-chan struct{}) {
	select {
	case <-added:
		if s.addAttempt() != nil {
			_ = s.end(errSilent)
		}
	case <-s.ctx.Done():
	}
}

func (s *renewalStream) receiveFrom(a *attempt) {
	for r := (result{from: a}); r.err == nil; {
		r.reply = new(pb.LeaseKeepAliveResponse)
		r.err = a.RecvMsg(r.reply)
		select {
		case s.results <- r:
		case <-s.ctx.Done():
			return
		}
	}
}

// closeNeedlessAttempts needs the lock.
func (s *renewalStream) closeNeedlessAttempts() {
	keep, newest := maxAttempts, s.attempts[len(s.attempts)-1]
	if len(s.unanswered) == 0 || !newest.isUnproven {
		keep = 1
	}
	for ; len(s.attempts) > keep; s.attempts = s.attempts[1:] {
		s.attempts[0].cancel()
	}
}

// end closes every attempt, and returns the first error that it was given.
func (s *renewalStream) end(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = err
		if s.ctx.Err() != nil {
			s.failure = status.FromContextError(s.ctx.Err()).Err()
		}
	}
	s.cancel()
	return s.failure
}

// handle reports whether the result is the first answer to a renewal, or returns why the stream ends.
func (s *renewalStream) handle(r result) (isFirst bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case r.err != nil && r.from != s.attempts[len(s.attempts)-1]:
		return false, nil
	// The hedge's token may have expired. etcd's client logs in again when it reopens the stream.
	case r.err != nil && r.from.isUnproven:
		return false, errSilent
	case r.err != nil:
		return false, r.err
	}
	if isFirst = r.from.next == s.answered && len(s.unanswered) > 0; isFirst {
		s.answered, s.unanswered = s.answered+1, s.unanswered[1:]
	}
	r.from.next, r.from.isUnproven = r.from.next+1, false
	s.closeNeedlessAttempts()
	return isFirst, nil
}

func (s *renewalStream) RecvMsg(message any) error {
	for {
		select {
		case r := <-s.results:
			if isFirst, err := s.handle(r); err != nil {
				return s.end(err)
			} else if isFirst {
				reply := message.(*pb.LeaseKeepAliveResponse)
				reply.Header, reply.ID, reply.TTL = r.reply.Header, r.reply.ID, r.reply.TTL
				return nil
			}
		case <-s.ctx.Done():
			return s.end(s.ctx.Err())
		}
	}
}

func (s *renewalStream) SendMsg(request any) error {
	s.mu.Lock()
	s.unanswered = append(s.unanswered, request.(*pb.LeaseKeepAliveRequest).ID)
	a := s.attempts[len(s.attempts)-1]
	s.mu.Unlock()

	a.sending.Lock()
	defer a.sending.Unlock()
	// etcd's client sends no more after an error, so it gets none while a hedge may take over.
	if a.SendMsg(request) != nil && s.ctx.Err() != nil {
		return io.EOF
	}
	return nil
}

func (s *renewalStream) CloseSend() error {
	s.mu.Lock()
	s.isSendClosed = true
	a := s.attempts[len(s.attempts)-1]
	s.mu.Unlock()

	a.sending.Lock()
	defer a.sending.Unlock()
	return a.CloseSend()
}

func (s *renewalStream) newest() *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.attempts[len(s.attempts)-1]
}

// Context outlives each attempt, because etcd's client stops sending renewals when it ends.
func (s *renewalStream) Context() context.Context     { return s.ctx }
func (s *renewalStream) Header() (metadata.MD, error) { return s.newest().Header() }
func (s *renewalStream) Trailer() metadata.MD         { return s.newest().Trailer() }
