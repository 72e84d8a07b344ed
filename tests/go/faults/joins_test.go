package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/wire"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// joinTTL outlasts the test, so a lease that an attempt leaves behind is still there at its end.
const joinTTL = 3600

// fieldAt returns a number from a message within messages.
func fieldAt(message wire.Message, path ...protowire.Number) (found int64) {
	_ = message.Each(func(field protowire.Number, number int64, bytes []byte) error { // A missing field is zero.
		if field == path[0] {
			if found = number; len(path) > 1 {
				found = fieldAt(bytes, path[1:]...)
			}
		}
		return nil
	})
	return found
}

// attemptJoin puts one key and stands in one election over Attach, and returns the lease.
func attemptJoin(ctx context.Context, conn *grpc.ClientConn, id uint64, attempt int, key, candidacy string) (int64, error) {
	put := func(key string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: -1}}}}
	}
	stand := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(candidacy), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}},
		Success: put(candidacy),
	}
	txn, err := proto.Marshal(&pb.TxnRequest{Success: append(put(key), &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: stand}})})
	if err != nil {
		return 0, err
	}
	join := wire.Message{}.WithNumber(1, joinTTL).WithBytes(2, txn).WithNumber(4, int64(attempt))
	join = protowire.AppendFixed64(protowire.AppendTag(join, 3, protowire.Fixed64Type), id)
	if attempt > 0 {
		join = join.WithBytes(5, []byte(candidacy))
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/tidewaterpb.Instance/Attach", wire.AsIs)
	if err != nil {
		return 0, err
	}
	_ = stream.SendMsg(wire.Message{}.WithNumber(1, 1).WithBytes(2, wire.Message{}.WithBytes(1, join))) // The reply has its error.
	var reply wire.Message
	err = stream.RecvMsg(&reply)
	return fieldAt(reply, 4, 1), err
}

// A join's attempts race each other through voters and edges, which fail meanwhile and keep some of them
// for seconds. Copies of all of them come again once the instance has left.
func TestAttemptsAtAJoinLeaveOneLeaseInAnyOrder(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Edges: 2, Flags: frequentCheckpoints})
	var clients []*clientv3.Client
	for _, node := range s.Members() {
		clients = append(clients, s.On(node).Etcd)
	}
	var joins atomic.Int64
	live := func(random *rand.Rand) {
		id := random.Uint64() | 1
		key, candidacy := fmt.Sprintf("%sinstances/%x", bulk, id), fmt.Sprintf("%sleader/%x-0", bulk, id)
		anyClient := func() *clientv3.Client { return clients[random.IntN(len(clients))] }
		insist := func(call func(context.Context, *clientv3.Client) error) {
			assert.True(t, load.Until(s.ctx, func() bool {
				ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
				defer cancel()
				return call(ctx, anyClient()) == nil
			}))
		}
		var racing sync.WaitGroup
		attempt := random.IntN(4) + 1
		for earlier := range attempt {
			conn, delay := anyClient().ActiveConnection(), time.Duration(random.IntN(10))*time.Millisecond
			racing.Go(func() {
				time.Sleep(delay)
				_, _ = attemptJoin(s.ctx, conn, id, earlier, key, candidacy) // Its client has given it up.
			})
		}
		time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
		var lease int64
		insist(func(ctx context.Context, c *clientv3.Client) (err error) {
			lease, err = attemptJoin(ctx, c.ActiveConnection(), id, attempt, key, candidacy)
			attempt++
			return err
		})
		racing.Wait()
		insist(func(ctx context.Context, c *clientv3.Client) error {
			reply, err := c.Txn(ctx).If(
				clientv3.Compare(clientv3.LeaseValue(key), "=", lease),
				clientv3.Compare(clientv3.LeaseValue(candidacy), "=", lease),
			).Commit()
			assert.True(t, err != nil || reply.Succeeded, "the keys of %x are not under the lease that it was told", id)
			return err
		})
		insist(func(ctx context.Context, c *clientv3.Client) error {
			if _, err := c.Revoke(ctx, clientv3.LeaseID(lease)); err != rpctypes.ErrLeaseNotFound {
				return err
			}
			return nil
		})
		late := random.IntN(attempt)
		_, err := attemptJoin(s.ctx, anyClient().ActiveConnection(), id, late, key, candidacy)
		assert.Error(t, err, "attempt %d at %x landed after the instance had left", late, id)
		joins.Add(1)
	}
	ctx, stop := context.WithCancel(s.ctx)
	var instances sync.WaitGroup
	defer instances.Wait()
	defer stop()
	for instance := range uint64(16) {
		instances.Go(func() {
			for random := rand.New(rand.NewPCG(*seed, instance)); load.Sleep(ctx, pause); {
				live(random)
			}
		})
	}
	s.deal(sized(1, 5), "kill", "pause", "wipe", "blackout")
	stop()
	instances.Wait()
	t.Log(joins.Load(), "joins")
	require.Positive(t, joins.Load())
	require.Zero(t, s.count(bulk))
	leases, err := clients[0].Leases(s.ctx)
	s.must(err)
	require.Empty(t, leases.Leases)
}

// Until the last node is upgraded, the others carry Attach but cannot take its join.
func TestInstancesJoinThroughoutAnUpgrade(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Command: cluster.Command(lastRelease(t)), Voters: 3, Direct: true, PlainDisks: true})
	join := func() error {
		_, err := attemptJoin(s.ctx, s.On(s.Voters[0]).Etcd.ActiveConnection(), 1, 0, bulk+"key", bulk+"candidacy")
		return err
	}
	for i, voter := range s.Voters {
		s.await(trial.Patience, "the join to be declined", func() bool { return status.Code(join()) == codes.Unimplemented })
		s.install(voter, os.Getenv(cluster.BinaryEnv))
		s.Load.Joined(4)
		if time.Sleep(time.Second); i == 1 {
			require.Zero(t, s.count(bulk))
		}
	}
	s.await(trial.Patience, "the join to be taken", func() bool { return join() == nil })
}
