use std::time::Duration;

use tidewater_consensus::Event;
use tidewater_wire::{LogIndex, NodeId};

use crate::cluster::*;

fn start_replica(cluster: &mut Cluster, id: u64, source: u64) {
    cluster.start(id);
    cluster.core(id).set_sources(vec![NodeId(source)]);
    cluster.within(SECOND, |cluster| cluster.status(id).serving);
}

#[test]
fn a_replica_of_a_replica_writes_and_reads() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    start_replica(&mut cluster, REPLICA, 2);
    start_replica(&mut cluster, REPLICA + 1, REPLICA);
    assert!(cluster.write(REPLICA + 1, "b") < 20 * MS);
    assert_eq!(cluster.payloads(REPLICA + 1), ["a", "b"]);
    let (written, ticket) = (
        cluster.core(1).committed(),
        cluster.core(REPLICA + 1).read(),
    );
    cluster.within(20 * MS, |cluster| {
        cluster.nodes[&(REPLICA + 1)].confirmed.0 >= ticket
    });
    assert!(cluster.node(REPLICA + 1).confirmed.1 >= written);
}

fn write_much(cluster: &mut Cluster) {
    for _ in 0..120 {
        cluster.propose(1, &"x".repeat(20_000));
        cluster.run(10 * MS);
    }
}

#[test]
fn a_replica_whose_feed_lapsed_in_a_pause_catches_up_within_a_heartbeat() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    write_much(&mut cluster);
    cluster.paused.insert(REPLICA);
    cluster.run(1100 * MS);
    write_much(&mut cluster);
    cluster.paused.clear();
    cluster.run(50 * MS);
    assert_eq!(
        cluster.core(REPLICA).committed(),
        cluster.core(1).committed()
    );
}

/// It pulls before it has read what the lapsed feed had left in its socket.
#[test]
fn entries_of_a_lapsed_feed_do_not_slow_the_next_feed() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    write_much(&mut cluster);
    cluster.paused.insert(REPLICA);
    write_much(&mut cluster);
    write_much(&mut cluster);
    cluster.paused.clear();
    cluster.delayed.insert((2, REPLICA));
    cluster.run(MS);
    cluster.delayed.clear();
    cluster.run(50 * MS);
    assert_eq!(
        cluster.core(REPLICA).committed(),
        cluster.core(1).committed()
    );
}

#[test]
fn the_leader_sends_no_more_for_forty_replicas_than_for_four() {
    let [few, many] = [4, 40].map(|replicas| {
        let mut cluster = Cluster::new(5);
        (0..replicas).for_each(|n| start_replica(&mut cluster, REPLICA + n, 2 + n % 4));
        let leader = cluster.node(1);
        (leader.messages_sent, leader.bytes_sent) = (0, 0);
        for n in 0..400 * 40 {
            cluster.propose(REPLICA + n % replicas, "the same load, spread wider");
            cluster.core(REPLICA + n % replicas).read();
            cluster.run(u32::from(n % 40 == 0) * MS);
        }
        (
            cluster.node(1).messages_sent as f64,
            cluster.node(1).bytes_sent as f64,
        )
    });
    assert!(
        many.0 < few.0 * 1.05 && many.1 < few.1 * 1.05,
        "{few:?} and {many:?}"
    );
}

#[test]
fn a_replica_leaves_the_leader_unless_nobody_else_will_do() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 1);
    cluster.separate(&[REPLICA], &[1]);
    assert!(cluster.write(REPLICA, "a") < 20 * MS);
    cluster.cut.clear();
    cluster.separate(&[REPLICA], &[2, 3]);
    assert!(cluster.write(REPLICA, "b") < 2 * SECOND);

    let mut cluster = Cluster::new(1);
    start_replica(&mut cluster, REPLICA, 1);
    cluster.write(REPLICA, "a");
}

#[test]
fn a_replica_moves_on_when_its_source_dies() {
    let mut cluster = Cluster::new(5);
    start_replica(&mut cluster, REPLICA, 2);
    cluster.stop(2);
    assert!(cluster.write(REPLICA, "a") < 600 * MS);
}

