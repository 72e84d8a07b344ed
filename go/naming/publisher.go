package naming

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/resolver"
)

// publisher passes selections through the guard to gRPC.
type publisher struct {
	query
	conn  resolver.ClientConn
	log   *slog.Logger
	guard guard
	// review fires when the guard's answer may have changed by itself.
	review <-chan time.Time
	// published has the weights of the addresses that gRPC was last given.
	published map[string]uint16
	// owners has the id under which each address that the guard knows was last listed. A drain names
	// only an id, and outlasts the record that has the address.
	owners map[string]string
	// reported has the errors of the latest selection, so that each is logged once.
	reported map[string]bool
}

// publish returns whether the guard holds addresses that are no longer listed. While it awaitsDetails,
// it brings back no address that has gone already, since that one may be failing or drained.
func (p *publisher) publish(found selection, awaitsDetails bool) (isHolding bool) {
	p.report(found.skipped)
	for address, id := range p.owners {
		if found.drained[id] {
			found.withdrawn[address] = true
		}
	}
	p.guard.forget(found.withdrawn)
	addresses, reviewAfter := p.guard.update(slices.Sorted(maps.Keys(found.weights)), time.Now())
	for _, address := range slices.AppendSeq(slices.Clone(addresses), maps.Keys(p.guard.vanished)) {
		found.owners[address] = cmp.Or(found.owners[address], p.owners[address])
	}
	p.owners = found.owners
	if p.review = nil; reviewAfter > 0 {
		p.review = time.After(reviewAfter)
	}
	if isHolding = len(addresses) > len(found.weights); awaitsDetails {
		addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			return found.weights[address] == 0 && p.published[address] == 0
		})
	}
	policy := "round_robin"
	if p.weighted {
		policy = weightedPolicy
	}
	state := resolver.State{ServiceConfig: p.conn.ParseServiceConfig(fmt.Sprintf(`{"loadBalancingConfig": [{%q: {}}]}`, policy))}
	weights := map[string]uint16{}
	for _, text := range addresses {
		address := resolver.Address{Addr: text}
		if weights[text] = cmp.Or(found.weights[text], p.published[text], 1); p.weighted {
			address = withWeight(address, weights[text])
			state.Addresses = append(state.Addresses, address)
		}
		state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{address}})
	}
	// After a mere error, gRPC would go on calling the addresses that it has.
	if len(addresses) > 0 || len(p.published) > 0 {
		_ = p.conn.UpdateState(state) // An error asks for a fresh list, which comes when there is one.
	}
	if p.published = weights; len(addresses) == 0 {
		p.conn.ReportError(fmt.Errorf("tidewater: the service %q has no instances", p.service))
	}
	return isHolding
}

func (p *publisher) report(skipped []error) {
	current := map[string]bool{}
	for _, err := range skipped {
		if current[err.Error()] = true; !p.reported[err.Error()] {
			p.log.Warn("skipping a bad instance record", "cause", err)
		}
	}
	p.reported = current
}
