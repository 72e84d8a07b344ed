package module

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

var peers = tidewater.Prefix("/peers/")

func startAttached(t *testing.T, flags ...string) (*site, *proxy) {
	skipOnEtcd(t, "etcd has no Attach")
	s := start(t, 1, flags...)
	p := s.proxy(forward)
	p.hasAttach.Store(true)
	return s, p
}

func (p *proxy) meddleWithAttach(meddle func(client grpc.ServerStream, forward func() *emptypb.Empty) error) {
	p.onAttach.Store(&meddle)
}

func (s *site) untilRenewed(session *tidewater.Session) {
	before := session.ValidUntil()
	s.until("it has been renewed", func() bool { return session.ValidUntil().Sub(before) > session.TTL()/8 })
}

func TestOneStreamCarriesAnInstance(t *testing.T) {
	s, p := startAttached(t)
	ahead := s.join(s.admin, member("a", longTTL))
	settings := through(p)
	settings.StaleAfter = time.Second
	instance := s.join(s.client(settings), member("b", rollTTL))
	require.Equal(t, "/peers/a=a /peers/b=b", text(instance.View(peers).Snapshot()))
	require.Equal(t, tidewater.Listed, instance.Registration())
	grants, _ := s.lead(instance.Candidacy("/leader"))
	s.untilRenewed(must(instance.Session(s.ctx)))
	s.untilShown(instance.View(peers), "/peers/a=a /peers/b=b")
	require.Empty(t, grants)

	require.NoError(t, ahead.Leave(s.ctx, nil))
	grant := receive(s, grants)
	require.Equal(t, s.list("/leader/").Kvs[0].CreateRevision, grant.Token())
	s.untilShown(instance.View(peers), "/peers/b=b")
	for _, kind := range []string{"LeaseGrant", "LeaseKeepAlive", "Write", "Range", "Watch"} {
		require.Zero(t, p.count(kind), kind)
	}

	s.delete("/")
	receive(s, grant.Context().Done())
	require.Greater(t, receive(s, grants).Token(), grant.Token())
	s.untilCount("/peers/", 1)
}

func TestAJoinWhoseAnswerIsLostLeavesNothingBehind(t *testing.T) {
	for _, keepsAttach := range []bool{true, false} {
		t.Run(fmt.Sprint("the next node has Attach: ", keepsAttach), func(t *testing.T) {
			s, p := startAttached(t)
			p.meddleWithAttach(func(_ grpc.ServerStream, forward func() *emptypb.Empty) error {
				forward()
				p.hasAttach.Store(keepsAttach)
				return errLost
			})
			instance := s.join(s.client(through(p)), member("a", longTTL))

			grants, _ := s.lead(instance.Candidacy("/leader"))
			kvs := s.list("/").Kvs
			require.Len(t, kvs, 2)
			for _, kv := range kvs {
				require.EqualValues(t, must(instance.Session(s.ctx)).Lease(), kv.Lease)
			}
			require.Equal(t, kvs[0].CreateRevision, receive(s, grants).Token())
			if keepsAttach {
				require.Len(t, must(pb.NewLeaseClient(s.admin.Conn()).LeaseLeases(s.ctx, &pb.LeaseLeasesRequest{})).Leases, 1)
			}
		})
	}
}

func TestAJoinThatArrivesLateDoesNotKeepTheKeys(t *testing.T) {
	for _, keepsAttach := range []bool{true, false} {
		t.Run(fmt.Sprint("the next node has Attach: ", keepsAttach), func(t *testing.T) {
			s, p := startAttached(t)
			late := make(chan func() *emptypb.Empty, 1)
			p.meddleWithAttach(func(_ grpc.ServerStream, forward func() *emptypb.Empty) error {
				p.hasAttach.Store(keepsAttach)
				late <- forward
				return errLost
			})
			instance := s.join(s.client(through(p)), member("a", longTTL))

			require.Equal(t, keepsAttach, receive(s, late)() == nil, "whether it is barred")
			lease := must(instance.Session(s.ctx)).Lease()
			s.until("it has its key again", func() bool { return s.list("/peers/a").Kvs[0].Lease == int64(lease) })
			s.until("it is listed", func() bool { return instance.Registration() == tidewater.Listed })
		})
	}
}

