package tidewater

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/attach"
	"tidewater/internal/clock"
	"tidewater/internal/conn"
	"tidewater/internal/feed"
	"tidewater/internal/wake"
)

const (
	// A longer upload needs the patience that a write gets, and must not hold up others' renewals.
	mostJoinBytes = 32 << 10
	// An unanswered join that lands later than this keeps its keys and candidacies until its lease expires.
	ghostsLast = 2 * time.Minute
)

// announce opens a session, and puts the keys and enters the elections in one step.
func (r *registrar) announce() (*reading, error) {
	for {
		first, err := r.joinAtOnce()
		if r.views.start(nil); err == attach.ErrDeclined {
			first, err = r.joinInSteps()
		}
		if !errors.Is(err, ErrSessionLost) || r.ctx.Err() != nil {
			return first, err
		}
	}
}

// entry is one attempt to put the keys and enter the elections.
type entry struct {
	standing []*Candidacy
	// claims has the key for each of those.
	claims []string
	ops    []clientv3.Op
}

// newEntry takes a revision that is later than any of a key that the lease may replace.
func (r *registrar) newEntry(lease clientv3.LeaseID, afterGrant int64, keyOf func(name string) string) *entry {
	e := &entry{standing: slices.DeleteFunc(slices.Clone(r.candidacies), func(c *Candidacy) bool { return !c.stands() })}
	for _, stray := range r.strays {
		e.ops = append(e.ops, clientv3.OpDelete(stray))
	}
	for _, key := range r.keys {
		// A copy that arrives late must not undo a newer instance's put.
		isOlder := clientv3.Compare(clientv3.ModRevision(key), "<", afterGrant)
		e.ops = append(e.ops, clientv3.OpTxn(r.unlessDrained(key, isOlder), []clientv3.Op{r.put(key, lease)}, []clientv3.Op{clientv3.OpGet(key)}))
	}
	for _, candidacy := range e.standing {
		c := claim{queue: candidacy.name + "/", key: keyOf(candidacy.name), value: candidacy.value}
		e.claims, e.ops = append(e.claims, c.key), append(e.ops, c.creation(lease))
	}
	return e
}

// joinInSteps uses etcd's API.
func (r *registrar) joinInSteps() (*reading, error) {
	session, err := r.client.NewSession(r.ctx, r.ttl)
	if err != nil {
		return nil, err
	}
	r.session = session
	// Nobody is sent to an instance that knows nothing yet.
	if err := r.views.listed.Wait(r.ctx); err != nil {
		return nil, err
	}
	ctx, cancel := wake.Either(r.ctx, session.ctx)
	defer cancel()
	e := r.newEntry(session.id, session.grantedAt+1, func(name string) string { return session.claimKey(name, "") })
	call, before := r.client.router.Insist(), session.run.Load()
	answers, err := session.transact(ctx, call, len(e.ops), func(i int) clientv3.Op { return e.ops[i] })
	if r.mayReturn = mayHavePutUnseen(call, err); err != nil {
		return nil, session.explain(err)
	}
	return r.entered(e, call, answers, before)
}

// joinAtOnce uses Attach, and begins the views with the same answer unless they have begun.
func (r *registrar) joinAtOnce() (*reading, error) {
	if r.views.hasStarted.Load() {
		if err := r.views.listed.Wait(r.ctx); err != nil {
			return nil, err
		}
	}
	join := attach.Join{TTL: secondsOf(r.ttl), ID: 1 + rand.Int64N(math.MaxInt64)}
	e, link, joined, err := r.repeatJoin(&join)
	if err == nil {
		return r.joined(e, link, joined)
	}
	if join.Attempt > 0 {
		r.strays, r.ghosts, r.lastGhost = append(r.strays, join.Witnesses...), r.ghosts+int(join.Attempt), clock.Now()
	}
	return nil, err
}

// repeatJoin sends the join until it is answered. That answer settles every earlier attempt.
func (r *registrar) repeatJoin(join *attach.Join) (*entry, *conn.Link, *attach.Request, error) {
	for retry := (conn.Retry{Patient: true}); ; {
		link, err := r.client.router.Link(r.ctx)
		if err != nil {
			return nil, nil, nil, err
		}
		// The instance may have resigned while it waited.
		e := r.entryOf(join)
		join.Txn, err = encodeTxn(e.ops)
		if err != nil || len(e.ops) > maxBatch || len(join.Txn) > mostJoinBytes || len(r.views.views) > maxBatch {
			return nil, nil, nil, attach.ErrDeclined
		}
		joined, err := r.sendJoin(r.client.streams.On(link, retry), *join)
		if err != nil || joined.Err == nil {
			return e, link, joined, err
		}
		if joined.MayBeApplied {
			join.Attempt, join.Witnesses = join.Attempt+1, slices.Concat(join.Witnesses, without(e.claims, join.Witnesses))
		}
		if err := retry.Wait(r.ctx, link, joined.Err); err != nil {
			return nil, nil, nil, err
		}
	}
}

// entryOf also deletes the candidacies that earlier attempts may have made, and that have since resigned.
func (r *registrar) entryOf(join *attach.Join) *entry {
	// The lease's id is not known yet, so the candidacies are named after the join.
	e := r.newEntry(attach.NewLease, attach.NewLease, func(name string) string { return fmt.Sprintf("%s/%x-0", name, join.ID) })
	for _, resigned := range without(join.Witnesses, e.claims) {
		e.ops = append(e.ops, clientv3.OpDelete(resigned))
	}
	return e
}

