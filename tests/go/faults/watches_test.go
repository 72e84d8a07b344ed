package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

var allBulk = history.Prefixed(bulk)

// followers returns unstarted watches from a revision: one of all bulk keys, the rest of one each.
func followers(count int, from int64) []*load.Follower {
	all := []*load.Follower{load.NewFollower(history.Watch{Name: "wide", Range: allBulk, Start: from})}
	for i := range count - 1 {
		all = append(all, load.NewFollower(history.Watch{Name: "narrow", Range: history.Range{Key: bulkKey(i)}, Start: from}))
	}
	return all
}

func (s scene) openRaw(node *cluster.Node, followers ...*load.Follower) *load.RawStream {
	stream, err := s.Load.OpenRaw(s.ctx, node.ClientURL, followers...)
	s.must(err)
	return stream
}

// etcd 15220: a progress notice overtook events that it claimed to cover.
func TestKnown09ProgressNeverOvertakesEvents(t *testing.T) {
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	from := s.Load.Head() + 1
	s.fill(s.Voters, sized(10_000, 200_000), 100, 1000)
	s.Load.Registers(pause)
	for _, node := range s.Voters {
		watches := followers(10, from)
		stream := s.openRaw(node, watches...)
		go stream.Drain()
		// The narrow watches are past the head only once a notice has told them so.
		head := s.Load.Head()
		s.await(trial.Patience, "a progress notice", func() bool {
			for range 10 {
				s.must(stream.RequestProgress())
				time.Sleep(time.Millisecond)
			}
			return watches[1].Next() > head
		})
		s.settle(watches...)
	}
}

// etcd 17529: a congested watch silently skipped events that were compacted while it waited.
func TestKnown10CongestedWatchIsGaplessOrCompacted(t *testing.T) {
	s := start(t, trial.Config{Voters: 3, PlainDisks: true, Flags: frequentCheckpoints})
	watches := followers(200, s.Load.Head()+1)
	stream := s.openRaw(s.Voters[0], watches...)
	for range 3 {
		s.fill(s.Voters, sized(2000, 50_000), 200, 8<<10)
		s.compact(s.Voters[1])
	}
	s.fill(s.Voters, 100, 100, 100)
	go stream.Drain()
	s.settle(watches...)
}

// watchAcrossSnapshot cuts a watcher's node off until it needs a snapshot, with or without
// compaction, and changes the watched key at the given moments.
func watchAcrossSnapshot(t *testing.T, changeOutsideIsolation bool) {
	s := start(t, trial.Config{Voters: 3, Flags: frequentCheckpoints})
	key := s.Load.Key("watched")
	for _, compacting := range []bool{false, true} {
		leader, others := s.roles()
		change := func() { s.insist(func() history.Op { return s.On(leader).Put(s.ctx, key, 0, 0) }) }
		watcher := s.follow(others[0], history.Range{Key: key}, s.Load.Head()+1)
		if changeOutsideIsolation {
			change()
			s.settle(watcher)
		}
		s.Note("isolate %v", others[0])
		s.Isolate(others[0])
		change()
		s.fill([]*cluster.Node{leader}, 12_000, 100, 100)
		if compacting {
			s.compact(leader)
		}
		s.ResetConnections(others[0])
		s.must(s.Mend())
		if changeOutsideIsolation {
			change()
		}
		s.settle(watcher)
	}
}

// etcd 15271: a watch replayed old revisions after its member installed a snapshot.
func TestKnown11WatchDoesNotRepeatAfterSnapshot(t *testing.T) { watchAcrossSnapshot(t, true) }

// etcd 8411: changes that reached a member by snapshot never reached its watchers.
func TestKnown12WatchGetsChangesInsideSnapshot(t *testing.T) { watchAcrossSnapshot(t, false) }

// etcd 22264, 13156: a watcher far behind blocked writes, and lock keys were lost.
func TestKnown13LongCatchUpsDoNotBlockWrites(t *testing.T) {
	s := start(t, trial.Config{Direct: true, Voters: 3, PlainDisks: true})
	from, watches := s.Load.Head()+1, sized(500, 5000)
	s.fill(s.Voters, sized(50_000, 1_000_000), watches, 100)
	s.undisturbed(func() {
		s.settle(s.follow(s.Voters[0], allBulk, from))
		var crowd []*load.Follower
		for i := range watches {
			crowd = append(crowd, s.follow(s.Voters[i%len(s.Voters)], history.Range{Key: bulkKey(i)}, from))
		}
		s.settle(crowd...)
	})
}

