package front

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/cluster"
)

// The tests here ask whether the memory budget counts what a node really holds for its clients.

const (
	listKeys  = 5000
	listBytes = listKeys * 4 << 10
)

var anySize = grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1 << 30))

// putList gives the keys under list/ new values, and returns the revision after that.
func (r *rig) putList(client *clientv3.Client) int64 {
	return r.putEach(client, func(name string) clientv3.Op { return clientv3.OpPut(name, mebibyte[:listBytes/listKeys]) })
}

func (r *rig) putEach(client *clientv3.Client, put func(name string) clientv3.Op) (revision int64) {
	for first := 0; first < listKeys; first += 100 {
		var puts []clientv3.Op
		for number := range 100 {
			puts = append(puts, put(fmt.Sprintf("list/%04d", first+number)))
		}
		reply, err := client.Txn(r.ctx).Then(puts...).Commit()
		r.must(err)
		revision = reply.Header.Revision
	}
	return revision
}

// begin makes a call, and returns when its reply or its failure has begun to come.
func (r *rig) begin(conn *grpc.ClientConn, method string, request any) grpc.ClientStream {
	stream, err := conn.NewStream(r.ctx, &grpc.StreamDesc{}, method)
	r.must(err)
	r.must(stream.SendMsg(request))
	r.must(stream.CloseSend())
	_, err = stream.Header()
	r.must(err)
	return stream
}

func (r *rig) beginList(request *pb.RangeRequest) grpc.ClientStream {
	request.Key, request.RangeEnd = []byte("list/"), []byte("list0")
	return r.begin(r.connect(r.first, smallWindow, anySize), "/etcdserverpb.KV/Range", request)
}

func (r *rig) counted() int {
	return r.metric("tidewater_client_memory_bytes")
}

func (r *rig) awaitNothingCounted() {
	r.await("the budget to be free again", func() bool { return r.counted() < listBytes/6 })
}

func TestLongRevisionIsCountedOnceAtItsTrueSize(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	start := r.putList(client) + 1
	watch := func(inFragments bool) pb.Watch_WatchClient {
		request := &pb.WatchCreateRequest{Key: []byte("list/"), RangeEnd: []byte("list0"), StartRevision: start, PrevKv: true, Fragment: inFragments}
		stream, _ := r.watchRaw(r.connect(r.first, smallWindow, anySize), request)
		return stream
	}
	streams := []pb.Watch_WatchClient{watch(false), watch(false), watch(true)}
	_, err := client.Delete(r.ctx, "list/", clientv3.WithPrefix())
	r.must(err)
	streams = append(streams, watch(false), watch(false), watch(true))
	request := fmt.Sprintf(`{"create_request":{"key":%q,"range_end":%q,"start_revision":%d,"prev_kv":true}}`, encoded("list/"), encoded("list0"), start)
	asJSON := json.NewDecoder(r.send(r.web(1), r.first.ClientURL+"/v3/watch", request).Body)
	r.await("every watch to have begun", func() bool { return r.metric("tidewater_watch_events_total") == 7*listKeys })
	require.InDelta(t, 1.5*listBytes, r.counted(), listBytes/2)

	for _, stream := range streams {
		for seen := 0; seen < listKeys; {
			reply, err := stream.Recv()
			r.must(err)
			for _, event := range reply.Events {
				require.Equal(t, fmt.Sprintf("list/%04d", seen), string(event.PrevKv.Key))
				seen++
			}
			require.Equal(t, seen < listKeys, reply.Fragment)
		}
	}
	var message struct{ Result struct{ Events []struct{} } }
	r.must(asJSON.Decode(&message))
	r.must(asJSON.Decode(&message))
	require.Len(t, message.Result.Events, listKeys)
	r.awaitNothingCounted()
}

