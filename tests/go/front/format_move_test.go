package front

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater/tests/internal/cluster"
)

// Format 4 gives a Lock call's key another name, and a lagging node still uses the old one.
func TestLockRepeatedOnANodeThatLagsTheMoveToFormat4FindsItsKey(t *testing.T) {
	release := os.Getenv("TIDEWATER_RELEASE_BIN")
	if release == "" {
		t.Skip("set TIDEWATER_RELEASE_BIN to the path of the last release's server")
	}
	r := newSerialRig(t, cluster.Config{Size: 1, Command: cluster.Command(release)})
	voters := []*cluster.Node{r.first}
	start := func(node *cluster.Node) { r.must(errors.Join(node.Start(), node.WaitReady(r.ctx))) }
	replica := func() *cluster.Node {
		node, err := r.NewReplica(voters)
		r.must(err)
		start(node)
		return node
	}
	lagging, last := replica(), replica()
	upgrade := func(node *cluster.Node) {
		r.must(node.Stop(r.ctx))
		node.Install(os.Getenv(cluster.BinaryEnv))
		start(node)
	}
	upgrade(r.first)
	upgrade(lagging)
	client := r.client(r.first)
	request := &v3lockpb.LockRequest{Name: []byte("line"), Lease: r.grant(client)}
	// A lagging node delays new connections, so this one is opened and used beforehand.
	prompt, late := v3lockpb.NewLockClient(r.connect(r.first)), v3lockpb.NewLockClient(r.connect(lagging))
	_, err := late.Lock(r.ctx, request)
	r.must(err)
	r.SetLink(r.first, lagging, cluster.Link{Delay: 700 * time.Millisecond})
	upgrade(last)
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
