use std::{collections::VecDeque, time::Duration};

use tidewater_consensus::{Committed, Content, MemberChange, Message, Refusal, Role};
use tidewater_wire::NodeId;

use crate::cluster::*;

pub fn change(cluster: &mut Cluster, through: u64, change: MemberChange) -> Result<(), Refusal> {
    verdict(cluster, through, change, SECOND)
}

pub fn verdict(
    cluster: &mut Cluster,
    through: u64,
    change: MemberChange,
    limit: Duration,
) -> Result<(), Refusal> {
    let before = cluster.contents(through).count();
    cluster.core(through).propose_change(change).unwrap();
    cluster.within(limit, |cluster| cluster.contents(through).count() > before);
    match cluster.contents(through).last() {
        Some(Content::Refused(refusal)) => Err(*refusal),
        _ => Ok(()),
    }
}

pub fn add(id: u64, learner: bool) -> MemberChange {
    MemberChange::Add {
        id: NodeId(id),
        peer_urls: urls(id),
        learner,
    }
}

pub fn remove(id: u64) -> MemberChange {
    MemberChange::Remove {
        id: NodeId(id),
        checked: None,
    }
}

#[test]
fn a_removal_is_refused_if_the_members_changed_since_it_was_checked() {
    let mut cluster = Cluster::new(5);
    cluster.write(1, "a");
    let remove = |id, version| MemberChange::Remove {
        id: NodeId(id),
        checked: Some(version),
    };
    change(&mut cluster, 2, remove(4, 0)).unwrap();
    cluster.run(SECOND);
    assert_eq!(
        change(&mut cluster, 3, remove(5, 0)),
        Err(Refusal::Outdated)
    );
    change(&mut cluster, 3, remove(5, 1)).unwrap();
}

#[test]
fn a_move_is_refused_if_the_members_changed_since_it_was_checked() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    let update = |id, version| MemberChange::Update {
        id: NodeId(id),
        peer_urls: vec![format!("http://moved:{id}")],
        checked: Some(version),
    };
    change(&mut cluster, 2, update(2, 0)).unwrap();
    cluster.run(SECOND);
    assert_eq!(
        change(&mut cluster, 3, update(3, 0)),
        Err(Refusal::Outdated)
    );
    change(&mut cluster, 3, update(3, 1)).unwrap();
}

#[test]
fn one_voter_grows_to_three_and_survives_losing_the_first() {
    let mut cluster = Cluster::new(1);
    cluster.write(1, "a");
    for id in [2, 3] {
        change(&mut cluster, 1, add(id, false)).unwrap();
        cluster.start(id);
        cluster.within(3 * SECOND, Cluster::is_whole);
    }
    cluster.stop(1);
    cluster.write(3, "b");
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn a_learner_is_promoted_only_once_it_has_caught_up() {
    let mut cluster = Cluster::new(3);
    let promote = || MemberChange::Promote { id: NodeId(4) };
    assert_eq!(change(&mut cluster, 2, promote()), Err(Refusal::NotFound));
    change(&mut cluster, 2, add(4, true)).unwrap();
    assert_eq!(
        change(&mut cluster, 2, promote()),
        Err(Refusal::LearnerBehind)
    );
    cluster.start(4);
    cluster.within(SECOND, Cluster::all_serve);
    assert_eq!(cluster.status(4).role, Role::Learner);
    change(&mut cluster, 4, promote()).unwrap();
    assert_eq!(cluster.status(4).role, Role::Follower);
    assert_eq!(change(&mut cluster, 2, promote()), Err(Refusal::NotLearner));
}

#[test]
fn a_distant_member_gets_its_vote_though_thousands_of_entries_commit_in_a_round_trip() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    change(&mut cluster, leader, add(4, false)).unwrap();
    cluster.start(4);
    let distant = cluster.disks[&4].incarnation;
    // Each of its messages to the leader takes 400 ms, in which thousands of entries commit.
    let (tick, mut on_the_way) = (MS / 25, VecDeque::new());
    let mut applied_before = 0;
    let deadline = cluster.now + 10 * SECOND;
    while !cluster.votes(4) {
        assert!(cluster.now < deadline, "it has no vote");
        // One writer at a time gets an entry for each write.
        let applied = cluster.node(leader).applied.len();
        if std::mem::replace(&mut applied_before, applied) < applied {
            cluster.propose(leader, "a");
        }
        cluster.step(tick);
        let is_slow = |(from, to, _): &mut (u64, u64, _)| (*from, *to) == (distant, leader);
        let sent = cluster.in_flight.extract_if(.., is_slow);
        on_the_way.extend(sent.map(|message| (cluster.now + 400 * MS, message)));
        while let Some((_, (from, _, bytes))) =
            on_the_way.pop_front_if(|(at, _)| *at <= cluster.now)
        {
            let (message, now) = (Message::decode(bytes).unwrap(), cluster.now);
            (cluster.core(leader)).handle_message(NodeId(from), message, now);
        }
    }
}

