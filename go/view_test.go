package tidewater

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestASnapshotIsSortedWhileChangesGoOn(t *testing.T) {
	v := &View{set: &viewSet{client: &Client{}}}
	a, b, c := &mvccpb.KeyValue{Key: []byte("a")}, &mvccpb.KeyValue{Key: []byte("b")}, &mvccpb.KeyValue{Key: []byte("c")}
	v.replace([]*mvccpb.KeyValue{c, a}, 1)
	compare := byKey
	defer func() { byKey = compare }()
	byKey = func(x, y *mvccpb.KeyValue) int {
		require.True(t, v.set.mu.TryLock(), "the sort holds up the client's watches")
		defer v.set.mu.Unlock()
		v.apply([]*mvccpb.Event{{Kv: b}}, 2)
		return compare(x, y)
	}
	first := v.Snapshot()
	require.Equal(t, []*mvccpb.KeyValue{a, c}, first.KVs)
	require.EqualValues(t, 1, first.Revision)

	byKey = compare
	require.Equal(t, []*mvccpb.KeyValue{a, b, c}, v.Snapshot().KVs)
}
