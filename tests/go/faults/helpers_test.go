// Package faults holds the black-box fault tests: one pass over the nemesis's catalogue, a storm,
// and one test for each kind of fault that has been reported in other coordination stores.
//
// Every test that uses start ends with the whole record checked against the promises, so a test
// body only sets its trap and asserts what the checkers cannot know.
package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/nemesis"
	"tidewater/tests/internal/trial"
)

var (
	full = flag.Bool("full", false, "run at full size, which needs a large machine")
	seed = flag.Uint64("seed", 1, "fixes the choice of faults")
)

const (
	// pause is each worker's rest between calls, light enough for two cores.
	pause = 30 * time.Millisecond
	// sessionTTL is that of the fleet that Tidewater is built for.
	sessionTTL = 8 * time.Second
	// bulk holds the keys of unrecorded writes. They still show in the log.
	bulk = "/bulk/"
)

var frequentCheckpoints = []string{"--snapshot-count=200"}

// sized picks the size for two cores or the full one.
func sized[T any](small, large T) T {
	if *full {
		return large
	}
	return small
}

// keptDir returns a folder that outlives the test if it fails.
func keptDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", strings.ReplaceAll(t.Name(), "/", "-")+"-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("kept logs, data and record in %s", dir)
			return
		}
		require.NoError(t, os.RemoveAll(dir))
	})
	return dir
}

// scene is a trial that belongs to a test.
type scene struct {
	*trial.Trial
	t   *testing.T
	ctx context.Context
}

func start(t *testing.T, config trial.Config) scene {
	config.Dir, config.Seed, config.Logf = keptDir(t), *seed, t.Logf
	running, err := trial.Start(config)
	require.NoError(t, err)
	// It ends after Finish, since the last checks still read from the test's streams.
	ctx, cancel := context.WithTimeout(context.Background(), sized(5*time.Minute, 30*time.Minute))
	t.Cleanup(func() {
		defer cancel()
		record, err := running.Finish()
		t.Log(load.Summary(record))
		if err == nil && t.Failed() { // Finish saves the record only if its own checks fail.
			err = record.Save(filepath.Join(config.Dir, trial.RecordFile))
		}
		if err != nil {
			t.Error(err)
		}
	})
	return scene{running, t, ctx}
}

func (s scene) must(err error) {
	s.t.Helper()
	require.NoError(s.t, err)
}

// insist repeats a recorded call until it succeeds.
func (s scene) insist(call func() history.Op) history.Op {
	s.t.Helper()
	ctx, cancel := trial.Deadline()
	defer cancel()
	op, err := load.Insist(ctx, call)
	s.must(err)
	return op
}

// await waits for a condition.
func (s scene) await(limit time.Duration, what string, condition func() bool) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	require.True(s.t, load.Until(ctx, condition), "waited %v for %s", limit, what)
}

func (s scene) roles() (*cluster.Node, []*cluster.Node) {
	s.t.Helper()
	leader, followers, err := s.Roles()
	s.must(err)
	return leader, followers
}

// lead moves the leadership to the given node.
func (s scene) lead(leader *cluster.Node) {
	s.t.Helper()
	s.await(trial.Patience, "the leadership to move", func() bool {
		present, _ := s.roles()
		if status, err := leader.Status(s.ctx); err == nil && present != leader {
			_, _ = s.On(present).Etcd.MoveLeader(s.ctx, status.Header.MemberId) // The next look tells.
		}
		return present == leader
	})
}

// deal plays rounds of the named faults, in order, as often as given.
func (s scene) deal(times int, names ...string) {
	s.t.Helper()
	faults, err := nemesis.Select(names...)
	s.must(err)
	for _, fault := range slices.Repeat(faults, times) {
		time.Sleep(time.Second)
		s.must(fault.Round(s.Trial))
	}
}

// count returns how many keys have the prefix, or -1 if the cluster does not say.
func (s scene) count(prefix string) int {
	return int(countKeys(s.ctx, s.Load.Any().Etcd, prefix))
}

// session grants a lease and renews it until the load ends or lapse is called.
func (s scene) session(c *load.Client, ttl time.Duration) (lease int64, lapse func()) {
	lease = s.insist(func() history.Op { return c.Grant(s.ctx, ttl) }).Lease
	ctx, lapse := context.WithCancel(s.ctx)
	c.KeepAlive(ctx, lease)
	s.Load.Go(func(work context.Context) {
		<-work.Done()
		lapse()
	})
	return lease, lapse
}