// etcd 16839: watchers that could not keep up drove memory use to many gigabytes.
func TestKnown14UnreadStreamsCostBoundedMemory(t *testing.T) {
	const valueBytes = 256 << 10
	s := start(t, trial.Config{Direct: true, Voters: 3, PlainDisks: true})
	node, puts := s.Voters[0], sized(400, 2000)
	write := func() { s.fill(s.Voters, puts, 10, valueBytes) }
	healthy := s.follow(node, allBulk, s.Load.Head()+1)
	for range sized(200, 1000) {
		s.openRaw(node, followers(1, s.Load.Head()+1)...)
	}
	s.undisturbed(func() {
		write()
		early := s.peak([]*cluster.Node{node}, (*cluster.Node).ResidentBytes, write)
		late := s.peak([]*cluster.Node{node}, (*cluster.Node).ResidentBytes, func() { write(); write() })
		t.Logf("the node held %d, then %d MiB", early>>20, late>>20)
		// Keeping even one copy of what the streams are owed would take twice this.
		require.Less(t, late-early, int64(puts*valueBytes))
		s.settle(healthy)
	})
}

// etcd 8980, 7593: a watch on a cut-off member hung with neither events nor an error.
func TestKnown15WatchOnCutOffNodeFails(t *testing.T) {
	t.Parallel()
	const withinSeconds = 10 * time.Second
	s := start(t, trial.Config{Replicas: 1})
	s.Load.Registers(pause)
	leader, others := s.roles()
	for _, node := range []*cluster.Node{others[0], s.Replicas[0], leader} {
		watcher := load.NewFollower(history.Watch{Name: "moving", Range: history.Prefixed(s.Load.Prefix()), Start: s.Load.Head() + 1})
		stream, ended := s.openRaw(node, watcher), make(chan error, 1)
		go func() { ended <- stream.Drain() }()
		s.settle(watcher)
		s.Note("isolate %v", node)
		s.Isolate(node)
		s.await(withinSeconds, "the stream to end", func() bool { return len(ended) > 0 })
		require.Equal(t, codes.Unavailable, status.Code(<-ended))
		read := s.On(node).Read(s.ctx, history.Op{Range: allBulk})
		require.NotEqual(t, history.OK, read.Outcome, "a cut-off node answers a linearizable read")
		stale := history.Op{Range: allBulk, Serializable: true}
		if node == s.Replicas[0] {
			require.NotEqual(t, history.OK, s.On(node).Read(s.ctx, stale).Outcome, "a replica that hears nobody still answers")
		} else {
			s.await(withinSeconds, "a serializable read", func() bool {
				read = s.On(node).Read(s.ctx, stale)
				return read.Outcome == history.OK
			})
			require.Positive(t, read.Age, "a cut-off node does not say how stale it is")
		}
		s.Load.Watch(watcher, func(ctx context.Context) { watcher.Follow(ctx, s.On(others[1])) })
		s.must(s.Mend())
	}
}

// Roblox's outage: many streams with heavy churn blocked writes, and a bloated log slowed leaders.
func TestKnown26WatchChurnDoesNotSlowWrites(t *testing.T) {
	const openers = 20
	period, perSecond := sized(4*time.Second, 30*time.Second), sized(1000, 5000)
	s := start(t, trial.Config{Direct: true, PlainDisks: true, Flags: frequentCheckpoints})
	s.undisturbed(func() {
		from := s.Load.Now()
		ctx, cancel := context.WithTimeout(s.ctx, 3*period)
		defer cancel()
		s.must(each(openers, openers, func(i int) error {
			client, err := s.Voters[i%len(s.Voters)].Client()
			if err != nil {
				return err
			}
			defer client.Close()
			for load.Sleep(ctx, time.Second*openers/time.Duration(perSecond)) {
				watch, closeWatch := context.WithCancel(ctx)
				<-client.Watch(watch, s.Load.Prefix(), clientv3.WithPrefix(), clientv3.WithCreatedNotify())
				closeWatch()
			}
			return nil
		}))
		early := putLatency(s.Load.Ops(), from, from+period, 0.5)
		late := putLatency(s.Load.Ops(), from+2*period, from+3*period, 0.5)
		t.Logf("the median put took %v, then %v", early, late)
		require.Less(t, late, 2*early+sized(100*time.Millisecond, 2*time.Millisecond))
	})
}
