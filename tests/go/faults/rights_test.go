package faults

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// A permission comes and goes while one node lags and restarts. A call that lies wholly between a
// withdrawal and the next grant must fail, and no read or event shows what is written only then.
func TestWithdrawnPermissionHoldsOnEveryNode(t *testing.T) { withdrawPermissions(t, 0) }

// The same, but the users are on two edges, and the one that lags and restarts is an edge.
func TestWithdrawnPermissionHoldsOnEdges(t *testing.T) { withdrawPermissions(t, 2) }

func withdrawPermissions(t *testing.T, edges int) {
	const key, secret = "/guarded", "secret"
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 3, Flags: []string{"--bcrypt-cost=4"}})
	ctx, cancel := trial.Deadline()
	defer cancel()
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	leader, err := c.Leader(ctx)
	require.NoError(t, err)
	voters := c.Nodes()
	used := voters
	for range edges {
		c.StartEdgeT(t, voters)
		used = cluster.Except(c.Nodes(), voters...)
	}
	logIn := func(node *cluster.Node, user string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{node.ClientURL}, Username: user, Password: user, Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	anyone := logIn(leader, "")
	for _, name := range []string{"root", "user"} {
		must(anyone.RoleAdd(ctx, name))
		must(anyone.UserAdd(ctx, name, name))
		must(anyone.UserGrantRole(ctx, name, name))
	}
	must(anyone.AuthEnable(ctx))
	root := logIn(leader, "root")

	// withdrawal is odd while the permission is known to be gone, and newest is then the secret's revision.
	var withdrawal, newest, denied, allowed atomic.Int64
	var users sync.WaitGroup
	defer users.Wait()
	defer cancel()
	for _, node := range used {
		user := logIn(node, "user")
		for _, op := range []clientv3.Op{clientv3.OpGet(key), clientv3.OpGet(key, clientv3.WithSerializable()), clientv3.OpPut(key, "")} {
			users.Go(func() {
				for load.Sleep(ctx, pause) {
					before := withdrawal.Load()
					reply, err := user.Do(ctx, op)
					if errors.Is(err, rpctypes.ErrPermissionDenied) {
						denied.Add(1)
					}
					if err != nil {
						continue
					}
					allowed.Add(1)
					assert.False(t, !op.IsSerializable() && before%2 == 1 && withdrawal.Load() == before, "%v allowed a call", node)
					if read := reply.Get(); read != nil && len(read.Kvs) > 0 {
						assert.NotEqual(t, secret, string(read.Kvs[0].Value), "a read on %v", node)
					}
				}
			})
		}
		users.Go(func() {
			for load.Sleep(ctx, pause) {
				stint, end := context.WithCancel(ctx)
				for reply := range user.Watch(stint, key) {
					for _, event := range reply.Events {
						// A watch that resumes after the next grant may read the past.
						assert.NotEqual(t, newest.Load(), event.Kv.ModRevision, "an event on %v", node)
					}
				}
				end()
			}
		})
	}

	laggard := cluster.Except(used, leader)[0]
	c.Delay(100*time.Millisecond, laggard)
	for round := range sized(6, 30) {
		must(root.RoleGrantPermission(ctx, "user", key, "", clientv3.PermissionType(clientv3.PermReadWrite)))
		time.Sleep(400 * time.Millisecond)
		if round%3 == 2 {
			laggard.Kill()
		}
		must(root.RoleRevokePermission(ctx, "user", key, ""))
		withdrawal.Add(1)
		put, err := root.Put(ctx, key, secret)
		require.NoError(t, err)
		newest.Store(put.Header.Revision)
		require.NoError(t, laggard.Start())
		time.Sleep(time.Second)
		must(root.Delete(ctx, key))
		newest.Store(0)
		withdrawal.Add(1)
	}
	require.Positive(t, allowed.Load())
	require.Positive(t, denied.Load())
}
