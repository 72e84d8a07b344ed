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
	marks := []history.Time{from, until}
	for _, op := range ops {
		if op.Wrote() && op.Return > from && op.Return < until {
			marks = append(marks, op.Return)
		}
	}
	slices.Sort(marks)
	var longest history.Time
	for i := 1; i < len(marks); i++ {
		longest = max(longest, marks[i]-marks[i-1])
	}
	return longest
}
