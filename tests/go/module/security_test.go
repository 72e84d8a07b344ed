package module

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// startWithTLS starts a node that requires certificates.
func startWithTLS(t *testing.T) (*site, tidewater.Config) {
	t.Parallel()
	c := must(cluster.New(cluster.Config{Size: 1, Dir: t.TempDir(), Direct: true}))
	t.Cleanup(c.Close)
	files := must(c.RequireCertificates())
	require.NoError(t, c.StartAll())
	s, settings := at(t, c), tidewater.Config{CAFile: files.CA, CertFile: files.Cert, KeyFile: files.Key}
	s.admin = s.client(settings)
	return s, settings
}

func TestARunningClientReadsRenewedCertificates(t *testing.T) {
	s, settings := startWithTLS(t)
	view := s.follow(s.client(settings), config)
	must(s.RequireCertificates())
	require.NoError(t, s.Nodes()[0].Restart())
	s.put("/config/a", "1")
	s.untilShown(view, "/config/a=1")

	stranger := s.client(tidewater.Config{})
	s.until("a client without the authority is told why", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		defer cancel()
		_, err := stranger.Get(ctx, "any")
		return strings.Contains(err.Error(), "unknown authority")
	})
}

// requireLogins adds root and app, which may use the keys under /. Both have the password "old".
func (s *site) requireLogins() {
	auth := pb.NewAuthClient(s.admin.Conn())
	for _, name := range []string{"root", "app"} {
		must(auth.UserAdd(s.ctx, &pb.AuthUserAddRequest{Name: name, Password: "old"}))
		must(auth.RoleAdd(s.ctx, &pb.AuthRoleAddRequest{Name: name}))
		must(auth.UserGrantRole(s.ctx, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	must(auth.RoleGrantPermission(s.ctx, &pb.AuthRoleGrantPermissionRequest{Name: "app", Perm: &authpb.Permission{
		PermType: authpb.Permission_READWRITE, Key: []byte("/"), RangeEnd: []byte("0"),
	}}))
	must(auth.AuthEnable(s.ctx, &pb.AuthEnableRequest{}))
	s.admin = s.client(tidewater.Config{Username: "root", Password: "old"})
}

func TestSessionsAndViewsOutlastTheirTokens(t *testing.T) {
	skipOnEtcd(t, "etcd needs a key to sign with")
	s := start(t, 1, "--bcrypt-cost=4", "--auth-token=jwt,ttl=3s")
	s.requireLogins()
	client := s.client(tidewater.Config{Username: "app", Password: "old"})
	instance := s.join(client, member("a", rollTTL))
	session := must(instance.Session(s.ctx))
	first := session.ValidUntil()
	s.until("it has been renewed past its TTL", func() bool { return session.ValidUntil().Sub(first) > rollTTL })

	s.put("/peers/b", "b")
	s.untilShown(instance.View(tidewater.Prefix("/peers/")), "/peers/a=a /peers/b=b")
	s.untilShown(s.follow(client, tidewater.Key("/peers/b")), "/peers/b=b")
	require.EqualValues(t, session.Lease(), s.list("/peers/a").Kvs[0].Lease)
}

func TestARunningClientTakesANewPassword(t *testing.T) {
	s := start(t, 1, "--bcrypt-cost=4")
	s.requireLogins()

	_, err := s.client(tidewater.Config{Username: "app", Password: "wrong"}).Join(s.ctx, member("a", longTTL))
	require.ErrorIs(t, err, rpctypes.ErrAuthFailed)

	file := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(file, []byte("\ufeffold\r\n"), 0o600))
	book, log := s.newLog()
	client := s.client(tidewater.Config{Username: "app", PasswordFile: file, Logger: log})
	_, err = client.Join(s.ctx, tidewater.Plan{Follow: []tidewater.Range{tidewater.Key("forbidden")}})
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	instance := s.join(client, member("a", longTTL))

	must(pb.NewAuthClient(s.admin.Conn()).UserChangePassword(s.ctx, &pb.AuthUserChangePasswordRequest{Name: "app", Password: "new"}))
	require.NoError(t, s.Nodes()[0].Restart())
	s.until("the old password is refused", func() bool { return strings.Contains(book.String(), "cannot log in") })
	s.delete("/peers/")
	s.put("/peers/b", "b")
	require.NoError(t, os.WriteFile(file, []byte("new\n"), 0o600))
	s.untilShown(instance.View(tidewater.Prefix("/peers/")), "/peers/a=a /peers/b=b")
}