// Nobody works under such a candidacy, so an election that it won would have no leader for a TTL.
func TestAJoinThatArrivesLateDoesNotStand(t *testing.T) {
	for _, keepsAttach := range []bool{true, false} {
		t.Run(fmt.Sprint("the next node has Attach: ", keepsAttach), func(t *testing.T) {
			s, p := startAttached(t)
			late := make(chan func() *emptypb.Empty, 1)
			p.meddleWithAttach(func(_ grpc.ServerStream, forward func() *emptypb.Empty) error {
				p.hasAttach.Store(keepsAttach)
				late <- forward
				return errLost
			})
			instance := s.join(s.client(through(p)), tidewater.Plan{TTL: longTTL, Elections: map[string]string{"/leader": "a"}})
			p.hangUp()

			receive(s, late)()
			s.untilCount("/leader/", 1)
			require.EqualValues(t, must(instance.Session(s.ctx)).Lease(), s.list("/leader/").Kvs[0].Lease)
		})
	}
}

func TestAJoinThatIsRepeatedAfterLeadHasReturnedDoesNotStand(t *testing.T) {
	for _, isLate := range []bool{true, false} {
		t.Run(fmt.Sprint("the first attempt arrives late: ", isLate), func(t *testing.T) {
			s, p := startAttached(t)
			plan := member("a", longTTL)
			plan.Follow, plan.Standby, plan.Elections["/other"] = nil, true, "a"
			instance := s.join(s.client(through(p)), plan)
			first := make(chan func() *emptypb.Empty, 1)
			p.meddleWithAttach(func(_ grpc.ServerStream, forward func() *emptypb.Empty) error {
				if !isLate {
					forward()
				}
				ended, cancel := context.WithCancel(s.ctx)
				cancel()
				_ = instance.Candidacy("/leader").Lead(ended, nil)
				first <- forward
				return errLost
			})
			require.NoError(t, instance.Register(s.ctx))

			require.Nil(t, receive(s, first)(), "it is barred")
			kept := s.list("/")
			require.Len(t, kept.Kvs, 2)
			require.Zero(t, s.list("/leader/").Count)
			require.Equal(t, kept.Header.Revision, s.list("/peers/a").Kvs[0].ModRevision, "nothing was withdrawn after the join")
			require.Len(t, must(pb.NewLeaseClient(s.admin.Conn()).LeaseLeases(s.ctx, &pb.LeaseLeasesRequest{})).Leases, 1)
			for _, name := range []string{"/other", "/leader"} {
				grants, _ := s.lead(instance.Candidacy(name))
				require.Equal(t, receive(s, grants).Token(), s.list(name + "/").Kvs[0].CreateRevision)
			}
		})
	}
}

func TestAJoinThatIsAnsweredAfterItsCallerHasGoneIsRevoked(t *testing.T) {
	s, p := startAttached(t)
	ctx, giveUp := context.WithCancel(s.ctx)
	hasReturned := make(chan struct{})
	p.meddleWithAttach(func(client grpc.ServerStream, forward func() *emptypb.Empty) error {
		reply := forward()
		giveUp()
		<-hasReturned
		return client.SendMsg(reply)
	})
	_, err := s.client(through(p)).Join(ctx, member("a", longTTL))
	require.ErrorIs(t, err, tidewater.ErrUnavailable)
	require.EqualValues(t, 2, s.list("/").Count)

	close(hasReturned)
	s.untilCount("/", 0)
}

// As in a rolling upgrade, and a rollback.
func TestAnInstanceChangesPathsAsItsNodesDo(t *testing.T) {
	s, p := startAttached(t)
	p.hasAttach.Store(false)
	instance := s.join(s.client(through(p)), member("a", rollTTL))
	session := must(instance.Session(s.ctx))
	grants, _ := s.lead(instance.Candidacy("/leader"))
	token := receive(s, grants).Token()
	for i, hasAttach := range []bool{true, false, true} {
		p.hasAttach.Store(hasAttach)
		// Only a view on Attach can hear of the change.
		p.dropWatchEvents.Store(hasAttach)
		p.hangUp()
		s.put("/peers/b", fmt.Sprint(i))
		s.untilShown(instance.View(peers), fmt.Sprint("/peers/a=a /peers/b=", i))
		s.untilRenewed(session)
		s.put("/peers/b", "again")
		s.untilShown(instance.View(peers), "/peers/a=a /peers/b=again")
	}
	require.Equal(t, token, s.list("/leader/").Kvs[0].CreateRevision)
}

