package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

func tidewater(t *testing.T, args ...string) string {
	output, err := exec.Command(os.Getenv(cluster.BinaryEnv), args...).CombinedOutput()
	require.NoError(t, err, "tidewater %v: %s", args, output)
	return string(output)
}

// restoreAll replaces every node's data with the backup, and starts the nodes.
func restoreAll(t *testing.T, c *cluster.Cluster, backup string, flags ...string) {
	identity := []string{"--name", "--data-dir", "--initial-advertise-peer-urls", "--initial-cluster", "--initial-cluster-token"}
	cluster.Kill(c.Nodes()...)
	epoch := fmt.Sprint("--epoch=", time.Now().Unix())
	for _, node := range c.Nodes() {
		require.NoError(t, node.Wipe())
		own := slices.DeleteFunc(slices.Clone(node.Flags), func(flag string) bool {
			name, _, _ := strings.Cut(flag, "=")
			return !slices.Contains(identity, name)
		})
		tidewater(t, slices.Concat([]string{"restore", backup, "--no-rehearsal", epoch}, own, flags)...)
	}
	require.NoError(t, c.StartAll())
}

// etcd 14303, 16028: restoring a backup rewound revisions without telling watchers.
func TestKnown22RestoreNeverReusesRevisions(t *testing.T) {
	t.Parallel()
	dir := keptDir(t)
	c := cluster.StartT(t, cluster.Config{Size: 3, Dir: dir})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	// The restore loses revisions on purpose, so the usual checks of the record do not apply.
	recorder := history.NewRecorder("/")
	client, err := load.Dial(recorder, c.Endpoints()...)
	require.NoError(t, err)
	defer client.Close()
	insist := func(call func() history.Op) history.Op {
		op, err := load.Insist(ctx, call)
		require.NoError(t, err)
		return op
	}
	lead := func() (grant, won history.Op) {
		grant = insist(func() history.Op { return client.Grant(ctx, sessionTTL) })
		return grant, insist(func() history.Op { return client.Campaign(ctx, "/leader", grant.Lease) })
	}

	kept := insist(func() history.Op { return client.Put(ctx, "/key", 0, 0) })
	backup := filepath.Join(dir, "backup")
	tidewater(t, "backup", backup, "--endpoints="+strings.Join(c.Endpoints(), ","))

	// Twice from one backup, since the second must also pass all that followed the first.
	for range 2 {
		oldGrant, oldLeader := lead()
		lost := insist(func() history.Op { return client.Put(ctx, "/key", 0, 0) })
		watch := client.Etcd.Watch(ctx, "/key", clientv3.WithRev(lost.Revision))
		require.NotEmpty(t, (<-watch).Events)
		renewed := recorder.Now()
		require.Equal(t, history.OK, client.Renew(ctx, oldGrant.Lease))

		restoreAll(t, c, backup, sized([]string{"--hold-grants=" + sessionTTL.String()}, nil)...)
		read := insist(func() history.Op { return client.Get(ctx, kept.Range) })
		require.Equal(t, kept.Value, read.KVs[0].Value)
		require.Greater(t, read.Revision, lost.Revision)
		failure := <-watch
		require.ErrorIs(t, failure.Err(), rpctypes.ErrCompacted)
		require.True(t, insist(func() history.Op { return client.Fenced(ctx, oldLeader) }).Failed)

		_, newLeader := lead()
		require.Greater(t, newLeader.Token, lost.Revision)
		require.Greater(t, newLeader.Return, renewed+sessionTTL, "a leader from the lost period may still be acting")
		insist(func() history.Op { return client.Release(ctx, newLeader) })
	}
}

// A backup holds every write acknowledged before it began, even if its node hears of them late.
func TestBackupFromALaggingNodeMissesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Replicas: 1, BallastMiB: 2, Flags: frequentCheckpoints})
	s.Load.Registers(pause)
	leader, followers := s.roles()
	for _, node := range []*cluster.Node{followers[0], s.Replicas[0]} {
		s.SetLinks(s.Members(), []*cluster.Node{node}, cluster.Link{Delay: 300 * time.Millisecond})
		last := s.insist(func() history.Op { return s.On(leader).Put(s.ctx, s.Load.Key("last"), 0, 0) })
		backup := filepath.Join(t.TempDir(), "backup")
		tidewater(t, "backup", backup, "--endpoints="+node.ClientURL)
		said := regexp.MustCompile(`revision (\d+)`).FindStringSubmatch(tidewater(t, "backup", "verify", backup))
		require.NotNil(t, said)
		revision, err := strconv.ParseInt(said[1], 10, 64)
		s.must(err)
		require.GreaterOrEqual(t, revision, last.Revision, "the backup from %v", node)
		s.must(s.Mend())
	}
}
