package front

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

// writeTimeout is longer than a node waits for a write before it says "timed out".
const writeTimeout = 9 * time.Second

// lock makes one Lock call on the name "line", with a new lease.
func (r *rig) lock(ctx context.Context, node *cluster.Node) func() error {
	request := &v3lockpb.LockRequest{Name: []byte("line"), Lease: r.grant(r.client(node))}
	locks := v3lockpb.NewLockClient(r.connect(node))
	return func() error {
		_, err := locks.Lock(ctx, request)
		return err
	}
}

// queueBehindHolder returns a client of the node, and what cancels the waiter's call.
func (r *rig) queueBehindHolder(node *cluster.Node) (*clientv3.Client, context.CancelFunc) {
	client := r.client(node)
	r.must(r.lock(r.ctx, node)())
	ctx, cancel := context.WithCancel(r.ctx)
	go r.lock(ctx, node)()
	r.awaitLine(client, 2)
	return client, cancel
}

func (r *rig) awaitLine(client *clientv3.Client, length int64) {
	r.t.Helper()
	r.await(fmt.Sprint("a line of ", length), func() bool { return r.count(client, "line/") == length })
}

func TestWaiterLeavesTheLineThoughItsNodeWasCutOff(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	_, cancel := r.queueBehindHolder(followers[0])
	r.Isolate(followers[0])
	cancel()
	time.Sleep(writeTimeout)
	r.ResetConnections(followers[0])
	r.Heal()
	r.awaitLine(r.client(leader), 1)
}

// The cluster takes the key, but the node hears of that only after it has given up on the write.
func TestCandidateLeavesTheLineThoughItsPutTimedOut(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, lock := r.client(leader), r.lock(r.ctx, followers[0])
	r.SetLinks(cluster.Except(r.Nodes(), followers[0]), followers[:1], cluster.Link{Cut: true})
	require.Error(t, lock())
	r.awaitLine(client, 1)
	time.Sleep(writeTimeout)
	r.Heal()
	r.awaitLine(client, 0)
}

func TestWaiterLeavesTheLineWhenItsNodeStops(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	r.queueBehindHolder(followers[0])
	r.must(followers[0].Stop(r.ctx))
	r.awaitLine(r.client(leader), 1)
}

func TestCallEndsAtItsGRPCTimeout(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, url := r.client(r.first), r.first.ClientURL+"/v3/lock/lock"
	r.must(r.lock(r.ctx, r.first)())
	request := fmt.Sprintf(`{"name":%q,"lease":%d}`, encoded("line"), r.grant(client))
	web := r.web(1)
	web.Timeout = patience
	status, _ := r.fetch(web, url, request, "Grpc-Timeout", "300m")
	require.Equal(t, http.StatusGatewayTimeout, status)
	r.awaitLine(client, 1)

	status, text := r.fetch(web, url, request, "Grpc-Timeout", "soon")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "grpc-timeout")
}

func TestWaiterLeavesTheLineWhenItsNodeIsRemoved(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	r.queueBehindHolder(followers[0])
	status, err := followers[0].Status(r.ctx)
	r.must(err)
	client := r.client(leader)
	r.await("the removal", func() bool {
		_, err := client.MemberRemove(r.ctx, status.Header.MemberId)
		return err == nil || errors.Is(err, rpctypes.ErrMemberNotFound)
	})
	r.awaitLine(client, 1)
	r.await("the node to stop", func() bool { return followers[0].Crashed() != nil })
	followers[0].Kill()
}

func TestWaiterLeavesTheLineThoughItsNodeWasTheLastToStop(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	r.queueBehindHolder(r.first)
	cluster.Kill(cluster.Except(r.Nodes(), r.first)...)
	r.must(r.first.Stop(r.ctx))
	r.must(r.StartAll())
	r.must(r.WaitReady(r.ctx))
	r.awaitLine(r.client(r.first), 1)
}

func TestStopBesidePausedVotersEndsBeforeItsDeadline(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 5})
	r.queueBehindHolder(r.first)
	for _, other := range cluster.Except(r.Nodes(), r.first) {
		other.Pause()
	}
	r.must(r.first.Stop(r.ctx))
	require.Contains(t, r.first.LogTail(), `"message":"stopped"`)
}

func TestJSONWaiterLeavesTheLineWhateverFollowedItsRequest(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.must(r.lock(r.ctx, r.first)())
	request := fmt.Sprintf(`{"name":%q,"lease":"%d"}`, encoded("line"), r.grant(client))
	chunked := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(request), request)
	sized := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(request), request)
	for _, parts := range [][2]string{
		{chunked + "1\r\n\n\r\n0\r\n\r\n", ""},
		{chunked + "1\r\n!\r\n1\r\n!\r\n", "0\r\n\r\n"},
		{sized + "\r\n", ""},
		{sized + "\r\n", "GET /health HTTP/1.1\r\nHost: node\r\n\r\n"},
	} {
		conn, err := net.Dial("tcp", cluster.Address(r.first.ClientURL))
		r.must(err)
		_, err = io.WriteString(conn, "POST /v3/lock/lock HTTP/1.1\r\nHost: node\r\n"+parts[0])
		r.must(err)
		r.awaitLine(client, 2)
		_, err = io.WriteString(conn, parts[1])
		r.must(errors.Join(err, conn.Close()))
		r.awaitLine(client, 1)
	}

	socket := r.ask("/v3/lock/lock", request, nil)
	r.awaitLine(client, 2)
	for range 3 {
		r.must(socket.WriteMessage(websocket.TextMessage, []byte("\n")))
	}
	r.must(socket.WriteMessage(websocket.CloseMessage, nil))
	r.awaitLine(client, 1)
}
