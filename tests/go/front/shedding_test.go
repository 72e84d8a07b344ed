package front

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater/tests/internal/cluster"
)

const (
	refusedText = "there is no connection available"
	slowText    = "this node or its network is slow"
	hintTrailer = "grpc-retry-pushback-ms"
)

// rawWatch returns a stream whose one watch has been created.
func (r *rig) rawWatch(ctx context.Context, conn *grpc.ClientConn) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	r.must(err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("watched")}}
	r.must(stream.Send(&pb.WatchRequest{RequestUnion: create}))
	_, err = stream.Recv()
	r.must(err)
	return stream
}

func TestCutOffNodeSendsClientsAwayAndDeniesNoProposedWrite(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	_, followers := r.roles()
	node := followers[0]
	conn := r.connect(node)
	kv, leases := pb.NewKVClient(conn), pb.NewLeaseClient(conn)
	lease, err := leases.LeaseGrant(r.ctx, &pb.LeaseGrantRequest{TTL: 60})
	r.must(err)
	watch := r.rawWatch(r.ctx, conn)
	needsLeader := r.rawWatch(clientv3.WithRequireLeader(r.ctx), conn)
	renewals, err := leases.LeaseKeepAlive(r.ctx)
	r.must(err)
	r.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}))
	_, err = renewals.Recv()
	r.must(err)

	r.Isolate(node)
	r.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}))
	_, err = kv.Put(r.ctx, &pb.PutRequest{Key: []byte("proposed")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	// A node that waited until it was no longer current would end both streams with another text.
	_, err = renewals.Recv()
	require.ErrorContains(t, err, slowText)
	_, err = watch.Recv()
	require.ErrorContains(t, err, slowText)
	_, err = kv.Put(r.ctx, &pb.PutRequest{Key: []byte("refused")})
	require.ErrorContains(t, err, refusedText)

	var trailer metadata.MD
	_, err = pb.NewLeaseClient(r.connect(node)).LeaseGrant(clientv3.WithRequireLeader(r.ctx), &pb.LeaseGrantRequest{TTL: 60}, grpc.Trailer(&trailer))
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	require.Equal(t, []string{"0"}, trailer.Get(hintTrailer), "nothing tells this from an election")
	// Go's client would not survive reopening this one, so it lasts until the node stops serving.
	_, err = needsLeader.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)

	r.Heal()
	r.must(node.WaitReady(r.ctx))
	client := r.client(node)
	r.put(client, "healed", "")
	require.Zero(t, r.count(client, "refused"))
}

// etcd's Go client repeats a Get that fails with Unavailable, but a GetStream only if its stream is refused.
func TestStreamedReadLeavesANodeThatIsCutOff(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	_, followers := r.roles()
	client := r.client(r.Nodes()...)
	members := map[uint64]bool{}
	r.await("a connection to every node", func() bool {
		reply, err := client.Get(r.ctx, "key")
		r.must(err)
		members[reply.Header.MemberId] = true
		return len(members) == 3
	})
	r.Isolate(followers[0])
	r.await("the node to stop serving", func() bool { return followers[0].Ready() != nil })
	for range 9 {
		chunks, err := client.GetStream(r.ctx, "key")
		r.must(err)
		_, err = clientv3.GetStreamToGetResponse(chunks)
		r.must(err)
	}
}

// etcd's Go client logs in before it reopens a stream, and only a refusal takes that to another node.
func TestCutOffNodeRefusesALoginAndDoesNotTimeItOut(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	_, followers := r.roles()
	auth := pb.NewAuthClient(r.connect(followers[0]))
	login := &pb.AuthenticateRequest{Name: "app", Password: "password"}
	_, err := auth.Authenticate(r.ctx, login)
	require.ErrorIs(t, err, rpctypes.ErrGRPCAuthNotEnabled)

	r.Isolate(followers[0])
	// The first is in flight when the node finds out that it is cut off, and the second comes later.
	for range 2 {
		_, err = auth.Authenticate(r.ctx, login)
		require.ErrorContains(t, err, refusedText)
	}
}

