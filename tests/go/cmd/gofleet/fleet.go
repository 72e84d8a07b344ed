package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/timing"
)

// connectionsPerWorker stays well below the 20,000 descriptors that a process may have.
const connectionsPerWorker = 5000

// fleet runs one share of one fleet: its worker processes, and its part of the background load.
type fleet struct {
	share
	client *clientv3.Client
	// cut kills the workers, and stops the rest.
	cut      context.CancelFunc
	running  sync.WaitGroup
	allReady chan struct{}

	mu      sync.Mutex
	record  *record
	unready int
}

func launch(ctx context.Context, s share) (*fleet, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := []string{self, workerCommand}
	if s.FirstCore > 0 {
		command = cluster.Pinned(s.FirstCore, runtime.NumCPU()-s.FirstCore, command...)
	}
	f := &fleet{share: s, allReady: make(chan struct{}), record: newRecord(s.plan, s.Share)}
	f.unready = (s.Instances-s.Share)/s.Shares + 1
	if f.client, err = s.dial(); err != nil {
		return nil, err
	}
	ctx, f.cut = context.WithCancel(ctx)
	connections := s.EndpointsEach
	if s.Module {
		// It keeps one, but dials a second beside a node that is slow to greet.
		connections = min(connections, 2)
	}
	workers := (f.unready*connections-1)/connectionsPerWorker + 1
	for worker := range workers {
		job := job{Store: s.store, Plan: s.plan, First: s.Share - 1 + worker*s.Shares, Step: workers * s.Shares}
		if err := f.startWorker(exec.CommandContext(ctx, command[0], command[1:]...), job); err != nil {
			f.cut()
			return nil, errors.Join(err, f.client.Close())
		}
	}
	f.running.Go(func() { f.background(ctx) })
	for _, endpoint := range s.Endpoints {
		f.running.Go(func() { f.probe(ctx, endpoint) })
	}
	return f, nil
}

func (f *fleet) startWorker(cmd *exec.Cmd, job job) error {
	// An instance on a host of its own would not wait for the collection of a thousand others' garbage.
	cmd.Env = append(os.Environ(), "GOGC=400", "GOMAXPROCS=4")
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	f.running.Go(func() {
		for reports := json.NewDecoder(out); ; {
			var r report
			if reports.Decode(&r) != nil {
				break
			}
			f.note(r)
		}
		_ = cmd.Wait() // A worker that ended early leaves instances unready or unregistered.
		f.update(func(r *record) { r.CPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime() })
	})
	return json.NewEncoder(in).Encode(job)
}

func (f *fleet) update(change func(*record)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f.record)
}

func (f *fleet) note(news report) {
	f.update(func(r *record) {
		r.note(news)
		if news.Kind == ready {
			if f.unready--; f.unready == 0 {
				close(f.allReady)
			}
		}
	})
}

// probe notes when a node first answers a linearizable read, from the fleet's start.
func (f *fleet) probe(ctx context.Context, endpoint string) {
	time.Sleep(time.Until(f.Start))
	node := f.store
	node.Endpoints = []string{endpoint}
	client, err := node.dial()
	if err != nil {
		f.note(report{Kind: broken, Error: err.Error()})
		return
	}
	defer client.Close()
	if _, err := insist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return client.Get(ctx, globalKey)
	}); err == nil {
		f.update(func(r *record) { r.Serving[endpoint] = time.Since(f.Start) })
	}
}

// background writes data until ctx ends. The first share also writes config and the global key.
func (f *fleet) background(ctx context.Context) {
	write := func(period time.Duration, put func(due time.Time) (key, value string)) {
		f.running.Go(func() {
			timing.Every(ctx, period, func(due time.Time) {
				key, value := put(due)
				reply, err := within(ctx, func(ctx context.Context) (*clientv3.PutResponse, error) {
					return f.client.Put(ctx, key, value)
				})
				if ctx.Err() == nil {
					f.update(func(r *record) { r.notePut(reply, err, time.Since(due)) })
				}
			})
		})
	}
	data, configs := newZipf(f.Instances*cmp.Or(f.DataKeysEach, dataKeysPerInstance)), newZipf(configKeys)
	time.Sleep(time.Until(f.Start))
	write(dataPutInterval*time.Duration(f.Shares)/time.Duration(f.Instances), func(time.Time) (string, string) {
		return dataKey(scatter(data.rank(rand.Float64()), len(data))), randomValue(plainValueBytes)
	})
	if f.Share == 1 {
		write(configPutInterval, func(time.Time) (string, string) {
			return configKey(configs.rank(rand.Float64())), randomValue(plainValueBytes)
		})
		write(globalPutInterval, func(due time.Time) (string, string) {
			return globalKey, due.Format(time.RFC3339Nano)
		})
	}
}

// end counts the fleet's keys, and cuts its power at the given time: nothing is revoked or resigned.
func (f *fleet) end(ctx context.Context, at time.Time) {
	time.Sleep(time.Until(at.Add(-countTime)))
	if f.Share == 1 {
		ctx, cancel := context.WithTimeout(ctx, countTime)
		defer cancel()
		count, err := f.countKeys(ctx)
		if err != nil {
			f.note(report{Kind: broken, Error: fmt.Sprint("count the fleet's keys: ", err)})
		} else {
			f.update(func(r *record) { r.Registered = count })
		}
	}
	time.Sleep(time.Until(at))
	f.cut()
}

// countKeys takes the first answer. etcd's client gives its calls to the nodes in turn, and some may be silent.
func (f *fleet) countKeys(ctx context.Context) (int, error) {
	calls := 2 * len(f.client.Endpoints())
	counts := make(chan int, calls)
	for range calls {
		go func() {
			count, err := insist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
				return f.client.Get(ctx, f.statusPrefix(), clientv3.WithPrefix(), clientv3.WithCountOnly())
			})
			if err == nil {
				counts <- int(count.Count)
			}
		}()
	}
	select {
	case count := <-counts:
		return count, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// result waits for a fleet that has ended to be gone, which can take longer than an outage.
func (f *fleet) result() *record {
	f.running.Wait()
	_ = f.client.Close() // Its calls have been cancelled.
	return f.record
}
