package sharing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/internal/wire"
)

// Whatever fields come first, those that follow are read as they were written, and a cut is noticed.
func FuzzParseReply(f *testing.F) {
	f.Add([]byte{}, "jobs/17/1-0+a", int64(9))
	f.Add([]byte(wire.Message{}.WithBytes(99, []byte("a later version's field"))), "\xff", int64(1)<<62)
	f.Add([]byte{0x1a, 0x7f}, "", int64(-1))
	f.Fuzz(func(t *testing.T, before []byte, key string, token int64) {
		earlier, err := parseReply(before)
		if err != nil {
			return
		}
		partition := wire.Message{}.WithNumber(1, 17).WithBytes(2, []byte(key)).WithNumber(3, token).WithNumber(4, 1)
		whole := wire.Message(slices.Clone(before)).WithNumber(2, int64(Gone)).WithNumber(4, token).WithBytes(3, partition)
		reply, err := parseReply(whole)
		require.NoError(t, err)
		require.Equal(t, Gone, reply.Standing)
		require.Equal(t, token, reply.Digest)
		require.Equal(t, append(earlier.Partitions, Partition{17, key, token, true}), reply.Partitions)
		_, err = parseReply(whole[:len(whole)-1])
		require.Error(t, err)
	})
}
