package tidewater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/conn"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// freshFor is how long a read that found a claim first may stand in for a new one.
const freshFor = time.Second

var errReleased = fmt.Errorf("%w: it was released", ErrFenced)

// claim is a place in the queue behind a lock or an election.
//
// Each contender puts a leased key under "<name>/". The oldest key holds the name, and the revision
// that created it is the fencing token. This is the layout of etcd's own recipes, so their clients
// and this one exclude each other. But here a contender learns in one step that nobody is ahead and
// that its own key still exists, so one whose lease has ended is never told that it won.
type claim struct {
	session           *Session
	queue, key, value string
	// isShared is set for a reader's or a semaphore's claim, whose turn the store decides.
	isShared bool
	// isTry has the key put only if the queue is empty, or tries that overlap would take each other for holders.
	isTry bool
	// isAdmitted means that the store has said that the claim holds. It then does while its key lasts.
	isAdmitted bool
	// ctx ends when the place is given up, or known to be gone.
	ctx      context.Context
	end      context.CancelCauseFunc
	withdraw func() *wake.Outcome

	// These are set when the key is created. That may not have shown its place.
	token     int64
	first     *place
	mayReturn bool
}

// place is what one read showed of a claim.
type place struct {
	// ahead has the nearest first.
	ahead []*mvccpb.KeyValue
	from  feed.Origin
	// run had begun before the read was sent.
	run *run
}

func newPlace(ahead []*mvccpb.KeyValue, from feed.Origin, before *run) *place {
	return &place{ahead, from, before.forKeys(from.Sent)}
}

// newClaim picks a key that no other claim has, so two goroutines of one session queue like strangers.
// The key's suffix tells the store with whom the claim shares the name, and is empty for nobody.
func (s *Session) newClaim(name, suffix, value string) *claim {
	c := s.claimOf(s.claimKey(name, suffix))
	c.queue, c.value, c.isShared = name+"/", value, suffix != ""
	return c
}

func (s *Session) claimKey(name, suffix string) string {
	return fmt.Sprintf("%s/%x-%d%s", name, int64(s.id), s.claims.Add(1)-1, suffix)
}

func (s *Session) claimOf(key string) *claim {
	c := &claim{session: s, key: key}
	c.ctx, c.end = context.WithCancelCause(s.ctx)
	c.withdraw = sync.OnceValue(func() *wake.Outcome {
		c.end(errReleased)
		s.holders.remove(c)
		return s.remove([]string{c.key}, nil, c.mayReturn)
	})
	return c
}

// lose ends a claim whose key is no longer the session's, so that the lease protects its work no more.
func (c *claim) lose() {
	c.end(ErrFenced)
	c.session.holders.remove(c)
}

// creation creates the key once, however often it is sent, and reads those ahead of it: the nearest,
// or all of them if one has no lease.
func (c *claim) creation(lease clientv3.LeaseID) clientv3.Op {
	newestFirst := clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortDescend)
	look := clientv3.OpTxn(
		[]clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(c.queue), "!=", clientv3.NoLease).WithPrefix()},
		[]clientv3.Op{clientv3.OpGet(c.queue, clientv3.WithLastCreate()...)},
		[]clientv3.Op{clientv3.OpGet(c.queue, clientv3.WithPrefix(), newestFirst)},
	)
	put := clientv3.OpPut(c.key, c.value, clientv3.WithLease(lease))
	if c.isTry {
		put = when(clientv3.Compare(clientv3.CreateRevision(c.queue), "=", 0).WithPrefix(), put)
	}
	return clientv3.OpTxn(
		[]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(c.key), "=", 0)},
		[]clientv3.Op{look, put},
		[]clientv3.Op{clientv3.OpGet(c.key)},
	)
}

func (c *claim) created(call *conn.Call, answer answer, before *run) {
	c.mayReturn = call.Unanswered
	if answer.GetResponseTxn().GetSucceeded() {
		c.token, c.first = answer.from.Revision, newPlace(keysIn(answer.ResponseOp), answer.from, before)
	} else {
		c.token = keyIn(answer.ResponseOp).CreateRevision
	}
}

// enter joins a queue. If ctx ends, nothing more is sent, but an attempt in flight is still heard
// out. Otherwise every cancellation would leave a key that may turn up at any time.
func (s *Session) enter(ctx context.Context, name, suffix, value string, mayQueue bool) (*claim, error) {
	select {
	case s.roomForClaim <- struct{}{}:
	case <-ctx.Done():
		return nil, s.client.router.GaveUp(ctx)
	}
	c, outcome := s.newClaim(name, suffix, value), make(chan error)
	c.isTry = !mayQueue && !c.isShared
	go func() {
		defer func() { <-s.roomForClaim }()
		call, before := s.client.router.Insist(), s.run.Load()
		call.HearOut = s.ctx
		answers, err := s.transact(ctx, call, 1, func(int) clientv3.Op { return c.creation(s.id) })
		if err == nil {
			c.created(call, answers[0], before)
		} else if c.mayReturn = call.Unanswered; c.mayReturn {
			c.withdraw()
		} else {
			c.end(err)
		}
		select {
		case outcome <- err:
		case <-ctx.Done():
			if err == nil {
				c.withdraw()
			}
		}
	}()
	select {
	case err := <-outcome:
		if err != nil {
			return nil, s.explain(err)
		}
		return c, nil
	case <-ctx.Done():
		return nil, s.explain(s.client.router.GaveUp(ctx))
	}
}

