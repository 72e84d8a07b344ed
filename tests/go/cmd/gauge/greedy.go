package main

import (
	"context"
	"errors"
	"io"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

var (
	largeValue = strings.Repeat("v", 1<<20)
	dataEnd    = clientv3.GetPrefixRangeEnd(dataPrefix)
	byValue    = clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend)
)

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

func (b *bench) replay(ctx context.Context) error {
	count := 0
	for response := range b.Watch(ctx, dataPrefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if count += len(response.Events); count >= *keys {
			break
		}
	}
	return expect(count, *keys)
}

func (b *bench) deleteAll(ctx context.Context) error {
	reply, err := b.Delete(ctx, dataPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	return expect(int(reply.Deleted), *keys)
}
