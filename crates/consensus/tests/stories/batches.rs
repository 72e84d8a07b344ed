use tidewater_consensus::{Event, Fate, Limits, Overloaded};
use tidewater_wire::{LogIndex, NodeId};

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const SMALL: Limits = Limits {
    message: 1000,
    window: 4000,
    queue: 16_000,
    cache: 2000,
    crowd: 24,
};

#[test]
fn batches_commit_once_and_in_order_through_repeats_and_a_failover() {
    let mut cluster = Cluster::new(5);
    cluster.repeat_messages = true;
    let texts: Vec<_> = (0..200).map(|n| n.to_string()).collect();
    for text in &texts {
        cluster.propose(3, text);
        cluster.run(MS);
        if text == "100" {
            cluster.stop(1);
        }
    }
    cluster.run(2 * SECOND);
    assert!(cluster.saw(3, Event::BatchesRetagged));
    assert_eq!(cluster.payloads(5), texts);
}

#[test]
fn a_lost_batch_is_sent_again() {
    let mut cluster = Cluster::new(3);
    cluster.cut.insert((2, 1));
    cluster.propose(2, "a");
    cluster.run(10 * MS);
    cluster.cut.clear();
    cluster.write(2, "b");
    assert_eq!(cluster.payloads(2), ["a", "b"]);
}

#[test]
fn only_a_batch_that_was_never_sent_is_reported_as_not_applied() {
    let mut cluster = Cluster::new(3);
    cluster.separate(&[2], &[1, 3]);
    let sent = cluster.propose(2, "sent");
    cluster.run(2 * SECOND);
    let unsent = cluster.propose(2, "unsent");
    cluster.run(8 * SECOND);
    assert_eq!(
        cluster.node(2).abandoned,
        [(sent, Fate::Unknown), (unsent, Fate::NotApplied)]
    );
    cluster.cut.clear();
    cluster.write(2, "later");
    assert_eq!(cluster.payloads(2), ["later"]);
}

#[test]
fn a_batch_that_waited_out_a_pause_of_its_origin_does_not_follow_a_later_write() {
    for (origin, clock_stands) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut cluster = Cluster::new(3);
        let old = cluster.propose(origin, "old");
        cluster.paused.insert(origin);
        cluster.run(8 * SECOND);
        cluster.write(3, "new");
        cluster.node(origin).clock_lag = 8 * SECOND * u32::from(clock_stands);
        cluster.paused.clear();
        cluster.run(SECOND);
        cluster.write(origin, "next");
        assert_eq!(cluster.payloads(origin), ["new", "next"]);
        assert_eq!(cluster.node(origin).abandoned[0].0, old);
    }
}

#[test]
fn the_leader_drops_a_batch_that_arrives_after_its_origin_has_given_up() {
    for origin in [2, REPLICA + 1] {
        let mut cluster = Cluster::with_two_tiers(2);
        cluster.delayed.insert((2, 1));
        cluster.propose(origin, "old");
        cluster.run(20 * MS);
        let held = std::mem::take(&mut cluster.in_flight);
        cluster.delayed.clear();
        cluster.loses_entries.insert(origin);
        cluster.within(8 * SECOND, |it| !it.nodes[&origin].abandoned.is_empty());
        cluster.write(1, "new");
        cluster.in_flight.extend(held);
        cluster.loses_entries.clear();
        cluster.run(SECOND);
        cluster.write(origin, "next");
        assert_eq!(cluster.payloads(origin), ["new", "next"]);
    }
}

#[test]
fn a_full_queue_refuses_batches_and_loses_none() {
    let mut cluster = Cluster::with_limits(3, SMALL);
    let mut taken = 0;
    let now = cluster.now;
    while cluster.core(2).propose(vec![b'x'; 500].into(), now) != Err(Overloaded) {
        taken += 1;
    }
    assert!(taken * 500 <= SMALL.queue);
    cluster.within(SECOND, |cluster| cluster.payloads(3).len() == taken);
}

#[test]
fn a_silent_follower_is_sent_one_window_and_later_catches_up_from_disk() {
    let mut cluster = Cluster::with_limits(3, SMALL);
    cluster.delayed.insert((1, 3));
    for n in 0..100 {
        cluster.write(1, &format!("{n:500}"));
    }
    let waiting: usize = cluster
        .in_flight
        .iter()
        .filter(|(_, to, _)| *to == 3)
        .map(|(.., bytes)| bytes.len())
        .sum();
    assert!(
        waiting < 3 * SMALL.window,
        "{waiting} bytes of 50,000, heartbeats included"
    );
    cluster.delayed.clear();
    cluster.within(SECOND, |cluster| cluster.payloads(3).len() == 100);
    assert!(cluster.saw(1, Event::FetchedFromDisk));
}

