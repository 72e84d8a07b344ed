package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	defaultInstances    = 40000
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

	// An instance gives each call callTimeout, and repeats one that fails within maxBackoff.
	callTimeout = 5 * time.Second
	maxBackoff  = 200 * time.Millisecond
)

const leasedValueBytes, plainValueBytes = 200, 256

// randomValue cannot be shortened by any protocol.
func randomValue(bytes int) string {
	value := make([]byte, bytes)
	_, _ = rand.Read(value) // It never fails.
	return string(value)
}

// plan describes one fleet. It is the same on every machine.
type plan struct {
	Instances     int
	EndpointsEach int
	TTL           int
	Start         time.Time
	Ramp          time.Duration
	Seed          uint64
	Shares        int
	// Module has instances use Tidewater's Go module, in place of etcd's client.
	Module bool
	// DialOptions gives etcd's client the options of the package failover.
	DialOptions bool
	// Patient puts all topics but the global key on a patient stream.
	Patient bool
	// JSONValues has instances register records that are much alike.
	JSONValues bool
	// Where these are zero, the fleet has its usual shape.
	ServiceSize, ServicesWatched, ConfigsWatched, ValueBytes, DataKeysEach int
	// Blip is when the fleet before this one was killed, if there was one.
	Blip time.Time
}

// due is counted from the fleet's start.
func (p plan) due(instance int) time.Duration {
	return p.Ramp * time.Duration(instance) / time.Duration(p.Instances)
}

func (p plan) session() time.Duration { return time.Duration(p.TTL) * time.Second }

func (p plan) services() int { return max(1, p.Instances/cmp.Or(p.ServiceSize, instancesPerService)) }

func (p plan) service(instance int) int { return instance % p.services() }

func (p plan) election(instance int) string { return fmt.Sprint("/election/", p.service(instance)) }

// name tells the fleet's keys from those of earlier fleets.
func (p plan) name() string { return strconv.FormatInt(p.Start.Unix(), 36) + "-" }

func (p plan) statusPrefix() string { return "/status/" + p.name() }

func (p plan) leasedKeys(instance int) []string {
	id := fmt.Sprint(p.name(), instance)
	hosts := max(1, p.Instances*3/10)
	return []string{
		servicePrefix(p.service(instance)) + id,
		fmt.Sprintf("/hosts/%d/%s", instance%hosts, id),
		fmt.Sprint(p.statusPrefix(), instance),
	}
}

// leasedValue is random, or a record that differs from others in its id, address and zone.
func (p plan) leasedValue(instance int) string {
	bytes := cmp.Or(p.ValueBytes, leasedValueBytes)
	if !p.JSONValues {
		return randomValue(bytes)
	}
	record := fmt.Sprintf(`{"id":"%x","address":"10.0.%d.%d:%d","zone":"zone-%d","service":"service-%d",`+
		`"version":"2.%d.0","weight":100,"protocol":"grpc","tags":["production","payments"]}`,
		randomValue(8), instance>>8, instance&255, 8000+instance%1000, instance%3, p.service(instance), p.service(instance)%20)
	return strings.Repeat(record, bytes/len(record)+1)[:bytes]
}

func servicePrefix(service int) string { return fmt.Sprintf("/services/%d/", service) }

func configKey(rank int) string { return fmt.Sprintf("/config/%d", rank) }

func dataKey(number int) string { return fmt.Sprintf("/data/%08d", number) }

// scatter keeps the popular data keys from being neighbours, which would flatter a cold start.
func scatter(rank, keys int) int {
	const prime = 2654435761
	return rank * prime % keys
}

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
