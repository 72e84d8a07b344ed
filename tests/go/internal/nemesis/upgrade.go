package nemesis

import (
	"slices"

	"tidewater/tests/internal/trial"
)

// notInMidUpgrade names the faults that change members or lose a disk.
var notInMidUpgrade = []string{
	"wipe", "copy-back", "damage", "mixed", "crash-loop", "empty-disk-votes", "replace-member", "forget-membership", "risky-change",
}

// Upgrade moves the members to another binary one by one, in random order, with two rounds of faults
// before each. Half of them are stopped gently, and the others lose power.
func Upgrade(t *trial.Trial, faults []Fault, binary string) error {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool {
		return slices.Contains(notInMidUpgrade, f.Name)
	})
	members := t.Members()
	// The last is a voter, since the cluster does not wait for an older replica that is down.
	last := t.Random.IntN(len(t.Voters))
	members[0], members[last] = members[last], members[0]
	rest := members[1:]
	t.Random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	for _, node := range slices.Backward(members) {
		for _, j := range t.Random.Perm(len(faults))[:min(2, len(faults))] {
			if err := faults[j].Round(t); err != nil {
				return err
			}
		}
		t.Note("upgrade %v", node)
		node.Install(binary)
		stop := func() error {
			if coin(t) {
				return slowThenCut(t, node)
			}
			ctx, cancel := trial.Deadline()
			defer cancel()
			return node.Stop(ctx)
		}
		if err := steps(stop, t.Mend); err != nil {
			return err
		}
	}
	t.Install(binary)
	return nil
}
