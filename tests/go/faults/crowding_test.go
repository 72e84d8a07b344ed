package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// P8: a great many leases run out together, on nodes that have an eighth of a core each.
//
// A client that knows every node must keep its session. So must one that knows a single node, while
// all nodes are alike and none fails, since that is load alone. Expiry waits only a bounded time for
// a few nodes that are worse off than the rest, so their own clients are owed no more than P7.
func TestMassExpiryOnCrowdedCoresCostsNoSession(t *testing.T) {
	forms := []string{"one-crowded", "all-crowded", "leader-killed"}
	for _, form := range sized(forms, append(forms, "plain")) {
		t.Run(form, func(t *testing.T) {
			s := start(t, trial.Config{Direct: true, PlainDisks: true, Replicas: 2})
			leader, followers := s.roles()
			ttl := sized(sessionTTL/2, sessionTTL)
			h := s.herd(s.Voters, ttl/4)
			h.ttl = ttl
			h.grow(sized(5000, 60_000))
			h.attach(15)
			s.Load.Registers(pause)
			survivors, crowded := s.Members(), s.Members()
			switch form {
			case "plain":
				crowded = nil
			case "one-crowded":
				crowded = s.Replicas[:1]
			case "leader-killed":
				survivors = cluster.Except(survivors, leader)
			}
			tenants := s.houseTenants(survivors)

			term := s.Term()
			h.end()
			from := s.Load.Now()
			relieve := s.crowd(crowded...)
			awaitFewer := func(than int) {
				s.await(trial.Patience, "the abandoned keys to go", func() bool {
					time.Sleep(100 * time.Millisecond)
					left := int(countKeys(s.ctx, s.On(followers[0]).Etcd, bulk))
					return left >= 0 && left < than
				})
			}
			awaitFewer(len(h.leases))
			if form == "leader-killed" {
				s.Kill(leader)
			}
			awaitFewer(1)
			until := s.Load.Now()
			s.await(trial.Patience, "each session to be renewed or lost", func() bool {
				time.Sleep(100 * time.Millisecond)
				return tenants.areSettledSince(until)
			})
			relieve()
			lost := tenants.leave()

			stall := check.LongestStall(s.Load.Ops(), from, until)
			t.Logf("the keys were gone after %v; put p99 %v, longest stall %v", until-from, putLatency(s.Load.Ops(), from, until, 0.99), stall)
			require.Zero(t, lost[anyNode], "clients that know every node lost their sessions")
			switch form {
			case "one-crowded":
				delete(lost, crowded[0].ClientURL)
				require.Empty(t, lost, "one slow node cost the others' sessions")
			case "leader-killed":
				require.LessOrEqual(t, len(lost), len(survivors)/2, "most nodes lost sessions")
			default:
				require.Empty(t, lost, "load alone cost sessions")
			}
			if form != "leader-killed" {
				require.Equal(t, term, s.Term(), "load alone caused an election")
			}
			if len(crowded) > 1 {
				require.Less(t, stall, sessionTTL, "writes stalled")
			} else {
				require.Less(t, stall, maxStall(), "writes stalled")
				require.Less(t, until-from, longestLife-(sessionTTL-ttl)*5/4+maxStall(), "expiry was late")
			}
		})
	}
}

// attach gives each lease more keys, outside the bulk prefix.
func (h *herd) attach(keys int) {
	h.must(each(len(h.leases), 128, func(i int) error {
		var puts []clientv3.Op
		for key := range keys {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("/more/%d/%x", key, h.leases[i]), "", clientv3.WithLease(clientv3.LeaseID(h.leases[i]))))
		}
		_, err := h.On(h.via[i%len(h.via)]).Etcd.Txn(h.ctx).Then(puts...).Commit()
		return err
	}))
}

// anyNode stands in the record for the node of a client that knows them all.
const anyNode = ""

// tenants are live sessions. Each has a key, so that the record shows when the store ended it.
type tenants struct {
	scene
	leases    []int64
	stop      context.CancelFunc
	inquiries sync.WaitGroup
}

