package differential

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// longTTL outlasts a sequence, in seconds.
const longTTL = 3600

// dataCall makes one random call on keys or leases.
func (p *pair) dataCall() {
	switch n := p.IntN(100); {
	case n < 25:
		put := p.put()
		p.callOnLease(put.Lease, "KV/Put", put, &pb.PutResponse{})
	case n < 48:
		p.call("KV/Range", p.read(), &pb.RangeResponse{})
	case n < 52:
		p.rangeStream()
	case n < 56:
		p.call("KV/DeleteRange", p.delete(), &pb.DeleteRangeResponse{})
	case n < 82:
		p.runTxn(p.txn(3))
	case n < 89:
		ttl := pick[int64](p, longTTL, longTTL, 2*longTTL, 9_000_000_000, 9_000_000_001)
		if id := p.lease(); p.call("Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: id, TTL: ttl}, &pb.LeaseGrantResponse{}) {
			p.owners[id] = p.user
		}
	case n < 91:
		id := p.lease()
		p.callOnLease(id, "Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: id}, &pb.LeaseRevokeResponse{})
	case n < 95:
		request := &pb.LeaseTimeToLiveRequest{ID: p.lease(), Keys: p.oneIn(2)}
		p.call("Lease/LeaseTimeToLive", request, &pb.LeaseTimeToLiveResponse{})
	case n < 97:
		p.call("Lease/LeaseLeases", &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{})
	default:
		p.keepAlive()
	}
}

// key returns one of twelve keys. With more, Go's sort would leave ties in no fixed order.
func (p *pair) key() []byte {
	if p.oneIn(300) {
		return nil
	}
	letter := func() byte { return pick[byte](p, 'a', 'b', 0xff) }
	return pick(p, []byte{letter()}, []byte{letter(), letter()}, []byte{letter(), letter()})
}

func (p *pair) keyRange() (key, end []byte) {
	key = p.key()
	end = pick(p, nil, nil, []byte{0}, p.key(), p.key())
	// How etcd authorizes a backward range depends on the shape of its interval tree.
	if p.user != "" && len(end) > 0 && end[0] != 0 && bytes.Compare(key, end) >= 0 {
		end = nil
	}
	return key, end
}

func (p *pair) value() []byte {
	return bytes.Repeat([]byte{pick[byte](p, 0, 'x', 'y')}, pick(p, 0, 1, 1, 2, 200))
}

func (p *pair) lease() int64 {
	return pick[int64](p, 1, 2, 3, -4, 1<<62)
}

// nearbyRevision is mostly recent, and sometimes in the future or at the compaction point.
func (p *pair) nearbyRevision() int64 {
	return max(1, pick(p, p.revision+1-p.Int64N(8), p.revision-p.Int64N(60), p.compacted-1+p.Int64N(3)))
}

func (p *pair) sometimesRevision(n int) int64 {
	if p.oneIn(n) {
		return p.nearbyRevision()
	}
	return 0
}

func (p *pair) put() *pb.PutRequest {
	put := &pb.PutRequest{Key: p.key(), PrevKv: p.oneIn(2), IgnoreValue: p.oneIn(12), IgnoreLease: p.oneIn(12)}
	if !put.IgnoreValue || p.oneIn(10) {
		put.Value = p.value()
	}
	if p.oneIn(3) && (!put.IgnoreLease || p.oneIn(10)) {
		put.Lease = p.lease()
	}
	return put
}

func (p *pair) delete() *pb.DeleteRangeRequest {
	key, end := p.keyRange()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: p.oneIn(2)}
}

func (p *pair) read() *pb.RangeRequest {
	key, end := p.keyRange()
	read := &pb.RangeRequest{
		Key: key, RangeEnd: end, Limit: p.Int64N(5) - 1, Revision: p.sometimesRevision(4),
		KeysOnly: p.oneIn(6), CountOnly: p.oneIn(10),
		MinModRevision: p.sometimesRevision(10), MaxModRevision: p.sometimesRevision(10),
		MinCreateRevision: p.sometimesRevision(10), MaxCreateRevision: p.sometimesRevision(6),
	}
	if p.oneIn(2) {
		read.SortOrder = pb.RangeRequest_SortOrder(p.IntN(3))
		read.SortTarget = pb.RangeRequest_SortTarget(p.IntN(5))
	}
	if p.oneIn(200) {
		read.SortTarget = 5
	}
	// This is in deliberate_test.go.
	if read.SortOrder == pb.RangeRequest_NONE && read.SortTarget != pb.RangeRequest_KEY {
		read.Limit = 0
	}
	return read
}

func (p *pair) compare() *pb.Compare {
	key, end := p.keyRange()
	compare := &pb.Compare{
		Key: key, RangeEnd: end,
		Result: pb.Compare_CompareResult(p.IntN(4)), Target: pb.Compare_CompareTarget(p.IntN(5)),
	}
	operand := compare.Target
	if p.oneIn(15) {
		operand = pb.Compare_CompareTarget(p.IntN(6))
	}
	switch operand {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: p.Int64N(4)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: p.sometimesRevision(2)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: p.sometimesRevision(2)}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: p.value()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: pick(p, 0, p.lease())}
	}
	return compare
}

func (p *pair) txn(depth int) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: p.branch(depth), Failure: p.branch(depth)}
	for range p.IntN(3) {
		txn.Compare = append(txn.Compare, p.compare())
	}
	return txn
}

