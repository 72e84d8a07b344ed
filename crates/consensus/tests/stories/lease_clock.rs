use std::time::Duration;

use crate::cluster::*;

fn clock(cluster: &Cluster, id: u64) -> Duration {
    cluster.nodes[&id]
        .applied
        .iter()
        .map(|entry| entry.advance)
        .sum()
}

/// How far node 3's lease clock falls behind in `time`, while `each` runs every tenth of a second.
fn lost_in(cluster: &mut Cluster, time: Duration, mut each: impl FnMut(&mut Cluster)) -> Duration {
    let before = clock(cluster, 3);
    for _ in 0..time.as_millis() / 100 {
        each(cluster);
        cluster.run(100 * MS);
    }
    time.saturating_sub(clock(cluster, 3) - before)
}

fn settled() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * SECOND);
    cluster
}

#[test]
fn it_follows_real_time_from_just_behind() {
    let mut cluster = settled();
    assert!(lost_in(&mut cluster, 20 * SECOND, |_| {}) < 100 * MS);
    assert!(clock(&cluster, 3) < cluster.now);
}

#[test]
fn a_failover_costs_the_election_and_a_second_of_grace() {
    let mut cluster = settled();
    cluster.stop(1);
    let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
    assert!((1900 * MS..2200 * MS).contains(&lost), "{lost:?}");
}

#[test]
fn a_lagging_node_holds_it_only_within_the_budget() {
    let mut cluster = settled();
    let lag = |cluster: &mut Cluster| cluster.core(2).report_front_end(SECOND, true);
    assert!(lost_in(&mut cluster, 3 * SECOND, lag) > 2800 * MS);
    assert!(lost_in(&mut cluster, 20 * SECOND, lag) < 4200 * MS);
}

#[test]
fn a_node_that_falls_silent_holds_it_only_if_it_had_clients() {
    for (id, has_clients, expected) in [(2, false, 0), (2, true, 1000), (REPLICA, true, 1000)] {
        let mut cluster = settled();
        cluster.start(REPLICA);
        lost_in(&mut cluster, SECOND, |cluster| {
            cluster
                .core(id)
                .report_front_end(Duration::ZERO, has_clients)
        });
        cluster.stop(id);
        let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
        assert!(lost.abs_diff(expected * MS) < 200 * MS, "{lost:?}");
    }
}

#[test]
fn it_stops_while_nothing_commits() {
    let mut cluster = settled();
    let mut tenths = 0;
    let lost = lost_in(&mut cluster, 10 * SECOND, |cluster| {
        tenths += 1;
        (1..=5).for_each(|id| cluster.node(id).disk_stalled = tenths <= 50);
    });
    assert!(lost > 4200 * MS, "{lost:?}");
}

/// The log goes on committing, but no node can acknowledge a renewal, and after 3 s none takes one.
#[test]
fn it_stops_while_no_voter_applies() {
    let mut cluster = settled();
    (1..=5).for_each(|id| cluster.node(id).apply_stalled = true);
    let lost = lost_in(&mut cluster, 30 * SECOND, |_| {});
    assert!(lost > 29 * SECOND, "{lost:?}");

    for id in 1..=5 {
        cluster.node(id).apply_stalled = false;
        cluster.node(id).report_applied();
    }
    assert!(lost_in(&mut cluster, 10 * SECOND, |_| {}) < SECOND);
}

#[test]
fn voters_that_do_not_apply_hold_it_only_until_their_clients_are_sent_elsewhere() {
    for stalled in [&[2][..], &[1], &[1, 2, 4, 5]] {
        let mut cluster = settled();
        for &id in stalled {
            cluster.node(id).apply_stalled = true;
        }
        let lost = lost_in(&mut cluster, 30 * SECOND, |_| {});
        assert!((2 * SECOND..3 * SECOND).contains(&lost), "{lost:?}");
    }
}
