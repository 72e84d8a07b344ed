package attach

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/wire"
)

// encoded has each number as a varint, and each string as it is.
func encoded(parts ...any) (bytes []byte) {
	for _, part := range parts {
		if text, isText := part.(string); isText {
			bytes = append(bytes, text...)
		} else {
			bytes = binary.AppendUvarint(bytes, uint64(part.(int)))
		}
	}
	return bytes
}

func newTable() *table {
	return &table{base: &mvccpb.KeyValue{Key: []byte("/s/a"), Value: []byte("port=80;up"), ModRevision: 100, Lease: 7}}
}

var (
	// The key copies 3 bytes. The value copies 5, replaces 2, copies 3, and jumps back for 4.
	whole = encoded(4*2+wholeKey, 0, 2*3, 1, "b", 0, 2*5, 4, 3, 1, 0, 2*5, 2, "99", 2*3, 0, 2*4+1, 0, 0, 0)
	known = encoded(4*0+knownKey, 4, "/s/c", 0, 3)
)

func TestEntriesAreReadAgainstTheBase(t *testing.T) {
	table, scratch := newTable(), []byte(nil)
	first, err := table.apply(slices.Concat(whole, known), &scratch)
	require.NoError(t, err)
	want := &mvccpb.KeyValue{Key: []byte("/s/b"), Value: []byte("port=99;upport"), ModRevision: 105, CreateRevision: 101, Version: 3, Lease: 6}
	require.True(t, proto.Equal(want, first.Put[0]), first.Put)
	require.True(t, proto.Equal(&mvccpb.KeyValue{Key: []byte("/s/c"), ModRevision: 98}, first.Known[0]), first.Known)
	require.Empty(t, first.Removed)

	second, err := table.apply(slices.Concat(encoded(4*0+emptySlot, 4*1+emptySlot), whole), &scratch)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(first.Known, first.Put), second.Removed)
	require.Len(t, second.Put, 1)
}

func TestMalformedEntriesAreRefused(t *testing.T) {
	cases := map[string][]byte{
		"a slot past the last": encoded(4 * mostSlots),
		"an unknown kind":      encoded(3),
		"a copy past the base": encoded(knownKey, 0, 2*5, 0, 0, 0),
		"a jump past the base": encoded(knownKey, 0, 2*1+1, -1, 0, 0, 0),
		"an endless text":      slices.Concat(encoded(knownKey), slices.Repeat(encoded(0, 2*4+1, 0), mostTextBytes/4+1), encoded(0, 0, 0)),
	}
	for name, entries := range cases {
		_, err := newTable().apply(entries, new([]byte))
		require.ErrorIs(t, err, errBadEntries, name)
	}
	for length := 1; length < len(whole); length++ {
		_, err := newTable().apply(whole[:length], new([]byte))
		require.ErrorIs(t, err, errBadEntries, length)
	}
}

// Whatever a node sends, each key that is removed has been given before, once.
func FuzzResponse(f *testing.F) {
	f.Add([]byte(wire.Message{}.WithBytes(5, wire.Message{}.WithNumber(1, 1).WithBytes(3, slices.Concat(whole, known, whole)))))
	f.Fuzz(func(t *testing.T, bytes []byte) {
		var reply response
		if wire.Message(bytes).Each(reply.set) != nil {
			return
		}
		table, given := newTable(), map[*mvccpb.KeyValue]bool{}
		for _, u := range reply.updates {
			change, err := table.apply(u.entries, new([]byte))
			if err != nil {
				return
			}
			for _, kv := range slices.Concat(change.Put, change.Known) {
				given[kv] = true
			}
			for _, kv := range change.Removed {
				require.True(t, given[kv])
				delete(given, kv)
			}
		}
	})
}
