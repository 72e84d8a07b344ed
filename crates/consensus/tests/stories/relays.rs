//! Replicas on slow paths, and the log is 200 KB a second.

use tidewater_consensus::Event;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const LOG_BYTES_PER_SECOND: u32 = 200_000;

/// Runs for a tenth of a second.
fn write(cluster: &mut Cluster, pipes: &mut Pipes<impl Fn(u64, u64) -> Pipe>) {
    cluster.propose(1, &"x".repeat(LOG_BYTES_PER_SECOND as usize / 10));
    pipes.run(cluster, 100 * MS);
}

fn arranged(replicas: u64) -> Cluster {
    let mut cluster = Cluster::with_edge(replicas);
    cluster.run(2 * SECOND);
    cluster
}

#[test]
fn replicas_that_have_overfilled_the_followers_links_all_serve_once_there_is_room() {
    let mut cluster = arranged(48);
    let copies = std::cell::Cell::new(7);
    let mut pipes = Pipes::new(|from, to| match from < REPLICA && to >= REPLICA {
        true => Pipe::Shared(LOG_BYTES_PER_SECOND * copies.get()),
        false => Pipe::Perfect,
    });
    (0..100).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(!cluster.all_serve());
    copies.set(5 * 7);
    pipes.hasten(cluster.now, 5);
    assert!((0..150).any(|_| {
        write(&mut cluster, &mut pipes);
        cluster.all_serve()
    }));
}

#[test]
fn a_replica_leaves_another_that_it_names_if_the_path_turns_slow() {
    let (mut cluster, fed) = (arranged(1), REPLICA + 1);
    cluster.start(fed);
    cluster.core(fed).set_sources(vec![NodeId(REPLICA)]);
    cluster.run(3 * SECOND);
    assert_eq!(cluster.source(fed), Some(REPLICA));
    let mut pipes = Pipes::new(|from, to| match (from, to) == (REPLICA, fed) {
        true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND / 10),
        false => Pipe::Perfect,
    });
    (0..60).for_each(|_| write(&mut cluster, &mut pipes));
    assert!(cluster.saw(fed, Event::SourceShunned));
    assert!(cluster.all_serve());
}

#[test]
fn a_source_sends_little_of_a_backlog_to_a_replica_that_acknowledges_none() {
    let mut cluster = arranged(1);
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
    let mut cluster = arranged(1);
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

#[test]
fn replicas_whose_paths_turn_slow_find_other_followers() {
    for count in [1, 2, 4] {
        let mut cluster = arranged(16 + count);
        let host = (1..=5).max_by_key(|&id| cluster.fed_by(id)).unwrap();
        let fed = cluster
            .replicas()
            .filter(|&id| cluster.source(id) == Some(host));
        let slowed = Vec::from_iter(fed.take(count as usize));
        let mut pipes = Pipes::new(|from, to| match from == host && slowed.contains(&to) {
            true => Pipe::BytesPerSecond(LOG_BYTES_PER_SECOND / 10),
            false => Pipe::Perfect,
        });
        (0..60).for_each(|_| write(&mut cluster, &mut pipes));
        assert!(
            slowed
                .iter()
                .all(|&id| cluster.saw(id, Event::SourceShunned))
        );
        assert!(cluster.all_serve());
    }
}
