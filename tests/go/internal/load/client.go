package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
)

// CallTimeout is how long a recorded call waits before its outcome counts as unknown.
const CallTimeout = 4 * time.Second

// eagerRedial reaches a restarted node in its first moments, when it is likeliest to be wrong.
var eagerRedial = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 100 * time.Millisecond},
	MinConnectTimeout: CallTimeout,
}

const stockAttempts = 0

var valuesMade atomic.Int64

// Client is etcd's Go client, with methods that record what they ask and are told.
type Client struct {
	Etcd *clientv3.Client
	// Timeout is CallTimeout unless it is changed before the first call.
	Timeout  time.Duration
	recorder *history.Recorder
	// node is the endpoint, if there is only one.
	node string
	hint atomic.Int64
}

// Dial returns a recording client that repeats calls as the stock one does. It connects on first use.
func Dial(recorder *history.Recorder, endpoints ...string) (*Client, error) {
	return dial(recorder, stockAttempts, endpoints)
}

// DialOnce returns a client that never repeats a call, so that every refusal shows in the record.
func DialOnce(recorder *history.Recorder, endpoint string) (*Client, error) {
	return dial(recorder, 1, []string{endpoint})
}

func dial(recorder *history.Recorder, attempts uint, endpoints []string, options ...grpc.DialOption) (*Client, error) {
	c := &Client{Timeout: CallTimeout, recorder: recorder}
	if len(endpoints) == 1 {
		c.node = endpoints[0]
	}
	var err error
	c.Etcd, err = clientv3.New(clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  cluster.TLS(endpoints[0]),
		MaxUnaryRetries:      attempts,
		Logger:               zap.NewNop(),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: CallTimeout,
		DialOptions: append(slices.Clip(options),
			grpc.WithConnectParams(eagerRedial), grpc.WithChainStreamInterceptor(c.tapRenewals), grpc.WithChainUnaryInterceptor(c.tapHints),
		),
	})
	return c, err
}

// Close drops the connections and revokes nothing, like a process that dies.
func (c *Client) Close() {
	_ = c.Etcd.Close() // It only reports that calls were cut off.
}

// newValue returns a value of about the given size that no other write uses.
func newValue(size int) string {
	number := valuesMade.Add(1)
	return fmt.Sprintf("v%d.", number) + strings.Repeat(string(rune('a'+number%26)), size)
}

func outcome(err error) history.Outcome {
	switch err = rpctypes.Error(err); {
	case err == nil:
		return history.OK
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return history.NoLease
	case errors.Is(err, rpctypes.ErrCompacted):
		return history.Compacted
	case errors.Is(err, rpctypes.ErrFutureRev):
		return history.FutureRevision
	case strings.Contains(err.Error(), "over the limit of"):
		return history.OverLimit
	case errors.Is(err, rpctypes.ErrNoLeader), errors.Is(err, rpctypes.ErrTooManyRequests),
		errors.Is(err, rpctypes.ErrNoSpace), strings.Contains(err.Error(), "there is no connection available"):
		return history.Refused
	default:
		return history.Unknown
	}
}

// record times a call that fills in its reply, for as long as ctx allows.
func (c *Client) record(ctx context.Context, op history.Op, call func(context.Context, *history.Op) error) history.Op {
	op.Node, op.Call = c.node, c.recorder.Now()
	err := call(ctx, &op)
	op.Return, op.Outcome = c.recorder.Now(), outcome(err)
	if err != nil {
		op.Error = err.Error()
	}
	c.recorder.Add(op)
	return op
}

// call is record with the usual time limit.
func (c *Client) call(ctx context.Context, op history.Op, call func(context.Context, *history.Op) error) history.Op {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.record(ctx, op, call)
}

func keyValue(kv *mvccpb.KeyValue) history.KeyValue {
	return history.KeyValue{
		Key: string(kv.Key), Value: history.Digest(kv.Value),
		Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease,
	}
}

// Put stores a new value of the given size, with a lease unless that is zero.
func (c *Client) Put(ctx context.Context, key string, size int, lease int64) history.Op {
	value := newValue(size)
	op := history.Op{Kind: history.Put, Range: history.Range{Key: key}, Value: history.Digest([]byte(value)), Lease: lease}
	return c.call(ctx, op, func(ctx context.Context, op *history.Op) error {
		reply, err := c.Etcd.Put(ctx, key, value, clientv3.WithLease(clientv3.LeaseID(lease)))
		if err == nil {
			op.Revision = reply.Header.Revision
		}
		return err
	})
}

// transact puts a new short value under key, and does the other writes, if the conditions hold.
func (c *Client) transact(ctx context.Context, op history.Op, key string, conditions []clientv3.Cmp, others ...clientv3.Op) history.Op {
	op.Value = newValue(0)
	return c.call(ctx, op, func(ctx context.Context, op *history.Op) error {
		reply, err := c.Etcd.Txn(ctx).If(conditions...).Then(append(others, clientv3.OpPut(key, op.Value))...).Commit()
		if err == nil {
			op.Revision, op.Failed = reply.Header.Revision, !reply.Succeeded
		}
		return err
	})
}

