package module

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater"
	"tidewater/tests/internal/cluster"
	"tidewater/tidewatertest"
)

func member(id string, ttl time.Duration) tidewater.Plan {
	return tidewater.Plan{
		TTL: ttl, Keys: map[string]string{"/peers/" + id: id},
		Follow: []tidewater.Range{tidewater.Prefix("/peers/")}, Elections: map[string]string{"/leader": id},
	}
}

// Each answer is held until the other half of its round trip has arrived, so a start that waited
// for one before it sent the other would never end.
func TestJoinSendsEachRoundTripAtOnce(t *testing.T) {
	s := start(t, 1)
	plan := member("a", longTTL)
	for i := range 19 {
		plan.Follow = append(plan.Follow, tidewater.Key(fmt.Sprint("/config/", i)))
	}
	awaits := map[string]struct {
		kind  string
		count int
	}{"LeaseGrant": {"Txn", 1}, "Txn": {"LeaseGrant", 1}, "Write": {"Watch", 20}}
	p := s.proxy(func(p *proxy, c call) error {
		for p.count(awaits[c.kind].kind) < awaits[c.kind].count && c.ctx.Err() == nil {
			time.Sleep(poll)
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), plan)

	for _, kind := range []string{"LeaseGrant", "Txn", "Write", "Watch stream"} {
		require.Equal(t, 1, p.count(kind), kind)
	}
	require.Equal(t, tidewater.Listed, instance.Registration())
	require.EqualValues(t, 1, s.list("/leader/").Count)
	s.untilShown(instance.View(tidewater.Prefix("/peers/")), "/peers/a=a")
}

// Split as if it were too large, it would announce a part of the instance.
func TestAStartPastATenantsLimitPutsNothing(t *testing.T) {
	skipOnEtcd(t, "etcd has no limits for tenants")
	s := start(t, 1)
	limit := exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv),
		"limit", "set", "--prefix=/own/", "--bytes=1500", "--endpoints="+s.Endpoints()[0])
	output, err := limit.CombinedOutput()
	require.NoError(t, err, "%s", output)
	before := s.list("/own/").Header.Revision

	value := strings.Repeat("v", 1000)
	_, err = s.admin.Join(s.ctx, tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/own/a": value, "/own/b": value}})
	require.ErrorContains(t, err, "over the limit")
	require.Equal(t, before, s.list("/own/").Header.Revision)
}

func TestALargeStartIsSplitAndItsViewsShareARevision(t *testing.T) {
	s := start(t, 1, "--max-txn-ops=16", "--max-request-bytes=65536")
	plan := member("a", longTTL)
	for i := range 40 {
		plan.Keys[fmt.Sprint("/own/", i)] = strings.Repeat("v", 10_000)
		// Each of these has the key that changes.
		plan.Follow = append(plan.Follow, tidewater.Range{Key: "/counter", End: fmt.Sprint("/counter/", i)})
	}
	s.put("/counter", "before")
	// The key changes after the first part, and no event gets through, so the views stay as listed.
	var seen atomic.Bool
	p := s.proxy(func(p *proxy, c call) error {
		err := c.forward()
		if c.kind == "Txn" && err == nil && !seen.Swap(true) {
			_, err = s.admin.Put(s.ctx, "/counter", "after")
		}
		return err
	})
	p.dropWatchEvents.Store(true)
	instance := s.join(s.client(through(p)), plan)

	for _, keys := range plan.Follow[1:] {
		require.Equal(t, "/counter=before", text(instance.View(keys).Snapshot()))
	}
	require.EqualValues(t, 40, s.list("/own/").Count)
	grants, _ := s.lead(instance.Candidacy("/leader"))
	require.Equal(t, s.list("/leader/").Kvs[0].CreateRevision, receive(s, grants).Token())
}

