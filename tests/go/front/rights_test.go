package front

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/cluster"
)

// secured is a cluster with authentication on, and a user "app" with a role of that name.
type secured struct {
	*rig
	auth      pb.AuthClient
	root, app context.Context
}

func newSecured(t *testing.T, size int, flags ...string) *secured {
	r := newRig(t, cluster.Config{Size: size, Flags: append(flags, "--bcrypt-cost=4")})
	r.first, _ = r.roles()
	r.post(r.first, "auth/user/add", `{"name":"app","password":"secret"}`)
	r.post(r.first, "auth/role/add", `{"name":"app"}`)
	r.post(r.first, "auth/user/grant", `{"user":"app","role":"app"}`)
	r.post(r.first, "auth/role/grant", fmt.Sprintf(`{"name":"app","perm":{"permType":2,"key":%q,"range_end":%q}}`, encoded("line"), encoded("linf")))
	r.enableAuth()
	s := &secured{rig: r, auth: pb.NewAuthClient(r.connect(r.first))}
	s.root, s.app = s.as("root"), s.as("app")
	return s
}

func (s *secured) as(user string) context.Context {
	reply, err := s.auth.Authenticate(s.ctx, &pb.AuthenticateRequest{Name: user, Password: "secret"})
	s.must(err)
	return metadata.AppendToOutgoingContext(s.ctx, "token", reply.Token)
}

func (s *secured) setRole(held bool) {
	var err error
	if held {
		_, err = s.auth.UserGrantRole(s.root, &pb.AuthUserGrantRoleRequest{User: "app", Role: "app"})
	} else {
		_, err = s.auth.UserRevokeRole(s.root, &pb.AuthUserRevokeRoleRequest{Name: "app", Role: "app"})
	}
	s.must(err)
}

// leaseWithKey returns a lease that only those may renew who may write under "line".
func (s *secured) leaseWithKey() int64 {
	conn := s.connect(s.first)
	lease, err := pb.NewLeaseClient(conn).LeaseGrant(s.root, &pb.LeaseGrantRequest{TTL: longTTL})
	s.must(err)
	_, err = pb.NewKVClient(conn).Put(s.root, &pb.PutRequest{Key: []byte("line-key"), Lease: lease.ID})
	s.must(err)
	return lease.ID
}

func renewOn(stream pb.Lease_LeaseKeepAliveClient, lease int64) error {
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv gives the cause of a failure.
	_, err := stream.Recv()
	return err
}

func watchOn(stream pb.Watch_WatchClient) error {
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("line-key")}}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: create}) // Recv gives the cause of a failure.
	reply, err := stream.Recv()
	if err == nil && reply.Canceled {
		return errors.New(reply.CancelReason)
	}
	return err
}

func (s *secured) streams(conn *grpc.ClientConn) (pb.Lease_LeaseKeepAliveClient, pb.Watch_WatchClient) {
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(s.app)
	s.must(err)
	watches, err := pb.NewWatchClient(conn).Watch(s.app)
	s.must(err)
	return renewals, watches
}

// afterUnseenChange returns the outcomes of calls to a node that has yet to hear of the change.
func (s *secured) afterUnseenChange(holdsRole bool) (outcomes []error) {
	if holdsRole {
		s.setRole(false)
	}
	lease, node := s.leaseWithKey(), cluster.Except(s.Nodes(), s.first)[0]
	conn := s.connect(node)
	s.await("the node to know all so far", func() bool {
		_, err := pb.NewKVClient(conn).Range(s.root, &pb.RangeRequest{Key: []byte("any")})
		return err == nil
	})
	renewals, watches := s.streams(conn)
	calls := []func() error{
		func() error { return renewOn(renewals, lease) },
		func() error { return watchOn(watches) },
		func() error {
			_, err := pb.NewKVClient(conn).Range(s.app, &pb.RangeRequest{Key: []byte("line-key"), Serializable: true})
			return err
		},
		func() error {
			_, err := v3lockpb.NewLockClient(conn).Lock(s.app, &v3lockpb.LockRequest{Name: []byte("line"), Lease: lease})
			return err
		},
	}
	s.SetLinks(cluster.Except(s.Nodes(), node), []*cluster.Node{node}, cluster.Link{Cut: true})
	s.setRole(holdsRole)
	done := make(chan error)
	for _, call := range calls {
		go func() { done <- call() }()
	}
	time.Sleep(300 * time.Millisecond) // Time in which to answer wrongly.
	s.Heal()
	for range calls {
		outcomes = append(outcomes, <-done)
	}
	return outcomes
}