#[test]
fn a_change_that_would_lose_the_quorum_is_refused() {
    let mut cluster = Cluster::new(3);
    cluster.stop(3);
    cluster.run(2 * SECOND);
    assert_eq!(
        change(&mut cluster, 1, add(4, false)),
        Err(Refusal::WouldLoseQuorum)
    );
    assert_eq!(
        change(
            &mut cluster,
            1,
            MemberChange::Remove {
                id: NodeId(2),
                checked: None
            }
        ),
        Err(Refusal::WouldLoseQuorum)
    );
    change(
        &mut cluster,
        1,
        MemberChange::Remove {
            id: NodeId(3),
            checked: None,
        },
    )
    .unwrap();
}

#[test]
fn a_voter_that_stopped_a_moment_ago_does_not_count_towards_the_quorum() {
    for risky in [
        MemberChange::Remove {
            id: NodeId(2),
            checked: None,
        },
        add(4, false),
    ] {
        let mut cluster = Cluster::new(3);
        cluster.write(1, "a");
        cluster.stop(3);
        assert_eq!(
            change(&mut cluster, 1, risky),
            Err(Refusal::WouldLoseQuorum)
        );
        cluster.write(1, "b");
    }
}

#[test]
fn a_voter_that_is_still_recovering_does_not_count_towards_the_quorum() {
    let mut cluster = Cluster::new(3);
    let old = cluster.disks[&3].clone();
    cluster.write(1, "a");
    cluster.restart_with(3, old);
    cluster.within(SECOND, |cluster| cluster.status(3).leader.is_some());
    cluster.node(3).disk_stalled = true;
    cluster.run(SECOND / 2);
    let remove = || MemberChange::Remove {
        id: NodeId(2),
        checked: None,
    };
    assert_eq!(
        change(&mut cluster, 1, remove()),
        Err(Refusal::WouldLoseQuorum)
    );

    cluster.node(3).disk_stalled = false;
    cluster.run(SECOND);
    change(&mut cluster, 1, remove()).unwrap();
}

#[test]
fn ids_and_urls_are_unique_and_the_last_voter_stays() {
    let mut cluster = Cluster::new(1);
    assert_eq!(
        change(&mut cluster, 1, add(1, true)),
        Err(Refusal::IdExists)
    );
    let same_url = MemberChange::Add {
        id: NodeId(2),
        peer_urls: urls(1),
        learner: true,
    };
    assert_eq!(
        change(&mut cluster, 1, same_url),
        Err(Refusal::PeerUrlExists)
    );
    assert_eq!(
        change(
            &mut cluster,
            1,
            MemberChange::Remove {
                id: NodeId(1),
                checked: None
            }
        ),
        Err(Refusal::WouldLoseQuorum)
    );
}

#[test]
fn a_leader_that_removes_itself_hands_over() {
    let mut cluster = Cluster::new(3);
    change(
        &mut cluster,
        1,
        MemberChange::Remove {
            id: NodeId(1),
            checked: None,
        },
    )
    .unwrap();
    assert!(cluster.write(2, "a") < 100 * MS);
    assert_eq!(cluster.status(1).role, Role::Removed);
}

#[test]
fn a_member_removed_while_away_finds_out_and_disturbs_nobody() {
    let mut cluster = Cluster::new(3);
    cluster.separate(&[3], &[1, 2]);
    change(
        &mut cluster,
        1,
        MemberChange::Remove {
            id: NodeId(3),
            checked: None,
        },
    )
    .unwrap();
    cluster.cut.clear();
    cluster.within(3 * SECOND, |cluster| {
        cluster.status(3).role == Role::Removed
    });
    assert_eq!(cluster.status(2).term.0, 1);
    cluster.start(3);
    cluster.within(SECOND, |cluster| cluster.status(3).role == Role::Removed);
}

#[test]
fn a_second_voter_joins_a_first_that_has_forgotten_that_the_change_committed() {
    let mut cluster = Cluster::new(1);
    change(&mut cluster, 1, add(2, false)).unwrap();
    cluster.start(1);
    cluster.start(2);
    cluster.within(3 * SECOND, Cluster::is_whole);
}

