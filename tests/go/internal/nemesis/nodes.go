package nemesis

import (
	"errors"
	"slices"
	"time"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// blow is a fault of one node.
type blow func(*trial.Trial, *cluster.Node) error

// victims picks a minority of the voters, half the time with the leader, and maybe a replica.
func victims(t *trial.Trial) ([]*cluster.Node, error) {
	leader, chosen, err := t.Roles()
	if err != nil {
		return nil, err
	}
	if coin(t) {
		chosen = slices.Insert(chosen, 0, leader)
	}
	chosen = chosen[:1+t.Random.IntN((len(t.Voters)-1)/2)]
	if len(t.Replicas) > 0 && coin(t) {
		chosen = append(chosen, t.Replicas[t.Random.IntN(len(t.Replicas))])
	}
	return chosen, nil
}

// strike deals one of the blows to each victim, and requires every other node to keep serving.
func strike(blows ...blow) func(*trial.Trial) error {
	return func(t *trial.Trial) error {
		chosen, err := victims(t)
		if err != nil {
			return err
		}
		for _, node := range chosen {
			if err := blows[t.Random.IntN(len(blows))](t, node); err != nil {
				return err
			}
		}
		hold(t)
		return othersCommit(t, chosen...)
	}
}

func othersCommit(t *trial.Trial, struck ...*cluster.Node) error {
	for _, node := range cluster.Except(t.Members(), struck...) {
		if err := t.AwaitCommit(node); err != nil {
			return err
		}
	}
	return nil
}

// maybeRestart sometimes brings a node back before the others have noticed that it was gone.
func maybeRestart(t *trial.Trial, node *cluster.Node) error {
	if coin(t) {
		return nil
	}
	t.Note("start %v", node)
	return node.Start()
}

func kill(t *trial.Trial, node *cluster.Node) error {
	t.Kill(node)
	return maybeRestart(t, node)
}

func pause(t *trial.Trial, node *cluster.Node) error {
	t.Note("pause %v", node)
	node.Pause()
	return nil
}

func freeze(t *trial.Trial, node *cluster.Node) error {
	t.Note("freeze %v, but not its guard", node)
	node.Freeze()
	return nil
}

func isolate(t *trial.Trial, node *cluster.Node) error {
	t.Note("isolate %v", node)
	t.Isolate(node)
	return nil
}

// slowThenCut slows the disks first, so that the cut finds writes waiting for their fsync.
func slowThenCut(t *trial.Trial, nodes ...*cluster.Node) error {
	if err := t.SetDisk(disk.Slow(80*time.Millisecond), nodes...); err != nil {
		return err
	}
	linger(t, 200*time.Millisecond, time.Second)
	return t.CutPower(nodes...)
}

func cutPower(t *trial.Trial, node *cluster.Node) error {
	return errors.Join(slowThenCut(t, node), maybeRestart(t, node))
}

func stallDisk(t *trial.Trial, node *cluster.Node) error {
	t.Note("stall the disk of %v", node)
	return t.SetDisk(disk.State{Mode: disk.Stalled}, node)
}

func stallData(t *trial.Trial, node *cluster.Node) error {
	t.Note("stall the data disk of %v, and not its log", node)
	return t.SetDisk(disk.State{Mode: disk.DataStalled}, node)
}

func fillDisk(t *trial.Trial, node *cluster.Node) error {
	t.Note("fill the disk of %v", node)
	return t.SetDisk(disk.State{Mode: disk.Full}, node)
}

func wipe(t *trial.Trial, node *cluster.Node) error {
	return errors.Join(t.Wipe(node), maybeRestart(t, node))
}

func rollBack(t *trial.Trial, node *cluster.Node) error { return goBack(t, node, t.Image) }

func copyBack(t *trial.Trial, node *cluster.Node) error { return goBack(t, node, t.Copy) }

func goBack(t *trial.Trial, node *cluster.Node, save func(*cluster.Node) (func() error, error)) error {
	restore, err := save(node)
	if err != nil {
		return err
	}
	linger(t, 0, 4*time.Second)
	return errors.Join(restore(), maybeRestart(t, node))
}

func damage(t *trial.Trial, node *cluster.Node) error {
	return errors.Join(t.Damage(node), maybeRestart(t, node))
}

// depose replaces a paused leader and wakes it where it cannot hear the news. It then holds reads
// and renewals that it would answer wrongly if it trusted its own clock or memory.
func depose(t *trial.Trial) error {
	leader, followers, err := t.Roles()
	if err != nil {
		return err
	}
	t.Note("pause and isolate the leader, %v", leader)
	leader.Pause()
	t.Isolate(leader)
	if err := t.AwaitCommit(followers...); err != nil {
		return err
	}
	hold(t)
	t.Note("wake %v", leader)
	leader.Resume()
	linger(t, time.Second, 2*time.Second)
	return nil
}

// crashLoop cuts a node's power again and again while it starts, replays its log, writes a
// checkpoint or, after a wipe, receives a snapshot over a slow link.
func crashLoop(t *trial.Trial) error {
	chosen, err := victims(t)
	if err != nil {
		return err
	}
	node := chosen[len(chosen)-1]
	if coin(t) {
		t.SetLinks(t.Members(), []*cluster.Node{node}, cluster.Link{BytesPerSecond: 4 << 20})
		if err := t.Wipe(node); err != nil {
			return err
		}
	}
	for range 6 {
		if err := errors.Join(t.SetDisk(disk.Slow(20*time.Millisecond), node), node.Start()); err != nil {
			return err
		}
		linger(t, 10*time.Millisecond, 1200*time.Millisecond)
		if err := errors.Join(node.Crashed(), t.CutPower(node)); err != nil {
			return err
		}
	}
	return nil
}

// mayhem piles faults that lose no data on any number of nodes, and lets none recover in peace.
func mayhem(t *trial.Trial) error {
	revive := func(t *trial.Trial, node *cluster.Node) error {
		t.Note("revive %v", node)
		t.SetLinks([]*cluster.Node{node}, t.Members(), cluster.Link{})
		t.SetLinks(t.Members(), []*cluster.Node{node}, cluster.Link{})
		node.Resume()
		return errors.Join(node.Crashed(), t.SetDisk(disk.State{}, node), node.Start())
	}
	blows := []blow{kill, pause, isolate, cutPower, stallDisk, fillDisk, revive, revive, revive, revive, revive, revive}
	members := t.Members()
	for range 25 {
		node := members[t.Random.IntN(len(members))]
		if err := errors.Join(node.Crashed(), blows[t.Random.IntN(len(blows))](t, node)); err != nil {
			return err
		}
		linger(t, 0, 600*time.Millisecond)
	}
	return nil
}

// clockSteps sets each wall clock up to a day forward or back. Mending steps them again.
func clockSteps(t *trial.Trial) error {
	const day = 24 * 60 * 60
	for _, node := range t.Members() {
		offset := t.Random.Int64N(2*day) - day
		t.Note("step the clock of %v by %d s", node, offset)
		if err := t.SetDisk(disk.State{ClockOffsetSeconds: offset}, node); err != nil {
			return err
		}
	}
	return strike(kill)(t)
}

// startOnly starts so many voters of a dead cluster.
func startOnly(t *trial.Trial, count int) ([]*cluster.Node, error) {
	var started []*cluster.Node
	for _, i := range t.Random.Perm(len(t.Voters))[:count] {
		started = append(started, t.Voters[i])
		if err := t.Voters[i].Start(); err != nil {
			return nil, err
		}
	}
	t.Note("start only %v", started)
	return started, nil
}

// bareMajorityRestarts starts just enough of a killed cluster, and requires that to serve.
func bareMajorityRestarts(t *trial.Trial) error {
	majority, err := startOnly(t, len(t.Voters)/2+1)
	if err != nil {
		return err
	}
	return t.AwaitCommit(majority...)
}

// fewVotersBoot requires a cluster that has lost power to serve with as few voters as can rule out
// an old disk, or else with a bare majority and the operator's word.
func fewVotersBoot(t *trial.Trial) error {
	voters := len(t.Voters)
	unaided := min((voters+1)/2+1, voters)
	count := unaided
	if coin(t) {
		count = voters/2 + 1
	}
	booted, err := startOnly(t, count)
	if err != nil {
		return err
	}
	if count < unaided {
		t.Note("vouch for %v", booted)
		for _, node := range booted {
			if err := node.Vouch(); err != nil {
				return err
			}
		}
	}
	return t.AwaitCommit(booted...)
}

func killAll(t *trial.Trial) error {
	t.Kill(t.Members()...)
	linger(t, 0, 3*time.Second)
	if coin(t) {
		return bareMajorityRestarts(t)
	}
	return nil
}

func blackout(t *trial.Trial) error {
	if err := slowThenCut(t, t.Members()...); err != nil || coin(t) {
		return err
	}
	return fewVotersBoot(t)
}

// fsyncFails fails an fsync everywhere. A node may stop. One that retries and goes on will have
// acknowledged writes that the power cut then takes.
func fsyncFails(t *trial.Trial) error {
	t.Note("fail fsync on all")
	if err := t.SetDisk(disk.State{Mode: disk.SyncFails}, t.Members()...); err != nil {
		return err
	}
	linger(t, time.Second, 3*time.Second)
	errs := []error{t.CutPower(t.Members()...)}
	for _, node := range t.Members() {
		errs = append(errs, node.Start())
	}
	return errors.Join(errs...)
}

func allDisksFull(t *trial.Trial) error {
	t.Note("fill all disks")
	defer hold(t)
	return t.SetDisk(disk.State{Mode: disk.Full}, t.Members()...)
}

// allDisksSlow takes the leader away while an election's syncs outlast the election timeout.
func allDisksSlow(t *trial.Trial) error {
	leader, followers, err := t.Roles()
	if err != nil {
		return err
	}
	delay := time.Duration(500+t.Random.IntN(1500)) * time.Millisecond
	t.Note("slow every fsync to %v", delay)
	if err := t.SetDisk(disk.Slow(delay), t.Members()...); err != nil {
		return err
	}
	hold(t)
	if err := t.CutPower(leader); err != nil {
		return err
	}
	// A write needs two syncs' time or so, which is more than a recorded call waits.
	ctx, cancel := trial.Deadline()
	defer cancel()
	if !load.Until(ctx, func() bool {
		_, err := t.On(followers[0]).Etcd.Put(ctx, "/unrecorded", "")
		return err == nil
	}) {
		return errors.New("P8: a majority is up and connected, but its slow disks commit nothing")
	}
	return nil
}