func TestEveryStepMayLoseItsAnswer(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if err := c.forward(); err != nil || p.count(c.kind) > 2 {
			return err
		}
		return errLost
	})
	instance := s.join(s.client(through(p)), member("a", longTTL))

	grants, _ := s.lead(instance.Candidacy("/leader"))
	claims := s.list("/leader/").Kvs
	require.Len(t, claims, 1)
	require.Equal(t, claims[0].CreateRevision, receive(s, grants).Token())
	s.untilShown(instance.View(tidewater.Prefix("/peers/")), "/peers/a=a")
	require.NoError(t, instance.Leave(s.ctx, nil))
	require.Zero(t, s.list("/").Count)
}

func TestAWriteThatArrivesLateIsUndone(t *testing.T) {
	s := start(t, 1)
	late := make(chan call, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Write" && p.count(c.kind) == 1 {
			late <- c
			return errLost
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), member("a", longTTL))
	require.NoError(t, instance.Candidacy("/leader").Lead(s.ctx, func(context.Context, *tidewater.Grant) error { return nil }))

	require.NoError(t, instance.Leave(s.ctx, func(context.Context) error {
		s.untilCount("/", 0)
		require.NoError(t, (<-late).forward())
		s.untilCount("/", 0)
		return nil
	}))
}

func TestADeletionThatArrivesLateSparesWhatTheDrainPuts(t *testing.T) {
	for _, value := range []string{"draining", "up"} {
		t.Run(value, func(t *testing.T) { putBeforeALateDeletion(t, value) })
	}
}

func putBeforeALateDeletion(t *testing.T, value string) {
	s := start(t, 1)
	late := make(chan call, 1)
	var deletions atomic.Int32
	p := s.proxy(func(_ *proxy, c call) error {
		if strings.Contains(c.txn.String(), "request_delete_range") && deletions.Add(1) == 1 {
			late <- c
			return errLost
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "up", "/peers/b": "up"}})
	leased := clientv3.WithLease(must(instance.Session(s.ctx)).Lease())
	s.insist(clientv3.OpPut("/peers/b", "busy", leased))

	require.NoError(t, instance.Leave(s.ctx, func(context.Context) error {
		require.Zero(t, s.list("/peers/").Count)
		s.insist(clientv3.OpPut("/peers/a", value, leased))
		require.NoError(t, receive(s, late).forward())
		require.EqualValues(t, 1, s.list("/peers/").Count)
		return nil
	}))
}

func TestADrainThatAwaitsTheDeletionKeepsItsPut(t *testing.T) {
	s := start(t, 1)
	var isDraining atomic.Bool
	p := s.proxy(func(_ *proxy, c call) error {
		if strings.Contains(c.txn.String(), "request_delete_range") && !isDraining.Load() {
			return c.refuse("50")
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "up"}})
	leased := clientv3.WithLease(must(instance.Session(s.ctx)).Lease())
	require.Error(t, instance.Deregistered(s.ctx))

	ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
	defer cancel()
	_ = instance.Leave(ctx, func(context.Context) error { // Its time may run out.
		isDraining.Store(true)
		require.NoError(t, instance.Deregistered(s.ctx))
		s.insist(clientv3.OpPut("/peers/a", "draining", leased))
		require.EqualValues(t, 1, s.list("/peers/").Kvs[0].Version, "a new key is safe from the deletion")
		return nil
	})
}

// Each deletion is overtaken by an update, and is refused until the drain has begun.
func TestLeaveDeletesAKeyThatTheProgramKeepsUpdating(t *testing.T) {
	s := start(t, 1)
	var isDraining atomic.Bool
	update := func(value string) {
		s.insist(clientv3.OpTxn(
			[]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision("/peers/a"), ">", 0)},
			[]clientv3.Op{clientv3.OpPut("/peers/a", value, clientv3.WithIgnoreLease())}, nil))
	}
	p := s.proxy(func(_ *proxy, c call) error {
		if strings.Contains(c.txn.String(), "request_delete_range") {
			if !isDraining.Load() {
				return c.refuse("50")
			}
			update("busier")
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "up"}})
	update("busy")

	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	_ = instance.Leave(ctx, func(context.Context) error { // Its time may run out.
		isDraining.Store(true)
		s.untilCount("/peers/", 0)
		return nil
	})
}