// Swap stores a new value if the key holds expect, a short value, or is absent and expect is empty.
func (c *Client) Swap(ctx context.Context, key, expect string) history.Op {
	condition := clientv3.Compare(clientv3.Value(key), "=", expect)
	if expect == "" {
		condition = clientv3.Compare(clientv3.Version(key), "=", 0)
	}
	op := history.Op{Kind: history.Swap, Range: history.Range{Key: key}, Expect: expect}
	return c.transact(ctx, op, key, []clientv3.Cmp{condition})
}

// Delete deletes a key or a range.
func (c *Client) Delete(ctx context.Context, keys history.Range) history.Op {
	op := history.Op{Kind: history.Delete, Range: keys}
	return c.transact(ctx, op, c.recorder.Prefix()+"last-delete", nil, clientv3.OpDelete(keys.Key, clientv3.WithRange(keys.End)))
}

// Get reads a range linearizably.
func (c *Client) Get(ctx context.Context, keys history.Range) history.Op {
	return c.Read(ctx, history.Op{Range: keys})
}

// Read reads op.Range as op.At, op.Serializable and op.Shape say.
func (c *Client) Read(ctx context.Context, op history.Op) history.Op {
	op.Kind = history.Get
	return c.call(ctx, op, func(ctx context.Context, op *history.Op) error {
		reply, err := c.Etcd.Do(context.WithValue(ctx, ageKey{}, &op.Age), request(*op))
		if err == nil {
			noteList(op, reply.Get().Header.Revision, (*pb.RangeResponse)(reply.Get()))
		}
		return err
	})
}

// PutBetweenLists lists a range, puts a new value and lists it again, in one transaction. Each
// list is recorded as a read at the revision that it must show.
func (c *Client) PutBetweenLists(ctx context.Context, key string, list history.Op) history.Op {
	put := history.Op{Kind: history.Put, Range: history.Range{Key: key}, Value: newValue(0)}
	var reply *clientv3.TxnResponse
	put = c.call(ctx, put, func(ctx context.Context, op *history.Op) (err error) {
		if reply, err = c.Etcd.Txn(ctx).Then(request(list), clientv3.OpPut(key, op.Value), request(list)).Commit(); err == nil {
			op.Revision = reply.Header.Revision
		}
		return err
	})
	if put.Outcome != history.OK {
		return put
	}
	for step, at := range map[int]int64{0: put.Revision - 1, 2: put.Revision} {
		read := history.Op{
			Kind: history.Get, Node: put.Node, Call: put.Call, Return: put.Return, Outcome: history.OK,
			Range: list.Range, Shape: list.Shape, At: at,
		}
		noteList(&read, put.Revision, reply.Responses[step].GetResponseRange())
		c.recorder.Add(read)
	}
	return put
}

