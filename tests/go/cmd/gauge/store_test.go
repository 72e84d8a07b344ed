package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestAWrongAnswerCannotPassForAFastOne(t *testing.T) {
	s := &store{shape: shapes[0], versions: [][]write{{{revision: 2, serial: 0}, {revision: 5, serial: 1}}}}
	s.names = [][]byte{s.key(dataPrefix, 0)}
	record := func(serial int, modified, version int64) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: s.names[0], Value: s.value(serial), CreateRevision: 2, ModRevision: modified, Version: version}
	}
	check := func(revision int64, records ...*mvccpb.KeyValue) error {
		c := &caller{store: s}
		c.checkRecords(records, 0, 1, revision, false)
		return c.err
	}
	require.NoError(t, check(0, record(1, 5, 2)))
	require.NoError(t, check(4, record(0, 2, 1)))
	require.Error(t, check(0, record(0, 2, 1)), "a stale record")
	require.Error(t, check(4, record(1, 5, 2)), "the present, for an old revision")
	require.Error(t, check(0, record(0, 5, 2)), "another value")
	require.Error(t, check(0), "a short answer")
}
