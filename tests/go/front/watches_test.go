package front

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

// watchRaw opens a stream with one watch, and returns it with the reply that created the watch.
func (r *rig) watchRaw(conn *grpc.ClientConn, request *pb.WatchCreateRequest) (pb.Watch_WatchClient, *pb.WatchResponse) {
	stream, err := pb.NewWatchClient(conn).Watch(r.ctx)
	r.must(err)
	r.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	created, err := stream.Recv()
	r.must(err)
	require.True(r.t, created.Created)
	return stream, created
}

// waiters are a quiet watch and a Mutex that waits for its turn.
type waiters struct {
	watch  clientv3.WatchChan
	holder *concurrency.Mutex
	locked chan error
}

// startWaiting puts both on client, and the lock's holder on other.
func (r *rig) startWaiting(ctx context.Context, client, other *clientv3.Client) waiters {
	mutex := func(client *clientv3.Client) *concurrency.Mutex {
		session, err := concurrency.NewSession(client, concurrency.WithTTL(longTTL))
		r.must(err)
		r.t.Cleanup(session.Orphan)
		return concurrency.NewMutex(session, "line")
	}
	w := waiters{client.Watch(ctx, "quiet/", clientv3.WithPrefix()), mutex(other), make(chan error, 1)}
	r.must(w.holder.Lock(r.ctx))
	waiter := mutex(client)
	go func() { w.locked <- waiter.Lock(ctx) }()
	r.awaitLine(other, 2)
	return w
}

// release requires that both have waited so far, and hear of what they wait for.
func (r *rig) release(w waiters, other *clientv3.Client) {
	require.Empty(r.t, w.locked)
	revision := r.put(other, "quiet/key", "")
	for {
		reply, open := <-w.watch
		require.True(r.t, open)
		r.must(reply.Err())
		if !reply.IsProgressNotify() {
			require.Equal(r.t, revision, reply.Events[0].Kv.ModRevision)
			break
		}
	}
	r.must(w.holder.Unlock(r.ctx))
	r.must(<-w.locked)
}

// Seconds of retention stand for the default's hours.
func TestQuietWatchAndWaiterOutliveRetentionAndTheirNode(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--auto-compaction-retention=6s"}})
	leader, followers := r.roles()
	client, other := r.client(followers[0]), r.client(leader)
	w := r.startWaiting(r.ctx, client, other)
	client.SetEndpoints(r.Endpoints()...)
	time.Sleep(time.Second)
	r.put(other, "busy", "")
	passed := r.put(other, "busy", "")
	r.await("compaction", func() bool {
		r.put(other, "busy", "")
		_, err := other.Get(r.ctx, "busy", clientv3.WithRev(passed))
		return err == rpctypes.ErrCompacted
	})
	followers[0].Kill()
	r.release(w, other)
}

// A program may take Events[0] of every response, as it can on etcd.
func TestQuietWatchGetsNoEmptyResponseAndResumesOnARestartedCluster(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3, Flags: []string{"--auto-compaction-retention=4s"}})
	leader, followers := r.roles()
	client, other := r.client(followers[0]), r.client(leader)
	r.put(other, "quiet/gone", "")
	deletion, err := other.Delete(r.ctx, "quiet/gone")
	r.must(err)
	start := r.put(client, "busy", "")
	fromNow := client.Watch(r.ctx, "quiet/", clientv3.WithPrefix())
	fromStart := client.Watch(r.ctx, "quiet/key", clientv3.WithRev(start))
	r.put(client, "touched", "")
	justAfterAChange := client.Watch(r.ctx, "touched")
	client.SetEndpoints(r.Endpoints()...)
	// The second round outlasts what was logged in the first.
	for range 2 {
		passed := r.put(other, "busy", "")
		r.await("compaction", func() bool {
			r.put(other, "busy", "")
			_, err := other.Get(r.ctx, "busy", clientv3.WithRev(passed))
			return err == rpctypes.ErrCompacted
		})
	}
	cluster.Kill(r.Nodes()...)
	r.must(errors.Join(leader.Start(), followers[1].Start(), leader.WaitReady(r.ctx)))
	revision := r.put(r.client(leader), "quiet/key", "")
	for _, watch := range []clientv3.WatchChan{fromNow, fromStart} {
		reply := <-watch
		r.must(reply.Err())
		require.Len(t, reply.Events, 1)
		require.Equal(t, revision, reply.Events[0].Kv.ModRevision)
	}
	// This one would resume at the change, so it needs one notice.
	notice := <-justAfterAChange
	require.True(t, notice.IsProgressNotify())
	r.put(r.client(leader), "touched", "")
	require.Len(t, (<-justAfterAChange).Events, 1)
	late := <-client.Watch(r.ctx, "quiet/", clientv3.WithPrefix(), clientv3.WithRev(deletion.Header.Revision))
	require.Equal(t, rpctypes.ErrCompacted, late.Err())
}

