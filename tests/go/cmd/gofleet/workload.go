package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/timing"
)

const (
	instancesPerService = 50
	configKeys          = 10000
	servicesWatched     = 8
	configsWatched      = 11
	globalKey           = "/global"
	skew                = 0.99

	// These give 2,000,000 data keys and 3,000 puts a second at 40,000 instances.
	dataKeysPerInstance = 50
	dataPutInterval     = 40 * time.Second / 3
	configPutInterval   = time.Second / 20
	globalPutInterval   = 5 * time.Second
	putTimeout          = 10 * time.Second
)

var (
	leasedValue = strings.Repeat("l", 200)
	plainValue  = strings.Repeat("p", 256)
)

// plan describes a fleet, and the share of it that one worker plays.
type plan struct {
	Name      string
	Endpoints []string
	Instances int
	TTL       int
	Start     time.Time
	Ramp      time.Duration
	Seed      uint64
	// Worker plays every Workers-th instance.
	Worker, Workers int
}

func (p plan) due(instance int) time.Time {
	return p.Start.Add(p.Ramp * time.Duration(instance) / time.Duration(p.Instances))
}

func (p plan) services() int { return max(1, p.Instances/instancesPerService) }

func (p plan) service(instance int) int { return instance % p.services() }

func (p plan) statusPrefix() string { return "/status/" + p.Name + "-" }

func (p plan) leasedKeys(instance int) []string {
	id := fmt.Sprintf("%s-%d", p.Name, instance)
	hosts := max(1, p.Instances*3/10)
	return []string{
		servicePrefix(p.service(instance)) + id,
		fmt.Sprintf("/hosts/%d/%s", instance%hosts, id),
		fmt.Sprint(p.statusPrefix(), instance),
	}
}

func servicePrefix(service int) string { return fmt.Sprintf("/services/%d/", service) }

func configKey(rank int) string { return fmt.Sprintf("/config/%d", rank) }

// zipf holds the cumulative weight of each rank. The standard library's needs a skew above 1.
type zipf []float64

func newZipf(ranks int) zipf {
	z, sum := make(zipf, ranks), 0.0
	for rank := range z {
		sum += math.Pow(float64(rank+1), -skew)
		z[rank] = sum
	}
	return z
}

// rank maps a uniform draw from [0, 1) to a rank.
func (z zipf) rank(uniform float64) int {
	rank, _ := slices.BinarySearch(z, uniform*z[len(z)-1])
	return rank
}

func loadConfig(ctx context.Context, client *clientv3.Client) error {
	var puts []clientv3.Op
	for rank := range configKeys {
		puts = append(puts, clientv3.OpPut(configKey(rank), plainValue))
	}
	const maxTxnOps = 128
	for batch := range slices.Chunk(puts, maxTxnOps) {
		if _, err := client.Txn(ctx).Then(batch...).Commit(); err != nil {
			return fmt.Errorf("load the config keys: %w", err)
		}
	}
	return nil
}

// background writes data, config and the global key until ctx ends.
func (f *fleet) background(ctx context.Context, client *clientv3.Client) {
	var writers sync.WaitGroup
	defer writers.Wait()
	write := func(period time.Duration, key func() string) {
		writers.Go(func() {
			timing.Every(ctx, period, func(due time.Time) {
				call, cancel := context.WithTimeout(client.Ctx(), putTimeout)
				defer cancel()
				if _, err := client.Put(call, key(), plainValue); err != nil {
					f.note(report{Kind: retried, Error: "background put: " + err.Error()})
				}
				f.puts.Add(time.Since(due))
			})
		})
	}
	data, configs := newZipf(f.Instances*dataKeysPerInstance), newZipf(configKeys)
	write(dataPutInterval/time.Duration(f.Instances), func() string { return fmt.Sprint("/data/", data.rank(rand.Float64())) })
	write(configPutInterval, func() string { return configKey(configs.rank(rand.Float64())) })
	write(globalPutInterval, func() string { return globalKey })
}
