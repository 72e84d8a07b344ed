package tidewater

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

// registrar keeps an instance's session and keys. It opens another session if one is lost, and puts
// a key again if it is deleted.
type registrar struct {
	client      *Client
	ttl         time.Duration
	keys        []string
	values      map[string]string
	candidacies []*Candidacy
	// drains has the key of the drain for each listing that can be drained.
	drains map[string]string
	// records has the key of the record for each of those.
	records map[string]string
	views   *viewSet

	ctx       context.Context
	cancel    context.CancelCauseFunc
	starting  sync.Once
	running   sync.WaitGroup
	announced wake.Attempts
	// These belong to the goroutine, until stop returns.
	session   *Session
	mayReturn bool
	// ghosts counts the joins that went unanswered. Each may have been made, or be made yet, under a
	// lease that nobody renews. strays are their candidacies, until those have been deleted.
	ghosts    int
	lastGhost clock.Moment
	strays    []string
	// seen is the revision of the last look at the keys.
	seen int64
	// settled is the session under which they were last as they should be, and theirs are those
	// that another process then had.
	settled *Session
	theirs  []string

	changed wake.Signal
	mu      sync.Mutex
	status  registrationStatus
}

// reading is what one look at the keys showed.
type reading struct {
	from feed.Origin
	run  *run
	// theirs are the keys that another process has.
	theirs []string
	// drains are the keys of the drains that keep listings from being put.
	drains []string
}

func newRegistrar(c *Client, plan Plan, candidacies []*Candidacy, views *viewSet) *registrar {
	values, drains := plan.allKeys()
	r := &registrar{
		client: c, ttl: plan.TTL, keys: slices.Sorted(maps.Keys(values)), values: values, drains: drains,
		records: plan.records(), candidacies: candidacies, views: views,
	}
	r.ctx, r.cancel = context.WithCancelCause(c.ctx)
	return r
}

func (r *registrar) start() {
	r.starting.Do(func() {
		if r.ttl == 0 {
			r.announced.Finish(nil)
			r.cancel(invalid("the plan has no TTL, so the instance has no session"))
			return
		}
		r.running.Go(r.run)
	})
}

// stop returns the latest session, if there has been one.
func (r *registrar) stop() *Session {
	r.cancel(ErrClosed)
	r.starting.Do(func() { r.announced.Finish(ErrClosed) })
	r.running.Wait()
	// The drain may still take locks.
	r.show(registrationStatus{state: Unlisted, session: r.current().session})
	return r.session
}

func (r *registrar) abandon() {
	if session := r.stop(); session != nil {
		session.end(errSessionClosed)
	}
}

func (r *registrar) run() {
	defer r.announced.Finish(ErrClosed)
	first, err := r.announce()
	for pause := pauseAfterRejection; err != nil && r.ctx.Err() == nil; pause = min(2*pause, longestPauseAfterRejection) {
		// A part of the keys may have been put.
		if r.session != nil {
			r.session.end(errSessionClosed)
		}
		r.announced.Fail(err)
		r.client.log.Warn("cannot register", "cause", err)
		if clock.Sleep(r.ctx, clock.Jitter(pause)) {
			first, err = r.announce()
		}
	}
	if r.ctx.Err() != nil {
		return
	}
	r.settled, r.theirs = r.session, first.theirs
	r.showReading(first)
	r.announced.Finish(nil)
	for r.keep(first); r.ctx.Err() == nil; {
		r.show(registrationStatus{})
		session, err := r.client.NewSession(r.ctx, r.ttl)
		if err != nil {
			r.client.rejected(r.ctx, "cannot open a new session", err)
			continue
		}
		r.session, r.mayReturn = session, false
		r.keep(nil)
	}
}

// mayHavePutUnseen is true after a failure too, since a part of the keys may have been put by then.
func mayHavePutUnseen(call *conn.Call, err error) bool { return call.Unanswered || err != nil }

func (r *registrar) noteLook(answers []answer) {
	if len(answers) > 0 {
		r.seen = answers[len(answers)-1].from.Revision
	}
}

func (r *registrar) put(key string, lease clientv3.LeaseID) clientv3.Op {
	return clientv3.OpPut(key, r.values[key], clientv3.WithLease(lease))
}

// unlessDrained adds to a put's condition that the key is not drained, if it can be.
func (r *registrar) unlessDrained(key string, condition clientv3.Cmp) []clientv3.Cmp {
	if drain, ok := r.drains[key]; ok {
		return []clientv3.Cmp{condition, clientv3.Compare(clientv3.CreateRevision(drain), "=", 0)}
	}
	return []clientv3.Cmp{condition}
}

