//! Tiers in which some replicas are starved, and the log is 200 KB a second.

use tidewater_consensus::Event;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const LOG_BYTES_PER_SECOND: u32 = 200_000;

/// Runs for a tenth of a second.
fn write(cluster: &mut Cluster, pipes: &mut Pipes<impl Fn(u64, u64) -> Pipe>) {
    cluster.propose(1, &"x".repeat(LOG_BYTES_PER_SECOND as usize / 10));
    pipes.run(cluster, 100 * MS);
}

/// Writes until every replica serves in these tiers, for 15 s at most.
fn await_tiers(
    cluster: &mut Cluster,
    pipes: &mut Pipes<impl Fn(u64, u64) -> Pipe>,
    tiers: &[usize],
) {
    let is_mended = (0..150).any(|_| {
        write(cluster, pipes);
        cluster.all_serve() && cluster.tiers() == tiers
    });
    assert!(is_mended, "{:?}", cluster.tiers());
}

fn arranged(replicas: u64) -> (Cluster, Vec<u64>) {
    let mut cluster = Cluster::with_edge(replicas);
    cluster.run(2 * SECOND);
    let relays = Vec::from_iter(cluster.replicas().filter(|&id| cluster.fed_by(id) > 0));
    (cluster, relays)
}

/// Seventeen replicas, with the only relay and the replica that it feeds.
fn with_one_relay() -> (Cluster, u64, u64) {
    let (cluster, relays) = arranged(17);
    let fed = (cluster.replicas()).find(|&id| cluster.source(id) == Some(relays[0]));
    (cluster, relays[0], fed.unwrap())
}

#[test]
fn relays_with_full_links_change_places_with_the_least_slow_replicas() {
    let (mut cluster, relays) = arranged(25);
    for id in Vec::from_iter(cluster.replicas()) {
        let queue = if relays.contains(&id) {
            200
        } else {
            50 + id as u32 % 20
        };
        cluster.core(id).report_network_queue(queue * MS);
    }
    for round in 0..150 {
        assert!(cluster.write(REPLICA + round % 25, &round.to_string()) < 30 * MS);
        cluster.run(20 * MS);
    }
    assert!(relays.iter().all(|&id| cluster.fed_by(id) == 0));
    assert_eq!(cluster.tiers(), [16, 9]);
    let moves = cluster.moves();
    cluster.run(2 * SECOND);
    assert_eq!(cluster.moves(), moves);
}

#[test]
fn a_relay_that_is_slow_without_knowing_it_is_left_early_and_replaced() {
    let (mut cluster, relay, fed) = with_one_relay();
    let mut pipes = Pipes::new(|from, to| match (from, to) == (relay, fed) {
        true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND / 10),
        false => Pipe::Perfect,
    });
    (0..15).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(cluster.saw(fed, Event::SourceShunned));
    await_tiers(&mut cluster, &mut pipes, &[16, 1]);
    assert_eq!(cluster.fed_by(relay), 0);
}

#[test]
fn a_replica_catches_up_before_it_returns_to_its_relay() {
    let (mut cluster, relay, fed) = with_one_relay();
    cluster.separate(&[fed], &[1, 2, 3, 4, 5, relay]);
    let mut pipes = Pipes::new(|_, to| match to == fed {
        true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND * 3),
        false => Pipe::Perfect,
    });
    (0..60).for_each(|_| write(&mut cluster, &mut pipes));
    cluster.cut.clear();
    let sent = cluster.node(relay).bytes_sent;
    (0..25).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(cluster.node(relay).bytes_sent - sent < LOG_BYTES_PER_SECOND as usize / 4);
    await_tiers(&mut cluster, &mut pipes, &[16, 1]);
}

#[test]
fn the_tiers_form_again_after_every_replica_has_crowded_the_followers() {
    let (mut cluster, _) = arranged(48);
    let replicas = Vec::from_iter(cluster.replicas());
    cluster.separate(&replicas, &replicas);
    (1..=5).for_each(|id| cluster.core(id).report_network_queue(50 * MS));
    let mut pipes = Pipes::new(|from, to| match from < REPLICA && to >= REPLICA {
        true => Pipe::Shared(LOG_BYTES_PER_SECOND * 7),
        false => Pipe::Perfect,
    });
    (0..100).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(!cluster.all_serve());
    cluster.cut.clear();
    await_tiers(&mut cluster, &mut pipes, &[16, 32]);
}

