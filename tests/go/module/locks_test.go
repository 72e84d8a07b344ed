package module

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater"
	"tidewater/tidewatertest"
)

func (s *site) session(client *tidewater.Client) *tidewater.Session {
	return must(client.NewSession(s.ctx, longTTL))
}

func TestACutOffLeaderStopsBeforeItsSuccessorBegins(t *testing.T) {
	s := start(t, 1)
	path := tidewatertest.NewPath(t, s.Endpoints())
	first := s.join(s.client(path.Config()), member("a", shortTTL))
	grants, _ := s.lead(first.Candidacy("/leader"))
	grant := receive(s, grants)
	path.Cut()
	second := s.join(s.admin, member("b", longTTL))
	successions, _ := s.lead(second.Candidacy("/leader"))

	successor := receive(s, successions)
	require.Error(t, grant.Err())
	require.Error(t, grant.Context().Err())
	require.True(t, grant.ValidUntil().Before(time.Now()))
	require.NotEqual(t, tidewater.Listed, first.Registration())
	_, err := s.admin.Fenced(grant.Fence()).Put(s.ctx, "/ledger", "late")
	require.ErrorIs(t, err, tidewater.ErrFenced)

	path.Heal()
	require.NoError(t, second.Leave(s.ctx, nil))
	for receive(s, grants).Token() < successor.Token() {
	}
	require.ErrorIs(t, grant.Err(), tidewater.ErrFenced)
}

// Leases do not age while the store is down.
func TestAGrantComesBackFromDoubtOnlyAsANewOne(t *testing.T) {
	s := start(t, 1)
	session := must(s.admin.NewSession(s.ctx, 10*time.Second))
	kept, taken := must(session.Lock(s.ctx, "/kept")), must(session.Lock(s.ctx, "/taken"))
	s.Nodes()[0].Kill()
	receive(s, kept.Context().Done())
	require.ErrorIs(t, kept.Err(), tidewater.ErrInDoubt)
	s.until("the session is in doubt", func() bool { return errors.Is(session.Err(), tidewater.ErrInDoubt) })

	require.NoError(t, s.StartAll())
	s.delete("/taken/")
	resumed := must(kept.Resume(s.ctx))
	require.NoError(t, resumed.Err())
	require.Equal(t, kept.Token(), resumed.Token())
	require.ErrorIs(t, kept.Err(), tidewater.ErrInDoubt)
	_, err := taken.Resume(s.ctx)
	require.ErrorIs(t, err, tidewater.ErrFenced)
}

func TestALapsedCandidateIsNotToldThatItWon(t *testing.T) {
	s := start(t, 1)
	holder, lapsed := must(s.session(s.admin).Lock(s.ctx, "/lock")), s.session(s.admin)
	outcome := make(chan error)
	go func() {
		_, err := lapsed.Lock(s.ctx, "/lock")
		outcome <- err
	}()
	s.untilCount("/lock/", 2)
	require.NoError(t, tidewatertest.Expire(s.ctx, s.admin, lapsed))
	require.NoError(t, holder.Release(s.ctx))
	require.ErrorIs(t, receive(s, outcome), tidewater.ErrSessionLost)
}

func TestAWinThatIsSlowToArriveIsNotBelieved(t *testing.T) {
	s := start(t, 1)
	var path *tidewatertest.Path
	p := s.proxy(func(_ *proxy, c call) error {
		err := c.forward()
		if c.kind == "Write" && err == nil {
			path.Cut()
			go func() {
				defer path.Heal()
				for list, err := s.admin.Get(s.ctx, "/lock/", clientv3.WithPrefix()); err == nil && list.Count > 0; time.Sleep(poll) {
					list, err = s.admin.Get(s.ctx, "/lock/", clientv3.WithPrefix())
				}
			}()
		}
		return err
	})
	path = tidewatertest.NewPath(t, []string{p.address})
	_, err := must(s.client(path.Config()).NewSession(s.ctx, shortTTL)).Lock(s.ctx, "/lock")
	require.ErrorIs(t, err, tidewater.ErrSessionLost)
}

