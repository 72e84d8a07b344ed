package front

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"tidewater/tests/internal/cluster"
)

// smallWindow keeps what a client does not read on the node.
var smallWindow = grpc.WithStaticStreamWindowSize(64 << 10)

var mebibyte = strings.Repeat("v", 1<<20)

// growth returns how far the node's memory rises while work runs, and shortly after.
func (r *rig) growth(work func()) (mebibytes int64) {
	before, err := r.first.ResidentBytes()
	r.must(err)
	work()
	for range 40 {
		now, err := r.first.ResidentBytes()
		r.must(err)
		mebibytes = max(mebibytes, (now-before)>>20)
		time.Sleep(50 * time.Millisecond)
	}
	r.t.Logf("memory grew by %d MiB", mebibytes)
	return mebibytes
}

func TestLargeEventIsNotCopiedForEachWatcher(t *testing.T) {
	const connections, streamsEach = 200, 3
	r := newRig(t, cluster.Config{Size: 1})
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
	const watchers = 400
	r := newRig(t, cluster.Config{Size: 1})
	web, request := r.web(1), fmt.Sprintf(`{"create_request":{"key":%q}}`, encoded("key"))
	var streams []*bufio.Reader
	for range watchers {
		stream := bufio.NewReader(r.send(web, r.first.ClientURL+"/v3/watch", request).Body)
		_, err := stream.ReadString('\n')
		r.must(err)
		streams = append(streams, stream)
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
