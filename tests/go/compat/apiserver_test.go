//go:build thirdparty

package compat

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// host returns a loopback address that belongs to this cluster alone, for a program to listen on.
func (r *rig) host(index int) string {
	ip, _, err := net.SplitHostPort(address(r.Nodes()[index].ClientURL))
	require.NoError(r.t, err)
	return ip
}

func writeFile(t *testing.T, dir, name string, content []byte) string {
	path := filepath.Join(dir, name)
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return path
}

func TestKubeAPIServer(t *testing.T) {
	r := newRig(t)
	dir, token := t.TempDir(), rand.Text()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyFile := writeFile(t, dir, "accounts.pem", pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	r.start(r.command(tool("kubernetes/bin/kube-apiserver"),
		"--etcd-servers="+strings.Join(r.Endpoints(), ","), "--etcd-compaction-interval=3s",
		"--bind-address="+r.host(0), "--advertise-address="+r.host(0), "--secure-port=16443",
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24", "--cert-dir="+dir,
		"--token-auth-file="+writeFile(t, dir, "tokens.csv", []byte(token+",admin,admin,system:masters\n")),
		"--authorization-mode=RBAC", "--service-account-issuer=test",
		"--service-account-key-file="+keyFile, "--service-account-signing-key-file="+keyFile,
	))
	kubectl := func(args string) *exec.Cmd {
		return r.command(tool("kubernetes/bin/kubectl"), append(strings.Fields(args),
			"--kubeconfig=/dev/null", "--cache-dir="+dir, "--server=https://"+r.host(0)+":16443",
			"--token="+token, "--insecure-skip-tls-verify")...)
	}
	ready := func() bool { return kubectl("get --raw=/readyz").Run() == nil }
	require.Eventually(t, ready, patience, 5*poll)

	r.output(kubectl("create namespace shop"))
	watch := r.start(kubectl("get configmaps -n shop --watch -o name"))
	var names []string
	create := func(count int) {
		for range count {
			name := fmt.Sprintf("item-%02d", len(names))
			r.output(kubectl("create configmap -n shop --from-literal=a=b " + name))
			watch.expect("configmap/" + name)
			names = append(names, "configmap/"+name)
		}
		require.Equal(t, names, strings.Fields(r.output(kubectl("get configmaps -n shop --chunk-size=3 -o name"))))
	}
	create(10)
	survivors := r.killLeader()
	require.Eventually(t, ready, patience, 5*poll)
	create(10)

	client := r.dial(survivors[0].ClientURL)
	require.Eventually(t, func() bool {
		_, err := client.Get(r.ctx, "any", clientv3.WithRev(2))
		return err != nil && strings.Contains(err.Error(), "compacted")
	}, patience, poll, "the API server compacts")
	r.output(kubectl("label configmap -n shop item-00 colour=teal"))
	watch.expect("configmap/item-00")
	require.Equal(t, "configmap/item-00\n", r.output(kubectl("get configmaps -n shop -l colour=teal -o name")))
	r.output(kubectl("delete configmap -n shop item-01"))
	watch.expect("configmap/item-01")
}
