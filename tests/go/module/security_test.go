package module

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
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

// certify writes a new authority into dir, and a certificate from it for a host and its clients.
func certify(t *testing.T, dir string, host net.IP) {
	write := func(name, kind string, der []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	}
	from, until := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	caKey, key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: "app"}, NotBefore: from, NotAfter: until, IPAddresses: []net.IP{host},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	write("ca.pem", "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)))
	write("cert.pem", "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, leaf, ca, key.Public(), caKey)))
	write("key.pem", "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key)))
}

// startWithTLS starts a node that requires certificates. Calling renew replaces every file.
func startWithTLS(t *testing.T) (s *site, settings tidewater.Config, renew func()) {
	t.Parallel()
	dir := t.TempDir()
	settings = tidewater.Config{CAFile: dir + "/ca.pem", CertFile: dir + "/cert.pem", KeyFile: dir + "/key.pem"}
	c := must(cluster.New(cluster.Config{Size: 1, Dir: t.TempDir(), Direct: true}))
	t.Cleanup(c.Close)
	node := c.Nodes()[0]
	host, _, _ := net.SplitHostPort(cluster.Address(node.ClientURL))
	renew = func() { certify(t, dir, net.ParseIP(host)) }
	renew()
	node.ClientURL = "https://" + cluster.Address(node.ClientURL)
	for flag, value := range map[string]string{
		"--listen-client-urls": node.ClientURL, "--advertise-client-urls": node.ClientURL, "--client-cert-auth": "true",
		"--trusted-ca-file": settings.CAFile, "--cert-file": settings.CertFile, "--key-file": settings.KeyFile,
	} {
		node.SetFlag(flag, value)
	}
	require.NoError(t, node.Start())
	s = at(t, c)
	s.admin = s.client(settings)
	return s, settings, renew
}

func TestARunningClientReadsRenewedCertificates(t *testing.T) {
	s, settings, renew := startWithTLS(t)
	view := s.follow(s.client(settings), config)
	renew()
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

func TestARunningClientTakesANewPassword(t *testing.T) {
	s := start(t, 1, "--bcrypt-cost=4")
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
