package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/timing"
)

const (
	floodTime       = 3 * time.Second
	floodCalls      = 4000
	idleWatches     = 100
	manyWatches     = 1_000_000
	bystanderKey    = "/bystander"
	bystanderPeriod = 5 * time.Millisecond
	// aftermath covers work that the node does once the greedy client has its answer or has gone.
	aftermath = time.Second
)

var anySize = grpc.MaxCallRecvMsgSize(math.MaxInt32)

func (b *bench) greedyClients() []job {
	wholeStore := []clientv3.Cmp{clientv3.Compare(clientv3.Version(dataPrefix), ">", 0).WithPrefix()}
	someKeys := []clientv3.Cmp{clientv3.Compare(clientv3.Version(dataPrefix), ">", 0).WithRange(key(dataPrefix, 30_000))}
	ownKey := func(i int) string { return key(dataPrefix, i) }
	return []job{
		{"Nothing", func(context.Context) error { time.Sleep(floodTime); return nil }},
		{"4,000 small puts at a time", flood(floodCalls, b.put("/flood", "v"))},
		{"4,000 small gets at a time", flood(floodCalls, b.list(key(dataPrefix, 0), 1))},
		{"1,000 lists of 1,000 keys at a time", flood(1000, b.list(dataPrefix, 1000, clientv3.WithLimit(1000)))},
		{"200 puts of 1 MiB, all at once", together(200, b.put("/flood", largeValue))},
		{"A million watches on one connection", b.openWatches(1, ownKey)},
		{"A million watches on 8 connections", b.openWatches(8, ownKey)},
		{"The same, all on the bystander's key", b.openWatches(8, func(int) string { return bystanderKey })},
		{"List all", b.list(dataPrefix, *keys)},
		{"RangeStream of all", b.streamAll},
		{"64 sorts of all at a time", flood(64, b.list(dataPrefix, 1, byValue, clientv3.WithLimit(1)))},
		{"64 pages at a time at an early revision", flood(64, b.list(dataPrefix, 1, clientv3.WithRev(b.loaded/2), clientv3.WithLimit(1)))},
		{"Watch all from the start", b.replay},
		{"64 read-only compares of all at a time", flood(64, b.txn(wholeStore))},
		{"64 writes at a time that compare all", flood(64, b.txn(wholeStore, clientv3.OpPut("/flood", "v")))},
		{"1,000 writes at a time that compare 30,000 keys", flood(1000, b.txn(someKeys, clientv3.OpPut("/flood", "v")))},
		{"Delete all", b.deleteAll},
	}
}

// flood keeps count calls in progress, and repeats them at once whatever their outcome.
func flood(count int, call func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, floodTime)
		defer cancel()
		var served atomic.Int64
		err := together(count, func(ctx context.Context) error {
			for ctx.Err() == nil {
				if call(ctx) == nil {
					served.Add(1)
				}
			}
			return nil
		})(ctx)
		return errors.Join(err, outcome(fmt.Sprint(served.Load(), " served")))
	}
}

// outcome is what a greedy client has to say other than that it failed.
type outcome string

func (o outcome) Error() string { return string(o) }

// openWatches shares the watches between new connections, which it holds until the job is over.
func (b *bench) openWatches(connections int, keyOf func(int) string) func(context.Context) error {
	return func(ctx context.Context) error {
		var granted atomic.Int64
		var group errgroup.Group
		share := manyWatches / connections
		for number := range connections {
			group.Go(func() error {
				client, err := b.node.Client()
				if err != nil {
					return err
				}
				context.AfterFunc(ctx, func() { client.Close() })
				return watchMany(ctx, client, share, func(i int) string { return keyOf(number*share + i) }, &granted)
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			return err
		}
		return outcome(fmt.Sprint(granted.Load(), " granted"))
	}
}

// watchMany asks for all its watches without waiting, and reads until each has been answered.
func watchMany(ctx context.Context, client *clientv3.Client, count int, keyOf func(int) string, granted *atomic.Int64) error {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, anySize)
	if err != nil {
		return err
	}
	go func() {
		for i := range count {
			create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(keyOf(i))}}
			if stream.Send(&pb.WatchRequest{RequestUnion: create}) != nil {
				return // Recv says why.
			}
		}
	}()
	for answered := 0; answered < count; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.Created {
			answered++
			if !response.Canceled {
				granted.Add(1)
			}
		}
	}
	return nil
}

// beside runs a job next to a bystander. That is a process of its own, or it would also wait for
// the greedy client's garbage to be collected.
func (b *bench) beside(j job) string {
	cmd := exec.Command(os.Args[0], "-bystander", b.node.ClientURL)
	cmd.Stderr = os.Stderr
	stop, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return err.Error()
	}
	lines := bufio.NewScanner(out)
	lines.Scan() // It has connected.

	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	started := time.Now()
	err := j.run(ctx)
	cells := []string{since(started)}
	if err != nil {
		cells[0] += ", " + err.Error()
	}
	resident, residentErr := b.node.ResidentBytes()
	cancel()
	time.Sleep(aftermath)
	stop.Close()
	for lines.Scan() {
		cells = append(cells, lines.Text())
	}
	if err := errors.Join(residentErr, cmd.Wait()); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%s | %d MiB", strings.Join(cells, " | "), resident>>20)
}

// standBy puts, gets, renews and watches until its input is closed, and prints a line for each.
func standBy(url string) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	// With a connection for each of the node's cores, one is likely to share the greedy client's.
	var clients [nodeCores]*clientv3.Client
	var lease *clientv3.LeaseGrantResponse
	var delivery timing.Samples
	for i := range clients {
		var err error
		if clients[i], err = cluster.Dial(url); err != nil {
			return err
		}
		if lease, err = clients[i].Grant(ctx, longTTL); err != nil {
			return err
		}
		watchBystander(ctx, clients[i], &delivery)
	}
	calls := []func(*clientv3.Client) error{
		func(c *clientv3.Client) error {
			return errorOf(c.Put(c.Ctx(), bystanderKey, time.Now().Format(time.RFC3339Nano)))
		},
		func(c *clientv3.Client) error { return errorOf(c.Get(c.Ctx(), bystanderKey)) },
		func(c *clientv3.Client) error { return errorOf(c.KeepAliveOnce(c.Ctx(), lease.ID)) },
	}
	fmt.Println("connected")
	results := make([]string, len(calls))
	var callers sync.WaitGroup
	for i, call := range calls {
		callers.Go(func() {
			var latency timing.Samples
			var turn, failed atomic.Int64
			timing.Every(ctx, bystanderPeriod, func(due time.Time) {
				if call(clients[turn.Add(1)%nodeCores]) != nil {
					failed.Add(1)
				}
				latency.Add(time.Since(due))
			})
			if results[i] = latency.String(); failed.Load() > 0 {
				results[i] += fmt.Sprintf(", %d failed", failed.Load())
			}
		})
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	stop()
	callers.Wait()
	fmt.Println(strings.Join(append(results, delivery.String()), "\n"))
	return err
}

// watchBystander times each put until its event arrives, among watches that get nothing.
func watchBystander(ctx context.Context, client *clientv3.Client, delivery *timing.Samples) {
	for i := range idleWatches {
		client.Watch(ctx, key("/idle/", i), clientv3.WithPrefix())
	}
	responses := client.Watch(ctx, bystanderKey)
	go func() {
		for response := range responses {
			for _, event := range response.Events {
				// A value that is no time gives the zero time, and a figure that nobody can miss.
				sent, _ := time.Parse(time.RFC3339Nano, string(event.Kv.Value))
				delivery.Add(time.Since(sent))
			}
		}
	}()
}
