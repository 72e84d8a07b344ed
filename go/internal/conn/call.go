package conn

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"tidewater/internal/clock"
	"tidewater/internal/wake"
)

// Call makes calls one after another, and records their attempts. Generated gRPC clients take it
// for a connection.
type Call struct {
	router *Router
	retry  Retry
	// repeat allows another attempt after one whose outcome is unknown.
	repeat bool
	// HearOut, if set, takes the place of the call's context for an attempt that is in flight.
	HearOut context.Context

	// Sent and Link belong to the last attempt.
	Sent clock.Moment
	Link *Link
	// Unanswered means that an attempt may yet be applied.
	Unanswered bool
}

// Write is for a call that must be applied at most once.
func (r *Router) Write() *Call { return &Call{router: r} }

// Read is for a call that is safe to repeat.
func (r *Router) Read() *Call { return &Call{router: r, repeat: true} }

// Insist is Read for the client's own background work.
func (r *Router) Insist() *Call { return &Call{router: r, repeat: true, retry: Retry{Patient: true}} }

// Invoke keeps trying until ctx ends.
func (c *Call) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	defer c.retry.Succeeded()
	for {
		link, err := c.router.Link(ctx)
		if err != nil {
			return err
		}
		c.Sent, c.Link = clock.Now(), link
		f, failed := errors.AsType[*failure](c.attempt(ctx, method, request, reply, options))
		if !failed {
			return nil
		}
		c.Unanswered = c.Unanswered || f.mayBeApplied()
		if c.HearOut != nil && c.HearOut.Err() != nil {
			return c.router.GaveUp(c.HearOut)
		}
		if f.mayBeApplied() && !c.repeat {
			if ctx.Err() != nil {
				return Unknown(ctx)
			}
			link.doubtAfter(f)
			return c.Doubt(f)
		}
		if err := c.retry.Wait(ctx, link, f); err != nil {
			return err
		}
	}
}

// Doubt returns the error for a write that has failed with err. After an attempt that went
// unanswered, not even a rejection shows that it was not applied.
func (c *Call) Doubt(err error) error {
	if err != nil && c.Unanswered {
		return fmt.Errorf("%w: %v", ErrOutcomeUnknown, err)
	}
	return err
}

func (c *Call) attempt(ctx context.Context, method string, request, reply any, options []grpc.CallOption) error {
	if c.HearOut != nil {
		ctx = c.HearOut
	}
	lifetime, repeats := c.Link.ctx, &c.retry
	if !c.repeat {
		lifetime, repeats = c.router.ctx, nil
		var end func()
		ctx, end = c.Link.beginWrite(ctx, request)
		defer end()
	}
	// The node is not told the deadline. Its timeout could come just before ours, and look like a fault.
	ctx, cancel := wake.Either(lifetime, ctx)
	defer cancel()
	return c.Link.invoke(ctx, repeats, method, request, reply, options...)
}

// NewStream opens a stream on the present connection. It is not opened again if it breaks.
func (c *Call) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	for {
		link, err := c.router.Link(ctx)
		if err != nil {
			return nil, err
		}
		stream, _, err := link.open(ctx, desc, method, options...)
		if err == nil {
			return stream, nil
		}
		if err := c.retry.Wait(ctx, link, err); err != nil {
			return nil, err
		}
	}
}

// KV makes clientv3's calls over a connection.
func KV(over grpc.ClientConnInterface) clientv3.KV {
	return clientv3.NewKVFromKVClient(pb.NewKVClient(over), nil)
}
