// Package clusters compares five-node clusters of Tidewater, etcd and ZooKeeper, each through its
// usual Go client. Every workload checks its answers.
// docs/internals/testing.md says how the stores differ.
package clusters

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"tidewater/tests/internal/timing"
)

// Placement says where a store's nodes run.
type Placement struct {
	// Dir receives their data and logs.
	Dir string
	// Cores, if not zero, pins each node to that many cores of its own, from FirstCore up.
	Cores, FirstCore int
}

// A Contender is one column of the table.
type Contender struct {
	Name string
	Store
}

// Plan says what is measured.
type Plan struct {
	// Only picks workloads by name. The fleet's is "starts".
	Only *regexp.Regexp
	// Rounds is how often each workload is measured on each store, for Turn each time.
	Rounds int
	Turn   time.Duration
	// WarmUp is how long each loop first runs unmeasured. Unless it is zero, so does one whole fleet.
	WarmUp    time.Duration
	Instances int
	Ramp      time.Duration
	// Limit is how long a workload may overrun before it is given up.
	Limit time.Duration
}

type figure struct {
	name  string
	value float64
}

type workload struct {
	name             string
	warmUp, duration time.Duration
	measure          func(ctx context.Context, store Store, duration time.Duration, round int) ([]figure, error)
}

func (p Plan) workloads() (all []workload) {
	for _, l := range loops {
		all = append(all, workload{l.name, p.WarmUp, p.Turn, func(ctx context.Context, store Store, turn time.Duration, _ int) ([]figure, error) {
			return l.measure(ctx, store, turn)
		}})
	}
	all = append(all, workload{"starts", p.Ramp, p.Ramp, func(ctx context.Context, store Store, ramp time.Duration, round int) ([]figure, error) {
		return measureFleet(ctx, store, p.Instances, ramp, uint64(round))
	}})
	return slices.DeleteFunc(all, func(w workload) bool { return !p.Only.MatchString(w.name) })
}

// Compare prints a table of medians and ranges. A store that fails a workload gets no figure for it.
func (p Plan) Compare(out io.Writer, contenders []Contender) (failures error) {
	fmt.Fprint(out, "| |")
	for _, contender := range contenders {
		fmt.Fprintf(out, " %s |", contender.Name)
	}
	fmt.Fprintf(out, "\n|%s\n", strings.Repeat("---|", len(contenders)+1))
	for _, w := range p.workloads() {
		failures = errors.Join(failures, p.alternate(out, w, contenders))
	}
	return failures
}

// alternate gives the stores their turns at one workload, and prints its rows.
func (p Plan) alternate(out io.Writer, w workload, contenders []Contender) error {
	take := func(store Store, duration time.Duration, round int) ([]figure, error) {
		runtime.GC() // One store's turn should not pay for the garbage of another's.
		ctx, cancel := context.WithTimeout(context.Background(), duration+p.Limit)
		defer cancel()
		return w.measure(ctx, store, duration, round)
	}
	for _, contender := range contenders {
		if p.WarmUp > 0 {
			_, _ = take(contender, w.warmUp, 0) // A cold JVM may be too slow to finish.
		}
	}
	var rows []string
	cells, errs := map[string][][]float64{}, make([]error, len(contenders))
	for round := 1; round <= p.Rounds; round++ {
		for column, contender := range contenders {
			if errs[column] != nil {
				continue
			}
			figures, err := take(contender, w.duration, round)
			if err != nil {
				errs[column] = fmt.Errorf("%s, %s: %w", contender.Name, w.name, err)
			}
			for _, f := range figures {
				if cells[f.name] == nil {
					rows, cells[f.name] = append(rows, f.name), make([][]float64, len(contenders))
				}
				cells[f.name][column] = append(cells[f.name][column], f.value)
			}
		}
	}
	for _, row := range rows {
		fmt.Fprintf(out, "| %s |", row)
		for column, values := range cells[row] {
			if slices.Sort(values); errs[column] != nil {
				fmt.Fprint(out, " failed |")
			} else {
				fmt.Fprintf(out, " %.0f (%.0f–%.0f) |", values[len(values)/2], values[0], values[len(values)-1])
			}
		}
		fmt.Fprintln(out)
	}
	return errors.Join(errs...)
}

// newRoot returns a path that no earlier run has used.
func newRoot() string { return fmt.Sprintf("/%012x", rand.Int64N(1<<48)) }

func cpuTime(store Store) (total time.Duration) {
	for _, pid := range store.PIDs() {
		total += timing.CPUTime(pid)
	}
	return total
}
