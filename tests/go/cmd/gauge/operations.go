package main

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const password = "a password"

// operations come last, since a compaction takes the history away.
var operations = []scenario{
	{"status", everywhere, (*caller).status},
	{"members", once, (*caller).members},
	{"users", usually, (*caller).users},
	{"login", usually, (*caller).login},
	{"hash", alone, (*caller).hash},
	{"snapshot", once, (*caller).snapshot},
	{"compact", once, (*caller).compact},
	{"defragment", once, func(c *caller) { call[pb.DefragmentResponse](c, "Defragment", &pb.DefragmentRequest{}) }},
}

func (c *caller) status() {
	status := call[pb.StatusResponse](c, "Status", &pb.StatusRequest{})
	want(c, "the leader", status.Leader, status.Header.GetMemberId())
	want(c, "the number of alarms", len(call[pb.AlarmResponse](c, "Alarm", &pb.AlarmRequest{}).Alarms), 0)
	want(c, "the number of members", len(call[pb.MemberListResponse](c, "MemberList", &pb.MemberListRequest{Linearizable: true}).Members), 1)
}

func (c *caller) members() {
	// etcd makes an id from the URL and the second, and never takes an id twice.
	c.spareURLs = append(c.spareURLs[1:], c.spareURLs[0])
	added := call[pb.MemberAddResponse](c, "MemberAdd", &pb.MemberAddRequest{PeerURLs: c.spareURLs[:1], IsLearner: true})
	id := added.Member.GetID()
	updated := call[pb.MemberUpdateResponse](c, "MemberUpdate", &pb.MemberUpdateRequest{ID: id, PeerURLs: c.spareURLs[1:2]})
	want(c, "updated", slices.ContainsFunc(updated.Members, func(m *pb.Member) bool { return slices.Equal(m.PeerURLs, c.spareURLs[1:2]) }), true)
	want(c, "the number of members", len(call[pb.MemberRemoveResponse](c, "MemberRemove", &pb.MemberRemoveRequest{ID: id}).Members), 1)
}

func (c *caller) users() {
	const name = "reader"
	permission := &authpb.Permission{Key: []byte(dataPrefix), RangeEnd: []byte(dataEnd)}
	call[pb.AuthRoleAddResponse](c, "RoleAdd", &pb.AuthRoleAddRequest{Name: name})
	call[pb.AuthRoleGrantPermissionResponse](c, "RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: permission})
	call[pb.AuthUserAddResponse](c, "UserAdd", &pb.AuthUserAddRequest{Name: name, Password: password})
	call[pb.AuthUserChangePasswordResponse](c, "UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: name, Password: "another"})
	call[pb.AuthUserGrantRoleResponse](c, "UserGrantRole", &pb.AuthUserGrantRoleRequest{User: name, Role: name})
	want(c, "the number of permissions", len(call[pb.AuthRoleGetResponse](c, "RoleGet", &pb.AuthRoleGetRequest{Role: name}).Perm), 1)
	want(c, "the user's roles", len(call[pb.AuthUserGetResponse](c, "UserGet", &pb.AuthUserGetRequest{Name: name}).Roles), 1)
	want(c, "the number of roles", len(call[pb.AuthRoleListResponse](c, "RoleList", &pb.AuthRoleListRequest{}).Roles), 1)
	want(c, "the number of users", len(call[pb.AuthUserListResponse](c, "UserList", &pb.AuthUserListRequest{}).Users), 1)
	call[pb.AuthUserRevokeRoleResponse](c, "UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: name, Role: name})
	revoke := &pb.AuthRoleRevokePermissionRequest{Role: name, Key: permission.Key, RangeEnd: permission.RangeEnd}
	call[pb.AuthRoleRevokePermissionResponse](c, "RoleRevokePermission", revoke)
	call[pb.AuthUserDeleteResponse](c, "UserDelete", &pb.AuthUserDeleteRequest{Name: name})
	call[pb.AuthRoleDeleteResponse](c, "RoleDelete", &pb.AuthRoleDeleteRequest{Role: name})
}

func (c *caller) login() {
	const root = "root"
	c.must(errorOf(c.client.UserAdd(c.ctx, root, password)))
	c.must(errorOf(c.client.UserGrantRole(c.ctx, root, root)))
	call[pb.AuthEnableResponse](c, "AuthEnable", &pb.AuthEnableRequest{})
	c.token = call[pb.AuthenticateResponse](c, "Authenticate", &pb.AuthenticateRequest{Name: root, Password: password}).Token
	want(c, "enabled", call[pb.AuthStatusResponse](c, "AuthStatus", &pb.AuthStatusRequest{}).Enabled, true)
	for range 10 {
		c.get("Range, one key, with a token", 0, false)
	}
	call[pb.AuthDisableResponse](c, "AuthDisable", &pb.AuthDisableRequest{})
	c.token = ""
	c.must(errorOf(c.client.UserDelete(c.ctx, root)))
}

func (c *caller) hash() {
	want(c, "a hash of zero", call[pb.HashResponse](c, "Hash", &pb.HashRequest{}).Hash == 0, false)
	hashAt := func(label string, revision int64) uint32 {
		return call[pb.HashKVResponse](c, label, &pb.HashKVRequest{Revision: revision}).Hash
	}
	want(c, "a hash that ignores writes", hashAt("HashKV", 0) == hashAt("HashKV, old revision", c.oldRevision()), false)
}

// snapshot relies on both formats ending with the SHA-256 of the rest.
func (c *caller) snapshot() {
	var tail []byte
	sum, size := sha256.New(), 0
	stream(c, "Snapshot", &pb.SnapshotRequest{}, func(chunk *pb.SnapshotResponse) bool {
		tail, size = append(tail, chunk.Blob...), size+len(chunk.Blob)
		body := max(0, len(tail)-sha256.Size)
		sum.Write(tail[:body])
		tail = tail[body:]
		return bytes.Equal(tail, sum.Sum(nil))
	})
	want(c, "large enough", size > c.keys*c.valueBytes, true)
}

// compact gives each interface half of the history.
func (c *caller) compact() {
	revision := c.latest()
	if c.via == viaGRPC {
		revision -= int64(c.history / 2)
	}
	call[pb.CompactionResponse](c, "Compact", &pb.CompactionRequest{Revision: revision, Physical: true})
	want(c, "an older read's error", errorOf(c.client.Get(c.ctx, dataPrefix, clientv3.WithRev(revision-1))), rpctypes.ErrCompacted)
}
