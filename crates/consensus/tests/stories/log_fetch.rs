//! A rebooted voter copies the log that sets its floor, when the node that holds it cannot be elected.

use tidewater_consensus::{Event, Grounds, Lane, Limits, Message};
use tidewater_wire::{LogIndex, NodeId};

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};
use crate::recovery::write_on_a_bare_majority;

/// Five voters whose messages hold one entry each, and whose committed entries leave memory at once.
fn cluster_with_small_messages() -> Cluster {
    let mut cluster = Cluster::with_limits(
        5,
        Limits {
            message: 100,
            window: 100,
            cache: 100,
            ..Limits::default()
        },
    );
    cluster.run(50 * MS);
    cluster
}

fn write_numbers(cluster: &mut Cluster, via: u64) -> Vec<String> {
    let numbers = Vec::from_iter((0..10).map(|number| number.to_string()));
    for number in &numbers {
        cluster.write(via, number);
    }
    cluster.run(50 * MS);
    numbers
}

/// Node 1 dies with an entry that only node 2 has got. Node 2 then reaches only node 3, which reboots.
fn strand_an_entry_on_node_2(cluster: &mut Cluster, text: &str) {
    cluster.run(50 * MS);
    cluster.stop(3);
    cluster.separate(&[1, 2], &[4, 5]);
    cluster.propose(1, text);
    cluster.run(50 * MS);
    cluster.stop(1);
    cluster.reboot(3);
}

/// Runs until a piece of a log is on its way to node 3, and returns its place among the messages.
fn await_piece(cluster: &mut Cluster) -> usize {
    let find = |cluster: &Cluster| {
        cluster.in_flight.iter().position(|(from, to, bytes)| {
            (*from, *to) == (2, 3) && Message::decode(bytes.clone()).unwrap().lane() == Lane::Bulk
        })
    };
    cluster.within(5 * SECOND, |cluster| find(cluster).is_some());
    find(cluster).unwrap()
}

#[test]
fn a_connected_majority_commits_beside_an_unelectable_follower() {
    for repeat_messages in [false, true] {
        let mut cluster = Cluster {
            repeat_messages,
            ..Cluster::new(5)
        };
        strand_an_entry_on_node_2(&mut cluster, "unknown");
        cluster.within(4 * SECOND, |cluster| cluster.leader() == Some(3));
        cluster.write(4, "a");
        cluster.cut.clear();
        cluster.reboot(1);
        cluster.within(3 * SECOND, |cluster| {
            (1..=5).all(|id| cluster.payloads(id) == ["unknown", "a"])
        });
    }
}

#[test]
fn a_long_log_is_copied_in_pieces_or_from_a_snapshot() {
    for is_trimmed in [false, true] {
        let mut cluster = cluster_with_small_messages();
        cluster.stop(3);
        let mut expected = write_numbers(&mut cluster, 1);
        if is_trimmed {
            cluster.trim(2);
        }
        strand_an_entry_on_node_2(&mut cluster, "unknown");
        cluster.write(4, "a");
        expected.extend(["unknown".into(), "a".into()]);
        assert_eq!(cluster.payloads(3), expected);
        assert_eq!(cluster.saw(3, Event::SnapshotInstalled), is_trimmed);
    }
}

#[test]
fn the_snapshot_comes_from_another_voter_if_the_holder_gives_none() {
    let mut cluster = Cluster::new(5);
    cluster.stop(3);
    write_numbers(&mut cluster, 1);
    cluster.trim(2);
    cluster.withholds_snapshots.insert(2);
    strand_an_entry_on_node_2(&mut cluster, "unknown");
    cluster.within(20 * SECOND, |cluster| cluster.payloads(4).len() == 11);
}

