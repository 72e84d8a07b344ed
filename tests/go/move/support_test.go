// Package move tests the way in from a live etcd and the way back, with the real etcd and etcdutl.
//
// Both are built from this module's version. MOVE_ETCD_DIR may name a folder with others.
package move

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tidewater/tests/internal/cluster"
)

const patience = 60 * time.Second

var etcdDir = os.Getenv("MOVE_ETCD_DIR")

func TestMain(m *testing.M) {
	if etcdDir == "" {
		folder, err := os.MkdirTemp("", "etcd")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(folder)
		if output, err := exec.Command("go", "build", "-o", folder, "../cmd/etcd", "../cmd/etcdutl").CombinedOutput(); err != nil {
			panic(string(output))
		}
		etcdDir = folder
	}
	m.Run()
}

// store is a cluster whose addresses stay while its servers change.
type store struct {
	*cluster.Cluster
	t *testing.T
	// files is empty without TLS.
	files cluster.Credentials
	// login is root's, once authentication is on.
	login string
}

func start(t *testing.T, size int) *store {
	return &store{Cluster: cluster.StartT(t, cluster.Config{Size: size, Flags: []string{"--bcrypt-cost=4"}}), t: t}
}

// dial logs in by password, or by the certificate of the user "app" if login is empty.
func (s *store) dial(login string) *clientv3.Client {
	user, password, _ := strings.Cut(login, ":")
	client, err := clientv3.New(clientv3.Config{
		Endpoints: s.Endpoints(), TLS: cluster.TLS(s.Endpoints()[0]), Logger: zap.NewNop(),
		Username: user, Password: password, DialTimeout: patience,
	})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	return client
}

// secure switches on mutual TLS and authentication. "app" and "pw" may use the keys under /app/.
func (s *store) secure() {
	s.files = s.SecureT(s.t)
	s.addUsers()
}

func (s *store) addUsers() {
	ctx, admin := s.t.Context(), s.dial("")
	must(admin.RoleAdd(ctx, "root"))
	must(admin.RoleAdd(ctx, "apps"))
	must(admin.RoleGrantPermission(ctx, "apps", "/app/", "/app0", clientv3.PermissionType(clientv3.PermReadWrite)))
	must(admin.UserAdd(ctx, "root", "secret"))
	must(admin.UserAdd(ctx, "pw", "word"))
	must(admin.UserAddWithOptions(ctx, "app", "", &clientv3.UserAddOptions{NoPassword: true}))
	for user, role := range map[string]string{"root": "root", "pw": "apps", "app": "apps"} {
		must(admin.UserGrantRole(ctx, user, role))
	}
	must(admin.AuthEnable(ctx))
	s.login = "root:secret"
}

func (s *store) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), os.Getenv(cluster.BinaryEnv), args...)
	command.Env = append(os.Environ(), "TIDEWATER_ENDPOINTS="+strings.Join(s.Endpoints(), ","))
	if s.login != "" {
		command.Env = append(command.Env, "TIDEWATER_USER="+s.login,
			"TIDEWATER_CACERT="+s.files.CA, "TIDEWATER_CERT="+s.files.Cert, "TIDEWATER_KEY="+s.files.Key)
	}
	return command
}

// run returns what a tidewater command prints on standard output.
func (s *store) run(args ...string) string {
	s.t.Helper()
	command, complaints := s.command(args...), new(bytes.Buffer)
	command.Stderr = complaints
	output, err := command.Output()
	require.NoError(s.t, err, "%v: %s", args, complaints)
	return string(output)
}

// refuses expects an export to fail for the reason, and to leave nothing behind.
func (s *store) refuses(reason string, args ...string) {
	s.t.Helper()
	folder := s.t.TempDir()
	output, err := s.command(slices.Concat([]string{"export", "--etcd", filepath.Join(folder, "etcd.db")}, args)...).CombinedOutput()
	require.Error(s.t, err, "%s", output)
	require.Contains(s.t, string(output), reason)
	require.Empty(s.t, must(os.ReadDir(folder)))
}

type exported struct {
	File           string
	Revision       int64
	OldestRevision int64 `json:"oldest_revision"`
	WaitSeconds    int64 `json:"wait_seconds"`
	WaitingCalls   int   `json:"waiting_calls_dropped"`
}

func (s *store) export(args ...string) exported {
	s.t.Helper()
	var report exported
	args = append([]string{"export", "--json", "--etcd", filepath.Join(s.t.TempDir(), "etcd.db")}, args...)
	require.NoError(s.t, json.Unmarshal([]byte(s.run(args...)), &report))
	require.Equal(s.t, os.FileMode(0o600), must(os.Stat(report.File)).Mode())
	checkBolt(s.t, report.File)
	return report
}

