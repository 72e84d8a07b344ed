// Package naming lets gRPC clients find a service's instances in the store.
//
//	conn, err := grpc.NewClient("tidewater:///payments", grpc.WithResolvers(naming.NewBuilder(client)), ...)
//
// An instance's value is its address, or JSON with the address in "Addr", as etcd's own resolver
// has it. Calls are spread round robin, unless the client disables service configs.
//
// When most of a service vanishes at once, its instances have more likely been cut off from the
// store than died. So the resolver then keeps them for a minute, and it never gives gRPC an empty
// list in place of a full one. gRPC passes over those that it cannot connect to.
package naming

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/resolver"

	"tidewater"
)

const (
	// Scheme is the one that a target names.
	Scheme     = "tidewater"
	roundRobin = `{"loadBalancingConfig": [{"round_robin": {}}]}`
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
	name := target.Endpoint()
	if name == "" || strings.Contains(name, "/") || target.URL.Host != "" {
		return nil, fmt.Errorf("%w: the target %q is not %s:///SERVICE", tidewater.ErrInvalid, target.String(), Scheme)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go b.resolve(ctx, name, conn)
	return running{cancel}, nil
}

func (b builder) resolve(ctx context.Context, name string, conn resolver.ClientConn) {
	keys := tidewater.Service(name)
	if at := slices.IndexFunc(b.views, func(view *tidewater.View) bool { return view.Range() == keys }); at >= 0 {
		publish(ctx, name, b.views[at], conn)
		return
	}
	for ctx.Err() == nil {
		instance, err := b.client.Join(ctx, tidewater.Plan{Follow: []tidewater.Range{keys}})
		if err == nil {
			publish(ctx, name, instance.View(keys), conn)
			_ = instance.Leave(ctx, nil) // It has no session, so nothing can fail.
			return
		}
		conn.ReportError(err)
		select {
		case <-time.After(retryEvery):
		case <-ctx.Done():
		}
	}
}

// publish tells gRPC of the view's addresses until ctx ends.
func publish(ctx context.Context, name string, view *tidewater.View, conn resolver.ClientConn) {
	snapshots := make(chan tidewater.Snapshot)
	go func() {
		defer close(snapshots)
		for snapshot := range view.Updates(ctx) {
			snapshots <- snapshot
		}
	}()
	var guard guard
	var listed []string
	var review <-chan time.Time
	for {
		select {
		case snapshot, ok := <-snapshots:
			if !ok {
				return
			}
			listed = addressesIn(snapshot)
		case <-review:
		}
		addresses, reviewAfter := guard.update(listed, time.Now())
		if review = nil; reviewAfter > 0 {
			review = time.After(reviewAfter)
		}
		if len(addresses) == 0 {
			conn.ReportError(fmt.Errorf("tidewater: the service %q has no instances", name))
			continue
		}
		state := resolver.State{ServiceConfig: conn.ParseServiceConfig(roundRobin)}
		for _, address := range addresses {
			state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{{Addr: address}}})
		}
		_ = conn.UpdateState(state) // An error asks for a fresh list, which comes when there is one.
	}
}

func addressesIn(snapshot tidewater.Snapshot) (addresses []string) {
	for _, kv := range snapshot.KVs {
		var endpoint struct{ Addr string }
		if json.Unmarshal(kv.Value, &endpoint) != nil {
			endpoint.Addr = strings.TrimSpace(string(kv.Value))
		}
		if endpoint.Addr != "" {
			addresses = append(addresses, endpoint.Addr)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

type running struct{ cancel context.CancelFunc }

// ResolveNow has nothing to do, since a view is always being kept current.
func (running) ResolveNow(resolver.ResolveNowOptions) {}

func (r running) Close() { r.cancel() }
