package tidewater

import (
	"context"
	"errors"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/conn"
	"tidewater/internal/feed"
)

// maxBatch leaves some of the usual limit of 128 operations for nested ones.
const maxBatch = 100

// overALimit begins the refusal for a tenant's limit, which has the same code as gRPC's for size.
const overALimit = "tidewater: over the limit of "

// answer is the response to one operation, and the transaction that it came in.
type answer struct {
	*pb.ResponseOp
	from feed.Origin
}

// transact runs operations that are safe to repeat, in order, in as few transactions as the cluster
// takes. It gives op the revision of the first of those, or 0 while that is not known.
func transact(ctx context.Context, call *conn.Call, count int, op func(i int, first int64) clientv3.Op) ([]answer, error) {
	answers := make([]answer, 0, count)
	for size, first := maxBatch, int64(0); len(answers) < count; {
		ops := make([]clientv3.Op, min(size, count-len(answers)))
		for i := range ops {
			ops[i] = op(len(answers)+i, first)
		}
		reply, err := conn.KV(call).Txn(ctx).Then(ops...).Commit()
		if isTooLarge(err) && len(ops) > 1 {
			size = len(ops) / 2
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, response := range reply.Responses {
			answers = append(answers, answer{response, feed.OriginOf(call, reply.Header)})
		}
		first = answers[0].from.Revision
	}
	return answers, nil
}

func isTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrRequestTooLarge) ||
		status.Code(err) == codes.ResourceExhausted && !isOutOfRoom(err)
}

// isOutOfRoom is true for the rejections that pass when others let go of something.
func isOutOfRoom(err error) bool {
	return errors.Is(err, rpctypes.ErrNoSpace) || err != nil && strings.HasPrefix(rpctypes.ErrorDesc(err), overALimit)
}

// keysIn returns what the first read in a response found, however deeply that is nested.
func keysIn(response *pb.ResponseOp) []*mvccpb.KeyValue {
	if nested := response.GetResponseTxn().GetResponses(); len(nested) > 0 {
		return keysIn(nested[0])
	}
	return response.GetResponseRange().GetKvs()
}

// keyIn returns the first of those, or nil.
func keyIn(response *pb.ResponseOp) *mvccpb.KeyValue {
	if kvs := keysIn(response); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

// when is a transaction with one condition and no other branch.
func when(condition clientv3.Cmp, then clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{then}, nil)
}
