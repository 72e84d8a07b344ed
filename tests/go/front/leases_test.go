package front

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/cluster"
)

// The tests here hold an acknowledgement up inside its node while the lease clock runs. By P7 the
// lease must still have its whole TTL when the acknowledgement is written.

// agedBy is in seconds, and well over the slack and the rounding of a TTL.
const agedBy = 4

func (r *rig) secondsLeft(client *clientv3.Client, lease int64) int64 {
	left, err := client.TimeToLive(r.ctx, clientv3.LeaseID(lease))
	r.must(err)
	return left.TTL
}

func (r *rig) awaitAged(client *clientv3.Client, lease int64) {
	r.await("the lease to age", func() bool {
		left := r.secondsLeft(client, lease)
		return left > 0 && left <= longTTL-agedBy
	})
}

// awaitStopped follows Pause. On a busy machine, threads go on until the one that got the signal runs.
func (r *rig) awaitStopped(node *cluster.Node) {
	r.await("every thread to stop", func() bool {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID()))
		r.must(err)
		return !slices.ContainsFunc(threads, func(path string) bool {
			status, err := os.ReadFile(path) // It fails for a thread that has ended.
			return err == nil && !bytes.Contains(status, []byte("State:\tT"))
		})
	})
}

func (r *rig) requireRenewedSince(client *clientv3.Client, lease int64, since time.Time) {
	left := r.secondsLeft(client, lease)
	require.GreaterOrEqual(r.t, float64(left+1), longTTL-time.Since(since).Seconds())
}

func TestGrantThatWaitedForItsClientHasItsTTL(t *testing.T) {
	const lease = 7
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	r.first = followers[0]
	client, shut := r.client(leader), r.shut()
	shut.callGRPC("/etcdserverpb.Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: lease, TTL: longTTL})
	r.awaitAged(client, lease)
	shut.settle()
	require.Empty(t, shut.status, "the window was shut")
	since := time.Now()
	shut.openUntil(func() bool { return shut.status != "" })
	require.Equal(t, "0", shut.status)
	r.requireRenewedSince(client, lease, since)
}

// A reader that stalls makes its own acknowledgements stale, and must cost nobody else anything.
func TestSlowReaderDoesNotLengthenItsNeighboursLeases(t *testing.T) {
	const renewals, ttl = 12_000, 2
	r := newSerialRig(t, cluster.Config{Size: 1})
	node := r.first
	r.must(node.Confine()) // So that both clients share a shard.
	r.must(node.Restart())
	r.must(node.WaitReady(r.ctx))
	client := r.client(node)
	request := &pb.LeaseKeepAliveRequest{ID: r.grant(client)}
	stream, err := pb.NewLeaseClient(r.connect(node, smallWindow)).LeaseKeepAlive(r.ctx)
	r.must(err)
	for range renewals {
		r.must(stream.Send(request))
	}
	time.Sleep(3 * time.Second)
	for range renewals {
		_, err = stream.Recv()
		r.must(err)
	}

	grant, err := client.Grant(r.ctx, ttl)
	r.must(err)
	granted := time.Now()
	r.await("the abandoned lease to end", func() bool { return r.secondsLeft(client, int64(grant.ID)) < 0 })
	require.Less(t, time.Since(granted), (ttl+3)*time.Second)
}

// suspendable returns the leader, and a follower that takes a pause of over 3 s for a suspend.
func (r *rig) suspendable() (leader, node *cluster.Node) {
	library := filepath.Join(r.t.TempDir(), "suspend.so")
	output, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/suspend.c").CombinedOutput()
	require.NoError(r.t, err, "%s", output)
	leader, followers := r.roles()
	node = followers[0]
	node.Env = append(node.Env, "LD_PRELOAD="+library)
	r.must(node.Restart())
	r.must(node.WaitReady(r.ctx))
	return leader, node
}

func TestReadAfterASuspendCountsItInItsAge(t *testing.T) {
	const suspend = 5 * time.Second
	r := newRig(t, cluster.Config{Size: 3})
	_, node := r.suspendable()
	kv := pb.NewKVClient(r.connect(node))
	r.Isolate(node)
	node.Pause()
	r.awaitStopped(node)
	time.Sleep(suspend)
	node.Resume()
	var trailer metadata.MD
	r.await("a read to be answered", func() bool {
		_, err := kv.Range(r.ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true}, grpc.Trailer(&trailer))
		return err == nil
	})
	require.Len(t, trailer.Get("tidewater-stale-ms"), 1)
	age, err := time.ParseDuration(trailer.Get("tidewater-stale-ms")[0] + "ms")
	r.must(err)
	require.GreaterOrEqual(t, age, suspend)
}

func TestRenewalThatWaitedOutASuspendHasItsTTL(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, node := r.suspendable()
	client := r.client(leader)
	lease := r.grant(client)
	renewals, err := pb.NewLeaseClient(r.connect(node)).LeaseKeepAlive(r.ctx)
	r.must(err)
	request := &pb.LeaseKeepAliveRequest{ID: lease}
	r.must(renewals.Send(request))
	_, err = renewals.Recv()
	r.must(err)

	// The renewal commits, and the node hears of that when it wakes, within its slack by its clock.
	time.Sleep(time.Second)
	r.SetLink(leader, node, cluster.Link{Cut: true})
	r.must(renewals.Send(request))
	time.Sleep(40 * time.Millisecond)
	node.Pause()
	r.awaitStopped(node)
	r.Heal()
	r.awaitAged(client, lease)
	since := time.Now()
	node.Resume()
	// Ending the stream, so that the client asks elsewhere, is as safe as renewing again.
	if _, err = renewals.Recv(); err == nil {
		r.requireRenewedSince(client, lease, since)
	}
}
