package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The rounds here are things that operators do on purpose.

func rollingRestart(t *trial.Trial) error {
	for _, node := range t.Members() {
		t.Note("stop and start %v", node)
		ctx, cancel := trial.Deadline()
		err := node.Stop(ctx)
		cancel()
		if err == nil {
			err = t.Mend()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func moveLeader(t *trial.Trial) error {
	for range 4 {
		if err := handOver(t); err != nil {
			return err
		}
		linger(t, 0, time.Second)
	}
	return nil
}

// handOver moves leadership to a random follower.
func handOver(t *trial.Trial) error {
	return insist(func(ctx context.Context) error {
		leader, followers, err := t.Roles()
		if err != nil {
			return err
		}
		return crown(ctx, t, leader, followers[0])
	})
}

func crown(ctx context.Context, t *trial.Trial, leader, heir *cluster.Node) error {
	status, err := heir.Status(ctx)
	if err != nil {
		return err
	}
	t.Note("move leadership from %v to %v", leader, heir)
	_, err = t.On(leader).Etcd.MoveLeader(ctx, status.Header.MemberId)
	return err
}

// insist repeats a step until it succeeds, as an operator would.
func insist(step func(context.Context) error) error {
	ctx, cancel := trial.Deadline()
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, load.CallTimeout)
		err := step(attempt)
		cancel()
		if err == nil || !load.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// reconfigure calls change with the node's entry in the member list, nil if it has none, until
// done accepts the entry. It looks first, because a change whose reply was lost may have been made.
func reconfigure(etcd *clientv3.Client, node *cluster.Node, done func(*pb.Member) bool, change func(context.Context, *pb.Member) error) error {
	return insist(func(ctx context.Context) error {
		list, err := etcd.MemberList(ctx)
		if err != nil {
			return err
		}
		var entry *pb.Member
		for _, member := range list.Members {
			if slices.Contains(member.PeerURLs, node.PeerURL) {
				entry = member
			}
		}
		if done(entry) {
			return nil
		}
		if err := change(ctx, entry); err != nil {
			return fmt.Errorf("change the membership of %v: %w", node, err)
		}
		return fmt.Errorf("the member list does not show the acknowledged change of %v", node)
	})
}

// replaceMember adds a learner, promotes it and removes another voter, which may be the leader.
// A bystander crashes between the steps.
func replaceMember(t *trial.Trial) error { return replaceMemberWithout(t) }

// replaceMemberWithout leaves out the followers that are away, and crashes nobody if there are any.
func replaceMemberWithout(t *trial.Trial, away ...*cluster.Node) error {
	leaving, followers, err := t.Roles()
	if err != nil {
		return err
	}
	followers = cluster.Except(followers, away...)
	if coin(t) {
		leaving, followers = followers[0], append(followers[1:], leaving)
	}
	joining, err := t.NewMember(t.Voters)
	if err != nil {
		return err
	}
	etcd, bystander := t.On(followers[0]).Etcd, followers[len(followers)-1]
	crash := func() error {
		if len(away) > 0 || coin(t) {
			return nil
		}
		return steps(func() error { return t.CutPower(bystander) }, bystander.Start)
	}
	add := func() error {
		t.Note("add %v as a learner", joining)
		return reconfigure(etcd, joining, func(m *pb.Member) bool { return m != nil }, func(ctx context.Context, _ *pb.Member) error {
			_, err := etcd.MemberAddAsLearner(ctx, []string{joining.PeerURL})
			return err
		})
	}
	promote := func() error {
		t.Note("promote %v", joining)
		t.Voters = append(t.Voters, joining)
		return reconfigure(etcd, joining, func(m *pb.Member) bool { return m != nil && !m.IsLearner }, func(ctx context.Context, m *pb.Member) error {
			_, err := etcd.MemberPromote(ctx, m.GetID())
			return err
		})
	}
	remove := func() error {
		t.Note("remove %v", leaving)
		t.Voters = cluster.Except(t.Voters, leaving)
		return reconfigure(etcd, leaving, func(m *pb.Member) bool { return m == nil }, func(ctx context.Context, m *pb.Member) error {
			_, err := etcd.MemberRemove(ctx, m.ID)
			return err
		})
	}
	// The removed node runs on for a while with its clients, and must give them no wrong answer.
	retire := func() error {
		linger(t, time.Second, 3*time.Second)
		leaving.Kill()
		for i, replica := range t.Replicas {
			replica.Follow(slices.Concat(t.Voters, t.Replicas[:i]))
			replica.Kill()
		}
		return t.Load.SetEndpoints(cluster.Endpoints(t.Members()))
	}
	return steps(add, joining.Start, crash, promote, crash, remove, retire)
}

// awayWhileMembersChange brings a voter back to a leader that it has never heard of.
func awayWhileMembersChange(t *trial.Trial) error {
	_, followers, err := t.Roles()
	if err != nil {
		return err
	}
	away := followers[0]
	if coin(t) {
		t.Kill(away)
	} else if err := isolate(t, away); err != nil {
		return err
	}
	if err := replaceMemberWithout(t, away); err != nil {
		return err
	}
	newest := t.Voters[len(t.Voters)-1]
	if err := insist(func(ctx context.Context) error {
		leader, _, err := t.Roles()
		if err != nil || leader == newest {
			return err
		}
		return crown(ctx, t, leader, newest)
	}); err != nil {
		return err
	}
	t.ResetConnections(away) // Or the held bytes would bring it up to date.
	return steps(t.Mend, func() error { return t.AwaitCommit(away) })
}

// forgetMembership takes a node back to before a change of members, or wipes it, so that all it
// has to go by is a disk or flags that name a member who has left.
func forgetMembership(t *trial.Trial) error {
	node := t.Voters[t.Random.IntN(len(t.Voters))]
	forget, err := t.Image(node)
	if err != nil {
		return err
	}
	if err := steps(func() error { return replaceMember(t) }, t.Mend); err != nil || !slices.Contains(t.Voters, node) {
		return err
	}
	if err := forget(); err != nil || coin(t) {
		return err
	}
	return t.Wipe(node)
}

// riskyChange takes away as many followers as can be spared, and at once asks any other node for a
// change of voters that would leave no majority. It must be refused, and must not be made later.
func riskyChange(t *trial.Trial) error {
	leader, followers, err := t.Roles()
	if err != nil {
		return err
	}
	down := followers[:(len(t.Voters)-1)/2]
	up := cluster.Except(t.Members(), down...)
	needed := cluster.Except(t.Voters, down...)
	var before *clientv3.MemberListResponse
	list := func(into **clientv3.MemberListResponse) error {
		return insist(func(ctx context.Context) (err error) {
			*into, err = t.On(leader).Etcd.MemberList(ctx)
			return err
		})
	}
	if err := list(&before); err != nil || len(t.Voters)%2 == 0 { // An even number has one to spare.
		return err
	}
	leaving := needed[t.Random.IntN(len(needed))]
	entry := slices.IndexFunc(before.Members, func(m *pb.Member) bool { return slices.Contains(m.PeerURLs, leaving.PeerURL) })
	joining, err := t.NewMember(t.Voters)
	if err != nil {
		return err
	}
	for _, node := range down {
		if coin(t) {
			t.Kill(node)
		} else if err := isolate(t, node); err != nil {
			return err
		}
	}
	// What they sent last has arrived by the time that a write has gone round.
	if err := t.AwaitCommit(leader); err != nil {
		return err
	}
	via := up[t.Random.IntN(len(up))]
	ctx, cancel := context.WithTimeout(context.Background(), load.CallTimeout)
	defer cancel()
	if coin(t) {
		t.Note("ask %v to remove %v", via, leaving)
		_, err = t.On(via).Etcd.MemberRemove(ctx, before.Members[entry].ID)
	} else {
		t.Note("ask %v to add %v as a voter", via, joining)
		_, err = t.On(via).Etcd.MemberAdd(ctx, []string{joining.PeerURL})
	}
	if err == nil {
		return errors.New("P8: a change that leaves no working majority was accepted")
	}
	t.Note("it says: %v", err)
	var after *clientv3.MemberListResponse
	if err := steps(func() error { return othersCommit(t, down...) }, t.Mend, func() error { return list(&after) }); err != nil {
		return err
	}
	if len(after.Members) != len(before.Members) {
		return fmt.Errorf("P3: a refused change was made: %v", after.Members)
	}
	return nil
}
