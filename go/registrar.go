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
	// viewsListed holds the keys back, so that nobody is sent to an instance that knows nothing yet.
	viewsListed *wake.Outcome

	ctx       context.Context
	cancel    context.CancelCauseFunc
	starting  sync.Once
	running   sync.WaitGroup
	announced *wake.Outcome
	// These belong to the goroutine, until stop returns.
	session   *Session
	mayReturn bool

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
}

func newRegistrar(c *Client, plan Plan, candidacies []*Candidacy, viewsListed *wake.Outcome) *registrar {
	r := &registrar{
		client: c, ttl: plan.TTL, keys: slices.Sorted(maps.Keys(plan.Keys)), values: maps.Clone(plan.Keys),
		candidacies: candidacies, viewsListed: viewsListed, announced: wake.NewOutcome(),
	}
	r.ctx, r.cancel = context.WithCancelCause(c.ctx)
	return r
}

func (r *registrar) start() {
	r.starting.Do(func() {
		if r.ttl == 0 {
			r.announced.Set(nil)
			r.cancel(invalid("the plan has no TTL, so the instance has no session"))
			return
		}
		r.running.Go(r.run)
	})
}

// stop returns the latest session, if there has been one.
func (r *registrar) stop() *Session {
	r.cancel(ErrClosed)
	r.starting.Do(func() { r.announced.Set(ErrClosed) })
	r.running.Wait()
	r.show(registrationStatus{})
	return r.session
}

func (r *registrar) abandon() {
	if session := r.stop(); session != nil {
		session.end(errSessionClosed)
	}
}

func (r *registrar) run() {
	first, err := r.announce()
	if r.ctx.Err() != nil {
		err = ErrClosed
	}
	if err != nil {
		if r.ctx.Err() == nil && r.session != nil {
			r.session.end(errSessionClosed)
		}
		r.announced.Set(err)
		r.cancel(err)
		return
	}
	r.showReading(first)
	r.announced.Set(nil)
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

// announce opens a session, and then puts the keys and enters the elections in one step.
func (r *registrar) announce() (*reading, error) {
	for {
		session, err := r.client.NewSession(r.ctx, r.ttl)
		if err != nil {
			return nil, err
		}
		r.session = session
		if err := r.viewsListed.Wait(r.ctx); err != nil {
			return nil, err
		}
		var claims []*claim
		for _, candidacy := range r.candidacies {
			claims = append(claims, session.newClaim(candidacy.name, candidacy.value))
		}
		call, before := r.client.router.Insist(), session.run.Load()
		answers, err := transact(r.ctx, call, len(r.keys)+len(claims), func(i int, _ int64) clientv3.Op {
			if i < len(r.keys) {
				return r.put(r.keys[i])
			}
			return claims[i-len(r.keys)].creation()
		})
		r.mayReturn = call.Unanswered
		if err = session.explain(err); errors.Is(err, ErrSessionLost) && r.ctx.Err() == nil {
			continue
		} else if err != nil {
			return nil, err
		}
		for i, claim := range claims {
			claim.created(call, answers[len(r.keys)+i], before)
			r.candidacies[i].entered.Store(claim)
		}
		first := &reading{run: before}
		if len(answers) > 0 {
			first.from = answers[0].from
		}
		return first, nil
	}
}

func (r *registrar) put(key string) clientv3.Op {
	return clientv3.OpPut(key, r.values[key], clientv3.WithLease(r.session.id))
}

// keep returns when the session is lost, or the instance leaves. A new session has no reading.
func (r *registrar) keep(last *reading) {
	session := r.session
	ctx, cancel := wake.Either(r.ctx, session.ctx)
	defer cancel()
	for isNew := last == nil; ctx.Err() == nil; last = nil {
		if last == nil {
			var err error
			if last, err = r.mend(ctx, isNew); err != nil {
				if !errors.Is(session.explain(err), ErrSessionLost) {
					r.client.rejected(ctx, "cannot register again", err)
				}
				continue
			}
			isNew = false
			r.showReading(last)
		}
		theirs := last.theirs
		watching, stop := wake.Either(ctx, last.run.ctx)
		changed := false
		if len(r.keys) == 0 {
			<-watching.Done()
		} else {
			changed = r.client.awaitEvent(watching, last.from, r.keys, func(event *mvccpb.Event) bool {
				return isDeletion(event) || session.owns(event.Kv) == slices.Contains(theirs, string(event.Kv.Key))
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

// mend reads the keys, and puts those that are free. It leaves another process's alone, or two with
// one id would fight without end.
//
// A restore leaves the instance's own keys under a lease that nobody renews. So a new session also
// takes a key that has its value, which changes nothing for those who follow it.
func (r *registrar) mend(ctx context.Context, isNew bool) (*reading, error) {
	for ; ; isNew = false {
		before, err := r.session.soundRun(ctx)
		if err != nil {
			return nil, err
		}
		answers, err := transact(ctx, r.client.router.Insist(), len(r.keys), func(i int, _ int64) clientv3.Op { return clientv3.OpGet(r.keys[i]) })
		if err != nil {
			return nil, err
		}
		found := &reading{run: before}
		var puts []clientv3.Op
		for i, key := range r.keys {
			var kv *mvccpb.KeyValue
			if kvs := keysIn(answers[i].ResponseOp); len(kvs) > 0 {
				kv = kvs[0]
			}
			switch found.from = answers[0].from; {
			case r.session.owns(kv):
			case kv == nil || isNew && string(kv.Value) == r.values[key]:
				puts = append(puts, when(clientv3.Compare(clientv3.ModRevision(key), "=", kv.GetModRevision()), r.put(key)))
			default:
				found.theirs = append(found.theirs, key)
			}
		}
		if len(puts) == 0 {
			return found, nil
		}
		call := r.client.router.Insist()
		_, err = transact(ctx, call, len(puts), func(i int, _ int64) clientv3.Op { return puts[i] })
		if r.mayReturn = r.mayReturn || call.Unanswered; err != nil {
			return nil, err
		}
		r.session.log.Info("registered again")
	}
}
