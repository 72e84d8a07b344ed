// Command gofleet plays a power blip with etcd's own Go client.
//
//	gofleet -server target/release/tidewater -instances 10000
//
// Every instance is a clientv3.Client with all endpoints, a concurrency.Session and an Election.
// One fleet starts, its processes are killed, and a second starts. The drill imitates such clients
// in order to reach a larger scale; this shows that the real ones fare as well.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"time"

	"tidewater/tests/internal/cluster"
)

const (
	// launchTime lets the workers start before their first instance is due.
	launchTime = 500 * time.Millisecond
	// lingerTime is how long past its TTL the last instance must keep its session.
	lingerTime = 2 * time.Second
)

var (
	server    = flag.String("server", os.Getenv(cluster.BinaryEnv), "the tidewater or etcd `binary` to start")
	nodes     = flag.Int("nodes", 5, "number of voters")
	cores     = flag.Int("cores", 3, "cores for each node, with the rest for the fleet; 0 pins nothing")
	instances = flag.Int("instances", 10000, "size of the fleet")
	ttl       = flag.Int("ttl", 8, "each session's TTL in `seconds`")
	ramp      = flag.Duration("ramp", 30*time.Second, "the time over which a fleet starts")
	seed      = flag.Uint64("seed", 1, "fixes what each instance watches")
	isWorker  = flag.Bool("worker", false, "play the part of a fleet that standard input describes (internal)")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if *isWorker {
		log.Fatal(work(os.Stdin, os.Stdout))
	}
	if err := run(); err != nil {
		log.Fatalf("FAIL\n%v", err)
	}
	log.Print("PASS")
}

func run() error {
	if *server == "" || *nodes < 1 || *instances < 1 || *ttl < 1 || *ramp < 0 {
		return errors.New("give -server, and -nodes, -instances, -ttl and -ramp above zero")
	}
	if *cores < 0 || *nodes**cores >= runtime.NumCPU() {
		return fmt.Errorf("%d cores leave none for the fleet; lower -cores", runtime.NumCPU())
	}
	dir, err := os.MkdirTemp("", "gofleet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := cluster.Start(cluster.Config{
		Command: cluster.Command(*server), Size: *nodes, Dir: dir, Direct: true, Cores: *cores,
	})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return blip(ctx, c)
}

func blip(ctx context.Context, c *cluster.Cluster) error {
	client, err := c.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	if err := loadConfig(ctx, client); err != nil {
		return err
	}
	first, err := read(ctx, c)
	if err != nil {
		return err
	}
	session := time.Duration(*ttl) * time.Second
	p := plan{Endpoints: c.Endpoints(), Instances: *instances, TTL: *ttl, Ramp: *ramp, Seed: *seed}

	p.Name, p.Start = "old", time.Now().Add(launchTime)
	old, err := launch(ctx, p)
	if err != nil {
		return err
	}
	oldErr := old.live(ctx, client, p.Start.Add(*ramp+lingerTime))
	before, readErr := read(ctx, c)
	// Some instance renewed in the last millisecond or so, and its service must wait for it.
	expired := time.Now().Add(session)
	old.kill()
	log.Printf("Before the blip\n%s", old.summary(time.Time{}))
	if err := errors.Join(oldErr, readErr, old.verdict()); err != nil {
		return err
	}

	p.Name, p.Start = "new", time.Now().Add(launchTime)
	fresh, err := launch(ctx, p)
	if err != nil {
		return err
	}
	freshErr := fresh.live(ctx, client, p.Start.Add(*ramp+session+lingerTime))
	after, readErr := read(ctx, c)
	fresh.kill()
	log.Printf("After the blip\n%s  Nodes' CPU      %.0f s", fresh.summary(expired), (after.cpu - before.cpu).Seconds())
	err = errors.Join(freshErr, readErr, fresh.verdict())
	if readErr == nil && after.term != first.term {
		return errors.Join(err, fmt.Errorf("the cluster held an election: term %d became %d", first.term, after.term))
	}
	return err
}

// reading is what a cluster has been through so far.
type reading struct {
	// term is the highest of any node.
	term uint64
	cpu  time.Duration
}

// read fails if a node has crashed.
func read(ctx context.Context, c *cluster.Cluster) (reading, error) {
	var r reading
	for _, node := range c.Nodes() {
		status, statusErr := node.Status(ctx)
		cpu, cpuErr := node.CPUTime()
		if err := errors.Join(statusErr, cpuErr); err != nil {
			return r, errors.Join(fmt.Errorf("%s: %w", node, err), node.Crashed())
		}
		r = reading{term: max(r.term, status.RaftTerm), cpu: r.cpu + cpu}
	}
	return r, nil
}
