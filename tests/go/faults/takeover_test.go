package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

const (
	ledgerKeys = "/ledger/"
	lockTTL    = 2 * time.Second
	// defaultHold has takeOver leave that flag out.
	defaultHold = "--hold-grants="
	// noPurpose has it give neither --rehearsal nor --no-rehearsal.
	noPurpose = "--no-rehearsal="
)

type takeoverResult struct {
	Cluster, Predecessor string
	Rehearsal            bool
	KeptRevision         int64 `json:"kept_revision"`
	FirstRevision        int64 `json:"first_revision"`
	HeldSeconds          int   `json:"grants_held_seconds"`
}

// takeoverCommand takes flags that replace the usual ones.
func (s *site) takeoverCommand(survivors []*cluster.Node, flags ...string) *exec.Cmd {
	var urls []string
	for _, node := range survivors {
		urls = append(urls, node.PeerURL)
	}
	arguments := []string{"takeover", "--json", "--no-rehearsal", "--timeout=1m", "--hold-grants=" + lockTTL.String(), "--survivors=" + strings.Join(urls, ",")}
	command := exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), arguments...)
	for _, flag := range flags {
		name, _, _ := strings.Cut(flag, "=")
		command.Args = slices.DeleteFunc(command.Args, func(given string) bool {
			return strings.HasPrefix(given+"=", name+"=") || name == "--rehearsal" && given == "--no-rehearsal"
		})
		if flag != defaultHold && flag != noPurpose {
			command.Args = append(command.Args, flag)
		}
	}
	return command
}

// takeOver runs the command. Its error holds what the command printed.
func (s *site) takeOver(survivors []*cluster.Node, flags ...string) (result takeoverResult, err error) {
	var output, complaint bytes.Buffer
	command := s.takeoverCommand(survivors, flags...)
	command.Stdout, command.Stderr = &output, &complaint
	s.must(s.StartBeside(survivors[0], command))
	if command.Wait() != nil {
		return result, errors.New(complaint.String())
	}
	err = json.Unmarshal(output.Bytes(), &result)
	return result, err
}

// tenure is a time in which one client had a right to believe that it held the lock.
type tenure struct {
	token       int64
	from, until time.Time
}

// ledger records what the clients of every node are told.
type ledger struct {
	sync.Mutex
	// puts has the keys that were acknowledged at each revision. Every put has a key of its own.
	puts    map[int64][]string
	tenures []*tenure
}

// record runs a writer and a contender for one lock against each node, until stop is called.
func (s *site) record(nodes []*cluster.Node) (l *ledger, stop func()) {
	l = &ledger{puts: map[int64][]string{}}
	ctx, cancel := context.WithCancel(s.ctx)
	var clients sync.WaitGroup
	for _, node := range nodes {
		for _, work := range []func(context.Context, *clientv3.Client) error{l.write, l.hold} {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					// Most calls fail around the takeover. Only successes promise anything.
					_ = s.call(node, time.Second, work)
				}
			})
		}
	}
	stop = func() { cancel(); clients.Wait() }
	s.t.Cleanup(stop)
	return l, stop
}

func (l *ledger) write(ctx context.Context, client *clientv3.Client) (err error) {
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		err = l.put(ctx, client)
	}
	return err
}

func (l *ledger) put(ctx context.Context, client *clientv3.Client) error {
	key := fmt.Sprint(ledgerKeys, client.Endpoints(), time.Now().UnixNano())
	reply, err := client.Put(ctx, key, "")
	if err == nil {
		l.Lock()
		defer l.Unlock()
		l.puts[reply.Header.Revision] = append(l.puts[reply.Header.Revision], key)
	}
	return err
}

// hold takes the lock if it is free, and renews it until ctx ends. It never releases it.
func (l *ledger) hold(ctx context.Context, client *clientv3.Client) error {
	asked := time.Now()
	lease, err := client.Grant(ctx, int64(lockTTL.Seconds()))
	if err != nil {
		return err
	}
	isFree := clientv3.Compare(clientv3.CreateRevision("/lock"), "=", 0)
	reply, err := client.Txn(ctx).If(isFree).Then(clientv3.OpPut("/lock", "", clientv3.WithLease(lease.ID))).Commit()
	if err != nil || !reply.Succeeded {
		return err
	}
	held := &tenure{token: reply.Header.Revision, from: time.Now()}
	l.Lock()
	l.tenures = append(l.tenures, held)
	l.Unlock()
	for ; err == nil; time.Sleep(200 * time.Millisecond) {
		held.until, asked = asked.Add(lockTTL), time.Now()
		_, err = client.KeepAliveOnce(ctx, lease.ID)
	}
	return err
}

// awaitTenure waits until the lock has been granted once more.
func (s *site) awaitTenure(l *ledger, node *cluster.Node) {
	s.t.Helper()
	since := time.Now()
	s.eventually(node, func() error {
		l.Lock()
		defer l.Unlock()
		if len(l.tenures) == 0 || l.tenures[len(l.tenures)-1].from.Before(since) {
			return errors.New("nobody has taken the lock")
		}
		return nil
	})
}

