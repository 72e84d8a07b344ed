package module

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
	"tidewater/tidewatertest"
)

func startSharing(t *testing.T) *site {
	skipOnEtcd(t, "etcd has no sharing service")
	return start(t, 1)
}

func TestASemaphoreAdmitsItsLimitInOrder(t *testing.T) {
	s := startSharing(t)
	session := s.session(s.admin)
	held := []*tidewater.Grant{must(session.Acquire(s.ctx, "/pool", 2)), must(session.TryAcquire(s.ctx, "/pool", 2))}
	_, err := session.TryAcquire(s.ctx, "/pool", 2)
	require.ErrorIs(t, err, tidewater.ErrLocked)
	_, err = session.Acquire(s.ctx, "/pool", 3)
	require.ErrorContains(t, err, "limit=2")
	_, err = session.Acquire(s.ctx, "/pool", 0)
	require.ErrorIs(t, err, tidewater.ErrInvalid)
	require.EqualValues(t, 2, s.list("/pool/").Count)

	// The oldest waiter polls for the others, and gives up.
	waiting, giveUp := context.WithCancel(s.ctx)
	go func() { _, _ = session.Acquire(waiting, "/pool", 2) }()
	s.untilCount("/pool/", 3)
	const waiters = 30
	granted := make(chan *tidewater.Grant, waiters)
	for range waiters {
		go func() { granted <- must(session.Acquire(s.ctx, "/pool", 2)) }()
	}
	s.untilCount("/pool/", 3+waiters)
	giveUp()
	for range waiters {
		require.Empty(t, granted)
		require.NoError(t, held[1].Release(s.ctx))
		_, err = held[1].Put(s.ctx, "/ledger", "late")
		require.ErrorIs(t, err, tidewater.ErrFenced)
		next := receive(s, granted)
		require.Greater(t, next.Token(), held[1].Token())
		held[1] = next
	}
	must(held[0].Put(s.ctx, "/ledger", "still held"))
}

func TestReadersShareAndQueueBehindAWriter(t *testing.T) {
	s := startSharing(t)
	session := s.session(s.admin)
	readers := []*tidewater.Grant{must(session.RLock(s.ctx, "/table")), must(session.TryRLock(s.ctx, "/table"))}
	granted := make(chan *tidewater.Grant, 1)
	go func() { granted <- must(session.Lock(s.ctx, "/table")) }()
	s.untilCount("/table/", 3)
	_, err := session.TryRLock(s.ctx, "/table")
	require.ErrorIs(t, err, tidewater.ErrLocked)
	for _, reader := range readers {
		require.Empty(t, granted)
		require.NoError(t, reader.Release(s.ctx))
	}
	writer := receive(s, granted)
	go func() { granted <- must(session.RLock(s.ctx, "/table")) }()
	s.untilCount("/table/", 2)
	require.Empty(t, granted)

	deletedAt := s.delete("/table/")
	receive(s, writer.Context().Done())
	require.Greater(t, receive(s, granted).Token(), deletedAt, "a waiter whose key is deleted queues again")
	s.put("/jammed/key", "")
	_, err = session.RLock(s.ctx, "/jammed")
	require.ErrorIs(t, err, tidewater.ErrPlainKey)
}

// stint is one run of a partition's work, which returns what it is sent.
type stint struct {
	ctx       context.Context
	partition int
	grant     *tidewater.Grant
	finish    chan error
}

func (s *site) assign(ctx context.Context, instance *tidewater.Instance, partitions int, gather time.Duration) (<-chan stint, <-chan error) {
	stints, ended := make(chan stint, 100), make(chan error, 1)
	assignment := tidewater.Assignment{Name: "/orders", Partitions: partitions, Value: "host", Gather: gather}
	go func() {
		ended <- instance.Assign(ctx, assignment, func(ctx context.Context, partition int, grant *tidewater.Grant) error {
			finish := make(chan error, 1)
			stints <- stint{ctx, partition, grant, finish}
			return <-finish
		})
	}()
	return stints, ended
}

func (s *site) worker() *tidewater.Instance { return s.join(s.admin, tidewater.Plan{TTL: longTTL}) }

