package check

import (
	"fmt"
	"slices"
	"sort"

	"tidewater/tests/internal/history"
)

// watchesAreComplete walks each watch along the log.
func watchesAreComplete(m *model, report reporter) {
	if slices.ContainsFunc(m.Log.Replies, func(reply history.Reply) bool { return reply.Compacted != 0 }) {
		report("the watch on all keys was told of a compaction that nobody asked for")
	}
	for _, watch := range m.Watches {
		if err := m.follow(watch); err != nil {
			report("watch %s on %q from revision %d: %v", watch.Name, watch.Key, watch.Start, err)
		}
	}
}

// cursor yields the events of the log that a watch is still owed.
type cursor struct {
	*history.Watch
	rest []history.KeyValue
}

// owed returns the next event at or below a revision, if there is one.
func (c *cursor) owed(through int64) (history.KeyValue, bool) {
	for ; len(c.rest) > 0 && c.rest[0].Mod <= through; c.rest = c.rest[1:] {
		if c.Wants(c.rest[0]) {
			return c.rest[0], true
		}
	}
	return history.KeyValue{}, false
}

func (m *model) follow(watch *history.Watch) error {
	events := m.events
	if watch.End == "" { // Thousands of watches on one key each must not all walk the whole log.
		events = m.versions[watch.Key]
	}
	first := sort.Search(len(events), func(i int) bool { return events[i].Mod >= watch.Start })
	c := &cursor{watch, events[first:]}
	covered := watch.Start - 1
	for _, reply := range watch.Replies {
		where := fmt.Sprintf("at %v on %q", reply.At, reply.Node)
		if reply.Compacted != 0 {
			asked := slices.ContainsFunc(m.compactions, func(op history.Op) bool {
				return op.At == reply.Compacted && op.Call <= reply.At
			})
			if !asked || reply.Compacted <= covered+1 {
				return fmt.Errorf("%s, having all up to %d, it was falsely told that history starts at %d", where, covered, reply.Compacted)
			}
			return nil
		}
		for _, event := range reply.Events {
			if want, _ := c.owed(never); want != event.KeyValue {
				return fmt.Errorf("%s it got %+v, but %+v was next", where, event.KeyValue, want)
			}
			if err := m.checkPrevious(watch, event, reply.At); err != nil {
				return fmt.Errorf("%s %w", where, err)
			}
			c.rest = c.rest[1:]
			covered = event.Mod
		}
		// A client resumes after the last revision that a reply touched, so a reply that splits
		// a revision, or a progress notice that overtakes an event, makes a gap.
		covered = max(covered, reply.Progress)
		if missed, any := c.owed(covered); any {
			return fmt.Errorf("%s it was told that it had all up to %d, but lacks %+v", where, covered, missed)
		}
	}
	if missed, any := c.owed(watch.Owed); any {
		return fmt.Errorf("it went quiet and never got %+v", missed)
	}
	return nil
}

func (m *model) checkPrevious(watch *history.Watch, event history.Event, at history.Time) error {
	if !watch.PrevKV {
		return nil
	}
	want, existed := m.get(event.Key, event.Mod-1)
	if !existed && !m.ours(event.Key) { // It may date from before the log.
		return nil
	}
	if event.Prev == nil && (!existed || event.Mod <= m.compactedBy(at)) || event.Prev != nil && *event.Prev == want {
		return nil
	}
	return fmt.Errorf("the version before %+v was given as %+v, but was %+v", event.KeyValue, event.Prev, want)
}
