package tidewater

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/conn"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// claimsInFlight bounds the claims that are seen through after their waits were cancelled.
const claimsInFlight = 256

// Session is a lease that renews itself. The cluster promises that a lease lasts a full TTL from
// when an acknowledged renewal was sent, so the session counts from then:
//
//	renewal sent        next renewal       in doubt   may expire
//	     |-------------------|----------------|----------|
//	     0                  1/4              4/5        TTL
//
// A node under strain may answer with a longer TTL, and the session then counts that one.
//
// Doubt is not loss. Leases do not age while the cluster has no leader, so a session keeps trying,
// and is lost only when the cluster says so.
type Session struct {
	client *Client
	id     clientv3.LeaseID
	ttl    time.Duration
	log    *slog.Logger
	// grantedAt is a revision that the cluster had reached by the grant.
	grantedAt int64
	// cluster is the id of the cluster that last renewed it. A restore, a takeover or an import
	// changes the id, and only some of them keep the lease.
	cluster atomic.Uint64
	// ctx ends when the session is lost or closed.
	ctx context.Context
	end context.CancelCauseFunc
	// tidying lasts while keys are deleted one by one, which goes on while a closed session has holders.
	tidying     context.Context
	stopTidying context.CancelFunc
	holders     holders
	// gone is nil once the lease is known to be gone, and an error if it is left to expire.
	gone *wake.Outcome

	// told is the latest answer. It belongs to the goroutine that renews.
	told term
	run  atomic.Pointer[run]
	// first is the run that began with the grant.
	first  *run
	newRun wake.Signal
	roll   roll

	claims       atomic.Int64
	roomForClaim chan struct{}
	waiters      waiters
}

// NewSession opens a session that lasts until it is lost or closed; ctx bounds only the wait for
// the store. The TTL is rounded up to whole seconds, and the cluster may raise it.
func (c *Client) NewSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	if err := checkTTL(ttl); err != nil {
		return nil, err
	}
	// A grant whose reply is lost makes a lease that nobody uses, and that expires by itself.
	call := c.router.Insist()
	granted, err := pb.NewLeaseClient(call).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: secondsOf(ttl)})
	if err != nil {
		return nil, err
	}
	return c.sessionOf(granted.ID, granted.TTL, feed.OriginOf(call, granted.Header)), nil
}

func secondsOf(ttl time.Duration) int64 { return int64((ttl-1)/time.Second + 1) }

// sessionOf takes over a lease that has just been granted.
func (c *Client) sessionOf(lease, seconds int64, grant feed.Origin) *Session {
	s := &Session{
		client: c, id: clientv3.LeaseID(lease), ttl: time.Duration(seconds) * time.Second,
		log:       c.log.With("lease", fmt.Sprintf("%x", lease)),
		grantedAt: grant.Revision, roll: roll{entries: map[*rollEntry]bool{}},
		holders: holders{claims: map[*claim]bool{}},
		gone:    wake.NewOutcome(), roomForClaim: make(chan struct{}, claimsInFlight),
	}
	s.cluster.Store(grant.Cluster)
	s.ctx, s.end = context.WithCancelCause(c.ctx)
	s.tidying, s.stopTidying = context.WithCancel(c.ctx)
	s.told, s.first = term{grant.Sent, s.ttl}, newRun(s.ttl, grant.Link, grant.Sent)
	s.run.Store(s.first)
	go func() {
		s.keepRenewing()
		s.finish()
	}()
	return s
}

func checkTTL(ttl time.Duration) error {
	if ttl < time.Second {
		return invalid("the TTL is %v, and must be at least 1s", ttl)
	}
	return nil
}

// Lease is for [clientv3.WithLease], to put a key that goes with the session.
func (s *Session) Lease() clientv3.LeaseID { return s.id }

// TTL is what the cluster granted.
func (s *Session) TTL() time.Duration { return s.ttl }

// ValidUntil is the earliest that the lease can expire. A suspend of the machine brings it forward,
// so ask again rather than keep it.
func (s *Session) ValidUntil() time.Time { return s.run.Load().validUntil() }

// Done is closed when the session is lost or closed.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err is nil while renewals are being acknowledged, [ErrInDoubt] while they are not, and
// [ErrSessionLost] for good. It reads the clock, so it is right even just after a pause.
func (s *Session) Err() error {
	switch cause := context.Cause(s.ctx); {
	case errors.Is(cause, ErrSessionLost):
		return cause
	case cause != nil:
		return fmt.Errorf("%w: %w", ErrSessionLost, cause)
	case s.run.Load().inDoubt():
		return ErrInDoubt
	}
	return nil
}

func (s *Session) lose() {
	if s.ctx.Err() == nil {
		s.log.Warn("the session is lost")
	}
	s.end(ErrSessionLost)
}

// transact is for operations that name the session's lease, and no other.
func (s *Session) transact(ctx context.Context, call *conn.Call, count int, op func(i int) clientv3.Op) ([]answer, error) {
	answers, err := transact(ctx, call, count, func(i int, _ int64) clientv3.Op { return op(i) })
	// Only the cluster's own reply is this very error. One that merely matches it is the cause of ctx.
	if err == rpctypes.ErrLeaseNotFound {
		s.lose()
	}
	return answers, err
}

// read returns an answer for each key.
func (s *Session) read(ctx context.Context, keys []string) ([]answer, error) {
	return s.transact(ctx, s.client.router.Insist(), len(keys), func(i int) clientv3.Op { return clientv3.OpGet(keys[i]) })
}

// explain turns the failure of work that depends on the session into the session's end, if it has ended.
func (s *Session) explain(err error) error {
	if err != nil && s.ctx.Err() != nil {
		return s.Err()
	}
	return err
}

// await waits for background work that needs the store. If ctx ends first, it returns gaveUp's error.
func await(ctx context.Context, gaveUp func(context.Context) error, outcomes ...*wake.Outcome) error {
	for _, outcome := range outcomes {
		select {
		case <-outcome.Done():
			if err := outcome.Err(); err != nil {
				return err
			}
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

// awaitWrite is await for work that changes the store, and goes on if ctx ends.
func (c *Client) awaitWrite(ctx context.Context, outcomes ...*wake.Outcome) error {
	return await(ctx, func(ctx context.Context) error {
		if _, err := c.Node(); err != nil {
			return fmt.Errorf("%w (%v)", conn.Unknown(ctx), err)
		}
		return conn.Unknown(ctx)
	}, outcomes...)
}
