package front

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

func TestUnlockOfAnEarlierTenureSparesTheNext(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, locks := r.client(r.first), v3lockpb.NewLockClient(r.connect(r.first))
	lease := r.grant(client)
	lock := func() []byte {
		reply, err := locks.Lock(r.ctx, &v3lockpb.LockRequest{Name: []byte("line"), Lease: lease})
		r.must(err)
		return reply.Key
	}
	keysAfterUnlock := func(key []byte) int64 {
		_, err := locks.Unlock(r.ctx, &v3lockpb.UnlockRequest{Key: key})
		r.must(err)
		return r.count(client, "line/")
	}
	first := lock()
	require.Equal(t, first, lock())
	require.Zero(t, keysAfterUnlock(first))
	lock()
	require.EqualValues(t, 1, keysAfterUnlock(first))
	require.Zero(t, keysAfterUnlock([]byte(keyOf(lease))))
}

func TestFailedCreateOfAKeyNamedAfterItsLeaseWritesNothing(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lease := r.grant(client)
	for _, succeeds := range []bool{true, false} {
		reply, err := client.Txn(r.ctx).
			If(clientv3.Compare(clientv3.CreateRevision(keyOf(lease)), "=", 0)).
			Then(clientv3.OpPut(keyOf(lease), "", clientv3.WithLease(clientv3.LeaseID(lease)))).Commit()
		r.must(err)
		require.Equal(t, succeeds, reply.Succeeded)
		require.EqualValues(t, 1, r.entry(client, keyOf(lease)).Version)
	}
}

func TestLateWithdrawalSparesAKeyThatAnElectionHasTakenOver(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, slow := r.client(leader), followers[0]
	first, second := r.session(client, r.grant(client)), r.session(client, r.grant(client))
	r.campaign(leader, int64(first.Lease()), "up")
	ctx, cancel := context.WithCancel(r.ctx)
	request := &v3electionpb.CampaignRequest{Name: []byte("line"), Lease: int64(second.Lease()), Value: []byte("up")}
	go v3electionpb.NewElectionClient(r.connect(slow)).Campaign(ctx, request)
	r.awaitLine(r.client(slow), 2)
	r.SetLinks(followers[:1], cluster.Except(r.Nodes(), slow), cluster.Link{Cut: true})
	cancel()
	r.await("the call to end", func() bool {
		watches, err := slow.Metric("tidewater_watches")
		return err == nil && watches == 0
	})
	r.must(first.Close())
	election := concurrency.NewElection(second, "line")
	r.must(election.Campaign(r.ctx, "up"))
	r.deliver(slow)
	require.Equal(t, election.Rev(), r.entry(client, election.Key()).CreateRevision)
}

// plantWaiter has a Lock call wait on node, in a line of its own. Once node is down, outwait gives the
// call its turn and waits for its withdrawal, which shows that the grace has passed.
func (r *rig) plantWaiter(client *clientv3.Client, node *cluster.Node) (outwait func()) {
	for _, key := range []string{"other/ahead/1", "other/ahead/2"} {
		_, err := client.Put(r.ctx, key, "")
		r.must(err)
	}
	request := &v3lockpb.LockRequest{Name: []byte("other"), Lease: r.grant(client)}
	go v3lockpb.NewLockClient(r.connect(node)).Lock(r.ctx, request)
	r.await("the key", func() bool { return r.count(client, "other/") == 3 })
	return func() {
		_, err := client.Delete(r.ctx, "other/ahead/", clientv3.WithPrefix())
		r.must(err)
		r.await("the withdrawal", func() bool { return r.count(client, "other/") == 0 })
	}
}

func TestWaiterKeepsItsPlaceThroughAPauseOfItsNode(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, paused := r.client(leader), followers[0]
	holder, waiter := r.grant(client), r.grant(client)
	r.must(<-r.lockAs(r.ctx, leader, holder))
	r.lockAs(r.ctx, paused, waiter)
	r.awaitLine(r.client(paused), 2)
	token := r.entry(client, keyOf(waiter)).CreateRevision
	outwait := r.plantWaiter(client, paused)

	paused.Pause()
	outwait()
	paused.Resume()
	r.must(paused.WaitReady(r.ctx))
	require.Equal(t, token, r.entry(client, keyOf(waiter)).CreateRevision)
}

func TestCrashTakesItsNodesWaitersOutOfLineAndLeavesItsHolder(t *testing.T) {
	for name, restarts := range map[string]bool{"the node restarts": true, "the node stays down": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3})
			leader, followers := r.roles()
			client, doomed := r.client(leader), followers[0]
			holder, quitter, repeater, bystander := r.grant(client), r.grant(client), r.grant(client), r.grant(client)
			r.must(<-r.lockAs(r.ctx, doomed, holder))
			r.lockAs(r.ctx, followers[1], bystander)
			interrupted := r.lockAs(r.ctx, doomed, repeater)
			r.awaitLine(client, 3)
			r.lockAs(r.ctx, doomed, quitter)
			r.awaitLine(client, 4)
			tokens := func() (tokens []int64) {
				for _, lease := range []int64{holder, repeater, bystander} {
					tokens = append(tokens, r.entry(client, keyOf(lease)).CreateRevision)
				}
				return tokens
			}
			before, outwait := tokens(), r.plantWaiter(client, doomed)

			doomed.Kill()
			require.Error(t, <-interrupted)
			r.lockAs(r.ctx, leader, repeater)
			if restarts {
				r.must(doomed.Start())
			}
			outwait()
			if restarts {
				r.awaitLine(client, 3)
			}
			require.Equal(t, before, tokens())
			for _, lease := range []int64{holder, bystander, repeater} {
				_, err := client.Revoke(r.ctx, clientv3.LeaseID(lease))
				r.must(err)
			}
			r.awaitLine(client, 0)
		})
	}
}

// Replicas that start from one machine image have the same id.
func TestReplicaLeavesTheWaitersOfItsCloneInLine(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	start := func(node *cluster.Node) { r.must(errors.Join(node.Start(), node.WaitReady(r.ctx))) }
	replica := func() *cluster.Node {
		node, err := r.NewReplica([]*cluster.Node{r.first})
		r.must(err)
		return node
	}
	original, clone, doomed := replica(), replica(), replica()
	start(original)
	start(doomed)
	r.must(<-r.lockAs(r.ctx, r.first, r.grant(client)))
	r.must(original.Stop(r.ctx))
	r.must(original.SaveData(clone.DataDir))
	start(original)
	start(clone)
	passGrace := func() {
		outwait := r.plantWaiter(client, doomed)
		doomed.Kill()
		outwait()
	}
	passGrace()

	waiter := r.grant(client)
	r.lockAs(r.ctx, clone, waiter)
	r.awaitLine(client, 2)
	token := r.entry(client, keyOf(waiter)).CreateRevision
	start(doomed)
	passGrace()
	require.Equal(t, token, r.entry(client, keyOf(waiter)).CreateRevision)
}
