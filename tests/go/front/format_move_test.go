package front

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

func oldestRelease(t *testing.T) string {
	release := os.Getenv("TIDEWATER_RELEASE_BIN")
	if release == "" {
		t.Skip("set TIDEWATER_RELEASE_BIN to the path of the last release's server")
	}
	return release
}

// onLastRelease configures one voter, and any replicas, to run the last release, which has format 3.
func onLastRelease(t *testing.T, flags ...string) cluster.Config {
	return cluster.Config{Size: 1, Command: cluster.Command(oldestRelease(t)), Flags: flags}
}

func (r *rig) startReplicaOfFirst() *cluster.Node {
	node, err := r.NewReplica([]*cluster.Node{r.first})
	r.must(err)
	r.must(errors.Join(node.Start(), node.WaitReady(r.ctx)))
	return node
}

func (r *rig) moveToThisBuild(node *cluster.Node) {
	r.must(node.Stop(r.ctx))
	node.Install(os.Getenv(cluster.BinaryEnv))
	r.must(errors.Join(node.Start(), node.WaitReady(r.ctx)))
}

// Format 4 gives a Lock call's key another name, and a lagging node still uses the old one.
func TestLockRepeatedOnANodeThatLagsTheMoveToFormat4FindsItsKey(t *testing.T) {
	r := newSerialRig(t, onLastRelease(t))
	lagging, last := r.startReplicaOfFirst(), r.startReplicaOfFirst()
	r.moveToThisBuild(r.first)
	r.moveToThisBuild(lagging)
	client := r.client(r.first)
	request := &v3lockpb.LockRequest{Name: []byte("line"), Lease: r.grant(client)}
	// A lagging node delays new connections, so this one is opened and used beforehand.
	prompt, late := v3lockpb.NewLockClient(r.connect(r.first)), v3lockpb.NewLockClient(r.connect(lagging))
	_, err := late.Lock(r.ctx, request)
	r.must(err)
	r.SetLink(r.first, lagging, cluster.Link{Delay: 700 * time.Millisecond})
	r.moveToThisBuild(last)
	r.await("a grant in format 4", func() bool {
		_, err := prompt.Unlock(r.ctx, &v3lockpb.UnlockRequest{Key: []byte(keyOf(request.Lease))})
		r.must(err)
		grant, err := prompt.Lock(r.ctx, request)
		r.must(err)
		return string(grant.Key) != keyOf(request.Lease)
	})

	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	_, err = late.Lock(ctx, request)
	r.must(err)
	r.awaitLine(client, 1)
}

// In format 3, a Mutex that takes a Lock call's key over writes that key, although its transaction fails.
func TestTakeoverInFormat3IsAudited(t *testing.T) {
	r := newRig(t, onLastRelease(t, "--audit-writes=*"))
	r.startReplicaOfFirst() // It keeps the cluster in format 3.
	r.moveToThisBuild(r.first)
	client := r.client(r.first)
	lease := r.grant(client)
	r.must(<-r.lockAs(r.ctx, r.first, lease))
	for range 2 {
		r.must(concurrency.NewMutex(r.session(client, lease), "line").TryLock(r.ctx))
	}
	r.put(client, "the last write", "")
	var records []byte
	r.await("the last record", func() bool {
		records, _ = os.ReadFile(filepath.Join(r.first.DataDir, "audit", "writes.jsonl"))
		return bytes.Contains(records, []byte("the last write"))
	})
	require.Equal(t, 2, bytes.Count(records, []byte(keyOf(lease))), "the Lock and the first takeover:\n%s", records)
}
