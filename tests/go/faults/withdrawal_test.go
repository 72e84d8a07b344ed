package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
)

// The Go client drops the reason of a cancelled watch, and closes its channel as if all were well.
func TestAChangeOfAccessEndsNoWatchSilently(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 1, Direct: true, Dir: keptDir(t)})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, enableAuth(ctx, c))
	root, err := clientv3.New(clientv3.Config{
		Endpoints: c.Endpoints(), Username: "root", Password: password, Context: ctx, Logger: zap.NewNop(),
	})
	require.NoError(t, err)
	defer root.Close()
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	must(root.RoleGrantPermission(ctx, "fleet", "other", "", clientv3.PermissionType(clientv3.PermRead)))
	client, err := logIn(ctx, c.Nodes()[0])
	require.NoError(t, err)
	defer client.Close()
	watch := func(key string) clientv3.WatchChan {
		events := client.Watch(ctx, key, clientv3.WithCreatedNotify())
		require.True(t, (<-events).Created)
		return events
	}
	kept, withdrawn := watch(bulk), watch("other")
	delivers := func(value string) {
		t.Helper()
		must(root.Put(ctx, bulk, value))
		reply := <-kept
		require.Len(t, reply.Events, 1)
		require.Equal(t, value, string(reply.Events[0].Kv.Value))
	}

	must(root.UserChangePassword(ctx, "fleet", password))
	delivers("after the same password is set again")

	must(root.RoleRevokePermission(ctx, "fleet", "other", ""))
	reply := <-withdrawn
	require.ErrorContains(t, reply.Err(), "permission denied")
	delivers("after another watch has lost its permission")

	must(root.UserChangePassword(ctx, "fleet", "another password"))
	reply = <-kept
	require.ErrorContains(t, reply.Err(), rpctypes.ErrAuthFailed.Error())
}
