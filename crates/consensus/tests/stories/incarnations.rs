//! A member that loses its log comes back as a stranger, whom only the log can give a vote.

use tidewater_consensus::{Content, Event, FORMAT, MemberChange, Role};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::change;

/// How many voters and learners each membership that node 1 has applied had.
fn sizes(cluster: &Cluster) -> Vec<(usize, usize)> {
    let size = |content: &Content| match content {
        Content::Membership(next) => {
            let voters = next.voters().count();
            Some((voters, next.members.len() - voters))
        }
        _ => None,
    };
    cluster.contents(1).filter_map(size).collect()
}

fn start_twin(cluster: &mut Cluster, member: u64) {
    cluster.moved.insert(member);
    cluster.start(TWIN + member);
}

#[test]
fn a_wiped_member_is_admitted_then_its_predecessor_retired_and_only_then_promoted() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    cluster.restart_with(3, Disk::empty());
    cluster.run(MS);
    cluster.within(2 * SECOND, Cluster::is_whole);
    assert_eq!(sizes(&cluster), [(3, 1), (2, 1), (3, 0)]);
    assert_eq!(cluster.membership.by_member().len(), 3);
    cluster.stop(1);
    cluster.write(3, "b");
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn founders_serve_only_once_a_majority_of_their_voters_is_most_of_them() {
    for (founders, restored, needed) in [(5, 1, 4), (5, 3, 4), (3, 1, 2), (3, 2, 2)] {
        let mut cluster = Cluster::stopped(founders);
        for (id, seat) in &mut cluster.membership.members {
            (seat.learner, seat.awaits_vote) = (id.0 > restored, id.0 > restored);
        }
        cluster.membership.await_founders();
        (1..=restored).for_each(|id| cluster.start(id));
        for id in restored + 1..=needed {
            cluster.run(10 * SECOND);
            assert!(cluster.leader().is_some());
            let answers = |id| cluster.status(id).serving || cluster.status(id).cut_off;
            assert!(!(1..id).any(answers));
            cluster.start(id);
        }
        cluster.within(10 * SECOND, |cluster| cluster.status(1).serving);
    }
}

#[test]
fn two_of_five_are_wiped_together() {
    let mut cluster = Cluster::new(5);
    (4..=5).for_each(|id| cluster.restart_with(id, Disk::empty()));
    cluster.within(3 * SECOND, |cluster| cluster.votes(4) && cluster.votes(5));
    assert!(sizes(&cluster).iter().all(|(voters, _)| *voters >= 4));
}

#[test]
fn a_wiped_majority_elects_nobody_and_leaves_the_survivor_as_it_is() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    (2..=3).for_each(|id| cluster.restart_with(id, Disk::empty()));
    cluster.run(20 * SECOND);
    assert_eq!(cluster.leader(), None);
    assert!(!cluster.votes(2) && !cluster.votes(3));
    assert_eq!(cluster.payloads(1), ["a"]);
}

#[test]
fn a_twin_is_not_admitted_while_the_original_is_heard() {
    let mut cluster = Cluster::new(3);
    start_twin(&mut cluster, 3);
    cluster.run(10 * SECOND);
    assert!(!cluster.saw(1, Event::Admitted));
    assert!(!cluster.status(TWIN + 3).serving);
}

#[test]
fn a_twin_that_the_url_does_not_lead_to_is_not_admitted() {
    let mut cluster = Cluster::new(3);
    cluster.stop(3);
    cluster.start(TWIN + 3);
    cluster.run(10 * SECOND);
    assert!(!cluster.saw(1, Event::Admitted));
}

#[test]
fn a_replaced_twin_makes_no_majority_and_stops() {
    let mut cluster = Cluster::new(3);
    cluster.separate(&[3], &[1, 2, TWIN + 3]);
    start_twin(&mut cluster, 3);
    cluster.within(3 * SECOND, |cluster| cluster.votes(TWIN + 3));
    cluster.run(10 * MS);
    cluster.cut.clear();
    cluster.separate(&[2, 3], &[1, TWIN + 3]);
    cluster.run(5 * SECOND);
    let leads = |id: &&u64| cluster.status(**id).role == Role::Leader;
    assert_eq!(cluster.nodes.keys().filter(leads).collect::<Vec<_>>(), [&1]);
    cluster.cut.clear();
    cluster.within(3 * SECOND, |cluster| {
        cluster.status(3).role == Role::Replaced
    });
}

