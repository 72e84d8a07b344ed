package module

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tidewater"
	"tidewater/tests/internal/cluster"
	"tidewater/tidewatertest"
)

// rollTTL is short enough to wait for a roll call, and long enough to outlast a busy machine.
const rollTTL = 15 * time.Second

// The node writes two notices before it hears of a second view, which has a change to catch up on.
// The later notice reaches the client only after it has asked for progress once more.
func TestANoticeDoesNotSpeakForAWatchThatCameAfterIt(t *testing.T) {
	s := start(t, 1)
	listed, release := make(chan bool, 1), make(chan bool)
	p := s.proxy(func(_ *proxy, c call) error {
		err := c.forward()
		if strings.Contains(c.txn.String(), "/late") {
			select {
			case listed <- true:
			default:
			}
			<-release
		}
		return err
	})
	settings := through(p)
	settings.StaleAfter = time.Second
	client := s.client(settings)
	early, late := s.follow(client, config), make(chan *tidewater.View, 1)
	go func() { late <- s.follow(client, tidewater.Key("/late")) }()
	receive(s, listed)

	p.holdWatchReplies.Store(true)
	revision := s.put("/late", "1")
	var held []heldReply
	untilHeld := func(matches func(heldReply) bool) {
		for held = append(held, receive(s, p.held)); !matches(held[len(held)-1]); {
			held = append(held, receive(s, p.held))
		}
	}
	isNotice := func(reply heldReply) bool { return reply.WatchId == -1 && reply.Header.Revision >= revision }
	untilHeld(isNotice)
	first := len(held)
	untilHeld(isNotice)
	for _, reply := range held[:first] {
		reply.pass()
	}
	s.until("the first notice has come", func() bool { return early.Snapshot().Revision >= revision })
	close(release)
	untilHeld(func(reply heldReply) bool { return len(reply.Events) > 0 })
	untilHeld(isNotice)
	go func() {
		for _, reply := range held[first:] {
			reply.pass()
		}
		for {
			select {
			case reply := <-p.held:
				reply.pass()
			case <-s.ctx.Done():
				return
			}
		}
	}()

	view := receive(s, late)
	s.until("the view has moved on", func() bool { return view.Snapshot().Revision >= revision })
	require.Equal(t, "/late=1", text(view.Snapshot()))
}

// The node stops reading requests while the client does not read the events that they bring.
func TestThousandsOfWatchesResumeWithMuchToCatchUpOn(t *testing.T) {
	s := start(t, 1)
	var plan tidewater.Plan
	var puts []clientv3.Op
	for i := range 2000 {
		key := fmt.Sprintf("/config/%01000d", i)
		plan.Follow, puts = append(plan.Follow, tidewater.Key(key)), append(puts, clientv3.OpPut(key, strings.Repeat("v", 3000)))
	}
	path := tidewatertest.NewPath(t, s.Endpoints())
	instance := s.join(s.client(path.Config()), plan)
	path.Cut()
	require.NoError(t, s.Nodes()[0].Restart())
	for batch := range slices.Chunk(puts, 20) {
		s.insist(clientv3.OpTxn(nil, batch, nil))
	}
	path.Heal()

	for _, keys := range plan.Follow {
		s.until("the view has its key", func() bool { return len(instance.View(keys).Snapshot().KVs) == 1 })
	}
}

func TestNothingRestsOnAWatchAlone(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward)
	p.dropWatchEvents.Store(true)
	instance := s.join(s.client(through(p)), member("a", rollTTL))
	grants, _ := s.lead(instance.Candidacy("/leader"))
	deposed, ahead := receive(s, grants), must(s.session(s.admin).Lock(s.ctx, "/lock"))
	granted := make(chan error, 1)
	go func() {
		_, err := must(instance.Session(s.ctx)).Lock(s.ctx, "/lock")
		granted <- err
	}()
	s.untilCount("/lock/", 2)
	s.until("the view and the three keys are watched", func() bool { return p.count("Watch") >= 4 })

	s.delete("/leader/")
	s.delete("/peers/")
	require.NoError(t, ahead.Release(s.ctx))
	receive(s, deposed.Context().Done())
	require.NoError(t, receive(s, granted))
	s.untilCount("/peers/", 1)
}

func TestRenewalsDoNotVouchForAKeyThatCannotBeRead(t *testing.T) {
	s := start(t, 1)
	var isDeaf atomic.Bool
	p := s.proxy(func(_ *proxy, c call) error {
		if c.kind == "Txn" && isDeaf.Load() {
			<-c.ctx.Done()
		}
		return c.forward()
	})
	p.dropWatchEvents.Store(true)
	instance := s.join(s.client(through(p)), member("a", shortTTL))
	grants, _ := s.lead(instance.Candidacy("/leader"))
	grant := receive(s, grants)
	isDeaf.Store(true)
	s.delete("/")

	receive(s, grant.Context().Done())
	s.until("it no longer says that it is listed", func() bool { return instance.Registration() != tidewater.Listed })
}

