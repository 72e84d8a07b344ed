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
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

// grpc-go reports trailers that follow half a message as Internal, and a reset as DeadlineExceeded.
// The client here never opens its window, so the deadline always falls inside the message.
func TestDeadlineInsideAMessageResetsTheStream(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	var puts []clientv3.Op
	for n := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("k", n), mebibyte[:10_000]))
	}
	written, err := r.client(r.first).Txn(t.Context()).Then(puts...).Commit()
	r.must(err)
	for path, request := range map[string]proto.Message{
		"/etcdserverpb.KV/Range": &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")},
		"/etcdserverpb.Watch/Watch": &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), StartRevision: written.Header.Revision},
		}},
	} {
		client := r.framer("localhost")
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		client.encodeHead(encoder, path)
		r.must(encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: "3S"}))
		r.must(client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		message, err := proto.Marshal(request)
		r.must(err)
		r.must(client.WriteData(1, false, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)))

		for {
			frame, err := client.ReadFrame()
			r.must(err)
			if headers, ok := frame.(*http2.MetaHeadersFrame); ok {
				require.False(t, headers.StreamEnded(), "%s ended with trailers: %v", path, headers.Fields)
			}
			if reset, ok := frame.(*http2.RSTStreamFrame); ok {
				require.Equal(t, http2.ErrCodeCancel, reset.ErrCode, path)
				break
			}
		}
	}
}

// shortTimeouts does what a proxy does that sets a shorter grpc-timeout than the client's own: the
// node ends each attempt, while the client's context lives on.
type shortTimeouts struct{ context.Context }

func (shortTimeouts) Deadline() (time.Time, bool) {
	return time.Now().Add(150 * time.Millisecond), true
}

// etcd's client repeats any call that ends with DeadlineExceeded while its own context lives.
func TestWriteIsNotRepeatedAfterAProxysDeadline(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	client := r.client(leader)
	r.put(client, "warm", "")
	r.Delay(300*time.Millisecond, followers...)
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	_, err := client.Put(shortTimeouts{ctx}, "once", "")
	r.Heal()
	r.put(client, "later", "")
	reply, failure := client.Get(r.ctx, "once")
	r.must(failure)
	require.Len(t, reply.Kvs, 1)
	require.EqualValues(t, 1, reply.Kvs[0].Version)
	require.ErrorIs(t, err, rpctypes.ErrTimeout)
}
