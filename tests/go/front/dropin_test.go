package front

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/cluster"
)

// post makes a JSON call that must succeed, on a new connection.
func (r *rig) post(node *cluster.Node, path, body string, headers ...string) string {
	r.t.Helper()
	code, text := r.fetch(r.web(1), node.ClientURL+"/v3/"+path, body, headers...)
	require.Equal(r.t, http.StatusOK, code, text)
	return text
}

func (r *rig) enableAuth() {
	r.post(r.first, "auth/user/add", `{"name":"root","password":"secret"}`)
	r.post(r.first, "auth/user/grant", `{"user":"root","role":"root"}`)
	r.post(r.first, "auth/enable", "{}")
}

func (r *rig) logIn() string {
	var reply struct{ Token string }
	r.must(json.Unmarshal([]byte(r.post(r.first, "auth/authenticate", `{"name":"root","password":"secret"}`)), &reply))
	return reply.Token
}

func TestTokenInUseWorksOnEveryNodeAndAfterARestart(t *testing.T) {
	const read = `{"key":"AA=="}`
	r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--auth-token-ttl=8", "--bcrypt-cost=4"}})
	r.enableAuth()
	token := r.logIn()
	using, stop := context.WithCancel(r.ctx)
	defer stop()
	user := pb.NewKVClient(r.connect(r.first))
	go func() {
		for ; using.Err() == nil; time.Sleep(10 * poll) {
			// Only the use matters here. The calls below judge what came of it.
			_, _ = user.Range(metadata.AppendToOutgoingContext(using, "token", token), &pb.RangeRequest{Key: []byte("key")})
		}
	}()
	onNewConnection := func(node *cluster.Node) (code int) {
		for code = http.StatusServiceUnavailable; code == http.StatusServiceUnavailable; {
			code, _ = r.fetch(r.web(1), node.ClientURL+"/v3/kv/range", read, "Authorization", token)
		}
		return code
	}
	time.Sleep(12 * time.Second)
	require.Equal(t, http.StatusOK, onNewConnection(r.first))
	require.Equal(t, http.StatusOK, onNewConnection(r.Nodes()[1]))

	last := r.Nodes()[2]
	r.must(last.Stop(r.ctx))
	r.must(last.Start())
	r.await("it is back", func() bool { return last.Ready() == nil })
	require.Equal(t, http.StatusOK, onNewConnection(last))
	r.post(r.first, "auth/user/changepw", `{"name":"root","password":"other"}`, "Authorization", token)
	require.Equal(t, http.StatusUnauthorized, onNewConnection(r.Nodes()[1]))
}

func TestReplyThatIsTooLargeInvitesNoRetry(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	for i := range 24 {
		r.put(client, fmt.Sprint("big/", i), strings.Repeat("v", 1_500_000))
	}
	list := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("big/"), RangeEnd: []byte("big0")}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("done")}}}
	lists := slices.Repeat([]*pb.RequestOp{list}, 127)
	kv := pb.NewKVClient(r.connect(r.first))
	_, err := kv.Txn(r.ctx, &pb.TxnRequest{Success: lists})
	require.Equal(t, codes.OutOfRange, status.Code(err), "%v", err)
	_, err = kv.Txn(r.ctx, &pb.TxnRequest{Success: append(lists, put)})
	require.Equal(t, codes.OutOfRange, status.Code(err), "%v", err)
	require.ErrorContains(t, err, "was applied")
	require.EqualValues(t, 1, r.count(client, "done"))
}

func TestJSONMayBeSpeltAsEtcdAllows(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	require.Contains(t, r.post(r.first, "lease/grant", `{"TTL":"6e1"}`), `"TTL":"60"`)
	r.post(r.first, "kv/txn", `{"success":[{"requestPut":{"key":"a2V5\n","value":"dmFs\r\ndWU=\n"}}]}`)
	require.Contains(t, r.post(r.first, "kv/range", `{"key":"a2V5"}`), encoded("value"))
	require.Contains(t, r.post(r.first, "lease/grant", `{"ID":"9.007199254740993e15"}`), `"ID":"9007199254740993"`)
	for _, id := range []string{`"6.5"`, `"9.0071992547409935e15"`, `9007199254740995.5`} {
		code, text := r.fetch(r.web(1), r.first.ClientURL+"/v3/lease/grant", `{"ID":`+id+`}`)
		require.Equal(t, http.StatusBadRequest, code, text)
	}
}

