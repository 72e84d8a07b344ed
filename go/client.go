package tidewater

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/internal/attach"
	"tidewater/internal/conn"
	"tidewater/internal/feed"
)

// pauseAfterRejection paces background work that the cluster rejects, until someone mends the cause.
const pauseAfterRejection = time.Second

// longestPauseAfterRejection is what that doubles up to, for work that begins with a new session.
const longestPauseAfterRejection = 8 * time.Second

// Client is one connection to a cluster, which moves to another node when it must.
//
// A read through its KV is repeated until its context ends. A write is sent again only if it is
// known not to have been applied, and otherwise fails with [ErrOutcomeUnknown].
type Client struct {
	clientv3.KV

	ctx    context.Context
	close  context.CancelCauseFunc
	router *conn.Router
	feed   *feed.Feed
	// patientFeed has the views whose changes may wait.
	patientFeed *feed.Feed
	// streams does the work of both feeds, and the renewals, where a node has the call Attach.
	streams    *attach.Streams
	staleAfter time.Duration
	// confirmEvery differs a little between clients, so that those which start together drift apart.
	confirmEvery time.Duration
	log          *slog.Logger
	// longPolls has an element for each waiter whose answer the node may put off.
	longPolls chan struct{}
}

// New checks the configuration and reads its files. The client connects on first use.
func New(config Config) (*Client, error) {
	options, err := config.options()
	if err != nil {
		return nil, invalid("%w", err)
	}
	c := &Client{staleAfter: cmp.Or(config.StaleAfter, defaultStaleAfter), log: options.Log, longPolls: make(chan struct{}, mostLongPolls)}
	c.ctx, c.close = context.WithCancelCause(context.Background())
	c.router, c.confirmEvery = conn.NewRouter(c.ctx, options), c.staleAfter/2-rand.N(c.staleAfter/16)
	c.feed, c.patientFeed = c.newFeed(c.ctx, conn.Vital), c.newFeed(patiently(c.ctx), conn.Vital)
	c.streams = attach.New(c.ctx, c.confirmEvery)
	c.KV = conn.KV(c.Conn())
	return c, nil
}

func (c *Client) newFeed(ctx context.Context, rank conn.Rank) *feed.Feed {
	return feed.New(ctx, c.router, rank, c.confirmEvery)
}

// patiently marks the streams of a feed that has this context.
func patiently(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tidewater-patient", "1")
}

// Close ends all of the client's work at once, and leaves its sessions to expire. To hand locks
// over sooner, call [Instance.Leave] or [Session.Close] first.
func (c *Client) Close() error {
	c.close(ErrClosed)
	return nil
}

// Node returns the address that the client is connected to, or why there is none.
func (c *Client) Node() (address string, err error) { return c.router.State() }

// Conn is for the rest of etcd's API, as in pb.NewAuthClient(client.Conn()). Only the KV service's
// reads are repeated after an unknown outcome, and streams are not resumed.
func (c *Client) Conn() grpc.ClientConnInterface { return routed{c.router} }

type routed struct{ router *conn.Router }

func (r routed) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	call := r.router.Write()
	txn, isTxn := request.(*pb.TxnRequest)
	if method == pb.KV_Range_FullMethodName || isTxn && find(txn, isWrite) == nil {
		call = r.router.Read()
	}
	return call.Invoke(ctx, method, request, reply, options...)
}

func (r routed) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return r.router.Read().NewStream(ctx, desc, method, options...)
}

func isWrite(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }

// find returns the first operation that matches, in any branch and at any depth.
func find(txn *pb.TxnRequest, matches func(*pb.RequestOp) bool) *pb.RequestOp {
	for _, op := range slices.Concat(txn.Success, txn.Failure) {
		if nested := op.GetRequestTxn(); nested != nil {
			if op = find(nested, matches); op != nil {
				return op
			}
		} else if matches(op) {
			return op
		}
	}
	return nil
}

// Logger returns the logger to which the client reports trouble.
func (c *Client) Logger() *slog.Logger { return c.log }
