package check

import (
	"cmp"

	"tidewater/tests/internal/history"
)

// oneClusterHasOneLeaderInATerm compares what the nodes say of their cluster. A second founding or
// a second leader shows here even if it never commits a write.
func oneClusterHasOneLeaderInATerm(m *model, report reporter) {
	var first *history.Op
	leaders := map[uint64]history.Op{}
	for _, op := range m.Ops {
		if op.View == nil {
			continue
		}
		if first = cmp.Or(first, &op); first.View.Cluster != op.View.Cluster {
			report("there are two clusters: %v and %v", *first, op)
		}
		if op.View.Leader == 0 {
			continue
		}
		if other, known := leaders[op.View.Term]; known && other.View.Leader != op.View.Leader {
			report("one term has two leaders: %v and %v", other, op)
		}
		leaders[op.View.Term] = op
	}
}

// nodesNeverGoBack checks that even a read that may be stale is no older than what its node has
// already answered. It needs no list of faults, so it also holds for those that come from outside.
func nodesNeverGoBack(m *model, report reporter) {
	answers := map[string][]history.Op{}
	for _, op := range m.Ops {
		if op.Node != "" && op.Outcome == history.OK && op.Revision != 0 {
			answers[op.Node] = append(answers[op.Node], op)
		}
	}
	for _, ops := range answers {
		var sightings []sighting
		for _, op := range ops {
			sightings = append(sightings, sighting{op.Return, op.Revision})
		}
		answered := newFloor(sightings)
		for _, op := range ops {
			if known := answered.before(op.Call); op.Revision < known {
				report("the node had answered at revision %d before %v", known, op)
			}
		}
	}
}
