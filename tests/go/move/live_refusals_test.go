package move

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater/tests/internal/cluster"
)

func TestAMoveThatCannotWorkIsRefusedBeforeAnythingChanges(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, true)
	root, folder := m.dial(m.etcd.login), t.TempDir()
	churn(ctx, root, 1)
	m.refuses("root role", "begin", filepath.Join(folder, "etcd.db"), "--user", "pw:word")
	require.Empty(t, must(os.ReadDir(folder)))

	it, node := m.snapshot(), m.tidewater.Nodes()[0]
	damaged := must(os.ReadFile(it.File))
	damaged[len(damaged)/2] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(folder, "damaged.db"), damaged, 0o600))
	output, _ := m.tidewater.command(slices.Concat([]string{"import", filepath.Join(folder, "damaged.db"), "--follow", it.Cluster}, node.Flags)...).CombinedOutput()
	require.Contains(t, string(output), "damaged")
	require.NoDirExists(t, node.DataDir)

	m.found(it)
	m.refuses("root role", "follow", "--user", "pw:word")
	output, _ = m.tidewater.command("move", "follow", "--etcd", node.ClientURL).CombinedOutput()
	require.Contains(t, string(output), "leads to a Tidewater node")
	output, _ = m.tidewater.command("read-only", "off").CombinedOutput()
	require.Contains(t, string(output), "follows an etcd")
	m.refuses("--switch", "cut-over")

	short := must(concurrency.NewSession(root, concurrency.WithTTL(ttlSeconds)))
	m.refuses("could cost a session", "cut-over", "--switch", "false", "--switch-time", "6s")
	m.refuses("could cost a session", "status", "--switch-time", "6s")
	require.Contains(t, m.run("status", "--switch-time", "6s", "--expendable-ttl", "8s"), "ready to cut over")

	// etcd may end the lease, so the follower must promise its holder nothing.
	renewals := must(etcdserverpb.NewLeaseClient(m.tidewater.dial(m.etcd.login).ActiveConnection()).LeaseKeepAlive(ctx))
	require.NoError(t, renewals.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: int64(short.Lease())}))
	_, err := renewals.Recv()
	require.ErrorContains(t, err, "Unavailable")

	maintenance := etcdserverpb.NewMaintenanceClient(root.ActiveConnection())
	alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_CORRUPT, MemberID: 7}
	must(maintenance.Alarm(ctx, alarm))
	m.refuses("alarm of its own", "cut-over", "--switch", "false")
	m.run("abandon")
	require.Len(t, must(root.AlarmDisarm(ctx, &clientv3.AlarmMember{})).Alarms, 1)

	must(root.Put(ctx, "/missed", ""))
	m.refuses("does not catch up", "status", "--timeout", "2s")
	must(root.Compact(ctx, must(root.Put(ctx, "/missed", "")).Header.Revision))
	m.refuses("etcd has compacted", "follow")
	m.refuses("etcd has compacted", "status")
	m.refuses("etcd has compacted", "cut-over", "--switch", "false")
	must(root.Put(ctx, "/still", "writable"))
}

func TestAMoveFromAnotherEtcdsSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	ctx, m, other := t.Context(), startEtcd(t, 1, false), startEtcd(t, 1, false)
	client := m.dial("")
	for value, each := range []*clientv3.Client{client, other.dial("")} {
		must(each.Put(ctx, "/differs", fmt.Sprint(value)))
		must(each.Put(ctx, "/same", ""))
	}
	it := other.snapshot()
	it.Cluster = m.snapshot().Cluster
	m.found(it)
	m.refuses(`differ, first at "/differs"`, "status")
	m.refuses(`differ, first at "/differs"`, "cut-over", "--switch", "false")
	must(client.Put(ctx, "/still", "writable"))
	other.tidewater = m.tidewater
	other.refuses("follows the etcd with the id "+it.Cluster, "follow")
}

func TestAnInterruptedMoveCanBeAbandonedOrRepeated(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client := m.dial("")
	session := must(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))
	mutex := concurrency.NewMutex(session, "/lock")
	require.NoError(t, mutex.Lock(ctx))
	m.found(m.snapshot())
	copied := m.tidewater.dial("")
	neitherWrites := func() {
		t.Helper()
		_, err := m.etcd.dial("").Put(ctx, "/refused", "")
		require.ErrorIs(t, err, rpctypes.ErrCorrupt)
		brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		_, err = copied.Grant(brief, 60)
		require.Error(t, err)
		require.Contains(t, m.run("status"), "sealed")
	}

	m.refuses("--switch command failed", "cut-over", "--switch", "false")
	neitherWrites()
	m.refuses("etcd still runs", "cut-over", "--switch", "true", "--timeout", "2s")
	neitherWrites()
	// A holder that has reached Tidewater counts on its answer, so etcd must end no lease before that runs out.
	lease := must(copied.KeepAliveOnce(ctx, session.Lease()))
	renewed := time.Now()
	m.run("abandon")
	require.GreaterOrEqual(t, time.Since(renewed), time.Duration(lease.TTL)*time.Second)
	require.NoError(t, session.Ctx().Err())
	must(client.Put(ctx, "/after-abandon", ""))

	// The alarm outlasts a restart of etcd, and the stage one of Tidewater.
	command, _ := m.cutOverUntilSwitch()
	command.kill()
	require.NoError(t, m.etcd.Nodes()[0].Restart())
	m.tidewater.restart()
	neitherWrites()

	command, _ = m.cutOverUntilSwitch()
	m.switchClients()
	command.kill()
	eventually(t, "the session has reached Tidewater", func() bool {
		_, err := client.KeepAliveOnce(ctx, session.Lease())
		return err == nil
	})
	m.cutOver()
	require.Contains(t, m.run("cut-over", "--switch", "false"), "has taken etcd's place")
	m.refuses("tidewater export", "abandon")
	require.NoError(t, session.Ctx().Err())
	require.True(t, must(client.Txn(ctx).If(mutex.IsOwner()).Then(clientv3.OpPut("/taken", "")).Commit()).Succeeded)
	require.EqualValues(t, 1, must(client.Get(ctx, "/after-abandon")).Count)
	require.Zero(t, must(client.Get(ctx, "/refused")).Count)
}

