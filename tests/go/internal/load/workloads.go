package load

import (
	"context"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/history"
)

const (
	// Few registers, so that calls collide.
	registerCount = 8
	// More and larger blobs, so that logs and checkpoints span many disk blocks.
	blobCount    = 200
	maxBlobBytes = 16 << 10
	ballastBytes = 64 << 10
	// lookBack is how many revisions into the past reads, watches and compactions reach.
	lookBack = 3000
	// The shortest TTL that etcd grants, so that expiries fall inside faults.
	shortTTL = 2 * time.Second
)

func (l *Load) register() string { return l.Key("registers/%d", l.random.IntN(registerCount)) }

// pastRevision is usually recent, and sometimes from any time in the run.
func (l *Load) pastRevision() int64 {
	reach := int64(lookBack)
	if l.chance(10) {
		reach = l.Head()
	}
	return max(l.Log.Watch().Start, l.Head()-l.random.Int64N(reach))
}

// someRange returns a key or a prefix, quiet or busy.
func (l *Load) someRange() history.Range {
	ranges := []history.Range{
		{Key: l.register()}, {Key: l.Key("blobs/%d", l.random.IntN(blobCount))},
		history.Prefixed(l.Key("registers/")), history.Prefixed(l.Key("blobs/1")), history.Prefixed(l.Key("leases/")),
	}
	return ranges[l.random.IntN(len(ranges))]
}

// Mix starts every workload but compaction. Each worker rests for about pause between calls.
func (l *Load) Mix(pause time.Duration, instances int) {
	l.Registers(pause)
	l.Leases()
	l.Watches()
	l.Statuses()
	l.Fleet(Fleet{Instances: instances, TTL: 4 * time.Second, Wave: 15 * time.Second})
}

// Statuses keeps asking every node who leads.
func (l *Load) Statuses() {
	for position := range l.Endpoints() {
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, 5*retryPause) {
				l.slot(position).Status(ctx)
			}
		})
	}
}

// Ballast stores data that never changes. Beside it the other workloads change little, as in a
// real store, so a node that saves only changes builds long chains of them.
func (l *Load) Ballast(ctx context.Context, mebibytes int) error {
	for i := range mebibytes << 20 / ballastBytes {
		if _, err := Insist(ctx, func() history.Op { return l.Any().Put(ctx, l.Key("ballast/%d", i), ballastBytes, 0) }); err != nil {
			return err
		}
	}
	return nil
}

// OldValues reads the ballast on every node, and now and then compares, replaces or deletes one of
// its values. A node that has just started has yet to load most of them.
func (l *Load) OldValues(mebibytes int) {
	keys := mebibytes << 20 / ballastBytes
	if keys <= 0 {
		return
	}
	for position := range l.Endpoints() {
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, 200*time.Millisecond) {
				c, key := l.slot(position), history.Range{Key: l.Key("ballast/%d", l.random.IntN(keys))}
				switch l.random.IntN(40) {
				case 0:
					c.Delete(ctx, key)
				case 1, 2, 3:
					c.Put(ctx, key.Key, ballastBytes, 0)
				case 4:
					c.Swap(ctx, key.Key, "a value that it never had")
				case 5, 6, 7, 8:
					c.Read(ctx, history.Op{Range: key, At: l.pastRevision()})
				default:
					c.Read(ctx, history.Op{Range: key, Serializable: l.chance(2)})
				}
			}
		})
	}
}

// Registers reads and writes on every node. Each kind of call has its own workers, so that a
// node which holds its writes is still asked for reads.
func (l *Load) Registers(pause time.Duration) {
	for position := range l.Endpoints() {
		for _, step := range []func(context.Context, *Client){l.write, l.swap, l.read, l.readStale} {
			l.Go(func(ctx context.Context) {
				for l.dawdle(ctx, pause) {
					step(ctx, l.slot(position))
				}
			})
		}
	}
}

func (l *Load) write(ctx context.Context, c *Client) {
	switch {
	case l.chance(3):
		c.Put(ctx, l.Key("blobs/%d", l.random.IntN(blobCount)), l.random.IntN(maxBlobBytes), 0)
	case l.chance(5):
		c.Delete(ctx, history.Range{Key: l.register()})
	default:
		c.Put(ctx, l.register(), 0, 0)
	}
}

func (l *Load) swap(ctx context.Context, c *Client) {
	key, expect := l.register(), ""
	if read := c.Get(ctx, history.Range{Key: key}); len(read.KVs) > 0 {
		expect = read.KVs[0].Value
	}
	c.Swap(ctx, key, expect)
}

func (l *Load) read(ctx context.Context, c *Client) {
	if l.chance(3) {
		c.Read(ctx, history.Op{Range: l.someRange(), At: l.pastRevision()})
	} else {
		c.Get(ctx, l.someRange())
	}
}

func (l *Load) readStale(ctx context.Context, c *Client) {
	if l.chance(3) {
		c.WatchNow(ctx, l.register())
	} else {
		c.Read(ctx, history.Op{Range: l.someRange(), Serializable: true})
	}
}

// Leases keeps short leases on every node, each renewed through that node alone. So when a node
// is cut off its leases run out, and any renewal that it still acknowledges is a lie that shows.
func (l *Load) Leases() {
	for position := range l.Endpoints() {
		// The slower pace renews near the deadline, to race with expiry.
		for _, pace := range []time.Duration{shortTTL / 20, shortTTL / 4, shortTTL / 2} {
			l.Go(func(ctx context.Context) {
				for l.dawdle(ctx, retryPause) {
					l.holdLease(ctx, l.slot(position), pace)
				}
			})
		}
	}
}

