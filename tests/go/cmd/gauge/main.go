// Command gauge times one node on inputs that the drill never sends, and compares clusters.
//
//	gauge -server tidewater -etcd etcd   every call through gRPC and JSON, beside etcd
//	gauge -server tidewater -commands    the command line and etcdctl
//	gauge -server tidewater -neighbours  what one greedy client costs the others
//	gauge -server tidewater -clusters    five nodes, beside those of -zookeeper and -etcd
//
// Each case checks what it was given, so that a wrong or short answer cannot pass for a fast one.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/timing"
)

const (
	dataPrefix = "/data/"
	txnOps     = 128
	loaders    = 16
	nodeCores  = 3
)

var (
	server     = flag.String("server", os.Getenv(cluster.BinaryEnv), "the tidewater or etcd `binary` to start")
	etcd       = flag.String("etcd", "", "the etcd `binary` to compare with")
	shapeNames = flag.String("shapes", "", "compare only on the shapes whose names match this `pattern`")
	lane       = flag.Bool("lane", false, "compare on one shape and print JSON (internal)")
	commands   = flag.Bool("commands", false, "time the command line")
	tidewater  = flag.String("tidewater", os.Getenv(cluster.BinaryEnv), "the `binary` whose client commands are timed")
	etcdctl    = flag.String("etcdctl", "etcdctl", "etcd's client `binary`")
	keys       = flag.Int("keys", 1_000_000, "keys in the store, for -commands and -neighbours")
	valueBytes = flag.Int("value-bytes", 100, "size of their values")
	firstCore  = flag.Int("first-core", 0, "the first core to use")
	limit      = flag.Duration("limit", 20*time.Second, "the time after which a case is given up")
	only       = flag.String("only", "", "run only the cases whose names match this `pattern`")
	neighbours = flag.Bool("neighbours", false, "measure a bystander beside each kind of greedy client")
	bystanding = flag.String("bystander", "", "be the bystander at this `URL` (internal)")
)

// A job is one row of a table.
type job struct {
	name string
	run  func(context.Context) error
}

// bench is a node that holds the data, and one connection to it.
type bench struct {
	*clientv3.Client
	node *cluster.Node
	// loaded is the revision at which the data was complete.
	loaded int64
}

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	if *bystanding != "" {
		return standBy(*bystanding)
	}
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	if *server == "" || *keys < 10*txnOps || *valueBytes < 0 {
		return fmt.Errorf("give -server, at least %d -keys, and -value-bytes of zero or more", 10*txnOps)
	}
	if *fiveNodes {
		return compareClusters(chosen)
	}
	if !*commands && !*neighbours {
		return compare(chosen)
	}
	dir, err := os.MkdirTemp("", "gauge-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := startNode(*server, dir, *firstCore)
	if err != nil {
		return err
	}
	defer c.Close()
	b := &bench{node: c.Nodes()[0]}
	if b.Client, err = c.Client(); err != nil {
		return err
	}
	defer b.Close()
	if err := b.load(); err != nil {
		return err
	}
	jobs, measure := b.commands(), elapsed
	if *neighbours {
		jobs, measure = b.greedyClients(), b.beside
	}
	for _, j := range jobs {
		if chosen.MatchString(j.name) {
			fmt.Printf("| %s | %s |\n", j.name, measure(j))
		}
	}
	return b.node.Crashed()
}

func startNode(binary, dir string, firstCore int) (*cluster.Cluster, error) {
	return cluster.Start(cluster.Config{
		Command: cluster.Command(binary), Size: 1, Dir: dir, Cores: nodeCores, FirstCore: firstCore,
		Flags: []string{"--quota-backend-bytes=8589934592"},
	})
}

func (b *bench) load() error {
	started := time.Now()
	if err := b.fill(context.Background(), dataPrefix, *keys, 1); err != nil {
		return fmt.Errorf("load the data: %w", err)
	}
	fmt.Printf("| Load %d keys, %d to a transaction | %s |\n", *keys, txnOps, since(started))
	status, err := b.node.Status(context.Background())
	if err == nil {
		b.loaded = status.Header.Revision
	}
	return err
}

func elapsed(j job) string {
	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	defer cancel()
	started := time.Now()
	switch err := j.run(ctx); {
	case err == nil:
		return since(started)
	case ctx.Err() != nil:
		return fmt.Sprint("over ", *limit)
	default:
		return fmt.Sprintf("failed after %s: %v", since(started), err)
	}
}

func since(started time.Time) string {
	return fmt.Sprintf("%.0f ms", timing.Millis(time.Since(started)))
}

func key(prefix string, number int) string { return fmt.Sprintf("%s%08d", prefix, number) }

// fill puts count keys, whose numbers are stride apart.
func (b *bench) fill(ctx context.Context, prefix string, count, stride int, options ...clientv3.OpOption) error {
	padding := strings.Repeat("v", *valueBytes)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for first := 0; first < count; first += txnOps {
		group.Go(func() error {
			var puts []clientv3.Op
			for i := first; i < min(count, first+txnOps); i++ {
				// The values are in no order, so sorting by them is real work.
				value := (fmt.Sprint(uint32(i)*2654435761) + padding)[:*valueBytes]
				puts = append(puts, clientv3.OpPut(key(prefix, i*stride), value, options...))
			}
			return errorOf(b.Txn(ctx).Then(puts...).Commit())
		})
	}
	return group.Wait()
}

func errorOf[T any](_ T, err error) error { return err }

func expect(got, want int) error {
	if got != want {
		return fmt.Errorf("got %d, expected %d", got, want)
	}
	return nil
}

// times runs work count times in a row.
func times(count int, work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		for range count {
			if err := work(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

// together runs count copies of work at once.
func together(count int, work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for range count {
			group.Go(func() error { return work(ctx) })
		}
		return group.Wait()
	}
}
