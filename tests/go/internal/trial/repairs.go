package trial

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"tidewater/tests/internal/cluster"
)

// repairNotice is what a node logs when it finds its own files unusable.
const repairNotice = "repairing this node"

// repairs reads the nodes' logs for the one fault that clients cannot see. A node that spoils its
// own files fetches them again from its peers, and all looks well until a majority does so at once.
type repairs struct {
	// read is how many bytes of each log have been judged.
	read map[*cluster.Node]int
	// provoked holds the nodes that the test has damaged since then.
	provoked []*cluster.Node
}

// unprovoked reports the repairs, since the last call, of nodes that the test did not damage.
func (r *repairs) unprovoked(nodes []*cluster.Node) error {
	var errs []error
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		if err != nil {
			return err
		}
		for _, line := range lossesIn(log[r.read[node]:]) {
			if !slices.Contains(r.provoked, node) {
				errs = append(errs, fmt.Errorf("P1: %v lost data although nothing damaged its files: %s", node, bytes.TrimSpace(line)))
			}
		}
		r.read[node] = len(log)
	}
	r.provoked = nil
	return errors.Join(errs...)
}

// lossesIn returns the lines that tell of a repair. It leaves out that of a missing log if the last
// process died while creating that log, before anything could be in it.
func lossesIn(log []byte) (losses [][]byte) {
	isCreatingLog := false
	for line := range bytes.Lines(log) {
		says := func(text string) bool { return bytes.Contains(line, []byte(text)) }
		switch {
		case says("so it is a new incarnation"):
			isCreatingLog = true
		case says(`"message":"starting"`), isCreatingLog && says(`"loss":"the log is missing"`):
		case says(repairNotice):
			losses = append(losses, line)
		case says(`"message"`):
			isCreatingLog = false
		}
	}
	return losses
}
