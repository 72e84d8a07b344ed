package front

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

// onLastRelease configures one voter, and any replicas, to run the last release.
func onLastRelease(t *testing.T) cluster.Config {
	release := os.Getenv("TIDEWATER_RELEASE_BIN")
	if release == "" {
		t.Skip("set TIDEWATER_RELEASE_BIN to the path of the last release's server")
	}
	return cluster.Config{Size: 1, Command: cluster.Command(release)}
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

// The lagging node proposes under the former rules, and the other under the new ones.
func TestLockRepeatedOnANodeThatLagsTheMoveToANewFormatFindsItsKey(t *testing.T) {
	r := newSerialRig(t, onLastRelease(t))
	lagging, last := r.startReplicaOfFirst(), r.startReplicaOfFirst()
	r.moveToThisBuild(r.first)
	r.moveToThisBuild(lagging)
	client := r.client(r.first)
	request := &v3lockpb.LockRequest{Name: []byte("line"), Lease: r.grant(client)}
	// A lagging node delays new connections, so this one is opened and used beforehand.
	prompt, late := v3lockpb.NewLockClient(r.connect(r.first)), v3lockpb.NewLockClient(r.connect(lagging))
	held, err := late.Lock(r.ctx, request)
	r.must(err)
	r.SetLink(r.first, lagging, cluster.Link{Delay: 700 * time.Millisecond})
	// The version of the identity file, which follows its 12 bytes of kind, is the cluster's format.
	format := func() byte {
		identity, err := os.ReadFile(filepath.Join(r.first.DataDir, "identity"))
		r.must(err)
		return identity[12]
	}
	former := format()
	r.moveToThisBuild(last)
	r.await("the move", func() bool { return format() > former })
	_, err = prompt.Unlock(r.ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	r.must(err)
	held, err = prompt.Lock(r.ctx, request)
	r.must(err)

	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	repeated, err := late.Lock(ctx, request)
	r.must(err)
	require.Equal(t, held.Key, repeated.Key)
	r.awaitLine(client, 1)
}