// houseTenants starts sessions that know only one of the given nodes, and others that know every
// member. It spreads them out, so that some renewal is due at every moment.
func (s scene) houseTenants(nodes []*cluster.Node) *tenants {
	const roamersPerRound = 4
	ctx, stop := context.WithCancel(s.t.Context())
	ts := &tenants{scene: s, stop: stop}
	rounds := sized(4, 20)
	for range rounds {
		for _, node := range nodes {
			ts.add(ctx, s.On(node))
		}
		for range roamersPerRound {
			c, err := load.Dial(s.Load.Recorder, cluster.Endpoints(s.Members())...)
			s.must(err)
			s.t.Cleanup(c.Close)
			ts.add(ctx, c)
		}
		time.Sleep(sized(2*time.Second, 5*time.Second) / time.Duration(rounds))
	}
	return ts
}

// add starts a session. If its client gives up, every node is asked whether the store has too.
func (ts *tenants) add(ctx context.Context, c *load.Client) {
	lease := ts.insist(func() history.Op { return c.Grant(ctx, sessionTTL) }).Lease
	ts.insist(func() history.Op { return c.Put(ctx, ts.Load.Key("tenants/%x", lease), 0, lease) })
	ts.leases = append(ts.leases, lease)
	alive, _ := c.KeepAlive(ctx, lease)
	for _, node := range ts.Members() {
		ts.inquiries.Go(func() {
			if <-alive.Done(); ctx.Err() == nil {
				ts.On(node).Inspect(ts.ctx, lease)
			}
		})
	}
}

func (ts *tenants) areSettledSince(since history.Time) bool {
	settled := map[int64]bool{}
	for _, op := range ts.Load.Ops() {
		if op.Kind == history.Lose || op.Kind == history.Renew && op.Call > since {
			settled[op.Lease] = true
		}
	}
	return !slices.ContainsFunc(ts.leases, func(lease int64) bool { return !settled[lease] })
}

// leave ends the sessions, and returns how many each node's clients had lost. Those are left to
// expire, since a revocation would excuse an early end.
func (ts *tenants) leave() map[string]int {
	ts.stop()
	ts.inquiries.Wait()
	lost, wasLost, outlived := map[string]int{}, map[int64]bool{}, map[int64]bool{}
	for _, op := range ts.Load.Ops() {
		switch {
		case op.Kind == history.Lose:
			lost[op.Node]++
			wasLost[op.Lease] = true
		case op.Kind == history.Inspect && op.Outcome == history.OK:
			outlived[op.Lease] = true
		}
	}
	ts.t.Logf("clients gave up %d of %d sessions, of which the store still had %d: %v", len(wasLost), len(ts.leases), len(outlived), lost)
	for _, lease := range ts.leases {
		if !wasLost[lease] {
			ts.On(ts.Replicas[1]).Revoke(ts.ctx, lease)
		}
	}
	return lost
}

// crowd leaves each node about an eighth of a core, until the returned function is called. It takes
// at most half of the cores that this process may use, and fills them up with busy loops.
func (s scene) crowd(nodes ...*cluster.Node) (relieve func()) {
	const perCore = 8
	s.Note("crowd %v", nodes)
	var allowed unix.CPUSet
	s.must(unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	pin := func(node *cluster.Node, cores ...int) {
		if pid := node.PID(); pid != 0 {
			s.must(pinThreads(pid, cores))
		}
	}
	taken, residents := cores[len(cores)/2:], map[int]int{}
	for i, node := range nodes {
		core := taken[i%len(taken)]
		// A starved shard goes back to the cores that its node began with. So a confined node is crowded where it is.
		var own unix.CPUSet
		if pid := node.PID(); pid != 0 && unix.SchedGetaffinity(pid, &own) == nil && own.Count() == 1 {
			core = cores[slices.IndexFunc(cores, own.IsSet)]
		}
		pin(node, core)
		residents[core]++
	}
	ctx, stop := context.WithCancel(s.t.Context())
	var loops sync.WaitGroup
	for core, count := range residents {
		for range perCore - count {
			loop := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(core), "sh", "-c", "while :; do :; done")
			loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			s.must(loop.Start())
			loops.Go(func() { _ = loop.Wait() }) // It ends only by being killed.
		}
	}
	return func() {
		stop()
		loops.Wait()
		for _, node := range nodes {
			pin(node, cores...)
		}
	}
}

// pinThreads does what `taskset -a` does, which fails if a thread ends under it, as a checkpoint's may.
func pinThreads(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if failure := unix.SchedSetaffinity(id, &set); !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