func TestLaggingNodeHonoursNoWithdrawnRight(t *testing.T) {
	for _, outcome := range newSecured(t, 3).afterUnseenChange(false) {
		require.Error(t, outcome)
	}
}

func TestLaggingNodeDeniesNoGrantedRight(t *testing.T) {
	for _, outcome := range newSecured(t, 3).afterUnseenChange(true) {
		require.NotContains(t, fmt.Sprint(outcome), "permission denied")
	}
}

// etcd's Go client asks for a watch only when the last has been created.
func TestBurstOfWatchesSharesItsRoundTrips(t *testing.T) {
	const watches, delay = 100, 100 * time.Millisecond
	s := newSecured(t, 3)
	_, stream := s.streams(s.connect(s.first))
	s.Delay(delay, cluster.Except(s.Nodes(), s.first)...)
	began := time.Now()
	for range watches {
		s.must(watchOn(stream))
	}
	require.Less(t, time.Since(began), watches*delay/2)
}

func TestWatchInABurstGetsNoEventOnAWithdrawnRight(t *testing.T) {
	s := newSecured(t, 3)
	s.leaseWithKey()
	node := cluster.Except(s.Nodes(), s.first)[0]
	_, stream := s.streams(s.connect(node))
	s.must(watchOn(stream))
	s.SetLinks(cluster.Except(s.Nodes(), node), []*cluster.Node{node}, cluster.Link{Cut: true})
	s.setRole(false)
	past := &pb.WatchCreateRequest{Key: []byte("line-key"), StartRevision: 1}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: past}}))
	time.Sleep(300 * time.Millisecond) // Time in which to answer wrongly.
	s.Heal()
	for {
		reply, err := stream.Recv()
		if err != nil {
			require.ErrorContains(t, err, "Unavailable")
			return
		}
		require.Empty(t, reply.Events)
	}
}

func TestCutOffNodeAnswersNoReadAndSaysSo(t *testing.T) {
	s := newSecured(t, 3)
	conn := s.connect(s.first)
	s.Isolate(s.first)
	s.await("the node to say so", func() bool {
		reply, err := pb.NewMaintenanceClient(conn).Status(s.root, &pb.StatusRequest{})
		return err == nil && containsText(reply.Errors, "answers no reads while authentication is on")
	})
	_, err := pb.NewKVClient(conn).Range(s.app, &pb.RangeRequest{Key: []byte("line"), Serializable: true})
	require.Error(t, err)
}

func containsText(lines []string, text string) bool {
	return strings.Contains(strings.Join(lines, "\n"), text)
}

func TestEndedTokenOpensNoWatchAndRenewsNoLease(t *testing.T) {
	s := newSecured(t, 1, "--auth-token=jwt,ttl=4s")
	conn := s.connect(s.first)
	renewals, watches := s.streams(conn)
	s.await("the token to end", func() bool {
		_, err := pb.NewKVClient(conn).Range(s.app, &pb.RangeRequest{Key: []byte("line")})
		return err != nil
	})
	require.ErrorContains(t, renewOn(renewals, 1), "invalid auth token")
	require.ErrorContains(t, watchOn(watches), "invalid auth token")
}

