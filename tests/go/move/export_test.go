package move

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/tests/internal/cluster"
)

// churn makes changes of every kind to a few keys. It returns its last revision, which is a deletion.
func churn(ctx context.Context, client *clientv3.Client, seed uint64) int64 {
	random := rand.New(rand.NewPCG(seed, 0))
	key := func() string { return fmt.Sprintf("/data/%02d\xff", random.IntN(100)) }
	value := func() string { return strings.Repeat("v", 1<<random.IntN(14)-1) }
	lease := must(client.Grant(ctx, 600)).ID
	for range 100 {
		switch random.IntN(10) {
		case 0:
			must(client.Delete(ctx, key()[:7], clientv3.WithPrefix(), clientv3.WithPrevKV()))
		case 1:
			must(client.Put(ctx, key(), value(), clientv3.WithLease(lease)))
		case 2:
			must(client.Txn(ctx).Then(clientv3.OpPut(key()+"b", value()), clientv3.OpDelete(key()), clientv3.OpPut(key()+"a", "")).Commit())
		default:
			must(client.Put(ctx, key(), value()))
		}
	}
	must(client.Put(ctx, fmt.Sprint("/lasting/", seed), strings.Repeat("large", 10_000)))
	must(client.Put(ctx, "/brief", ""))
	return must(client.Delete(ctx, "/brief")).Header.Revision
}

func TestEtcdReadsThePastAlikeWhereverItWasCompacted(t *testing.T) {
	for _, compaction := range []string{"never", "midway", "at the end"} {
		t.Run(compaction, func(t *testing.T) {
			t.Parallel()
			ctx, s := t.Context(), start(t, 1)
			client := s.dial("")
			must(clientv3.RetryLeaseClient(client).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{ID: -7, TTL: 600}))
			midway, last := churn(ctx, client, 4), churn(ctx, client, 5)
			if point := map[string]int64{"midway": midway - 1, "at the end": last}[compaction]; point > 0 {
				must(client.Compact(ctx, point))
			}
			s.run("read-only", "on")
			report := s.export()
			before, rules := readPast(t, client, report.OldestRevision, last), readRules(ctx, client)
			s.becomeEtcd(report.File)
			client = s.dial("")
			require.Equal(t, before, readPast(t, client, report.OldestRevision, last))
			require.Equal(t, rules, readRules(ctx, client))

			// etcd can change every page, and knows each key's creation and version.
			for _, old := range must(client.Get(ctx, "", clientv3.WithPrefix())).Kvs {
				last++
				require.Equal(t, last, must(client.Put(ctx, string(old.Key), "")).Header.Revision)
				kv := must(client.Get(ctx, string(old.Key))).Kvs[0]
				require.Equal(t, []int64{old.CreateRevision, old.Version + 1}, []int64{kv.CreateRevision, kv.Version})
			}
			must(client.Compact(ctx, last, clientv3.WithCompactPhysical()))
			s.run("backup", report.File, "--overwrite")
			checkBolt(t, report.File)
		})
	}
}

func TestTokensRiseThroughMovesInAndBack(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), start(t, 1)
	s.run("read-only", "on")
	s.becomeEtcd(s.export().File)
	client := s.dial("")
	revision := must(client.Put(ctx, "/lock", "", clientv3.WithLease(must(client.Grant(ctx, 600)).ID))).Header.Revision
	require.EqualValues(t, 2, revision)
	// The first import creates the key again, and each ends with a jump at which nothing changed.
	for _, option := range []string{"--hold-grants=0", "--keep-sessions"} {
		file := filepath.Join(t.TempDir(), "etcd.db")
		s.run("backup", file)
		s.becomeImport(file, option)
		s.run("read-only", "on")
		before := must(s.dial("").Get(ctx, "/lock"))
		require.Greater(t, before.Header.Revision, revision)
		report := s.export()
		s.becomeImport(report.File, "--keep-sessions")
		require.Equal(t, before.Kvs[0].String(), must(s.dial("").Get(ctx, "/lock")).Kvs[0].String())
		s.becomeEtcd(report.File)
		client = s.dial("")
		revision = must(client.Put(ctx, "/lock", "", clientv3.WithIgnoreLease())).Header.Revision
		require.Equal(t, before.Header.Revision+1, revision)
		require.Equal(t, before.Kvs[0].CreateRevision, must(client.Get(ctx, "/lock")).Kvs[0].CreateRevision)
	}
}

func TestAWaitingLockCallCanBeRepeatedOnEtcd(t *testing.T) {
	t.Parallel()
	s := start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	client := s.dial("")
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	request := func() *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: []byte("/lock"), Lease: int64(must(client.Grant(ctx, 600)).ID)}
	}
	held, waiting, outcome := must(locks.Lock(ctx, request())), request(), make(chan error)
	wait := func() {
		go func() {
			_, err := locks.Lock(ctx, waiting, grpc.WaitForReady(true))
			outcome <- err
		}()
		eventually(t, "the call waits", func() bool { return must(client.Get(ctx, "/lock/", clientv3.WithPrefix())).Count >= 2 })
	}
	wait()
	s.run("read-only", "on")
	report := s.export()
	require.Equal(t, 1, report.WaitingCalls)
	s.becomeEtcd(report.File)
	require.Error(t, <-outcome)
	wait()
	require.EqualValues(t, 1, must(client.Get(ctx, string(held.Key))).Count)
	must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	require.NoError(t, <-outcome)
}

