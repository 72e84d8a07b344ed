package front

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// The tests here ask whether a call is charged for what it keeps alive, and not just for its bytes.

// nest returns a transaction of so many copies of another.
func nest(inner *pb.TxnRequest, copies int) *pb.TxnRequest {
	outer := &pb.TxnRequest{}
	for range copies {
		outer.Success = append(outer.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}})
	}
	return outer
}

// chain is a few bytes for each level on the wire, and hundreds once it is decoded.
func chain() *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for range 28 {
		txn = nest(txn, 1)
	}
	return txn
}

func TestTransactionThatDecodesToTooMuchIsRefused(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	kv := pb.NewKVClient(r.connect(r.first))
	_, err := kv.Txn(r.ctx, nest(nest(nest(chain(), 23), 23), 23))
	require.Equal(t, rpctypes.ErrRequestTooLarge, rpctypes.Error(err))
	_, err = kv.Txn(r.ctx, nest(nest(chain(), 23), 23))
	r.must(err)
}

func TestWaitingTransactionCountsAtItsDecodedSize(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	kv := pb.NewKVClient(r.connect(r.first))
	txn := nest(nest(chain(), 40), 40)
	txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}}
	r.Delay(poll*3, r.Nodes()...)
	ctx, cancel := context.WithCancel(r.ctx)
	defer atOnce(1, func(int) {
		for ctx.Err() == nil {
			kv.Txn(ctx, txn)
		}
	})()
	defer cancel()
	r.await("it to count", func() bool { return r.counted() > 16<<20 })
}

func TestAssignCallsKeepNoUncountedPartitions(t *testing.T) {
	const partitions, calls = 4096, 1500
	r := newSerialRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lease := r.grant(client)
	key := fmt.Sprintf("ledger/%x-1+partitions=%d", lease, partitions)
	put, err := client.Put(r.ctx, key, "", clientv3.WithLease(clientv3.LeaseID(lease)))
	r.must(err)
	claim := fmt.Sprintf(`{"key":%q,"token":%d,"lease":%d}`, encoded(key), put.Header.Revision, lease)
	var owned struct {
		Partitions []struct{}
		Digest     json.Number
	}
	ask := func() {
		_, text := r.fetch(r.web(1), r.first.ClientURL+"/v3/sharing/assign", `{"claim":`+claim+`}`)
		r.must(json.Unmarshal([]byte(text), &owned))
	}
	for len(owned.Partitions) < partitions {
		ask()
	}
	for name, rest := range map[string]string{"waiting": `,"wait_ms":10000,"known_digest":` + owned.Digest.String(), "unread": ""} {
		shut, earlier := r.shut(), r.started(r.first, "Assign")
		require.Less(t, r.growth(func() {
			for range calls {
				shut.call("/v3/sharing/assign", []byte(`{"claim":`+claim+rest+`}`))
				shut.settle()
			}
			r.await("every call to have begun", func() bool { return r.started(r.first, "Assign") == earlier+calls })
			ask()
		}), int64(256), name)
		shut.conn.Close()
	}
}

func TestHalfSentValueCountsOnceItIsReplaced(t *testing.T) {
	const readers = 40
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	for range readers {
		r.put(client, "key", mebibyte)
		r.begin(r.connect(r.first, smallWindow), "/etcdserverpb.KV/Range", &pb.RangeRequest{Key: []byte("key")})
	}
	// History holds them too, and answers for its part.
	r.await("the old values to count", func() bool { return r.counted() > readers<<20/4 })
}

func TestListCountsAFewLargeValuesAmongManySmallOnes(t *testing.T) {
	const large = 20
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.putEach(client, func(name string) clientv3.Op { return clientv3.OpPut(name, mebibyte[:100]) })
	putLarge := func() {
		for number := range large {
			r.put(client, fmt.Sprint("list/last", number), mebibyte)
		}
	}
	putLarge()
	unread := r.beginList(&pb.RangeRequest{})
	putLarge()
	r.await("the old values to count", func() bool { return r.counted() > large<<20/5 })
	var list pb.RangeResponse
	r.must(unread.RecvMsg(&list))
	require.Len(t, list.Kvs, listKeys+large)
}