// As behind nginx, the first call or stream of each kind goes to a node that has lost power, while
// health checks pass.
func TestASilentNodeBehindAProxyIsPassedOver(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if p.count(c.kind) == 1 {
			<-c.ctx.Done()
			return c.ctx.Err()
		}
		return c.forward()
	}, asNginx)
	p.silentStreams.Store(1)
	view := s.join(s.client(through(p)), member("a", longTTL)).View(tidewater.Prefix("/peers/"))
	s.untilShown(view, "/peers/a=a")

	p.silentStreams.Store(int32(p.count("Watch stream")))
	s.put("/peers/b", "b")
	s.untilShown(view, "/peers/a=a /peers/b=b")
}

var asNginx = grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	_ = stream.SetHeader(metadata.Pairs("server", "nginx"))
	return handle(server, stream)
})

func TestALateRenewalBehindAProxyIsRepeatedAndStillHeardOut(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward, asNginx)
	p.slowRenewals.Store(true)
	session := must(s.client(through(p)).NewSession(s.ctx, 30*time.Second))
	first := session.ValidUntil()
	s.until("it is renewed", func() bool { return session.ValidUntil().After(first.Add(5 * time.Second)) })
}

// deafToReads is a proxy that answers no read of a session's, and counts those that are still awaited.
func (s *site) deafToReads() (*tidewater.Client, *atomic.Int32) {
	var awaited atomic.Int32
	return s.client(through(s.proxy(func(_ *proxy, c call) error {
		switch c.kind {
		case "Put":
			return errLost
		case "Txn":
			awaited.Add(1)
			defer awaited.Add(-1)
			<-c.ctx.Done()
			return c.ctx.Err()
		}
		return c.forward()
	}, asNginx))), &awaited
}

// holdUntilReadsOverlap takes a new lock whenever the last has ended, until three reads are awaited at once.
func (s *site) holdUntilReadsOverlap(ttl time.Duration, afterGrant func(*tidewater.Client)) {
	client, awaited := s.deafToReads()
	var session *tidewater.Session
	var grant *tidewater.Grant
	s.until("reads overlap", func() bool {
		if grant == nil || grant.Err() != nil {
			ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
			defer cancel()
			if session != nil {
				_ = session.Close(ctx) // Its reads end at once.
			}
			session = must(client.NewSession(s.ctx, ttl))
			if grant, _ = session.Lock(ctx, fmt.Sprint("/lock", session.Lease())); grant != nil {
				afterGrant(client)
			}
		}
		return awaited.Load() >= 3
	})
}

func TestAReadThatAHolderDependsOnIsRepeatedBesideALateOne(t *testing.T) {
	t.Run("on a new connection", func(t *testing.T) {
		s := start(t, 1)
		s.holdUntilReadsOverlap(longTTL, func(client *tidewater.Client) {
			_, err := client.Put(s.ctx, "/key", "")
			require.ErrorIs(t, err, tidewater.ErrOutcomeUnknown)
		})
	})
	t.Run("when the roll call is overdue", func(t *testing.T) {
		start(t, 1).holdUntilReadsOverlap(5*time.Second, func(*tidewater.Client) {})
	})
}

func TestAClientKeepsItsConnectionToASlowNodeIfItKnowsNoOther(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward)
	var last atomic.Value
	var stayed atomic.Bool
	adviseAMove := func(ctx context.Context) error {
		from, _ := peer.FromContext(ctx)
		if last.Swap(from.Addr.String()) == from.Addr.String() {
			stayed.Store(true)
		}
		return status.Error(codes.Unavailable, "tidewater: this node or its network is slow; renew on another if there is one")
	}
	p.afterRenewal.Store(&adviseAMove)
	must(s.client(through(p)).NewSession(s.ctx, 20*time.Second))
	s.until("it renews twice on one connection", stayed.Load)
}

func TestWatchesLeaveStreamsForOtherCalls(t *testing.T) {
	s := start(t, 1)
	const limit = 16
	client := s.client(through(s.proxy(forward, grpc.MaxConcurrentStreams(limit))))
	after, outcomes := s.put("/config/a", "1"), make(chan error, limit)
	s.put("/config/a", "2")
	for range limit {
		go func() {
			for _, err := range client.Watch(s.ctx, config, after) {
				outcomes <- err
			}
		}()
	}
	refused := 0
	for range limit {
		if err := receive(s, outcomes); err != nil {
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
			refused++
		}
	}
	require.Positive(t, refused)
	require.Less(t, refused, limit)
	s.untilShown(s.join(client, member("a", longTTL)).View(tidewater.Prefix("/peers/")), "/peers/a=a")
}

// Behind a proxy, a stream can stay open and silent while reads reach a cluster that is new.
func TestAViewIsNotConfirmedByAnotherCluster(t *testing.T) {
	s := start(t, 1)
	s.put("/config/old", "1")
	s.put("/config/old", "2")
	other := at(t, cluster.StartT(t, cluster.Config{Size: 1, Direct: true}))
	other.put("/config/new", "1")
	p := s.proxy(forward)
	settings := through(p)
	settings.StaleAfter = time.Second
	view := s.follow(s.client(settings), config)

	p.node.Store(other.dial())
	s.until("the view is listed again", func() bool { return text(view.Snapshot()) == "/config/new=1" })
	other.put("/config/new", "2")
	s.untilShown(view, "/config/new=2")
}
