// Package nemesis deals faults to a trial.
//
// A round is one fault from the catalogue. It stays within what the promises cover, so during
// the round a connected majority must go on committing, and afterwards every node must recover
// with no help but being started again. Rounds come in shuffled passes over the catalogue, so a
// run that is long enough meets every kind.
package nemesis

import (
	"fmt"
	"slices"
	"time"

	"tidewater/tests/internal/trial"
)

// Fault is one kind of round. Deal may leave the cluster broken; the round mends it.
type Fault struct {
	Name string
	Deal func(*trial.Trial) error
}

// Catalogue lists every kind of round.
var Catalogue = slices.Concat(Outages, Stragglers, []Fault{{"freeze", strike(freeze)}})

// Stragglers are the rounds in which a node answers heartbeats but cannot work, or has missed a
// change of members.
var Stragglers = []Fault{
	{"stall-data", strike(stallData)},
	{"large-packets", loseLargePackets},
	{"away", awayWhileMembersChange},
}

// Outages are the other rounds.
var Outages = []Fault{
	{"kill", strike(kill)},
	{"pause", strike(pause)},
	{"isolate", strike(isolate)},
	{"power-cut", strike(cutPower)},
	{"stall-disk", strike(stallDisk)},
	{"fill-disk", strike(fillDisk)},
	{"wipe", strike(wipe)},
	{"roll-back", strike(rollBack)},
	{"damage", strike(damage)},
	{"mixed", strike(kill, pause, isolate, cutPower, stallDisk, wipe, rollBack, copyBack, damage)},
	{"depose", depose},
	{"one-way", oneWayPartition},
	{"partial", partialPartition},
	{"no-majority", noMajority},
	{"flaky-links", flakyLinks},
	{"clock-steps", clockSteps},
	{"crash-loop", crashLoop},
	{"mayhem", mayhem},
	{"kill-all", killAll},
	{"blackout", blackout},
	{"fsync-fails", fsyncFails},
	{"all-disks-full", allDisksFull},
	{"old-disk-votes", oldDiskVotes},
	{"empty-disk-votes", emptyDiskVotes},
	{"rolling-restart", rollingRestart},
	{"move-leader", moveLeader},
	{"replace-member", replaceMember},
	{"forget-membership", forgetMembership},
	{"all-disks-slow", allDisksSlow},
	{"risky-change", riskyChange},
	{"copy-back", strike(copyBack)},
	{"damage-run", strike(damageRun)},
	{"cut-loading", cutLoading},
	{"cut-merging", cutMerging},
}

// Select returns the named faults.
func Select(names ...string) ([]Fault, error) {
	var faults []Fault
	for _, name := range names {
		i := slices.IndexFunc(Catalogue, func(f Fault) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("no fault is named %q; there are %v", name, Catalogue)
		}
		faults = append(faults, Catalogue[i])
	}
	return faults, nil
}

func (f Fault) String() string { return f.Name }

// Round deals the fault, mends the cluster and waits for it to recover.
func (f Fault) Round(t *trial.Trial) error {
	t.Note("--- %s", f.Name)
	err := f.Deal(t)
	if err == nil {
		t.Note("mend")
		err = t.Mend()
	}
	if err != nil {
		return fmt.Errorf("round %s: %w", f.Name, err)
	}
	return nil
}

// Run deals rounds until the time is up or one fails.
func Run(t *trial.Trial, faults []Fault, duration time.Duration) error {
	for end := time.Now().Add(duration); ; {
		for _, i := range t.Random.Perm(len(faults)) {
			if time.Now().After(end) {
				return nil
			}
			linger(t, 0, 2*time.Second)
			if err := faults[i].Round(t); err != nil {
				return err
			}
		}
	}
}

// linger lets the load run for a random time between two bounds.
func linger(t *trial.Trial, least, most time.Duration) {
	time.Sleep(least + time.Duration(t.Random.Int64N(int64(most-least))))
}

// hold lets a fault last, usually past an election and the shortest lease.
func hold(t *trial.Trial) { linger(t, time.Second, 5*time.Second) }

func coin(t *trial.Trial) bool { return t.Random.IntN(2) == 0 }

// steps runs functions in order until one fails.
func steps(all ...func() error) error {
	for _, step := range all {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
