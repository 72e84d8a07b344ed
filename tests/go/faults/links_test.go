package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The tests here ask who gets in, and in what order, at a node whose network link is full. They
// judge by order and outcome, not by time.

const (
	// linkQueue is long enough for the slowest admission, under forty clients a second.
	linkQueue = 120 * time.Millisecond
	// pastGreeting is a wait in line of which a good part comes after the greeting, with a call sent.
	pastGreeting = 2500 * time.Millisecond
	// fullLinkHold is for how long a node with a full link may hold events back.
	fullLinkHold = 3200 * time.Millisecond
)

// narrow restarts the node on one core. It then has one shard, and so one line of clients.
func (s scene) narrow(node *cluster.Node) {
	s.must(node.Confine())
	s.Kill(node)
	s.must(s.Mend())
}

// audience opens connections that carry nothing but watches, and returns those on the given key.
// Each has idle ones too, since a node hurries the events of a connection with very few.
func (s scene) audience(node *cluster.Node, key string, size int) (watchers []*load.Follower) {
	for range size {
		from := s.Load.Head() + 1
		watcher := load.NewFollower(history.Watch{Name: "held", Range: history.Range{Key: key}, Start: from})
		stream := s.openRaw(node, append(followers(8, from), watcher)...)
		s.must(stream.Read())
		go stream.Drain()
		watchers = append(watchers, watcher)
	}
	return watchers
}

// fillLink delays the node's peer traffic, and waits until the node takes that for a queue.
func fillLink(t *testing.T, c *cluster.Cluster, node *cluster.Node) {
	require.Eventually(t, func() bool {
		// A link that has only ever been timed with the delay takes it for distance.
		c.Delay(0, node)
		time.Sleep(4 * linkQueue)
		c.Delay(linkQueue/2, node)
		time.Sleep(4 * linkQueue)
		queue, err := node.Metric("tidewater_network_queue_seconds")
		return err == nil && queue >= linkQueue.Seconds()*0.9
	}, trial.Patience, pause, "the node never saw the queue")
}

// awaitLine waits until most of so many new clients wait at the node, and are no longer all deferred.
func awaitLine(t *testing.T, node *cluster.Node, clients int) {
	awaitMetric(t, node, "tidewater_connections_waiting", float64(clients)*3/4)
	awaitMetric(t, node, "tidewater_admission_wait_seconds", 0.001)
}

func awaitMetric(t *testing.T, node *cluster.Node, name string, least float64) {
	require.Eventually(t, func() bool {
		value, err := node.Metric(name)
		return err == nil && value >= least
	}, trial.Patience, pause, "%s never reached %v", name, least)
}

func (s scene) checkHealth(c *load.Client) error {
	_, err := healthpb.NewHealthClient(c.Etcd.ActiveConnection()).Check(s.ctx, &healthpb.HealthCheckRequest{})
	return err
}