#[test]
fn replicas_that_feed_each_other_stop_serving_until_a_member_is_back() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    start_replica(&mut cluster, REPLICA + 1, REPLICA);
    cluster.core(REPLICA).set_sources(vec![NodeId(REPLICA + 1)]);
    cluster.separate(&[REPLICA, REPLICA + 1], &[1, 2, 3]);
    cluster.within(3100 * MS, |cluster| {
        !cluster.status(REPLICA).serving && !cluster.status(REPLICA + 1).serving
    });
    cluster.cut.clear();
    cluster.within(5 * SECOND, Cluster::all_serve);
}

#[test]
fn a_new_replica_starts_from_a_snapshot_of_its_source() {
    let mut cluster = Cluster::new(3);
    cluster.write(2, "a");
    cluster.core(2).trim(LogIndex(u64::MAX));
    start_replica(&mut cluster, REPLICA, 2);
    assert!(cluster.saw(REPLICA, Event::SnapshotInstalled));
    assert_eq!(cluster.payloads(REPLICA), ["a"]);
}

#[test]
fn a_replica_stays_with_its_source_through_a_long_transfer() {
    let mut cluster = Cluster::new(3);
    cluster.core(2).trim(LogIndex(u64::MAX));
    cluster.snapshots_stalled = true;
    cluster.start(REPLICA);
    cluster.core(REPLICA).set_sources(vec![NodeId(2)]);
    cluster.run(10 * SECOND);
    assert!(
        !cluster.saw(REPLICA, Event::SourceChanged),
        "only that source keeps the log for it"
    );
    cluster.snapshots_stalled = false;
    cluster.within(2 * SECOND, Cluster::all_serve);
}

/// A node learns who is at its sources' URLs only after its core has started.
#[test]
fn a_replica_moves_to_a_source_that_answers_late() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    cluster.start(REPLICA + 1);
    cluster.within(SECOND, Cluster::all_serve);
    cluster.core(REPLICA + 1).set_sources(vec![NodeId(REPLICA)]);
    cluster.run(SECOND);
    cluster.separate(&[REPLICA + 1], &[1, 2, 3]);
    assert!(cluster.write(REPLICA + 1, "a") < 20 * MS);
}

#[test]
fn a_replica_does_not_leave_the_leader_for_one_that_it_feeds() {
    let mut cluster = Cluster::new(1);
    start_replica(&mut cluster, REPLICA, 1);
    start_replica(&mut cluster, REPLICA + 1, REPLICA);
    cluster.run(SECOND);
    let both = vec![NodeId(1), NodeId(REPLICA + 1)];
    cluster.core(REPLICA).set_sources(both);
    for round in 0..50 {
        cluster.run(SECOND / 2);
        assert!(cluster.write(REPLICA + 1, &round.to_string()) < 50 * MS);
    }
}

#[test]
fn a_replica_gives_up_a_term_that_no_voter_remembers() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    cluster.write(REPLICA, "a");
    cluster.stop(REPLICA);
    cluster.disks.get_mut(&REPLICA).unwrap().state.term.0 += 1;
    start_replica(&mut cluster, REPLICA, 2);
    assert!(cluster.write(REPLICA, "b") < 50 * MS);
}

/// The longest that a write on `replica` takes, over the next `seconds`.
fn longest_stall(cluster: &mut Cluster, replica: u64, seconds: u32) -> Duration {
    let stalls = (0..seconds * 20).map(|_| {
        cluster.run(50 * MS);
        cluster.write(replica, &format!("{:?}", cluster.now))
    });
    stalls.max().unwrap()
}

#[track_caller]
fn assert_needs_no_member(cluster: &mut Cluster, replica: u64) {
    cluster.separate(&[replica], &[1, 2, 3]);
    assert!(cluster.write(replica, "without the members") < 20 * MS);
}

