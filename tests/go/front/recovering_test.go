package front

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/connectivity"

	"tidewater/tests/internal/cluster"
)

func TestNodeGreetsNoClientUntilItCanServeButAnswersProbes(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	_, followers := r.roles()
	node := followers[0]
	node.Kill()
	r.Isolate(node)
	r.must(node.Start())
	r.await("the metrics", func() bool {
		_, err := node.Metric("tidewater_serving")
		return err == nil
	})
	for _, web := range []*http.Client{r.web(1), r.web(2)} {
		alive, _ := r.fetch(web, node.ClientURL+"/livez", "")
		ready, _ := r.fetch(web, node.ClientURL+"/readyz", "")
		status, _ := r.fetch(web, node.ClientURL+"/v3/maintenance/status", "{}")
		require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK}, []int{alive, ready, status})
	}

	conn := r.connect(node)
	conn.Connect()
	conn.WaitForStateChange(r.ctx, connectivity.Idle)
	held, cancel := context.WithTimeout(r.ctx, 6*time.Second)
	defer cancel()
	require.False(t, conn.WaitForStateChange(held, connectivity.Connecting), "the connection is %v", conn.GetState())
	r.Heal()
	_, err := pb.NewKVClient(conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")})
	r.must(err)
}

func TestNodeThatStaysBehindLeavesTheRotation(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	slow := followers[0]
	conn := r.connect(slow)
	put := func() {
		_, err := pb.NewKVClient(conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")})
		r.must(err)
	}
	put()
	r.SetLink(leader, slow, cluster.Link{BytesPerSecond: 200_000})
	other := r.client(leader)
	for i := range 400 {
		r.put(other, fmt.Sprint("bulk/", i), mebibyte[:10_000])
	}
	r.await("the connection to be sent away", func() bool { return conn.GetState() != connectivity.Ready })
	r.Heal()
	r.await("the node to be ready", func() bool { return slow.Ready() == nil })
	put()
}

// hangLog makes the node's output, from its next start, a pipe that is full and never read.
func (r *rig) hangLog(node *cluster.Node) {
	file, pipe := node.LogPath, filepath.Join(r.t.TempDir(), "log")
	r.must(syscall.Mkfifo(pipe, 0o600))
	unread, err := syscall.Open(pipe, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	r.must(err)
	r.t.Cleanup(func() { syscall.Close(unread) })
	node.LogPath = pipe
	r.must(node.Restart())
	node.LogPath = file
	for err == nil {
		_, err = syscall.Write(unread, []byte{'\n'})
	}
	require.ErrorIs(r.t, err, syscall.EAGAIN)
}

func TestHungLogReaderStopsNeitherWritesNorAnExit(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 3})
	for _, node := range r.Nodes() {
		r.hangLog(node)
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	r.must(r.WaitReady(ctx))
	leader, followers := r.roles()
	leader.Kill()
	r.must(followers[0].WaitReady(ctx))
	r.put(r.client(followers[0]), "key", "")
	_, err := followers[0].Metric("tidewater_log_lines_dropped_total")
	r.must(err)
	r.must(followers[0].Stop(ctx))

	// A node that cannot go on must exit, or nothing restarts it.
	r.must(os.RemoveAll(leader.DataDir))
	r.must(os.WriteFile(leader.DataDir, nil, 0o600))
	r.hangLog(leader)
	r.await("the node to exit", func() bool { return !leader.Running() })
}