// That client repeats a login until it reaches the one node that serves, and gives the stream to the next.
func TestSessionsThatLogInLeaveTheNodesThatAreCutOff(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 5, Flags: []string{"--bcrypt-cost=4"}})
	leader, followers := r.roles()
	r.enableAuth()
	const sessionTTL = 10
	var sessions []<-chan *clientv3.LeaseKeepAliveResponse
	var watches []clientv3.WatchChan
	logIn := func(known ...*cluster.Node) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: cluster.Endpoints(known), Username: "root", Password: "secret", Logger: zap.NewNop(),
		})
		r.must(err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	for i := range 16 {
		client := logIn(append([]*cluster.Node{leader}, followers[:1+i%2]...)...)
		watch := client.Watch(r.ctx, "watched", clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)
		lease, err := client.Grant(r.ctx, sessionTTL)
		r.must(err)
		session, err := client.KeepAlive(r.ctx, lease.ID)
		r.must(err)
		require.NotNil(t, <-session) // The client gives its first renewal only 5 s.
		sessions, watches = append(sessions, session), append(watches, watch)
	}

	r.Partition(followers[:2], cluster.Except(r.Nodes(), followers[:2]...))
	revision := r.put(logIn(leader), "watched", "")
	for _, session := range sessions {
		for isLater := false; !isLater; {
			renewal := <-session
			require.NotNil(t, renewal, "a client gave its session up")
			isLater = renewal.Revision >= revision
		}
	}
	for _, watch := range watches {
		require.Len(t, (<-watch).Events, 1)
	}
}

func TestElectionEndsNoStreamAndRefusesNoCall(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	conn := r.connect(followers[0])
	watch := r.rawWatch(r.ctx, conn)
	r.Isolate(leader)
	_, err := pb.NewKVClient(conn).Put(r.ctx, &pb.PutRequest{Key: []byte("watched")})
	r.must(err)
	reply, err := watch.Recv()
	r.must(err)
	require.Len(t, reply.Events, 1)
}

func TestLateNodeSendsAwayItsStartsButServesThoseWithNoOtherNode(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	_, followers := r.roles()
	node := followers[0]
	conn := r.connect(node)
	watch := r.rawWatch(r.ctx, conn)
	r.SetLinks([]*cluster.Node{node}, cluster.Except(r.Nodes(), node), cluster.Link{Delay: 1500 * time.Millisecond})
	put := func() error {
		_, err := pb.NewKVClient(conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")})
		return err
	}
	require.ErrorIs(t, put(), rpctypes.ErrGRPCTimeout)
	require.ErrorContains(t, put(), refusedText)
	_, err := watch.Recv()
	require.ErrorContains(t, err, slowText)
	r.await("a client that stays to be served", func() bool { return put() == nil })

	const newcomers = 8
	outcomes := make(chan error, newcomers)
	for i := range newcomers {
		client := r.client(node)
		go func() {
			ctx, cancel := context.WithTimeout(r.ctx, patience)
			defer cancel()
			_, err := client.Put(ctx, fmt.Sprint("new/", i), "")
			outcomes <- err
		}()
	}
	for range newcomers {
		r.must(<-outcomes)
	}
}

// A library reads its keys again on each new connection, and stops their holders if that takes long.
func TestSlowNodeAdmitsTheSessionsThatItSentAwayAndThatComeBack(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	node, client := followers[0], r.client(leader)
	r.SetLinks([]*cluster.Node{node}, cluster.Except(r.Nodes(), node), cluster.Link{Delay: 400 * time.Millisecond})
	// It returns how the stream ended, which is not at all on a node that does not yet know that it is slow.
	renew := func(conn *grpc.ClientConn, lease int64) error {
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err == nil {
			err = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease})
		}
		for answers := 0; err == nil; answers++ {
			if _, err = stream.Recv(); err != nil && answers == 0 {
				return errors.New("the renewal was not answered")
			}
		}
		return err
	}
	isSentAway := func(conn *grpc.ClientConn, lease int64) bool {
		return strings.Contains(renew(conn, lease).Error(), slowText)
	}
	probe, lease := r.connect(node), r.grant(client)
	r.await("the node to send sessions away", func() bool { return isSentAway(probe, lease) })

	const sessions = 40
	outcomes := make(chan error, sessions)
	for range sessions {
		first, second, lease := r.connect(node), r.connect(node), r.grant(client)
		go func() {
			for r.ctx.Err() == nil && !isSentAway(first, lease) {
			}
			_ = renew(second, lease)
			_, err := pb.NewKVClient(second).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")})
			outcomes <- err
		}()
	}
	for range sessions {
		r.must(<-outcomes)
	}
}
