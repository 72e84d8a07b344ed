// Package naming lets gRPC clients find a service's instances in the store.
//
//	conn, err := grpc.NewClient("tidewater:///payments", grpc.WithResolvers(naming.NewBuilder(client)), ...)
//
// An instance's value is its address, or JSON with the address in "Addr", as etcd's own resolver
// has it. Calls are spread round robin, unless the client disables service configs. A target such as
// "tidewater:///payments?site=east&tag=v2&weighted" chooses instances by their records, and spreads
// calls by weight. A value that cannot be read is skipped and logged.
//
// When most of a service vanishes at once, its instances have more likely been cut off from the
// store than died. So the resolver then keeps them for a minute in which the store can be reached,
// and it never gives gRPC an empty list in place of a full one. gRPC passes over those that it cannot connect to. An instance that is
// failing or drained is not kept, even if it is the last.
package naming

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/resolver"

	"tidewater"
)

const (
	// Scheme is the one that a target names.
	Scheme     = "tidewater"
	retryEvery = time.Second
)

// NewBuilder resolves a service by one of the given views if it can, and otherwise by a view of its
// own. So with a view that is kept in a file, peers are found while the store is down.
func NewBuilder(client *tidewater.Client, views ...*tidewater.View) resolver.Builder {
	return builder{client, views}
}

type builder struct {
	client *tidewater.Client
	views  []*tidewater.View
}

func (builder) Scheme() string { return Scheme }

func (b builder) Build(target resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	q, err := parseTarget(target)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go b.resolve(ctx, q, conn)
	return running{cancel}, nil
}

// update has the keys of some ranges, or the reason why they cannot be followed.
type update struct {
	kvs []*mvccpb.KeyValue
	err error
	// isStale means that the store is out of reach.
	isStale bool
}

// follow sends the keys of the ranges at once and after each change, until ctx ends.
func (b builder) follow(ctx context.Context, ranges ...tidewater.Range) <-chan update {
	updates := make(chan update)
	send := func(next update) {
		select {
		case updates <- next:
		case <-ctx.Done():
		}
	}
	go func() {
		views, err := b.open(ctx, ranges)
		for ; err != nil; views, err = b.open(ctx, ranges) {
			send(update{err: err})
			select {
			case <-time.After(retryEvery):
			case <-ctx.Done():
				return
			}
		}
		// The lock keeps older snapshots from being sent after newer ones.
		var sending sync.Mutex
		for _, changing := range views {
			go func() {
				for range changing.Updates(ctx) {
					sending.Lock()
					var next update
					for _, view := range views {
						snapshot := view.Snapshot()
						next.kvs, next.isStale = append(next.kvs, snapshot.KVs...), next.isStale || snapshot.Stale
					}
					send(next)
					sending.Unlock()
				}
			}()
		}
	}()
	return updates
}

// open returns the given views if they include all the ranges, or else views that end with ctx.
func (b builder) open(ctx context.Context, ranges []tidewater.Range) (views []*tidewater.View, err error) {
	for _, keys := range ranges {
		if at := slices.IndexFunc(b.views, func(view *tidewater.View) bool { return view.Range() == keys }); at >= 0 {
			views = append(views, b.views[at])
		}
	}
	if len(views) == len(ranges) {
		return views, nil
	}
	instance, err := b.client.Join(ctx, tidewater.Plan{Follow: ranges})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = instance.Leave(ctx, nil) }) // It has no session, so nothing can fail.
	views = nil
	for _, keys := range ranges {
		views = append(views, instance.View(keys))
	}
	return views, nil
}

// followDetails follows a service's records and drains.
func (b builder) followDetails(ctx context.Context, service string) (<-chan update, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	return b.follow(ctx, tidewater.Records(service), tidewater.Drains(service)), stop
}

// resolve tells gRPC of the service's addresses until ctx ends.
func (b builder) resolve(ctx context.Context, q query, conn resolver.ClientConn) {
	out := publisher{query: q, conn: conn, log: b.client.Logger()}
	listingUpdates := b.follow(ctx, tidewater.Service(q.service))
	var detailUpdates <-chan update
	var stopDetails context.CancelFunc
	var listings, details *update
	for isHolding := false; ; {
		// A plain target needs the details only to tell whether the addresses that the guard holds
		// were withdrawn on purpose. At other times it costs the store one watch.
		switch needsDetails := q.needsRecords() || isHolding; {
		case needsDetails && stopDetails == nil:
			detailUpdates, stopDetails = b.followDetails(ctx, q.service)
		case !needsDetails && stopDetails != nil:
			stopDetails()
			detailUpdates, stopDetails, details = nil, nil, nil
		}
		wasStale := listings != nil && listings.isStale
		select {
		case <-ctx.Done():
			return
		case <-out.review:
		case next := <-listingUpdates:
			listings = &next
		case next := <-detailUpdates:
			if details = &next; next.err != nil && !q.needsRecords() {
				out.log.Warn("cannot tell whether vanished instances are failing or drained", "service", q.service, "cause", next.err)
				stopDetails()
				detailUpdates, details = nil, nil
			}
		}
		if wasStale {
			out.guard.restart(time.Now())
		}
		switch {
		case listings == nil:
		case listings.err != nil:
			conn.ReportError(listings.err)
		case details != nil && details.err != nil:
			conn.ReportError(details.err)
		case details != nil:
			isHolding = out.publish(q.selectFrom(listings.kvs, details.kvs), false)
		case !q.needsRecords():
			wereRefused := stopDetails != nil && detailUpdates == nil
			isHolding = out.publish(q.selectFrom(listings.kvs, nil), !wereRefused)
		}
	}
}

type running struct{ cancel context.CancelFunc }

// ResolveNow has nothing to do, since a view is always being kept current.
func (running) ResolveNow(resolver.ResolveNowOptions) {}

func (r running) Close() { r.cancel() }
