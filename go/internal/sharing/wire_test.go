package sharing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Whatever fields come first, those that follow are read as they were written, and a cut is noticed.
func FuzzParseReply(f *testing.F) {
	f.Add([]byte{}, "jobs/17/1-0+a", int64(9))
	f.Add([]byte(message{}.withBytes(99, []byte("a later version's field"))), "\xff", int64(1)<<62)
	f.Add([]byte{0x1a, 0x7f}, "", int64(-1))
	f.Fuzz(func(t *testing.T, before []byte, key string, token int64) {
		earlier, err := parseReply(before)
		if err != nil {
			return
		}
		partition := message{}.withNumber(1, 17).withBytes(2, []byte(key)).withNumber(3, token).withNumber(4, 1)
		whole := message(slices.Clone(before)).withNumber(2, int64(Gone)).withNumber(4, token).withBytes(3, partition)
		reply, err := parseReply(whole)
		require.NoError(t, err)
		require.Equal(t, Gone, reply.Standing)
		require.Equal(t, token, reply.Digest)
		require.Equal(t, append(earlier.Partitions, Partition{17, key, token, true}), reply.Partitions)
		_, err = parseReply(whole[:len(whole)-1])
		require.Error(t, err)
	})
}
