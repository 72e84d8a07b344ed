package tidewater

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/conn"
)

// Fence is the proof of a grant: the holder's key, and the revision that created it.
type Fence struct {
	Key   string
	Token int64
}

// ParseFence reads what [Fence.String] writes, which is also what "tidewater lock" gives its
// command in TIDEWATER_FENCE.
func ParseFence(text string) (Fence, error) {
	digits, key, _ := strings.Cut(text, ":")
	token, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || token <= 0 || key == "" {
		return Fence{}, invalid("%q is not a fence, which looks like TOKEN:KEY", text)
	}
	return Fence{Key: key, Token: token}, nil
}

func (f Fence) String() string { return fmt.Sprintf("%d:%s", f.Token, f.Key) }

// Cmp holds for as long as the lock does.
func (f Fence) Cmp() clientv3.Cmp {
	// A missing key compares as revision 0, so that token would pass exactly when it must not.
	if f.Token == 0 {
		f.Token = -1
	}
	return clientv3.Compare(clientv3.CreateRevision(f.Key), "=", f.Token)
}

// Fenced returns a KV whose calls are applied only while the lock behind the fence is held, and
// otherwise fail with [ErrFenced]. It refuses to put a key without a lease in that lock's queue.
func (c *Client) Fenced(fence Fence) clientv3.KV { return conn.KV(guarded{c.Conn(), fence, func() {}}) }

// guarded turns each call of the KV service into a transaction that checks the fence.
type guarded struct {
	conn     grpc.ClientConnInterface
	fence    Fence
	onFenced func()
}

func (g guarded) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	var op pb.RequestOp
	switch request := request.(type) {
	case *pb.RangeRequest:
		op.Request = &pb.RequestOp_RequestRange{RequestRange: request}
	case *pb.PutRequest:
		op.Request = &pb.RequestOp_RequestPut{RequestPut: request}
	case *pb.DeleteRangeRequest:
		op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
	case *pb.TxnRequest:
		op.Request = &pb.RequestOp_RequestTxn{RequestTxn: request}
	default:
		return invalid("%s cannot be fenced", method)
	}
	condition := g.fence.Cmp()
	txn := &pb.TxnRequest{Compare: []*pb.Compare{condition.GetCompare()}, Success: []*pb.RequestOp{&op}}
	// One read that is not serializable keeps the comparison from being answered by a node that is behind.
	if find(txn, isWrite) == nil {
		txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(g.fence.Key), CountOnly: true}}}}
	}
	if plain := find(txn, g.jamsQueue); plain != nil {
		return invalid("%q has no lease and is in the lock's queue, so it would hold the lock for good", plain.GetRequestPut().Key)
	}
	outer, err := pb.NewKVClient(g.conn).Txn(ctx, txn, options...)
	if err != nil {
		return err
	}
	if !outer.Succeeded {
		g.onFenced()
		return ErrFenced
	}
	switch inner := outer.Responses[0].Response.(type) {
	case *pb.ResponseOp_ResponseRange:
		inner.ResponseRange.Header = outer.Header
		proto.Merge(reply.(proto.Message), inner.ResponseRange)
	case *pb.ResponseOp_ResponsePut:
		inner.ResponsePut.Header = outer.Header
		proto.Merge(reply.(proto.Message), inner.ResponsePut)
	case *pb.ResponseOp_ResponseDeleteRange:
		inner.ResponseDeleteRange.Header = outer.Header
		proto.Merge(reply.(proto.Message), inner.ResponseDeleteRange)
	case *pb.ResponseOp_ResponseTxn:
		inner.ResponseTxn.Header = outer.Header
		proto.Merge(reply.(proto.Message), inner.ResponseTxn)
	}
	return nil
}

func (g guarded) jamsQueue(op *pb.RequestOp) bool {
	put, queue := op.GetRequestPut(), g.fence.Key[:strings.LastIndex(g.fence.Key, "/")+1]
	return put != nil && put.Lease == 0 && !put.IgnoreLease && queue != "" && strings.HasPrefix(string(put.Key), queue)
}

func (guarded) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, invalid("%s cannot be fenced", method)
}
