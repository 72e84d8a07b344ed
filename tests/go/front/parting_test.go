package front

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"tidewater/tests/internal/cluster"
)

// A socket that is closed answers any input with a reset, which discards the reply that it still had.

func TestReplyOutlastsTheLateEndOfItsChunkedRequest(t *testing.T) {
	const valueBytes = 24 << 10
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.put(client, "key", mebibyte[:valueBytes])
	// Most of the reply stays in the node's kernel.
	narrow := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
		})
	}}
	conn, err := narrow.Dial("tcp", cluster.Address(r.first.ClientURL))
	r.must(err)
	defer conn.Close()
	request := fmt.Sprintf(`{"key":%q,"prev_kv":true}`, encoded("key"))
	_, err = fmt.Fprintf(conn, "POST /v3/kv/deleterange HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(request), request)
	r.must(err)
	reply, err := http.ReadResponse(bufio.NewReaderSize(conn, 16), nil)
	r.must(err)
	// Longer than the node would wait if all had been delivered.
	time.Sleep(time.Second)
	_, err = io.WriteString(conn, "0\r\n\r\n")
	r.must(err)
	text, err := io.ReadAll(reply.Body)
	r.must(err)
	require.Contains(t, string(text), encoded(mebibyte[:valueBytes]))
}

func TestStoppingNodeDoesNotResetAClientThatMayStillBeReading(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	f := r.framer("node")
	require.Equal(t, "0", f.put("value"))
	signalled := time.Now()
	defer atOnce(1, func(int) { assert.NoError(t, r.first.Stop(r.ctx)) })()
	for {
		frame, err := f.ReadFrame()
		if err != nil {
			break
		}
		if ping, is := frame.(*http2.PingFrame); is {
			f.WritePing(true, ping.Data)
		}
	}
	for f.WriteWindowUpdate(0, 1) == nil {
		time.Sleep(poll)
	}
	require.GreaterOrEqual(t, time.Since(signalled), 500*time.Millisecond)
}