// each makes calls numbered from zero, many at a time.
func each(calls, parallel int, call func(i int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	var next atomic.Int64
	for range parallel {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < calls && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if err := call(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// fill makes unrecorded puts through the nodes, over the given number of bulk keys.
func (s scene) fill(nodes []*cluster.Node, puts, keys, valueBytes int) {
	s.t.Helper()
	const bytesInFlight = 4 << 20
	value := make([]byte, valueBytes)
	for i := range value {
		value[i] = byte(s.Random.Uint32())
	}
	s.must(each(puts, min(256, bytesInFlight/valueBytes), func(i int) error {
		_, err := s.On(nodes[i%len(nodes)]).Etcd.Put(s.ctx, bulkKey(i%keys), string(value))
		return err
	}))
}

func bulkKey(i int) string { return fmt.Sprintf("%s%07d", bulk, i) }

// compact compacts at the present revision, once the log has it.
func (s scene) compact(via *cluster.Node) {
	s.t.Helper()
	now := s.insist(func() history.Op { return s.On(via).Put(s.ctx, s.Load.Key("compacting"), 0, 0) }).Revision
	s.await(trial.Patience, "the log", func() bool { return s.Load.Head() >= now })
	op := s.On(via).Compact(s.ctx, now)
	require.Equal(s.t, history.OK, op.Outcome, op.Error)
}

// follow starts a watch on one node, which must be current when the test ends.
func (s scene) follow(node *cluster.Node, keys history.Range, from int64) *load.Follower {
	follower := load.NewFollower(history.Watch{Name: s.t.Name(), Range: keys, Start: from})
	s.Load.Watch(follower, func(ctx context.Context) { follower.Follow(ctx, s.On(node)) })
	return follower
}

// settle waits until the followers have all that they are owed, or the compacted error.
func (s scene) settle(followers ...*load.Follower) {
	s.t.Helper()
	now := s.insist(func() history.Op { return s.Load.Any().Get(s.ctx, history.Range{Key: s.Load.Key("none")}) }).Revision
	s.await(trial.Patience, "the log", func() bool { return s.Load.Head() >= now })
	ctx, cancel := context.WithTimeout(s.ctx, sized(trial.Patience, 10*time.Minute))
	defer cancel()
	for _, follower := range followers {
		s.Load.AddWatch(follower.Settle(ctx, s.Load.Log))
	}
}

// maxStall is the longest that a cluster with no fault may go without committing.
func maxStall() time.Duration { return sized(3*time.Second, time.Second) }

// populate gives every node ordinary calls and a live session.
func (s scene) populate() {
	s.Load.Registers(pause)
	for _, node := range s.Members() {
		s.session(s.On(node), sessionTTL)
	}
}

// undisturbed runs a storm beside ordinary calls and sessions on every node, requires that it
// causes no election, lost session or long stall, and returns when it ran.
func (s scene) undisturbed(storm func()) (from, until history.Time) {
	s.t.Helper()
	s.populate()
	term, from := s.Term(), s.Load.Now()
	storm()
	until = s.Load.Now()
	stall := check.LongestStall(s.Load.Ops(), from, until)
	s.t.Logf("in %v of storm: put p99 %v, longest stall %v", until-from, putLatency(s.Load.Ops(), from, until, 0.99), stall)
	require.Less(s.t, stall, maxStall(), "writes stalled")
	require.Equal(s.t, term, s.Term(), "load alone caused an election")
	require.Empty(s.t, check.SessionsSurvive(&history.Record{Ops: s.Load.Ops()}))
	return from, until
}

// putLatency returns a quantile of how long the recorded puts sent in a period took.
func putLatency(ops []history.Op, from, until history.Time, quantile float64) time.Duration {
	latencies := []time.Duration{0}
	for _, op := range ops {
		if op.Kind == history.Put && op.Call >= from && op.Call < until {
			latencies = append(latencies, op.Return-op.Call)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)))]
}

// peak samples a measure of the nodes while work runs, and returns the highest sample.
func (s scene) peak(nodes []*cluster.Node, measure func(*cluster.Node) (int64, error), work func()) int64 {
	s.t.Helper()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var highest int64
	var sampler errgroup.Group
	sampler.Go(func() (errs error) {
		for sampling := true; sampling; {
			sampling = load.Sleep(ctx, 100*time.Millisecond)
			for _, node := range nodes {
				sample, err := measure(node)
				highest, errs = max(highest, sample), errors.Join(errs, err)
			}
		}
		return errs
	})
	work()
	stop()
	s.must(sampler.Wait())
	return highest
}
