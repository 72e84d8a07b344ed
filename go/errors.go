package tidewater

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater/internal/conn"
	"tidewater/internal/feed"
)

// Test for these with [errors.Is]. A request that the cluster rejects has one of the errors in
// [rpctypes], such as [rpctypes.ErrPermissionDenied], and was not applied.
var (
	// ErrUnavailable means that the context ended before the store answered. A write through a
	// [Client] or a [Grant] was not applied. The error also matches the context's cause.
	ErrUnavailable = conn.ErrUnavailable
	// ErrOutcomeUnknown means that a write may be applied, now or later. Read to find out, or repeat
	// it under a condition. The error also matches the context's Err, but never its cause.
	ErrOutcomeUnknown = conn.ErrOutcomeUnknown
	// ErrClosed means that the client was closed, or the instance has left.
	ErrClosed = conn.ErrClosed
	// ErrCompacted means that the changes that a watch needs are no longer in history. List again.
	ErrCompacted = rpctypes.ErrCompacted
	// ErrReplaced means that a watch found another cluster behind the endpoints. List again.
	ErrReplaced = feed.ErrReplaced
	// ErrInDoubt means that a session has not been renewed in time, and may soon expire.
	ErrInDoubt = errors.New("tidewater: the session is in doubt")
	// ErrSessionLost means that a session has ended, for good.
	ErrSessionLost = errors.New("tidewater: the session is lost")
	// ErrFenced means that a lock or a leadership has ended, for good.
	ErrFenced = errors.New("tidewater: the grant has ended")
	// ErrLocked means that [Session.TryLock] found somebody ahead.
	ErrLocked = errors.New("tidewater: somebody else holds the lock")
	// ErrPlainKey means that a key without a lease is ahead in a lock's queue, and would hold the
	// lock for good. Delete the key that the error names.
	ErrPlainKey = errors.New("tidewater: a key without a lease is in the queue")
	// ErrInvalid means that an argument is wrong.
	ErrInvalid = errors.New("tidewater: invalid argument")
)

func invalid(format string, values ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, values...))
}
