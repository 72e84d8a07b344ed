package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// StartSuccessor restores a backup of the first node on a new one, as a cluster of its own. That is
// at no member's address, so both clusters serve. The first node is restarted.
func (c *Cluster) StartSuccessor(ctx context.Context) (*Node, error) {
	first, backup := c.Nodes()[0], filepath.Join(c.config.Dir, "successor.backup")
	successor, err := c.newNode()
	if err != nil {
		return nil, err
	}
	if err := first.Stop(ctx); err != nil {
		return nil, err
	}
	for _, arguments := range [][]string{
		{"backup", backup, "--from-data-dir=" + first.DataDir},
		slices.Concat([]string{"restore", backup, "--hold-grants=0s"}, successor.Flags),
	} {
		if output, err := exec.CommandContext(ctx, os.Getenv(BinaryEnv), arguments...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w: %s", arguments[0], err, output)
		}
	}
	if err := c.StartAll(); err != nil {
		return nil, err
	}
	return successor, c.WaitReady(ctx)
}