func TestMetricsSuitEtcdsStockAlerts(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	r.post(r.first, "lock/lock", `{"name":"bG9jaw=="}`)
	scrape := func() string {
		_, text := r.fetch(http.DefaultClient, r.first.ClientURL+"/metrics", "")
		return text
	}
	require.Contains(t, scrape(), `grpc_server_started_total{grpc_method="Lock"`)
	require.NotContains(t, scrape(), `grpc_server_handling_seconds_count{grpc_method="Lock"`)
	r.Nodes()[2].Kill()
	tenOrMore := regexp.MustCompile(`etcd_network_peer_sent_failures_total\S* \d\d`)
	r.await("failures go on rising", func() bool { return tenOrMore.MatchString(scrape()) })
}

func TestSystemdMayListenOnAnAbstractSocket(t *testing.T) {
	name := "@tidewater-" + rand.Text()
	systemd, err := net.ListenPacket("unixgram", name)
	require.NoError(t, err)
	defer systemd.Close()
	r := newRig(t, cluster.Config{Size: 1, Prepare: func(node *cluster.Node) error {
		node.Env = append(node.Env, "NOTIFY_SOCKET="+name)
		return nil
	}})
	r.must(systemd.SetDeadline(time.Now().Add(patience)))
	message := make([]byte, 100)
	n, _, err := systemd.ReadFrom(message)
	r.must(err)
	require.Equal(t, "READY=1\n", string(message[:n]))
}

// The certificate is as `openssl req -x509` makes it, and the revocation list as etcd wants it.
func TestOneCertificateServesForAllAndRefusalsAreLogged(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	host, _, _ := net.SplitHostPort(cluster.Address(r.first.ClientURL))
	key, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	r.must(err)
	issuer := &x509.Certificate{
		Subject: pkix.Name{CommonName: "all"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true, IPAddresses: []net.IP{net.ParseIP(host)},
	}
	own, err := x509.CreateCertificate(rand.Reader, issuer, issuer, key.Public(), key)
	r.must(err)
	leaf := &x509.Certificate{SerialNumber: big.NewInt(7), NotBefore: issuer.NotBefore, NotAfter: issuer.NotAfter, Subject: pkix.Name{CommonName: "revoked"}}
	revoked, err := x509.CreateCertificate(rand.Reader, leaf, issuer, key.Public(), key)
	r.must(err)
	issuer.KeyUsage, issuer.SubjectKeyId = x509.KeyUsageCRLSign, []byte{1}
	entries := []x509.RevocationListEntry{{SerialNumber: leaf.SerialNumber, RevocationTime: time.Now()}}
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: entries}, issuer, key)
	r.must(err)
	private, err := x509.MarshalECPrivateKey(key)
	r.must(err)
	url, dir := "https://"+cluster.Address(r.first.ClientURL), t.TempDir()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own})
	for flag, content := range map[string][]byte{
		"--cert-file": certificate, "--trusted-ca-file": certificate, "--client-crl-file": list,
		"--key-file": pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: private}),
	} {
		r.must(os.WriteFile(filepath.Join(dir, flag), content, 0o600))
		r.first.SetFlag(flag, filepath.Join(dir, flag))
	}
	r.first.SetFlag("--listen-client-urls", url)
	r.must(r.first.Restart())

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	admits := func(der []byte) bool {
		secure := &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
		reply, err := web.Post(url+"/v3/kv/put", "", strings.NewReader(`{"key":"a2V5"}`))
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}
	r.await("the one certificate is admitted", func() bool { return admits(own) })
	const tries = 100
	started := time.Now()
	for range tries {
		require.False(t, admits(revoked))
	}
	refusal := regexp.MustCompile(`handshake failed.*127\.\d+\.\d+\.\d+:\d+.*Revoked`)
	lines := 0
	r.await("refusals are logged", func() bool {
		log, _ := os.ReadFile(r.first.LogPath)
		lines = len(refusal.FindAll(log, -1))
		return lines > 0
	})
	require.LessOrEqual(t, lines, 20*(2+int(time.Since(started)/(10*time.Second))))
}
