package load

import (
	"context"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
)

// RawStream is a watch stream without etcd's client, which would read it without limit and hide
// its errors. While nobody calls Read, the server meets a closed flow-control window.
type RawStream struct {
	recorder  *history.Recorder
	endpoint  string
	stream    pb.Watch_WatchClient
	followers []*Follower
}

// OpenRaw opens a stream on its own connection, with one watch per follower, until ctx ends.
func (l *Load) OpenRaw(ctx context.Context, endpoint string, followers ...*Follower) (*RawStream, error) {
	const windowBytes = 64 << 10
	security := insecure.NewCredentials()
	if config := cluster.TLS(endpoint); config != nil {
		security = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient(cluster.Address(endpoint), grpc.WithTransportCredentials(security), grpc.WithStaticStreamWindowSize(windowBytes))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return l.openRaw(ctx, conn, endpoint, followers)
}

// OpenRawBeside is OpenRaw on the connection that carries a client's other calls.
func (l *Load) OpenRawBeside(ctx context.Context, c *Client, followers ...*Follower) (*RawStream, error) {
	return l.openRaw(ctx, c.Etcd.ActiveConnection(), c.node, followers)
}

func (l *Load) openRaw(ctx context.Context, conn *grpc.ClientConn, endpoint string, followers []*Follower) (*RawStream, error) {
	stream, err := pb.NewWatchClient(conn).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return nil, err
	}
	for i, f := range followers {
		create := &pb.WatchCreateRequest{
			WatchId: int64(i + 1), Key: []byte(f.watch.Key), RangeEnd: []byte(f.watch.End),
			StartRevision: f.Next(), PrevKv: f.watch.PrevKV,
		}
		if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
			return nil, err
		}
	}
	return &RawStream{l.Recorder, endpoint, stream, followers}, nil
}

// RequestProgress asks for a progress notice.
func (r *RawStream) RequestProgress() error {
	return r.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// Read passes one message to the followers that it concerns.
func (r *RawStream) Read() error {
	message, err := r.stream.Recv()
	switch {
	case err != nil:
		return err
	case message.Canceled && message.CompactRevision == 0:
		return fmt.Errorf("the server cancelled a watch: %q", message.CancelReason)
	case message.Created:
		return nil
	}
	response := &clientv3.WatchResponse{Header: message.Header, Events: message.Events, CompactRevision: message.CompactRevision}
	for i, f := range r.followers {
		if f.Compacted() == 0 && (message.WatchId == int64(i+1) || message.WatchId == clientv3.InvalidWatchID) {
			f.note(history.Reply{At: r.recorder.Now(), Node: r.endpoint}, response)
		}
	}
	return nil
}

// Drain reads until the stream ends, and returns why it did.
func (r *RawStream) Drain() error {
	for {
		if err := r.Read(); err != nil {
			return err
		}
	}
}