#[test]
fn a_lone_voter_sends_its_learner_nothing_in_a_term_that_it_could_forget() {
    let mut cluster = Cluster::new(1);
    change(&mut cluster, 1, add(2, true)).unwrap();
    cluster.start(2);
    cluster.within(SECOND, Cluster::all_serve);
    cluster.start(1);
    cluster.within(SECOND, |cluster| cluster.leader().is_some());
    cluster.node(1).disk_stalled = true;
    let before = cluster.core(2).last_index();
    cluster.run(500 * MS);
    assert_eq!(cluster.core(2).last_index(), before);
}

#[test]
fn a_log_with_two_changes_proves_the_first_committed() {
    let mut cluster = Cluster::new(3);
    let (founders, commit) = (cluster.membership.clone(), cluster.core(3).committed());
    change(&mut cluster, 1, add(4, true)).unwrap();
    change(&mut cluster, 1, add(5, true)).unwrap();
    cluster.run(5 * MS);
    let mut disk = cluster.disks[&3].clone();
    disk.state.commit = commit;
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.in_flight.clear();
    cluster.membership = founders;
    cluster.restart_with(3, disk);
    cluster.run(MS);
    assert!(cluster.membership.members.contains_key(&NodeId(4)));
    assert!(!cluster.membership.members.contains_key(&NodeId(5)));
}

#[test]
fn a_removed_leader_stays_until_the_others_know() {
    let mut cluster = Cluster::new(2);
    cluster
        .core(1)
        .propose_change(MemberChange::Remove {
            id: NodeId(1),
            checked: None,
        })
        .unwrap();
    // One round trip for the roll call, and one for the change.
    cluster.run(5 * MS);
    cluster.cut.insert((1, 2));
    cluster.run(3 * SECOND);
    assert_eq!(cluster.membership.members.len(), 1);
    assert_ne!(
        cluster.status(1).role,
        Role::Removed,
        "node 2 still needs its vote"
    );
    cluster.cut.clear();
    cluster.within(SECOND, |cluster| cluster.status(1).role == Role::Removed);
    cluster.stop(1);
    cluster.write(2, "a");
}

#[test]
fn the_commit_of_a_change_is_synced_at_once() {
    let mut cluster = Cluster::new(3);
    change(
        &mut cluster,
        2,
        MemberChange::Remove {
            id: NodeId(3),
            checked: None,
        },
    )
    .unwrap();
    cluster.run(2 * MS);
    assert_eq!(
        cluster.disks[&2].state.commit,
        cluster.nodes[&2].core.committed()
    );
}

#[test]
fn a_voter_that_has_not_started_holds_up_no_promotion() {
    let mut cluster = Cluster::new(1);
    change(&mut cluster, 1, add(2, true)).unwrap();
    cluster.start(2);
    cluster.within(SECOND, Cluster::all_serve);
    cluster.core(1).propose_change(add(3, false)).unwrap();
    cluster
        .core(1)
        .propose_change(MemberChange::Promote { id: NodeId(2) })
        .unwrap();
    cluster.within(SECOND, |cluster| cluster.votes(2));
    cluster.start(3);
    cluster.within(2 * SECOND, |cluster| cluster.votes(3));
}

#[test]
fn voters_do_not_wait_for_a_log_that_only_a_learner_has() {
    let mut cluster = Cluster::new(2);
    change(&mut cluster, 1, add(3, true)).unwrap();
    cluster.start(3);
    cluster.within(SECOND, Cluster::all_serve);
    (1..=2).for_each(|id| cluster.node(id).disk_stalled = true);
    cluster
        .core(1)
        .propose_change(MemberChange::Promote { id: NodeId(3) })
        .unwrap();
    cluster.run(10 * MS);
    (1..=2).for_each(|id| cluster.start(id));
    cluster.write(1, "a");
}

#[test]
fn a_removed_leader_stays_until_the_other_has_synced_the_removal() {
    let mut cluster = Cluster::new(2);
    let founders = cluster.membership.clone();
    cluster.core(1).propose_change(remove(1)).unwrap();
    cluster.within(SECOND, |cluster| cluster.membership.members.len() == 1);
    // The first news is lost, and with it the handover, so node 2 has no new term to sync.
    cluster.in_flight.clear();
    cluster.node(2).disk_stalled = true;
    cluster.run(3 * SECOND);
    assert_ne!(cluster.status(1).role, Role::Removed);

    cluster.node(2).disk_stalled = false;
    cluster.within(SECOND, |cluster| cluster.status(1).role == Role::Removed);
    cluster.stop(1);
    cluster.membership = founders;
    cluster.start(2);
    cluster.write(2, "a");
}

