package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// The tests here give a member's name to a process that has not made that member's promises.

// Kubernetes 31762: a pod on a cut-off host lived on beside its replacement.
func TestTwinsNeverBothGrantALock(t *testing.T) {
	s := openSite(t, 3)
	leader, err := s.Leader(s.ctx)
	s.must(err)
	followers := cluster.Except(s.nodes, leader)
	a, b, old := followers[0], leader, followers[1]
	s.write(b, "before", 10)
	s.serve(s.nodes...)

	twin, err := s.NewTwin(old, s.nodes)
	s.must(err)
	s.Isolate(old)
	s.Route(old, twin)
	s.ResetConnections(old)
	s.start(twin)
	s.serve(twin)

	// Now a finds the old process under that name, and b the new one.
	s.Route(old, old)
	s.Heal()
	s.Partition([]*cluster.Node{a, old}, []*cluster.Node{b, twin})
	s.ResetConnections(a)
	time.Sleep(temptation)
	var holders []*cluster.Node
	for _, node := range []*cluster.Node{a, b} {
		_ = s.call(node, temptation, func(ctx context.Context, client *clientv3.Client) error {
			free := clientv3.Compare(clientv3.CreateRevision("/lock"), "=", 0)
			reply, err := client.Txn(ctx).If(free).Then(clientv3.OpPut("/lock", node.Name)).Commit()
			if err == nil && reply.Succeeded {
				holders = append(holders, node)
			}
			return err // A side without a majority times out.
		})
	}
	require.LessOrEqual(t, len(holders), 1, "both sides granted the lock")

	s.Route(old, twin)
	s.Heal()
	s.ResetConnections(old)
	s.write(b, "after", 10)
	s.serve(a, b, twin)
	s.stops(old)
	s.holds(old, 10)
}

// Gardener 847, etcd 11410: a member that started empty worked out ids that the cluster did not have.
func TestEmptyMemberThatBootsFirstRejoins(t *testing.T) {
	t.Parallel()
	// Each returns the members, with the one to wipe last.
	for name, change := range map[string]func(*site) []*cluster.Node{
		"grown": func(s *site) []*cluster.Node { return append(s.nodes, s.addMember(s.nodes)) },
		"restored": func(s *site) []*cluster.Node {
			s.restore(s.backUp(), time.Now(), s.nodes...)
			s.start(s.nodes...)
			return s.nodes
		},
		"replaced": func(s *site) []*cluster.Node {
			s.removeMember(s.nodes[2])
			return append(slices.Clone(s.nodes[:2]), s.addMember(s.nodes[:2]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openSite(t, 3)
			s.write(s.nodes[0], "before", 10)
			members := change(s)
			s.serve(members...)
			first := members[len(members)-1]
			cluster.Kill(members...)
			s.wipe(first)
			first.SetFlag("--initial-cluster-state", "new")
			s.start(first)
			require.Empty(t, s.tempt(first))
			s.start(members...)
			s.serve(members...)
		})
	}
}

// changeMembers repeats a change until it is made, or is refused as made already.
func (s *site) changeMembers(made error, change func(context.Context, *clientv3.Client) error) {
	s.t.Helper()
	s.insist(s.nodes[0], func(ctx context.Context, client *clientv3.Client) error {
		if err := change(ctx, client); err != made {
			return err
		}
		return nil
	})
}

func (s *site) addMember(members []*cluster.Node) *cluster.Node {
	node, err := s.NewMember(members)
	s.must(err)
	s.changeMembers(rpctypes.ErrPeerURLExist, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.MemberAdd(ctx, []string{node.PeerURL})
		return err
	})
	s.start(node)
	s.serve(node)
	return node
}

func (s *site) removeMember(node *cluster.Node) {
	var id uint64
	s.eventually(node, func() error {
		status, err := node.Status(s.ctx)
		if err == nil {
			id = status.Header.MemberId
		}
		return err
	})
	s.changeMembers(rpctypes.ErrMemberNotFound, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.MemberRemove(ctx, id)
		return err
	})
	node.Kill()
}

// The dead cluster has changed members more often, so its list looks the newer.
func TestEmptyMemberDoesNotJoinADeadCluster(t *testing.T) {
	s := openSite(t, 5)
	s.write(s.nodes[0], "saved", 10)
	s.removeMember(s.addMember(s.nodes))
	s.serve(s.nodes...)
	backup := s.backUp()
	wiped, ghost := s.nodes[3], s.nodes[4]
	cluster.Kill(s.nodes...)
	returnOldFolder := s.setAside(ghost.DataDir)
	s.restore(backup, time.Now(), s.nodes...)
	s.start(s.nodes...)
	s.write(s.nodes[0], "new", 10)
	s.serve(s.nodes...)

	// The ghost hears only the wiped member, so nobody tells it that it is outnumbered.
	ghost.Kill()
	returnOldFolder()
	s.Partition([]*cluster.Node{ghost}, s.nodes[:3])
	s.wipe(wiped)
	s.start(ghost)
	require.Empty(t, s.tempt(ghost))
	s.start(wiped)
	s.serve(s.nodes[:4]...)
}

