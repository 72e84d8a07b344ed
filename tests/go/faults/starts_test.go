package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// callDeadline is what applications usually give a call.
const callDeadline = 5 * time.Second

// register makes enough calls to land on every endpoint twice, each with the usual deadline.
func register(ctx context.Context, client *clientv3.Client, key string, leased bool) error {
	call := func(send func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, callDeadline)
		defer cancel()
		return send(ctx)
	}
	var options []clientv3.OpOption
	var err error
	if leased {
		err = call(func(ctx context.Context) error {
			grant, err := client.Grant(ctx, 60)
			if err == nil {
				options = append(options, clientv3.WithLease(grant.ID))
			}
			return err
		})
	}
	for i := 0; i < 2*len(client.Endpoints()) && err == nil; i++ {
		err = call(func(ctx context.Context) error {
			_, err := client.Put(ctx, key, "", options...)
			return err
		})
	}
	return err
}

// etcd's Go client spreads its calls over every node, so one node's line must not hold it up: not
// as it starts, and not later, when that node has had to greet it.
func TestLongLineAtOneNodeHoldsUpNoInstance(t *testing.T) {
	const line, instances = 200, 8
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	_, followers := s.roles()
	slow := followers[0]
	s.narrow(slow)
	fillLink(t, s.Cluster, slow)
	endLine := s.keepLine(slow, line)
	s.must(each(instances, instances, func(i int) error {
		client, err := cluster.Dial(cluster.Endpoints(s.Voters)...)
		if err != nil {
			return err
		}
		defer client.Close()
		leased := i%2 == 0
		if err := register(s.ctx, client, bulkKey(i), leased); err != nil {
			return fmt.Errorf("as it started: %w", err)
		}
		time.Sleep(4 * time.Second)
		return register(s.ctx, client, bulkKey(i), false)
	}))
	s.Heal()
	endLine()
}

// Holding events and starts back does not shorten a path, so a node should soon stop doing it.
// This is expected to fail, by the open bug cliff-3.
func TestPathThatGetsLongerIsNotThrottled(t *testing.T) {
	c := cluster.StartT(t, cluster.Config{Size: 3, Dir: keptDir(t), Prepare: (*cluster.Node).Confine})
	node := c.Nodes()[0]
	for _, oneWay := range []time.Duration{20 * time.Millisecond, 75 * time.Millisecond} {
		c.Delay(oneWay, c.Nodes()...)
		// The path's baseline alone would catch up only after a minute.
		require.Eventually(t, func() bool {
			delay, _ := node.Metric("tidewater_network_queue_seconds")
			hold, _ := node.Metric("tidewater_event_hold_seconds")
			return delay >= 1.5*oneWay.Seconds() && hold > 0
		}, 20*time.Second, pause, "the node never saw the delay")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		isUnthrottled := load.Until(ctx, func() bool {
			hold, holdErr := node.Metric("tidewater_event_hold_seconds")
			window, _ := node.Metric("tidewater_start_window")
			return holdErr == nil && hold == 0 && window >= 32
		})
		cancel()
		if !isUnthrottled {
			t.Skipf("failed as expected: the node went on taking %v each way for a queue", oneWay)
		}
	}
	t.Fatal("cliff-3 did not show: if it is fixed, expect this test to pass")
}

// Distance is not load. A node that took it for a full link would need a minute for these.
func TestSlowCommitsAdmitAFleet(t *testing.T) {
	const instances = 400
	c := cluster.StartT(t, cluster.Config{Size: 3, Dir: keptDir(t), Prepare: (*cluster.Node).Confine})
	ctx, cancel := context.WithTimeout(t.Context(), trial.Patience)
	defer cancel()
	c.Delay(65*time.Millisecond, c.Nodes()...)
	cluster.Kill(c.Nodes()...)
	require.NoError(t, c.StartAll())
	require.NoError(t, c.WaitReady(ctx))
	leader, err := c.Leader(ctx)
	require.NoError(t, err)
	node := cluster.Except(c.Nodes(), leader)[0]
	tenant, err := node.Client()
	require.NoError(t, err)
	defer tenant.Close()
	grant, err := tenant.Grant(ctx, 60)
	require.NoError(t, err)
	go func() {
		for ctx.Err() == nil {
			_, _ = tenant.KeepAliveOnce(ctx, grant.ID) // Only the time that renewals take matters.
		}
	}()

	ramp := time.Now()
	require.NoError(t, each(instances, instances, func(i int) error {
		load.Sleep(ctx, time.Until(ramp.Add(time.Duration(i)*10*time.Millisecond)))
		client, err := node.Client()
		if err != nil {
			return err
		}
		defer client.Close()
		return register(ctx, client, bulkKey(i), true)
	}))
}

// P8: far more instances start at once than a node has time for. A node that let all in together would
// finish all at the end, and keep a running client waiting for a good part of the storm. The clock is
// the count of the storm's answers, since the crowded core also stops the whole node now and then.
func TestStormIsServedAFewAtATime(t *testing.T) {
	const instances, calls, together, keys = 400, 100, 20, 1000
	s := start(t, trial.Config{Direct: true, Voters: 1, PlainDisks: true})
	node := s.Voters[0]
	s.narrow(node)
	s.fill(s.Voters, keys, keys, 8)
	s.session(s.On(node), sessionTTL)
	running := s.On(node).Etcd
	relieve := s.crowd(node)
	defer relieve()

	ended := make(chan struct{})
	var answers atomic.Int64
	var longestCall int64
	var failure error
	var bystander sync.WaitGroup
	bystander.Go(func() {
		for {
			sent := answers.Load()
			ctx, cancel := context.WithTimeout(s.ctx, callDeadline)
			_, err := running.Get(ctx, bulkKey(0))
			cancel()
			failure = errors.Join(failure, err)
			longestCall = max(longestCall, answers.Load()-sent)
			select {
			case <-ended:
				return
			case <-time.After(pause):
			}
		}
	})
	ready := make([]int64, instances)
	err := each(instances, instances, func(i int) error {
		client, err := node.Client()
		if err != nil {
			return err
		}
		t.Cleanup(func() { client.Close() })
		defer func() { ready[i] = answers.Load() }()
		// Each call is dear for the node and cheap for this process, which must not set the pace.
		return each(calls, together, func(int) error {
			_, err := client.Txn(s.ctx).If(clientv3.Compare(clientv3.Value(bulk), "!=", "").WithPrefix()).Commit()
			answers.Add(1)
			return err
		})
	})
	close(ended)
	bystander.Wait()
	s.must(errors.Join(err, failure))
	slices.Sort(ready)
	storm := ready[instances-1]
	t.Logf("a quarter were ready after %d answers, and all after %d; a running client waited for up to %d", ready[instances/4], storm, longestCall)
	require.Less(t, ready[instances/4], storm*3/5, "instances were not finished before others were begun")
	require.Less(t, longestCall, storm/5, "a running client waited behind new ones")
}
