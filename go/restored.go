package tidewater

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A restore or a takeover gives each lease a new id, which keeps these bits of the old one.
	keptLeaseBits = 1<<20 - 1
	// These are Tidewater's own fields of StatusResponse, and of the message in that one.
	nodeStatusField, grantsHeldField = 1000, 10
)

// removeRestored deletes the keys if a restore or a takeover has moved them to another lease.
//
// A replacement has the same keys and values. So a key must have the instance's own lease under its
// new id, or be read while the cluster grants no leases, when nobody can have registered yet.
func (r *registrar) removeRestored(ctx context.Context) error {
	keys := slices.DeleteFunc(slices.Clone(r.keys), func(key string) bool { return slices.Contains(r.theirs, key) })
	if r.settled == nil || len(keys) == 0 {
		return nil
	}
	answers, err := r.settled.read(ctx, keys)
	if err != nil || answers[0].from.Cluster == r.settled.cluster.Load() {
		return err
	}
	areGrantsHeld := sync.OnceValue(func() bool { return r.client.areGrantsHeld(ctx) })
	var deletions []clientv3.Op
	for i, key := range keys {
		kv := keyIn(answers[i].ResponseOp)
		if kv != nil && string(kv.Value) == r.values[key] && ((kv.Lease^int64(r.settled.id))&keptLeaseBits == 0 || areGrantsHeld()) {
			deletions = append(deletions, when(clientv3.Compare(clientv3.ModRevision(key), "=", kv.ModRevision), clientv3.OpDelete(key)))
		}
	}
	call := r.client.router.Insist()
	_, err = r.settled.transact(ctx, call, len(deletions), func(i int) clientv3.Op { return deletions[i] })
	return call.Doubt(err)
}

// areGrantsHeld is false if the cluster does not say.
func (c *Client) areGrantsHeld(ctx context.Context) bool {
	status, err := pb.NewMaintenanceClient(c.router.Insist()).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return false
	}
	node, _ := protowire.ConsumeBytes(fieldOf(status.ProtoReflect().GetUnknown(), nodeStatusField))
	seconds, _ := protowire.ConsumeVarint(fieldOf(node, grantsHeldField))
	return seconds > 0
}

// fieldOf returns a field's encoded value, or nil.
func fieldOf(message []byte, wanted protowire.Number) []byte {
	for {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if number == wanted {
			return message[protowire.SizeTag(number):length]
		}
		message = message[length:]
	}
}
