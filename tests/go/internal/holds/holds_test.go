package holds

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sound has all that is allowed: a full semaphore of two whose holders learn of their turns out of
// order, readers together, and partitions that share a token or move.
const sound = `a permit 0 1 12 0, a permit 0 1 20 105, b permit 0 2 10 100, b permit 0 2 40 110, c permit 0 3 21 106,
a reader 0 4 10 100, a reader 0 4 20 104, b reader 0 5 15 102, c writer 0 7 30 110, c writer 0 7 40 120, a reader 0 9 50 130,
a partition 0 6 10 100, a partition 0 6 20 110, a partition 1 6 10 0, a partition 1 6 90 0, b partition 0 8 30 120`

func judge(t *testing.T, reports string) error {
	var record Record
	for report := range strings.SplitSeq(reports, ",") {
		who, line, _ := strings.Cut(strings.TrimSpace(report), " ")
		require.NoError(t, record.Add(who, line))
	}
	return Check(record.Holds(), 2)
}

func TestASoundRecordPasses(t *testing.T) { require.NoError(t, judge(t, sound)) }

func TestPlantedViolationsAreCaught(t *testing.T) {
	for name, planted := range map[string]struct {
		report string
		want   error
	}{
		"a third permit":                      {"x permit 0 9 15 0", ErrOverLimit},
		"a third permit's write":              {"x permit 0 9 99 101, a permit 0 1 13 99", ErrOverLimit},
		"a permit passed over by two":         {"x permit 0 0 99 0", ErrTokenOrder},
		"a permit's token used twice":         {"x permit 0 3 99 0", ErrTokenOrder},
		"a reader beside the writer":          {"x reader 0 8 35 0", ErrBesideWriter},
		"a writer beside a reader":            {"x writer 0 6 18 0", ErrBesideWriter},
		"two writers":                         {"x writer 0 8 35 0", ErrBesideWriter},
		"a reader's write after the writer's": {"b reader 0 5 16 115", ErrBesideWriter},
		"a reader that overtook the writer":   {"x reader 0 8 25 0", ErrTokenOrder},
		"an owner that goes on":               {"a partition 0 6 31 0", ErrTwoOwners},
		"an owner's late write":               {"a partition 0 6 21 121", ErrTwoOwners},
		"an owner with a lower token":         {"x partition 0 7 99 0", ErrTokenOrder},
		"an owner with the same token":        {"x partition 0 8 99 0", ErrTokenOrder},
	} {
		t.Run(name, func(t *testing.T) {
			err := judge(t, sound+","+planted.report)
			require.ErrorIs(t, err, planted.want)
			for _, other := range slices.DeleteFunc([]error{ErrOverLimit, ErrBesideWriter, ErrTwoOwners}, func(e error) bool { return e == planted.want }) {
				require.NotErrorIs(t, err, other)
			}
		})
	}
}

func TestALineThatIsNoReportIsRefused(t *testing.T) {
	for _, line := range []string{"", "permit 0 1 2", "permit 0 1 2 3 4", "lock 0 1 2 3"} {
		require.Error(t, new(Record).Add("a", line))
	}
}