func TestSlowHandlersDoNotDelayTheLossOfALock(t *testing.T) {
	s := start(t, 1)
	instance := s.join(s.client(tidewater.Config{}), member("a", longTTL))
	view := instance.View(tidewater.Prefix("/peers/"))
	go func() {
		for range view.Updates(s.ctx) {
			<-s.ctx.Done()
		}
	}()
	grants, _ := s.lead(instance.Candidacy("/leader"))
	grant := receive(s, grants)
	for i := range 30 {
		s.put("/peers/large", fmt.Sprintf("%200000d", i))
	}
	s.delete("/leader/")

	receive(s, grant.Context().Done())
	require.ErrorIs(t, grant.Err(), tidewater.ErrFenced)
	require.Greater(t, receive(s, grants).Token(), grant.Token())
}

func TestLocksExcludeEtcdsOwn(t *testing.T) {
	s := start(t, 1)
	stock := must(s.Client())
	defer stock.Close()
	theirs := concurrency.NewMutex(must(concurrency.NewSession(stock, concurrency.WithTTL(int(longTTL.Seconds())))), "/lock")
	session := s.session(s.admin)

	ours := must(session.Lock(s.ctx, "/lock"))
	require.ErrorIs(t, theirs.TryLock(s.ctx), concurrency.ErrLocked)
	require.NoError(t, ours.Release(s.ctx))
	require.NoError(t, theirs.Lock(s.ctx))
	_, err := session.TryLock(s.ctx, "/lock")
	require.ErrorIs(t, err, tidewater.ErrLocked)
	require.EqualValues(t, 1, s.list("/lock/").Count)
}

func TestFencedCallsAnswerAsPlainOnesDo(t *testing.T) {
	s := start(t, 1)
	grant := must(s.session(s.admin).Campaign(s.ctx, "/leader", "old"))
	require.NoError(t, grant.Proclaim(s.ctx, "new"))
	leader := s.follow(s.admin, tidewater.Election("/leader")).Snapshot().Leader()
	require.Equal(t, []any{"new", grant.Token()}, []any{string(leader.Value), leader.CreateRevision})

	kv := s.admin.Fenced(must(tidewater.ParseFence(grant.Fence().String())))
	put := must(kv.Put(s.ctx, "/key", "1"))
	require.Equal(t, put.Header.Revision, must(kv.Get(s.ctx, "/key")).Kvs[0].ModRevision)
	require.False(t, must(kv.Txn(s.ctx).If(clientv3.Compare(clientv3.Value("/key"), "=", "2")).Commit()).Succeeded)
	require.EqualValues(t, 1, must(kv.Delete(s.ctx, "/key")).Deleted)

	require.NoError(t, grant.Release(s.ctx))
	for _, kv := range []clientv3.KV{kv, grant, s.admin.Fenced(tidewater.Fence{Key: "/missing/key"})} {
		_, err := kv.Put(s.ctx, "/key", "3")
		require.ErrorIs(t, err, tidewater.ErrFenced)
	}
	require.Zero(t, s.list("/key").Count)
}

func TestAKeyWithoutALeaseNeverHoldsALockInSilence(t *testing.T) {
	s := start(t, 1)
	session := s.session(s.admin)
	holder := must(session.Lock(s.ctx, "/lock"))
	_, err := holder.Put(s.ctx, "/lock/last-run", "ok")
	require.ErrorIs(t, err, tidewater.ErrInvalid)

	s.put("/lock/last-run", "ok")
	must(s.admin.Put(s.ctx, "/lock/waiter", "", clientv3.WithLease(session.Lease())))
	_, err = session.Lock(s.ctx, "/lock")
	require.ErrorIs(t, err, tidewater.ErrPlainKey)
	require.ErrorContains(t, err, "/lock/last-run")

	require.NoError(t, holder.Release(s.ctx))
	require.Nil(t, s.follow(s.admin, tidewater.Election("/lock")).Snapshot().Leader())
}

func TestCancelledWaitsLeaveNothingBehind(t *testing.T) {
	s := start(t, 1)
	session := s.session(s.admin)
	must(session.Lock(s.ctx, "/lock"))
	tryMany := func() {
		var waiters sync.WaitGroup
		for i := range 100 {
			waiters.Go(func() {
				ctx, cancel := context.WithTimeout(s.ctx, time.Duration(i)*time.Millisecond)
				defer cancel()
				if _, err := session.Lock(ctx, "/lock"); !errors.Is(err, context.DeadlineExceeded) {
					t.Error(err)
				}
			})
		}
		waiters.Wait()
	}
	tryMany()
	s.Nodes()[0].Pause()
	tryMany()
	s.Nodes()[0].Kill()
	tryMany()
	require.NoError(t, s.StartAll())
	s.untilCount("/lock/", 1)
}

