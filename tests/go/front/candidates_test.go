package front

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/cluster"
)

// keyOf returns the key of a lease's Campaign, which is also how the key of its Lock call starts.
func keyOf(lease int64) string { return fmt.Sprintf("line/%x", lease) }

// entry returns the one key with this prefix, or the zero value if there is none.
func (r *rig) entry(client *clientv3.Client, prefix string) *mvccpb.KeyValue {
	reply, err := client.Get(r.ctx, prefix, clientv3.WithPrefix())
	r.must(err)
	require.LessOrEqual(r.t, len(reply.Kvs), 1)
	return append(reply.Kvs, &mvccpb.KeyValue{})[0]
}

func (r *rig) campaign(node *cluster.Node, lease int64, value string) *v3electionpb.LeaderKey {
	request := &v3electionpb.CampaignRequest{Name: []byte("line"), Lease: lease, Value: []byte(value)}
	reply, err := v3electionpb.NewElectionClient(r.connect(node)).Campaign(r.ctx, request)
	r.must(err)
	return reply.Leader
}

func (r *rig) proclaim(node *cluster.Node, leader *v3electionpb.LeaderKey, value string) {
	request := &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte(value)}
	_, err := v3electionpb.NewElectionClient(r.connect(node)).Proclaim(r.ctx, request)
	r.must(err)
}

func TestCandidatesWhoseKeysShareARevisionAreRefused(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	one, other := r.grant(client), r.grant(client)
	put := func(lease int64) clientv3.Op {
		return clientv3.OpPut(keyOf(lease), "", clientv3.WithLease(clientv3.LeaseID(lease)))
	}
	_, err := client.Txn(r.ctx).Then(put(one), put(other)).Commit()
	r.must(err)
	for _, lease := range []int64{one, other} {
		require.Equal(t, codes.FailedPrecondition, status.Code(<-r.lockAs(r.ctx, r.first, lease)))
	}
}

// waitTwice has two calls wait with one lease. It returns the earlier one's outcome, and what
// cancels the later.
func (r *rig) waitTwice(client *clientv3.Client, lease int64) (<-chan error, context.CancelFunc) {
	earlier := r.lockAs(r.ctx, r.first, lease)
	r.awaitLine(client, 2)
	ctx, cancel := context.WithCancel(r.ctx)
	r.lockAs(ctx, r.first, lease)
	r.await("the second put", func() bool { return r.entry(client, keyOf(lease)).Version == 2 })
	return earlier, cancel
}

func TestWaiterOutlastsARepeatThatGivesUp(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	holder, lease := r.grant(client), r.grant(client)
	r.must(<-r.lockAs(r.ctx, r.first, holder))
	earlier, cancel := r.waitTwice(client, lease)
	cancel()
	r.await("a new key", func() bool { return r.entry(client, keyOf(lease)).Version == 1 })
	_, err := client.Delete(r.ctx, keyOf(holder), clientv3.WithPrefix())
	r.must(err)
	r.must(<-earlier)
}

func TestWaiterOnALaggingNodeDoesNotRetakeALockThatWasReleased(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--election-timeout=3000"}})
	leader, followers := r.roles()
	client, slow := r.client(leader), followers[0]
	holder, lease := r.grant(client), r.grant(client)
	r.must(<-r.lockAs(r.ctx, leader, holder))
	earlier := r.lockAs(r.ctx, slow, lease)
	r.awaitLine(r.client(slow), 2)
	// The node sees the withdrawal at once, but its answer to that lands late.
	r.SetLinks(followers[:1], cluster.Except(r.Nodes(), slow), cluster.Link{Cut: true})
	ctx, cancel := context.WithCancel(r.ctx)
	r.lockAs(ctx, leader, lease)
	r.await("the second put", func() bool { return r.entry(client, keyOf(lease)).Version == 2 })
	cancel()
	r.awaitLine(client, 1)
	_, err := client.Delete(r.ctx, keyOf(holder), clientv3.WithPrefix())
	r.must(err)
	r.must(<-r.lockAs(r.ctx, leader, lease))
	_, err = client.Delete(r.ctx, keyOf(lease), clientv3.WithPrefix())
	r.must(err)
	r.deliver(slow)
	require.Error(t, <-earlier)
	require.Zero(t, r.entry(client, keyOf(lease)).Version)
}

