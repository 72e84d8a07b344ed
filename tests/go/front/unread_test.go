package front

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

// smallWindow keeps what a client does not read on the node.
var smallWindow = grpc.WithStaticStreamWindowSize(64 << 10)

var mebibyte = strings.Repeat("v", 1<<20)

// mostGrowth is the MiB by which clients may make a node grow.
const mostGrowth = 512

// size is usual, unless TIDEWATER_FULL_SIZE is set.
func size[T any](usual, full T) T {
	if os.Getenv("TIDEWATER_FULL_SIZE") != "" {
		return full
	}
	return usual
}

// growth returns how far the node's memory rises while work runs, and shortly after.
func (r *rig) growth(work func()) (mebibytes int64) {
	before, err := r.first.ResidentBytes()
	r.must(err)
	ctx, cancel := context.WithCancel(r.ctx)
	wait := atOnce(1, func(int) {
		for ; ctx.Err() == nil; time.Sleep(poll) {
			now, err := r.first.ResidentBytes()
			assert.NoError(r.t, err)
			mebibytes = max(mebibytes, (now-before)>>20)
		}
	})
	work()
	time.Sleep(2 * time.Second)
	cancel()
	wait()
	r.t.Logf("memory grew by %d MiB", mebibytes)
	return mebibytes
}

func TestLargeEventIsNotCopiedForEachWatcher(t *testing.T) {
	connections, streamsEach := size(200, 2000), 3
	r := newSerialRig(t, cluster.Config{Size: 1})
	var streams []pb.Watch_WatchClient
	for range connections {
		conn := r.connect(r.first, smallWindow)
		for range streamsEach {
			stream, _ := r.watchRaw(conn, &pb.WatchCreateRequest{Key: []byte("key")})
			streams = append(streams, stream)
		}
	}
	client := r.client(r.first)
	require.Less(t, r.growth(func() { r.put(client, "key", mebibyte) }), int64(len(streams)/4))
	for _, stream := range streams {
		reply, err := stream.Recv()
		r.must(err)
		require.True(t, string(reply.Events[0].Kv.Value) == mebibyte)
	}
}

func TestLargeEventIsNotTranslatedForEachJSONWatcherAtOnce(t *testing.T) {
	watchers := size(400, 6000)
	r := newSerialRig(t, cluster.Config{Size: 1})
	web := r.web(1)
	var streams []*bufio.Reader
	for range watchers {
		streams = append(streams, r.watchJSON(web, "key"))
	}
	client, lengths := r.client(r.first), make(chan int)
	require.Less(t, r.growth(func() { r.put(client, "key", mebibyte) }), int64(watchers*3/4))
	for _, stream := range streams {
		go func() {
			line, _ := stream.ReadString('\n')
			lengths <- len(line)
		}()
	}
	for range streams {
		require.Greater(t, <-lengths, len(mebibyte))
	}
}

func TestSlowJSONListsHoldLittleAndBlockNobody(t *testing.T) {
	const values = 20
	r := newSerialRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	for number := range values {
		r.put(client, fmt.Sprint("key/", number), mebibyte)
	}
	web, url := r.web(1), r.first.ClientURL+"/v3/kv/range"
	request := fmt.Sprintf(`{"key":%q,"range_end":%q}`, encoded("key/"), encoded("key0"))
	unread := make([]*http.Response, size(30, 100))
	grown := r.growth(func() {
		for number := range unread {
			unread[number] = r.send(web, url, request)
		}
	})
	require.Less(t, grown, int64(4*len(unread)+64))
	for _, reply := range []*http.Response{r.send(web, url, request), unread[0]} {
		var list struct{ Kvs []struct{ Value []byte } }
		r.must(json.NewDecoder(reply.Body).Decode(&list))
		require.Len(t, list.Kvs, values)
		require.True(t, string(list.Kvs[values-1].Value) == mebibyte)
	}
}

func TestUploadsOnManyConnectionsWaitOutsideTheNode(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	// A comparison carries the bytes, so that the node keeps none of them.
	compare := &pb.Compare{Key: []byte("key"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(mebibyte)}}
	message, err := proto.Marshal(&pb.TxnRequest{Compare: []*pb.Compare{compare}})
	r.must(err)
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	// No client sends its last byte before the node has had time to take in all that it will.
	finish := make(chan struct{})
	var wait func()
	grown := r.growth(func() {
		wait = atOnce(size(700, 3000), func(int) {
			for web := r.web(2); r.ctx.Err() == nil; {
				body := io.MultiReader(bytes.NewReader(framed[:len(framed)-1]), barrier(finish), bytes.NewReader(framed[len(framed)-1:]))
				reply, err := web.Post(r.first.ClientURL+"/etcdserverpb.KV/Txn", "application/grpc", body)
				if !assert.NoError(t, err) {
					return
				}
				io.Copy(io.Discard, reply.Body)
				if reply.Trailer.Get("grpc-status") == "0" {
					return
				}
			}
		})
		time.Sleep(2 * time.Second)
	})
	close(finish)
	wait()
	r.must(r.ctx.Err())
	require.Less(t, grown, int64(mostGrowth))
}

// barrier is an empty reader that ends when it is closed.
type barrier chan struct{}

