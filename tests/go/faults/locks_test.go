package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

type acquire func(*load.Client, context.Context, string, int64) history.Op

// candidate is a call that waits in a queue.
type candidate struct {
	lapse  func()
	result chan history.Op
}

// enqueue adds a candidate, on another node than the one before it.
func (s scene) enqueue(how acquire, ttl time.Duration) candidate {
	name := s.Load.Key("lock")
	place := s.count(name + "/")
	client := s.On(s.Voters[place%len(s.Voters)])
	lease, lapse := s.session(client, ttl)
	c := candidate{lapse, make(chan history.Op, 1)}
	go func() { c.result <- how(client, s.ctx, name, lease) }()
	s.await(trial.Patience, "the candidate to queue", func() bool { return s.count(name+"/") > place })
	return c
}

func (s scene) resultOf(c candidate) history.Op {
	s.await(trial.Patience, "the candidate's answer", func() bool { return len(c.result) > 0 })
	return <-c.result
}

// lapsedWaitersFail lets waiters lapse between a holder and two live waiters, then releases.
func lapsedWaitersFail(t *testing.T, how acquire, lapsing int) {
	t.Parallel()
	s := start(t, trial.Config{})
	holder := s.resultOf(s.enqueue(how, sessionTTL))
	var lapsed []candidate
	for range lapsing {
		lapsed = append(lapsed, s.enqueue(how, sessionTTL/2))
	}
	next, last := s.enqueue(how, sessionTTL), s.enqueue(how, sessionTTL)
	for _, c := range lapsed {
		c.lapse()
	}
	s.await(trial.Patience, "the waiters to lapse", func() bool { return s.count(holder.Queue) == 3 })
	require.Empty(t, next.result, "a waiter won while the holder lived")

	s.insist(func() history.Op { return s.Load.Any().Release(s.ctx, holder) })
	for _, c := range lapsed {
		require.NotEqual(t, history.OK, s.resultOf(c).Outcome, "a lapsed waiter won")
	}
	winner := s.resultOf(next)
	require.Equal(t, history.OK, winner.Outcome, winner.Error)
	time.Sleep(time.Second)
	require.Empty(t, last.result, "two waiters won")
	s.insist(func() history.Op { return s.Load.Any().Release(s.ctx, winner) })
	require.Equal(t, history.OK, s.resultOf(last).Outcome)
}

// etcd 11456: a waiter was told that it held a lock after its own lease had expired.
func TestKnown06LapsedWaiterGetsNoLock(t *testing.T) { lapsedWaitersFail(t, (*load.Client).Lock, 1) }

// etcd-client 14: candidates with lapsed leases stayed blocked, then were told that they had won.
func TestKnown07LapsedCandidatesLose(t *testing.T) { lapsedWaitersFail(t, (*load.Client).Campaign, 4) }

// etcd 11457: a lock alone cannot protect outside state from a delayed former holder.
func TestKnown08FormerHolderIsFencedOff(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{})
	client := s.Load.Any()
	first := s.enqueue((*load.Client).Campaign, sessionTTL/2)
	former := s.resultOf(first)
	require.True(t, client.Fenced(s.ctx, former).Wrote())

	second := s.enqueue((*load.Client).Campaign, sessionTTL)
	first.lapse()
	successor := s.resultOf(second)
	require.Greater(t, successor.Token, former.Token)
	require.True(t, client.Fenced(s.ctx, successor).Wrote())
	require.True(t, client.Fenced(s.ctx, former).Failed)
}
