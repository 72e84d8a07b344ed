package check

import (
	"fmt"
	"slices"

	"tidewater/tests/internal/history"
)

// SessionsSurvive checks the part of P8 that holds when load is the only trouble: no client lost
// a session that it meant to keep.
func SessionsSurvive(record *history.Record) []Violation {
	lost := slices.DeleteFunc(slices.Clone(record.Ops), func(op history.Op) bool { return op.Kind != history.Lose })
	if len(lost) == 0 {
		return nil
	}
	return []Violation{{"P8", fmt.Sprintf("%d live sessions were lost, the first: %v", len(lost), lost[0])}}
}

// LongestStall returns the longest stretch between two times in which no write was acknowledged.
func LongestStall(ops []history.Op, from, until history.Time) history.Time {
	var marks []history.Time
	for _, op := range ops {
		if op.Wrote() {
			marks = append(marks, op.Return)
		}
	}
	return longestGap(marks, from, until)
}

// LongestSilence returns the longest stretch between two times in which a watch got no event.
func LongestSilence(watch *history.Watch, from, until history.Time) history.Time {
	var marks []history.Time
	for _, reply := range watch.Replies {
		if len(reply.Events) > 0 {
			marks = append(marks, reply.At)
		}
	}
	return longestGap(marks, from, until)
}

// LongestDelay returns the longest time from a write's acknowledgement to its event on a watch.
func LongestDelay(ops []history.Op, watches []*history.Watch) history.Time {
	acknowledged := map[int64]history.Time{}
	for _, op := range ops {
		if op.Wrote() {
			acknowledged[op.Revision] = op.Return
		}
	}
	var longest history.Time
	for _, watch := range watches {
		for _, reply := range watch.Replies {
			for _, event := range reply.Events {
				if at, known := acknowledged[event.Mod]; known {
					longest = max(longest, reply.At-at)
				}
			}
		}
	}
	return longest
}

func longestGap(marks []history.Time, from, until history.Time) history.Time {
	var longest history.Time
	slices.Sort(marks)
	for _, mark := range marks {
		if mark > from && mark < until {
			longest, from = max(longest, mark-from), mark
		}
	}
	return max(longest, until-from)
}
