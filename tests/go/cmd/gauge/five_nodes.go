package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"time"

	"tidewater/tests/cmd/gauge/clusters"
)

var (
	fiveNodes = flag.Bool("clusters", false, "compare clusters of five nodes")
	zookeeper = flag.String("zookeeper", "", "with -clusters: the Java class `path` of a ZooKeeper to compare with")
	coresEach = flag.Int("node-cores", 1, "with -clusters: cores for each node; 0 pins nothing")
	rounds    = flag.Int("rounds", 3, "with -clusters: how often each workload is measured")
	turn      = flag.Duration("turn", time.Second, "with -clusters: how long each kind of call is measured in a round")
	warmUp    = flag.Duration("warm-up", 5*time.Second, "with -clusters: how long each kind of call first runs unmeasured")
	instances = flag.Int("instances", 13_000, "with -clusters: size of the fleet")
	ramp      = flag.Duration("ramp", 30*time.Second, "with -clusters: the time over which the fleet starts")
)

// compareClusters starts all the stores on the same cores. They take turns, so only one is busy.
func compareClusters(chosen *regexp.Regexp) error {
	if *rounds < 1 || *instances < 1 || *coresEach < 0 {
		return errors.New("-rounds and -instances must be above zero, and -node-cores not below")
	}
	// Clients on hosts of their own would not wait for the collection of each other's garbage.
	debug.SetGCPercent(400)
	dir, err := os.MkdirTemp("", "gauge-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var contenders []clusters.Contender
	for _, kind := range []struct {
		name, program string
		start         func(string, clusters.Placement) (clusters.Store, error)
	}{
		{"Tidewater", *server, clusters.StartEtcdAPI},
		{"ZooKeeper", *zookeeper, clusters.StartZooKeeper},
		{"etcd", *etcd, clusters.StartEtcdAPI},
	} {
		if kind.program == "" {
			continue
		}
		store, err := kind.start(kind.program, clusters.Placement{Dir: filepath.Join(dir, kind.name), Cores: *coresEach, FirstCore: *firstCore})
		if err != nil {
			return fmt.Errorf("start %s: %w", kind.name, err)
		}
		defer store.Close()
		contenders = append(contenders, clusters.Contender{Name: kind.name, Store: store})
	}
	plan := clusters.Plan{Only: chosen, Rounds: *rounds, Turn: *turn, WarmUp: *warmUp, Instances: *instances, Ramp: *ramp, Limit: *limit}
	return plan.Compare(os.Stdout, contenders)
}
