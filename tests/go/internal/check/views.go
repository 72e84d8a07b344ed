package check

import (
	"slices"

	"tidewater/tests/internal/history"
)

// viewsAreAsFreshAsTheySay checks that a view showed its range at its revision, and lacked no
// change that any client had seen by the time that its age vouches for.
func viewsAreAsFreshAsTheySay(m *model, report reporter) {
	for _, op := range m.Ops {
		if op.Kind != history.Look {
			continue
		}
		for _, revision := range []int64{op.Revision, max(op.Revision, m.floor.before(op.Call))} {
			if want := m.list(op.Range, revision); !slices.Equal(op.KVs, want) {
				got, want := firstDifference(op.KVs, want)
				report("%v showed %+v where revision %d has %+v", op, got, revision, want)
				break
			}
		}
	}
}
