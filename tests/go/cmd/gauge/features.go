package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

const (
	// pageKeys is what Kubernetes' clients ask for.
	pageKeys    = 500
	lockWaiters = 3000
	longTTL     = 600
)

var (
	largeValue = strings.Repeat("v", 1<<20)
	dataEnd    = clientv3.GetPrefixRangeEnd(dataPrefix)
)

// features lists what is timed. The order matters: later cases change the data.
func (b *bench) features() []job {
	return slices.Concat(b.grpcReads(), b.gatewayCalls(), b.commands(), b.grpcWrites())
}

func (b *bench) grpcReads() []job {
	return []job{
		{"gRPC: 500 small puts", times(500, b.put("/small", "v"))},
		{"gRPC: 500 small gets", times(500, b.list("/small", 1))},
		{"gRPC: 50 puts of 1 MiB", times(50, b.put("/large", largeValue))},
		{"gRPC: 50 gets of 1 MiB", times(50, b.list("/large", 1))},
		{"gRPC: list all", b.list(dataPrefix, *keys)},
		{"gRPC: list all, keys only", b.list(dataPrefix, *keys, clientv3.WithKeysOnly())},
		{"gRPC: list all, sorted by value", b.list(dataPrefix, *keys, byValue)},
		{"gRPC: the 10 last modified", b.list(dataPrefix, 10, clientv3.WithLimit(10),
			clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend))},
		{"gRPC: 10 counts of all", times(10, b.list(dataPrefix, 0, clientv3.WithCountOnly()))},
		{"gRPC: RangeStream of all", b.streamAll},
		{"gRPC: pages of 500, data unchanged", b.paginate},
		{"gRPC: watch all from the start", b.replay},
	}
}

var byValue = clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend)

func (b *bench) grpcWrites() []job {
	var compares []clientv3.Cmp
	var puts, gets []clientv3.Op
	for i := range txnOps {
		compares = append(compares, clientv3.Compare(clientv3.Version(key(dataPrefix, i)), ">", 0))
		puts = append(puts, clientv3.OpPut(key("/txn/", i), "v"))
		gets = append(gets, clientv3.OpGet(key(dataPrefix, i*(*keys/txnOps))))
	}
	var lease clientv3.LeaseID
	tenth := *keys / 10
	return []job{
		{"gRPC: 100 transactions of 128 compares and puts", times(100, b.txn(compares, puts...))},
		{"gRPC: 100 transactions of 128 gets", times(100, b.txn(nil, gets...))},
		{"gRPC: overwrite a tenth", func(ctx context.Context) error { return b.fill(ctx, dataPrefix, tenth, 10) }},
		{"gRPC: list all at the old revision", b.list(dataPrefix, *keys, clientv3.WithRev(b.loaded))},
		{"gRPC: pages of 500 at the old revision", b.paginate},
		{"gRPC: 500 gets at the old revision", times(500, b.list(key(dataPrefix, 10), 1, clientv3.WithRev(b.loaded)))},
		{"gRPC: the first page at an early revision", b.list(dataPrefix, pageKeys,
			clientv3.WithRev(b.loaded/2), clientv3.WithLimit(pageKeys))},
		{"gRPC: 3,000 queue for a lock, Lock call", together(lockWaiters, b.lockByCall)},
		{"gRPC: 3,000 queue for a lock, Go recipe", together(lockWaiters, b.lockByRecipe)},
		{"gRPC: put a tenth as many keys on one lease", func(ctx context.Context) error {
			grant, err := b.Grant(ctx, longTTL)
			if err != nil {
				return err
			}
			lease = grant.ID
			return b.fill(ctx, "/leased/", tenth, 1, clientv3.WithLease(lease))
		}},
		{"gRPC: list that lease's keys", func(ctx context.Context) error {
			reply, err := b.TimeToLive(ctx, lease, clientv3.WithAttachedKeys())
			if err != nil {
				return err
			}
			return expect(len(reply.Keys), tenth)
		}},
		{"gRPC: revoke that lease", func(ctx context.Context) error { return errorOf(b.Revoke(ctx, lease)) }},
		{"gRPC: HashKV", func(ctx context.Context) error { return errorOf(b.HashKV(ctx, b.node.ClientURL, 0)) }},
		{"gRPC: snapshot", b.snapshot},
		{"gRPC: delete all", b.deleteAll},
		{"gRPC: the first page from before the delete", b.list(dataPrefix, pageKeys,
			clientv3.WithRev(b.loaded), clientv3.WithLimit(pageKeys))},
	}
}