func TestJoinWaitsForTheStoreAsLongAsItMay(t *testing.T) {
	s := start(t, 1)
	s.Nodes()[0].Kill()
	client := s.client(tidewater.Config{})
	s.until("the cause is known", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		defer cancel()
		_, err := client.Join(ctx, member("hasty", longTTL))
		require.ErrorIs(t, err, tidewater.ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return strings.Contains(err.Error(), "connection refused")
	})

	time.AfterFunc(time.Second, func() { _ = s.StartAll() })
	s.untilShown(s.join(client, member("a", longTTL)).View(tidewater.Prefix("/peers/")), "/peers/a=a")
}

func TestARejectedJoinLeavesNothing(t *testing.T) {
	s := start(t, 1, "--max-request-bytes=65536")
	plan := member("a", longTTL)
	plan.Keys["/too-large"] = strings.Repeat("v", 100_000)
	_, err := s.admin.Join(s.ctx, plan)
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)

	s.until("the lease is revoked", func() bool {
		return len(must(pb.NewLeaseClient(s.admin.Conn()).LeaseLeases(s.ctx, &pb.LeaseLeasesRequest{})).Leases) == 0
	})
	require.Zero(t, s.list("/").Count)
}

func TestMistakesAreRefusedAtOnce(t *testing.T) {
	one := []string{"127.0.0.1:1"}
	for cause, config := range map[string]tidewater.Config{
		"no endpoints":  {},
		"host:port":     {Endpoints: []string{"ftp://127.0.0.1:1"}},
		"bypass TLS":    {Endpoints: []string{"https://127.0.0.1:1", "http://127.0.0.1:2"}},
		"go together":   {Endpoints: one, CertFile: "cert.pem"},
		"no such file":  {Endpoints: one, CAFile: "missing.pem"},
		"no PEM":        {Endpoints: one, CAFile: "join_test.go"},
		"Username":      {Endpoints: one, Password: "secret"},
		"StaleAfter is": {Endpoints: one, StaleAfter: 10},
	} {
		_, err := tidewater.New(config)
		require.ErrorIs(t, err, tidewater.ErrInvalid)
		require.ErrorContains(t, err, cause)
	}
	client := tidewatertest.NewClient(t, tidewater.Config{Endpoints: one})
	for cause, plan := range map[string]tidewater.Plan{
		"TTL is 0s":            {Keys: map[string]string{"key": ""}},
		"TTL is 8ns":           {TTL: 8},
		"no name":              {TTL: longTTL, Elections: map[string]string{"": ""}},
		"is empty":             {Follow: []tidewater.Range{{Key: "b", End: "a"}}},
		`"/a/b" would stand`:   {TTL: longTTL, Elections: map[string]string{"/a": "", "/a/b": ""}},
		`"/a/key" would stand`: {TTL: longTTL, Elections: map[string]string{"/a": ""}, Keys: map[string]string{"/a/key": ""}},
		"MaxFileAge":           {Follow: []tidewater.Range{tidewater.Prefix("")}, ViewFile: "views"},
	} {
		_, err := client.Join(t.Context(), plan)
		require.ErrorIs(t, err, tidewater.ErrInvalid)
		require.ErrorContains(t, err, cause)
	}
}