func TestALengthenedLeaseKeepsItsTimeOnEtcd(t *testing.T) {
	t.Parallel()
	const ttl = 10
	ctx, s := t.Context(), start(t, 3)
	client := s.dial("")
	lease := must(client.Grant(ctx, ttl)).ID
	s.Delay(400*time.Millisecond, s.Nodes()...)
	eventually(t, "the lease is lengthened", func() bool {
		reply, err := client.KeepAliveOnce(ctx, lease)
		return err == nil && reply.TTL == 3*ttl
	})
	s.Delay(0, s.Nodes()...)
	s.run("read-only", "on")
	s.becomeEtcd(s.export().File)
	left := must(s.dial("").TimeToLive(ctx, lease))
	require.EqualValues(t, ttl, left.GrantedTTL)
	// etcd adds an election timeout to whatever it starts with.
	require.Greater(t, left.TTL, int64(ttl+2))
}

func TestABackupEndsItsSessionsUnlessTheClusterStayedReadOnly(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), start(t, 1)
	client, early, late := s.dial(""), filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "late")
	lease := must(client.Grant(ctx, 90)).ID
	must(client.Put(ctx, "/lock", "held", clientv3.WithLease(lease)))
	must(client.Put(ctx, "/plain", "kept"))
	s.run("backup", early)
	last := churn(ctx, client, 6)
	s.run("read-only", "on")
	s.run("backup", late)
	keys, rules := readKeys(ctx, client, 0), readRules(ctx, client)

	s.refuses("was taking writes", "--from", early, "--keep-sessions")
	report := s.export("--from", early)
	require.EqualValues(t, 90, report.WaitSeconds)
	s.becomeEtcd(report.File)
	client = s.dial("")
	found := must(client.Get(ctx, "", clientv3.WithPrefix())).Kvs
	require.Equal(t, []string{"held", "kept"}, []string{string(found[0].Value), string(found[1].Value)})
	require.Greater(t, found[0].CreateRevision, last)
	require.Greater(t, must(client.Put(ctx, "/new", "")).Header.Revision, found[0].CreateRevision)
	require.EqualValues(t, -1, must(client.TimeToLive(ctx, lease)).TTL)
	require.EqualValues(t, 90, must(client.TimeToLive(ctx, clientv3.LeaseID(found[0].Lease))).GrantedTTL)
	require.NotZero(t, (<-client.Watch(ctx, "/plain", clientv3.WithRev(last))).CompactRevision)

	s.becomeEtcd(s.export("--from", late, "--keep-sessions").File)
	client = s.dial("")
	require.Equal(t, keys, readKeys(ctx, client, 0))
	require.Equal(t, rules, readRules(ctx, client))
	require.NotZero(t, (<-client.Watch(ctx, "/brief", clientv3.WithRev(last))).CompactRevision)
	require.Greater(t, must(client.Put(ctx, "/new", "")).Header.Revision, last)
}

func TestABadExportIsRefusedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), start(t, 1)
	s.secure()
	root, backup := s.dial(s.login), filepath.Join(t.TempDir(), "backup")
	churn(ctx, root, 7)
	s.refuses("tidewater read-only on")
	output, _ := s.command("read-only", "on", "--user", "pw:word").CombinedOutput()
	require.Contains(t, string(output), "permission denied")
	s.run("read-only", "on")
	s.refuses("root role", "--user", "pw:word")
	s.refuses("etcd's quota", "--quota-backend-bytes", "50000")

	report := s.export()
	output, _ = s.command("export", "--etcd", report.File).CombinedOutput()
	require.Contains(t, string(output), "--overwrite")
	s.refuses("etcd snapshot already", "--from", report.File)
	s.run("backup", backup)
	output, _ = s.command("export", "--etcd", backup, "--from", backup, "--overwrite").CombinedOutput()
	require.Contains(t, string(output), "would replace the backup")
	sound := must(os.ReadFile(backup))
	for _, at := range []int{25, len(sound) / 2, len(sound) - 1} {
		sound[at] ^= 1
		require.NoError(t, os.WriteFile(backup, sound, 0o600))
		s.refuses("damaged", "--from", backup)
		sound[at] ^= 1
	}

	s.run("read-only", "off")
	must(root.RoleAdd(ctx, strings.Repeat("r", 40_000)))
	s.run("read-only", "on")
	s.refuses("etcd could not hold")
}

