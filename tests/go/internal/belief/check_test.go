package belief

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sound has a holder a, which is paused during a step while b succeeds it.
func sound(t *testing.T, more ...string) *Record {
	r := &Record{
		Truths:  []Truth{{10 * time.Second, 11 * time.Second, Facts{Leader: "2", "b": "b"}}},
		Acts:    []Act{{"b", 2, 10 * time.Second, 11 * time.Second}},
		Writes:  []Write{{"b", 2, 20, 10 * time.Second}},
		Resumed: []Resumption{{"a", 12 * time.Second}},
	}
	for _, line := range append([]string{
		`{"Acted": {"token": 1, "began": {"secs": 1}, "ended": {"secs": 13}}}`,
		`{"Wrote": {"token": 1, "sent": {"secs": 13}, "revision": null}}`,
		`{"Showed": {"scope": "Instances", "at": {"secs": 1}, "facts": {}}}`,
		`{"Showed": {"scope": {"Instance": "a"}, "at": {"secs": 1}, "facts": {"a": "a"}}}`,
		`{"Showed": {"scope": "Leader", "at": {"secs": 1}, "facts": {"(leader)": "1"}}}`,
		`{"Showed": {"scope": "Leader", "at": {"secs": 15}, "facts": {"(leader)": "1"}}}`,
		`{"Showed": {"scope": "Leader", "at": {"secs": 20}, "facts": null}}`,
	}, more...) {
		require.NoError(t, r.Add("a", []byte(line)))
	}
	return r
}

func TestEachKindOfWrongBeliefIsFound(t *testing.T) {
	summary, err := sound(t).Check()
	require.NoError(t, err)
	require.Equal(t, Summary{Grants: 2, Overlaps: 1, FencedWrites: 1, FreshShowings: 4, StaleShowings: 1}, summary)
	for _, wrong := range [][2]string{
		{"worked after", `{"Acted": {"token": 1, "began": {"secs": 13}, "ended": {"secs": 14}}}`},
		{"wrote after", `{"Wrote": {"token": 1, "sent": {"secs": 13}, "revision": 19}}`},
		{"reused", `{"Wrote": {"token": 1, "sent": {"secs": 1}, "revision": 20}}`},
		{"tokens fell", `{"Wrote": {"token": 1, "sent": {"secs": 1}, "revision": 21}}`},
		{"(leader) wrong", `{"Showed": {"scope": "Leader", "at": {"secs": 15, "nanos": 1}, "facts": {"(leader)": "1"}}}`},
		{"b wrong", `{"Showed": {"scope": "Instances", "at": {"secs": 16}, "facts": {}}}`},
		{"a wrong", `{"Showed": {"scope": {"Instance": "a"}, "at": {"secs": 16}, "facts": {"a": "a"}}}`},
	} {
		_, err := sound(t, wrong[1]).Check()
		require.ErrorContains(t, err, wrong[0])
	}
	unpaused := sound(t)
	unpaused.Resumed[0].Who = "b"
	_, err = unpaused.Check()
	require.ErrorContains(t, err, "worked after")
	_, err = new(Record).Check()
	require.ErrorContains(t, err, "no effect")
}

func TestMalformedBeliefsAreRefused(t *testing.T) {
	for _, line := range []string{
		`{"Showed": {"scope": "Other", "at": {"secs": 1}}}`,
		`{"Showed": {"scope": "Leader"}}`,
		`{"Acted": {"token": 1, "began": {"secs": 1}}}`,
		`{"Acted": {"began": {"secs": 1}, "ended": {"secs": 2}}}`,
		`{"Wrote": {"token": 1, "revision": 2}}`,
	} {
		require.Error(t, new(Record).Add("a", []byte(line)), line)
	}
}