// replay watches the ledger's keys in the revisions (after, through], and returns them by revision.
func (s *site) replay(node *cluster.Node, after, through int64) (map[int64]string, error) {
	events := map[int64]string{}
	return events, s.call(node, 30*time.Second, func(ctx context.Context, client *clientv3.Client) error {
		for reply := range client.Watch(ctx, ledgerKeys, clientv3.WithPrefix(), clientv3.WithRev(after+1)) {
			for _, event := range reply.Events {
				events[event.Kv.ModRevision] = string(event.Kv.Key)
			}
			if _, ended := events[through]; ended || reply.Err() != nil {
				return reply.Err()
			}
		}
		return ctx.Err()
	})
}

func (s *site) checkLedger(l *ledger, result takeoverResult, survivors []*cluster.Node) {
	s.t.Helper()
	for i, next := range l.tenures[1:] {
		require.Greater(s.t, next.token, l.tenures[i].token, "a token fell")
		require.True(s.t, next.from.After(l.tenures[i].until), "two holders: %+v and %+v", l.tenures[i], next)
	}
	var last int64
	for revision, keys := range l.puts {
		require.Len(s.t, keys, 1, "revision %d was reused", revision)
		last = max(last, revision)
	}
	require.Greater(s.t, last, result.FirstRevision)
	for _, node := range survivors {
		events, err := s.replay(node, 1, last)
		s.must(err)
		var lost []int64
		for revision, keys := range l.puts {
			if _, kept := events[revision]; !kept && result.KeptRevision < revision && revision < result.FirstRevision {
				lost = append(lost, revision)
			} else {
				require.Equal(s.t, keys[0], events[revision], "the watch at revision %d", revision)
			}
		}
		require.NotEmpty(s.t, lost, "the survivors lacked no write")
		for _, seen := range []int64{slices.Min(lost), slices.Max(lost)} {
			_, err := s.replay(node, seen, last)
			require.ErrorIs(s.t, err, rpctypes.ErrCompacted, "a watch resumed after the lost revision %d", seen)
		}
	}
}

func TestTakeoverKeepsItsPromisesToRecordedClients(t *testing.T) {
	s := openSite(t, 5)
	lost, survivors := s.nodes[:3], s.nodes[3:]
	s.write(lost[0], "before", 10)
	s.serve(s.nodes...)
	_, err := s.takeOver(survivors)
	require.ErrorContains(t, err, "has not lost its majority")

	// The link fails first, so the survivors know nothing of the last writes and the last holder.
	ledger, stop := s.record(s.nodes)
	s.awaitTenure(ledger, lost[0])
	s.Partition(lost, survivors)
	s.awaitTenure(ledger, lost[0])
	s.insist(lost[0], ledger.put)
	cluster.Kill(lost...)
	_, err = s.takeOver(survivors[:1])
	require.ErrorContains(t, err, "add it to --survivors")

	var results [2]takeoverResult
	s.must(each(2, 2, func(operator int) (err error) {
		results[operator], err = s.takeOver(survivors)
		return err
	}))
	require.Equal(t, results[0], results[1])
	s.awaitTenure(ledger, survivors[0])
	s.Heal()
	s.refuseToStart("superseded by cluster "+results[0].Cluster, lost...)
	s.awaitTenure(ledger, survivors[0])
	stop()
	s.checkLedger(ledger, results[0], survivors)

	// The survivor whose log was not taken has kept its old data.
	kept, _ := filepath.Glob(filepath.Join(survivors[0].DataDir, "superseded-*"))
	more, _ := filepath.Glob(filepath.Join(survivors[1].DataDir, "superseded-*"))
	kept = append(kept, more...)
	require.Len(t, kept, 1)
	tidewater(t, "backup", filepath.Join(t.TempDir(), "backup"), "--from-data-dir="+kept[0])

	s.wipe(lost[0])
	tidewater(t, "member", "add", lost[0].Name, "--peer-urls="+lost[0].PeerURL, "--endpoints="+survivors[0].ClientURL)
	s.start(lost[0])
	s.eventually(lost[0], func() error {
		return exec.Command(os.Getenv(cluster.BinaryEnv), "member", "promote", lost[0].Name, "--endpoints="+survivors[0].ClientURL).Run()
	})
	s.serve(lost[0])
}

func TestTakeoverByReplicasStopsAnOldSiteThatAlreadyServes(t *testing.T) {
	s := openSite(t, 3)
	replicas := []*cluster.Node{s.addReplica(), s.addReplica()}
	s.write(s.nodes[0], "before", 10)
	s.serve(replicas...)
	cluster.Kill(s.nodes...)
	result, err := s.takeOver(replicas)
	s.must(err)

	// They vote from now on, though their flags still say --replica-of.
	cluster.Kill(replicas...)
	s.start(s.nodes...)
	s.serve(s.nodes...)
	s.start(replicas...)
	for _, node := range s.nodes {
		s.awaitLog(node, "superseded by cluster "+result.Cluster)
	}
	s.write(replicas[0], "after", 10)
	s.serve(replicas...)
	cluster.Kill(s.Nodes()...)
	s.refuseToStart("superseded by cluster "+result.Cluster, s.nodes...)
}