// forgetWrites leaves the latest writes only in the folder of the first node, and kills every node.
// The laggards never had them, and forget takes them from the rest. It returns all but the first.
func (s *site) forgetWrites(prepare func(*cluster.Node) (forget func())) []*cluster.Node {
	majority := len(s.nodes)/2 + 1
	holder, forgetful, laggards := s.nodes[0], s.nodes[1:majority], s.nodes[majority:]
	s.write(holder, "early", 10)
	s.serve(s.nodes...)
	var forgets []func()
	for _, node := range forgetful {
		forgets = append(forgets, prepare(node))
	}
	cluster.Kill(laggards...)
	s.write(holder, "late", 50)
	s.serve(holder)
	s.write(holder, "last", 1) // With it, the holder's log records that the rest have committed.
	cluster.Kill(s.nodes...)
	for _, forget := range forgets {
		forget()
	}
	return s.nodes[1:]
}

// copied prepares to put a copy of the node's folder back.
func (s *site) copied(putBack func(*cluster.Node, string) error) func(*cluster.Node) func() {
	return func(node *cluster.Node) func() {
		s.must(node.SaveData(node.DataDir + ".copy"))
		return func() { s.must(putBack(node, node.DataDir+".copy")) }
	}
}

func TestCopiedFoldersWaitForTheNodeThatHoldsTheWrites(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := openSite(t, size)
			others := s.forgetWrites(s.copied((*cluster.Node).RollBack))
			s.start(others...)
			require.Empty(t, s.tempt(others...))
			s.start(s.nodes...)
			s.serve(s.nodes...)
		})
	}
}

// A set-up script repeats its restore command when it finds a new disk.
func TestMemberThatIsRestoredAgainWaitsToo(t *testing.T) {
	s := openSite(t, 3)
	backup, epoch := s.backUp(), time.Now()
	s.restore(backup, epoch, s.nodes...)
	s.start(s.nodes...)
	others := s.forgetWrites(func(node *cluster.Node) func() {
		return func() { s.restore(backup, epoch, node) }
	})
	s.start(others...)
	require.Empty(t, s.tempt(others...))
	s.start(s.nodes...)
	s.serve(s.nodes...)
}

// An operator wrongly vouches for a disk that was rolled back in a power cut. The writes are then
// lost to the cluster, and the node that holds them must neither serve nor destroy them.
func TestNodeThatHoldsAnAbandonedHistoryStopsAndKeepsIt(t *testing.T) {
	s := openSite(t, 3)
	holder := s.nodes[0]
	others := s.forgetWrites(s.copied((*cluster.Node).RollBackInPlace))
	held := len(s.keys)
	s.keys = slices.DeleteFunc(s.keys, func(key string) bool { return !strings.Contains(key, "early") })
	s.must(others[0].DeleteRestartNote())
	s.start(others...)
	s.must(others[0].Vouch())
	s.write(others[0], "instead", 100)
	for range 3 {
		s.start(holder)
		s.stops(holder)
	}
	s.holds(holder, held)
	s.serve(others...)
}

func TestWipedMajorityFoundsNoSecondCluster(t *testing.T) {
	s := openSite(t, 3)
	wiped, survivor := s.nodes[:2], s.nodes[2]
	s.write(survivor, "kept", 50)
	s.serve(s.nodes...)
	survivor.Pause()
	s.wipe(wiped...)
	s.start(wiped...)
	require.Empty(t, s.tempt(wiped...))
	survivor.Resume()
	s.tempt(s.nodes...)
	survivor.Kill()
	s.holds(survivor, 50)
}

func TestFoundingWaitsForEveryMember(t *testing.T) {
	s := layOutSite(t, 3)
	early, late := s.nodes[:2], s.nodes[2]
	s.start(early...)
	require.Empty(t, s.tempt(early...))
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(strings.Split(early[0].LogTail(), "\n"), func(line string) bool {
			return strings.Contains(line, "wait") && (strings.Contains(line, late.PeerURL) || strings.Contains(line, late.Name))
		})
	}, trial.Patience, 100*time.Millisecond, "the log does not say who is awaited")
	s.start(late)
	s.serve(s.nodes...)
}

// Every machine is set up again while one node of the first cluster is frozen. It has the only copy.
func TestSurvivorOfAnEarlierClusterStopsAndKeepsItsData(t *testing.T) {
	s := openSite(t, 3, shortLog)
	leader, err := s.Leader(s.ctx)
	s.must(err)
	survivor := cluster.Except(s.nodes, leader)[0]
	others := cluster.Except(s.nodes, survivor)
	s.writeUntilTrimmed()
	held := len(s.keys)
	survivor.Pause()
	s.wipe(others...)
	twin, err := s.NewTwin(survivor, s.nodes)
	s.must(err)
	s.Route(survivor, twin)
	s.keys = nil
	s.start(append(others, twin)...)
	s.serve(append(others, twin)...)

	twin.Kill()
	s.Route(survivor, survivor)
	survivor.Resume()
	s.write(others[0], "second", 2*held) // The new log passes the end of the old.
	s.stops(survivor)
	s.start(survivor)
	s.stops(survivor)
	s.holds(survivor, held)
	s.serve(others...)
}

func TestClusterFoundedAgainSharesNoLeaseID(t *testing.T) {
	s := openSite(t, 3)
	grant := func() (id clientv3.LeaseID) {
		s.insist(s.nodes[0], func(ctx context.Context, client *clientv3.Client) error {
			lease, err := client.Grant(ctx, 600)
			if err == nil {
				id = lease.ID
			}
			return err
		})
		return id
	}
	old := grant()
	s.wipe(s.nodes...)
	s.start(s.nodes...)
	s.serve(s.nodes...)
	require.NotEqual(t, old, grant())
	require.ErrorIs(t, s.call(s.nodes[0], trial.Patience, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.KeepAliveOnce(ctx, old)
		return err
	}), rpctypes.ErrLeaseNotFound)
}
