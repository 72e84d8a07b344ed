package front

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/cluster"
)

// patientHold is how long a node keeps a patient stream's events if nothing takes them along.
const patientHold = 3 * time.Second

func patiently(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tidewater-patient", "1")
}

func (r *rig) watchPatiently(client *clientv3.Client, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	watch := client.Watch(patiently(r.ctx), key, append(options, clientv3.WithCreatedNotify())...)
	require.True(r.t, (<-watch).Created)
	return watch
}

// speak returns a time from which the node has no reason to write to the client for a whole hold.
// Any write takes events along, and a client that is silent for longer is pinged.
func (r *rig) speak(client *clientv3.Client) time.Time {
	began := time.Now()
	r.count(client, "anything")
	return began
}

func TestPatientEventsLeaveWithARenewalsAnswerOrAfterTheHold(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client, writer := r.client(r.first), r.client(r.first)
	lease := r.grant(writer)
	renewals, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(r.ctx)
	r.must(err)
	watch := r.watchPatiently(client, "list/", clientv3.WithPrefix())

	began := r.speak(client)
	r.put(writer, "list/0", "")
	require.Len(t, (<-watch).Events, 1)
	require.GreaterOrEqual(t, time.Since(began), patientHold)
	lagging, err := r.first.Metric("tidewater_lagging_watches")
	r.must(err)
	require.Zero(t, lagging, "a stream that asked to wait counts as behind")

	began = r.speak(client)
	for n := range 5 {
		r.put(writer, fmt.Sprint("list/", n), "")
	}
	// An answer can overtake the shard's look at the latest changes, which then take the next.
	for seen := 0; seen < 5; {
		r.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}))
		select {
		case reply := <-watch:
			seen += len(reply.Events)
		case <-time.After(poll):
		}
	}
	require.Less(t, time.Since(began), patientHold)
}

func TestReleasesAndTheGlobalKeyDoNotWaitOnAPatientStream(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	writer := r.client(r.first)
	r.put(writer, "lock", "")
	var clients []*clientv3.Client
	// Audiences are counted on each shard, so each connection brings its own.
	watch := func(key string, audience, others int) clientv3.WatchChan {
		client := r.client(r.first)
		clients = append(clients, client)
		for range audience - 1 {
			client.Watch(patiently(r.ctx), key)
		}
		for range others {
			client.Watch(patiently(r.ctx), "quiet")
		}
		return r.watchPatiently(client, key)
	}
	global, config, lock := watch("global", 20, 0), watch("config", 3, 5), watch("lock", 3, 5)
	began := time.Now()
	for _, client := range clients {
		r.speak(client)
	}
	r.put(writer, "config", "")
	r.put(writer, "global", "on")
	r.put(writer, "global", "off")
	_, err := writer.Delete(r.ctx, "lock")
	r.must(err)
	for seen := 0; seen < 2; {
		seen += len((<-global).Events)
	}
	require.Len(t, (<-lock).Events, 1)
	require.Less(t, time.Since(began), patientHold)
	require.Len(t, (<-config).Events, 1)
	require.GreaterOrEqual(t, time.Since(began), patientHold)
}

func TestHeldEventsSurviveTheirNodeAndACompaction(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	writer, client := r.client(leader), r.client(followers[0])
	watch := r.watchPatiently(client, "list/", clientv3.WithPrefix())
	var written []int64
	write := func() {
		for n := range 10 {
			written = append(written, r.put(writer, fmt.Sprint("list/", n), ""))
		}
	}
	var seen []int64
	read := func() {
		for len(seen) < len(written) {
			reply := <-watch
			r.must(reply.Err())
			for _, event := range reply.Events {
				seen = append(seen, event.Kv.ModRevision)
			}
		}
		require.Equal(t, written, seen)
	}
	write()
	r.await("the watcher's node to have every change", func() bool {
		return r.count(r.client(followers[0]), "list/") == 10
	})
	_, err := writer.Compact(r.ctx, written[len(written)-1])
	r.must(err)
	read()

	write()
	client.SetEndpoints(cluster.Endpoints(followers)...)
	followers[0].Kill()
	write()
	read()
}

func TestHeldEventsAreNotSentOnceTheRightIsWithdrawn(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: []string{"--bcrypt-cost=4"}})
	r.enableAuth()
	logIn := func(user string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: r.Endpoints(), Username: user, Password: "secret", Logger: zap.NewNop(),
		})
		r.must(err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	root := logIn("root")
	must := func(_ any, err error) { r.must(err) }
	must(root.UserAdd(r.ctx, "reader", "secret"))
	must(root.RoleAdd(r.ctx, "lists"))
	must(root.RoleGrantPermission(r.ctx, "lists", "list/", "list0", clientv3.PermissionType(clientv3.PermRead)))
	must(root.UserGrantRole(r.ctx, "reader", "lists"))
	watch := r.watchPatiently(logIn("reader"), "list/", clientv3.WithPrefix())

	r.put(root, "list/before", "")
	must(root.UserRevokeRole(r.ctx, "reader", "lists"))
	r.put(root, "list/after", "")
	for reply := range watch {
		for _, event := range reply.Events {
			require.Equal(t, "list/before", string(event.Kv.Key))
		}
	}
	r.must(r.ctx.Err())
}

func TestAReleaseDoesNotWaitBehindAHeldProgressNotice(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, Flags: []string{"--auto-compaction-mode=revision", "--auto-compaction-retention=20"}})
	client, writer := r.client(r.first), r.client(r.first)
	r.put(writer, "lock", "")
	resuming := metadata.AppendToOutgoingContext(patiently(r.ctx), "tidewater-client", "moves,resumes")
	watch := client.Watch(resuming, "lock", clientv3.WithCreatedNotify())
	require.True(t, (<-watch).Created)
	began := r.speak(client)
	for range 15 {
		r.put(writer, "other", "")
	}
	// The node looks for quiet watches once a second, and nothing shows that it holds a notice.
	time.Sleep(1200 * time.Millisecond)
	_, err := writer.Delete(r.ctx, "lock")
	r.must(err)
	for reply := range watch {
		if r.must(reply.Err()); len(reply.Events) > 0 {
			break
		}
	}
	require.Less(t, time.Since(began), patientHold)
}