#[test]
fn a_source_sends_little_of_a_backlog_to_a_replica_that_acknowledges_none() {
    let (mut cluster, _) = arranged(1);
    cluster.separate(&[REPLICA], &[1, 2, 3, 4, 5]);
    let mut pipes = Pipes::new(|_, _| Pipe::Perfect);
    (0..100).for_each(|_| write(&mut cluster, &mut pipes));
    cluster.run(SECOND);
    let sent = |cluster: &Cluster| {
        (1..=5)
            .map(|id| cluster.nodes[&id].bytes_sent)
            .sum::<usize>()
    };
    let before = sent(&cluster);
    cluster.cut.retain(|&(from, _)| from != REPLICA);
    cluster.run(300 * MS);
    assert!((100_000..400_000).contains(&(sent(&cluster) - before)));
}

#[test]
fn a_replica_that_has_stopped_serving_does_not_begin_again_while_it_is_far_behind() {
    let (mut cluster, _) = arranged(1);
    cluster.node(REPLICA).apply_stalled = true;
    let mut committed = Vec::new();
    let mut serves_after = |tenths, tenths_behind| {
        for _ in 0..tenths {
            cluster.propose(1, "");
            cluster.run(100 * MS);
            committed.push(cluster.core(REPLICA).committed());
            if let Some(&applied) = committed.iter().rev().nth(tenths_behind) {
                cluster.core(REPLICA).handle_applied(applied, true);
            }
        }
        cluster.status(REPLICA).serving
    };
    assert!(!serves_after(40, 40));
    assert!(!serves_after(20, 20));
    assert!(serves_after(90, 20), "it is steadily current");
}

/// Any bulk copy from the followers' machines makes such queues, and leaves room for another feed.
#[test]
fn a_replica_behind_a_slow_path_finds_a_follower_although_all_have_queues() {
    let (mut cluster, relay, fed) = with_one_relay();
    (1..=5).for_each(|id| cluster.core(id).report_network_queue(20 * MS));
    let mut pipes = Pipes::new(|from, to| match (from, to) == (relay, fed) {
        true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND / 10),
        false => Pipe::Perfect,
    });
    (0..60).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(cluster.saw(fed, Event::SourceShunned));
    assert!(cluster.all_serve());
}

/// So many replicas that cannot reach their relays are guests at one follower. Their paths from it turn
/// slow, while every follower has a queue. Returns whether all serve so many seconds later.
fn guests_on_slow_paths_recover(count: u64, seconds: u32) -> bool {
    let (mut cluster, relays) = arranged(16 + count);
    let replicas = Vec::from_iter(cluster.replicas());
    let mut guests = replicas.clone();
    guests.retain(|&id| relays.contains(&cluster.source(id).unwrap()));
    let host = (1..=5).find(|&id| cluster.leader() != Some(id)).unwrap();
    cluster.separate(&guests, &replicas);
    cluster.separate(&guests, &Vec::from_iter((1..=5).filter(|&id| id != host)));
    let mut pipes = Pipes::new(|_, _| Pipe::Perfect);
    (0..50).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(guests.iter().all(|&id| cluster.source(id) == Some(host)) && cluster.all_serve());

    cluster.cut.retain(|&(from, to)| from.min(to) >= REPLICA);
    (1..=5).for_each(|id| cluster.core(id).report_network_queue(20 * MS));
    let mut pipes = Pipes::new(|from, to| match from == host && guests.contains(&to) {
        true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND / 10),
        false => Pipe::Perfect,
    });
    (0..seconds * 10).for_each(|_| write(&mut cluster, &mut pipes));
    cluster.all_serve()
}

#[test]
fn a_guest_whose_path_turns_slow_finds_another_follower_although_all_have_queues() {
    assert!(guests_on_slow_paths_recover(1, 20));
}

#[test]
fn several_guests_whose_paths_turn_slow_do_so_too() {
    assert!(guests_on_slow_paths_recover(2, 20));
    assert!(guests_on_slow_paths_recover(4, 40));
}