func TestASessionClosedInAnOutageIsRevokedAfterIt(t *testing.T) {
	s := start(t, 1)
	session := s.session(s.admin)
	grant := must(session.Lock(s.ctx, "/lock"))
	s.Nodes()[0].Kill()
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
	defer cancel()
	requireUnknown(t, session.Close(ctx))
	require.ErrorIs(t, grant.Err(), tidewater.ErrFenced)
	requireUnknown(t, grant.Release(ctx))

	require.NoError(t, s.StartAll())
	s.untilCount("/lock/", 0)
	etcd := must(s.Nodes()[0].Client())
	defer etcd.Close()
	require.Eventually(t, func() bool {
		listed, err := etcd.Leases(s.ctx)
		return err == nil && len(listed.Leases) == 0
	}, 30*time.Second, 20*time.Millisecond)
}

func TestAClosedClientReportsNoReleaseThatItDidNotMake(t *testing.T) {
	s := start(t, 1)
	client := s.client(through(s.proxy(forward)))
	session := s.session(client)
	grant := must(session.Lock(s.ctx, "/lock"))
	require.NoError(t, client.Close())
	require.ErrorIs(t, grant.Release(s.ctx), tidewater.ErrOutcomeUnknown)
	require.ErrorIs(t, session.Close(s.ctx), tidewater.ErrOutcomeUnknown)
	require.EqualValues(t, 1, s.list("/lock/").Count)
}

func TestARefusedTryPutsNoKeyThatAnotherCouldTakeForAHolders(t *testing.T) {
	s := start(t, 1)
	holder := must(s.session(s.admin).TryLock(s.ctx, "/lock"))
	_, err := s.session(s.admin).TryLock(s.ctx, "/lock")
	require.ErrorIs(t, err, tidewater.ErrLocked)
	require.Equal(t, holder.Token()+1, s.put("/next", ""))
}

func TestClosingWaitsOnlyATTLForAGrant(t *testing.T) {
	s := start(t, 1)
	session := must(s.admin.NewSession(s.ctx, 3*time.Second))
	must(session.Lock(s.ctx, "/lock"))
	require.ErrorContains(t, session.Close(s.ctx), "has not been released")
	s.untilCount("/lock/", 0)
}

func TestAWaiterIsToldWhenTheKeyAheadLosesItsLease(t *testing.T) {
	s := start(t, 1)
	holder, outcome := must(s.session(s.admin).Lock(s.ctx, "/lock")), make(chan error)
	go func() {
		_, err := s.session(s.admin).Lock(s.ctx, "/lock")
		outcome <- err
	}()
	s.untilCount("/lock/", 2)
	s.put(holder.Fence().Key, "by hand")
	require.ErrorIs(t, receive(s, outcome), tidewater.ErrPlainKey)
}

func TestACandidateGivesUpAKeyThatSharesItsRevision(t *testing.T) {
	s := start(t, 1)
	other := s.session(s.admin)
	holder, grants := must(other.Lock(s.ctx, "/lock")), make(chan *tidewater.Grant)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Write" && p.count(c.kind) == 1 {
			twin := &pb.PutRequest{Key: []byte("/lock/twin"), Lease: int64(other.Lease())}
			c.txn.Success = append(c.txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: twin}})
		}
		return c.forward()
	})
	go func() { grants <- must(s.session(s.client(through(p))).Lock(s.ctx, "/lock")) }()
	s.untilCount("/lock/", 3)
	tie := s.list("/lock/twin").Kvs[0].CreateRevision
	require.NoError(t, holder.Release(s.ctx))

	s.until("it has queued again", func() bool {
		return slices.ContainsFunc(s.list("/lock/").Kvs, func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision > tie })
	})
	s.delete("/lock/twin")
	require.Greater(t, receive(s, grants).Token(), tie)
}