func TestACutOverThatCannotSealLetsEtcdGoOn(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client, switched := m.dial(""), filepath.Join(t.TempDir(), "switched")
	churn(ctx, client, 1)
	m.tidewater.Nodes()[0].SetFlag("--quota-backend-bytes", "40000")
	m.found(m.snapshot())
	m.refuses("--quota-backend-bytes. etcd takes writes again", "cut-over", "--switch", "touch "+switched)
	require.NoFileExists(t, switched)
	must(client.Put(ctx, "/still", "writable"))
	m.refuses("exceed this cluster's quota", "follow")
}

func TestAMoveGoesOnAfterSomeoneLiftsEtcdsAlarm(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client := m.dial("")
	m.found(m.snapshot())
	m.refuses("--switch command failed", "cut-over", "--switch", "false")
	must(client.AlarmDisarm(ctx, &clientv3.AlarmMember{}))
	must(client.Put(ctx, "/unseen", ""))
	m.cutOver()
	require.EqualValues(t, 1, must(client.Get(ctx, "/unseen")).Count)
}

func TestEdgesReplicasAndOwnClientsSeeExactlyEtcdsHistory(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client, position := m.dial(""), filepath.Join(t.TempDir(), "position")
	churn(ctx, client, 1)
	behindBalancer := []string{"/own", "--endpoints", m.balanced[0]}
	m.tidewater.run(append([]string{"get", "--prefix", "--position-file", position}, behindBalancer...)...)
	from := must(client.Put(ctx, "/own", "on etcd")).Header.Revision
	running := m.tidewater.spawn(append([]string{"watch", "--rev", fmt.Sprint(from)}, behindBalancer...)...)
	eventually(t, "the watch has begun", func() bool { return strings.Contains(running.output(), "on etcd") })

	holder := m.tidewater.spawn("lock", "/held", "--ttl", "8s", "--endpoints", m.balanced[0], "--", "sleep", "600")
	defer holder.kill()
	eventually(t, "the lock is held", func() bool { return must(client.Get(ctx, "/held/", clientv3.WithPrefix())).Count == 1 })

	m.found(m.snapshot())
	m.follow()
	voters := m.tidewater.Nodes()
	replica := must(m.tidewater.NewReplica(voters))
	require.NoError(t, replica.Start())
	nodes := []*cluster.Node{voters[0], replica, m.tidewater.StartEdgeT(t, voters)}
	live := cluster.DialT(t, nodes[2].ClientURL).Watch(ctx, "/lasting/2", clientv3.WithCreatedNotify())
	<-live
	churn(ctx, client, 2)
	require.Len(t, (<-live).Events, 1)

	// Each of these deletions is one revision, with more events than a request can hold.
	lease := must(client.Grant(ctx, 600)).ID
	for batch := range 24 {
		var puts []clientv3.Op
		for number := range 120 {
			key := fmt.Sprintf("/vast/%02d/%03d/%s", batch, number, strings.Repeat("k", 3000))
			puts = append(puts, clientv3.OpPut(key, "", clientv3.WithLease(lease*clientv3.LeaseID(number%2))))
		}
		must(client.Txn(ctx).Then(puts...).Commit())
	}
	must(client.Revoke(ctx, lease))
	must(client.Txn(ctx).Then(
		clientv3.OpDelete("/vast/0", clientv3.WithPrefix()), clientv3.OpDelete("/vast/11", clientv3.WithRange("/vast/23")),
		clientv3.OpPut("/largest", strings.Repeat("v", 1536<<10-1000)),
	).Commit())
	for _, node := range nodes {
		m.awaitCopy(client, cluster.DialT(t, node.ClientURL))
	}
	last := must(client.Get(ctx, "any")).Header.Revision
	history := readPast(t, client, 1, last)
	for _, node := range nodes {
		require.True(t, slices.Equal(history.Events, readPast(t, cluster.DialT(t, node.ClientURL), 1, last).Events), "the history of %s", node)
	}

	must(client.Grant(ctx, 77))
	rules := readRules(ctx, client)
	m.cutOver()
	require.Equal(t, rules, readRules(ctx, cluster.DialT(t, voters[0].ClientURL)))
	require.Equal(t, last+1, must(cluster.DialT(t, nodes[2].ClientURL).Put(ctx, "/own", "on Tidewater")).Header.Revision)
	resumed := m.tidewater.spawn(append([]string{"watch", "--prefix", "--position-file", position}, behindBalancer...)...)
	for _, watch := range []*background{running, resumed} {
		eventually(t, "the watch goes on", func() bool { return strings.Contains(watch.output(), "on Tidewater") })
		require.Equal(t, 1, strings.Count(watch.output(), "on etcd"))
	}
	must(client.Put(ctx, "/abandoned", "", clientv3.WithLease(must(client.Grant(ctx, ttlSeconds+1)).ID)))
	eventually(t, "the lease that nobody renews ends", func() bool { return must(client.Get(ctx, "/abandoned")).Count == 0 })
	require.Empty(t, holder.ended, "the lock's holder gave up")
	require.EqualValues(t, 1, must(client.Get(ctx, "/held/", clientv3.WithPrefix())).Count)
}