#[test]
fn another_holder_is_asked_if_the_first_sends_nothing() {
    let (mut cluster, large) = (Cluster::new(5), "x".repeat(4000));
    strand_an_entry_on_node_2(&mut cluster, &large);
    cluster.separate(&[1], &[2]);
    cluster.reboot(1);
    let mut pipes = Pipes::new(|from, _| match from {
        1 => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    pipes.run(&mut cluster, 5 * SECOND);
    assert!(cluster.payloads(4) == [large]);
}

/// Node 3 needs eleven pieces of eight slices each, of which ten have left the holder's memory.
/// The other voters send it none of them.
fn strand_a_long_log() -> (Cluster, Vec<String>) {
    let mut cluster = cluster_with_small_messages();
    cluster.loses_entries.extend([4, 5]);
    cluster.stop(3);
    let texts = Vec::from_iter((0..11).map(|number| format!("{number:4000}")));
    for text in &texts[..10] {
        cluster.write(1, text);
    }
    strand_an_entry_on_node_2(&mut cluster, &texts[10]);
    (cluster, texts)
}

fn bad_link_from_node_2(pipe: Pipe) -> Pipes<impl Fn(u64, u64) -> Pipe> {
    Pipes::new(move |from, _| if from == 2 { pipe } else { Pipe::Perfect })
}

#[test]
fn a_log_is_copied_over_a_link_that_drops_large_packets() {
    for pipe in [Pipe::Narrow(1200), Pipe::Resetting(1200)] {
        for repeat_messages in [false, true] {
            let (mut cluster, texts) = strand_a_long_log();
            cluster.repeat_messages = repeat_messages;
            bad_link_from_node_2(pipe).run(&mut cluster, 20 * SECOND);
            assert!(cluster.payloads(4) == texts);
        }
    }
}

#[test]
fn slices_go_on_wherever_their_link_or_their_holder_fails() {
    for (millis, holder_restarts) in (0..40).zip([false, true].into_iter().cycle()) {
        let (mut cluster, texts) = strand_a_long_log();
        let mut pipes = bad_link_from_node_2(Pipe::Narrow(1200));
        let has_begun = (0..10_000).any(|_| {
            pipes.run(&mut cluster, MS);
            cluster.saw(3, Event::LogCopied)
        });
        assert!(has_begun);
        pipes.run(&mut cluster, millis * MS);
        if holder_restarts {
            cluster.stop(2);
            cluster.start(2);
        }
        cluster.in_flight.clear();
        pipes.run(&mut cluster, 20 * SECOND);
        assert!(cluster.payloads(4) == texts, "after {millis} ms");
    }
}

/// Node 3 lacks ten committed entries, which nodes 4 and 5 may have trimmed, and the stranded one.
fn lag_behind_large_entries(is_trimmed: bool) -> Cluster {
    let mut cluster = cluster_with_small_messages();
    cluster.stop(3);
    for number in 0..10 {
        cluster.write(1, &format!("{number:50000}"));
    }
    cluster.run(50 * MS);
    if is_trimmed {
        [4, 5].into_iter().for_each(|id| cluster.trim(id));
    }
    strand_an_entry_on_node_2(&mut cluster, &"x".repeat(2000));
    cluster
}

/// In slices, the committed entries would take 200 s over this path.
#[test]
fn committed_entries_come_from_other_voters_if_the_holder_loses_large_packets() {
    for is_trimmed in [false, true] {
        let mut cluster = lag_behind_large_entries(is_trimmed);
        far_and_narrow_from_node_2(|| true).run(&mut cluster, 10 * SECOND);
        assert_eq!(cluster.payloads(4).len(), 11);
    }
}

/// From the other voters, each entry would take 25 s, and a snapshot does not come at all.
#[test]
fn slow_voters_do_not_keep_the_turn_from_a_holder_whose_link_is_mended() {
    for is_trimmed in [false, true] {
        let mut cluster = lag_behind_large_entries(is_trimmed);
        cluster.snapshots_stalled = true;
        let is_mended = std::cell::Cell::new(false);
        let mut pipes = Pipes::new(|from, to| match (from, to) {
            (4 | 5, 3) => Pipe::Shared(2000),
            (2, _) if !is_mended.get() => Pipe::Narrow(1200),
            (_, 2) => Pipe::Late(50 * MS),
            _ => Pipe::Perfect,
        });
        pipes.run(&mut cluster, 8 * SECOND);
        is_mended.set(true);
        pipes.run(&mut cluster, 10 * SECOND);
        assert_eq!(cluster.payloads(3).len(), 11);
    }
}

/// A piece from another voter would be ahead of that voter's writes on its link.
#[test]
fn no_other_voter_is_asked_while_the_holder_is_only_late() {
    let mut cluster = lag_behind_large_entries(false);
    await_piece(&mut cluster);
    cluster.loses_entries.insert(2);
    for millis in 0..5500 {
        if millis == 2500 {
            cluster.loses_entries.clear();
        }
        cluster.run(MS);
        let mut large = (cluster.in_flight.iter()).filter(|(.., bytes)| bytes.len() > 50_000);
        assert!(large.all(|(from, ..)| *from < 4), "after {millis} ms");
    }
    assert_eq!(cluster.payloads(3).len(), 11);
}

fn far_and_narrow_from_node_2(is_narrow: impl Fn() -> bool) -> Pipes<impl Fn(u64, u64) -> Pipe> {
    Pipes::new(move |from, to| match (from, to) {
        (2, _) if is_narrow() => Pipe::Narrow(1200),
        (_, 2) => Pipe::Late(200 * MS),
        _ => Pipe::Perfect,
    })
}

/// In slices, the entry would take 200 s over this path.
#[test]
fn a_piece_comes_whole_once_the_link_is_mended() {
    let (mut cluster, large) = (Cluster::new(5), "x".repeat(500_000));
    strand_an_entry_on_node_2(&mut cluster, &large);
    let is_mended = std::cell::Cell::new(false);
    let mut pipes = far_and_narrow_from_node_2(|| !is_mended.get());
    pipes.run(&mut cluster, 10 * SECOND);
    assert_eq!(cluster.leader(), None);
    is_mended.set(true);
    pipes.run(&mut cluster, 6 * SECOND);
    assert!(cluster.payloads(4) == [large]);
}

/// Node 3 led the first of two terms, and kept a tail that never committed. It loses power after each
/// number of pieces in turn.
#[test]
fn a_conflicting_tail_is_replaced_wherever_the_copy_is_interrupted() {
    for pieces in 0..6 {
        let mut cluster = cluster_with_small_messages();
        cluster
            .core(1)
            .transfer_leadership(Some(NodeId(3)))
            .unwrap();
        cluster.run(500 * MS);
        cluster.separate(&[3], &[1, 2, 4, 5]);
        cluster.propose(3, "never committed");
        cluster.run(50 * MS);
        cluster.stop(3);
        cluster.cut.clear();
        let mut expected = write_numbers(&mut cluster, 1);
        let leader = cluster.leader().unwrap();
        cluster
            .core(leader)
            .transfer_leadership(Some(NodeId(1)))
            .unwrap();
        cluster.run(100 * MS);
        strand_an_entry_on_node_2(&mut cluster, "unknown");
        cluster.within(10 * SECOND, |cluster| {
            cluster.nodes[&3].core.events().get(&Event::LogCopied) > Some(&pieces)
        });
        cluster.run(5 * MS);
        let was_replaced = cluster.saw(3, Event::EntriesReplaced);
        cluster.reboot(3);
        expected.push("unknown".into());
        cluster.within(10 * SECOND, |cluster| {
            (3..=5).all(|id| cluster.payloads(id) == expected)
        });
        assert!(was_replaced || cluster.saw(3, Event::EntriesReplaced));
    }
}

#[test]
fn a_late_piece_does_not_replace_what_a_later_leader_has_committed() {
    let mut cluster = Cluster::new(5);
    cluster.run(50 * MS);
    cluster.node(1).disk_stalled = true;
    strand_an_entry_on_node_2(&mut cluster, "never committed");
    let at = await_piece(&mut cluster);
    let late_piece = cluster.in_flight.remove(at);
    // Node 2 falls silent. The others go on, with node 1, which never synced the stranded entry.
    cluster.stop(2);
    cluster.cut.clear();

    cluster.reboot(1);
    cluster.write(3, "a");
    cluster.run(50 * MS);
    // Node 3 reboots, not knowing that "a" has committed. It has a floor again, and gets no entries.
    cluster.stop(3);
    cluster.disks.get_mut(&3).unwrap().state.commit = LogIndex(1);
    cluster.write(4, "b");
    cluster.loses_entries.extend([1, 4, 5]);
    cluster.separate(&[1], &[4, 5]);
    cluster.separate(&[4], &[5]);
    cluster.run(2 * SECOND);
    let before = cluster.disks[&3].entries.clone();
    cluster.reboot(3);
    cluster.run(4 * SECOND);
    cluster.in_flight.push(late_piece);
    cluster.run(50 * MS);
    assert_eq!(cluster.disks[&3].entries, before);
    cluster.loses_entries.clear();
    cluster.within(3 * SECOND, |cluster| cluster.payloads(3) == ["a", "b"]);
    assert!(cluster.saw(3, Event::LogCopied));
}

#[test]
fn no_log_is_copied_after_an_ordinary_power_cut() {
    let mut cluster = Cluster::new(5);
    strand_an_entry_on_node_2(&mut cluster, "unknown");
    cluster.cut.clear();
    (2..=5).for_each(|id| cluster.reboot(id));
    cluster.within(SECOND, Cluster::all_serve);
    assert!((2..=5).all(|id| !cluster.saw(id, Event::LogCopied)));
}

#[test]
fn a_rolled_back_voter_gets_back_the_write_that_it_had_acknowledged() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.stop(1);
    cluster.restart_with(3, old);
    cluster.cut.clear();
    cluster.separate(&[2], &[4, 5]);
    cluster.write(4, "b");
    assert_eq!(cluster.payloads(4), ["a", "b"]);
}

#[test]
fn a_log_is_copied_from_a_node_that_cannot_stand() {
    for is_a_copy in [false, true] {
        let mut cluster = Cluster::new(5);
        strand_an_entry_on_node_2(&mut cluster, "unknown");
        cluster.trim(2);
        let disk = Disk {
            copied: is_a_copy,
            lacks_checkpoint: !is_a_copy,
            ..cluster.disks[&2].clone()
        };
        cluster.restart_with(2, disk);
        cluster.snapshots_stalled = true;
        cluster.cut.clear();
        if is_a_copy {
            // The other three are a bare majority.
            cluster.run(5 * SECOND);
            assert!(cluster.leader().is_none() && cluster.core(3).survey_wait().is_some());
            cluster.core(3).vouch();
        }
        cluster.write(4, "a");
        assert_eq!(cluster.payloads(4), ["unknown", "a"]);
        assert!(cluster.saw(3, Event::LogCopied));
    }
}

/// Each of the ten entries takes over three seconds to arrive, and a request is repeated after one.
#[test]
fn a_slow_link_carries_each_piece_about_once() {
    for repeats_a_request in [false, true] {
        let mut cluster = cluster_with_small_messages();
        cluster.stop(3);
        for number in 0..10 {
            cluster.write(1, &number.to_string().repeat(30_000));
        }
        strand_an_entry_on_node_2(&mut cluster, "unknown");
        if repeats_a_request {
            let is_piece = |(.., bytes): &&(u64, u64, bytes::Bytes)| bytes.len() > 30_000;
            let piece = |cluster: &Cluster| cluster.in_flight.iter().find(is_piece).cloned();
            cluster.within(5 * SECOND, |cluster| piece(cluster).is_some());
            // Node 2 answers the request for the second entry twice.
            cluster.repeat_messages = true;
        }
        let mut pipes = Pipes::new(|from, _| match from {
            2 => Pipe::BytesPerSecond(10_000),
            _ => Pipe::Perfect,
        });
        pipes.run(&mut cluster, 500 * MS);
        cluster.repeat_messages = false;
        pipes.run(&mut cluster, 40 * SECOND);
        assert_eq!(cluster.payloads(4).len(), 11);
    }
}

/// A copier in an earlier term would let that term's leader replace what it has copied.
#[test]
fn the_copier_moves_to_the_term_of_the_log_that_it_copies() {
    let mut cluster = Cluster::new(5);
    strand_an_entry_on_node_2(&mut cluster, "unknown");
    cluster.within(SECOND, |it| it.saw(3, Event::Passed(Grounds::Fence)));
    // Node 3 has taken its term from the survey. The others go on to a later one without it.
    cluster.cut.clear();
    cluster.separate(&[3], &[1, 2, 4, 5]);
    cluster.start(1);
    cluster.write(4, "a");
    cluster.run(50 * MS);
    let later_term = cluster.status(4).term;
    cluster.separate(&[1, 2, 4, 5], &[1, 2, 4, 5]);
    cluster.run(3 * SECOND);

    cluster.cut.retain(|(from, to)| *from != 3 && *to != 3);
    for _ in 0..5000 {
        assert!(cluster.status(3).term < later_term);
        cluster.run(MS);
        if cluster.saw(3, Event::LogCopied) {
            break;
        }
    }
    assert_eq!(cluster.status(3).term, later_term);
}

/// The holder has all of it on disk alone, 100 ms away. A round trip for each read would take 13 s.
#[test]
fn a_distant_log_is_copied_a_window_at_a_time() {
    let limits = Limits {
        message: 1000,
        window: 8000,
        cache: 0,
        ..Limits::default()
    };
    let mut cluster = Cluster::with_limits(5, limits);
    cluster.stop(3);
    for number in 0..64 {
        cluster.write(1, &format!("{number:900}"));
    }
    strand_an_entry_on_node_2(&mut cluster, "unknown");
    let mut pipes = Pipes::new(|from, to| Pipe::Late(100 * MS * u32::from(from == 2 || to == 2)));
    pipes.run(&mut cluster, 6 * SECOND);
    assert_eq!(cluster.payloads(4).len(), 65);
}

#[test]
fn entries_that_are_larger_than_a_window_are_copied_one_at_a_time() {
    let limits = Limits {
        message: 1000,
        window: 8000,
        ..Limits::default()
    };
    let mut cluster = Cluster::with_limits(5, limits);
    cluster.stop(3);
    for number in 0..8 {
        cluster.write(1, &format!("{number:20000}"));
    }
    strand_an_entry_on_node_2(&mut cluster, "unknown");
    let mut pipes = Pipes::new(|_, _| Pipe::Narrow(30_000));
    pipes.run(&mut cluster, 6 * SECOND);
    assert_eq!(cluster.payloads(4).len(), 9);
}
