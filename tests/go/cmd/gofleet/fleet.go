package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/timing"
)

// connectionsPerWorker stays well below the 20,000 descriptors that a process may have.
const connectionsPerWorker = 5000

// fleet is the coordinator's view of the workers that play one plan.
type fleet struct {
	plan
	workers []*exec.Cmd
	readers sync.WaitGroup

	lateness, readiness, puts timing.Samples

	mu    sync.Mutex
	ready int
	// registered counts the instances whose keys the cluster held at the end. A session can be
	// lost before its client hears of it.
	registered int
	lost       int
	ledAt      map[int]time.Time
	retries    map[string]int
	faults     map[string]int
}

func launch(ctx context.Context, p plan) (*fleet, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	taken := *nodes * *cores
	command := []string{self, "-worker"}
	if taken > 0 {
		command = cluster.Pinned(taken, runtime.NumCPU()-taken, command...)
	}
	p.Workers = (p.Instances*len(p.Endpoints)-1)/connectionsPerWorker + 1
	f := &fleet{plan: p, ledAt: map[int]time.Time{}, retries: map[string]int{}, faults: map[string]int{}}
	for p.Worker = range p.Workers {
		if err := f.startWorker(exec.CommandContext(ctx, command[0], command[1:]...), p); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *fleet) startWorker(cmd *exec.Cmd, p plan) error {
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
	f.workers = append(f.workers, cmd)
	f.readers.Go(func() {
		for reports := json.NewDecoder(out); ; {
			var r report
			if reports.Decode(&r) != nil {
				break
			}
			f.note(r)
		}
		_ = cmd.Wait() // A worker that ended early leaves instances unready or unregistered.
	})
	return json.NewEncoder(in).Encode(p)
}

func (f *fleet) note(r report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch r.Kind {
	case began:
		f.lateness.Add(r.At.Sub(f.due(r.Instance)))
	case ready:
		f.ready++
		f.readiness.Add(r.At.Sub(f.due(r.Instance)))
	case leads:
		if _, led := f.ledAt[f.service(r.Instance)]; led {
			f.faults["a service had two leaders"]++
		}
		f.ledAt[f.service(r.Instance)] = r.At
	case lost:
		f.lost++
	case retried:
		f.retries[r.Error]++
	case broken:
		f.faults[r.Error]++
	}
}

// live keeps the background load up until the given time, and then counts the fleet's keys.
func (f *fleet) live(ctx context.Context, client *clientv3.Client, until time.Time) error {
	load, stop := context.WithDeadline(ctx, until)
	defer stop()
	f.background(load, client)
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	count, err := client.Get(ctx, f.statusPrefix(), clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return fmt.Errorf("count the fleet's keys: %w", err)
	}
	f.registered = int(count.Count)
	return nil
}

// kill cuts the fleet's power: nothing is revoked or resigned.
func (f *fleet) kill() {
	for _, cmd := range f.workers {
		_ = cmd.Process.Kill() // It fails only if the process has already exited.
	}
	f.readers.Wait()
}

// summary is given the time at which the last of the previous fleet's sessions could expire.
func (f *fleet) summary(expired time.Time) string {
	var text strings.Builder
	row := func(name, format string, values ...any) {
		fmt.Fprintf(&text, "  %-15s %s\n", name, fmt.Sprintf(format, values...))
	}
	row("Ready", "%d of %d; %s", f.ready, f.Instances, &f.readiness)
	if len(f.ledAt) == f.services() {
		legal := slices.MaxFunc([]time.Time{expired, f.due(f.services() - 1)}, time.Time.Compare)
		led := slices.MaxFunc(slices.Collect(maps.Values(f.ledAt)), time.Time.Compare)
		row("Leadership lag", "%.0f ms", timing.Millis(led.Sub(legal)))
	}
	row("Sessions lost", "%d; %d instances registered at the end", f.lost, f.registered)
	row("Put", "%s", &f.puts)
	row("Generator lag", "%s", &f.lateness)
	var used time.Duration
	for _, cmd := range f.workers {
		used += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	row("Clients' CPU", "%.0f s", used.Seconds())
	for message, count := range f.retries {
		row("Failed calls", "%d: %s", count, message)
	}
	return text.String()
}

func (f *fleet) verdict() error {
	var errs []error
	for _, tally := range []struct {
		count int
		what  string
	}{
		{f.Instances - f.ready, "instances never got ready"},
		{f.lost, "instances lost their session"},
		{f.Instances - f.registered, "instances had no keys at the end"},
		{f.services() - len(f.ledAt), "services had no leader"},
	} {
		if tally.count != 0 {
			errs = append(errs, fmt.Errorf("%d %s", tally.count, tally.what))
		}
	}
	for message, count := range f.faults {
		errs = append(errs, fmt.Errorf("%d times: %s", count, message))
	}
	return errors.Join(errs...)
}