func (p *pair) branch(depth int) []*pb.RequestOp {
	var ops []*pb.RequestOp
	for range p.IntN(4) {
		switch n := p.IntN(20); {
		case n < 7:
			ops = append(ops, putOp(p.put()))
		case n < 9:
			ops = append(ops, deleteOp(p.delete()))
		case n < 12 && depth > 1:
			ops = append(ops, txnOp(p.txn(depth-1)))
		default:
			ops = append(ops, rangeOp(p.read()))
		}
	}
	return ops
}

func putOp(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func deleteOp(r *pb.DeleteRangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}
}

func rangeOp(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

func txnOp(r *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
}

func (p *pair) runTxn(txn *pb.TxnRequest) {
	ours := p.ask(p.ours, "KV/Txn", txn, &pb.TxnResponse{})
	if errors.Is(ours.err, rpctypes.ErrGRPCDuplicateKey) && etcdMayMissDuplicate(txn, false) || p.isDeniedAnothersLease(ours, leasesOf(txn)...) {
		return
	}
	p.agree("KV/Txn", txn, p.ask(p.etcd, "KV/Txn", txn, &pb.TxnResponse{}), ours)
}

func leasesOf(txn *pb.TxnRequest) (leases []int64) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		leases = append(append(leases, op.GetRequestPut().GetLease()), leasesOf(op.GetRequestTxn())...)
	}
	return leases
}

func (p *pair) callOnLease(lease int64, method string, request, response proto.Message) {
	if ours := p.ask(p.ours, method, request, response); !p.isDeniedAnothersLease(ours, lease) {
		p.agree(method, request, p.ask(p.etcd, method, request, response), ours)
	}
}

// isDeniedAnothersLease reports a denial of a call that names another user's lease without keys.
// etcd must not get that call. See deliberate_test.go.
func (p *pair) isDeniedAnothersLease(ours answer, leases ...int64) bool {
	return errors.Is(ours.err, rpctypes.ErrGRPCPermissionDenied) && slices.ContainsFunc(leases, func(id int64) bool {
		if owner := p.owners[id]; owner == "" || owner == p.user {
			return false
		}
		got := p.ask(p.etcd, "Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}, &pb.LeaseTimeToLiveResponse{})
		lease := got.response.(*pb.LeaseTimeToLiveResponse)
		return got.err == nil && lease.TTL > 0 && len(lease.Keys) == 0
	})
}

// etcdMayMissDuplicate reports an endless or nested delete. See deliberate_test.go.
func etcdMayMissDuplicate(txn *pb.TxnRequest, nested bool) bool {
	return slices.ContainsFunc(slices.Concat(txn.GetSuccess(), txn.GetFailure()), func(op *pb.RequestOp) bool {
		if deletion := op.GetRequestDeleteRange(); deletion != nil {
			return nested || bytes.Equal(deletion.RangeEnd, []byte{0})
		}
		return etcdMayMissDuplicate(op.GetRequestTxn(), true)
	})
}

func (p *pair) compact() {
	revision := p.nearbyRevision()
	if p.call("KV/Compact", &pb.CompactionRequest{Revision: revision, Physical: true}, &pb.CompactionResponse{}) {
		p.compacted = revision
	}
}

func (p *pair) rangeStream() {
	request := p.read()
	// Here etcd would sort each chunk by itself.
	if request.SortOrder == pb.RangeRequest_NONE && len(request.RangeEnd) > 0 {
		request.SortTarget = pb.RangeRequest_KEY
	}
	p.streamRange(request)
}

// streamRange compares the chunks merged, since each server cuts them its own way.
func (p *pair) streamRange(request *pb.RangeRequest) {
	ask := func(s *side) answer {
		ctx, cancel := p.context(s, patience)
		defer cancel()
		stream, err := pb.NewKVClient(s.anyNode()).RangeStream(ctx, request)
		require.NoError(p.t, err)
		merged := &pb.RangeResponse{}
		for {
			chunk, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return answer{merged, nil}
			} else if err != nil {
				return answer{merged, err}
			}
			proto.Merge(merged, chunk.RangeResponse)
		}
	}
	p.agree("KV/RangeStream", request, ask(p.etcd), ask(p.ours))
}

func (p *pair) keepAlive() {
	request := &pb.LeaseKeepAliveRequest{ID: p.lease()}
	ask := func(s *side) answer {
		ctx, cancel := p.context(s, patience)
		defer cancel()
		stream, err := pb.NewLeaseClient(s.anyNode()).LeaseKeepAlive(ctx)
		require.NoError(p.t, err)
		// If the stream has ended already, Recv says why.
		_ = stream.Send(request)
		response, err := stream.Recv()
		return answer{response, err}
	}
	if ours := ask(p.ours); !p.isDeniedAnothersLease(ours, request.ID) {
		p.agree("Lease/LeaseKeepAlive", request, ask(p.etcd), ours)
	}
}

// expireLease lets a lease with a few keys run out on both sides.
func (p *pair) expireLease() {
	const id = 99
	p.call("Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: id, TTL: 3}, &pb.LeaseGrantResponse{})
	leased := func(key string) *pb.RequestOp { return putOp(&pb.PutRequest{Key: []byte(key), Lease: id}) }
	p.runTxn(&pb.TxnRequest{Success: []*pb.RequestOp{leased("b"), leased("a"), leased("ab")}})
	read := &pb.RangeRequest{Key: []byte("a")}
	for _, s := range p.sides() {
		require.Eventually(p.t, func() bool {
			got := p.ask(s, "KV/Range", read, &pb.RangeResponse{})
			return got.err == nil && got.response.(*pb.RangeResponse).Count == 0
		}, patience, 50*time.Millisecond)
	}
	p.call("KV/Range", read, &pb.RangeResponse{})
}
