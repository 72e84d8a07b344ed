package module

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater"
	"tidewater/tests/internal/cluster"
	"tidewater/tidewatertest"
)

func (s *site) nodeOf(client *tidewater.Client) *cluster.Node {
	var address string
	s.until("the client is connected", func() bool {
		must(client.Get(s.ctx, "any"))
		address, _ = client.Node()
		return address != ""
	})
	return s.Nodes()[slices.Index(s.Endpoints(), "http://"+address)]
}

func TestCallsWithShortDeadlinesMoveOffAPausedNode(t *testing.T) {
	s := start(t, 3)
	client := s.client(tidewater.Config{})
	paused := s.nodeOf(client)
	paused.Pause()
	began := time.Now()
	s.until("the client has moved", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
		defer cancel()
		_, _ = client.Get(ctx, "any")
		address, _ := client.Node()
		return address != "" && address != cluster.Address(paused.ClientURL)
	})
	t.Log("moved after", time.Since(began))
}

func TestAClientFallsBackOnMembersThatItHasLearnt(t *testing.T) {
	s := start(t, 3)
	p := s.proxy(forward)
	s.until("the members have published their URLs", func() bool {
		list := must(pb.NewClusterClient(s.client(through(p)).Conn()).MemberList(s.ctx, &pb.MemberListRequest{}))
		return !slices.ContainsFunc(list.Members, func(member *pb.Member) bool { return len(member.ClientURLs) == 0 })
	})
	book, log := s.newLog()
	client := s.client(tidewater.Config{Endpoints: []string{p.address}, Logger: log})
	must(client.Get(s.ctx, "any"))
	s.until("it has learnt", func() bool { return strings.Contains(book.String(), "learnt") })

	s.Nodes()[0].Kill()
	must(client.Get(s.ctx, "any"))
}

func TestAClientLearnsOfReplicas(t *testing.T) {
	skipOnEtcd(t, "etcd has no replicas")
	s := start(t, 1)
	voter := s.Endpoints()
	replica := must(s.NewReplica(s.Nodes()))
	require.NoError(t, replica.Start())
	require.NoError(t, replica.WaitReady(s.ctx))

	s.until("a client is told of the replica", func() bool {
		book, log := s.newLog()
		client := s.client(tidewater.Config{Endpoints: voter, Logger: log})
		defer client.Close()
		must(client.Get(s.ctx, "any"))
		s.until("it has learnt", func() bool { return strings.Contains(book.String(), "learnt") })
		return strings.Contains(book.String(), "replicas=["+cluster.Address(replica.ClientURL)+"]")
	})
}

func TestAClientStaysWithANodeThatIsSlowButAlive(t *testing.T) {
	s := start(t, 1)
	slow := func(_ *proxy, c call) error {
		time.Sleep(3 * time.Second)
		return c.forward()
	}
	// The other node never greets, as one without room would not.
	path := tidewatertest.NewPath(t, s.Endpoints())
	path.Cut()
	p := s.proxy(slow)
	settings := path.Config()
	settings.Endpoints = append(settings.Endpoints, p.address)
	must(s.client(settings).Put(s.ctx, "key", "value"))
	require.Equal(t, 1, p.count("Put"))
	require.Positive(t, p.count("List"))
}

func TestAHintBindsOnlyTheNodeThatGaveIt(t *testing.T) {
	s := start(t, 1)
	var busy atomic.Pointer[proxy]
	refuseAtFirstNode := func(p *proxy, c call) error {
		if busy.CompareAndSwap(nil, p); busy.Load() == p && c.kind == "Put" {
			return c.refuse("60000")
		}
		return c.forward()
	}
	client := s.client(through(s.proxy(refuseAtFirstNode), s.proxy(refuseAtFirstNode)))
	ctx, cancel := context.WithTimeout(s.ctx, 50*time.Second)
	defer cancel()
	must(client.Put(ctx, "key", "value"))
	require.LessOrEqual(t, busy.Load().count("Put"), 1)
}

func TestAHintIsObeyedWhereThereIsNoOtherNode(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Put" && p.count(c.kind) == 1 {
			return c.refuse("1500")
		}
		return c.forward()
	})
	began := time.Now()
	must(s.client(through(p)).Put(s.ctx, "key", "value"))
	require.GreaterOrEqual(t, time.Since(began), 1500*time.Millisecond)
	require.Equal(t, 2, p.count("Put"))
}

// A node sends away only new clients that check its health, so one that went on checking would go
// round a cluster that is full all over.
func TestAClientThatWasRefusedKeepsItsPlaceInTheNextLine(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Put" && p.count(c.kind) == 1 {
			return c.refuse("100")
		}
		for p.count("List") == 0 && c.ctx.Err() == nil {
			time.Sleep(poll)
		}
		return c.forward()
	})
	must(s.client(through(p)).Put(s.ctx, "key", "value"))
}

func TestAWriteWithAnUnknownOutcomeIsNotRepeated(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if err := c.forward(); err != nil || p.count(c.kind) > 1 {
			return err
		}
		return errLost
	})
	client := s.client(through(p))
	_, err := client.Put(s.ctx, "key", "value")
	require.ErrorIs(t, err, tidewater.ErrOutcomeUnknown)
	require.EqualValues(t, 1, must(client.Get(s.ctx, "key")).Kvs[0].Version)

	require.NoError(t, client.Close())
	_, err = client.Put(s.ctx, "key", "value")
	require.ErrorIs(t, err, tidewater.ErrClosed)
}

// The hint outlasts the test, so the client must dial its only node in spite of it.
func TestAHintDoesNotStrandAClient(t *testing.T) {
	for _, excuse := range []string{"it is about a tenant", "there is a session"} {
		t.Run(excuse, func(t *testing.T) {
			s := start(t, 1)
			p := s.proxy(func(p *proxy, c call) error {
				switch {
				case c.kind == "Put" && p.count(c.kind) == 1:
					if excuse == "it is about a tenant" {
						_ = grpc.SetTrailer(c.ctx, metadata.Pairs("tidewater-limited", "1"))
					}
					return c.refuse("60000")
				case c.kind == "Range" && p.count(c.kind) == 1:
					return errLost
				}
				return c.forward()
			})
			client := s.client(through(p))
			if excuse == "there is a session" {
				s.session(client)
			}
			go client.Put(s.ctx, "key", "value")
			s.until("the put is refused", func() bool {
				ended, cancel := context.WithCancel(s.ctx)
				cancel()
				_, err := client.Get(ended, "key")
				return strings.Contains(err.Error(), "no connection available")
			})
			ctx, cancel := context.WithTimeout(s.ctx, 50*time.Second)
			defer cancel()
			_, err := client.Get(ctx, "key")
			require.NoError(t, err)
		})
	}
}
