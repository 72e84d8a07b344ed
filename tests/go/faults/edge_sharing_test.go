package faults

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// leaveBehind freezes a second edge until its source has hung up, so that no change waits in its socket.
func (f fedEdge) leaveBehind(edge *cluster.Node) {
	f.Helper()
	edge.Freeze()
	require.Eventually(f, func() bool {
		edges, err := f.cluster.Nodes()[0].Metric("tidewater_edges")
		return err == nil && edges == 1
	}, trial.Patience, 20*time.Millisecond)
}

// The second edge misses more than its source keeps in memory, and the first has walked all of it.
func TestLateEdgeHasEveryEventOfItsRangesAndSingleKeys(t *testing.T) {
	const keys, rounds = 24, 100
	f := startFedEdge(t)
	late := f.cluster.StartEdgeT(t, f.cluster.Nodes()[:1])
	var last int64
	// Reads decide which keys an edge holds, and so which previous values it must know by itself.
	watch := func(client *clientv3.Client) (watches []clientv3.WatchChan) {
		add := func(key string, isRead bool, options ...clientv3.OpOption) {
			if isRead {
				_, err := client.Get(f.ctx, key, options...)
				require.NoError(t, err)
			}
			events := client.Watch(f.ctx, key, append(options, clientv3.WithPrevKV(), clientv3.WithCreatedNotify())...)
			require.True(t, (<-events).Created)
			watches = append(watches, events)
		}
		add("/held/", true, clientv3.WithPrefix())
		add("/watched/", false, clientv3.WithPrefix())
		for i := range keys {
			add(fmt.Sprint([]string{"/own/", "/own/", "/watched/"}[i%3], i), i%2 == 0)
		}
		return watches
	}
	owed, prompt, delayed := watch(f.direct), watch(f.through), watch(cluster.DialT(t, late.ClientURL))
	random, ballast := rand.New(rand.NewPCG(1, 0)), strings.Repeat("x", 1<<20)
	for round := range rounds {
		if round == 3 {
			f.leaveBehind(late)
		}
		var ops []clientv3.Op
		for _, i := range random.Perm(keys) {
			for _, directory := range []string{"/held/", "/own/", "/watched/"} {
				if key := fmt.Sprint(directory, i); round == rounds-1 || random.IntN(3) == 0 {
					ops = append(ops, clientv3.OpPut(key, fmt.Sprint(key, " in round ", round)))
				} else if random.IntN(3) == 0 {
					ops = append(ops, clientv3.OpDelete(key))
				}
			}
		}
		reply, err := f.direct.Txn(f.ctx).Then(append(ops, clientv3.OpPut("/ballast", ballast))...).Commit()
		require.NoError(t, err)
		last = reply.Header.Revision
	}
	late.Resume()

	drain := func(watch clientv3.WatchChan) (events []string) {
		for reached := int64(0); reached < last; {
			reply := <-watch
			require.NoError(t, reply.Err())
			require.NoError(t, f.ctx.Err())
			for _, event := range reply.Events {
				events, reached = append(events, fmt.Sprint(event.Type, event.Kv, event.PrevKv)), event.Kv.ModRevision
			}
		}
		return events
	}
	for i := range owed {
		events := drain(owed[i])
		require.Equal(t, events, drain(prompt[i]))
		require.Equal(t, events, drain(delayed[i]))
	}
	require.NotContains(t, late.LogTail(), "has missed changes")
}

// Only the source knows whose a lease is, so it judges each of the writes that it has joined.
func TestWritesThatShareAnEdgesMessageKeepTheirUsersAndAnswers(t *testing.T) {
	const users, writers, rounds = 4, 24, 40
	f := startFedEdge(t)
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	name := func(user int) string { return fmt.Sprint("user", user%users) }
	must(f.direct.UserAdd(f.ctx, "root", "root"))
	must(f.direct.UserGrantRole(f.ctx, "root", "root"))
	for user := range users {
		name := name(user)
		must(f.direct.UserAdd(f.ctx, name, name))
		must(f.direct.RoleAdd(f.ctx, name))
		must(f.direct.RoleGrantPermission(f.ctx, name, name+"/", name+"0", clientv3.PermissionType(clientv3.PermReadWrite)))
		must(f.direct.UserGrantRole(f.ctx, name, name))
	}
	must(f.direct.AuthEnable(f.ctx))
	var clients []*clientv3.Client
	var leases []clientv3.LeaseID
	for user := range users {
		config := clientv3.Config{Endpoints: []string{f.edge.ClientURL}, Username: name(user), Password: name(user), Logger: zap.NewNop()}
		client, err := clientv3.New(config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		grant, err := client.Grant(f.ctx, int64(600+user))
		require.NoError(t, err)
		clients, leases = append(clients, client), append(leases, grant.ID)
	}

	require.NoError(t, each(writers, writers, func(writer int) error {
		user := writer % users
		client, key := clients[user], fmt.Sprint(name(user), "/", writer)
		for round := range rounds {
			put, err := client.Put(f.ctx, key, fmt.Sprint(key, round), clientv3.WithLease(leases[user]), clientv3.WithPrevKV())
			if err != nil || round > 0 && string(put.PrevKv.GetValue()) != fmt.Sprint(key, round-1) {
				return fmt.Errorf("put %d of %s: %v, %v", round, key, put, err)
			}
			if _, err := client.Put(f.ctx, key, "", clientv3.WithLease(leases[(user+1)%users])); err != rpctypes.ErrPermissionDenied {
				return fmt.Errorf("a put of %s under another's lease: %v", key, err)
			}
			if renewal, err := client.KeepAliveOnce(f.ctx, leases[user]); err != nil || renewal.TTL != int64(600+user) {
				return fmt.Errorf("a renewal by %s: %v, %v", name(user), renewal, err)
			}
		}
		return nil
	}))
}
