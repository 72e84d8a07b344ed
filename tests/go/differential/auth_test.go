package differential

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

const (
	root           = "root"
	noPasswordUser = "auth: authentication failed, password was given for no password user"
)

var (
	users = []string{root, "ann", "bob"}
	roles = []string{"readers", "writers", "readers", "writers", root, ""}
)

// addUsers turns authentication on, with enough permissions that some calls pass.
func (p *pair) addUsers() {
	p.user = root
	p.call("Auth/AuthEnable", &pb.AuthEnableRequest{}, &pb.AuthEnableResponse{})
	for i, user := range users {
		role := []string{root, "readers", "writers"}[i]
		p.addUser(user, false)
		p.call("Auth/AuthEnable", &pb.AuthEnableRequest{}, &pb.AuthEnableResponse{})
		p.call("Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: role}, &pb.AuthRoleAddResponse{})
		p.call("Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: user, Role: role}, &pb.AuthUserGrantRoleResponse{})
		p.call("Auth/AuthEnable", &pb.AuthEnableRequest{}, &pb.AuthEnableResponse{})
		p.login(user)
		for range 4 {
			p.grantPermission(role)
		}
	}
}

func (p *pair) addUser(user string, noPassword bool) {
	password := pick(p, "one", "two")
	request := &pb.AuthUserAddRequest{Name: user, Password: password, Options: &authpb.UserAddOptions{NoPassword: noPassword}}
	if p.call("Auth/UserAdd", request, &pb.AuthUserAddResponse{}) {
		p.passwords[user] = password
	}
}

func (p *pair) deleteUser(user string) bool {
	isDeleted := p.call("Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: user}, &pb.AuthUserDeleteResponse{})
	for lease, owner := range p.owners {
		// A new user of that name is another user.
		if isDeleted && owner == user {
			p.owners[lease] = "the former " + user
		}
	}
	return isDeleted
}

func (p *pair) grantPermission(role string) {
	key, end := p.keyRange()
	permission := &authpb.Permission{PermType: authpb.Permission_Type(pick(p, 0, 1, 2, 2)), Key: key, RangeEnd: end}
	if p.oneIn(30) {
		permission = nil
	} else if p.etcdMayRepeat(role, permission) {
		return
	}
	request := &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: permission}
	if p.call("Auth/RoleGrantPermission", request, &pb.AuthRoleGrantPermissionResponse{}) {
		p.granted[role] = append(p.granted[role], permission)
	}
}

// etcdMayRepeat reports a range that the role has been granted before, as has another with the same
// start. See deliberate_test.go.
func (p *pair) etcdMayRepeat(role string, asked *authpb.Permission) bool {
	var isRepeat, hasNeighbour bool
	for _, old := range p.granted[role] {
		if bytes.Equal(old.Key, asked.Key) {
			isSame := bytes.Equal(old.RangeEnd, asked.RangeEnd)
			isRepeat, hasNeighbour = isRepeat || isSame, hasNeighbour || !isSame
		}
	}
	return isRepeat && hasNeighbour
}

func (p *pair) login(user string) {
	defer func(caller string) { p.user = caller }(p.user)
	p.user = ""
	request := &pb.AuthenticateRequest{Name: user, Password: p.passwords[user]}
	if user != root && p.oneIn(8) {
		request.Password = "wrong"
	}
	var answers []answer
	for _, s := range p.sides() {
		got := p.ask(s, "Auth/Authenticate", request, &pb.AuthenticateResponse{})
		if got.err == nil {
			s.tokens[user] = got.response.(*pb.AuthenticateResponse).Token
		}
		answers = append(answers, got)
	}
	// See deliberate_test.go.
	if status.Convert(answers[0].err).Message() == noPasswordUser {
		answers[0].err = rpctypes.ErrGRPCAuthFailed
	}
	p.agree("Auth/Authenticate", request, answers[0], answers[1])
}

// authCall makes one random call on users or roles.
func (p *pair) authCall() {
	user, role := pick(p, users...), pick(p, roles...)
	switch p.IntN(24) {
	case 0:
		p.call("Auth/AuthDisable", &pb.AuthDisableRequest{}, &pb.AuthDisableResponse{})
	case 1, 2, 3:
		p.call("Auth/AuthEnable", &pb.AuthEnableRequest{}, &pb.AuthEnableResponse{})
	case 4:
		p.call("Auth/AuthStatus", &pb.AuthStatusRequest{}, &pb.AuthStatusResponse{})
	case 5, 6:
		p.addUser(pick(p, user, user, ""), user != root && p.oneIn(5))
	case 7:
		// Without most of its users, a sequence would test little but the same few refusals.
		if p.deleteUser(user) && !p.oneIn(4) {
			p.addUser(user, false)
			p.call("Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: user, Role: role}, &pb.AuthUserGrantRoleResponse{})
		}
	case 8:
		request := &pb.AuthUserChangePasswordRequest{Name: user, Password: pick(p, "one", "two")}
		if p.call("Auth/UserChangePassword", request, &pb.AuthUserChangePasswordResponse{}) {
			p.passwords[user] = request.Password
		}
	case 9, 10:
		p.call("Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: user, Role: role}, &pb.AuthUserGrantRoleResponse{})
	case 11:
		p.call("Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: user, Role: role}, &pb.AuthUserRevokeRoleResponse{})
	case 12:
		p.call("Auth/UserGet", &pb.AuthUserGetRequest{Name: user}, &pb.AuthUserGetResponse{})
	case 13:
		p.call("Auth/UserList", &pb.AuthUserListRequest{}, &pb.AuthUserListResponse{})
	case 14, 15:
		p.call("Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: role}, &pb.AuthRoleAddResponse{})
	case 16:
		p.call("Auth/RoleDelete", &pb.AuthRoleDeleteRequest{Role: role}, &pb.AuthRoleDeleteResponse{})
	case 17:
		p.call("Auth/RoleGet", &pb.AuthRoleGetRequest{Role: role}, &pb.AuthRoleGetResponse{})
	case 18:
		p.call("Auth/RoleList", &pb.AuthRoleListRequest{}, &pb.AuthRoleListResponse{})
	case 19, 20:
		key, end := p.keyRange()
		request := &pb.AuthRoleRevokePermissionRequest{Role: role, Key: key, RangeEnd: end}
		p.call("Auth/RoleRevokePermission", request, &pb.AuthRoleRevokePermissionResponse{})
	default:
		p.grantPermission(role)
	}
}
