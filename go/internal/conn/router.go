// Package conn keeps a client's one connection: which node it is on, when to leave that node, and
// when a call may be sent again.
//
// A node is left only once another has greeted the client. Tidewater greets when it has room, so
// in a storm clients stay where they are, and a fleet's moves cannot overrun the nodes that are left.
// The package pilot decides when to look for one.
package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/wake"
)

// The package tidewater documents these.
var (
	ErrClosed         = errors.New("tidewater: closed")
	ErrUnavailable    = errors.New("tidewater: the store is unavailable")
	ErrOutcomeUnknown = errors.New("tidewater: the write may or may not be applied")
)

var errNoAnswer = errors.New("no node has answered")

// Options say how to reach a cluster.
type Options struct {
	// Addresses have the form host:port.
	Addresses []string
	// Remote are those of the Addresses that are in other sites.
	Remote []string
	// Fixed keeps the router from learning of other nodes.
	Fixed bool
	// TLS is asked at each dial. Nil means plain text.
	TLS func() *tls.Config
	// Credentials is asked at each login. An empty user means no login.
	Credentials func() (user, password string)
	Log         *slog.Logger
}

// Router connects on first use, and keeps a connection until its context ends.
type Router struct {
	Options
	ctx    context.Context
	nodes  *nodes
	start  func()
	lookUp func(ctx context.Context, address string) (hosts []string, err error)
	late   lateSessions
	// answers has each address's last answer.
	answers sync.Map
	// proxies has the addresses that have shown an HTTP proxy.
	proxies sync.Map
	// returnInterval is shorter in tests.
	returnInterval time.Duration
	// generation is shared by all links, so that the next one knows what the last one saw.
	generation newestGeneration
	// cluster is the id of the one that answered last.
	cluster atomic.Uint64
	// hasLoggedIn tells a password that has been changed from one that was never right.
	hasLoggedIn atomic.Bool
	// Unreachable is set once every node has been dialled in vain.
	Unreachable *wake.Outcome

	changed wake.Signal
	mu      sync.Mutex
	// link is nil while there is none, or its node is silent.
	link  *Link
	cause error
}

// NewRouter does not connect.
func NewRouter(ctx context.Context, options Options) *Router {
	r := &Router{Options: options, ctx: ctx, nodes: newNodes(options.Addresses, options.Remote...), Unreachable: wake.NewOutcome()}
	r.lookUp, r.late.began = lookUp, make(chan struct{}, 1)
	r.returnInterval = returnInterval
	r.start = sync.OnceFunc(func() {
		go r.run()
		if !r.Fixed {
			go r.keepLearning()
		}
	})
	return r
}

func (r *Router) show(link *Link, cause error) {
	r.mu.Lock()
	r.link, r.cause = link, cause
	r.mu.Unlock()
	r.changed.Fire()
}

func (r *Router) note(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cause = cause
}

func (r *Router) current() (*Link, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.link != nil && r.link.Usable() {
		return r.link, r.cause
	}
	return nil, r.cause
}

// State returns the node in use, or why there is none.
func (r *Router) State() (address string, err error) {
	if link, _ := r.current(); link != nil {
		return link.address, nil
	}
	return "", r.explain(ErrUnavailable)
}

// Link waits for a connection.
func (r *Router) Link(ctx context.Context) (*Link, error) {
	r.start()
	for {
		changed := r.changed.Next()
		if ctx.Err() != nil || r.ctx.Err() != nil {
			return nil, r.GaveUp(ctx)
		}
		if link, _ := r.current(); link != nil {
			return link, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
}

// GaveUp is the error of a wait for the store that ctx has ended.
func (r *Router) GaveUp(ctx context.Context) error {
	return r.explain(fmt.Errorf("%w: %w", ErrUnavailable, opaque{context.Cause(ctx)}))
}

// opaque matches what its error does, but hides any gRPC status inside from clientv3.
type opaque struct{ error }

func (o opaque) Is(target error) bool { return errors.Is(o.error, target) }

// Unknown is the error of a write that ctx has ended while it may yet be applied. The context's cause
// is only text, since it may be an error that means "not applied".
func Unknown(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(ctx.Err(), cause) {
		return fmt.Errorf("%w: %w: %v", ErrOutcomeUnknown, ctx.Err(), cause)
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
}

func (r *Router) explain(err error) error {
	if r.ctx.Err() != nil {
		return ErrClosed
	}
	_, cause := r.current()
	if cause == nil {
		cause = errNoAnswer
	}
	// Only the text, or clientv3 would find the gRPC status inside and return that alone.
	return fmt.Errorf("%w: %v", err, cause)
}
