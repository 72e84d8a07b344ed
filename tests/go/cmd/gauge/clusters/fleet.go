package clusters

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/timing"
)

const (
	instancesPerService = 50
	configKeys          = 1000
	servicesWatched     = 8
	configsWatched      = 11
	// The standard library's Zipf distribution needs a skew above 1.
	skew = 1.01
	// lastGlobal is written to the global key once the fleet is up.
	lastGlobal = "all are up"
)

var registration = strings.Repeat("r", 200)

// A fleet starts on a store that holds no earlier fleet. Each instance connects to one node, opens a
// session, registers three keys, lists and watches 20 topics, and enters its service's election.
type fleet struct {
	store           Store
	root            string
	seed            uint64
	services, hosts int
	clients         []Client
	// staleViews counts the watches whose last report is not what the store holds in the end.
	staleViews atomic.Int64
	// leaders counts the instances of each service that were elected.
	leaders []atomic.Int64
}

// measureFleet starts instances evenly over the ramp, however slow the earlier ones are.
func measureFleet(ctx context.Context, store Store, instances int, ramp time.Duration, seed uint64) ([]figure, error) {
	f := &fleet{store: store, root: newRoot(), seed: seed, clients: make([]Client, instances)}
	f.services, f.hosts = max(1, instances/instancesPerService), max(1, instances*3/10)
	f.leaders = make([]atomic.Int64, f.services)
	admin, err := store.Dial(0)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	defer closeAll(f.clients)
	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if err := f.prepare(ctx, admin); err != nil {
		return nil, err
	}

	var ready timing.Samples
	var starting errgroup.Group
	started, cpuBefore := time.Now(), cpuTime(store)
	for number := range instances {
		due := started.Add(ramp * time.Duration(number) / time.Duration(instances))
		time.Sleep(time.Until(due))
		starting.Go(func() error {
			err := f.start(ctx, number)
			ready.Add(time.Since(due))
			return err
		})
	}
	if err := starting.Wait(); err != nil {
		return nil, fmt.Errorf("an instance did not get ready: %w", err)
	}
	cpu := cpuTime(store) - cpuBefore
	if _, err := admin.Put(ctx, f.root+"/global", lastGlobal); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%d starts in %s: ", instances, ramp)
	return []figure{
		{name + "ready p50, ms", timing.Millis(ready.Percentile(50))},
		{name + "ready p99, ms", timing.Millis(ready.Percentile(99))},
		{name + "servers' CPU µs for each", float64(cpu.Microseconds()) / float64(instances)},
	}, retry(ctx, f.check)
}

func (f *fleet) path(dir string, number int) string {
	return fmt.Sprintf("%s/%s/%d", f.root, dir, number)
}

func (f *fleet) prepare(ctx context.Context, admin Client) error {
	err := errors.Join(admin.MakeDir(ctx, f.root), admin.Create(ctx, f.root+"/global", ""))
	for dir, subdirs := range map[string]int{"services": f.services, "election": f.services, "hosts": f.hosts, "status": 0, "config": 0} {
		err = errors.Join(err, admin.MakeDir(ctx, f.root+"/"+dir),
			forEach(subdirs, func(number int) error { return admin.MakeDir(ctx, f.path(dir, number)) }))
	}
	return errors.Join(err, forEach(configKeys, func(number int) error {
		return admin.Create(ctx, f.path("config", number), valueOf(number))
	}))
}

// start returns once the instance is ready.
func (f *fleet) start(ctx context.Context, number int) error {
	client, err := f.store.Dial(number % voters)
	if err != nil {
		return err
	}
	f.clients[number] = client
	// All the fleet's calls and watches would otherwise contend for the lock of one context.
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, cancel)
	if err := retry(ctx, func() error { return client.OpenSession(ctx) }); err != nil {
		return err
	}
	service := number % f.services
	for _, dir := range []string{f.path("services", service), f.path("hosts", number%f.hosts), f.root + "/status"} {
		if err := retry(ctx, func() error { return client.Register(ctx, fmt.Sprint(dir, "/", number), registration) }); err != nil {
			return err
		}
	}
	if err := f.watchTopics(ctx, client, rand.New(rand.NewPCG(f.seed, uint64(number)))); err != nil {
		return err
	}
	return retry(ctx, func() error {
		return client.Campaign(ctx, f.path("election", service), func() { f.leaders[service].Add(1) })
	})
}

func (f *fleet) watchTopics(ctx context.Context, client Client, random *rand.Rand) error {
	var watches errgroup.Group
	watchKey := func(key, last string) {
		setCurrent := f.newView()
		watches.Go(func() error {
			return retry(ctx, func() error { return client.WatchKey(ctx, key, func(value string) { setCurrent(value == last) }) })
		})
	}
	watchKey(f.root+"/global", lastGlobal)
	for _, config := range drawDistinct(random, configsWatched, configKeys) {
		watchKey(f.path("config", config), valueOf(config))
	}
	for _, service := range drawDistinct(random, servicesWatched, f.services) {
		dir, size, setCurrent := f.path("services", service), (len(f.clients)-service-1)/f.services+1, f.newView()
		watches.Go(func() error {
			return retry(ctx, func() error { return client.WatchDir(ctx, dir, func(keys int) { setCurrent(keys == size) }) })
		})
	}
	return watches.Wait()
}

// newView adds a stale view, and returns the function by which its watch updates it.
func (f *fleet) newView() func(isCurrent bool) {
	f.staleViews.Add(1)
	wasCurrent := false
	return func(isCurrent bool) {
		if isCurrent && !wasCurrent {
			f.staleViews.Add(-1)
		} else if wasCurrent && !isCurrent {
			f.staleViews.Add(1)
		}
		wasCurrent = isCurrent
	}
}

func (f *fleet) check() error {
	if stale := f.staleViews.Load(); stale > 0 {
		return fmt.Errorf("%d watches do not show the final state", stale)
	}
	for service := range f.leaders {
		if leaders := f.leaders[service].Load(); leaders != 1 {
			return fmt.Errorf("service %d has %d leaders", service, leaders)
		}
	}
	return nil
}

// drawDistinct returns up to count different numbers below limit. Low ones are the most likely.
func drawDistinct(random *rand.Rand, count, limit int) (drawn []int) {
	zipf := rand.NewZipf(random, skew, 1, uint64(limit-1))
	for len(drawn) < min(count, limit) {
		if number := int(zipf.Uint64()); !slices.Contains(drawn, number) {
			drawn = append(drawn, number)
		}
	}
	return drawn
}
