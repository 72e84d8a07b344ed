//go:build thirdparty

package compat

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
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
	"tidewater/tests/internal/proxies"
)

func TestBehindProxies(t *testing.T) {
	for name, command := range proxies.Commands() {
		t.Run(name, func(t *testing.T) {
			r := newRigOf(t, 3)
			r.rollBehind(proxies.Start(t, command, r.Nodes(), r.SecureT(t)))
		})
	}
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
