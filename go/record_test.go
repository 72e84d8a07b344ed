package tidewater

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordCases struct {
	// Good has a stored value, its endpoint, and the record as it is written.
	Good [][3]any
	Bad  []string
}

func loadRecordCases(t testing.TB) (cases recordCases) {
	text, err := os.ReadFile("testdata/records.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &cases))
	return cases
}

func TestValuesAreReadAsTheRustClientReadsThem(t *testing.T) {
	cases := loadRecordCases(t)
	for _, good := range cases.Good {
		record, err := ParseRecord([]byte(good[0].(string)))
		require.NoError(t, err, good[0])
		require.Equal(t, good[1], record.Endpoint())
		var written any
		require.NoError(t, json.Unmarshal([]byte(record.encode()), &written))
		require.Equal(t, good[2], written)
	}
	for _, bad := range cases.Bad {
		_, err := ParseRecord([]byte(bad))
		require.ErrorIs(t, err, ErrInvalid, bad)
	}
}

func FuzzParseRecord(f *testing.F) {
	for _, good := range loadRecordCases(f).Good {
		f.Add([]byte(good[0].(string)))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		record, err := ParseRecord(value)
		if err != nil {
			return
		}
		again, err := ParseRecord([]byte(record.encode()))
		require.NoError(t, err)
		require.Equal(t, record.encode(), again.encode())
		bare, err := ParseRecord([]byte(record.Endpoint()))
		require.NoError(t, err)
		require.Equal(t, record.Endpoint(), bare.Endpoint())
	})
}
