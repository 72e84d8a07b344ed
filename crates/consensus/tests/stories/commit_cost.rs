//! A commit costs no more messages after a failover than under the first leader.

use std::time::Duration;

use crate::cluster::*;

const TICK: Duration = Duration::from_micros(200);
const ENTRIES: usize = 1000;

/// The messages that all nodes send while the leader logs entries of `batches` each, one at a time.
fn messages_for_entries(cluster: &mut Cluster, batches: usize) -> usize {
    let leader = cluster.leader().unwrap();
    let write = |cluster: &mut Cluster| {
        let (started, text) = (cluster.now, format!("{:?}", cluster.now));
        (0..batches).for_each(|_| _ = cluster.propose(leader, &text));
        while cluster.payloads(leader).last() != Some(&text) {
            assert!(cluster.now < started + SECOND);
            cluster.step(TICK);
        }
    };
    (0..50).for_each(|_| write(cluster));
    (cluster.nodes.values_mut()).for_each(|node| node.messages_sent = 0);
    (0..ENTRIES).for_each(|_| write(cluster));
    cluster.nodes.values().map(|node| node.messages_sent).sum()
}

fn assert_failover_adds_no_messages(batches: usize) {
    let mut cluster = Cluster::new(5);
    let at_first = messages_for_entries(&mut cluster, batches);
    cluster.stop(1);
    cluster.run(3 * SECOND);
    cluster.start(1);
    cluster.run(5 * SECOND);
    assert!(cluster.all_serve() && cluster.leader() != Some(1));
    let afterwards = messages_for_entries(&mut cluster, batches);
    // An append, its reply and a notice of the commit for each follower, and the heartbeats.
    assert!(at_first < 13 * ENTRIES, "{at_first}");
    assert!(
        afterwards <= at_first + at_first / 100,
        "{at_first}, then {afterwards}"
    );
}

#[test]
fn a_failover_adds_no_messages_to_lone_writes() {
    assert_failover_adds_no_messages(1);
}

#[test]
fn a_failover_adds_no_messages_to_busy_rounds() {
    assert_failover_adds_no_messages(3);
}