func TestSlowWatchersThatOverdrawTheBudgetAreEnded(t *testing.T) {
	const watchers = 220
	for name, put := range map[string]func(r *rig, client *clientv3.Client, prefix string){
		"one value":    func(r *rig, client *clientv3.Client, prefix string) { r.put(client, prefix, mebibyte) },
		"short values": (*rig).putShortValues,
	} {
		t.Run(name, func(t *testing.T) {
			r := newSerialRig(t, cluster.Config{Size: 1})
			client := r.client(r.first)
			prefix := func(number int) string { return fmt.Sprintf("slow/%d/", number) }
			for number := range watchers {
				create := &pb.WatchCreateRequest{Key: []byte(prefix(number)), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix(number)))}
				slow := r.shut()
				slow.callGRPC("/etcdserverpb.Watch/Watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
				go slow.readSlowly()
			}
			r.await("every watch to be open", func() bool { return r.metric("tidewater_watches") == watchers })
			fast, _ := r.watchRaw(r.connect(r.first), &pb.WatchCreateRequest{Key: []byte("fast")})
			for number := range watchers {
				put(r, client, prefix(number))
			}
			r.put(client, "fast", mebibyte)
			reply, err := fast.Recv()
			r.must(err)
			require.Len(t, reply.Events, 1)
			r.await("them to fit", func() bool { return r.counted() < 160<<20 })
		})
	}
}

func TestBackupThatKeepsTooManyReplacedValuesIsEnded(t *testing.T) {
	const keys, memory = 250, 720 << 20
	// A node takes two thirds of this limit for its memory.
	limited := append([]string{"prlimit", fmt.Sprint("--data=", memory/2*3)}, cluster.Command(os.Getenv(cluster.BinaryEnv))...)
	flags := []string{"--quota-backend-bytes=1000000000", "--history-budget-bytes=33554432"}
	r := newSerialRig(t, cluster.Config{Size: 1, Command: limited, Flags: flags})
	client, web := r.client(r.first), r.web(1)
	ended := regexp.MustCompile(`grpc_server_handled_total\{.*"Unavailable".*"Snapshot".*\} [1-9]`)
	hasEnded := func() bool {
		_, metrics := r.fetch(web, r.first.ClientURL+"/metrics", "")
		return ended.MatchString(metrics)
	}
	for put := 0; !hasEnded(); put++ {
		if put == keys || put == 2*keys {
			r.begin(r.connect(r.first, smallWindow), "/etcdserverpb.Maintenance/Snapshot", &pb.SnapshotRequest{})
		}
		require.Less(t, put, 4*keys, "the node's memory never ran short")
		r.put(client, fmt.Sprint(put%keys), mebibyte[:1_000_000])
		// However late the node looks, it must not be pushed far past its memory.
		for deadline := time.Now().Add(patience); r.metric("process_resident_memory_bytes") > memory && !hasEnded(); time.Sleep(poll) {
			require.True(t, time.Now().Before(deadline), "the node stayed past its memory")
		}
	}
}

func TestWatchesThatStopInTheMiddleOfAnUploadBlockNoPut(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	r.put(client, "key", mebibyte)
	create := &pb.WatchCreateRequest{Key: []byte("key"), PrevKv: true, StartRevision: r.put(client, "key", mebibyte)}
	whole := r.framed(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	for range 60 {
		stopped := r.shut()
		stopped.open("/etcdserverpb.Watch/Watch")
		r.must(stopped.WriteData(stopped.stream, false, binary.BigEndian.AppendUint32(append(whole, 0), 1_500_000)))
		go stopped.readSlowly()
	}
	r.await("them to hold the room", func() bool { return r.counted() > 40<<20 })
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	_, err := client.Put(ctx, "long", mebibyte)
	r.must(err)
}