func TestLeaveGoesInOrder(t *testing.T) {
	s := start(t, 1)
	plan := member("a", longTTL)
	plan.Standby = true
	first := s.join(s.admin, plan)
	require.Zero(t, s.list("/").Count)
	require.NoError(t, first.Register(s.ctx))
	successions, _ := s.lead(s.join(s.admin, member("b", longTTL)).Candidacy("/leader"))

	grants, claimsAsWorkEnded, ended := make(chan *tidewater.Grant), make(chan int64, 1), make(chan error, 1)
	go func() {
		ended <- first.Candidacy("/leader").Lead(s.ctx, func(ctx context.Context, grant *tidewater.Grant) error {
			grants <- grant
			<-ctx.Done()
			time.Sleep(300 * time.Millisecond)
			claimsAsWorkEnded <- s.list("/leader/").Count
			return nil
		})
	}()
	grant := receive(s, grants)
	require.NoError(t, first.Leave(s.ctx, func(ctx context.Context) error {
		require.Zero(t, s.list("/peers/a").Count)
		_, err := grant.Put(ctx, "/ledger", "the last entry")
		return err
	}))

	require.EqualValues(t, 2, receive(s, claimsAsWorkEnded))
	require.ErrorIs(t, receive(s, ended), tidewater.ErrClosed)
	require.Greater(t, receive(s, successions).Token(), grant.Token())
	require.ErrorIs(t, first.Leave(s.ctx, nil), tidewater.ErrClosed)
}

func TestLeaveKeepsTheLockOfWorkThatHasNotStopped(t *testing.T) {
	s := start(t, 1)
	instance := s.join(s.admin, member("a", longTTL))
	working := make(chan bool)
	go instance.Candidacy("/leader").Lead(s.ctx, func(context.Context, *tidewater.Grant) error {
		working <- true
		<-s.ctx.Done()
		return nil
	})
	receive(s, working)

	ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
	defer cancel()
	require.ErrorContains(t, instance.Leave(ctx, nil), "has not stopped")
	time.Sleep(300 * time.Millisecond)
	require.EqualValues(t, 1, s.list("/leader/").Count)
}

func TestAnInstanceIsListedOrSaysThatItIsNot(t *testing.T) {
	s := start(t, 1)
	instance := s.join(s.admin, member("a", longTTL))
	untilState := func(want tidewater.Registration) {
		for state := range instance.Registrations(s.ctx) {
			if state == want {
				return
			}
		}
		t.Fatalf("it is %v, not %v", instance.Registration(), want)
	}

	s.delete("/peers/")
	s.untilCount("/peers/", 1)
	untilState(tidewater.Listed)

	twin := s.join(s.admin, tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "a"}})
	untilState(tidewater.Replaced)
	require.Equal(t, tidewater.Listed, twin.Registration())
	require.NoError(t, twin.Leave(s.ctx, nil))
	untilState(tidewater.Listed)

	lost := must(instance.Session(s.ctx))
	require.NoError(t, tidewatertest.Expire(s.ctx, s.admin, lost))
	s.untilCount("/peers/", 1)
	require.ErrorIs(t, lost.Err(), tidewater.ErrSessionLost)
	require.EqualValues(t, must(instance.Session(s.ctx)).Lease(), s.list("/peers/").Kvs[0].Lease)
	require.Zero(t, s.list("/leader/").Count, "it stood again, with nobody to tell if it won")
}

func TestAPutThatArrivesLateLeavesANewerInstanceAlone(t *testing.T) {
	s := start(t, 1)
	late := make(chan call, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Write" && p.count(c.kind) == 1 {
			late <- c
			return errLost
		}
		return c.forward()
	})
	s.join(s.client(through(p)), tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "old"}})
	s.join(s.admin, tidewater.Plan{TTL: longTTL, Keys: map[string]string{"/peers/a": "new"}})
	require.NoError(t, (<-late).forward())
	require.Equal(t, "new", string(s.list("/peers/a").Kvs[0].Value))
}

func TestJoinReplacesAKeyThatWasPutAfterItsSessionBegan(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(func(p *proxy, c call) error {
		if c.kind == "Write" && p.count(c.kind) == 1 {
			s.put("/peers/a", "old")
		}
		return c.forward()
	})
	instance := s.join(s.client(through(p)), member("a", longTTL))
	require.Equal(t, "a", string(s.list("/peers/a").Kvs[0].Value))
	require.Equal(t, tidewater.Listed, instance.Registration())
	require.EqualValues(t, 1, s.list("/leader/").Count)
}
