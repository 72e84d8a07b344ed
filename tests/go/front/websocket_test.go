package front

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// upgrade opens a WebSocket on the first node, and returns the handshake's status.
func (r *rig) upgrade(path string, headers http.Header) (*websocket.Conn, int) {
	r.t.Helper()
	// A buffer of this size cuts long messages into fragments that leave the mask turned.
	dialer := websocket.Dialer{TLSClientConfig: cluster.TLS(r.first.ClientURL), WriteBufferSize: 40_001}
	socket, reply, err := dialer.DialContext(r.ctx, "ws"+strings.TrimPrefix(r.first.ClientURL, "http")+path, headers)
	require.NotNil(r.t, reply, "%v", err)
	if socket != nil {
		r.must(socket.SetReadDeadline(time.Now().Add(2 * patience)))
		r.t.Cleanup(func() { socket.Close() })
	}
	return socket, reply.StatusCode
}

// ask opens a WebSocket and sends one message.
func (r *rig) ask(path, request string, headers http.Header) *websocket.Conn {
	r.t.Helper()
	socket, status := r.upgrade(path, headers)
	require.Equal(r.t, http.StatusSwitchingProtocols, status)
	r.must(socket.WriteMessage(websocket.TextMessage, []byte(request)))
	return socket
}

func (r *rig) hear(socket *websocket.Conn, part string) {
	r.t.Helper()
	kind, message, err := socket.ReadMessage()
	r.must(err)
	require.Equal(r.t, websocket.TextMessage, kind)
	require.True(r.t, strings.Contains(string(message), part) && strings.HasSuffix(string(message), "}"), "%.200s", message)
}

func (r *rig) hearClose(socket *websocket.Conn, code int) {
	r.t.Helper()
	_, _, err := socket.ReadMessage()
	require.True(r.t, websocket.IsCloseError(err, code), "%v", err)
}

var watchKey = fmt.Sprintf(`{"create_request":{"key":%q}}`, encoded("key"))

func TestWebSocketCarriesWatchesAndCalls(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 1, TLS: secure})
			watch, pong := r.ask("/v3/watch", watchKey, nil), ""
			watch.SetPongHandler(func(text string) error { pong = text; return nil })
			r.hear(watch, `"created":true`)
			for _, value := range []string{encoded("small"), encoded(strings.Repeat("large", 200_000))} {
				put := r.ask("/v3/kv/put", fmt.Sprintf(`{"key":%q,"value":%q}`, encoded("key"), value), nil)
				r.hear(put, `"revision"`)
				r.hearClose(put, websocket.CloseNormalClosure)
				r.hear(watch, value)
				r.hear(r.ask("/v3/kv/range", fmt.Sprintf(`{"key":%q}`, encoded("key")), nil), value)
			}
			r.must(watch.WriteMessage(websocket.PingMessage, []byte("there?")))
			r.must(watch.WriteMessage(websocket.BinaryMessage, []byte(`{"cancel_request":{}}`)))
			r.hear(watch, `"canceled":true`)
			require.Equal(t, "there?", pong)
			r.must(watch.WriteMessage(websocket.CloseMessage, nil))
			r.hearClose(watch, websocket.CloseNormalClosure)

			r.hear(r.ask("/v3/watch", "nonsense", nil), "bad JSON request")
			r.hear(r.ask("/v3/kv/put", `{"key":"`+strings.Repeat("A", 3<<20), nil), "request is too large")
			unmasked, _ := r.upgrade("/v3/watch", nil)
			_, err := unmasked.NetConn().Write([]byte{0x81, 2, '{', '}'})
			r.must(err)
			r.hearClose(unmasked, websocket.CloseProtocolError)
		})
	}
}

func TestWebSocketObeysOriginsAndLogins(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: []string{"--cors=http://listed.example", "--bcrypt-cost=4"}})
	for _, c := range []struct {
		headers http.Header
		status  int
	}{
		{http.Header{"Origin": {"http://listed.example"}}, http.StatusSwitchingProtocols},
		{http.Header{"Origin": {r.first.ClientURL}}, http.StatusSwitchingProtocols},
		{http.Header{"Origin": {"http://other.example"}}, http.StatusForbidden},
		{http.Header{"Origin": {"http://other.example"}, "Host": {"other.example"}}, http.StatusForbidden},
	} {
		_, status := r.upgrade("/v3/watch", c.headers)
		require.Equal(t, c.status, status, "%v", c.headers)
	}
	r.enableAuth()
	token, put := r.logIn(), fmt.Sprintf(`{"key":%q}`, encoded("key"))
	r.hear(r.ask("/v3/kv/put", put, nil), "user name is empty")
	r.hear(r.ask("/v3/kv/put", put, http.Header{"Authorization": {token}}), `"revision"`)
	socket := r.ask("/v3/kv/put", put, http.Header{"Sec-WebSocket-Protocol": {"Bearer, " + token}})
	require.Equal(t, "Bearer", socket.Subprotocol())
	r.hear(socket, `"revision"`)
}

func TestWebSocketWaiterLeavesTheLineWhenItHangsUp(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lock := func() *websocket.Conn {
		return r.ask("/v3/lock/lock", fmt.Sprintf(`{"name":%q,"lease":"%d"}`, encoded("lock"), r.grant(client)), nil)
	}
	r.hear(lock(), `"key"`)
	waiter := lock()
	r.await("it waits", func() bool { return r.count(client, "lock/") == 2 })
	waiter.Close()
	r.await("it has left", func() bool { return r.count(client, "lock/") == 1 })
}

func TestLargeEventIsNotCopiedForEachWebSocket(t *testing.T) {
	const watchers, size = 200, 1 << 20
	r := newRig(t, cluster.Config{Size: 1})
	var sockets []*websocket.Conn
	for range watchers {
		socket := r.ask("/v3/watch", watchKey, nil)
		r.hear(socket, `"created":true`)
		sockets = append(sockets, socket)
	}
	before, err := r.first.ResidentBytes()
	r.must(err)
	r.put(r.client(r.first), "key", strings.Repeat("v", size))
	for _, socket := range sockets {
		_, _, err := socket.NextReader()
		r.must(err)
	}
	after, err := r.first.ResidentBytes()
	r.must(err)
	require.Less(t, after-before, int64(watchers*size/2))
}

func TestWebSocketTellsHowStaleAReadIs(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	r.put(r.client(r.first), "key", "value")
	r.Isolate(r.first)
	r.await("a read that is marked", func() bool {
		socket := r.ask("/v3/kv/range", fmt.Sprintf(`{"key":%q,"serializable":true}`, encoded("key")), nil)
		defer socket.Close()
		var reply map[string]any
		r.must(socket.ReadJSON(&reply))
		return reply["kvs"] != nil && reply["tidewater-stale-ms"] != nil
	})
}
