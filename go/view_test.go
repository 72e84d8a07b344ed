package tidewater

import (
	"math/rand/v2"
	"slices"
	"sync"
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

func TestEverySnapshotKeepsTheKeysOfItsRevision(t *testing.T) {
	v := &View{set: &viewSet{client: &Client{}}}
	v.replace(nil, 0)
	random := rand.New(rand.NewPCG(1, 2))
	var model [40]*mvccpb.KeyValue
	wanted := make([][]*mvccpb.KeyValue, 3000)
	snapshots := make([]Snapshot, len(wanted))
	var readers sync.WaitGroup
	for revision := int64(1); revision < int64(len(wanted)); revision++ {
		var events []*mvccpb.Event
		for range 1 + random.IntN(1+random.IntN(30)) {
			key := random.IntN(len(model))
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte{byte(key)}, ModRevision: revision}}
			if model[key] = event.Kv; random.IntN(3) == 0 {
				event.Type, model[key] = mvccpb.Event_DELETE, nil
			}
			events = append(events, event)
		}
		for _, kv := range model {
			if kv != nil {
				wanted[revision] = append(wanted[revision], kv)
			}
		}
		v.set.mu.Lock()
		if random.IntN(50) == 0 {
			v.replace(wanted[revision], revision)
		} else {
			v.apply(events, revision)
		}
		v.set.mu.Unlock()
		readers.Go(func() { snapshots[revision] = v.Snapshot() })
		if random.IntN(2) == 0 {
			readers.Wait()
		}
	}
	readers.Wait()
	for _, snapshot := range snapshots {
		require.True(t, slices.Equal(wanted[snapshot.Revision], snapshot.KVs), "at revision %d", snapshot.Revision)
	}
}

func TestOneChangeDoesNotSortTheViewAgain(t *testing.T) {
	v := &View{set: &viewSet{client: &Client{}}}
	var kvs []*mvccpb.KeyValue
	for key := range byte(255) {
		kvs = append(kvs, &mvccpb.KeyValue{Key: []byte{key}})
	}
	v.replace(kvs[1:], 1)
	v.Snapshot()
	compare, comparisons := byKey, 0
	defer func() { byKey = compare }()
	byKey = func(x, y *mvccpb.KeyValue) int {
		comparisons++
		return compare(x, y)
	}
	v.apply([]*mvccpb.Event{{Kv: kvs[0]}}, 2)
	require.Equal(t, kvs, v.Snapshot().KVs)
	require.Less(t, comparisons, 20)
}
