package front

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tidewater/tests/internal/cluster"
)

// inMidUpgrade returns three nodes of 0.1.0, of which the first has been upgraded, and a token from that one.
func inMidUpgrade(t *testing.T, ttl string) (*rig, context.Context) {
	releases := filepath.SplitList(os.Getenv("TIDEWATER_RELEASE_BINS"))
	if len(releases) == 0 {
		t.Skip("set TIDEWATER_RELEASE_BINS to the paths of the releases' servers")
	}
	r := newRig(t, cluster.Config{Size: 3, Command: cluster.Command(releases[0]), Flags: []string{"--bcrypt-cost=4", "--auth-token-ttl=" + ttl}})
	r.enableAuth()
	r.moveToThisBuild(r.first)
	auth := pb.NewAuthClient(r.connect(r.first))
	r.await("a login", func() bool {
		_, err := auth.Authenticate(r.ctx, &pb.AuthenticateRequest{Name: "root", Password: "secret"})
		return err == nil
	})
	return r, (&secured{rig: r, auth: auth}).as("root")
}

func (r *rig) moveToThisBuild(node *cluster.Node) {
	r.must(node.Stop(r.ctx))
	node.Install(os.Getenv(cluster.BinaryEnv))
	r.must(node.Start())
	r.await("the node to be ready", func() bool { return node.Ready() == nil })
}

// readAnew reads on a connection that has not seen the token.
func (r *rig) readAnew(token context.Context, node *cluster.Node) error {
	conn := r.connect(node)
	defer conn.Close()
	_, err := pb.NewKVClient(conn).Range(token, &pb.RangeRequest{Key: []byte("any")})
	return err
}

func TestANewNodesTokenEndsOnAnOldNode(t *testing.T) {
	r, token := inMidUpgrade(t, "1")
	r.await("the token to end", func() bool {
		return errors.Is(r.readAnew(token, r.Nodes()[2]), rpctypes.ErrGRPCInvalidAuthToken)
	})
}

func TestATokenFromMidUpgradeOutlivesTheUpgrade(t *testing.T) {
	r, token := inMidUpgrade(t, "3600")
	for _, node := range r.Nodes()[1:] {
		r.await("an old node to take the token", func() bool { return r.readAnew(token, node) == nil })
		r.moveToThisBuild(node)
	}
	// The version of this file, which follows 12 bytes of kind, is the format.
	r.await("the format to rise", func() bool {
		identity, err := os.ReadFile(filepath.Join(r.first.DataDir, "identity"))
		return err == nil && identity[12] > 1
	})
	r.await("the token to pass", func() bool { return r.readAnew(token, r.first) == nil })
}
