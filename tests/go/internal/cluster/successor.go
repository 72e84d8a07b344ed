package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var restoredCluster = regexp.MustCompile(`in cluster (\w+)`)

// StartSuccessor restores a backup of the first node on a new one, as a cluster of its own. The first
// node is restarted and told to ignore it, so both clusters serve.
func (c *Cluster) StartSuccessor(ctx context.Context, restoreFlags ...string) (*Node, error) {
	first, backup := c.Nodes()[0], filepath.Join(c.config.Dir, "successor.backup")
	successor, err := c.newNode()
	if err != nil {
		return nil, err
	}
	if err := first.Stop(ctx); err != nil {
		return nil, err
	}
	if !strings.Contains(strings.Join(restoreFlags, " "), "--hold-grants") {
		restoreFlags = append(restoreFlags, "--hold-grants=0s")
	}
	var output []byte
	for _, arguments := range [][]string{
		{"backup", backup, "--from-data-dir=" + first.DataDir},
		slices.Concat([]string{"restore", backup, "--no-rehearsal"}, restoreFlags, successor.Flags),
	} {
		if output, err = exec.CommandContext(ctx, os.Getenv(BinaryEnv), arguments...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w: %s", arguments[0], err, output)
		}
	}
	first.SetFlag("--ignore-successor", string(restoredCluster.FindSubmatch(output)[1]))
	if err := c.StartAll(); err != nil {
		return nil, err
	}
	return successor, c.WaitReady(ctx)
}