// checkBolt runs bbolt's own check of the pages and of the order of keys.
func checkBolt(t *testing.T, file string) {
	db := must(bolt.Open(file, 0o400, &bolt.Options{ReadOnly: true, PreLoadFreelist: true}))
	defer db.Close()
	require.NoError(t, db.View(func(tx *bolt.Tx) error {
		for err := range tx.Check() {
			t.Error(err)
		}
		return nil
	}))
}

// prepareEtcd restores the file for each node, and has the node run etcd from its next start.
func (s *store) prepareEtcd(file string, nodes ...*cluster.Node) {
	for _, node := range nodes {
		node.SetFlag("--data-dir", filepath.Join(s.t.TempDir(), "etcd"))
		if s.login != "" {
			// One of etcd's simple tokens can reach a member before that knows it, which ends a watch for good.
			node.SetFlag("--auth-token", "jwt,sign-method=ES256,priv-key="+s.files.Key)
		}
		restore := []string{"snapshot", "restore", file}
		for _, flag := range node.Flags {
			if name, _, _ := strings.Cut(flag, "="); slices.Contains(memberFlags, name) {
				restore = append(restore, flag)
			}
		}
		output, err := exec.Command(filepath.Join(etcdDir, "etcdutl"), restore...).CombinedOutput()
		require.NoError(s.t, err, "%s", output)
		node.Install(filepath.Join(etcdDir, "etcd"))
	}
}

var memberFlags = []string{"--name", "--data-dir", "--initial-cluster", "--initial-cluster-token", "--initial-advertise-peer-urls"}

// restart stops every node before it starts any.
func (s *store) restart() {
	cluster.Kill(s.Nodes()...)
	require.NoError(s.t, s.StartAll())
	for _, node := range s.Nodes() {
		eventually(s.t, "the node is ready", func() bool { return node.Ready() == nil })
	}
}

func (s *store) becomeEtcd(file string) {
	s.prepareEtcd(file, s.Nodes()...)
	s.restart()
}

// becomeImport makes a lone node run Tidewater on an import of the file.
func (s *store) becomeImport(file string, args ...string) {
	node := s.Nodes()[0]
	node.Kill()
	node.SetFlag("--data-dir", filepath.Join(s.t.TempDir(), "imported"))
	s.run(slices.Concat([]string{"import", file}, args, node.Flags)...)
	node.Install(os.Getenv(cluster.BinaryEnv))
	s.restart()
}

// past is what a store says of a span of revisions.
type past struct {
	Reads  map[int64][]string
	Events []string
}

// readPast reads every key at about 20 revisions from first to last, and replays all events between them.
func readPast(t *testing.T, client *clientv3.Client, first, last int64) past {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	found := past{Reads: map[int64][]string{}}
	for step := range int64(21) {
		revision := first + (last-first)*step/20
		found.Reads[revision] = readKeys(ctx, client, revision)
	}
	if first > 1 {
		_, err := client.Get(ctx, "any", clientv3.WithRev(first-1))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
	}
	for reply := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(first), clientv3.WithPrevKV()) {
		require.NoError(t, reply.Err())
		for _, event := range reply.Events {
			if event.Kv.ModRevision <= last {
				found.Events = append(found.Events, fmt.Sprintf("%v %v after %v", event.Type, event.Kv, event.PrevKv))
			}
		}
		if count := len(reply.Events); count > 0 && reply.Events[count-1].Kv.ModRevision >= last {
			return found
		}
	}
	t.Fatalf("the watch did not reach revision %d", last)
	return found
}

func readKeys(ctx context.Context, client *clientv3.Client, revision int64) (keys []string) {
	for _, kv := range must(client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))).Kvs {
		keys = append(keys, kv.String())
	}
	return keys
}

// readRules lists the leases, users and roles.
func readRules(ctx context.Context, client *clientv3.Client) (rules []string) {
	for _, lease := range must(client.Leases(ctx)).Leases {
		found := must(client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()))
		slices.SortFunc(found.Keys, bytes.Compare)
		rules = append(rules, fmt.Sprintf("lease %x for %d s with %q", lease.ID, found.GrantedTTL, found.Keys))
	}
	for _, user := range must(client.UserList(ctx)).Users {
		rules = append(rules, fmt.Sprint("user ", user, must(client.UserGet(ctx, user)).Roles))
	}
	for _, role := range must(client.RoleList(ctx)).Roles {
		// etcd 3.5 lists no permission for it.
		if role != "root" {
			rules = append(rules, fmt.Sprint("role ", role, must(client.RoleGet(ctx, role)).Perm))
		}
	}
	slices.Sort(rules)
	return rules
}

// metric asks again if a busy node takes longer than a probe waits.
func metric(t *testing.T, node *cluster.Node, name string) (value float64) {
	eventually(t, "the node has "+name, func() bool {
		var err error
		value, err = node.Metric(name)
		return err == nil
	})
	return value
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	require.Eventually(t, holds, patience, 20*time.Millisecond, what)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
