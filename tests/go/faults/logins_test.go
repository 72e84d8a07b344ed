package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

const password = "a password for tests"

func enableAuth(ctx context.Context, c *cluster.Cluster) error {
	admin, err := c.Client()
	if err != nil {
		return err
	}
	defer admin.Close()
	var errs []error
	note := func(_ any, err error) { errs = append(errs, err) }
	for _, name := range []string{"root", "fleet"} {
		note(admin.RoleAdd(ctx, name))
		note(admin.UserAdd(ctx, name, password))
		note(admin.UserGrantRole(ctx, name, name))
	}
	note(admin.RoleGrantPermission(ctx, "fleet", bulk, clientv3.GetPrefixRangeEnd(bulk), clientv3.PermissionType(clientv3.PermReadWrite)))
	note(admin.AuthEnable(ctx))
	return errors.Join(errs...)
}

func logIn(ctx context.Context, node *cluster.Node) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: []string{node.ClientURL}, Username: "fleet", Password: password, Context: ctx, Logger: zap.NewNop(),
	})
}

// etcd 9615, 5840: password hashing limited mass reconnection and starved the leader's heartbeats.
// Each client leaves once it is in, since one process cannot hold 40,000 connections.
func TestKnown25LoginStormCostsNoSession(t *testing.T) {
	c := cluster.StartT(t, cluster.Config{Size: 5, Direct: true, Dir: keptDir(t)})
	nodes := c.Nodes()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	require.NoError(t, enableAuth(ctx, c))

	var sessions []*concurrency.Session
	var terms []uint64
	for _, node := range nodes {
		client, err := logIn(ctx, node)
		require.NoError(t, err)
		defer client.Close()
		session, err := concurrency.NewSession(client, concurrency.WithTTL(int(sessionTTL.Seconds())))
		require.NoError(t, err)
		reply, err := client.Get(ctx, bulk)
		require.NoError(t, err)
		sessions, terms = append(sessions, session), append(terms, reply.Header.RaftTerm)
	}

	storm, cancel := context.WithTimeout(ctx, sized(trial.Patience, 30*time.Second))
	defer cancel()
	began := time.Now()
	require.NoError(t, each(sized(3000, 40_000), 500, func(i int) error {
		client, err := logIn(storm, nodes[i%len(nodes)])
		if err != nil {
			return err
		}
		defer client.Close()
		if _, err := client.Put(storm, bulkKey(i), ""); err != nil {
			return err
		}
		// The client logs in again for the stream.
		created := <-client.Watch(storm, bulkKey(i), clientv3.WithCreatedNotify())
		return errors.Join(created.Err(), storm.Err())
	}))
	t.Logf("all were in after %v", time.Since(began))

	for i, session := range sessions {
		reply, err := session.Client().KeepAliveOnce(ctx, session.Lease())
		require.NoError(t, err, "a session was lost")
		require.NoError(t, session.Ctx().Err(), "a client gave its session up")
		require.Equal(t, terms[i], reply.RaftTerm, "load alone caused an election")
	}
}
