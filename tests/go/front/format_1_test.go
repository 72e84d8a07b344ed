package front

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// The folders are those of 0.1.0. Its cluster leaves format 1 only once every member has said that it can.
func TestAVoterOfThisBuildJoinsOthersThatHaveYetToLeaveFormat1(t *testing.T) {
	release, dir := oldestRelease(t), t.TempDir()
	recording := "../../../crates/tidewater/tests/data/cluster-1.tar.gz"
	require.NoError(t, exec.Command("tar", "-xzf", recording, "-C", dir).Run())
	// The recorded addresses are fixed, so each test that uses them holds this socket.
	require.Eventually(t, func() bool {
		turn, err := net.ListenPacket("udp", "127.17.1.1:21380")
		if err == nil {
			t.Cleanup(func() { turn.Close() })
		}
		return err == nil
	}, 10*time.Minute, poll)

	for at, program := range []string{os.Getenv(cluster.BinaryEnv), release, release} {
		name, host := fmt.Sprint("n", at+1), fmt.Sprint("http://127.17.1.", at+1)
		node := exec.Command(program, "serve", "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", host+":21379", "--advertise-client-urls", host+":21379",
			"--listen-peer-urls", host+":21380", "--initial-advertise-peer-urls", host+":21380")
		node.Stderr = t.Output()
		require.NoError(t, node.Start())
		t.Cleanup(func() {
			_ = node.Process.Kill()
			_ = node.Wait()
		})
	}
	require.Eventually(t, func() bool {
		reply, err := http.Get("http://127.17.1.1:21379/readyz")
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}, patience, poll)
}
