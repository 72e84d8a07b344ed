package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachKindOfWrongAnswerIsFound(t *testing.T) {
	history := [Ranges][]Put{{{"k", "a", 2}, {"k", "b", 3}}}
	sound := []Report{
		{Kind: "wrote", Value: "a", Revision: Unknown},
		{Kind: "wrote", Value: "b", Revision: 3, After: time.Second},
		{Kind: "wrote", Value: "c", Revision: NotApplied},
		{Kind: "showed", Revision: 2, ModRevisions: []int64{2}, Before: time.Minute, Age: time.Minute},
		{Kind: "saw", Revision: 2},
		{Kind: "held", Revision: 5, Before: 10, After: 30},
		{Kind: "held", Revision: 6, Before: 20, After: 25},
	}
	require.NoError(t, Check(sound, history))
	for flaw, report := range map[string]Report{
		"outcome is wrong":    {Kind: "wrote", Value: "a", Revision: NotApplied},
		"wrong keys":          {Kind: "showed", Revision: 3, ModRevisions: []int64{2}},
		"older than it says":  {Kind: "showed", Revision: 2, ModRevisions: []int64{2}, Before: time.Minute, Age: time.Minute, IsFresh: true},
		"skipped or repeated": {Kind: "saw", Revision: 2},
		"two holders":         {Kind: "held", Revision: 5, Before: 26, After: 27},
	} {
		require.ErrorContains(t, Check(append(slices.Clone(sound), report), history), flaw)
	}
	history[0] = append(history[0], Put{"k", "a", 4})
	require.ErrorContains(t, Check(sound, history), "applied twice")
}
