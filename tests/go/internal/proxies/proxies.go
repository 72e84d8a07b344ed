// Package proxies runs the shipped proxy files in front of a cluster. tests/compat/install-proxies
// fetches the programs.
package proxies

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

const debian = "debian/usr"

func tool(path string) string { return filepath.Join(os.Getenv("COMPAT_TOOLS"), path) }

// Commands has the command line of each.
func Commands() map[string][]string {
	return map[string][]string{
		"nginx":   {tool(debian + "/sbin/nginx"), "-e", "stderr", "-g", "daemon off;", "-p", ".", "-c", "nginx.conf"},
		"HAProxy": {tool(debian + "/sbin/haproxy"), "-f", "haproxy.cfg"},
		"Traefik": {tool("traefik/bin/traefik"), "--configFile", "traefik.yml"},
	}
}

// Start runs a proxy until the test ends, and returns its address.
// It has its files from deploy/proxies, in which only addresses and paths change.
func Start(t *testing.T, command []string, nodes []*cluster.Node, files cluster.Credentials) string {
	libraries, err := filepath.Glob(tool(debian + "/lib/*-linux-gnu"))
	require.NoError(t, err)
	proxy := exec.CommandContext(t.Context(), command[0], command[1:]...)
	proxy.Env = append(os.Environ(), "LD_LIBRARY_PATH="+strings.Join(append(libraries, tool(debian+"/lib")), ":"))
	read := func(path string) string {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(text)
	}
	proxy.Dir = t.TempDir()
	write := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(proxy.Dir, name), []byte(text), 0o600))
	}
	write("client-ca.pem", read(files.CA))
	write("proxy.pem", read(files.Cert))
	write("proxy.key", read(files.Key))
	write("proxy-and-key.pem", read(files.Cert)+read(files.Key))

	host, _, _ := net.SplitHostPort(cluster.Address(nodes[0].ClientURL))
	front := host + ":12443"
	// Debian's nginx would make its temporary folders under /var/lib.
	folders := "access_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		folders += kind + "_temp_path temporary;"
	}
	changes := []string{"10.0.0.100:2379", front, "/etc/tidewater", proxy.Dir, "/run", proxy.Dir, "tidewater.internal", "app", "access_log off;", folders}
	for i, node := range nodes {
		changes = append(changes, fmt.Sprintf("10.0.0.%d:2379", i+1), cluster.Address(node.ClientURL))
	}
	for _, name := range []string{"nginx.conf", "haproxy.cfg", "traefik.yml", "traefik-routes.yml"} {
		write(name, strings.NewReplacer(changes...).Replace(read("../../../deploy/proxies/"+name)))
	}
	var stderr bytes.Buffer
	// SIGKILL would leave nginx's workers behind.
	proxy.Cancel = func() error { return proxy.Process.Signal(syscall.SIGTERM) }
	proxy.Stderr, proxy.WaitDelay = &stderr, 15*time.Second
	require.NoError(t, proxy.Start())
	t.Cleanup(func() {
		const shownBytes = 4000
		if _ = proxy.Wait(); t.Failed() {
			t.Logf("%v:\n%s", command, stderr.Bytes()[max(0, stderr.Len()-shownBytes):])
		}
	})
	return front
}
