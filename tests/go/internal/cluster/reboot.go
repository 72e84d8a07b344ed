package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"
)

// DeleteRestartNote deletes the note that a stopped node has left in memory, as a reboot would.
func (n *Node) DeleteRestartNote() error {
	var dir unix.Stat_t
	err := unix.Stat(n.DataDir, &dir)
	if err == nil {
		err = os.Remove(fmt.Sprintf("/dev/shm/tidewater-%d/%d-%d", os.Geteuid(), dir.Dev, dir.Ino))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Vouch runs `tidewater vouch` for the node. It fails unless the node comes to wait for more voters.
func (n *Node) Vouch() error {
	program := n.command[:slices.Index(n.command, "serve")]
	args := slices.Concat(program[1:], []string{"vouch", "--timeout=30s", "--data-dir", n.DataDir})
	if output, err := exec.Command(program[0], args...).CombinedOutput(); err != nil {
		return fmt.Errorf("vouch for %v: %w: %s", n, err, output)
	}
	return nil
}
