package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewater/tests/internal/cluster"
)

// lineAround forms a line of a holder, the waiter that wait starts, and a last one on the sound node.
// The function that it returns ends the holder's tenure, and requires that the last one gets the lock.
func (r *rig) lineAround(sound *cluster.Node, wait func(lease int64)) (passOn func()) {
	client := r.client(sound)
	holder := r.grant(client)
	r.must(<-r.lockAs(r.ctx, sound, holder))
	wait(r.grant(client))
	r.awaitLine(client, 2)
	last := r.lockAs(r.ctx, sound, r.grant(client))
	r.awaitLine(client, 3)
	return func() {
		_, err := client.Revoke(r.ctx, clientv3.LeaseID(holder))
		r.must(err)
		r.await("the last waiter's grant", func() bool { return len(last) > 0 })
		r.must(<-last)
	}
}

// postAndHold sends a JSON request on a connection of its own, and reads nothing.
func (r *rig) postAndHold(node *cluster.Node, path, body string) net.Conn {
	address := cluster.Address(node.ClientURL)
	conn, err := net.Dial("tcp", address)
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, address, len(body), body)
	r.must(err)
	return conn
}

// A node tears connections down a few at a time, so the waiter's stays for over a second after its end.
func TestLockIsNotGrantedToAConnectionThatClosedAmongMany(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Direct: true})
	r.must(errors.Join(r.first.Confine(), r.first.Restart(), r.first.WaitReady(r.ctx)))
	var conns []net.Conn
	for range 4000 {
		conns = append(conns, r.postAndHold(r.first, "/v3/kv/range", `{"key":"aw=="}`))
	}
	for _, conn := range conns {
		_, err := conn.Read(make([]byte, 1024))
		r.must(err)
	}
	passOn := r.lineAround(r.first, func(lease int64) {
		conns = append(conns, r.postAndHold(r.first, "/v3/lock/lock", fmt.Sprintf(`{"name":"bGluZQ==","lease":"%d"}`, lease)))
	})
	for _, conn := range conns {
		conn.Close()
	}
	passOn()
}

// lockWithoutWindow begins a Lock call on r.first, and leaves no room for its reply.
func (r *rig) lockWithoutWindow(lease int64) {
	client := r.framer("localhost")
	r.must(client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	var head bytes.Buffer
	client.encodeHead(hpack.NewEncoder(&head), "/v3/lock/lock")
	r.must(client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndHeaders: true}))
	r.must(client.WriteData(1, true, fmt.Appendf(nil, `{"name":"bGluZQ==","lease":"%d"}`, lease)))
}

func TestWaitersKeepTheirPlacesBehindTwoThatReadNothing(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3})
			leader, followers := r.roles()
			r.first = map[string]*cluster.Node{"leader": leader, "follower": followers[0]}[role]
			client := r.client(r.first)
			holder := r.grant(client)
			r.must(<-r.lockAs(r.ctx, r.first, holder))
			for place := range int64(2) {
				r.lockWithoutWindow(r.grant(client))
				r.awaitLine(client, place+2)
			}
			last := r.lockAs(r.ctx, r.first, r.grant(client))
			r.awaitLine(client, 4)
			_, err := client.Revoke(r.ctx, clientv3.LeaseID(holder))
			r.must(err)
			r.await("the last waiter's outcome", func() bool { return len(last) > 0 })
			r.must(<-last)
		})
	}
}

// The node is never missed for long, and never serves for long enough to withdraw the key itself.
func TestWaiterOfANodeThatKeepsCrashingIsPassedOver(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	sick := followers[0]
	var failed <-chan error
	passOn := r.lineAround(leader, func(lease int64) { failed = r.lockAs(r.ctx, sick, lease) })
	ctx, stop := context.WithCancel(r.ctx)
	stopped := make(chan error)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			sick.Kill()
			if err = sick.Start(); err == nil && sick.WaitReady(ctx) == nil {
				time.Sleep(1500 * time.Millisecond)
			}
		}
		stopped <- err
	}()
	defer func() {
		stop()
		r.must(<-stopped)
	}()
	require.Error(t, <-failed)
	passOn()
}

// The holder leaves the moment that the call is next in line, and its node has crashed in between.
func TestCrashJustAfterACallBecameNextInLineLeavesNoKey(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client, doomed := r.client(leader), followers[0]
	holder := r.grant(client)
	r.must(<-r.lockAs(r.ctx, leader, holder))
	joined := client.Watch(r.ctx, "line/", clientv3.WithPrefix(), clientv3.WithRev(r.put(client, "now", "")))
	r.lockAs(r.ctx, doomed, r.grant(client))
	<-joined
	// Whatever the call has proposed on seeing its key commits before this.
	r.put(r.client(doomed), "later", "")
	doomed.Kill()
	_, err := client.Revoke(r.ctx, clientv3.LeaseID(holder))
	r.must(err)
	r.awaitLine(client, 0)
}

// Whoever comes to share the name later waits behind that key, and the holder need never leave.
func TestDeadWaiterLeavesASharedNameThatIsStillHeld(t *testing.T) {
	for name, restarts := range map[string]bool{"the node is back in a crowd": true, "the node stays down": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3})
			leader, followers := r.roles()
			client, doomed := r.client(leader), followers[0]
			_, err := client.Put(r.ctx, "line/reader+shared", "", clientv3.WithLease(clientv3.LeaseID(r.grant(client))))
			r.must(err)
			for place := range int64(3) {
				r.lockAs(r.ctx, doomed, r.grant(client))
				r.awaitLine(client, place+2)
			}
			doomed.Kill()
			if restarts {
				r.must(errors.Join(doomed.Start(), doomed.WaitReady(r.ctx)))
				for phase := range 50 {
					go keepStarting(t.Context(), doomed, phase)
				}
			}
			r.awaitLine(client, 1)
		})
	}
}

// keepStarting reads briskly on one new connection after another, and so counts as a starting client.
func keepStarting(ctx context.Context, node *cluster.Node, reads int) {
	web := http.Client{Transport: &http.Transport{}}
	defer web.CloseIdleConnections()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if reads++; reads%20 == 0 {
			web.CloseIdleConnections()
		}
		if reply, err := web.Post(node.ClientURL+"/v3/kv/range", "", strings.NewReader(`{"key":"aw=="}`)); err == nil {
			io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
	}
}
