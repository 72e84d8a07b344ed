// Package sharing makes the calls of the service in crates/wire/proto/sharing.proto.
package sharing

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater/internal/conn"
	"tidewater/internal/wire"
)

// Standing is what the store says of a claim.
type Standing int

// The values are those on the wire.
const (
	Waiting Standing = iota
	Holding
	Gone
)

// Claim is a key that the client has put in a name's queue.
type Claim struct {
	Key          string
	Token, Lease int64
}

// Partition is one that a worker owns.
type Partition struct {
	Number        int
	Key           string
	Token         int64
	ShouldRelease bool
}

// Reply answers either call. Only Assign's has partitions and a digest.
type Reply struct {
	Header     pb.ResponseHeader
	Standing   Standing
	Partitions []Partition
	Digest     int64
}

// Assignment is what a worker tells Assign besides its claim.
type Assignment struct {
	KnownDigest int64
	Gather      time.Duration
	Value       string
}

// Turn asks whether a claim holds its name. The node may put off the answer Waiting for the wait.
// If the caller gives up, the node deletes the claim before that answer, so that no try takes it for a holder.
func Turn(ctx context.Context, call *conn.Call, claim Claim, wait time.Duration, givesUp bool) (*Reply, error) {
	var request wire.Message
	if givesUp {
		request = request.WithNumber(3, 1)
	}
	return invoke(ctx, call, "Turn", claim, wait, request)
}

// Assign takes the partitions that are a worker's due, and lists all that it has. The node may put
// off an answer with the known digest for the wait.
func Assign(ctx context.Context, call *conn.Call, claim Claim, wait time.Duration, a Assignment) (*Reply, error) {
	request := wire.Message{}.WithNumber(3, a.KnownDigest).WithNumber(4, a.Gather.Milliseconds()).WithBytes(5, []byte(a.Value))
	return invoke(ctx, call, "Assign", claim, wait, request)
}

func invoke(ctx context.Context, call *conn.Call, method string, claim Claim, wait time.Duration, rest wire.Message) (*Reply, error) {
	encoded := wire.Message{}.WithBytes(1, []byte(claim.Key)).WithNumber(2, claim.Token).WithNumber(3, claim.Lease)
	var reply wire.Message
	request := rest.WithBytes(1, encoded).WithNumber(2, wait.Milliseconds())
	err := call.Invoke(ctx, "/tidewaterpb.Sharing/"+method, request, &reply, conn.LongPoll{Wait: wait}, wire.AsIs)
	if status.Code(err) == codes.Unimplemented {
		return nil, fmt.Errorf("tidewater: semaphores, read locks and partitions need Tidewater 0.4 on every node: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return parseReply(reply)
}
