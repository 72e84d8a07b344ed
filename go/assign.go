package tidewater

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/feed"
	"tidewater/internal/sharing"
	"tidewater/internal/wake"
)

const (
	maxPartitions = 4096
	defaultGather = 2 * time.Second
	longestGather = time.Hour
)

// Assignment is a set of partitions that workers share.
type Assignment struct {
	Name string
	// Partitions is their number, from 1 to 4,096. The cluster rejects one other than that in use.
	Partitions int
	// Value is that of each partition's key while this worker owns it, such as its address.
	Value string
	// Gather is how long the first worker waits for others, so that it does not take every partition
	// only to hand most of them on. The default is 2 s, and a negative time means no wait.
	Gather time.Duration
}

// PartitionWork is the work on one partition. The first has the number 0.
type PartitionWork func(ctx context.Context, partition int, grant *Grant) error

// Assign makes the instance a worker, and runs work in a goroutine for each partition that it owns.
//
// The context of work ends when the partition is to move, or its grant has ended. Work must then
// return, and its result is ignored. A partition moves only after that, so work can still save its
// progress under [Grant.Context]. After a mere doubt, work is called again with the same token.
//
// If any work returns by itself, Assign stops the rest and returns that result. If ctx ends, or the
// instance leaves, it returns the cause of ctx or [ErrClosed]. It always waits for all of its work.
func (i *Instance) Assign(ctx context.Context, assignment Assignment, work PartitionWork) error {
	if err := assignment.check(); err != nil {
		return err
	}
	stopped := wake.NewOutcome()
	i.workers.Store(stopped, assignment.Name)
	defer stopped.Set(nil)
	defer i.workers.Delete(stopped)
	ctx, cancel := wake.Either(ctx, i.standing)
	defer cancel()
	enter := func(ctx context.Context) (*claim, error) {
		session, err := i.Session(ctx)
		if err != nil {
			return nil, err
		}
		return session.enterWhileAlive(ctx, assignment.Name, fmt.Sprint("+partitions=", assignment.Partitions), assignment.Value)
	}
	return i.keepClaiming(ctx, "cannot join the workers", enter, func(claim *claim) (bool, error) {
		w := &worker{Assignment: assignment, claim: claim, work: work, owned: map[string]ownership{}, quit: wake.NewOutcome()}
		return w.serve(ctx)
	})
}

func (a Assignment) check() error {
	switch {
	case a.Name == "":
		return invalid("an assignment needs a name")
	case a.Partitions < 1 || a.Partitions > maxPartitions:
		return invalid("there are %d partitions, and there must be from 1 to %d", a.Partitions, maxPartitions)
	case a.Gather > longestGather:
		return invalid("the time to gather is %v, and must be at most %v", a.Gather, longestGather)
	}
	return nil
}

// worker is an instance's part in an assignment, for as long as one claim lasts.
type worker struct {
	Assignment
	claim *claim
	work  PartitionWork
	// owned has the partitions of the latest reply by their keys, even those released since.
	owned map[string]ownership
	// mayOwn means that some call may have been given partitions.
	mayOwn  bool
	running sync.WaitGroup
	// quit is the first reason not to claim again: a rejection, or the result of work that returned by itself.
	quit *wake.Outcome
}

type ownership struct {
	claim *claim
	// recall stops the partition's work, after which it is released.
	recall context.CancelFunc
}

// serve returns when all work has. Unless isOver, the instance claims again.
func (w *worker) serve(ctx context.Context) (isOver bool, err error) {
	serving, stop := wake.Either(ctx, w.claim.ctx)
	w.poll(serving, stop)
	stop()
	go w.leave()
	w.running.Wait()
	select {
	case <-w.quit.Done():
		return true, w.quit.Err()
	default:
		return ctx.Err() != nil, nil
	}
}

// poll follows the store's decisions until ctx ends, the claim is gone or the call is rejected.
func (w *worker) poll(ctx context.Context, stop func()) {
	session, entered := w.claim.session, clock.Now()
	for request := (sharing.Assignment{Value: w.Value}); ; {
		before, err := session.soundRun(ctx)
		if err != nil {
			return
		}
		call := session.client.router.Insist()
		request.Gather = max(entered.Left(max(cmp.Or(w.Gather, defaultGather), 0)), 0)
		reply, err := sharing.Assign(ctx, call, w.claim.onWire(), session.pollWait(), request)
		switch w.mayOwn = w.mayOwn || err == nil || isOutOfRoom(err) || call.Unanswered; {
		case ctx.Err() != nil:
			return
		case isOutOfRoom(err):
			session.client.rejected(ctx, "cannot take partitions", err)
		case err != nil:
			w.quit.Set(asPlainKey(err))
			return
		case reply.Standing == sharing.Gone:
			return
		default:
			request.KnownDigest = reply.Digest
			w.reconcile(reply.Partitions, func(p sharing.Partition) ownership {
				return w.start(ctx, stop, p, newPlace(nil, feed.OriginOf(call, &reply.Header), before))
			})
		}
	}
}

func (w *worker) reconcile(listed []sharing.Partition, start func(sharing.Partition) ownership) {
	earlier := w.owned
	w.owned = make(map[string]ownership, len(listed))
	for _, partition := range listed {
		own, isKnown := earlier[partition.Key]
		if !isKnown {
			own = start(partition)
		} else if partition.ShouldRelease {
			own.recall()
		}
		w.owned[partition.Key] = own
		delete(earlier, partition.Key)
	}
	for _, gone := range earlier {
		gone.claim.lose()
	}
}

func (w *worker) start(ctx context.Context, stop func(), partition sharing.Partition, at *place) ownership {
	claim := w.claim.session.claimOf(partition.Key)
	claim.token, claim.first, claim.isAdmitted = partition.Token, at, true
	wanted, recall := context.WithCancel(ctx)
	if partition.ShouldRelease {
		recall()
	}
	w.running.Go(func() {
		defer recall()
		isOver, err := claim.workWhileHeld(wanted, func(ctx context.Context, grant *Grant) error {
			return w.work(ctx, partition.Number, grant)
		}, func(cause error) {
			claim.session.log.Warn("no longer the owner", "assignment", w.Name, "partition", partition.Number, "cause", cause)
		})
		if isOver && wanted.Err() == nil {
			w.quit.Set(err)
			stop()
		}
	})
	return ownership{claim, recall}
}

// leave withdraws the claim, and then releases the partitions that were given to a call whose answer
// never came. None is given once the claim is gone.
func (w *worker) leave() {
	session := w.claim.session
	for <-w.claim.withdraw().Done(); w.mayOwn && session.ctx.Err() == nil; {
		reply, err := sharing.Assign(session.ctx, session.client.router.Insist(), w.claim.onWire(), 0, sharing.Assignment{Value: w.Value})
		if err != nil || reply.Standing != sharing.Gone {
			session.client.rejected(session.ctx, "cannot leave the workers yet", err)
			continue
		}
		var unseen []string
		for _, partition := range reply.Partitions {
			if _, isKnown := w.owned[partition.Key]; !isKnown {
				unseen = append(unseen, partition.Key)
			}
		}
		session.remove(unseen, nil, false)
		return
	}
}
