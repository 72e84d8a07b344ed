package tidewater

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

var (
	errSessionClosed = fmt.Errorf("%w: it was closed", ErrSessionLost)
	errStillHeld     = fmt.Errorf("%w: a grant has not been released, so its session is left to expire", ErrOutcomeUnknown)
	errLeftToExpire  = fmt.Errorf("%w: the session is left to expire: %w", ErrOutcomeUnknown, ErrClosed)
)

// holders has the claims under which work may be going on: from their first grant until they are
// released, or their key is known to be gone.
type holders struct {
	mu     sync.Mutex
	claims map[*claim]bool
	// onNone is called once there are no claims.
	onNone func()
}

// add fails if the claim has ended, or its session has.
func (h *holders) add(c *claim) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.session.ctx.Err() != nil || c.ctx.Err() != nil {
		return false
	}
	h.claims[c] = true
	return true
}

func (h *holders) remove(c *claim) { h.change(func() { delete(h.claims, c) }) }

// whenNone runs then in a goroutine, as soon as there are no claims.
func (h *holders) whenNone(then func()) { h.change(func() { h.onNone = then }) }

func (h *holders) change(apply func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if apply(); len(h.claims) == 0 && h.onNone != nil {
		go h.onNone()
		h.onNone = nil
	}
}

// Close ends the session's grants and its renewals. Once every grant has been released, it revokes
// the lease, which deletes its keys.
//
// If ctx ends first, or a grant is kept for a TTL, the error is [ErrOutcomeUnknown]. That ends only
// the wait: the client still revokes when it can, or the locks would outlast an outage by a whole TTL.
func (s *Session) Close(ctx context.Context) error {
	s.end(errSessionClosed)
	select {
	case <-s.tidying.Done():
	case <-ctx.Done():
	case <-time.After(s.ttl):
		return errStillHeld
	}
	return s.client.awaitWrite(ctx, s.gone)
}

// finish disposes of the lease of a session that has ended.
func (s *Session) finish() {
	switch context.Cause(s.ctx) {
	case errSessionClosed:
		unhook := context.AfterFunc(s.client.ctx, func() { s.gone.Set(errLeftToExpire) })
		s.holders.whenNone(func() {
			defer unhook()
			s.stopTidying()
			s.gone.Set(s.revoke())
		})
	case ErrSessionLost:
		s.stopTidying()
		s.gone.Set(nil)
	default:
		s.gone.Set(errLeftToExpire)
	}
}

func (s *Session) revoke() error {
	call := s.client.router.Insist()
	_, err := pb.NewLeaseClient(call).LeaseRevoke(s.client.ctx, &pb.LeaseRevokeRequest{ID: int64(s.id)})
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return nil
	}
	return call.Doubt(err)
}