func TestWaiterDoesNotBringBackAKeyThatAClientDeleted(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	holder, lease := r.grant(client), r.grant(client)
	r.must(<-r.lockAs(r.ctx, r.first, holder))
	earlier, cancel := r.waitTwice(client, lease)
	defer cancel()
	_, err := client.Delete(r.ctx, keyOf(lease), clientv3.WithPrefix())
	r.must(err)
	require.Error(t, <-earlier)
	require.Zero(t, r.entry(client, keyOf(lease)).Version)
}

func TestCampaignThatLandsLateUndoesNoProclaim(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, slow := r.client(leader), followers[0]
	lease := r.grant(client)
	r.put(r.client(slow), "warm", "")
	r.holdUp(slow, func(ctx context.Context) error {
		request := &v3electionpb.CampaignRequest{Name: []byte("line"), Lease: lease, Value: []byte("starting")}
		_, err := v3electionpb.NewElectionClient(r.connect(slow)).Campaign(ctx, request)
		return err
	})
	r.proclaim(leader, r.campaign(leader, lease, "starting"), "serving")
	r.deliver(slow)
	require.Equal(t, "serving", string(r.entry(client, keyOf(lease)).Value))
}

func TestLeadersKeyKeepsWhatACallDoesNotName(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lease := r.grant(client)
	r.campaign(r.first, lease, "first")
	leader := r.campaign(r.first, lease, "second")
	r.must(<-r.lockAs(r.ctx, r.first, lease))
	require.Equal(t, "second", string(r.entry(client, keyOf(lease)).Value))
	leader.Lease = 0
	r.proclaim(r.first, leader, "third")
	require.Equal(t, lease, r.entry(client, keyOf(lease)).Lease)
}

func TestCallThatNamedNoLeaseAndFailsLeavesNone(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.must(r.lock(r.ctx, r.first)())
	ctx, cancel := context.WithCancel(r.ctx)
	r.lockAs(ctx, r.first, 0)
	r.awaitLine(client, 2)
	cancel()
	r.await("only the holder's lease", func() bool {
		reply, err := client.Leases(r.ctx)
		return err == nil && len(reply.Leases) == 1
	})
}

// The observer's node is paused for the whole term, and then applies it in one go.
func TestObserverOfAnEmptyElectionSeesAllOfTheNextTerm(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client := r.client(leader)
	observe := func() (seen []string) {
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		watches := func(count float64) func() bool {
			return func() bool {
				watching, err := followers[0].Metric("tidewater_watches")
				return err == nil && watching == count
			}
		}
		r.await("no observer", watches(0))
		elections, lease := v3electionpb.NewElectionClient(r.connect(followers[0])), r.grant(client)
		stream, err := elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("line")})
		r.must(err)
		r.await("the observer", watches(1))
		followers[0].Pause()
		r.proclaim(leader, r.campaign(leader, lease, "first"), "second")
		_, err = client.Revoke(r.ctx, clientv3.LeaseID(lease))
		r.must(err)
		followers[0].Resume()
		for len(seen) < 2 {
			reply, err := stream.Recv()
			if status.Code(err) == codes.Unavailable {
				return nil // The pause was long enough for the node to send its clients away.
			}
			r.must(err)
			seen = append(seen, string(reply.Kv.Value))
		}
		return seen
	}
	seen := observe()
	for seen == nil {
		r.must(followers[0].WaitReady(r.ctx))
		seen = observe()
	}
	require.Equal(t, []string{"first", "second"}, seen)
}

func TestUnlockThatLandsLateSparesTheNextTenure(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, slow := r.client(leader), followers[0]
	lease := r.grant(client)
	r.must(<-r.lockAs(r.ctx, slow, lease))
	request := &v3lockpb.UnlockRequest{Key: []byte(keyOf(lease))}
	r.holdUp(slow, func(ctx context.Context) error {
		_, err := v3lockpb.NewLockClient(r.connect(slow)).Unlock(ctx, request)
		return err
	})
	_, err := v3lockpb.NewLockClient(r.connect(leader)).Unlock(r.ctx, request)
	r.must(err)
	require.Zero(t, r.entry(client, keyOf(lease)).Version)
	r.must(<-r.lockAs(r.ctx, leader, lease))
	r.deliver(slow)
	require.Equal(t, lease, r.entry(client, keyOf(lease)).Lease)
}

// holdUp makes a call that times out, since nothing that the node sends gets through.
func (r *rig) holdUp(node *cluster.Node, call func(context.Context) error) {
	r.SetLinks([]*cluster.Node{node}, cluster.Except(r.Nodes(), node), cluster.Link{Cut: true})
	ctx, cancel := context.WithTimeout(r.ctx, 300*time.Millisecond)
	defer cancel()
	require.Error(r.t, call(ctx))
}

