package nemesis

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

const (
	// A lopsided partition may cost an election, or a few if votes split. A cluster that cannot
	// settle holds one every second or two.
	settleTime   = 8 * time.Second
	maxElections = 3
)

var cut = cluster.Link{Cut: true}

// settles requires that the cluster finds a leader and keeps it while the partition lasts.
func settles(t *trial.Trial) error {
	before := t.Term()
	time.Sleep(settleTime)
	if err := t.AwaitCommit(t.Voters...); err != nil {
		return err
	}
	if after := t.Term(); after > before+maxElections {
		return fmt.Errorf("P8: election after election, from term %d to %d", before, after)
	}
	return nil
}

func oneWayPartition(t *trial.Trial) error {
	chosen, err := victims(t)
	if err != nil {
		return err
	}
	from, to := chosen, cluster.Except(t.Members(), chosen...)
	if coin(t) {
		from, to = to, from
	}
	t.Note("lose what %v send to %v", from, to)
	t.SetLinks(from, to, cut)
	return settles(t)
}

// partialPartition cuts the leader off from some followers, while the rest reach everyone.
func partialPartition(t *trial.Trial) error {
	leader, followers, err := t.Roles()
	if err != nil {
		return err
	}
	near, far := []*cluster.Node{leader}, followers[:1+t.Random.IntN(len(followers)-1)]
	if len(far) < len(followers)-1 && coin(t) {
		near = append(near, followers[len(followers)-1])
	}
	t.Note("cut %v off from %v only", near, far)
	t.Partition(near, far)
	return settles(t)
}

// loseLargePackets narrows one voter's links, in either direction or both. A write that is too
// large for them must still succeed through another voter.
func loseLargePackets(t *trial.Trial) error {
	narrow := cluster.Link{LargestPacket: 1400}
	chosen, err := victims(t)
	if err != nil {
		return err
	}
	victim, ways := chosen[:1], 1+t.Random.IntN(3)
	others := cluster.Except(t.Members(), victim...)
	if ways&1 != 0 {
		t.Note("lose the large packets from %v", victim)
		t.SetLinks(victim, others, narrow)
	}
	if ways&2 != 0 {
		t.Note("lose the large packets to %v", victim)
		t.SetLinks(others, victim, narrow)
	}
	hold(t)
	voters := cluster.Except(t.Voters, victim...)
	turn := 0
	if err := insist(func(ctx context.Context) error {
		turn++
		_, err := t.On(voters[turn%len(voters)]).Etcd.Put(ctx, "/unrecorded", strings.Repeat("x", 4*narrow.LargestPacket))
		return err
	}); err != nil {
		return fmt.Errorf("P8: a majority has sound links, but commits no large write: %w", err)
	}
	return nil
}

// noMajority leaves the leader one follower at most, and the others alone.
func noMajority(t *trial.Trial) error {
	_, followers, err := t.Roles()
	if err != nil {
		return err
	}
	alone := followers[(len(t.Voters)-1)/2-1:]
	t.Note("isolate each of %v", alone)
	for _, node := range alone {
		t.Isolate(node)
	}
	hold(t)
	return nil
}

// flakyLinks keeps changing which links are cut or slow, and breaks connections. Bytes held by a
// cut arrive when it lifts, so nodes get messages from several terms ago.
func flakyLinks(t *trial.Trial) error {
	t.Note("cut, delay and reset links at random")
	members := t.Members()
	for range 6 {
		for _, from := range members {
			for _, to := range members {
				delay := time.Duration(t.Random.Int64N(int64(200 * time.Millisecond)))
				t.SetLink(from, to, cluster.Link{Cut: t.Random.IntN(3) == 0, Delay: delay})
			}
		}
		linger(t, 100*time.Millisecond, 2*time.Second)
		t.ResetConnections(members[t.Random.IntN(len(members))])
	}
	return nil
}

// forgetfulVoter sets the trap in which a lost disk loses an acknowledged write. A bare majority
// commits some writes. Its leader dies, one member forgets, and the rest of it is hidden from the
// laggards. If the forgetful node now votes for a laggard, the writes are gone.
func forgetfulVoter(t *trial.Trial, prepare func(*cluster.Node) (forget func() error, err error), witnessesDie bool) error {
	leader, followers, err := t.Roles()
	if err != nil {
		return err
	}
	minority := len(followers) / 2
	laggards, amnesiac, witnesses := followers[:minority], followers[minority], followers[minority+1:]
	forget, err := prepare(amnesiac)
	if err != nil {
		return err
	}
	t.Note("leave %v behind", laggards)
	t.Isolate(laggards...)
	linger(t, 500*time.Millisecond, time.Second)
	if err := t.AwaitCommit(leader); err != nil {
		return err
	}
	t.Kill(leader, amnesiac)
	if witnessesDie {
		t.Kill(witnesses...)
	}
	for _, laggard := range laggards {
		t.ResetConnections(laggard) // Or the held bytes would bring it up to date.
	}
	t.SetLinks(laggards, []*cluster.Node{amnesiac}, cluster.Link{})
	t.SetLinks([]*cluster.Node{amnesiac}, laggards, cluster.Link{})
	defer linger(t, settleTime, settleTime+4*time.Second)
	return steps(forget, amnesiac.Start)
}

// oldDiskVotes keeps the witnesses within the forgetful node's reach, since an old disk can be
// told from a plain restart only by asking them.
func oldDiskVotes(t *trial.Trial) error {
	if len(t.Voters) < 5 { // With three voters, no witness outlives the leader.
		return strike(rollBack)(t)
	}
	return forgetfulVoter(t, t.Image, false)
}

// emptyDiskVotes may kill the witnesses too: a node with no data knows that it must wait.
func emptyDiskVotes(t *trial.Trial) error {
	return forgetfulVoter(t, func(node *cluster.Node) (func() error, error) {
		return func() error { return t.Wipe(node) }, nil
	}, coin(t))
}