func without(keys, others []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return slices.Contains(others, key) })
}

// sendJoin waits for the outcome. If the instance gives up first, a lease that comes after all is revoked.
func (r *registrar) sendJoin(stream *attach.Stream, join attach.Join) (*attach.Request, error) {
	if stream == nil {
		return nil, attach.ErrDeclined
	}
	leave := stream.Seat()
	if leave == nil {
		return nil, attach.ErrDeclined
	}
	var views *attach.Group
	if !r.views.hasStarted.Load() && len(r.views.views) > 0 {
		views = r.views.newStreamGroup(false)
	}
	request := stream.Join(r.views.ctx, join, views)
	select {
	case <-request.Done:
		if leave(); request.Err == nil {
			r.views.start(views)
		}
		return request, nil
	case <-r.ctx.Done():
		r.views.start(views)
		go func() {
			<-request.Done
			if leave(); request.Err == nil {
				r.sessionOf(stream.Link, request).end(errSessionClosed)
			}
		}()
		return nil, r.client.router.GaveUp(r.ctx)
	}
}

func (r *registrar) sessionOf(link *conn.Link, join *attach.Request) *Session {
	return r.client.sessionOf(join.Lease, join.TTL, feed.Origin{Link: link, Cluster: join.Cluster, Revision: join.GrantedAt, Sent: join.Sent})
}

func (r *registrar) joined(e *entry, link *conn.Link, join *attach.Request) (*reading, error) {
	r.session, r.mayReturn = r.sessionOf(link, join), false
	from := feed.Origin{Link: link, Cluster: join.Cluster, Revision: join.Txn.GetHeader().GetRevision(), Sent: join.Sent}
	var answers []answer
	for _, response := range join.Txn.GetResponses() {
		answers = append(answers, answer{response, from})
	}
	if len(answers) != len(e.ops) {
		return nil, fmt.Errorf("tidewater: the node answered %d operations of %d", len(answers), len(e.ops))
	}
	// A renewal may have begun another run already, and that one began after the transaction's read.
	return r.entered(e, &conn.Call{}, answers, r.session.first)
}

// entered takes the answers to an entry's operations.
func (r *registrar) entered(e *entry, call *conn.Call, answers []answer, before *run) (first *reading, err error) {
	session := r.session
	if len(r.strays) > 0 {
		go session.sweep(r.strays, answers[0].from)
	}
	answers, r.strays = answers[len(r.strays):], nil
	r.noteLook(answers)
	isTheirs := func(put answer) bool {
		return !put.GetResponseTxn().GetSucceeded() && !session.owns(keyIn(put.ResponseOp))
	}
	switch {
	case len(r.keys) == 0:
		first = &reading{run: before}
	case !slices.ContainsFunc(answers[:len(r.keys)], isTheirs):
		first = &reading{from: answers[0].from, run: before.forKeys(answers[0].from.Sent)}
	default:
		ctx, cancel := wake.Either(r.ctx, session.ctx)
		defer cancel()
		// Whoever put it came before this instance, unless an earlier attempt was applied.
		if first, err = r.mend(ctx, func(*mvccpb.KeyValue) bool { return !call.Unanswered }); err != nil {
			return nil, session.explain(err)
		}
	}
	for i, candidacy := range e.standing {
		claim := session.claimOf(e.claims[i])
		claim.queue, claim.value = candidacy.name+"/", candidacy.value
		claim.created(call, answers[len(r.keys)+i], before)
		candidacy.setEntered(claim)
	}
	return first, nil
}

// sweep deletes the candidacies of unanswered joins if they turn up after from. Nobody works under one,
// so it would leave its election without a leader until its lease expired.
func (s *Session) sweep(strays []string, from feed.Origin) {
	ctx, cancel := context.WithTimeout(s.ctx, ghostsLast)
	defer cancel()
	isThere := func(_ string, kv *mvccpb.KeyValue) bool { return kv != nil }
	for ctx.Err() == nil {
		s.awaitChange(ctx, from, clock.NewLatest(from.Sent), strays, isThere)
		answers, err := s.read(ctx, strays)
		if err == nil && slices.ContainsFunc(answers, func(a answer) bool { return keyIn(a.ResponseOp) != nil }) {
			answers, err = s.transact(ctx, s.client.router.Insist(), len(strays), func(i int) clientv3.Op { return clientv3.OpDelete(strays[i]) })
		}
		if err != nil {
			s.client.rejected(ctx, "cannot delete an earlier attempt's candidacy", err)
			continue
		}
		from = answers[0].from
	}
}

// encodeTxn returns the request that clientv3 would send, or nothing if there are no operations.
func encodeTxn(ops []clientv3.Op) (encoded []byte, err error) {
	if len(ops) > 0 {
		_, err = clientv3.NewKVFromKVClient(txnEncoder{into: &encoded}, nil).Txn(context.Background()).Then(ops...).Commit()
	}
	return encoded, err
}

type txnEncoder struct {
	pb.KVClient
	into *[]byte
}

func (t txnEncoder) Txn(_ context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (_ *pb.TxnResponse, err error) {
	*t.into, err = proto.Marshal(request)
	return &pb.TxnResponse{}, err
}