// enterWhileAlive is enter for a context that outlasts the session.
func (s *Session) enterWhileAlive(ctx context.Context, name, suffix, value string) (*claim, error) {
	ctx, cancel := wake.Either(ctx, s.ctx)
	defer cancel()
	claim, err := s.enter(ctx, name, suffix, value, true)
	return claim, s.explain(err)
}

// look fails with ErrFenced if the key is gone. It gives up one that shares its revision with another
// in the queue, since neither would be ahead and no fence could tell them apart.
func (c *claim) look(ctx context.Context) (*place, error) {
	before, err := c.session.soundRun(ctx)
	if err != nil {
		return nil, err
	}
	read := clientv3.OpGet(c.key)
	if !c.isAdmitted {
		read = clientv3.OpGet(c.queue, append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(c.token), clientv3.WithLimit(2))...)
	}
	call := c.session.client.router.Insist()
	reply, err := conn.KV(call).Txn(ctx).
		If(c.fence().Cmp(), clientv3.Compare(clientv3.LeaseValue(c.key), "=", c.session.id)).
		Then(read).
		Commit()
	if err != nil {
		return nil, err
	}
	if !reply.Succeeded {
		c.lose()
		return nil, ErrFenced
	}
	ahead := slices.DeleteFunc(keysIn(reply.Responses[0]), func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == c.key })
	if len(ahead) > 0 && ahead[0].CreateRevision == c.token {
		c.withdraw()
		return nil, ErrFenced
	}
	return newPlace(ahead, feed.OriginOf(call, reply.Header), before), nil
}

// await waits for the claim's turn, starting from a known place if there is one. It fails with
// ErrFenced if the claim ends first, and with ErrLocked if somebody is ahead and it may not queue.
func (c *claim) await(ctx context.Context, at *place, mayQueue bool) (grant *Grant, err error) {
	waiting, cancel := wake.Either(ctx, c.ctx)
	defer cancel()
	for ; c.ctx.Err() == nil; at = nil {
		if c.isShared && !c.isAdmitted {
			if at, err = c.awaitAdmission(waiting, mayQueue); err != nil {
				break
			}
		}
		if at == nil || len(at.ahead) == 0 && at.from.Sent.Elapsed() > freshFor {
			if at, err = c.look(waiting); err != nil {
				break
			}
		}
		for _, kv := range at.ahead {
			if kv.Lease == 0 {
				return nil, fmt.Errorf("%w: delete %q", ErrPlainKey, kv.Key)
			}
		}
		switch {
		case len(at.ahead) > 0 && !mayQueue:
			return nil, ErrLocked
		case len(at.ahead) > 0:
			next := at.ahead[0]
			c.session.awaitChange(waiting, at.from, at.run.proof, []string{string(next.Key)}, func(_ string, kv *mvccpb.KeyValue) bool {
				return kv.GetLease() == 0 || kv.CreateRevision != next.CreateRevision
			})
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
		// Otherwise the answer was so long on its way that the lease may have ended since.
		case !at.run.inDoubt() && c.session.holders.add(c):
			return newGrant(c, at), nil
		}
	}
	if c.ctx.Err() != nil {
		return nil, fenced(context.Cause(c.ctx))
	}
	return nil, err
}

// workWhileHeld runs work under each grant of the claim, and then gives the claim up. It tells onLoss
// why a grant ended under its work. Unless isOver, the claim was lost, and its owner may make another.
func (c *claim) workWhileHeld(ctx context.Context, work func(context.Context, *Grant) error, onLoss func(error)) (isOver bool, err error) {
	defer c.withdraw()
	for at := c.first; ctx.Err() == nil; at = nil {
		grant, err := c.await(ctx, at, true)
		if err != nil {
			return !errors.Is(err, ErrFenced), err
		}
		working, cancel := wake.Either(ctx, grant.ctx)
		err = work(working, grant)
		cancel()
		if grant.Err() == nil {
			return true, err
		}
		onLoss(grant.Err())
	}
	return true, nil
}

func (c *claim) fence() Fence { return Fence{Key: c.key, Token: c.token} }

func fenced(cause error) error {
	if errors.Is(cause, ErrFenced) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrFenced, cause)
}
