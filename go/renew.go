package tidewater

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/internal/attach"
	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
)

const (
	// A holder outlasts an outage of 7/15 of the TTL only if there is time to connect again after it.
	renewalsPerTTL = 4
	// A node under strain may answer with a TTL of up to so many times the granted one, and then wants
	// renewals only so many times in that.
	mostLengthening, renewalsPerLongerTTL = 3, 3
	// A node that leaves a renewal unanswered for this share of the TTL is left.
	lateDivisor = 3
	// The client hurries once this share of the TTL has passed without a renewal.
	lateSessionDivisor = 2
	// A renewal counts for a key for this many TTLs after the key was last shown to be there. The roll
	// is called in each one, but under overload reads queue while renewals go first.
	proofTTLs = 2
	// Doubt begins with this share of the TTL left, so that a holder has time to stop.
	warningDivisor = 5
	// Behind a proxy, what a holder depends on is repeated by the time that this share of its time until doubt has gone.
	hurryDivisor       = 4
	leastPatience      = 150 * time.Millisecond
	mostRenewalStreams = 8
)

var errTooManyRepeats = errors.New("the renewal has been repeated on as many streams as it may")

// run is a series of renewals over one connection, with no doubt between them.
//
// Renewals show that a lease lives, and a watch shows that a key has not been taken from it. The
// watch proves nothing across a gap, in which an operator or a restore may have removed the key. So
// whoever relies on a key counts by the run in which it last read that key, and only while the
// roll keeps finding it.
type run struct {
	ttl  time.Duration
	link *conn.Link
	// sent is that of the latest renewal. One that was given a longer TTL counts as sent that much later.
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
	calm := s.hurryWhenLate()
	defer func() { calm() }()
	retry := conn.Retry{Patient: true}
	for {
		link, err := s.client.router.Link(s.ctx)
		if err != nil {
			return
		}
		err = s.renewOn(link, &retry, func() {
			retry.Succeeded()
			calm()
			calm = s.hurryWhenLate()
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

// hurryWhenLate has the router hurry from when the session is late, until the result is called.
func (s *Session) hurryWhenLate() (calm func()) {
	ttl, began := s.told.ttl, make(chan func(), 1)
	timer := time.AfterFunc(s.told.sent.Left(ttl/lateSessionDivisor), func() { began <- s.client.router.Hurry(ttl) })
	return func() {
		if !timer.Stop() {
			(<-began)()
		}
	}
}

// renewOn renews on one stream, until that breaks or the session ends.
func (s *Session) renewOn(link *conn.Link, retry *conn.Retry, renewed func()) error {
	if s.client.streams.Serving(link) == nil && !s.awaitTurn(link) {
		return nil
	}
	if err := s.renewAttached(s.client.streams.On(link, *retry), renewed); err != attach.ErrDeclined {
		return err
	}
	if !s.awaitTurn(link) {
		return nil
	}
	open := func() (*renewalStream, error) {
		return conn.Open[pb.LeaseKeepAliveResponse](s.ctx, link, retry, conn.Vital, pb.Lease_LeaseKeepAlive_FullMethodName)
	}
	stream, err := open()
	if err != nil {
		return err
	}
	defer func() { stream.Close() }()
	for {
		first, err := s.renewOnce(link, stream, open)
		if err != nil {
			return err
		}
		if stream = first.stream; first.reply == nil {
			return stream.Err()
		}
		if !s.heed(link, first.sent, first.reply.Header.GetClusterId(), first.reply.TTL) {
			return nil
		}
		renewed()
		select {
		case <-time.After(s.untilRenewal()):
		case _, isOpen := <-stream.Replies:
			if !isOpen {
				return stream.Err()
			}
		}
	}
}

// awaitTurn fails if the link or the session ends before a renewal is due. On a new connection one is
// due at once, which also shows the node that this client is no newcomer.
func (s *Session) awaitTurn(link *conn.Link) bool {
	if s.run.Load().link != link {
		return true
	}
	select {
	case <-time.After(s.untilRenewal()):
		return true
	case <-link.Left():
	case <-s.ctx.Done():
	}
	return false
}

// heed takes the answer to a renewal, and reports whether the session lives.
func (s *Session) heed(link *conn.Link, sent clock.Moment, cluster uint64, seconds int64) bool {
	if seconds <= 0 {
		s.lose()
		return false
	}
	s.cluster.Store(cluster)
	s.noteRenewal(link, term{sent, time.Duration(min(seconds, mostLengthening*int64(s.ttl/time.Second))) * time.Second})
	return true
}

type renewalStream = conn.Stream[pb.LeaseKeepAliveResponse]

// renewal has no reply if its stream has ended.
type renewal struct {
	stream *renewalStream
	sent   clock.Moment
	reply  *pb.LeaseKeepAliveResponse
}

// renewOnce renews on stream and, while that is silent behind a proxy, on others beside it. Each is
// heard out, since the link may be only slow, unless there is no room for another and later renewals
// have overtaken it. The first to answer or end is the only one left open.
func (s *Session) renewOnce(link *conn.Link, stream *renewalStream, open func() (*renewalStream, error)) (renewal, error) {
	defer link.Expect()()
	outcomes, silent, done := make(chan renewal), make(chan struct{}, 1), make(chan struct{})
	defer close(done)
	noteSilence := func() { wake.Offer(silent, struct{}{}) }
	var unanswered []renewal
	send := func(stream *renewalStream) {
		attempt := renewal{stream: stream, sent: clock.Now()}
		unanswered = append(unanswered, attempt)
		stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(s.id)})
		go func() {
			attempt.reply = <-stream.Replies
			select {
			case outcomes <- attempt:
			case <-done:
			}
		}()
	}
	repeat := func() error {
		if len(unanswered) == mostRenewalStreams {
			return errTooManyRepeats
		}
		another, err := open()
		if err == nil {
			send(another)
		}
		return err
	}
	link.NoteRenewing()
	send(stream)
	late, waitingSince := time.NewTicker(s.told.ttl/lateDivisor), clock.Now()
	defer late.Stop()
	answered := link.AfterSilence(s.run.Load().patience(0), noteSilence)
	defer func() { answered() }()
	for silences := 0; ; {
		select {
		case first := <-outcomes:
			at := slices.IndexFunc(unanswered, func(r renewal) bool { return r.stream == first.stream })
			if at < 0 {
				// It was given up to make room.
				continue
			}
			for _, other := range slices.Delete(unanswered, at, at+1) {
				other.stream.Close()
			}
			return first, nil
		case <-silent:
			if repeat() != nil && link.HasOvertaken(unanswered[0].sent) {
				unanswered[0].stream.Close()
				unanswered = unanswered[1:]
				if err := repeat(); len(unanswered) == 0 {
					return renewal{}, err
				}
			}
			answered()
			silences++
			answered = link.AfterSilence(s.run.Load().patience(silences), noteSilence)
		// A node can be alive and still unable to renew. Leave it while there is time. But leaving a
		// proxy would take the other sessions off the nodes that answer them.
		case <-late.C:
			if s.run.Load().inDoubt() || !link.HasOvertaken(waitingSince) {
				link.NoteLateRenewal(done)
			}
			waitingSince = clock.Now()
		}
	}
}

// patience is how long to wait before a request that a holder depends on is repeated.
func (r *run) patience(silences int) time.Duration {
	patience := conn.Patience(silences)
	if left := r.untilDoubt(); left > 0 {
		return min(patience, max(left/hurryDivisor, leastPatience))
	}
	return patience
}

// term is the TTL that an answer gave, and when its request was sent.
type term struct {
	sent clock.Moment
	ttl  time.Duration
}

func (s *Session) untilRenewal() time.Duration {
	if s.told.ttl > s.ttl {
		return s.told.sent.Left(s.told.ttl / renewalsPerLongerTTL)
	}
	return s.told.sent.Left(s.told.ttl / renewalsPerTTL)
}

// noteRenewal takes back no time that an earlier answer gave.
func (s *Session) noteRenewal(link *conn.Link, told term) {
	link.NoteRenewal(told.sent)
	last, countsFrom := s.run.Load(), told.sent+clock.Moment(told.ttl-s.ttl)
	if s.told = told; last.link == link && !last.inDoubt() {
		last.sent.Raise(countsFrom)
		return
	}
	s.run.Store(newRun(s.ttl, link, max(countsFrom, last.latest())))
	last.end()
	s.newRun.Fire()
}