func TestTakeoverCanBeInterruptedRepeatedAndFollowedByAnother(t *testing.T) {
	s := openSite(t, 5, separateLog)
	survivors := s.nodes[3:]
	s.write(s.nodes[0], "before", 10)
	s.serve(s.nodes...)
	cluster.Kill(s.nodes[:3]...)

	interrupted := s.takeoverCommand(survivors)
	s.must(s.StartBeside(survivors[0], interrupted))
	s.awaitLog(survivors[0], "restarts to take part in takeover")
	_ = interrupted.Process.Kill()
	_ = interrupted.Wait()
	cluster.Kill(survivors...)
	s.start(survivors...)
	first, err := s.takeOver(survivors)
	s.must(err)
	repeated, err := s.takeOver(survivors)
	s.must(err)
	require.Equal(t, first, repeated)
	s.write(survivors[0], "between", 10)
	s.serve(survivors...)

	survivors[0].Kill()
	second, err := s.takeOver(survivors[1:])
	s.must(err)
	require.Equal(t, first.Cluster, second.Predecessor)
	s.serve(survivors[1])
	_, err = s.replay(survivors[1], first.KeptRevision+1, second.FirstRevision)
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	s.refuseToStart("superseded by cluster "+second.Cluster, s.nodes[:4]...)
}

// unfinishedTakeover returns the id of the takeover to which a survivor other than the founder is pledged.
func (s *site) unfinishedTakeover(pledged *cluster.Node) string {
	_, err := s.takeOver([]*cluster.Node{pledged})
	require.ErrorContains(s.t, err, "--abandon ")
	return abandonedID.FindStringSubmatch(err.Error())[1]
}

func TestMembersThatWereRefilledSinceATakeoverStopTheLostSite(t *testing.T) {
	s := openSite(t, 1)
	survivors := []*cluster.Node{s.addReplica(), s.addReplica(), s.addReplica()}
	s.nodes[0].Kill()
	result, err := s.takeOver(survivors)
	s.must(err)
	s.serve(survivors...)
	// A member that was added or refilled has the membership, and no record of its own.
	cluster.Kill(survivors...)
	s.must(os.Remove(filepath.Join(survivors[0].DataDir, "takeover")))
	survivors[0].Flags = slices.DeleteFunc(survivors[0].Flags, func(flag string) bool { return strings.HasPrefix(flag, "--replica-of") })
	s.start(survivors[0], s.nodes[0])
	s.awaitSuperseded(result.Cluster, s.nodes[0])
}

func TestTakeoverThatLosesASurvivor(t *testing.T) {
	// strand leaves one survivor pledged to a takeover whose founder has opened, and waits for it.
	strand := func(s *site) (founder, pledged *cluster.Node, takeover string) {
		s.write(s.nodes[0], "before", 10)
		s.serve(s.nodes...)
		founder, pledged = s.nodes[3], s.nodes[4]
		s.Isolate(pledged)
		s.write(s.nodes[0], "only on the founder", 1)
		s.serve(founder)
		cluster.Kill(s.nodes...)
		s.ResetConnections(pledged)
		s.Heal()
		s.Partition(s.nodes[3:4], s.nodes[4:])
		s.start(founder, pledged)
		command := s.takeoverCommand(s.nodes[3:])
		s.must(s.StartBeside(s.nodes[0], command))
		s.awaitLog(founder, "Done")
		require.Empty(s.t, s.tempt(founder), "it served while it was the only one of two to have the data")
		_ = command.Process.Kill()
		_ = command.Wait()
		return founder, pledged, s.unfinishedTakeover(pledged)
	}
	t.Run("can be abandoned", func(t *testing.T) {
		s := openSite(t, 5)
		founder, pledged, takeover := strand(s)
		founder.Kill()
		result, err := s.takeOver(s.nodes[4:], "--abandon="+takeover)
		s.must(err)
		s.keys = s.keys[:10]
		s.serve(pledged)
		s.Heal()
		s.refuseToStart("superseded by cluster "+result.Cluster, founder)
	})
	t.Run("can go on without the other", func(t *testing.T) {
		s := openSite(t, 5)
		founder, pledged, takeover := strand(s)
		pledged.Kill()
		result, err := s.takeOver([]*cluster.Node{founder})
		s.must(err)
		require.Equal(t, takeover, result.Cluster)
		s.write(founder, "after", 1)
		s.serve(founder)
	})
	t.Run("can be withdrawn", func(t *testing.T) {
		s := openSite(t, 5)
		founder, pledged, takeover := strand(s)
		cluster.Kill(founder, pledged)
		pledged.SetFlag("--ignore-successor", takeover)
		s.start(s.nodes[0], s.nodes[1], s.nodes[2], pledged)
		s.serve(pledged)
	})
}
