package faults

import (
	"os"
	"slices"
	"testing"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/trial"
)

// The put, backup, watch and lock commands are recorded and checked like any other client.
func TestCommandsKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	files := t.TempDir() // Made first, so that it outlives the load.
	s := start(t, trial.Config{Voters: 3, Flags: frequentCheckpoints})
	s.Load.Registers(2 * pause)
	s.Load.Commands(os.Getenv(cluster.BinaryEnv), files)
	s.deal(sized(1, 10), "depose", "kill-all", "wipe")
	s.await(trial.Patience, "a job and a backup", func() bool {
		ops := s.Load.Ops()
		return slices.ContainsFunc(ops, func(op history.Op) bool { return op.Kind == history.Work }) &&
			slices.ContainsFunc(ops, func(op history.Op) bool { return op.Range == history.Everything })
	})
}