func (b barrier) Read([]byte) (int, error) {
	<-b
	return 0, io.EOF
}

func TestPutsOnManyConnectionsAllSucceed(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	clients := make([]*clientv3.Client, size(100, 3000))
	for number := range clients {
		clients[number] = r.client(r.first)
		r.count(clients[number], "key")
	}
	require.Less(t, r.growth(atOnce(len(clients), func(number int) {
		_, err := clients[number].Put(r.ctx, "key", mebibyte)
		assert.NoError(t, err)
	})), int64(mostGrowth))
}

// watchJSON opens a watch on all of a prefix's history, on a connection of its own.
func (r *rig) watchJSON(web *http.Client, prefix string) *bufio.Reader {
	request := fmt.Sprintf(`{"create_request":{"key":%q,"range_end":%q,"start_revision":1}}`, encoded(prefix), encoded(clientv3.GetPrefixRangeEnd(prefix)))
	stream := bufio.NewReader(r.send(web, r.first.ClientURL+"/v3/watch", request).Body)
	_, err := stream.ReadString('\n')
	r.must(err)
	return stream
}

// putShortValues makes one revision whose JSON takes over 1 MiB, of values too short to be shared.
func (r *rig) putShortValues(client *clientv3.Client, prefix string) {
	var puts []clientv3.Op
	for number := range 128 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, number), mebibyte[:7<<10]))
	}
	_, err := client.Txn(r.ctx).Then(puts...).Commit()
	r.must(err)
}

func (r *rig) assertShortValues(stream *bufio.Reader) {
	line, err := stream.ReadBytes('\n')
	assert.NoError(r.t, err)
	assert.True(r.t, json.Valid(line))
	assert.Equal(r.t, 128, bytes.Count(line, []byte(`"kv"`)))
}

func TestWatchersThatReadNothingMakeWayForOneThatDoes(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	web, client := r.web(1), r.client(r.first)
	// Each is owed a revision of its own, so they can share nothing.
	prefixes := make([]string, 200)
	for number := range prefixes {
		prefixes[number] = fmt.Sprintf("unread/%d/", number)
		r.putShortValues(client, prefixes[number])
	}
	read := r.watchJSON(web, "read/")
	require.Less(t, r.growth(func() {
		for _, prefix := range prefixes {
			r.watchJSON(web, prefix)
		}
		for r.metric("tidewater_client_memory_bytes") <= 100<<20 {
			r.must(r.ctx.Err())
			time.Sleep(poll)
		}
	}), int64(mostGrowth))
	require.Greater(t, r.metric("tidewater_client_memory_bytes"), 100<<20)
	r.putShortValues(client, "read/")
	r.assertShortValues(read)
	// The reader does not wait for it, but they hold more than the node can spare.
	for r.metric("tidewater_slow_clients_closed_total") == 0 {
		r.must(r.ctx.Err())
		time.Sleep(poll)
	}
}

func TestStalledJSONWatchersOfManyRevisionsHoldUpNoReader(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	web, client := r.web(1), r.client(r.first)
	// No two watchers are owed the same text: they start at different keys, or different revisions.
	var puts []clientv3.Op
	for number := range 128 {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("key/%03d", number), mebibyte[:7<<10]))
	}
	const revisions = 12
	for range revisions {
		_, err := client.Txn(r.ctx).Then(puts...).Commit()
		r.must(err)
	}
	for number := range 50 * revisions {
		request := fmt.Sprintf(`{"create_request":{"key":%q,"range_end":%q,"start_revision":%d}}`,
			encoded(fmt.Sprintf("key/%03d", number/revisions)), encoded("key0"), 2+number%revisions)
		r.send(web, r.first.ClientURL+"/v3/watch", request)
	}
	read := r.watchJSON(web, "read/")
	r.putShortValues(client, "read/")
	written := time.Now()
	r.assertShortValues(read)
	t.Logf("the reader was served in %v", time.Since(written))
	require.Less(t, time.Since(written), 30*time.Second, "the reader waited for others to be cut off")
}

func TestStalledJSONWatchersOfOneRevisionHoldUpNoReader(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 1})
	web, client := r.web(1), r.client(r.first)
	streams := make([]*bufio.Reader, 600)
	for number := range streams {
		streams[number] = r.watchJSON(web, "key/")
	}
	require.Less(t, r.growth(func() {
		r.putShortValues(client, "key/")
		written := time.Now()
		atOnce(10, func(number int) { r.assertShortValues(streams[60*number]) })()
		t.Logf("the readers were served in %v", time.Since(written))
		require.Less(t, time.Since(written), 30*time.Second, "the readers waited for others to be cut off")
	}), int64(mostGrowth))
}

func TestJSONWatcherMayPauseWhileThereIsRoom(t *testing.T) {
	const puts = 8
	r := newRig(t, cluster.Config{Size: 1})
	stream, client := r.watchJSON(r.web(1), "key"), r.client(r.first)
	for range puts {
		r.put(client, "key", mebibyte)
	}
	// Longer than a silent client is given.
	time.Sleep(25 * time.Second)
	for events := 0; events < puts; {
		line, err := stream.ReadString('\n')
		r.must(err)
		events += strings.Count(line, `"kv"`)
	}
}
