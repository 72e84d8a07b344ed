package load

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/history"
)

func acquisition(name string, lease int64) history.Op {
	return history.Op{Kind: history.Acquire, Queue: name + "/", Holder: fmt.Sprintf("%s/%x", name, lease), Lease: lease}
}

// Lock waits for a lock through the Lock call.
func (c *Client) Lock(ctx context.Context, name string, lease int64) history.Op {
	return c.record(ctx, acquisition(name, lease), func(ctx context.Context, op *history.Op) error {
		locks := v3lockpb.NewLockClient(c.Etcd.ActiveConnection())
		reply, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: lease})
		if err == nil {
			op.Holder = string(reply.Key)
		}
		return err
	})
}

// Campaign waits for leadership through the Campaign call.
func (c *Client) Campaign(ctx context.Context, name string, lease int64) history.Op {
	return c.record(ctx, acquisition(name, lease), func(ctx context.Context, op *history.Op) error {
		elections := v3electionpb.NewElectionClient(c.Etcd.ActiveConnection())
		reply, err := elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: lease})
		if err == nil {
			op.Holder, op.Token = string(reply.Leader.Key), reply.Leader.Rev
		}
		return err
	})
}

// Mutex waits for a lock by etcd's recipe, which decides in the client from reads and watches.
func (c *Client) Mutex(ctx context.Context, name string, session *concurrency.Session) history.Op {
	return c.record(ctx, acquisition(name, int64(session.Lease())), func(ctx context.Context, _ *history.Op) error {
		return concurrency.NewMutex(session, name).Lock(ctx)
	})
}

// Fenced writes beside a lock, provided that the holder's key is still the one with its token.
func (c *Client) Fenced(ctx context.Context, grant history.Op) history.Op {
	key := c.recorder.Prefix() + "guarded" + grant.Queue
	op := history.Op{Kind: history.Fenced, Range: history.Range{Key: key}, Queue: grant.Queue, Holder: grant.Holder, Token: grant.Token}
	return c.transact(ctx, op, key, []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(grant.Holder), "=", grant.Token)})
}

// Release gives up a lock or leadership.
func (c *Client) Release(ctx context.Context, grant history.Op) history.Op {
	op := history.Op{Kind: history.Release, Holder: grant.Holder, Lease: grant.Lease}
	return c.call(ctx, op, func(ctx context.Context, op *history.Op) error {
		locks := v3lockpb.NewLockClient(c.Etcd.ActiveConnection())
		reply, err := locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: []byte(grant.Holder)})
		op.Revision = reply.GetHeader().GetRevision()
		return err
	})
}

// WithToken completes a grant whose reply held no token, by reading the holder's key.
func (c *Client) WithToken(ctx context.Context, grant history.Op) (history.Op, bool) {
	if grant.Token == 0 {
		read := c.Get(ctx, history.Range{Key: grant.Holder})
		if len(read.KVs) == 0 {
			return grant, false
		}
		grant.Token = read.KVs[0].Create
	}
	return grant, true
}