#[test]
fn a_follower_behind_the_trimmed_log_gets_a_snapshot() {
    let mut cluster = Cluster::new(3);
    cluster.stop(3);
    cluster.write(1, "a");
    cluster.run(2 * SECOND);
    cluster.core(1).trim(LogIndex(u64::MAX));
    cluster.start(3);
    cluster.within(SECOND, Cluster::all_serve);
    cluster.write(3, "b");
    assert!(cluster.saw(3, Event::SnapshotInstalled));
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn nothing_commits_before_a_majority_has_synced() {
    for voters in [1, 3, 5] {
        let mut cluster = Cluster::new(voters);
        (voters / 2 + 1..=voters).for_each(|id| cluster.node(id).disk_stalled = true);
        cluster.propose(1, "a");
        cluster.run(500 * MS);
        assert!(cluster.payloads(1).is_empty());
        cluster.node(voters).disk_stalled = false;
        cluster.within(10 * MS, |cluster| cluster.payloads(1) == ["a"]);
    }
}

#[test]
fn a_follower_that_answers_heartbeats_but_lags_is_not_sent_more_than_its_window() {
    let mut cluster = Cluster::with_limits(3, SMALL);
    cluster.node(3).disk_stalled = true;
    for n in 0..100 {
        cluster.write(1, &format!("{n:500}"));
    }
    let received = cluster.core(3).last_index();
    cluster.run(5 * SECOND);
    assert_eq!(cluster.core(3).last_index(), received);
    cluster.node(3).disk_stalled = false;
    cluster.within(SECOND, |cluster| cluster.payloads(3).len() == 100);
}

#[test]
fn only_a_write_that_just_misses_a_lone_one_gets_an_entry_before_that_commits() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "first");
    cluster.run(5 * MS);
    let before = cluster.core(1).last_index().0;
    for text in ["alone", "its pair", "waits", "waits too"] {
        cluster.propose(1, text);
        cluster.step(MS / 20);
        cluster.delayed.extend([(2, 1), (3, 1)]);
    }
    assert_eq!(cluster.core(1).last_index().0, before + 2);
    cluster.run(2 * MS);
    assert_eq!(cluster.core(1).last_index().0, before + 3);
}

#[test]
fn a_follower_gets_a_snapshot_from_a_leader_that_joined_while_it_was_paused() {
    let mut cluster = Cluster::new(5);
    let paused = cluster.nodes.remove(&5).unwrap();
    cluster.restart_with(4, Disk::empty());
    cluster.within(5 * SECOND, |cluster| cluster.votes(4) && cluster.is_whole());
    cluster
        .core(1)
        .transfer_leadership(Some(NodeId(4)))
        .unwrap();
    cluster.within(SECOND, |cluster| cluster.leader() == Some(4));
    cluster.write(4, "a");
    cluster.run(SECOND);
    cluster.trim(4);
    cluster.nodes.insert(5, paused);
    cluster.separate(&[5], &[1, 2, 3]);
    cluster.within(2 * SECOND, |cluster| cluster.payloads(5) == ["a"]);
}

#[test]
fn a_follower_takes_a_snapshot_from_another_if_the_leader_gives_none() {
    let mut cluster = Cluster::new(3);
    cluster.stop(3);
    cluster.write(1, "a");
    cluster.run(2 * SECOND);
    cluster.trim(1);
    cluster.withholds_snapshots.insert(1);
    cluster.start(3);
    cluster.within(8 * SECOND, Cluster::all_serve);
}

#[test]
fn a_batch_crosses_a_slow_link_once() {
    const LARGE: usize = 1_000_000;
    for origin in [2, REPLICA] {
        let mut cluster = Cluster::new(3);
        cluster.start(REPLICA);
        cluster.core(REPLICA).set_sources(vec![NodeId(2)]);
        cluster.run(SECOND);
        let mut pipes = Pipes::new(|from, to| match (from, to) {
            (2, 1) => Pipe::BytesPerSecond(500_000),
            _ => Pipe::Perfect,
        });
        cluster.propose(origin, &"x".repeat(LARGE));
        pipes.run(&mut cluster, 2500 * MS);
        cluster.propose(origin, "small");
        pipes.run(&mut cluster, 100 * MS);
        assert_eq!(cluster.payloads(origin).len(), 2);
    }
}

#[test]
fn a_batch_that_a_relay_loses_is_sent_again() {
    let mut cluster = Cluster::with_two_tiers(2);
    cluster.cut.insert((2, 1));
    cluster.propose(REPLICA + 1, "a");
    cluster.run(10 * MS);
    cluster.cut.clear();
    assert!(cluster.write(REPLICA + 1, "b") < 400 * MS);
    assert_eq!(cluster.payloads(REPLICA + 1), ["a", "b"]);
}

#[test]
fn entries_are_larger_only_while_the_leaders_apply_is_behind() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    let entries = [false, true, false].map(|is_behind| {
        cluster.node(leader).apply_stalled = is_behind;
        cluster.node(leader).report_applied();
        let before = cluster.node(leader).applied.len();
        for _ in 0..100 {
            cluster.propose(leader, "write");
            cluster.run(MS);
        }
        assert!(cluster.write(leader, &before.to_string()) < 12 * MS);
        cluster.node(leader).applied.len() - before
    });
    assert!(
        matches!(entries, [50..=101, 20..30, 50..=101]),
        "{entries:?}"
    );
}
