package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/tests/internal/timing"
)

const window = 2 * time.Second

// judge merges the shares of each fleet, prints the figures, and returns every check that failed.
func judge(out io.Writer, shares []*record, allowElection bool) error {
	if len(shares) == 0 {
		return errors.New("there are no records")
	}
	var fleets []*record
	slices.SortFunc(shares, func(a, b *record) int { return a.Plan.Start.Compare(b.Plan.Start) })
	for _, share := range shares {
		if len(fleets) == 0 || !fleets[len(fleets)-1].Plan.Start.Equal(share.Plan.Start) {
			fleets = append(fleets, newRecord(share.Plan))
		}
		if err := fleets[len(fleets)-1].merge(share); err != nil {
			return err
		}
	}
	var errs []error
	for _, fleet := range fleets {
		fleet.print(out)
		for _, failure := range fleet.failures(allowElection) {
			errs = append(errs, fmt.Errorf("%s: %s", fleet.title(), failure))
		}
	}
	if len(errs) == 0 {
		fmt.Fprintln(out, "PASS")
	}
	return errors.Join(errs...)
}

func (r *record) title() string {
	if r.Plan.Blip.IsZero() {
		return "First fleet"
	}
	return "After the blip"
}

func (r *record) print(out io.Writer) {
	p := r.Plan
	row := func(name, format string, values ...any) {
		fmt.Fprintf(out, "  %-16s %s\n", name, fmt.Sprintf(format, values...))
	}
	client := "etcd's client"
	if p.Module {
		client = "the Go module"
	} else if p.DialOptions {
		client += " and the dial options"
	}
	fmt.Fprintf(out, "%s: %d instances of %s with %d endpoints each, from Unix time %.1f\n",
		r.title(), p.Instances, client, p.EndpointsEach, float64(p.Start.UnixMilli())/1000)
	row("Ready", "%d of %d; %s", len(r.Reached[ready]), p.Instances, r.sinceDue(ready))
	if p.Shares > 1 {
		row("Slowest share", "%s", r.slowestShare())
	}
	row("p99 for each 2 s", "%s ms", r.readyByWindow())
	if len(r.Reached[ready]) == p.Instances {
		row("All ready", "%.2f s after the start", latest(r.Reached[ready]).Seconds())
	}
	var serving []string
	for _, after := range slices.Sorted(maps.Values(r.Serving)) {
		serving = append(serving, fmt.Sprintf("%.2f", after.Seconds()))
	}
	row("Nodes serving", "%s s after the start", strings.Join(serving, ", "))
	if led := r.ledAt(); len(led) == p.services() {
		// Some instance renewed just before the blip, and its service must wait for it.
		legal := max(p.Blip.Add(p.session()).Sub(p.Start), p.due(p.services()-1))
		row("Leaders", "%.2f s after the start; lag %.2f s", latest(led).Seconds(), (latest(led) - legal).Seconds())
	}
	row("Calls timed out", "%d %v", total(r.Counts[timedOut]), r.Counts[timedOut])
	row("Sessions lost", "%d; %d instances registered at the end", len(r.Reached[lost]), r.Registered)
	previous, steps := began, []kind{granted, registered, watching, ready}
	if p.Module {
		steps = nil
	}
	for _, step := range steps {
		row("Step: "+string(step), "%s", r.since(step, func(instance int) time.Duration { return r.Reached[previous][instance] }))
		previous = step
	}
	row("Put", "%s; %d of %d failed", timing.Of(r.Puts...), r.FailedPuts, len(r.Puts))
	row("Global key", "%s", timing.Of(r.Heard...))
	row("Generator lag", "%s", r.sinceDue(began))
	row("Clients' CPU", "%.0f s", r.CPU.Seconds())
	for _, message := range slices.Sorted(maps.Keys(r.Counts[retried])) {
		row("Failed calls", "%d: %s", r.Counts[retried][message], message)
	}
}

func (r *record) sinceDue(step kind) *timing.Samples { return r.since(step, r.Plan.due) }

func (r *record) since(step kind, origin func(instance int) time.Duration) *timing.Samples {
	var samples timing.Samples
	for instance, after := range r.Reached[step] {
		samples.Add(after - origin(instance))
	}
	return &samples
}

// slowestShare sets one machine against the rest. The nodes treat all alike, so a share that stands
// out was starved, even if its timers were on time.
func (r *record) slowestShare() string {
	shares := make([]timing.Samples, r.Plan.Shares)
	for instance, after := range r.Reached[ready] {
		shares[instance%len(shares)].Add(after - r.Plan.due(instance))
	}
	tails := make([]time.Duration, len(shares))
	for i := range shares {
		tails[i] = shares[i].Percentile(99)
	}
	slowest, median := slices.Max(tails), slices.Sorted(slices.Values(tails))[(len(tails)-1)/2]
	return fmt.Sprintf("%d/%d, with a ready p99 of %.0f ms against the median share's %.0f",
		slices.Index(tails, slowest)+1, len(tails), timing.Millis(slowest), timing.Millis(median))
}

// readyByWindow groups the instances by when they were due.
func (r *record) readyByWindow() string {
	windows := make([]timing.Samples, r.Plan.due(r.Plan.Instances-1)/window+1)
	for instance, after := range r.Reached[ready] {
		due := r.Plan.due(instance)
		windows[due/window].Add(after - due)
	}
	var figures []string
	for i := range windows {
		figures = append(figures, fmt.Sprintf("%.0f", timing.Millis(windows[i].Percentile(99))))
	}
	return strings.Join(figures, " ")
}

// ledAt holds when each service first had a leader.
func (r *record) ledAt() map[int]time.Duration {
	led := map[int]time.Duration{}
	for instance, after := range r.Reached[leads] {
		if first, known := led[r.Plan.service(instance)]; !known || after < first {
			led[r.Plan.service(instance)] = after
		}
	}
	return led
}

func (r *record) failures(allowElection bool) []string {
	p, led := r.Plan, len(r.ledAt())
	distinct := len(slices.Compact(slices.Sorted(slices.Values(r.Shares))))
	tallies := map[string]int{
		"shares are missing":                    p.Shares - distinct,
		"shares were given twice":               len(r.Shares) - distinct,
		"instances never got ready":             p.Instances - len(r.Reached[ready]),
		"instances gave their session up":       len(r.Reached[lost]),
		"instances had no keys at the end":      p.Instances - r.Registered,
		"services had no leader":                p.services() - led,
		"instances led after another had begun": len(r.Reached[leads]) - led,
	}
	if !allowElection {
		tallies["elections were held"] = max(0, len(r.Terms)-1)
	}
	for message, count := range r.Counts[broken] {
		tallies["times: "+message] = count
	}
	var failures []string
	for _, what := range slices.Sorted(maps.Keys(tallies)) {
		if tallies[what] != 0 {
			failures = append(failures, fmt.Sprintf("%d %s", tallies[what], what))
		}
	}
	return failures
}

func latest(moments map[int]time.Duration) time.Duration {
	return slices.Max(slices.Collect(maps.Values(moments)))
}

func total(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