func (b *bench) put(key, value string) func(context.Context) error {
	return func(ctx context.Context) error { return errorOf(b.Put(ctx, key, value)) }
}

func (b *bench) list(prefix string, want int, options ...clientv3.OpOption) func(context.Context) error {
	options = append(options, clientv3.WithPrefix())
	return func(ctx context.Context) error {
		reply, err := b.Get(ctx, prefix, options...)
		if err != nil {
			return err
		}
		return expect(len(reply.Kvs), want)
	}
}

func (b *bench) txn(compares []clientv3.Cmp, ops ...clientv3.Op) func(context.Context) error {
	return func(ctx context.Context) error {
		reply, err := b.Txn(ctx).If(compares...).Then(ops...).Commit()
		if err != nil {
			return err
		}
		return expect(len(reply.Responses), len(ops))
	}
}

func (b *bench) streamAll(ctx context.Context) error {
	request := &pb.RangeRequest{Key: []byte(dataPrefix), RangeEnd: []byte(dataEnd)}
	stream, err := pb.NewKVClient(b.ActiveConnection()).RangeStream(ctx, request, anySize)
	if err != nil {
		return err
	}
	for count := 0; ; {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return expect(count, *keys)
		} else if err != nil {
			return err
		}
		count += len(chunk.RangeResponse.Kvs)
	}
}

// paginate lists the data as Kubernetes does: each page starts after the last, at one revision.
func (b *bench) paginate(ctx context.Context) error {
	for from, count := dataPrefix, 0; ; {
		page, err := b.Get(ctx, from, clientv3.WithRange(dataEnd), clientv3.WithRev(b.loaded), clientv3.WithLimit(pageKeys))
		if err != nil {
			return err
		}
		if err := expect(count+int(page.Count), *keys); err != nil || !page.More {
			return err
		}
		count += len(page.Kvs)
		from = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
	}
}

func (b *bench) replay(ctx context.Context) error {
	count := 0
	for response := range b.Watch(ctx, dataPrefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if count += len(response.Events); count >= *keys {
			break
		}
	}
	return expect(count, *keys)
}

func (b *bench) lockByCall(ctx context.Context) error {
	lease, err := b.Grant(ctx, longTTL)
	if err != nil {
		return err
	}
	locks := v3lockpb.NewLockClient(b.ActiveConnection())
	held, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("/lock/call"), Lease: int64(lease.ID)})
	if err != nil {
		return err
	}
	return errorOf(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
}

func (b *bench) lockByRecipe(ctx context.Context) error {
	session, err := concurrency.NewSession(b.Client, concurrency.WithTTL(longTTL), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	mutex := concurrency.NewMutex(session, "/lock/recipe")
	if err := mutex.Lock(ctx); err != nil {
		return err
	}
	return mutex.Unlock(ctx)
}

func (b *bench) snapshot(ctx context.Context) error {
	reply, err := b.SnapshotWithVersion(ctx)
	if err != nil {
		return err
	}
	defer reply.Snapshot.Close()
	size, err := io.Copy(io.Discard, reply.Snapshot)
	if err == nil && size < int64(*keys) {
		return fmt.Errorf("a snapshot of only %d bytes", size)
	}
	return err
}

func (b *bench) deleteAll(ctx context.Context) error {
	reply, err := b.Delete(ctx, dataPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	return expect(int(reply.Deleted), *keys)
}