func (l *Load) holdLease(ctx context.Context, c *Client, pace time.Duration) {
	grant := c.Grant(ctx, shortTTL)
	if grant.Outcome != history.OK {
		return
	}
	for _, suffix := range []string{"a", "b"} {
		c.Put(ctx, l.Key("leases/%x/%s", grant.Lease, suffix), 0, grant.Lease)
	}
	life, cancel := context.WithTimeout(ctx, l.upTo(8*shortTTL))
	defer cancel()
	for l.dawdle(life, pace) && c.Renew(life, grant.Lease) != history.NoLease {
		if l.chance(10) {
			c.Inspect(life, grant.Lease)
		}
	}
	if l.chance(4) {
		c.Revoke(ctx, grant.Lease)
	}
}

// Watches keeps on every node one watch of everything, which stays through all faults, and opens
// many short ones that start in the past and move between nodes.
func (l *Load) Watches() {
	for position := range l.Endpoints() {
		l.Go(func(ctx context.Context) {
			for start := l.Log.Next(); ctx.Err() == nil; {
				follower := NewFollower(history.Watch{Name: fmt.Sprint("steady-", position), Range: l.keys(), Start: start})
				l.Watch(follower, func(ctx context.Context) { l.stay(steadyStream(ctx), follower, position) })
				Until(ctx, func() bool { return follower.Compacted() != 0 })
				start = follower.Compacted()
			}
		})
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, retryPause) {
				l.wander(ctx)
			}
		})
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, 10*retryPause) {
				// A lost request only means one notice fewer to check.
				_ = l.slot(position).Etcd.RequestProgress(steadyStream(ctx))
			}
		})
	}
}

// steadyStream selects a stream for the lasting watches alone. etcd's client can panic if a
// progress notice arrives on a stream where a watch is being cancelled.
func steadyStream(ctx context.Context) context.Context { return OnStream(ctx, "steady") }

// OnStream makes etcd's client put a watch on the stream of that name, on its one connection.
func OnStream(ctx context.Context, name any) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(name))
}

// stay follows on the node in a position, and moves only if another node takes that position.
func (l *Load) stay(ctx context.Context, follower *Follower, position int) {
	for follower.Compacted() == 0 && ctx.Err() == nil {
		client := l.slot(position)
		stint, cancel := context.WithCancel(ctx)
		go func() {
			Until(stint, func() bool { return l.slot(position) != client })
			cancel()
		}()
		follower.Follow(stint, client)
		cancel()
	}
}

func (l *Load) wander(ctx context.Context) {
	watch := history.Watch{Name: "wandering", Range: l.someRange(), Start: l.pastRevision(), PrevKV: l.chance(2)}
	if l.chance(2) { // Just behind or just ahead of the node, where catching up meets live delivery.
		watch.Start = max(l.Log.Watch().Start, l.Head()+10-l.random.Int64N(50))
	}
	follower := NewFollower(watch)
	for hop := 0; hop < 3 && follower.Compacted() == 0; hop++ {
		stint, cancel := context.WithTimeout(ctx, l.upTo(time.Second))
		switch l.random.IntN(3) {
		case 0:
			follower.Stream(stint, l.Any())
		case 1:
			follower.Stream(clientv3.WithRequireLeader(stint), l.Any())
		default:
			l.pester(stint, follower)
		}
		cancel()
	}
	l.AddWatch(follower.Watch())
}

// pester follows on a random node and asks for progress all the while, until either fails.
func (l *Load) pester(ctx context.Context, follower *Follower) {
	stream, err := l.OpenRaw(ctx, l.Any().node, follower)
	if err != nil {
		return
	}
	go func() {
		for stream.RequestProgress() == nil && l.dawdle(ctx, retryPause) {
		}
	}()
	_ = stream.Drain() // The next hop resumes, whatever ended this one.
}

// Compactions compacts every few seconds, but never past the log.
func (l *Load) Compactions() {
	l.Go(func(ctx context.Context) {
		for l.dawdle(ctx, 3*time.Second) {
			l.Any().Compact(ctx, min(l.Head(), l.pastRevision()))
		}
	})
}

// Summary counts the calls, events and faults in a record.
func Summary(record *history.Record) string {
	succeeded, total := map[history.Kind]int{}, map[history.Kind]int{}
	var kinds []history.Kind
	aged, limited := 0, 0
	for _, op := range record.Ops {
		if op.Age != 0 {
			aged++
		}
		if op.Outcome == history.OverLimit {
			limited++
		}
		if total[op.Kind]++; total[op.Kind] == 1 {
			kinds = append(kinds, op.Kind)
		}
		if op.Outcome == history.OK {
			succeeded[op.Kind]++
		}
	}
	var calls []string
	for _, kind := range kinds {
		calls = append(calls, fmt.Sprintf("%s %d/%d", kind, succeeded[kind], total[kind]))
	}
	events, compacted := 0, 0
	for _, watch := range record.Watches {
		for _, reply := range watch.Replies {
			events += len(reply.Events)
			if reply.Compacted != 0 {
				compacted++
			}
		}
	}
	return fmt.Sprintf("%d calls (succeeded/sent: %s; %d with an age, %d over a limit); %d watches (%d compacted) with %d events",
		len(record.Ops), strings.Join(calls, ", "), aged, limited, len(record.Watches), compacted, events)
}