// exportUntilStopped starts an export, and suspends it once it has begun to read.
func (s *store) exportUntilStopped(file string) (resume func() (string, error)) {
	command := s.command("export", "--etcd", file)
	output := must(command.StderrPipe())
	require.NoError(s.t, command.Start())
	must(output.Read(make([]byte, 1)))
	require.NoError(s.t, command.Process.Signal(syscall.SIGSTOP))
	return func() (string, error) {
		require.NoError(s.t, command.Process.Signal(syscall.SIGCONT))
		return string(must(io.ReadAll(output))), command.Wait()
	}
}

func TestAnExportOutlivesItsNodeButNotAReturnToWrites(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), start(t, 3)
	client := s.dial("")
	// More than sockets and windows hold, and than one run of the sorter.
	for number := range 48 {
		must(client.Put(ctx, fmt.Sprint("/large/", 99-number), strings.Repeat("x", 1<<20)))
	}
	must(client.Compact(ctx, 40))
	s.run("read-only", "on")
	whole, file := s.export().File, filepath.Join(t.TempDir(), "etcd.db")

	resume := s.exportUntilStopped(file)
	s.restart()
	output, err := resume()
	require.NoError(t, err, output)
	require.True(t, bytes.Equal(must(os.ReadFile(whole)), must(os.ReadFile(file))), "the exports differ")

	resume = s.exportUntilStopped(file + "2")
	s.run("read-only", "off")
	must(client.Grant(ctx, 600))
	s.run("read-only", "on")
	output, err = resume()
	require.Error(t, err)
	require.Contains(t, output, "took writes during the export")
	require.Len(t, must(os.ReadDir(filepath.Dir(file))), 1)
}

func TestReadOnlyModeShowsAndOutlastsRestartsAndEndsNoLeaseEarly(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), start(t, 3)
	client := s.dial("")
	session := must(concurrency.NewSession(client, concurrency.WithTTL(60)))
	must(client.Put(ctx, "/brief", "", clientv3.WithLease(must(client.Grant(ctx, 6)).ID)))
	s.run("read-only", "on")
	began := time.Now()
	s.run("read-only", "on")
	s.restart()
	require.Equal(t, 3, strings.Count(s.run("status"), "read-only"))
	for _, endpoint := range s.Endpoints() {
		bare := must(grpc.NewClient(cluster.Address(endpoint), grpc.WithTransportCredentials(insecure.NewCredentials())))
		defer bare.Close()
		_, err := etcdserverpb.NewKVClient(bare).Put(ctx, &etcdserverpb.PutRequest{Key: []byte("/refused")})
		require.EqualError(t, err, "rpc error: code = Unavailable desc = there is no connection available")
	}
	time.Sleep(time.Until(began.Add(7 * time.Second)))

	locked := make(chan error, 1)
	go func() { locked <- concurrency.NewMutex(session, "/lock").Lock(ctx) }()
	refusals := func() (sum float64) {
		for _, node := range s.Nodes() {
			sum += metric(t, node, "tidewater_refusals_total")
		}
		return sum
	}
	before := refusals()
	eventually(t, "the lock is refused", func() bool { return refusals() >= before+3 })
	require.Empty(t, locked)
	s.run("read-only", "off")
	require.EqualValues(t, 1, must(client.Get(ctx, "/brief")).Count)
	require.NoError(t, <-locked, "a stock client repeats a refused write")
	eventually(t, "the lease ends", func() bool { return must(client.Get(ctx, "/brief")).Count == 0 })
	require.Zero(t, must(client.Get(ctx, "/refused")).Count)

	eventually(t, "both switches are audited", func() bool {
		var audit []byte
		for _, file := range must(filepath.Glob(filepath.Join(s.Nodes()[0].DataDir, "../*/audit/*"))) {
			audit = append(audit, must(os.ReadFile(file))...)
		}
		return regexp.MustCompile(`ReadOnlySet.*"mode":"on"`).Match(audit) && regexp.MustCompile(`ReadOnlySet.*"mode":"off"`).Match(audit)
	})
}

func TestRefusedWritesStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	const writes = 20
	ctx, s := t.Context(), start(t, 1)
	client := s.dial("")
	bare := must(grpc.NewClient(cluster.Address(s.Endpoints()[0]), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer bare.Close()
	unrepeated := etcdserverpb.NewKVClient(bare)
	logged := func() uint64 { return must(client.Status(ctx, s.Endpoints()[0])).RaftIndex }
	s.run("read-only", "on")
	before := logged()
	for range writes {
		_, err := unrepeated.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("/refused")})
		require.ErrorContains(t, err, "there is no connection available")
	}
	// The node may log a few entries of its own.
	require.Less(t, logged()-before, uint64(writes/2))
	// On a busy machine, the command's time can run out before any answer.
	eventually(t, "a refused command names the mode", func() bool {
		output, _ := s.command("put", "/refused", "x", "--timeout", "1s").CombinedOutput()
		return strings.Contains(string(output), "read-only")
	})
	s.run("read-only", "off")
	must(unrepeated.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("/taken")}))
}
