package naming

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuardKeepsTheListOnlyWhileMostOfItHasVanished(t *testing.T) {
	var g guard
	for _, step := range []struct {
		second        int
		listed, shown string
		reviewAfter   time.Duration
	}{
		{0, "", "", 0},
		{1, "abcde", "abcde", 0},
		{2, "abcd", "abcd", 0},
		{3, "abc", "abc", 0},
		{4, "ab", "abcde", hold - 2*time.Second},
		{5, "", "abcde", 0},
		{500, "", "abcde", 0},
		{501, "abx", "abx", 0},
		{502, "x", "abx", hold},
		{562, "x", "x", 0},
	} {
		shown, reviewAfter := g.update(strings.Split(step.listed, ""), time.Unix(int64(step.second), 0))
		require.Equal(t, step.shown, strings.Join(shown, ""), "at %d s", step.second)
		require.Equal(t, step.reviewAfter, reviewAfter, "at %d s", step.second)
	}
}

func TestAHoldBeginsAgainWhenTheStoreReturns(t *testing.T) {
	var g guard
	g.update([]string{"a", "b", "c"}, time.Unix(0, 0))
	g.update(nil, time.Unix(1, 0))
	g.restart(time.Unix(500, 0))
	shown, reviewAfter := g.update([]string{"a"}, time.Unix(501, 0))
	require.Equal(t, []string{"a", "b", "c"}, shown)
	require.Equal(t, hold-time.Second, reviewAfter)
}