func request(read history.Op) clientv3.Op {
	options := []clientv3.OpOption{clientv3.WithRange(read.End), clientv3.WithRev(read.At)}
	if read.Serializable {
		options = append(options, clientv3.WithSerializable())
	}
	if shape := read.Shape; shape != nil {
		options = append(options, clientv3.WithLimit(shape.Limit), clientv3.WithMinModRev(shape.MinMod))
		if shape.KeysOnly {
			options = append(options, clientv3.WithKeysOnly())
		}
		if shape.CountOnly {
			options = append(options, clientv3.WithCountOnly())
		}
		if shape.Descending {
			options = append(options, clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
		}
	}
	return clientv3.OpGet(read.Key, options...)
}

func noteList(read *history.Op, revision int64, reply *pb.RangeResponse) {
	read.Revision, read.Count, read.More = revision, reply.Count, reply.More
	for _, kv := range reply.Kvs {
		read.KVs = append(read.KVs, keyValue(kv))
	}
}

// WatchNow learns where a watch with no start revision would start.
func (c *Client) WatchNow(ctx context.Context, key string) history.Op {
	return c.call(ctx, history.Op{Kind: history.WatchNow}, func(ctx context.Context, op *history.Op) error {
		created, open := <-c.Etcd.Watch(ctx, key, clientv3.WithCreatedNotify())
		if !open {
			return errors.New("the watch was not created")
		}
		op.Revision = created.Header.GetRevision()
		return created.Err()
	})
}

// Compact discards history before a revision.
func (c *Client) Compact(ctx context.Context, revision int64) history.Op {
	return c.call(ctx, history.Op{Kind: history.Compact, At: revision}, func(ctx context.Context, _ *history.Op) error {
		_, err := c.Etcd.Compact(ctx, revision)
		// The client repeats a compaction whose reply was lost, so "compacted" does not prove
		// that this call did nothing.
		if errors.Is(err, rpctypes.ErrCompacted) {
			return errors.New("compacted already")
		}
		return err
	})
}

// Grant creates a lease.
func (c *Client) Grant(ctx context.Context, ttl time.Duration) history.Op {
	return c.call(ctx, history.Op{Kind: history.Grant}, func(ctx context.Context, op *history.Op) error {
		reply, err := c.Etcd.Grant(ctx, int64(ttl.Seconds()))
		if err == nil {
			op.Lease, op.TTL = int64(reply.ID), time.Duration(reply.TTL)*time.Second
		}
		return err
	})
}

// Renew renews a lease once. The stream's tap records it.
func (c *Client) Renew(ctx context.Context, lease int64) history.Outcome {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	_, err := c.Etcd.KeepAliveOnce(ctx, clientv3.LeaseID(lease))
	return outcome(err)
}

// Revoke ends a lease.
func (c *Client) Revoke(ctx context.Context, lease int64) history.Op {
	return c.call(ctx, history.Op{Kind: history.Revoke, Lease: lease}, func(ctx context.Context, _ *history.Op) error {
		_, err := c.Etcd.Revoke(ctx, clientv3.LeaseID(lease))
		return err
	})
}

// Inspect asks whether a lease exists.
func (c *Client) Inspect(ctx context.Context, lease int64) history.Op {
	return c.call(ctx, history.Op{Kind: history.Inspect, Lease: lease}, func(ctx context.Context, _ *history.Op) error {
		reply, err := c.Etcd.TimeToLive(ctx, clientv3.LeaseID(lease))
		if err == nil && reply.TTL == -1 {
			return rpctypes.ErrLeaseNotFound
		}
		return err
	})
}

// Status asks the client's one node what it knows of the cluster.
func (c *Client) Status(ctx context.Context) history.Op {
	return c.call(ctx, history.Op{Kind: history.Status}, func(ctx context.Context, op *history.Op) error {
		reply, err := pb.NewMaintenanceClient(c.Etcd.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
		if err == nil {
			op.View = &history.View{Cluster: reply.Header.ClusterId, Term: reply.RaftTerm, Leader: reply.Leader}
		}
		return err
	})
}

// Hint returns how long the latest refusal that had a hint said to wait, or zero.
func (c *Client) Hint() time.Duration { return time.Duration(c.hint.Load()) }

func (c *Client) tapHints(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	var trailer metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(slices.Clip(options), grpc.Trailer(&trailer))...)
	if hint := duration(trailer, "grpc-retry-pushback-ms"); hint != 0 {
		c.hint.Store(int64(hint))
	}
	if age, wanted := ctx.Value(ageKey{}).(*history.Time); wanted {
		*age = duration(trailer, "tidewater-stale-ms")
	}
	return err
}

// ageKey marks, in a read's context, where its age is to be noted. etcd's client hides trailers.
type ageKey struct{}

// duration reads a trailer of milliseconds, which is zero if absent.
func duration(trailer metadata.MD, name string) time.Duration {
	millis, _ := strconv.ParseInt(strings.Join(trailer.Get(name), ""), 10, 64)
	return time.Duration(millis) * time.Millisecond
}

// tapRenewals records renewals at the stream, since the client sends most of them by itself.
func (c *Client) tapRenewals(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil || method != pb.Lease_LeaseKeepAlive_FullMethodName {
		return stream, err
	}
	return &renewalTap{ClientStream: stream, client: c, unanswered: map[int64][]history.Time{}}, nil
}

// renewalTap pairs each reply with the oldest unanswered renewal of its lease. If the server
// merged duplicates, that credits it with less than it promised, never more.
type renewalTap struct {
	grpc.ClientStream
	client     *Client
	mu         sync.Mutex
	unanswered map[int64][]history.Time
}

func (t *renewalTap) SendMsg(message any) error {
	lease := message.(*pb.LeaseKeepAliveRequest).ID
	t.mu.Lock()
	t.unanswered[lease] = append(t.unanswered[lease], t.client.recorder.Now())
	t.mu.Unlock()
	return t.ClientStream.SendMsg(message)
}

func (t *renewalTap) RecvMsg(message any) error {
	if err := t.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	reply := message.(*pb.LeaseKeepAliveResponse)
	t.mu.Lock()
	defer t.mu.Unlock()
	sent := t.unanswered[reply.ID]
	if len(sent) == 0 {
		panic(fmt.Sprintf("the server answered a renewal of lease %d that nobody sent", reply.ID))
	}
	t.unanswered[reply.ID] = sent[1:]
	op := history.Op{
		Kind: history.Renew, Node: t.client.node, Call: sent[0], Return: t.client.recorder.Now(),
		Lease: reply.ID, TTL: time.Duration(reply.TTL) * time.Second, Outcome: history.OK,
	}
	if reply.TTL <= 0 {
		op.Outcome = history.NoLease
	}
	t.client.recorder.Add(op)
	return nil
}
