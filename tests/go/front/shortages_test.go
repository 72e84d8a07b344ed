package front

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
)

// The tests here start a fleet on a node that is short of memory for its clients, or of history.

// startInstance takes a session, puts its key, lists 200 KB, and watches from there until a tick comes.
func startInstance(ctx context.Context, client *clientv3.Client, key string) error {
	session, err := concurrency.NewSession(client)
	if err != nil {
		return err
	}
	isUp := load.Until(ctx, func() bool {
		try, giveUp := context.WithTimeout(ctx, 5*time.Second)
		defer giveUp()
		if _, err := client.Put(try, key, "", clientv3.WithLease(session.Lease())); err != nil {
			return false
		}
		list, err := client.Get(try, "list/", clientv3.WithPrefix(), clientv3.WithLimit(50))
		if err != nil {
			return false
		}
		return len((<-client.Watch(try, "tick", clientv3.WithRev(list.Header.Revision+1))).Events) > 0
	})
	if !isUp {
		return fmt.Errorf("%s never started", key)
	}
	return nil
}

// startFleet calls meanwhile again and again, with the newest tick, until every instance is up.
func (r *rig) startFleet(meanwhile func(ctx context.Context, tick int64)) {
	const instances = 200
	client := r.client(r.first)
	ctx, cancel := context.WithCancel(r.ctx)
	defer atOnce(1, func(int) {
		for load.Sleep(ctx, poll) {
			if tick, err := client.Put(ctx, "tick", ""); err == nil {
				meanwhile(ctx, tick.Header.Revision)
			}
		}
	})()
	defer cancel()
	var fleet errgroup.Group
	for number := range instances {
		instance := r.client(r.first)
		fleet.Go(func() error { return startInstance(ctx, instance, fmt.Sprint("fleet/", number)) })
	}
	r.must(fleet.Wait())
	require.EqualValues(r.t, instances, r.count(client, "fleet/"), "sessions were lost")
}

func TestFleetStartsWhileUnreadListsFillTheBudget(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	// An old list of only the keys shares nothing with the store, or with another such list.
	r.putEach(client, func(name string) clientv3.Op { return clientv3.OpPut(name+mebibyte[:listBytes/listKeys], "v") })
	old := &pb.RangeRequest{Key: []byte("list/"), RangeEnd: []byte("list0"), Revision: r.put(client, "later", "") - 1, KeysOnly: true}
	var hogs []*grpc.ClientConn
	for range 20 {
		hogs = append(hogs, r.connect(r.first, smallWindow, anySize))
	}
	hog := func(ctx context.Context, turn int64) {
		stream, err := hogs[turn%20].NewStream(ctx, &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
		if err == nil && stream.SendMsg(old) == nil {
			_, _ = stream.Header() // It is never read further.
		}
	}
	turn := int64(0)
	r.await("the budget to be full", func() bool {
		turn++
		hog(r.ctx, turn)
		return r.metric("tidewater_refusals_total") > 0
	})
	r.startFleet(hog)
}

func TestFleetStartsWhileEveryTickIsCompacted(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.putList(client)
	r.startFleet(func(ctx context.Context, tick int64) {
		_, _ = client.Compact(ctx, tick) // The next tick makes up for a failure.
	})
}