#[test]
fn a_replica_waits_for_a_recovering_source_and_then_needs_no_snapshot() {
    let (first, second) = (REPLICA, REPLICA + 1);
    let mut cluster = Cluster::new(3);
    cluster.start(second);
    cluster.run(SECOND);
    (1..=3).for_each(|id| cluster.core(id).trim(LogIndex(u64::MAX)));
    cluster.snapshots_stalled = true;
    cluster.start(first);
    cluster.core(second).set_sources(vec![NodeId(first)]);
    assert!(longest_stall(&mut cluster, second, 5) < 20 * MS);
    cluster.snapshots_stalled = false;
    assert!(longest_stall(&mut cluster, second, 3) < 20 * MS);
    assert!(!cluster.saw(second, Event::SnapshotInstalled));
    assert_needs_no_member(&mut cluster, second);
}

#[test]
fn a_replica_does_not_leave_a_new_leader_for_a_member_that_is_behind() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    cluster.separate(&[3], &[1, 2]);
    cluster.separate(&[REPLICA], &[1]);
    cluster.run(SECOND);
    cluster
        .core(1)
        .transfer_leadership(Some(NodeId(2)))
        .unwrap();
    cluster.within(SECOND, |cluster| cluster.leader() == Some(2));
    assert!(longest_stall(&mut cluster, REPLICA, 12) < 200 * MS);
}

#[test]
fn the_second_tier_leaves_the_members_again_after_a_blackout() {
    for outage in 5..=10 {
        let mut cluster = Cluster::new(3);
        start_replica(&mut cluster, REPLICA, 2);
        start_replica(&mut cluster, REPLICA + 1, REPLICA);
        (1..=3).for_each(|id| cluster.stop(id));
        cluster.run(outage * SECOND);
        (1..=3).for_each(|id| cluster.start(id));
        cluster.within(10 * SECOND, Cluster::all_serve);
        cluster.run(SECOND);
        assert_needs_no_member(&mut cluster, REPLICA + 1);
    }
}

#[test]
fn replicas_that_list_each_other_in_a_ring_settle() {
    let mut cluster = Cluster::new(3);
    (0..3).for_each(|n| start_replica(&mut cluster, REPLICA + n, 2));
    for n in 0..3 {
        let next = NodeId(REPLICA + (n + 1) % 3);
        cluster.core(REPLICA + n).set_sources(vec![next]);
    }
    cluster.run(15 * SECOND);
    assert!(longest_stall(&mut cluster, REPLICA, 15) < 50 * MS);
}

#[test]
fn every_replica_of_a_long_chain_writes() {
    let mut cluster = Cluster::new(3);
    start_replica(&mut cluster, REPLICA, 2);
    (REPLICA + 1..REPLICA + 12).for_each(|id| start_replica(&mut cluster, id, id - 1));
    cluster.run(SECOND);
    for id in REPLICA..REPLICA + 12 {
        assert!(cluster.write(id, &id.to_string()) < 100 * MS);
    }
    assert_eq!(
        cluster.core(REPLICA + 7).source(),
        Some(NodeId(REPLICA + 6))
    );
    assert_eq!(
        cluster.core(REPLICA + 9).source(),
        Some(NodeId(REPLICA + 8))
    );
}

fn sheds_starts(cluster: &Cluster, id: u64) -> bool {
    cluster.status(id).shedding == tidewater_consensus::Shedding::Starts
}

#[test]
fn replicas_of_a_site_that_is_cut_off_send_new_clients_away_within_a_second() {
    let (mut cluster, site) = (Cluster::with_two_tiers(2), [REPLICA, REPLICA + 1]);
    cluster.separate(&site, &[1, 2, 3, 4, 5]);
    cluster.run(SECOND);
    while cluster.all_serve() {
        assert!(site.iter().all(|id| sheds_starts(&cluster, *id)));
        cluster.run(10 * MS);
    }
    cluster.cut.clear();
    cluster.within(5 * SECOND, |it| {
        it.all_serve() && !site.iter().any(|id| sheds_starts(it, *id))
    });
}

#[test]
fn replicas_send_nobody_away_for_an_election_or_for_one_lost_source() {
    for lost in [1, 2] {
        let mut cluster = Cluster::with_two_tiers(2);
        cluster.stop(lost);
        for _ in 0..300 {
            cluster.run(10 * MS);
            assert!(!sheds_starts(&cluster, REPLICA) && !sheds_starts(&cluster, REPLICA + 1));
        }
    }
}
