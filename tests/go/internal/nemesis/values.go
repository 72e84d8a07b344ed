package nemesis

import (
	"errors"
	"path/filepath"
	"strings"
	"time"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/trial"
)

const runSuffix = ".run"

// startSlowly starts dead nodes on disks so slow to read that they serve before their values are in.
func startSlowly(t *trial.Trial, nodes ...*cluster.Node) error {
	t.Note("start %v with slow reads", nodes)
	errs := []error{t.SetDisk(disk.State{ReadDelayMicros: 20_000}, nodes...)}
	for _, node := range nodes {
		errs = append(errs, node.Start())
	}
	return errors.Join(errs...)
}

// cutAgain cuts the power of nodes that must still be running.
func cutAgain(t *trial.Trial, nodes ...*cluster.Node) error {
	var errs []error
	for _, node := range nodes {
		errs = append(errs, node.Crashed())
	}
	return errors.Join(append(errs, t.CutPower(nodes...))...)
}

func damageRun(t *trial.Trial, node *cluster.Node) error {
	if err := t.DamageKind(node, runSuffix); err != nil || coin(t) {
		return err
	}
	if err := startSlowly(t, node); err != nil {
		return err
	}
	linger(t, 500*time.Millisecond, 2500*time.Millisecond)
	return cutAgain(t, node)
}

// cutLoading follows a blackout with another, just after the nodes have begun to serve.
func cutLoading(t *trial.Trial) error {
	all := t.Members()
	return steps(
		func() error { return t.CutPower(all...) },
		func() error { return startSlowly(t, all...) },
		func() error { return t.AwaitCommit(all...) },
		func() error { return cutAgain(t, all...) },
	)
}

// cutMerging cuts the power of the first node that it finds merging runs, or else of all.
func cutMerging(t *trial.Trial) error {
	if err := t.SetDisk(disk.Slow(20*time.Millisecond), t.Members()...); err != nil {
		return err
	}
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		for _, node := range t.Members() {
			if isMerging(node) {
				t.Note("%v is merging", node)
				// Sometimes past the merge's end, when no index names its result yet.
				linger(t, 0, 60*time.Millisecond)
				return t.CutPower(node)
			}
		}
	}
	return t.CutPower(t.Members()...)
}

// isMerging looks for an unfinished run that starts at the same revision as a finished one, and
// ends later. A run that is being removed has a temporary name too, but ends sooner.
func isMerging(node *cluster.Node) bool {
	// Glob fails only on a bad pattern.
	folder := filepath.Join(node.DataDir, "checkpoints")
	unfinished, _ := filepath.Glob(filepath.Join(folder, "*"+runSuffix+".tmp"))
	for _, path := range unfinished {
		after, _, _ := strings.Cut(filepath.Base(path), "-")
		parts, _ := filepath.Glob(filepath.Join(folder, after+"-*"+runSuffix))
		if len(parts) > 0 && parts[len(parts)-1]+".tmp" < path {
			return true
		}
	}
	return false
}