// deliver returns once what was held up has landed, if it ever will.
func (r *rig) deliver(node *cluster.Node) {
	r.Heal()
	through := r.client(node)
	r.await("a later write of that node", func() bool {
		_, err := through.Put(r.ctx, "later", "")
		return err == nil
	})
}

func TestReleaseThatLandsLateSparesTheNextTenureThoughItsCallIsOpen(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--election-timeout=3000"}})
	leader, followers := r.roles()
	client, slow := r.client(leader), followers[0]
	lease, conn := r.grant(client), r.connect(slow)
	tenure := r.campaign(slow, lease, "first")
	r.SetLinks(followers[:1], cluster.Except(r.Nodes(), slow), cluster.Link{Cut: true})
	outcomes := make(chan error)
	go func() {
		_, err := v3electionpb.NewElectionClient(conn).Resign(r.ctx, &v3electionpb.ResignRequest{Leader: tenure})
		outcomes <- err
	}()
	go func() {
		_, err := v3lockpb.NewLockClient(conn).Unlock(r.ctx, &v3lockpb.UnlockRequest{Key: tenure.Key})
		outcomes <- err
	}()
	r.await("both calls", func() bool { return r.started(slow, "Resign")+r.started(slow, "Unlock") == 2 })
	time.Sleep(1500 * time.Millisecond) // Longer than a node goes on repeating a write.
	r.campaign(leader, lease, "second")
	r.Heal()
	require.Error(t, <-outcomes)
	require.Error(t, <-outcomes)
	require.Equal(t, "second", string(r.entry(client, keyOf(lease)).Value))
}

func TestCampaignThatLandsLateWinsIfItUndoesNothing(t *testing.T) {
	for name, resigns := range map[string]bool{"same value": false, "key gone": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--election-timeout=3000"}})
			leader, followers := r.roles()
			client, slow := r.client(leader), followers[0]
			lease, election := r.grant(client), v3electionpb.NewElectionClient(r.connect(slow))
			request := &v3electionpb.CampaignRequest{Name: []byte("line"), Lease: lease, Value: []byte("mine")}
			earlier, err := election.Campaign(r.ctx, request)
			r.must(err)
			r.SetLinks(followers[:1], cluster.Except(r.Nodes(), slow), cluster.Link{Cut: true})
			outcome := make(chan error)
			go func() {
				_, err := election.Campaign(r.ctx, request)
				outcome <- err
			}()
			r.await("the repeat", func() bool { return r.started(slow, "Campaign") == 2 })
			time.Sleep(1200 * time.Millisecond) // Longer than a node goes on replacing a value.
			if resigns {
				_, err = client.Delete(r.ctx, string(earlier.Leader.Key))
				r.must(err)
			} else {
				r.campaign(leader, lease, "mine")
			}
			r.Heal()
			r.must(<-outcome)
			require.Equal(t, "mine", string(r.entry(client, keyOf(lease)).Value))
		})
	}
}

// started returns how many calls of a method the node has begun.
func (r *rig) started(node *cluster.Node, method string) (calls int) {
	_, metrics := r.fetch(r.web(1), node.ClientURL+"/metrics", "")
	series := regexp.MustCompile(`grpc_server_started_total\{.*grpc_method="` + method + `".*\} (\d+)`)
	if found := series.FindStringSubmatch(metrics); found != nil {
		calls, _ = strconv.Atoi(found[1])
	}
	return calls
}

func TestObserverSeesALeaderWhoseKeyWasWrittenWithItsPredecessors(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	first, second := r.grant(client), r.grant(client)
	put := func(lease int64) clientv3.Op {
		return clientv3.OpPut(keyOf(lease), "up", clientv3.WithLease(clientv3.LeaseID(lease)))
	}
	for _, puts := range [][]clientv3.Op{{put(first)}, {put(second)}, {put(first), put(second)}} {
		_, err := client.Txn(r.ctx).Then(puts...).Commit()
		r.must(err)
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	stream, err := v3electionpb.NewElectionClient(r.connect(r.first)).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("line")})
	r.must(err)
	for _, lease := range []int64{first, second} {
		announced, err := stream.Recv()
		r.must(err)
		require.Equal(t, keyOf(lease), string(announced.Kv.Key))
		_, err = client.Revoke(r.ctx, clientv3.LeaseID(lease))
		r.must(err)
	}
}
