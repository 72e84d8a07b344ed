package front

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func TestTakeoverFromTheLastReleaseNeedsEveryMemberThatAnswers(t *testing.T) {
	config := onLastRelease(t)
	config.Size, config.Direct = 5, true
	r := newRig(t, config)
	nodes := r.Nodes()
	r.moveToThisBuild(nodes[0])
	takeOver := func(flags ...string) string {
		arguments := append([]string{"takeover", "--survivors=" + nodes[0].PeerURL}, flags...)
		// The output says whether the command refused.
		output, _ := exec.CommandContext(r.ctx, os.Getenv(cluster.BinaryEnv), arguments...).CombinedOutput()
		return string(output)
	}
	cluster.Kill(nodes[2:]...)
	require.Contains(t, takeOver("--no-rehearsal"), "add it to --survivors")
	nodes[1].Kill()
	require.Contains(t, takeOver("--no-rehearsal"), "has taken over")
}
