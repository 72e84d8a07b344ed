package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"tidewater/tests/internal/timing"
)

// lead is how many times longer etcd took.
func (r row) lead() float64 { return float64(r.Etcd) / float64(r.Ours) }

// report prints every row, then a line for each shape, then the rows in which etcd was faster.
func report(to io.Writer, picked []shape, rows []row) {
	fmt.Fprintln(to, "| Shape | Via | Call | ms | etcd's ms | etcd / ours | Growth | etcd's growth | Scenario's CPU ms | etcd's |")
	fmt.Fprintln(to, "|---|---|---|---|---|---|---|---|---|---|")
	for _, s := range picked {
		for _, r := range of(s, rows) {
			growth := " |"
			if i := slices.IndexFunc(rows, func(b row) bool { return b.Shape == s.basis && b.Via == r.Via && b.Call == r.Call }); i >= 0 {
				growth = fmt.Sprintf("%.1f | %.1f", float64(r.Ours)/float64(rows[i].Ours), float64(r.Etcd)/float64(rows[i].Etcd))
			}
			fmt.Fprintf(to, "| %s | %s | %s | %.3f | %.3f | %.2f | %s | %.3f | %.3f |\n",
				r.Shape, r.Via, r.Call, timing.Millis(r.Ours), timing.Millis(r.Etcd), r.lead(), growth,
				timing.Millis(r.CPU[0]), timing.Millis(r.CPU[1]))
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.lead(), b.lead()) })
	fmt.Fprintln(to, "\n| Shape | Rows | Slower than etcd | Least etcd / ours | Median |\n|---|---|---|---|---|")
	for _, s := range picked {
		if own := of(s, rows); len(own) > 0 {
			fmt.Fprintf(to, "| %s | %d | %d | %.2f | %.1f |\n", s.name, len(own), len(slower(own)), own[0].lead(), own[len(own)/2].lead())
		}
	}
	fmt.Fprintln(to, "\nSlower than etcd, worst first:")
	for _, r := range slower(rows) {
		fmt.Fprintf(to, "%s; %s; %s: %.2f ms against %.2f\n", r.Shape, r.Via, r.Call, timing.Millis(r.Ours), timing.Millis(r.Etcd))
	}
}

func of(s shape, rows []row) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.Shape != s.name })
}

func slower(rows []row) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.Ours <= r.Etcd })
}
