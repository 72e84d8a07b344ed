package tidewater

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
)

const (
	renewalsPerTTL = 3
	// Doubt begins with this share of the TTL left, so that a holder has time to stop.
	warningDivisor = 5
)

var errLateRenewal = errors.New("the node did not answer a renewal in time")

// run is a series of renewals over one connection, with no doubt between them.
//
// Renewals show that a lease lives, and a watch shows that a key has not been taken from it. The
// watch proves nothing across a gap, in which an operator or a restore may have removed the key. So
// whoever relies on a key counts by the run in which it last read that key.
type run struct {
	ttl  time.Duration
	link *conn.Link
	// sent is the clock.Moment of the latest renewal.
	sent atomic.Int64
	// ctx ends when another run begins.
	ctx context.Context
	end context.CancelFunc
}

func newRun(ttl time.Duration, link *conn.Link, sent clock.Moment) *run {
	r := &run{ttl: ttl, link: link}
	r.ctx, r.end = context.WithCancel(context.Background())
	r.sent.Store(int64(sent))
	return r
}

// frozen returns a copy that later renewals do not extend.
func (r *run) frozen() *run { return newRun(r.ttl, r.link, clock.Moment(r.sent.Load())) }

func (r *run) left(span time.Duration) time.Duration { return clock.Moment(r.sent.Load()).Left(span) }

func (r *run) untilDoubt() time.Duration { return r.left(r.ttl - r.ttl/warningDivisor) }

func (r *run) inDoubt() bool { return r.untilDoubt() <= 0 }

func (r *run) validUntil() time.Time { return time.Now().Add(r.left(r.ttl)) }

// soundRun waits for a run that can be expected to go on.
func (s *Session) soundRun(ctx context.Context) (*run, error) {
	for {
		next := s.newRun.Next()
		if r := s.run.Load(); r.link.Usable() && !r.inDoubt() {
			return r, nil
		}
		select {
		case <-next:
		// A renewal can extend a run just as it falls into doubt.
		case <-time.After(clock.Nap):
		case <-ctx.Done():
			return nil, s.client.router.GaveUp(ctx)
		}
	}
}

func (s *Session) keepRenewing() {
	warning := time.AfterFunc(s.run.Load().untilDoubt(), func() { s.log.Warn("the session is in doubt") })
	defer warning.Stop()
	retry := conn.Retry{Patient: true}
	for {
		link, err := s.client.router.Link(s.ctx)
		if err != nil {
			return
		}
		err = s.renewOn(link, func() {
			retry.Succeeded()
			if !warning.Reset(s.run.Load().untilDoubt()) {
				s.log.Info("the session is alive again")
			}
		})
		// Not even a rejection shows that the lease is gone. The session falls into doubt, and
		// recovers if the cause is put right.
		if err := retry.Wait(s.ctx, link, err); err != nil {
			s.log.Warn("cannot renew the session", "cause", err)
			clock.Sleep(s.ctx, pauseAfterRejection)
		}
	}
}

// renewOn renews on one stream, until that breaks or the session ends.
func (s *Session) renewOn(link *conn.Link, renewed func()) error {
	interval := s.ttl / renewalsPerTTL
	// On a new connection it renews at once, which also shows the node that this client is no newcomer.
	if r := s.run.Load(); r.link == link {
		select {
		case <-time.After(r.left(interval)):
		case <-link.Left():
			return nil
		case <-s.ctx.Done():
			return nil
		}
	}
	stream, err := conn.Open[pb.LeaseKeepAliveResponse](s.ctx, link, pb.Lease_LeaseKeepAlive_FullMethodName)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		sent := clock.Now()
		reply := s.renewOnce(link, stream)
		if reply == nil {
			return stream.Err()
		}
		if reply.TTL <= 0 {
			s.lose()
			return nil
		}
		s.noteRenewal(link, sent)
		renewed()
		select {
		case <-time.After(sent.Left(interval)):
		case _, open := <-stream.Replies:
			if !open {
				return stream.Err()
			}
		}
	}
}

// renewOnce returns nil if the stream ends.
func (s *Session) renewOnce(link *conn.Link, stream *conn.Stream[pb.LeaseKeepAliveResponse]) *pb.LeaseKeepAliveResponse {
	defer link.Expect()()
	stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(s.id)})
	for {
		select {
		case reply := <-stream.Replies:
			return reply
		// A node can be alive and still unable to renew. Leave it while there is time.
		case <-time.After(s.ttl / renewalsPerTTL):
			link.SeekOther(errLateRenewal)
		}
	}
}

func (s *Session) noteRenewal(link *conn.Link, sent clock.Moment) {
	last := s.run.Load()
	if last.link == link && !last.inDoubt() {
		last.sent.Store(int64(sent))
		return
	}
	s.run.Store(newRun(s.ttl, link, sent))
	last.end()
	s.newRun.Fire()
}
