package naming

import (
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/base"
	"google.golang.org/grpc/resolver"
)

// weightedPolicy picks a connected instance at random, in proportion to its record's weight. gRPC's
// own weighted_round_robin takes weights only from the servers' load reports.
const weightedPolicy = "tidewater_weighted"

func init() {
	balancer.Register(base.NewBalancerBuilder(weightedPolicy, weightedPickerBuilder{}, base.Config{HealthCheck: true}))
}

type weightKey struct{}

func withWeight(address resolver.Address, weight uint16) resolver.Address {
	address.Attributes = attributes.New(weightKey{}, weight)
	return address
}

type weightedPickerBuilder struct{}

func (weightedPickerBuilder) Build(info base.PickerBuildInfo) balancer.Picker {
	if len(info.ReadySCs) == 0 {
		return base.NewErrPicker(balancer.ErrNoSubConnAvailable)
	}
	picker := &weightedPicker{}
	for conn, ready := range info.ReadySCs {
		weight, _ := ready.Address.Attributes.Value(weightKey{}).(uint16)
		picker.total += int64(max(weight, 1))
		picker.conns, picker.cumulative = append(picker.conns, conn), append(picker.cumulative, picker.total)
	}
	return picker
}

type weightedPicker struct {
	conns []balancer.SubConn
	// cumulative[i] is the sum of the weights of conns[:i+1].
	cumulative []int64
	total      int64
}

func (p *weightedPicker) Pick(balancer.PickInfo) (balancer.PickResult, error) {
	at, _ := slices.BinarySearch(p.cumulative, 1+rand.N(p.total))
	return balancer.PickResult{SubConn: p.conns[at]}, nil
}