func TestRenewalsKeepTheirTokenAlive(t *testing.T) {
	s := newSecured(t, 1, "--auth-token-ttl=10")
	conn := s.connect(s.first)
	renewals, _ := s.streams(conn)
	// A token that nobody uses has ended by then.
	for end := time.Now().Add(14 * time.Second); time.Now().Before(end); time.Sleep(10 * poll) {
		s.must(renewOn(renewals, 1))
	}
	_, err := pb.NewKVClient(conn).Range(s.app, &pb.RangeRequest{Key: []byte("line")})
	s.must(err)
}

func TestWaiterThatMayNoLongerWriteGetsNoLock(t *testing.T) {
	s := newSecured(t, 1)
	conn := s.connect(s.first)
	locks := v3lockpb.NewLockClient(conn)
	held, err := locks.Lock(s.root, &v3lockpb.LockRequest{Name: []byte("line"), Lease: s.leaseWithKey()})
	s.must(err)
	outcome := s.lockAs(s.app, s.first, 0)
	s.await("the waiter", func() bool {
		reply, err := pb.NewKVClient(conn).Range(s.root, &pb.RangeRequest{Key: []byte("line/"), RangeEnd: []byte("line0")})
		return err == nil && reply.Count == 2
	})
	read := &authpb.Permission{Key: []byte("line"), RangeEnd: []byte("linf")}
	_, err = s.auth.RoleGrantPermission(s.root, &pb.AuthRoleGrantPermissionRequest{Name: "app", Perm: read})
	s.must(err)
	_, err = locks.Unlock(s.root, &v3lockpb.UnlockRequest{Key: held.Key})
	s.must(err)
	require.ErrorContains(t, <-outcome, "permission denied")
}

func TestBackupEndsWhenItsCallerLosesTheRight(t *testing.T) {
	s := newSecured(t, 1)
	conn := s.connect(s.first, smallWindow)
	for i := range 8 {
		_, err := pb.NewKVClient(conn).Put(s.root, &pb.PutRequest{Key: []byte{byte(i + 1)}, Value: noise(1 << 20)})
		s.must(err)
	}
	backup, err := pb.NewMaintenanceClient(conn).Snapshot(s.root, &pb.SnapshotRequest{})
	s.must(err)
	_, err = backup.Recv()
	s.must(err)
	_, err = s.auth.UserChangePassword(s.root, &pb.AuthUserChangePasswordRequest{Name: "root", Password: "changed"})
	s.must(err)
	for err == nil {
		_, err = backup.Recv()
	}
	require.ErrorContains(t, err, "invalid auth token")
}

func noise(size int) []byte {
	random := make([]byte, size)
	rand.Read(random)
	return random
}

func TestUserWithoutAPasswordIsNotToldThatItWasChanged(t *testing.T) {
	s := newSecured(t, 1)
	_, err := s.auth.UserAdd(s.root, &pb.AuthUserAddRequest{Name: "cert", Options: &authpb.UserAddOptions{NoPassword: true}})
	s.must(err)
	_, err = s.auth.UserChangePassword(s.root, &pb.AuthUserChangePasswordRequest{Name: "cert", Password: "secret"})
	require.ErrorContains(t, err, "cannot be given one")
}

func TestGoClientOpensWatchesAfterItsStreamsTokenHasEnded(t *testing.T) {
	s := newSecured(t, 1, "--auth-token=jwt,ttl=8s")
	client, err := clientv3.New(clientv3.Config{Endpoints: s.Endpoints(), Username: "app", Password: "secret", Logger: zap.NewNop()})
	s.must(err)
	defer client.Close()
	watch := func() {
		reply := <-client.Watch(s.ctx, "line", clientv3.WithCreatedNotify())
		s.must(reply.Err())
		require.True(t, reply.Created)
	}
	watch()
	later, kv := s.as("app"), pb.NewKVClient(s.connect(s.first))
	s.await("a later token to end", func() bool {
		_, err := kv.Range(later, &pb.RangeRequest{Key: []byte("line")})
		return err != nil
	})
	watch()
}