// newcomer returns a patient client that has connected but made no call. Like etcd's Go client
// with a DialTimeout, it has checked the node's health once, which must not count against it.
func (s scene) newcomer(node *cluster.Node) (*load.Client, error) {
	c, err := load.DialOnce(s.Load.Recorder, node.ClientURL)
	if err != nil {
		return nil, err
	}
	c.Timeout = trial.Patience
	if err := s.checkHealth(c); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func succeeded(op history.Op) error {
	if op.Outcome != history.OK {
		return fmt.Errorf("a call failed: %v", op)
	}
	return nil
}

// keepLine keeps so many silent clients in line at the node: each that has put its key is replaced.
// The returned function lets the line run out, and requires that all of them got through.
func (s scene) keepLine(node *cluster.Node, length int) (end func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var places errgroup.Group
	for place := range length {
		places.Go(func() error {
			for ctx.Err() == nil {
				c, err := s.newcomer(node)
				if err == nil {
					err = succeeded(c.Put(s.ctx, s.Load.Key("silent/%d", place), 0, 0))
					c.Close()
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	end = func() {
		stop()
		s.must(places.Wait())
	}
	s.t.Cleanup(end)
	awaitLine(s.t, node, length)
	return end
}

// probe makes a put as a new client that checks the node's health while it waits. A refusal must
// come with a hint. The client has no other node, so it comes back on time, and must then be served.
func (s scene) probe(node *cluster.Node, key string) (refused bool, err error) {
	c, err := s.newcomer(node)
	if err != nil {
		return false, err
	}
	defer c.Close()
	waiting, answered := context.WithCancel(s.ctx)
	var checks errgroup.Group
	checks.Go(func() (err error) {
		for err == nil && load.Sleep(waiting, 100*time.Millisecond) {
			err = s.checkHealth(c)
		}
		return err
	})
	put := c.Put(s.ctx, key, 0, 0)
	if refused = put.Outcome == history.Refused; refused {
		if c.Hint() != time.Second {
			err = fmt.Errorf("a hint of %v came with %v", c.Hint(), put)
		}
		time.Sleep(c.Hint())
		put = c.Put(s.ctx, key, 0, 0)
	}
	answered()
	return refused, errors.Join(err, succeeded(put), checks.Wait())
}

// move brings sessions to the node on new connections. Each client sends a put and a renewal
// together, and either may arrive first.
func (s scene) move(from, to *cluster.Node, sessions int) (puts []history.Op, renewedAt []history.Time) {
	clients, leases := make([]*load.Client, sessions), make([]int64, sessions)
	s.must(each(sessions, sessions, func(i int) (err error) {
		if clients[i], err = s.newcomer(to); err != nil {
			return err
		}
		s.t.Cleanup(clients[i].Close)
		grant, err := load.Insist(s.ctx, func() history.Op { return s.On(from).Grant(s.ctx, trial.Patience) })
		leases[i] = grant.Lease
		return err
	}))
	puts, renewedAt = make([]history.Op, sessions), make([]history.Time, sessions)
	s.must(each(2*sessions, 2*sessions, func(call int) error {
		i := call / 2
		if call%2 == 0 {
			puts[i] = clients[i].Put(s.ctx, s.Load.Key("moved/%d", i), 0, 0)
			return succeeded(puts[i])
		}
		if outcome := clients[i].Renew(s.ctx, leases[i]); outcome != history.OK {
			return fmt.Errorf("the renewal of a session that moved: %v", outcome)
		}
		renewedAt[i] = s.Load.Now()
		return nil
	}))
	return puts, renewedAt
}

func countOps(ops []history.Op, matches func(history.Op) bool) int {
	return len(ops) - len(slices.DeleteFunc(slices.Clone(ops), matches))
}

// overtaken returns how many of the other puts were sent before this one, but applied after it.
func overtaken(put history.Op, others []history.Op) int {
	return countOps(others, func(other history.Op) bool { return other.Call < put.Call && other.Revision > put.Revision })
}

// The record's checks add that no refused put was applied, and that no watch missed anything.
func TestFullLinkAdmitsInOrderAndLosesNothing(t *testing.T) {
	// More watchers than the node will write to in the time for which it may hold their events.
	// The last 70 or so in line have yet to be greeted, and so have sent no put that could be overtaken.
	const line, movers, probers, watchers = 240, 32, 8, 400
	for _, role := range []string{"member", "replica"} {
		t.Run(role, func(t *testing.T) {
			s := start(t, trial.Config{Voters: 3, Replicas: 1, PlainDisks: true})
			leader, others := s.roles()
			node := map[string]*cluster.Node{"member": others[0], "replica": s.Replicas[0]}[role]
			s.narrow(node)
			s.Load.Registers(pause)
			s.session(s.On(node), sessionTTL)
			audience := s.audience(node, s.Load.Key("news"), watchers)
			announcing, endNews := context.WithCancel(s.ctx)
			defer endNews()
			s.Load.Go(func(context.Context) {
				for load.Sleep(announcing, 5*pause) {
					s.On(leader).Put(s.ctx, s.Load.Key("news"), 0, 0)
				}
			})

			fillLink(t, s.Cluster, node)
			endLine := s.keepLine(node, line)
			awaitMetric(t, node, "tidewater_admission_wait_seconds", 1.5*pastGreeting.Seconds())
			moved, renewedAt := s.move(leader, node, movers)
			var refusals atomic.Int64
			s.must(each(probers, probers, func(i int) error {
				refused, err := s.probe(node, s.Load.Key("prober/%d", i))
				if refused {
					refusals.Add(1)
				}
				return err
			}))
			endNews()
			endLine()
			s.settle(audience...)

			ops := s.Load.Ops()
			silent := slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool {
				return op.Kind != history.Put || !strings.HasPrefix(op.Key, s.Load.Key("silent/"))
			})
			// The first of the line set out together, so when they were sent says nothing of their places. So did
			// the replacements of those that were served at once.
			slices.SortFunc(silent, func(a, b history.Op) int { return cmp.Compare(a.Call, b.Call) })
			together := silent[line].Call + 4*linkQueue
			later := slices.DeleteFunc(slices.Clone(silent), func(put history.Op) bool { return put.Call < together })
			require.Greater(t, len(later), line)
			for _, put := range later {
				require.Less(t, overtaken(put, silent), line*3/8, "silent clients lost their places to %v", put)
			}
			for _, put := range moved {
				require.Greater(t, overtaken(put, silent), line/2, "a client with a session waited behind new ones: %v", put)
			}
			slices.Sort(renewedAt)
			earlyPuts := countOps(moved, func(put history.Op) bool { return put.Return < renewedAt[movers*3/4] })
			require.Less(t, earlyPuts, movers/2, "renewals waited for a turn, or the other calls did not")
			if role == "member" { // The lone replica has no neighbour to send anyone to.
				require.Positive(t, refusals.Load(), "clients that probe were left in line")
			}
			require.Empty(t, check.SessionsSurvive(&history.Record{Ops: ops}))

			var watches []*history.Watch
			for _, watcher := range audience {
				watches = append(watches, watcher.Watch())
			}
			held := check.LongestDelay(ops, watches)
			t.Logf("the latest event came %v after its write's reply", held)
			require.Greater(t, held, fullLinkHold/2, "no event was held")
			require.Less(t, held, fullLinkHold+maxStall())
		})
	}
}

// A health check between two calls is not one that was sent while waiting.
func TestFullLinkKeepsAClientWhoseCallWasCancelled(t *testing.T) {
	const line, clients = 120, 8
	const endedPuts = `grpc_server_handled_total{grpc_code=%q,grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}`
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	_, followers := s.roles()
	node := followers[0]
	s.narrow(node)
	fillLink(t, s.Cluster, node)
	endLine := s.keepLine(node, line)
	awaitMetric(t, node, "tidewater_admission_wait_seconds", pastGreeting.Seconds())
	ctx, cancel := trial.Deadline()
	defer cancel()
	haveAllCancellationsArrived := func() bool {
		// A call ends by its client's reset or by its deadline. A series is absent while it is zero.
		reset, _ := node.Metric(fmt.Sprintf(endedPuts, "Canceled"))
		overdue, _ := node.Metric(fmt.Sprintf(endedPuts, "DeadlineExceeded"))
		return reset+overdue >= clients
	}
	s.must(each(clients, clients, func(i int) error {
		c, err := s.newcomer(node)
		if err != nil {
			return err
		}
		defer c.Close()
		hurried, cancel := context.WithTimeout(s.ctx, 2*linkQueue)
		defer cancel()
		if put := c.Put(hurried, s.Load.Key("cancelled/%d", i), 0, 0); put.Outcome != history.Unknown {
			return fmt.Errorf("a call did not wait in line: %v", put)
		}
		if !load.Until(ctx, haveAllCancellationsArrived) {
			return errors.New("the node did not count every cancelled call")
		}
		if err := s.checkHealth(c); err != nil {
			return err
		}
		return succeeded(c.Put(s.ctx, s.Load.Key("patient/%d", i), 0, 0))
	}))
	endLine()
}

// etcd's Go client logs in before every stream, so a session that moves starts with a login.
func TestFullLinkRenewsASessionThatMustLogIn(t *testing.T) {
	const line = 200
	c := cluster.StartT(t, cluster.Config{Size: 3, Dir: keptDir(t), Prepare: (*cluster.Node).Confine})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	leader, err := c.Leader(ctx)
	require.NoError(t, err)
	require.NoError(t, enableAuth(ctx, c))
	node := cluster.Except(c.Nodes(), leader)[0]
	visit := func(node *cluster.Node, call func(*clientv3.Client) error) error {
		client, err := logIn(ctx, node)
		if err != nil {
			return err
		}
		defer client.Close()
		return call(client)
	}
	var grant *clientv3.LeaseGrantResponse
	require.NoError(t, visit(leader, func(client *clientv3.Client) (err error) {
		grant, err = client.Grant(ctx, 600)
		return err
	}))

	fillLink(t, c, node)
	var admitted atomic.Int64
	var crowd errgroup.Group
	for i := range line {
		crowd.Go(func() error {
			defer admitted.Add(1)
			return visit(node, func(client *clientv3.Client) error {
				_, err := client.Put(ctx, bulkKey(i), "")
				return err
			})
		})
	}
	awaitLine(t, node, line)
	require.NoError(t, visit(node, func(client *clientv3.Client) error {
		_, err := client.KeepAliveOnce(ctx, grant.ID)
		return err
	}))
	require.Less(t, admitted.Load(), int64(line/2), "the renewal waited behind new clients")
	c.Heal()
	require.NoError(t, crowd.Wait())
}
