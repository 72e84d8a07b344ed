package differential

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TestDeliberateDifferences pins both sides of the differences in docs/compatibility.md that the
// random sequences steer around, so that the list stays true as either server changes.
func TestDeliberateDifferences(t *testing.T) {
	t.Parallel()
	p := newPair(t, 0, 0)
	p.call("Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: 7, TTL: longTTL}, &pb.LeaseGrantResponse{})
	for _, key := range []string{"c", "b", "a", "a"} {
		p.call("KV/Put", &pb.PutRequest{Key: []byte(key), Lease: 7}, &pb.PutResponse{})
	}
	p.call("KV/Compact", &pb.CompactionRequest{Revision: 5, Physical: true}, &pb.CompactionResponse{})
	p.call("KV/Put", &pb.PutRequest{Key: []byte("d")}, &pb.PutResponse{})
	endless := []byte{0}

	read := func(s *side, request *pb.RangeRequest) *pb.RangeResponse {
		got := p.ask(s, "KV/Range", request, &pb.RangeResponse{})
		require.NoError(t, got.err)
		return got.response.(*pb.RangeResponse)
	}
	run := func(s *side, ops ...*pb.RequestOp) error {
		return p.ask(s, "KV/Txn", &pb.TxnRequest{Success: ops}, &pb.TxnResponse{}).err
	}
	nest := func(op *pb.RequestOp) *pb.RequestOp { return txnOp(&pb.TxnRequest{Success: []*pb.RequestOp{op}}) }

	t.Run("a sort with order NONE covers every key before the limit", func(t *testing.T) {
		oldest := &pb.RangeRequest{Key: []byte("a"), RangeEnd: endless, Limit: 1, SortTarget: pb.RangeRequest_CREATE}
		require.EqualValues(t, "b", read(p.etcd, oldest).Kvs[0].Key)
		require.EqualValues(t, "c", read(p.ours, oldest).Kvs[0].Key)
	})

	t.Run("keys_only keeps the lease whatever the sort", func(t *testing.T) {
		request := &pb.RangeRequest{Key: []byte("a"), KeysOnly: true}
		require.Zero(t, read(p.etcd, request).Kvs[0].Lease)
		require.EqualValues(t, 7, read(p.ours, request).Kvs[0].Lease)
		request.SortTarget = pb.RangeRequest_VALUE
		require.EqualValues(t, 7, read(p.etcd, request).Kvs[0].Lease)
		require.EqualValues(t, 7, read(p.ours, request).Kvs[0].Lease)
	})

	t.Run("a negative revision means the present in a transaction too", func(t *testing.T) {
		op := rangeOp(&pb.RangeRequest{Key: []byte("a"), Revision: -1})
		require.ErrorIs(t, run(p.etcd, op), rpctypes.ErrGRPCCompacted)
		require.NoError(t, run(p.ours, op))
	})

	t.Run("a watch from the past is created just before its start", func(t *testing.T) {
		w := newWatches(p)
		defer w.close()
		var created []*pb.WatchResponse
		for _, stream := range w.streams {
			request := &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 5}
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
			created = append(created, w.await(stream, patience, (*pb.WatchResponse).GetCreated))
		}
		require.EqualValues(t, 6, created[0].Header.Revision)
		require.EqualValues(t, 4, created[1].Header.Revision)
	})

	t.Run("transactions nest at most 32 deep", func(t *testing.T) {
		op := rangeOp(&pb.RangeRequest{Key: []byte("a")})
		for range 31 {
			op = nest(op)
		}
		require.NoError(t, run(p.ours, op))
		require.NoError(t, run(p.etcd, nest(op)))
		require.Equal(t, codes.InvalidArgument, status.Code(run(p.ours, nest(op))))
	})

	t.Run("every put inside a deleted range is a duplicate", func(t *testing.T) {
		put := putOp(&pb.PutRequest{Key: []byte("x")})
		for _, ops := range [][]*pb.RequestOp{
			{deleteOp(&pb.DeleteRangeRequest{Key: []byte("w"), RangeEnd: endless}), put},
			{nest(put), nest(deleteOp(&pb.DeleteRangeRequest{Key: []byte("x")}))},
		} {
			require.NoError(t, run(p.etcd, ops...))
			require.ErrorIs(t, run(p.ours, ops...), rpctypes.ErrGRPCDuplicateKey)
		}
	})
}

func TestAFailedLoginDoesNotRevealAUserWithoutPassword(t *testing.T) {
	t.Parallel()
	p := newPair(t, 0, 0)
	p.addUser("robot", true)
	p.addUsers()
	login := &pb.AuthenticateRequest{Name: "robot", Password: "guess"}
	require.ErrorContains(t, p.ask(p.etcd, "Auth/Authenticate", login, &pb.AuthenticateResponse{}).err, noPasswordUser)
	require.ErrorIs(t, p.ask(p.ours, "Auth/Authenticate", login, &pb.AuthenticateResponse{}).err, rpctypes.ErrGRPCAuthFailed)
}

func TestALeaseWithoutKeysIsNotEveryUsers(t *testing.T) {
	t.Parallel()
	p := newPair(t, 0, 0)
	p.addUsers()
	p.addUser("guest", false)
	for p.ours.tokens["guest"] == "" {
		p.login("guest")
	}
	require.True(t, p.call("Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: 7, TTL: longTTL}, &pb.LeaseGrantResponse{}))
	p.user = "guest"
	revoke := &pb.LeaseRevokeRequest{ID: 7}
	require.NoError(t, p.ask(p.etcd, "Lease/LeaseRevoke", revoke, &pb.LeaseRevokeResponse{}).err)
	require.ErrorIs(t, p.ask(p.ours, "Lease/LeaseRevoke", revoke, &pb.LeaseRevokeResponse{}).err, rpctypes.ErrGRPCPermissionDenied)
}

func TestAGrantOnTheSameRangeAlwaysReplacesThePermission(t *testing.T) {
	t.Parallel()
	p := newPair(t, 0, 0)
	p.call("Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: "role"}, &pb.AuthRoleAddResponse{})
	for _, permission := range []*authpb.Permission{
		{Key: []byte("a")},
		{Key: []byte("a"), RangeEnd: []byte("b"), PermType: authpb.Permission_READWRITE},
		{Key: []byte("a"), RangeEnd: []byte("b")},
	} {
		request := &pb.AuthRoleGrantPermissionRequest{Name: "role", Perm: permission}
		require.True(t, p.call("Auth/RoleGrantPermission", request, &pb.AuthRoleGrantPermissionResponse{}))
	}
	types := func(s *side) (types []string) {
		got := p.ask(s, "Auth/RoleGet", &pb.AuthRoleGetRequest{Role: "role"}, &pb.AuthRoleGetResponse{})
		for _, permission := range got.response.(*pb.AuthRoleGetResponse).Perm {
			types = append(types, permission.PermType.String())
		}
		return types
	}
	require.Equal(t, []string{"READ", "READWRITE", "READ"}, types(p.etcd))
	require.Equal(t, []string{"READ", "READ"}, types(p.ours))
}