// keep returns when the session is lost, or the instance leaves. A new session has no reading.
func (r *registrar) keep(last *reading) {
	session := r.session
	ctx, cancel := wake.Either(r.ctx, session.ctx)
	defer cancel()
	for ; ctx.Err() == nil; last = nil {
		if last == nil {
			var err error
			if last, err = r.mend(ctx, r.wasOwn); err != nil {
				if !errors.Is(session.explain(err), ErrSessionLost) {
					r.client.rejected(ctx, "cannot register again", err)
				}
				continue
			}
			r.settled, r.theirs = session, last.theirs
			r.showReading(last)
		}
		theirs, drains := last.theirs, last.drains
		watching, stop := wake.Either(ctx, last.run.ctx)
		changed := false
		if len(r.keys) == 0 {
			<-watching.Done()
		} else {
			changed = session.awaitChange(watching, last.from, last.run.proof, slices.Concat(r.keys, drains), func(key string, kv *mvccpb.KeyValue) bool {
				switch {
				case slices.Contains(drains, key):
					return kv == nil
				case slices.Contains(drains, r.drains[key]):
					return kv != nil
				}
				return kv == nil || session.owns(kv) == slices.Contains(theirs, key)
			})
		}
		stop()
		if last.run = last.run.frozen(); changed && len(theirs) == 0 {
			r.show(registrationStatus{state: Unlisted, session: session})
		} else {
			r.showReading(last)
		}
	}
}

// wasOwn reports whether a key is left from the instance's last session. A restore leaves it under a
// lease that nobody renews, so then it goes by the value, unless the key has been put since.
func (r *registrar) wasOwn(kv *mvccpb.KeyValue) bool {
	if key := string(kv.Key); r.session.cluster.Load() != r.settled.cluster.Load() {
		return string(kv.Value) == r.values[key] && !slices.Contains(r.theirs, key) && !r.session.isSiblingOf(kv.Lease)
	}
	return r.settled.owns(kv)
}

// mend reads the keys, and puts those that are free or that it mayTake, once. It leaves another
// process's alone otherwise, or two with one id would fight without end.
func (r *registrar) mend(ctx context.Context, mayTake func(*mvccpb.KeyValue) bool) (*reading, error) {
	for isFirst := true; ; isFirst = false {
		before, err := r.session.soundRun(ctx)
		if err != nil {
			return nil, err
		}
		keys := slices.AppendSeq(slices.Clone(r.keys), maps.Values(r.drains))
		answers, err := r.session.read(ctx, keys)
		if err != nil {
			return nil, err
		}
		r.noteLook(answers)
		found := &reading{run: before}
		if len(answers) > 0 {
			found.from, found.run = answers[0].from, before.forKeys(answers[0].from.Sent)
		}
		hasMetGhost := false
		isFree := func(kv *mvccpb.KeyValue) bool {
			if kv == nil || r.session.owns(kv) || isFirst && mayTake(kv) {
				return true
			}
			// A twin with the same values is taken for one too, but only soon after, and as often as there may be any.
			isGhost := r.ghosts > 0 && r.lastGhost.Elapsed() < ghostsLast && string(kv.Value) == r.values[string(kv.Key)]
			hasMetGhost = hasMetGhost || isGhost
			return isGhost
		}
		var puts []clientv3.Op
		for i, key := range r.keys {
			drain, isDrainable := r.drains[key]
			switch kv := keyIn(answers[i].ResponseOp); {
			case r.session.owns(kv):
			case isDrainable && keyIn(answers[slices.Index(keys, drain)].ResponseOp) != nil:
				found.drains = append(found.drains, drain)
			// A listing belongs to whoever has its record.
			case isFree(kv) && (!isDrainable || isFree(keyIn(answers[slices.Index(keys, r.records[key])].ResponseOp))):
				isAsRead := clientv3.Compare(clientv3.ModRevision(key), "=", kv.GetModRevision())
				puts = append(puts, clientv3.OpTxn(r.unlessDrained(key, isAsRead), []clientv3.Op{r.put(key, r.session.id)}, nil))
			default:
				found.theirs = append(found.theirs, key)
			}
		}
		if hasMetGhost {
			r.ghosts--
		}
		// It was a restore that took them, and so perhaps no other process.
		if len(found.theirs) > 0 && found.from.Cluster != r.session.cluster.Load() {
			r.session.end(errSessionClosed)
			return nil, errSessionClosed
		}
		if len(puts) == 0 {
			return found, nil
		}
		if r.current().state == Listed {
			r.show(registrationStatus{state: Unlisted, session: r.session})
		}
		call := r.client.router.Insist()
		answers, err = r.session.transact(ctx, call, len(puts), func(i int) clientv3.Op { return puts[i] })
		if r.mayReturn = r.mayReturn || mayHavePutUnseen(call, err); err != nil {
			return nil, err
		}
		r.noteLook(answers)
		r.session.log.Info("registered again")
	}
}