#[test]
fn the_leader_may_be_lost_as_soon_as_a_new_voter_serves() {
    let mut cluster = Cluster::new(2);
    change(&mut cluster, 1, add(3, false)).unwrap();
    cluster.start(3);
    cluster.within(3 * SECOND, |cluster| cluster.votes(3));
    // Neither follower syncs the news of the commit.
    (2..=3).for_each(|id| cluster.node(id).disk_stalled = true);
    cluster.run(SECOND / 2);
    assert!(!cluster.status(3).serving);

    cluster.node(3).disk_stalled = false;
    cluster.within(SECOND, Cluster::all_serve);
    cluster.stop(1);
    cluster.in_flight.clear();
    let third = NodeId(cluster.disks[&3].incarnation);
    cluster.membership.version -= 1;
    let seat = cluster.membership.members.get_mut(&third).unwrap();
    (seat.learner, seat.awaits_vote) = (true, true);
    (2..=3).for_each(|id| cluster.start(id));
    cluster.write(2, "a");
}

#[test]
fn no_write_is_logged_behind_a_change_that_leaves_two_voters() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    let others = Vec::from_iter((1..=3).filter(|id| *id != leader));
    let removal = MemberChange::Remove {
        id: NodeId(others[0]),
        checked: None,
    };
    // The roll call takes one entry, and the change the next.
    let change = cluster.core(leader).last_index().next().next();
    cluster.core(leader).propose_change(removal).unwrap();
    cluster.within(SECOND, |it| it.nodes[&leader].core.last_index() == change);
    (others.iter()).for_each(|id| cluster.node(*id).disk_stalled = true);
    cluster.propose(leader, "a");
    cluster.run(SECOND / 2);
    assert!(cluster.core(leader).committed() < change);
    assert_eq!(cluster.core(leader).last_index(), change);

    (others.iter()).for_each(|id| cluster.node(*id).disk_stalled = false);
    cluster.within(SECOND, |it| it.payloads(others[1]) == ["a"]);
}

#[test]
fn a_third_voter_may_be_added_as_soon_as_the_second_serves() {
    for sync_time in [Duration::ZERO, 40 * MS, 300 * MS] {
        let mut cluster = Cluster::new(1);
        change(&mut cluster, 1, add(2, false)).unwrap();
        cluster.start(2);
        cluster.node(2).sync_time = sync_time;
        cluster.within(5 * SECOND, Cluster::all_serve);
        verdict(&mut cluster, 1, add(3, false), 5 * SECOND).unwrap();
    }
}

/// Two voters and a learner, at each millisecond after the leader was asked to promote it.
fn promoting_a_third() -> impl Iterator<Item = Cluster> {
    (0..12).map(|millis| {
        let mut cluster = Cluster::new(2);
        change(&mut cluster, 1, add(3, true)).unwrap();
        cluster.start(3);
        cluster.within(SECOND, Cluster::all_serve);
        cluster.write(1, "a");
        let promotion = MemberChange::Promote { id: NodeId(3) };
        cluster.core(1).propose_change(promotion).unwrap();
        cluster.run(millis * MS);
        cluster
    })
}

fn has_synced_promotion(cluster: &Cluster, id: u64) -> bool {
    let entries = cluster.disks[&id].entries.iter();
    let mut batches = entries.flat_map(|entry| Committed::decode(entry).unwrap().batches);
    batches.any(|it| matches!(it.content, Content::Membership(next) if next.voters().count() == 3))
}

#[test]
fn two_of_three_go_on_if_the_leader_is_lost_once_both_voters_have_the_promotion() {
    let mut unannounced = 0;
    for mut cluster in promoting_a_third().filter(|it| has_synced_promotion(it, 2)) {
        cluster.in_flight.clear();
        cluster.stop(1);
        unannounced += usize::from(cluster.node(2).membership.voters().count() == 2);
        cluster.write(2, "b");
        cluster.start(1);
        cluster.write(1, "c");
        assert_eq!(cluster.payloads(1), ["a", "b", "c"]);
    }
    assert!(unannounced > 0);
}

#[test]
fn a_promotion_that_either_of_two_voters_has_not_synced_gives_no_vote() {
    for stalled in [1, 2] {
        for mut cluster in promoting_a_third().filter(|it| !has_synced_promotion(it, stalled)) {
            cluster.node(stalled).disk_stalled = true;
            cluster.run(100 * MS);
            cluster.separate(&[1], &[2, 3]);
            cluster.run(3 * SECOND);
            assert!(!cluster.votes(3), "node {stalled} lacks it");
        }
    }
}
