package conn

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	hintTrailer = "grpc-retry-pushback-ms"
	// limitedTrailer marks a hint that is about a tenant's rate, and not the node's load.
	limitedTrailer = "tidewater-limited"
	longestHint    = time.Minute
	// maxReplyBytes is gRPC's own ceiling.
	maxReplyBytes = math.MaxInt32
)

// errRefused is the text after which etcd's clients know that a write was not applied.
var errRefused = status.Error(codes.Unavailable, "there is no connection available")

// errSuperseded refuses a call that names a later generation than the node's cluster has.
var errSuperseded = status.Error(codes.Unavailable, "tidewater: this cluster is superseded by a restored one that the client has used")

// errBadlyLinked ends a stream of renewals just after an answer, and then the session's watches.
var errBadlyLinked = status.Error(codes.Unavailable, "tidewater: this node or its network is slow; renew on another if there is one")

// errDraining is gRPC's own, for a stream that a GOAWAY has named as never begun.
var errDraining = status.Error(codes.Unavailable, "the connection is draining")

var (
	refusals      = []error{errRefused, errSuperseded, rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNotSupportedForLearner}
	expiredLogins = []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty}
)

// kind is what a failed attempt says about its request.
type kind int

const (
	// Not applied, and would not be next time.
	final kind = iota
	// Not applied, for now.
	turnedAway
	limited
	loginExpired
	loginRefused
	// Perhaps applied.
	broken
	// Perhaps applied, and the connection is not at fault.
	unanswered
)

type failure struct {
	kind kind
	err  error
	// hint is how long the node wants to be left alone, or zero.
	hint   time.Duration
	unsent bool
	// isCutOff means that the node has no leader, and knows that this is no mere election.
	isCutOff bool
	// replyTooLong means that the request was carried out, though the failure is final.
	replyTooLong bool
	// token is the login that the attempt used.
	token *token
}

func (f *failure) Error() string { return f.err.Error() }

func (f *failure) mayBeApplied() bool {
	return f.replyTooLong || (f.kind == broken || f.kind == unanswered) && !f.unsent
}

// MayBeApplied is false if a stream's error shows that its unanswered requests were not.
func MayBeApplied(err error) bool {
	f, isFailure := errors.AsType[*failure](err)
	return !isFailure || f.mayBeApplied()
}

// IsRejection reports whether a stream's error is about what it was asked, and not the node's state.
func IsRejection(err error) bool {
	f, isFailure := errors.AsType[*failure](err)
	return !isFailure || f.kind == final || f.kind == limited || f.kind == loginExpired && f.token == nil
}

// isReplyTooLong is true if the reply was too long for the node, or for this client.
func isReplyTooLong(err error) bool {
	text := rpctypes.ErrorDesc(err)
	switch status.Code(err) {
	case codes.OutOfRange:
		return strings.HasPrefix(text, "tidewater: the request was applied")
	case codes.ResourceExhausted:
		return strings.HasSuffix(text, fmt.Sprintf(" vs. %d)", maxReplyBytes))
	}
	return false
}

// isReset is true if HTTP/2 ended the stream. gRPC gives some such ends the code of a rejection.
func isReset(err error) bool {
	return strings.HasPrefix(rpctypes.ErrorDesc(err), "stream terminated by RST_STREAM")
}

func classify(err error, trailer metadata.MD) *failure {
	f := &failure{err: rpctypes.Error(err), unsent: errors.Is(err, errDraining), replyTooLong: isReplyTooLong(err)}
	if hints := trailer.Get(hintTrailer); len(hints) > 0 {
		millis, _ := strconv.ParseUint(hints[0], 10, 32)
		f.hint = min(time.Duration(millis)*time.Millisecond, longestHint)
	}
	isSame := func(known error) bool { return rpctypes.ErrorDesc(known) == rpctypes.ErrorDesc(err) }
	switch code := status.Code(err); {
	case slices.ContainsFunc(refusals, isSame):
		if f.kind = turnedAway; len(trailer.Get(limitedTrailer)) > 0 {
			f.kind = limited
		}
		// Such a node says so with a hint, which is not about its load.
		if isSame(rpctypes.ErrGRPCNoLeader) {
			f.isCutOff, f.hint = len(trailer.Get(hintTrailer)) > 0, 0
		}
	case slices.ContainsFunc(expiredLogins, isSame):
		f.kind = loginExpired
	case slices.Contains([]codes.Code{
		codes.Unavailable, codes.Unknown, codes.Internal, codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.DataLoss,
	}, code), isReset(err):
		f.kind = broken
	}
	return f
}

// classifyUnder is classify for a stream whose context may have been ended for its silence.
func classifyUnder(ctx context.Context, err error, trailer metadata.MD) *failure {
	if context.Cause(ctx) == errSilentStream {
		return &failure{kind: unanswered, err: errSilentStream}
	}
	return classify(err, trailer)
}
