package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/history"
)

const (
	instancesPerService = 5
	watchesPerInstance  = 3
	meanTenure          = 300 * time.Millisecond
	// residentTTL is long enough that a node may move the session.
	residentTTL = 8 * time.Second
)

// Fleet describes services that register, watch each other and elect leaders.
type Fleet struct {
	Instances int
	TTL       time.Duration
	// Wave is the time between storms, in which all instances die and new ones start together.
	Wave time.Duration
}

// Fleet runs instances as applications would: each has its own client with every endpoint, and a
// session that renews itself. An instance that meets any trouble dies and is replaced.
func (l *Load) Fleet(fleet Fleet) {
	l.Go(func(ctx context.Context) {
		for ctx.Err() == nil {
			wave, cancel := context.WithTimeout(ctx, fleet.Wave)
			var instances sync.WaitGroup
			for range fleet.Instances {
				instances.Go(func() {
					for l.dawdle(wave, 5*retryPause) {
						l.runInstance(wave, fleet)
					}
				})
			}
			instances.Wait()
			cancel()
		}
	})
}

// KeepAlive renews a lease as a session until ctx ends or the client is closed. If the session
// ends before that, it records the loss. The returned context ends with the session.
func (c *Client) KeepAlive(ctx context.Context, lease int64) (context.Context, *concurrency.Session) {
	alive, cancel := context.WithCancel(ctx)
	session, err := concurrency.NewSession(c.Etcd, concurrency.WithLease(clientv3.LeaseID(lease)), concurrency.WithContext(ctx))
	if err != nil { // Only a closed client refuses.
		cancel()
		return alive, nil
	}
	go func() {
		defer cancel()
		<-session.Done()
		if now := c.recorder.Now(); ctx.Err() == nil && c.Etcd.Ctx().Err() == nil {
			c.recorder.Add(history.Op{Kind: history.Lose, Node: c.node, Call: now, Return: now, Lease: lease, Outcome: history.Unknown})
		}
	}()
	return alive, session
}

func (l *Load) dialAll() *Client {
	c, err := Dial(l.Recorder, l.Endpoints()...)
	if err != nil {
		panic(fmt.Sprint("endpoints that were dialled before are refused: ", err))
	}
	return c
}

// Residents keeps sessions that last, each with a watch. They all begin on the first node or the
// last and only then learn of the others, so those two have reason to send them away.
func (l *Load) Residents(count int) {
	for i := range count {
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, time.Second) {
				l.reside(ctx, l.slot(i%2*(len(l.Endpoints())-1)).node)
			}
		})
	}
}

func (l *Load) reside(ctx context.Context, home string) {
	c := l.dialAll()
	defer c.Close()
	c.Etcd.SetEndpoints(home)
	grant := c.Grant(ctx, residentTTL)
	if grant.Outcome != history.OK {
		return
	}
	ctx, _ = c.KeepAlive(ctx, grant.Lease)
	c.Put(ctx, l.Key("residents/%x", grant.Lease), 0, grant.Lease)
	go func() {
		for Sleep(ctx, time.Second) {
			c.Etcd.SetEndpoints(l.Endpoints()...)
		}
	}()
	l.discover(ctx, c, history.Range{Key: l.Key("blobs/%d", l.random.IntN(blobCount))})
}

func (l *Load) runInstance(ctx context.Context, fleet Fleet) {
	c := l.dialAll()
	var watches sync.WaitGroup
	defer watches.Wait()
	ctx, die := context.WithCancel(ctx)
	defer die()

	// The recipe's clean-up waits for a cluster that may be down, unless its client is closed.
	context.AfterFunc(ctx, c.Close)
	grant := c.Grant(ctx, fleet.TTL)
	if grant.Outcome != history.OK {
		return
	}
	ctx, session := c.KeepAlive(ctx, grant.Lease)
	if session == nil {
		return
	}
	services := max(1, fleet.Instances/instancesPerService)
	service := l.random.IntN(services)
	c.Put(ctx, l.Key("services/%d/%x", service, grant.Lease), 200, grant.Lease)
	c.Put(ctx, l.Key("status/%x", grant.Lease), 200, grant.Lease)
	for range watchesPerInstance {
		watches.Go(func() { l.discover(ctx, c, history.Prefixed(l.Key("services/%d/", l.random.IntN(services)))) })
	}
	for ctx.Err() == nil && l.contend(ctx, c, l.Key("elections/%d", service), session) {
	}
}

// discover lists a service and watches it from the next revision.
func (l *Load) discover(ctx context.Context, c *Client, service history.Range) {
	for l.dawdle(ctx, retryPause) {
		if list := c.Get(ctx, service); list.Outcome == history.OK {
			follower := NewFollower(history.Watch{Name: "discovery", Range: service, Start: list.Revision + 1})
			follower.Follow(ctx, c)
			l.AddWatch(follower.Watch())
		}
	}
}

// contend wins a lock by one of the three ways that share its queue, writes under it and lets it
// go. It reports whether the instance may go on.
func (l *Load) contend(ctx context.Context, c *Client, name string, session *concurrency.Session) bool {
	var grant history.Op
	switch lease := int64(session.Lease()); l.random.IntN(3) {
	case 0:
		grant = c.Lock(ctx, name, lease)
	case 1:
		grant = c.Campaign(ctx, name, lease)
	default:
		grant = c.Mutex(ctx, name, session)
	}
	if grant.Outcome != history.OK {
		return false
	}
	grant, held := c.WithToken(ctx, grant)
	if !held || !c.Fenced(ctx, grant).Wrote() || !l.dawdle(ctx, meanTenure) {
		return false
	}
	if l.chance(30) { // The holder crashes, and its successor must wait for the TTL.
		return false
	}
	// The write after the release plays a former holder's delayed request.
	return c.Release(ctx, grant).Outcome == history.OK && c.Fenced(ctx, grant).Outcome == history.OK
}
