package tidewater

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
)

const (
	// A holder outlasts an outage of 7/15 of the TTL only if there is time to connect again after it.
	renewAfterTenths = 3
	// A node that leaves a renewal unanswered for this share of the TTL is left.
	lateDivisor = 3
	// A renewal counts for a key for this many TTLs after the key was last shown to be there. The roll
	// is called in each one, but under overload reads queue while renewals go first.
	proofTTLs = 2
	// Doubt begins with this share of the TTL left, so that a holder has time to stop.
	warningDivisor = 5
)

var errLateRenewal = errors.New("the node did not answer a renewal in time")

// run is a series of renewals over one connection, with no doubt between them.
//
// Renewals show that a lease lives, and a watch shows that a key has not been taken from it. The
// watch proves nothing across a gap, in which an operator or a restore may have removed the key. So
// whoever relies on a key counts by the run in which it last read that key, and only while the
// roll keeps finding it.
type run struct {
	ttl  time.Duration
	link *conn.Link
	// sent is that of the latest renewal.
	sent *clock.Latest
	// proof is nil unless the run is counted for keys.
	proof *clock.Latest
	// ctx ends when another run begins.
	ctx context.Context
	end context.CancelFunc
}

func newRun(ttl time.Duration, link *conn.Link, sent clock.Moment) *run {
	r := &run{ttl: ttl, link: link, sent: clock.NewLatest(sent)}
	r.ctx, r.end = context.WithCancel(context.Background())
	return r
}

// forKeys returns the same run, counted for keys that a read has found.
func (r *run) forKeys(read clock.Moment) *run {
	counted := *r
	counted.proof = clock.NewLatest(read)
	return &counted
}

// latest is when the last renewal that counts was sent.
func (r *run) latest() clock.Moment {
	if r.proof == nil {
		return r.sent.Load()
	}
	return min(r.sent.Load(), r.proof.Load()+clock.Moment(proofTTLs*r.ttl))
}

// frozen returns a copy that later renewals do not extend.
func (r *run) frozen() *run { return newRun(r.ttl, r.link, r.latest()) }

func (r *run) left(span time.Duration) time.Duration { return r.latest().Left(span) }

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
	defer s.client.router.CountSession(func() time.Duration { return s.run.Load().untilDoubt() })()
	retry := conn.Retry{Patient: true}
	for {
		link, err := s.client.router.Link(s.ctx)
		if err != nil {
			return
		}
		err = s.renewOn(link, &retry, func() {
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
func (s *Session) renewOn(link *conn.Link, retry *conn.Retry, renewed func()) error {
	interval := s.ttl / 10 * renewAfterTenths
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
	stream, err := conn.Open[pb.LeaseKeepAliveResponse](s.ctx, link, retry, conn.Vital, pb.Lease_LeaseKeepAlive_FullMethodName)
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
	stream.ExpectAnswer()
	defer stream.Answered()
	stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(s.id)})
	for {
		select {
		case reply := <-stream.Replies:
			return reply
		// A node can be alive and still unable to renew. Leave it while there is time.
		case <-time.After(s.ttl / lateDivisor):
			link.SeekOther(errLateRenewal)
		}
	}
}

func (s *Session) noteRenewal(link *conn.Link, sent clock.Moment) {
	last := s.run.Load()
	if last.link == link && !last.inDoubt() {
		last.sent.Raise(sent)
		return
	}
	s.run.Store(newRun(s.ttl, link, sent))
	last.end()
	s.newRun.Fire()
}
