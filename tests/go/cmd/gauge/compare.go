package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/timing"
)

const (
	// A lane has cores for each of the two nodes. Its callers use those of the one that is idle.
	laneCores = 2 * nodeCores
	// The servers take turns, and a figure is the median of their turns' means.
	turns    = 5
	turnTime = 30 * time.Millisecond
	// A scenario that has run for this long gets no more turns.
	scenarioTime = 1500 * time.Millisecond
)

// A scenario is a few calls, which each caller repeats for the length of a turn.
type scenario struct {
	name  string
	scope scope
	run   func(*caller)
}

type scope int

const (
	everywhere  scope = iota
	alone             // Only with one caller.
	aloneByGRPC       // The gateway lacks the call.
	once              // Only with one caller, and not repeated.
	usually           // Only with the usual data, and ten times as many keys.
)

func (s scope) covers(on shape, via string) bool {
	switch s {
	case everywhere:
		return true
	case usually:
		return on.name == shapes[0].name || on.keys > shapes[0].keys
	default:
		return on.callers == 1 && (s != aloneByGRPC || via == viaGRPC)
	}
}

// A row is one call's time on each server.
type row struct {
	Shape, Via, Call string
	Ours, Etcd       time.Duration
	// CPU is what each server spent on one run of the call's whole scenario.
	CPU [2]time.Duration
}

// compare runs each shape in a process and on cores of its own, as many at once as there is room for.
func compare(chosen *regexp.Regexp) error {
	matches, err := regexp.Compile(*shapeNames)
	if err != nil {
		return err
	}
	picked := slices.DeleteFunc(slices.Clone(shapes), func(s shape) bool { return !matches.MatchString(s.name) })
	if *etcd == "" || len(picked) == 0 {
		return errors.New("give -etcd, and -shapes that match at least one")
	}
	if *lane {
		rows, err := compareOn(picked[0], chosen)
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(rows))
	}
	room := (runtime.NumCPU() - *firstCore) / laneCores
	if room < 1 {
		return fmt.Errorf("the comparison needs %d cores, from -first-core up", laneCores)
	}
	var lanes sync.WaitGroup
	rows, errs := make([][]row, len(picked)), make([]error, len(picked))
	for i, s := range picked {
		// They start in waves, so that they fill and read together before any needs the disk to itself.
		if i%room == 0 {
			lanes.Wait()
		}
		first := *firstCore + i%room*laneCores
		lanes.Go(func() {
			own := []string{"-lane", "-shapes=^" + s.name + "$", fmt.Sprint("-first-core=", first)}
			words := cluster.Pinned(first, laneCores, slices.Concat(os.Args, own)...)
			cmd := exec.Command(words[0], words[1:]...)
			cmd.Stderr = os.Stderr
			output, err := cmd.Output()
			if err = errors.Join(err, json.Unmarshal(output, &rows[i])); err != nil {
				errs[i] = fmt.Errorf("%s: %w", s.name, err)
			}
		})
	}
	lanes.Wait()
	report(os.Stdout, picked, slices.Concat(rows...))
	return errors.Join(errs...)
}

// compareOn times writes only while the other lanes rest: they share a disk, on which a sync waits for
// everyone's data. The lanes take turns by locking the one file that they all know, this program.
func compareOn(on shape, chosen *regexp.Regexp) (rows []row, failures error) {
	disk, err := os.Open("/proc/self/exe")
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	if err := unix.Flock(int(disk.Fd()), unix.LOCK_SH); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "gauge-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var stores [2]*store
	for i, binary := range []string{*server, *etcd} {
		c, err := startNode(binary, filepath.Join(dir, fmt.Sprint(i)), *firstCore+i*nodeCores)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		if stores[i], err = newStore(on, c); err != nil {
			return nil, fmt.Errorf("fill %s: %w", binary, err)
		}
	}
	for i, s := range slices.Concat(reads, writes, operations) {
		if i == len(reads) {
			if err := unix.Flock(int(disk.Fd()), unix.LOCK_EX); err != nil {
				return rows, err
			}
			unix.Sync()
		}
		for _, via := range []string{viaGRPC, viaJSON} {
			if chosen.MatchString(s.name) && s.scope.covers(on, via) {
				measured, err := s.alternate(stores, via)
				rows, failures = append(rows, measured...), errors.Join(failures, err)
			}
		}
	}
	return rows, failures
}

// alternate gives the two servers their turns. A call that etcd does not finish counts as ending at the limit.
func (s scenario) alternate(stores [2]*store, via string) (rows []row, _ error) {
	var labels []string
	means := map[string]*[2]timing.Samples{}
	var cpu [2]timing.Samples
	started := time.Now()
	for turn := 0; turn == 0 || s.scope != once && turn < turns && time.Since(started) < scenarioTime; turn++ {
		for side, store := range stores {
			before := timing.CPUTime(store.node.PID())
			waits, runs, err := s.takeTurn(store, via)
			cpu[side].Add((timing.CPUTime(store.node.PID()) - before) / time.Duration(runs))
			if side == 1 && errors.Is(err, context.DeadlineExceeded) {
				log.Printf("%s: etcd did not finish %q by %s in %s", store.name, s.name, via, *limit)
			} else if err != nil {
				return nil, fmt.Errorf("%s: %q by %s on %s: %w", store.name, s.name, via, []string{*server, *etcd}[side], err)
			}
			total, count := map[string]time.Duration{}, map[string]time.Duration{}
			for _, w := range waits {
				if means[w.label] == nil {
					labels, means[w.label] = append(labels, w.label), new([2]timing.Samples)
				}
				total[w.label] += w.took
				count[w.label]++
			}
			for label := range total {
				means[label][side].Add(total[label] / count[label])
			}
		}
	}
	for _, label := range labels {
		rows = append(rows, row{
			Shape: stores[0].name, Via: via, Call: label, Ours: means[label][0].Percentile(50), Etcd: means[label][1].Percentile(50),
			CPU: [2]time.Duration{cpu[0].Percentile(50), cpu[1].Percentile(50)},
		})
	}
	return rows, nil
}

func (s scenario) takeTurn(on *store, via string) (waits []wait, runs int64, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	defer cancel()
	var callers errgroup.Group
	started := time.Now()
	for _, c := range on.clients {
		c.ctx, c.via, c.waits, c.err = ctx, via, nil, nil
		callers.Go(func() error {
			for first := true; first || c.err == nil && s.scope != once && time.Since(started) < turnTime; first = false {
				s.run(c)
				atomic.AddInt64(&runs, 1)
			}
			return c.err
		})
	}
	err := callers.Wait()
	for _, c := range on.clients {
		waits = append(waits, c.waits...)
	}
	// The server may see the deadline pass before the context does.
	if deadline, _ := ctx.Deadline(); err != nil && time.Now().After(deadline) {
		err = errors.Join(err, context.DeadlineExceeded)
	}
	return waits, runs, err
}