func TestAViewThatOutgrowsTheStreamCarriesOn(t *testing.T) {
	s, p := startAttached(t)
	instance := s.join(s.client(through(p)), member("a", rollTTL))
	for i := range 3 {
		s.put(fmt.Sprint("/peers/large", i), strings.Repeat("v", 500_000))
	}
	for _, view := range []*tidewater.View{instance.View(peers), s.follow(s.admin, peers)} {
		s.until("the view has every key", func() bool { return len(view.Snapshot().KVs) == 4 })
		s.delete("/peers/large0")
		s.until("the view follows", func() bool { return len(view.Snapshot().KVs) == 3 })
		s.put("/peers/large0", strings.Repeat("v", 500_000))
	}
	s.untilRenewed(must(instance.Session(s.ctx)))
	require.NotZero(t, p.count("Watch"))
	require.Zero(t, p.count("LeaseKeepAlive"))
}

func TestAViewEndsWithItsRightAndReturnsWithIt(t *testing.T) {
	s, _ := startAttached(t, "--bcrypt-cost=4")
	s.requireLogins()
	auth, secret := pb.NewAuthClient(s.admin.Conn()), tidewater.Key("secret")
	allow := func() {
		must(auth.RoleGrantPermission(s.ctx, &pb.AuthRoleGrantPermissionRequest{Name: "app", Perm: &authpb.Permission{Key: []byte(secret.Key)}}))
	}
	allow()
	s.put(secret.Key, "1")
	plan := member("a", rollTTL)
	plan.Follow = []tidewater.Range{secret}
	instance := s.join(s.client(tidewater.Config{Username: "app", Password: "old", StaleAfter: time.Second}), plan)

	must(auth.RoleRevokePermission(s.ctx, &pb.AuthRoleRevokePermissionRequest{Role: "app", Key: []byte(secret.Key)}))
	s.put(secret.Key, "2")
	s.until("the view is stale", func() bool { return instance.View(secret).Snapshot().Stale })
	s.untilRenewed(must(instance.Session(s.ctx)))
	require.Equal(t, "secret=1", text(instance.View(secret).Snapshot()))
	allow()
	s.untilShown(instance.View(secret), "secret=2")
}

func TestViewsThatHaveEndedAreDroppedWithoutASession(t *testing.T) {
	s, p := startAttached(t)
	instance := s.join(s.client(through(p)), tidewater.Plan{Follow: []tidewater.Range{peers}})
	require.NoError(t, instance.Leave(s.ctx, nil))
	s.until("it has told the node", func() bool { return p.count("Attach") >= 2 })
}

