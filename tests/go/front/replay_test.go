package front

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// A full quota refuses a transaction that shrinks the store in format 2, and takes it in format 3.
// The refused one is in the log, and this build must refuse it again when it replays that.
func TestLogOfTheLastReleaseReplaysByItsOwnRules(t *testing.T) {
	releases := filepath.SplitList(os.Getenv("TIDEWATER_RELEASE_BINS"))
	if len(releases) < 2 {
		t.Skip("set TIDEWATER_RELEASE_BINS to the paths of the releases' servers")
	}
	r := newRig(t, cluster.Config{Size: 1, Command: cluster.Command(releases[1]), Flags: []string{"--quota-backend-bytes=1000000"}})
	client, value := r.client(r.first), strings.Repeat("x", 900_000)
	r.put(client, "old", value)
	exchange := func() error {
		_, err := client.Txn(r.ctx).Then(clientv3.OpDelete("old"), clientv3.OpPut("new", value)).Commit()
		return err
	}
	hashAfterReplay := func() (before, after uint32) {
		hash := func() uint32 {
			reply, err := r.client(r.first).HashKV(r.ctx, r.first.ClientURL, 0)
			r.must(err)
			return reply.Hash
		}
		before = hash()
		r.first.Kill()
		r.first.Install(os.Getenv(cluster.BinaryEnv))
		r.must(r.first.Start())
		r.must(r.first.WaitReady(r.ctx))
		return before, hash()
	}
	require.ErrorContains(t, exchange(), "database space exceeded")
	before, after := hashAfterReplay()
	require.Equal(t, before, after)

	r.await("the rules of format 3", func() bool { return exchange() == nil })
	before, after = hashAfterReplay()
	require.Equal(t, before, after)
}