func TestAPartitionMovesOnlyAfterItsWorkHasReturned(t *testing.T) {
	s := startSharing(t)
	first := s.worker()
	firsts, firstEnded := s.assign(s.ctx, first, 2, -1)
	moving, kept := receive(s, firsts), receive(s, firsts)
	require.Equal(t, "host", string(s.list("/orders/0/").Kvs[0].Value))
	_, refused := s.assign(s.ctx, s.worker(), 3, -1)
	require.ErrorContains(t, receive(s, refused), "partitions=2")

	seconds, secondEnded := s.assign(s.ctx, s.worker(), 2, -1)
	s.until("one is recalled", func() bool {
		moving, kept = kept, moving
		return moving.ctx.Err() != nil
	})
	saved := must(moving.grant.Put(moving.grant.Context(), "/progress", "saved"))
	require.Empty(t, seconds)
	moving.finish <- moving.ctx.Err()
	moved := receive(s, seconds)
	require.Equal(t, moving.partition, moved.partition)
	require.Greater(t, moved.grant.Token(), saved.Header.Revision)
	require.NoError(t, kept.ctx.Err())

	left := make(chan error, 1)
	go func() { left <- first.Leave(s.ctx, nil) }()
	receive(s, kept.ctx.Done())
	s.untilCount("/orders/", 3)
	must(kept.grant.Put(s.ctx, "/progress", "saved"))
	require.Empty(t, left)
	kept.finish <- nil
	require.NoError(t, receive(s, left))
	require.ErrorIs(t, receive(s, firstEnded), tidewater.ErrClosed)

	failure := errors.New("the work failed")
	receive(s, seconds).finish <- failure
	receive(s, moved.ctx.Done())
	moved.finish <- nil
	require.Equal(t, failure, receive(s, secondEnded))
	s.untilCount("/orders/", 0)
}

func TestAWorkerOutlastsTheLossOfItsKeysAndItsSession(t *testing.T) {
	s := startSharing(t)
	instance := s.worker()
	stints, _ := s.assign(s.ctx, instance, 1, -1)
	last := receive(s, stints)
	for _, lose := range []func(){
		func() { s.delete("/orders/0/") },
		func() { s.delete("/orders/") },
		func() { require.NoError(t, tidewatertest.Expire(s.ctx, s.admin, must(instance.Session(s.ctx)))) },
	} {
		lose()
		receive(s, last.ctx.Done())
		last.finish <- nil
		next := receive(s, stints)
		require.Greater(t, next.grant.Token(), last.grant.Token())
		last = next
	}
}

// Leases do not age while the store is down.
func TestPermitsAndPartitionsKeepTheirTokensThroughADoubt(t *testing.T) {
	s := startSharing(t)
	instance := s.join(s.admin, tidewater.Plan{TTL: 10 * time.Second})
	session := must(instance.Session(s.ctx))
	must(session.Acquire(s.ctx, "/pool", 2))
	permit := must(session.Acquire(s.ctx, "/pool", 2))
	began := time.Now()
	stints, _ := s.assign(s.ctx, instance, 1, time.Second)
	before := receive(s, stints)
	require.Greater(t, time.Since(began), 990*time.Millisecond, "the first worker waits for others")

	s.Nodes()[0].Kill()
	receive(s, permit.Context().Done())
	receive(s, before.ctx.Done())
	before.finish <- nil
	require.NoError(t, s.StartAll())
	require.Equal(t, permit.Token(), must(permit.Resume(s.ctx)).Token())
	require.Equal(t, before.grant.Token(), receive(s, stints).grant.Token())
}

func TestAWorkerThatStopsAtAnyMomentLeavesNoKeyBehind(t *testing.T) {
	s := startSharing(t)
	instance := s.worker()
	for round := range 200 {
		ctx, cancel := context.WithTimeout(s.ctx, time.Duration(round*round)*time.Microsecond)
		assignment := tidewater.Assignment{Name: fmt.Sprint("/brief/", round), Partitions: 4, Gather: -1}
		err := instance.Assign(ctx, assignment, func(ctx context.Context, _ int, _ *tidewater.Grant) error {
			<-ctx.Done()
			return nil
		})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	s.untilCount("/brief/", 0)
}
