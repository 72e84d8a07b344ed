package main

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

const (
	longTTL    = 3600
	bulkPrefix = "/bulk/"
)

var writes = []scenario{
	{"put", everywhere, (*caller).put},
	{"large value", usually, (*caller).largeValue},
	{"swap", everywhere, (*caller).swap},
	{"puts in a transaction", alone, (*caller).putMany},
	{"live watch", everywhere, (*caller).watchLive},
	{"lease", everywhere, (*caller).lease},
	{"leases", usually, func(c *caller) {
		reply := call[pb.LeaseLeasesResponse](c, "LeaseLeases", &pb.LeaseLeasesRequest{})
		want(c, "the number of leases", len(reply.Leases), c.leases())
	}},
	{"lock", everywhere, (*caller).lock},
	{"election", everywhere, (*caller).elect},
	{"bulk delete", alone, (*caller).deleteMany},
	{"bulk revoke", alone, (*caller).revokeMany},
}

func (c *caller) ownKey() []byte   { return c.key("/own/", c.number) }
func (c *caller) newValue() []byte { return c.value(c.random.IntN(noiseBytes)) }

// checkStored reads a key back, untimed.
func (c *caller) checkStored(key, value []byte, revision int64) {
	reply, err := c.client.Get(c.ctx, string(key), clientv3.WithRev(revision))
	if c.must(err); c.err == nil {
		want(c, "stored", len(reply.Kvs) == 1 && bytes.Equal(reply.Kvs[0].Value, value) && reply.Kvs[0].ModRevision == revision, true)
	}
}

func (c *caller) put() {
	request := &pb.PutRequest{Key: c.key("/put/", c.pick(c.random)), Value: c.newValue()}
	c.checkStored(request.Key, request.Value, call[pb.PutResponse](c, "Put", request).Header.GetRevision())
}

func (c *caller) largeValue() {
	request := &pb.PutRequest{Key: []byte("/large"), Value: noise[c.random.IntN(1<<20):][:1<<20]}
	call[pb.PutResponse](c, "Put, 1 MiB", request)
	got := call[pb.RangeResponse](c, "Range, 1 MiB", &pb.RangeRequest{Key: request.Key}).Kvs
	want(c, "stored", len(got) == 1 && bytes.Equal(got[0].Value, request.Value), true)
}

func putOp(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func versionIs(key []byte, version int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: version}}
}

func (c *caller) swap() {
	key, value := c.key("/swap/", c.number), c.newValue()
	request := &pb.TxnRequest{Compare: []*pb.Compare{versionIs(key, 0)}, Success: []*pb.RequestOp{putOp(key, value)}}
	want(c, "the outcome", call[pb.TxnResponse](c, "Txn, create", request).Succeeded, true)
	want(c, "the outcome", call[pb.TxnResponse](c, "Txn, failed comparison", request).Succeeded, false)
	gone := call[pb.DeleteRangeResponse](c, "DeleteRange, one key", &pb.DeleteRangeRequest{Key: key, PrevKv: true}).PrevKvs
	want(c, "deleted", len(gone) == 1 && bytes.Equal(gone[0].Value, value), true)
}

func (c *caller) putMany() {
	request, value := &pb.TxnRequest{}, c.newValue()
	for i := range txnOps {
		request.Compare = append(request.Compare, versionIs(c.names[i], int64(len(c.versions[i]))))
		request.Success = append(request.Success, putOp(c.key("/txn/", i), value))
	}
	reply := call[pb.TxnResponse](c, "Txn, 128 comparisons and puts", request)
	want(c, "the number of replies", len(reply.Responses), txnOps)
	c.checkStored(c.key("/txn/", txnOps-1), value, reply.Header.GetRevision())
}

func (c *caller) watchLive() {
	value := c.newValue()
	stream(c, "Watch, open, put and receive", watchOf(&pb.WatchCreateRequest{Key: c.ownKey()}), func(reply *pb.WatchResponse) bool {
		if reply.Created {
			c.must(errorOf(c.client.Put(c.ctx, string(c.ownKey()), string(value))))
			return false
		}
		want(c, "delivered", len(reply.Events) == 1 && bytes.Equal(reply.Events[0].Kv.Value, value), true)
		return true
	})
}