// narrowLink leads to the first node, and brings its replies at 60 kB a second.
func (s *site) narrowLink() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.Cleanup(func() { listener.Close() })
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10) })
	}}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := must(dialer.Dial("tcp", cluster.Address(s.Endpoints()[0])))
			go func() {
				defer far.Close()
				_, _ = io.Copy(far, near)
			}()
			go func() {
				defer near.Close()
				for chunk, err := make([]byte, 6000), error(nil); err == nil; {
					n, _ := far.Read(chunk)
					time.Sleep(time.Duration(n) * time.Second / 60_000)
					if _, err = near.Write(chunk[:n]); n == 0 {
						return
					}
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// On one stream, the renewals' answers would wait for the whole list, or the client would keep moving.
func TestALongListOnANarrowLinkDoesNotHoldUpRenewals(t *testing.T) {
	skipOnEtcd(t, "etcd has no Attach")
	s := start(t, 1)
	book, log := s.newLog()
	client := s.client(tidewater.Config{Endpoints: []string{s.narrowLink()}, FixedEndpoints: true, Logger: log})
	session := must(s.join(client, member("a", 8*time.Second)).Session(s.ctx))
	long := make([]byte, 700_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(long)
	s.put("/long", string(long))
	listed := make(chan error, 1)
	go func() {
		_, err := client.Join(s.ctx, tidewater.Plan{Follow: []tidewater.Range{tidewater.Key("/long")}})
		listed <- err
	}()

	s.untilRenewed(session)
	s.untilRenewed(session)
	require.Empty(t, listed)
	require.NoError(t, receive(s, listed))
	require.NotContains(t, book.String(), "did not answer a renewal")
}

func TestManyInstancesShareAClient(t *testing.T) {
	s, _ := startAttached(t)
	const count = 40
	joined := make(chan *tidewater.Instance)
	for i := range count {
		plan := member(fmt.Sprint(i), rollTTL)
		for key := range 10 {
			plan.Follow = append(plan.Follow, tidewater.Key(fmt.Sprint("/config/", key)))
		}
		go func() { joined <- must(s.admin.Join(s.ctx, plan)) }()
	}
	var instances []*tidewater.Instance
	for range count {
		instances = append(instances, receive(s, joined))
	}
	s.put("/config/9", "1")
	first := time.Now().Add(rollTTL)
	for _, instance := range instances {
		s.untilShown(instance.View(tidewater.Key("/config/9")), "/config/9=1")
		s.until("it has been renewed", func() bool { return must(instance.Session(s.ctx)).ValidUntil().After(first) })
	}
}

func TestViewsAreExactWhileNodesDieFreezeAndCompact(t *testing.T) {
	skipOnEtcd(t, "etcd has no Attach")
	s := start(t, 3)
	ranges := []tidewater.Range{tidewater.Prefix("/data/"), tidewater.Prefix("/data/1"), tidewater.Key("/data/7")}
	var instances []*tidewater.Instance
	var sessions []*tidewater.Session
	for i := range 6 {
		plan := member(fmt.Sprint(i), rollTTL)
		plan.Follow, plan.Patient = ranges, ranges[:i%2]
		instances = append(instances, s.join(s.client(tidewater.Config{}), plan))
		sessions = append(sessions, must(instances[i].Session(s.ctx)))
	}
	random := rand.New(rand.NewPCG(1, 1))
	churn := func() (revision int64) {
		for range 60 {
			key := fmt.Sprint("/data/", random.IntN(30))
			op := clientv3.OpPut(key, fmt.Sprintf(`{"port":%d,"tags":"%s"}`, random.IntN(1e5), strings.Repeat("ab", random.IntN(40))))
			if random.IntN(3) == 0 {
				op = clientv3.OpDelete(key)
			}
			revision = s.insist(op)
		}
		return revision
	}
	var compacted int64
	requireExact := func(revision int64) {
		for _, instance := range instances {
			for _, keys := range ranges {
				s.until("the view has caught up", func() bool {
					shown := instance.View(keys).Snapshot()
					if shown.Revision >= compacted {
						truth := must(s.admin.Get(s.ctx, keys.Key, clientv3.WithRange(keys.End), clientv3.WithRev(shown.Revision)))
						require.True(t, slices.EqualFunc(truth.Kvs, shown.KVs, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }), text(shown))
					}
					return shown.Revision >= revision
				})
			}
		}
	}
	for i, node := range s.Nodes() {
		fail, mend := node.Pause, node.Resume
		if i == 1 {
			fail, mend = node.Kill, func() { require.NoError(t, node.Start()) }
		}
		churn()
		fail()
		compacted = churn()
		s.until("it is compacted", func() bool {
			_, err := s.admin.Compact(s.ctx, compacted)
			return !errors.Is(err, tidewater.ErrOutcomeUnknown)
		})
		requireExact(churn())
		mend()
		require.NoError(t, s.WaitReady(s.ctx))
	}
	for _, session := range sessions {
		require.NotErrorIs(t, session.Err(), tidewater.ErrSessionLost)
	}
	require.EqualValues(t, len(instances), s.list("/leader/").Count)
}