// readSlowly takes 20 KB a second of the last call, until its connection ends.
func (f *framer) readSlowly() {
	go io.Copy(io.Discard, f.conn)
	for f.WriteWindowUpdate(0, 2000) == nil && f.WriteWindowUpdate(f.stream, 2000) == nil {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestFastWatcherPassesSlowOnesThatHoldLargeRevisions(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	deletions := func(from, to string) *pb.WatchCreateRequest {
		filters := []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
		return &pb.WatchCreateRequest{Key: []byte(from), RangeEnd: []byte(to), PrevKv: true, Filters: filters}
	}
	fast, _ := r.watchRaw(r.connect(r.first, anySize), deletions("list/", "list0"))
	deleteBefore := func(end string) int64 {
		deleted, err := client.Delete(r.ctx, "list/", clientv3.WithRange(end))
		r.must(err)
		reply, err := fast.Recv()
		r.must(err)
		require.Len(t, reply.Events, int(deleted.Deleted))
		return deleted.Header.Revision
	}
	r.putList(client)
	first := deleteBefore("list0")
	r.putList(client)

	// Each wants 5 MB of that revision, and no two the same.
	for number := range 50 {
		slow, request := r.shut(), deletions("list/", fmt.Sprintf("list/%04d", 1200+number))
		request.StartRevision = first
		slow.callGRPC("/etcdserverpb.Watch/Watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
		go slow.readSlowly()
	}
	r.await("them to hold their room", func() bool { return r.counted() > 100<<20 })
	deleteBefore("list/2000")
}

func TestWatchersThatFellSilentInLineForLargeRevisionsBlockNobody(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.putList(client)
	deleted, err := client.Delete(r.ctx, "list/", clientv3.WithPrefix())
	r.must(err)
	upTo := func(end int) *pb.WatchCreateRequest {
		return &pb.WatchCreateRequest{Key: []byte("list/"), RangeEnd: fmt.Appendf(nil, "list/%04d", end), PrevKv: true, StartRevision: deleted.Header.Revision}
	}
	watch := func(f *framer, end int) *framer {
		f.callGRPC("/etcdserverpb.Watch/Watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: upTo(end)}})
		return f
	}
	var slow []*framer
	for number := range 50 {
		slow = append(slow, watch(r.shut(), 1200+number))
		go slow[number].readSlowly()
	}
	r.await("the slow ones to hold the room", func() bool { return r.counted() > 100<<20 })
	for number := range 50 {
		watch(r.framer("node"), 1300+number)
	}
	// These answer no ping, so their deliveries are paused after 5 s. Only then do they get the room.
	time.Sleep(7 * time.Second)
	for _, f := range slow {
		f.conn.Close()
	}

	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	live := <-client.Watch(ctx, "list/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
	require.Len(t, live.Events, listKeys)
}

func TestListCountsTheValuesThatTheStoreHasReplaced(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	old := r.putList(client)
	present := r.beginList(&pb.RangeRequest{})
	require.Less(t, r.counted(), listBytes/6)
	r.putList(client)
	// History holds them too, and answers for its part.
	countsUntilRead := func(unread grpc.ClientStream) {
		r.await("the old values to count", func() bool { return r.counted() > listBytes/5 })
		var list pb.RangeResponse
		r.must(unread.RecvMsg(&list))
		require.Len(t, list.Kvs, listKeys)
		r.awaitNothingCounted()
	}
	countsUntilRead(present)
	countsUntilRead(r.beginList(&pb.RangeRequest{Revision: old}))
}

func TestOldListsAreRefusedPastTheBudgetUntilStoppedReadersMakeWay(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	// An old list of only the keys shares nothing with the store, or with another such list.
	r.putEach(client, func(name string) clientv3.Op { return clientv3.OpPut(name+mebibyte[:listBytes/listKeys], "v") })
	old := r.put(client, "later", "") - 1
	isRefused := func() bool {
		stream := r.beginList(&pb.RangeRequest{Revision: old, KeysOnly: true})
		if header, _ := stream.Header(); header != nil {
			return false
		}
		require.Equal(t, codes.Unavailable, status.Code(stream.RecvMsg(&pb.RangeResponse{})))
		return true
	}
	for begun := 0; !isRefused(); begun++ {
		require.Less(t, begun, 30, "that is over twice the budget")
	}
	r.await("a list to be let in again", func() bool { return !isRefused() })
}

func TestLeadersValueIsNotCopiedForEachCall(t *testing.T) {
	const calls = 100
	r := newRig(t, cluster.Config{Size: 1})
	conn, name := r.connect(r.first, smallWindow), []byte("election")
	campaign := &electionpb.CampaignRequest{Name: name, Lease: r.grant(r.client(r.first)), Value: []byte(mebibyte)}
	_, err := electionpb.NewElectionClient(conn).Campaign(r.ctx, campaign)
	r.must(err)
	var unread []grpc.ClientStream
	for range calls {
		unread = append(unread, r.begin(conn, "/v3electionpb.Election/Leader", &electionpb.LeaderRequest{Name: name}))
	}
	require.Less(t, r.counted(), calls<<20/4)
	var reply electionpb.LeaderResponse
	r.must(unread[calls-1].RecvMsg(&reply))
	require.True(t, string(reply.Kv.Value) == mebibyte)
}

// openUntilRefused opens calls, of which the node would otherwise hold 32,768 for each connection.
func (f *framer) openUntilRefused(open func()) {
	for opened := 0; f.r.metric("tidewater_refusals_total") == 0; opened += 500 {
		require.Less(f.r.t, opened, 32_000, "none was refused")
		for range 500 {
			open()
		}
		f.settle()
	}
}

func TestCallsThatWaitForTheirRequestCountAndAreRefusedPastTheShare(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	shut := r.shut()
	shut.openUntilRefused(func() { shut.open("/etcdserverpb.KV/Range") })
	require.InDelta(t, 50<<20, r.counted(), 25<<20)
	r.put(r.client(r.first), "bystander", "")
	r.must(shut.conn.Close())
	r.awaitNothingCounted()
}

func TestUnreadRepliesOfAnySizeAreRefusedPastTheShare(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	r.put(r.client(r.first), "key", mebibyte[:900<<10])
	shut := r.shut()
	shut.openUntilRefused(func() {
		shut.callGRPC("/etcdserverpb.KV/Range", &pb.RangeRequest{Key: []byte("key"), Serializable: true})
	})
	require.Less(t, r.counted(), 128<<20)
}

func TestRenewalsCountWhileTheirAnswersAreUnread(t *testing.T) {
	const renewals = 15_000
	r := newRig(t, cluster.Config{Size: 1})
	request := &pb.LeaseKeepAliveRequest{ID: r.grant(r.client(r.first))}
	stream, err := pb.NewLeaseClient(r.connect(r.first, smallWindow)).LeaseKeepAlive(r.ctx)
	r.must(err)
	for range renewals {
		r.must(stream.Send(request))
	}
	r.await("them to count", func() bool { return r.counted() > 100*renewals })
}

func TestUnreadStreamsAndRepliesHoldUpNothingBesideThem(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, conn := r.client(r.first), r.connect(r.first, smallWindow)
	var unread []pb.Watch_WatchClient
	for range 100 {
		stream, _ := r.watchRaw(conn, &pb.WatchCreateRequest{Key: []byte("large")})
		unread = append(unread, stream)
	}
	read, _ := r.watchRaw(conn, &pb.WatchCreateRequest{Key: []byte("small")})
	r.put(client, "large", mebibyte)
	r.await("every stream to have begun", func() bool { return r.metric("tidewater_watch_events_total") == len(unread) })
	for range 100 {
		r.begin(conn, "/etcdserverpb.KV/Range", &pb.RangeRequest{Key: []byte("large")})
	}

	_, err := pb.NewKVClient(conn).Put(r.ctx, &pb.PutRequest{Key: []byte("small")})
	r.must(err)
	for _, stream := range append([]pb.Watch_WatchClient{read}, unread...) {
		reply, err := stream.Recv()
		r.must(err)
		require.Len(t, reply.Events, 1)
	}
}

func TestStreamsThatFillTheirConnectionsShareAreEndedAndTheOthersGoOn(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, shut := r.client(r.first), r.shut()
	watch := func(key string) {
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}
		shut.callGRPC("/etcdserverpb.Watch/Watch", &pb.WatchRequest{RequestUnion: create})
	}
	readUntil := func(done func() bool) {
		for shut.settle(); !done(); shut.settle() {
			time.Sleep(poll)
		}
	}
	for range 90 {
		for range 100 {
			watch("unread")
		}
		shut.settle()
	}
	watch("small")
	r.must(shut.WriteWindowUpdate(shut.stream, defaultWindow))
	readUntil(func() bool { return len(shut.data) > 0 })

	// Too short to be shared, so each stream holds a copy.
	r.put(client, "unread", mebibyte[:7<<10])
	readUntil(func() bool { return r.metric("tidewater_slow_clients_closed_total") > 0 })
	r.put(client, "small", "the event")
	readUntil(func() bool { return bytes.Contains(shut.data, []byte("the event")) })
}

func TestBackupsThatAreNotReadGiveWayToAnother(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.putList(client)
	for range 2 {
		r.begin(r.connect(r.first, smallWindow), "/etcdserverpb.Maintenance/Snapshot", &pb.SnapshotRequest{})
	}
	backup, err := client.Snapshot(r.ctx)
	r.must(err)
	defer backup.Close()
	saved, err := io.Copy(io.Discard, backup)
	r.must(err)
	require.Greater(t, saved, int64(listBytes))
}