func (c *caller) lease() {
	granted := call[pb.LeaseGrantResponse](c, "LeaseGrant", &pb.LeaseGrantRequest{TTL: longTTL})
	want(c, "the TTL", granted.TTL, longTTL)
	stream(c, "LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: granted.ID}, func(reply *pb.LeaseKeepAliveResponse) bool {
		want(c, "the renewed TTL", reply.TTL, longTTL)
		return true
	})
	left := call[pb.LeaseTimeToLiveResponse](c, "LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: granted.ID})
	want(c, "the granted TTL", left.GrantedTTL, longTTL)
	call[pb.LeaseRevokeResponse](c, "LeaseRevoke", &pb.LeaseRevokeRequest{ID: granted.ID})
}

// session grants a lease, untimed, and returns it with the function that revokes it.
func (c *caller) session() (int64, func()) {
	granted, err := c.client.Grant(c.ctx, longTTL)
	if c.must(err); err != nil {
		return 0, func() {}
	}
	return int64(granted.ID), func() { c.must(errorOf(c.client.Revoke(c.ctx, granted.ID))) }
}

// lock has all callers queue for one lock.
func (c *caller) lock() {
	lease, revoke := c.session()
	defer revoke()
	held := call[v3lockpb.LockResponse](c, "Lock", &v3lockpb.LockRequest{Name: []byte("/lock"), Lease: lease})
	want(c, "the number of holders", c.holders.Add(1), 1)
	c.holders.Add(-1)
	call[v3lockpb.UnlockResponse](c, "Unlock", &v3lockpb.UnlockRequest{Key: held.Key})
}

func (c *caller) elect() {
	lease, revoke := c.session()
	defer revoke()
	name, value := c.key("/election/", c.number), c.newValue()
	won := call[v3electionpb.CampaignResponse](c, "Campaign", &v3electionpb.CampaignRequest{Name: name, Lease: lease})
	call[v3electionpb.ProclaimResponse](c, "Proclaim", &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: value})
	proclaimed := func(reply *v3electionpb.LeaderResponse) bool {
		want(c, "proclaimed", bytes.Equal(reply.Kv.GetValue(), value), true)
		return true
	}
	proclaimed(call[v3electionpb.LeaderResponse](c, "Leader", &v3electionpb.LeaderRequest{Name: name}))
	stream(c, "Observe", &v3electionpb.LeaderRequest{Name: name}, proclaimed)
	call[v3electionpb.ResignResponse](c, "Resign", &v3electionpb.ResignRequest{Leader: won.Leader})
}

// putBulk puts a tenth as many keys as the store has, untimed.
func (c *caller) putBulk(lease int64) int {
	var puts []clientv3.Op
	for i := range c.keys / 10 {
		puts = append(puts, clientv3.OpPut(string(c.key(bulkPrefix, i)), string(c.value(i)), clientv3.WithLease(clientv3.LeaseID(lease))))
	}
	for batch := range slices.Chunk(puts, txnOps) {
		c.must(errorOf(c.client.Txn(c.ctx).Then(batch...).Commit()))
	}
	return len(puts)
}

func (c *caller) deleteMany() {
	count := c.putBulk(0)
	request := &pb.DeleteRangeRequest{Key: []byte(bulkPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(bulkPrefix))}
	want(c, "the number deleted", int(call[pb.DeleteRangeResponse](c, "DeleteRange, a tenth", request).Deleted), count)
}

func (c *caller) revokeMany() {
	lease, _ := c.session()
	count := c.putBulk(lease)
	listed := call[pb.LeaseTimeToLiveResponse](c, "LeaseTimeToLive, a tenth of the keys", &pb.LeaseTimeToLiveRequest{ID: lease, Keys: true})
	want(c, "the number of keys", len(listed.Keys), count)
	call[pb.LeaseRevokeResponse](c, "LeaseRevoke, a tenth of the keys", &pb.LeaseRevokeRequest{ID: lease})
	left, err := c.client.Get(c.ctx, bulkPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if c.must(err); err == nil {
		want(c, "the number left", left.Count, 0)
	}
}