#[test]
fn a_retired_log_returns_only_once_its_successor_has_gone() {
    let mut cluster = Cluster::new(3);
    let (retired, founders) = (cluster.disks[&3].clone(), cluster.membership.clone());
    cluster.restart_with(3, Disk::empty());
    cluster.within(3 * SECOND, |cluster| cluster.votes(3));
    cluster.write(1, "a");
    cluster.membership = founders;
    cluster.restart_with(3, retired);
    cluster.run(500 * MS);
    assert!(!cluster.votes(3) && !cluster.status(3).serving);
    cluster.within(2 * SECOND, Cluster::is_whole);
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn a_voter_that_returns_in_mid_replacement_keeps_its_vote() {
    let mut cluster = Cluster::new(3);
    let original = cluster.disks[&3].clone();
    cluster.restart_with(3, Disk::empty());
    cluster.node(3).disk_stalled = true;
    cluster.within(2 * SECOND, |cluster| cluster.saw(1, Event::Admitted));
    cluster.restart_with(3, original);
    cluster.run(3 * SECOND);
    assert_eq!(sizes(&cluster), [(3, 1), (3, 0)]);
    assert!(cluster.votes(3) && cluster.is_whole());
}

#[test]
fn removing_a_member_removes_all_of_its_incarnations() {
    let mut cluster = Cluster::new(3);
    cluster.restart_with(3, Disk::empty());
    cluster.node(3).disk_stalled = true;
    cluster.within(2 * SECOND, |cluster| sizes(cluster) == [(3, 1)]);
    change(
        &mut cluster,
        1,
        MemberChange::Remove {
            id: NodeId(3),
            checked: None,
        },
    )
    .unwrap();
    assert_eq!(sizes(&cluster), [(3, 1), (2, 0)]);
}

#[test]
fn a_voter_that_reboots_in_mid_replacement_does_not_pass_on_the_other_voter() {
    let mut cluster = Cluster::new(3);
    cluster.restart_with(3, Disk::empty());
    cluster.within(2 * SECOND, |cluster| cluster.saw(1, Event::Retired));
    cluster.stop(3);
    cluster.within(SECOND, |cluster| cluster.membership.voters().count() == 2);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.in_flight.clear();
    (1..=2).for_each(|id| cluster.reboot(id));
    cluster.run(10 * SECOND);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn only_the_first_leader_of_a_new_cluster_logs_a_seed() {
    for (format, seeds) in [(FORMAT, 1), (1, 0)] {
        let mut cluster = Cluster::stopped(3);
        cluster.membership.format = format;
        (1..=3).for_each(|id| cluster.start(id));
        cluster.write(1, "a");
        cluster.stop(1);
        cluster.write(2, "b");
        cluster.run(5 * SECOND);
        let entries = cluster.nodes[&2].applied.iter();
        assert_eq!(entries.filter(|entry| entry.seed.is_some()).count(), seeds);
    }
}

#[test]
fn the_format_rises_only_when_every_member_has_shown_that_it_knows_it() {
    let mut cluster = Cluster::stopped(5);
    cluster.membership.format = 1;
    (1..=5).for_each(|id| cluster.start(id));
    cluster.within(SECOND, Cluster::all_serve);
    cluster.stop(5);
    cluster.restart_with(4, Disk::empty());
    cluster.start(1);
    cluster.run(15 * SECOND);
    assert!(!cluster.membership.is_past_format_1() && !cluster.votes(4));
    cluster.start(5);
    cluster.within(2 * SECOND, |cluster| cluster.votes(4));
    assert!(cluster.membership.is_past_format_1());
    cluster.within(5 * SECOND, |cluster| cluster.membership.format == FORMAT);
}

/// Node 5 learns that its twin has its place, and is cut off before a majority has answered it.
fn replace_and_strand_the_fifth() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.separate(&[5], &[1, 2, 3, 4, TWIN + 5]);
    start_twin(&mut cluster, 5);
    cluster.within(3 * SECOND, |cluster| cluster.votes(TWIN + 5));
    cluster.cut.retain(|link| ![(4, 5), (5, 4)].contains(link));
    cluster.within(3 * SECOND, |cluster| cluster.status(5).recovering);
    cluster.separate(&[5], &[4]);
    cluster.run(SECOND);
    assert_eq!(cluster.status(5).role, Role::Follower);
    cluster
}

fn replace_in_turn(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>) {
    for id in ids {
        cluster.restart_with(id, Disk::empty());
        cluster.within(5 * SECOND, |cluster| cluster.votes(id));
        cluster.run(100 * MS);
    }
}

#[test]
fn a_replaced_node_does_not_wait_for_voters_that_have_been_replaced_since() {
    let mut cluster = replace_and_strand_the_fifth();
    replace_in_turn(&mut cluster, [2, 3, TWIN + 5]);
    cluster.cut.clear();
    cluster.within(SECOND, |cluster| cluster.status(5).role == Role::Replaced);
}

#[test]
fn a_late_farewell_does_not_end_the_run_of_a_node_that_has_returned() {
    let mut cluster = replace_and_strand_the_fifth();
    cluster.stop(TWIN + 5);
    cluster.moved.clear();
    cluster.cut.clear();
    cluster.delayed.insert((5, 4));
    cluster.within(3 * SECOND, |cluster| {
        cluster.status(5).role == Role::Replaced
    });
    let farewells = cluster.in_flight.clone();
    cluster.delayed.clear();
    cluster.in_flight.clear();
    cluster.start(5);
    cluster.within(3 * SECOND, Cluster::is_whole);
    cluster.in_flight.extend(farewells);
    cluster.run(SECOND);
    assert!(cluster.votes(5) && !cluster.saw(5, Event::RunDisplaced));
}

#[test]
fn a_replaced_node_that_is_wanted_again_returns_though_it_knows_none_of_the_voters() {
    let mut cluster = replace_and_strand_the_fifth();
    replace_in_turn(&mut cluster, 1..=4);
    cluster.stop(TWIN + 5);
    cluster.moved.clear();
    cluster.cut.clear();
    cluster.within(3 * SECOND, |cluster| {
        cluster.status(5).role == Role::Replaced
    });
    cluster.start(5);
    cluster.within(3 * SECOND, Cluster::is_whole);
    assert!(cluster.votes(5));
}
