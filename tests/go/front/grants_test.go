package front

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

// The tests here hold a grant up until its lease has ended. It must not be given then.

func (r *rig) awaitEnded(client *clientv3.Client, lease int64) {
	r.await("the lease to end", func() bool { return r.secondsLeft(client, lease) < 0 })
}

func TestLaggingNodeGrantsNoLockAfterTheLeaseHasEnded(t *testing.T) {
	const ttl, delay = 8, 1200 * time.Millisecond
	r := newRig(t, cluster.Config{Size: 1})
	replica, err := r.NewReplica(r.Nodes())
	r.must(err)
	r.must(replica.Start())
	r.must(replica.WaitReady(r.ctx))
	client, holder := r.client(r.first), r.grant(r.client(r.first))
	r.must(<-r.lockAs(r.ctx, r.first, holder))
	lease, err := client.Grant(r.ctx, ttl)
	r.must(err)
	outcome := r.lockAs(r.ctx, replica, int64(lease.ID))
	r.SetLink(r.first, replica, cluster.Link{Delay: delay})

	// The replica sees the release while the lease lives, and its confirmation comes too late.
	r.await("under 2 s to be left", func() bool { return r.secondsLeft(client, int64(lease.ID)) < 2 })
	time.Sleep(delay / 3)
	_, err = client.Revoke(r.ctx, clientv3.LeaseID(holder))
	r.must(err)
	r.awaitEnded(client, int64(lease.ID))
	select {
	case <-outcome: // It may have won in time, if the lease's end was held back.
	case <-time.After(delay / 3):
		require.Error(t, <-outcome)
	}
}

// shut returns a client whose streams begin with no window.
func (r *rig) shut() *framer {
	f := r.framer("node")
	r.must(f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	f.settle()
	return f
}

func (f *framer) open(path string) {
	var block bytes.Buffer
	f.encodeHead(hpack.NewEncoder(&block), path)
	f.stream += 2
	f.r.must(f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.stream, BlockFragment: block.Bytes(), EndHeaders: true}))
}

func (f *framer) call(path string, body []byte) {
	f.open(path)
	f.r.must(f.WriteData(f.stream, true, body))
}

func (f *framer) callGRPC(path string, request proto.Message) {
	f.call(path, f.r.framed(request))
}

func (r *rig) framed(request proto.Message) []byte {
	message, err := proto.Marshal(request)
	r.must(err)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func (f *framer) openUntil(done func() bool) {
	f.r.must(f.WriteWindowUpdate(f.stream, defaultWindow))
	for !done() {
		f.read()
	}
}

func TestNothingIsGrantedFromBehindAShutWindowAfterItsLeaseHasEnded(t *testing.T) {
	const lease = 7
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	grant, renewal, lock, webRenewal := r.shut(), r.shut(), r.shut(), r.shut()
	grant.callGRPC("/etcdserverpb.Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: lease, TTL: 8})
	r.await("the grant to commit", func() bool { return r.secondsLeft(client, lease) >= 0 })
	renewal.callGRPC("/etcdserverpb.Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: lease})
	webRenewal.call("/v3/lease/keepalive", fmt.Appendf(nil, `{"ID":%d}`, lease))
	lock.callGRPC("/v3lockpb.Lock/Lock", &v3lockpb.LockRequest{Name: []byte("free"), Lease: lease})
	r.awaitEnded(client, lease)

	for _, f := range []*framer{grant, lock} {
		f.openUntil(func() bool { return f.status != "" })
		require.NotEqual(t, "0", f.status)
	}
	renewal.openUntil(func() bool { return renewal.status != "" })
	var acknowledged pb.LeaseKeepAliveResponse
	r.must(proto.Unmarshal(renewal.data[5:], &acknowledged))
	require.Zero(t, acknowledged.TTL)
	webRenewal.openUntil(func() bool { return bytes.HasSuffix(webRenewal.data, []byte("\n")) })
	require.NotContains(t, string(webRenewal.data), "TTL")
}

// The other stream takes every byte of window that it may, and the client returns none.
func TestRenewalIsAnsweredBesideAStreamThatAlwaysHasMore(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, f := r.client(r.first), r.framer("node")
	lease := r.grant(client)
	r.put(client, "large", mebibyte)
	r.must(f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	f.callGRPC("/etcdserverpb.KV/Range", &pb.RangeRequest{Key: []byte("large")})
	for len(f.data) < defaultWindow {
		f.read()
	}
	f.callGRPC("/etcdserverpb.Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: lease})
	f.settle()
	r.must(f.WriteWindowUpdate(0, defaultWindow))
	for f.status == "" {
		f.read()
	}
	require.Equal(t, "0", f.status)
}

func (r *rig) lockAs(ctx context.Context, node *cluster.Node, lease int64) <-chan error {
	locks, outcome := v3lockpb.NewLockClient(r.connect(node)), make(chan error, 1)
	go func() {
		_, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("line"), Lease: lease})
		outcome <- err
	}()
	return outcome
}
