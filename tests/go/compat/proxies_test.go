//go:build thirdparty

package compat

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
)

const debian = "debian/usr"

// proxies has the command line of each.
func proxies() map[string][]string {
	return map[string][]string{
		"nginx":   {tool(debian + "/sbin/nginx"), "-e", "stderr", "-g", "daemon off;", "-p", ".", "-c", "nginx.conf"},
		"HAProxy": {tool(debian + "/sbin/haproxy"), "-f", "haproxy.cfg"},
		"Traefik": {tool("traefik/bin/traefik"), "--configFile", "traefik.yml"},
	}
}

func TestBehindProxies(t *testing.T) {
	for name, command := range proxies() {
		t.Run(name, func(t *testing.T) {
			r := newRigOf(t, 3)
			r.rollBehind(r.startProxy(command, r.secure()))
		})
	}
}

// secure restarts the nodes with mutual TLS.
func (r *rig) secure() cluster.Credentials {
	cluster.Kill(r.Nodes()...)
	files, err := r.RequireCertificates()
	require.NoError(r.t, err)
	require.NoError(r.t, r.StartAll())
	require.NoError(r.t, r.WaitReady(r.ctx))
	return files
}

// startProxy returns its address. It has its files from deploy/proxies, in which only addresses and
// paths change.
func (r *rig) startProxy(command []string, files cluster.Credentials) string {
	libraries, err := filepath.Glob(tool(debian + "/lib/*-linux-gnu"))
	require.NoError(r.t, err)
	proxy := r.command(command[0], command[1:]...)
	proxy.Env = append(os.Environ(), "LD_LIBRARY_PATH="+strings.Join(append(libraries, tool(debian+"/lib")), ":"))
	read := func(path string) string {
		text, err := os.ReadFile(path)
		require.NoError(r.t, err)
		return string(text)
	}
	proxy.Dir = r.t.TempDir()
	write := func(name, text string) {
		require.NoError(r.t, os.WriteFile(filepath.Join(proxy.Dir, name), []byte(text), 0o600))
	}
	write("client-ca.pem", read(files.CA))
	write("proxy.pem", read(files.Cert))
	write("proxy.key", read(files.Key))
	write("proxy-and-key.pem", read(files.Cert)+read(files.Key))

	host, _, _ := net.SplitHostPort(cluster.Address(r.Nodes()[0].ClientURL))
	front := host + ":12443"
	// Debian's nginx would make its temporary folders under /var/lib.
	folders := "access_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		folders += kind + "_temp_path temporary;"
	}
	changes := []string{"10.0.0.100:2379", front, "/etc/tidewater", proxy.Dir, "/run", proxy.Dir, "tidewater.internal", "app", "access_log off;", folders}
	for i, node := range r.Nodes() {
		changes = append(changes, fmt.Sprintf("10.0.0.%d:2379", i+1), cluster.Address(node.ClientURL))
	}
	for _, name := range []string{"nginx.conf", "haproxy.cfg", "traefik.yml", "traefik-routes.yml"} {
		write(name, strings.NewReplacer(changes...).Replace(read("../../../deploy/proxies/"+name)))
	}
	r.start(proxy)
	return front
}

// rollBehind restarts each node under a session and a watch that go through the proxy.
func (r *rig) rollBehind(front string) {
	t := r.t
	r.awaitGateway(front)
	stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS("https://" + front)}}
	reply, err := stranger.Get("https://" + front + "/version")
	require.True(t, err != nil || reply.StatusCode != http.StatusOK, "the proxy lends its certificate to anyone")
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + front}, TLS: cluster.TLS(r.Nodes()[0].ClientURL), Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	session, err := concurrency.NewSession(client, concurrency.WithTTL(10))
	require.NoError(t, err)
	lock := concurrency.NewMutex(session, "lock")
	require.NoError(t, lock.Lock(r.ctx))
	events := client.Watch(r.ctx, "counter", clientv3.WithRev(1))

	var version int64
	// A put that the proxy sends to a node that has just gone may fail, but soon none does.
	writeAndWatch := func() {
		var last int64
		for inARow := 0; inARow < 20; inARow++ {
			ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
			reply, err := client.Put(ctx, "counter", strings.Repeat("x", 1+inARow/19*1_000_000))
			cancel()
			require.NoError(t, r.ctx.Err())
			if err != nil {
				inARow = -1
				time.Sleep(poll)
				continue
			}
			last = reply.Header.Revision
		}
		for seen := int64(0); seen < last; {
			batch, open := <-events
			require.True(t, open)
			require.NoError(t, batch.Err())
			for _, event := range batch.Events {
				version++
				require.Equal(t, version, event.Kv.Version)
				seen = event.Kv.ModRevision
			}
		}
	}
	writeAndWatch()
	for _, node := range r.Nodes() {
		require.NoError(t, node.Stop(r.ctx))
		writeAndWatch()
		r.awaitGateway(front)
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitReady(r.ctx))
	}
	// Only renewals can carry the session this far.
	select {
	case <-session.Done():
		t.Fatal("the session ended")
	case <-time.After(12 * time.Second):
	}
	writeAndWatch()
	held, err := client.Txn(r.ctx).If(lock.IsOwner()).Commit()
	require.NoError(t, err)
	require.True(t, held.Succeeded)
}

// awaitGateway waits until small and large JSON puts reach a watch over HTTP and one over WebSocket.
func (r *rig) awaitGateway(front string) {
	const create = `{"create_request":{"key":"anNvbg=="}}`
	secure := cluster.TLS(r.Nodes()[0].ClientURL)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}, Timeout: 20 * time.Second}
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		post := func(path, body string) io.ReadCloser {
			reply, err := web.Post("https://"+front+path, "application/json", strings.NewReader(body))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, reply.StatusCode)
			return reply.Body
		}
		watch := post("/v3/watch", create)
		defer watch.Close()
		lines := bufio.NewReader(watch)
		socket, _, err := (&websocket.Dialer{TLSClientConfig: secure}).DialContext(r.ctx, "wss://"+front+"/v3/watch", nil)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(web.Timeout)))
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(create)))
		expect := func(part string) {
			line, err := lines.ReadString('\n')
			require.NoError(t, err)
			_, message, err := socket.ReadMessage()
			require.NoError(t, err)
			require.True(t, strings.Contains(line, part) && strings.Contains(string(message), part))
		}
		expect(`"created":true`)
		for _, size := range []int{5, 1_000_000} {
			value := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("v", size)))
			post("/v3/kv/put", fmt.Sprintf(`{"key":"anNvbg==","value":%q}`, value)).Close()
			expect(value)
		}
	}, patience/3, poll)
}
