package conn

import (
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	hintTrailer = "grpc-retry-pushback-ms"
	longestHint = time.Minute
)

// errRefused is the text after which etcd's clients know that a write was not applied.
var errRefused = status.Error(codes.Unavailable, "there is no connection available")

var (
	refusals      = []error{errRefused, rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNotSupportedForLearner}
	expiredLogins = []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty}
)

// kind is what a failed attempt says about its request.
type kind int

const (
	// Not applied, and would not be next time.
	final kind = iota
	// Not applied, for now.
	turnedAway
	loginExpired
	loginRefused
	// Perhaps applied.
	broken
)

type failure struct {
	kind kind
	err  error
	// hint is how long the node wants to be left alone, or zero.
	hint   time.Duration
	unsent bool
	// token is the login that the attempt used.
	token *token
}

func (f *failure) Error() string { return f.err.Error() }

func (f *failure) mayBeApplied() bool { return f.kind == broken && !f.unsent }

func classify(err error, trailer metadata.MD) *failure {
	f := &failure{err: rpctypes.Error(err)}
	if hints := trailer.Get(hintTrailer); len(hints) > 0 {
		millis, _ := strconv.ParseUint(hints[0], 10, 32)
		f.hint = min(time.Duration(millis)*time.Millisecond, longestHint)
	}
	isSame := func(known error) bool { return rpctypes.ErrorDesc(known) == rpctypes.ErrorDesc(err) }
	switch code := status.Code(err); {
	case slices.ContainsFunc(refusals, isSame):
		f.kind = turnedAway
	case slices.ContainsFunc(expiredLogins, isSame):
		f.kind = loginExpired
	case slices.Contains([]codes.Code{
		codes.Unavailable, codes.Unknown, codes.Internal, codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.DataLoss,
	}, code):
		f.kind = broken
	}
	return f
}
