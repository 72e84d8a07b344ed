package front

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

// atOnce starts count calls, and returns a function that waits for them.
func atOnce(count int, call func(number int)) (wait func()) {
	var calls sync.WaitGroup
	for number := range count {
		calls.Go(func() { call(number) })
	}
	return calls.Wait
}

func (r *rig) metric(name string) int {
	value, err := r.first.Metric(name)
	r.must(err)
	return int(value)
}

// waitersCannotTakeEveryStream has more calls wait for one lock than a connection has streams.
func (r *rig) waitersCannotTakeEveryStream(waiters, turns int) {
	client := r.client(r.first)
	leases := make([]int64, waiters)
	atOnce(100, func(first int) {
		for number := first; number < waiters; number += 100 {
			leases[number] = r.grant(client)
		}
	})()
	locks := lockpb.NewLockClient(r.connect(r.first))
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	held := make(chan []byte, waiters)
	defer atOnce(waiters, func(number int) {
		for ctx.Err() == nil {
			if lock, err := locks.Lock(ctx, &lockpb.LockRequest{Name: []byte("lock"), Lease: leases[number]}); err == nil {
				held <- lock.Key
				return
			}
		}
	})()
	defer cancel()
	for range turns {
		_, err := locks.Unlock(ctx, &lockpb.UnlockRequest{Key: <-held})
		r.must(err)
	}
}

func TestUnlockPassesMoreWaitersThanAConnectionHasStreams(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: size([]string{"--max-concurrent-streams=100"}, nil)})
	r.waitersCannotTakeEveryStream(size(200, 17_000), size(10, 1000))
}

func TestRenewalPassesThousandsOfSlowReadsOnItsConnection(t *testing.T) {
	const reads = 10_000
	r := newSerialRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	atOnce(size(1000, 2000), func(batch int) {
		var puts []clientv3.Op
		for number := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("key/%d/%d", batch, number), fmt.Sprint(number)))
		}
		_, err := client.Txn(r.ctx).Then(puts...).Commit()
		assert.NoError(t, err)
	})()
	lease := clientv3.LeaseID(r.grant(client))
	ctx, cancel := context.WithCancel(r.ctx)
	answered := make(chan struct{}, reads)
	defer atOnce(reads, func(int) {
		byValue := clientv3.WithSort(clientv3.SortByValue, clientv3.SortDescend)
		client.Get(ctx, "key/", clientv3.WithPrefix(), byValue, clientv3.WithLimit(1))
		answered <- struct{}{}
	})()
	defer cancel()
	defer func() { t.Logf("%d reads were answered", len(answered)) }()
	r.await("the reads fill the connection", func() bool { return r.metric("tidewater_calls_in_progress") > 4000 })

	// A renewal that waited in the socket would see the reads ahead of it answered first.
	r.await("the node has read them all, or will read no more", func() bool { return len(answered) > 100 })
	_, err := client.KeepAliveOnce(r.ctx, lease)
	r.must(err)
	require.Less(t, len(answered), reads/5)
}

func TestInterleavedUploadsAreNotRefusedHalfWay(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	kv, puts := pb.NewKVClient(r.connect(r.first)), size(150, 1000)
	request := &pb.PutRequest{Key: []byte("key"), Value: []byte(mebibyte)}
	grown := r.growth(atOnce(puts, func(int) {
		// A slow disk may have a whole one refused.
		for r.ctx.Err() == nil {
			if _, err := kv.Put(r.ctx, request); err == nil {
				return
			}
		}
	}))
	r.must(r.ctx.Err())
	assert.Less(t, grown, int64(mostGrowth))
	require.Less(t, r.metric("etcd_network_client_grpc_received_bytes_total")>>20, puts*11/10)
}