func TestWatchAndWaiterThatRequireALeaderOutliveALaggingNode(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	slow := followers[0]
	client, other := r.client(slow), r.client(leader)
	w := r.startWaiting(clientv3.WithRequireLeader(r.ctx), client, other)
	r.SetLink(leader, slow, cluster.Link{BytesPerSecond: 200_000})
	// One writer on a busy disk would be no faster than the link.
	atOnce(8, func(writer int) {
		for i := range 25 {
			_, err := other.Put(r.ctx, fmt.Sprint("bulk/", writer, "/", i), mebibyte[:10_000])
			assert.NoError(t, err)
		}
	})()
	r.await("the node to fall behind", func() bool {
		serving, err := slow.Metric("tidewater_serving")
		return err == nil && serving == 0
	})
	r.Heal()
	r.release(w, other)
}

// etcd-cpp-apiv3's watch(key, revision) returns the first reply with events. It returns with none
// if "created" names a revision before its start, which it takes to lie in the future. Its
// README's loop then asks again from the revision after the one returned.
func TestCppClientsLoopSeesEveryChange(t *testing.T) {
	const changes = 20
	r := newRig(t, cluster.Config{Size: 1})
	client, conn := r.client(r.first), r.connect(r.first, grpc.WithUserAgent("grpc-c++/1.51.1"))
	next := r.put(client, "other", "") + 1
	for range changes {
		revision := r.put(client, "key", "")
		stream, reply := r.watchRaw(conn, &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: next})
		require.GreaterOrEqual(t, reply.Header.Revision, next, "the client gives the watch up")
		reply, err := stream.Recv()
		r.must(err)
		require.Equal(t, revision, reply.Events[0].Kv.ModRevision)
		next = reply.Header.Revision + 1
	}

	// jetcd and npm's etcd3 resume from that same header.
	_, created := r.watchRaw(r.connect(r.first), &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 5})
	require.EqualValues(t, 4, created.Header.Revision)
}

func TestCppClientKeepsItsWatchBehindAProxyThatRenamesIt(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	start := r.put(client, "key", "")
	r.put(client, "key", "")
	stamp := func(request *pb.WatchCreateRequest) int64 {
		request.Key, request.StartRevision = []byte("key"), start
		message, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
		r.must(err)
		framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		body := r.send(r.web(2), r.first.ClientURL+"/etcdserverpb.Watch/Watch", string(framed), "Content-Type", "application/grpc", "User-Agent", "proxy").Body
		_, err = io.ReadFull(body, framed[:5])
		r.must(err)
		message = make([]byte, binary.BigEndian.Uint32(framed[1:]))
		_, err = io.ReadFull(body, message)
		r.must(err)
		var created pb.WatchResponse
		r.must(proto.Unmarshal(message, &created))
		require.True(t, created.Created)
		return created.Header.Revision
	}
	// jetcd resumes from that revision itself, and so loses nothing either.
	require.Equal(t, start, stamp(&pb.WatchCreateRequest{PrevKv: true}))
	// npm's etcd3 resumes from the next, and always asks for notices.
	require.Equal(t, start-1, stamp(&pb.WatchCreateRequest{PrevKv: true, ProgressNotify: true}))
	require.Equal(t, start-1, stamp(&pb.WatchCreateRequest{}))
}
