use std::time::Duration;

use tidewater_consensus::{ApplyTime, EdgeMonitor, EdgeSigns, Message, Profile};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

/// How far node 3's lease clock falls behind in `time`, while `each` runs every tenth of a second.
fn lost_in(cluster: &mut Cluster, time: Duration, mut each: impl FnMut(&mut Cluster)) -> Duration {
    let before = cluster.lease_clock(3);
    for _ in 0..time.as_millis() / 100 {
        each(cluster);
        cluster.run(100 * MS);
    }
    time.saturating_sub(cluster.lease_clock(3) - before)
}

fn settled() -> Cluster {
    Cluster::with_two_tiers(0)
}

#[test]
fn it_follows_real_time_from_just_behind() {
    let mut cluster = settled();
    assert!(lost_in(&mut cluster, 20 * SECOND, |_| {}) < 100 * MS);
    assert!(cluster.lease_clock(3) < cluster.now);
}

#[test]
fn a_failover_costs_the_election_and_a_second_of_grace() {
    let mut cluster = settled();
    cluster.stop(1);
    let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
    assert!((1900 * MS..2200 * MS).contains(&lost), "{lost:?}");
}

#[test]
fn a_killed_leader_costs_its_grace_at_once_and_nothing_later() {
    let mut cluster = settled();
    cluster.stop(1);
    cluster.run(2 * MS);
    for id in 2..=5 {
        cluster.core(id).handle_unreachable(NodeId(1));
        cluster.core(id).handle_refused(NodeId(1));
    }
    let lost = lost_in(&mut cluster, 2 * SECOND, |_| {});
    assert!(lost.abs_diff(1300 * MS) <= 150 * MS, "{lost:?}");
    assert!(lost_in(&mut cluster, 20 * SECOND, |_| {}) < 100 * MS);
}

/// Such a lease has 0.7 s left if its renewal is a third of its TTL late.
#[test]
fn a_lease_with_the_shortest_ttl_gets_all_of_its_grace() {
    for (silent, grace_ms) in [(&[1][..], 2000), (&[2], 1000), (&[2, 4], 3000)] {
        let mut cluster = settled();
        let serve = |cluster: &mut Cluster| report(cluster, &[1, 2, 3, 4, 5], 0, Duration::ZERO);
        lost_in(&mut cluster, 4 * SECOND, serve);
        silent.iter().for_each(|&id| cluster.stop(id));
        let lost = lost_in(&mut cluster, (700 + grace_ms) * MS, serve);
        assert!(lost.abs_diff(grace_ms * MS) <= 150 * MS, "{lost:?}");
    }
}

#[test]
fn the_clients_of_a_leader_with_a_bad_link_get_grace() {
    let mut cluster = settled();
    cluster.run(4 * SECOND);
    let mut pipes = Pipes::new(|from, _| Pipe::Late(850 * MS * u32::from(from == 1)));
    let before = cluster.lease_clock(5);
    for _ in 0..400 {
        report(&mut cluster, &[1, 2, 3, 4, 5], 0, Duration::ZERO);
        cluster.propose(1, "renewals");
        pipes.run(&mut cluster, 25 * MS);
    }
    let lost = 10 * SECOND - (cluster.lease_clock(5) - before);
    // The most that two leaders may hold in 10 s is 3 s each, and a quarter of the time that runs.
    assert!((2250 * MS..6800 * MS).contains(&lost), "{lost:?}");
}

#[test]
fn a_stuttering_voter_holds_it_only_within_the_budget() {
    for stuttering in [1, 2] {
        let mut cluster = settled();
        let mut tenths = 0;
        let mut stutter = |cluster: &mut Cluster| {
            tenths += 1;
            report(cluster, &[1, 2, 3, 4, 5], 0, Duration::ZERO);
            cluster.paused.clear();
            (cluster.paused).extend((tenths % 9 > 0).then_some(stuttering));
        };
        lost_in(&mut cluster, 3 * SECOND, &mut stutter);
        let lost = lost_in(&mut cluster, 30 * SECOND, &mut stutter);
        assert!(lost < BUDGET_IN_30_S, "node {stuttering}: {lost:?}");
    }
}

#[test]
fn after_a_blackout_it_runs_from_when_serving_begins() {
    let mut cluster = settled();
    (1..=5).for_each(|id| cluster.stop(id));
    cluster.run(2 * SECOND);
    (1..=5).for_each(|id| cluster.start(id));
    cluster.within(SECOND, Cluster::all_serve);
    let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
    assert!(lost < 100 * MS, "{lost:?}");
}

#[test]
fn a_lagging_node_holds_it_only_within_the_budget() {
    let mut cluster = settled();
    let lag = |cluster: &mut Cluster| cluster.core(2).report_front_end(SECOND, true);
    assert!(lost_in(&mut cluster, 3 * SECOND, lag) > 2800 * MS);
    assert!(lost_in(&mut cluster, 20 * SECOND, lag) < 4200 * MS);
}

/// The lagging replica reports through a follower.
#[test]
fn a_lag_holds_it_only_from_a_quarter_of_the_shortest_ttl_or_two_seconds() {
    for (ttl, harmless, harmful) in [
        (2, 499, 500),
        (5, 999, 1000),
        (8, 1999, 2000),
        (60, 1999, 2000),
    ] {
        let mut cluster = Cluster::with_two_tiers(8);
        let time = ApplyTime {
            shortest_ttl: ttl * SECOND,
            ..ApplyTime::default()
        };
        let now = cluster.now;
        cluster.core(1).report_apply(time, now);
        let mut lost_beside = |lagging, millis, time| {
            lost_in(&mut cluster, time, |cluster| {
                report(cluster, &replicas(8), lagging, millis * MS)
            })
        };
        assert!(lost_beside(8, harmless, 10 * SECOND) < 100 * MS, "{ttl}");
        assert!(lost_beside(1, harmful, 3 * SECOND) > 2800 * MS, "{ttl}");
    }
}

/// Its clients may have little time left when they reach the node that lags.
#[test]
fn any_lag_holds_it_just_after_a_node_has_died() {
    let mut cluster = settled();
    let time = ApplyTime {
        shortest_ttl: 8 * SECOND,
        ..ApplyTime::default()
    };
    let now = cluster.now;
    cluster.core(1).report_apply(time, now);
    let lag = |cluster: &mut Cluster| report(cluster, &[2, 1, 3, 4, 5], 1, 600 * MS);
    assert!(lost_in(&mut cluster, 5 * SECOND, lag) < 100 * MS);
    cluster.stop(5);
    let lost = lost_in(&mut cluster, 10 * SECOND, lag);
    assert!(lost.abs_diff(3 * SECOND) < 200 * MS, "{lost:?}");
}

#[test]
fn a_node_that_falls_silent_holds_it_for_a_second_whether_or_not_it_had_clients() {
    for (id, has_clients) in [(2, false), (2, true), (REPLICA, false), (REPLICA, true)] {
        let mut cluster = settled();
        cluster.start(REPLICA);
        lost_in(&mut cluster, SECOND, |cluster| {
            cluster
                .core(id)
                .report_front_end(Duration::ZERO, has_clients)
        });
        cluster.stop(id);
        let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
        assert!(lost.abs_diff(SECOND) < 200 * MS, "{lost:?}");
    }
}

#[test]
fn an_edge_that_changes_its_source_holds_it_no_more_than_one_that_stays() {
    let mut cluster = settled();
    let profile = Profile {
        member: 99,
        ..Profile::default()
    };
    let mut edge = EdgeMonitor::new(profile, 100 * MS, SECOND, cluster.now);
    let mut former = None;
    for source in [2, 3, 4, 2] {
        let lost = lost_in(&mut cluster, 3 * SECOND, |cluster| {
            let signs = EdgeSigns {
                source: Some(NodeId(source)),
                staleness: Some(Duration::ZERO),
                ..EdgeSigns::default()
            };
            edge.observe(cluster.now, signs);
            edge.report_front_end(Duration::ZERO, true);
            if let Some(left) = former.replace(source).filter(|it| *it != source) {
                cluster
                    .core(left)
                    .hear_edge(edge.farewell(), Default::default());
            }
            cluster
                .core(source)
                .hear_edge(edge.report(), Default::default());
        });
        assert!(lost < 100 * MS, "{lost:?}");
    }
    let lost = lost_in(&mut cluster, 5 * SECOND, |_| {});
    assert!(lost.abs_diff(SECOND) < 200 * MS, "its death: {lost:?}");
}

#[test]
fn an_idle_node_that_keeps_pausing_leaves_the_grace_of_one_with_clients() {
    let mut cluster = settled();
    for _ in 0..20 {
        cluster.paused.insert(3);
        cluster.run(900 * MS);
        cluster.paused.clear();
        lost_in(&mut cluster, 100 * MS, |cluster| {
            cluster.core(2).report_front_end(Duration::ZERO, true)
        });
    }
    cluster.stop(2);
    assert!(lost_in(&mut cluster, 5 * SECOND, |_| {}) > 800 * MS);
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

/// Gives each of `nodes` that is up and serving clients, and the first `lagging` of them a lag.
fn report(cluster: &mut Cluster, nodes: &[u64], lagging: usize, lag: Duration) {
    for (place, &id) in nodes.iter().enumerate() {
        if cluster.nodes.contains_key(&id) && cluster.status(id).serving {
            let lag = lag * u32::from(place < lagging);
            cluster.core(id).report_front_end(lag, true);
        }
    }
}

fn replicas(count: u64) -> Vec<u64> {
    (REPLICA..REPLICA + count).collect()
}

/// The most that the budget can hold in 30 s: its 3 s, and a quarter of the time that then runs.
const BUDGET_IN_30_S: Duration = Duration::from_millis(8500);
/// The most that a spent budget can hold in 5 s, which is a fifth of that time, and two ticks.
const REFILL_IN_5_S: Duration = Duration::from_millis(1100);

/// As behind a queue of passwords. A session of 8 s has 5.3 s left when its renewal is due.
#[test]
fn it_runs_the_slower_the_longer_clients_have_waited_in_most_front_ends() {
    let (mut cluster, mut waited) = (settled(), Duration::ZERO);
    let lost = lost_in(&mut cluster, 120 * SECOND, |cluster| {
        waited += 100 * MS;
        report(cluster, &[1, 2, 3, 4, 5], 3, waited);
    });
    let run = 120 * SECOND - lost;
    assert!((3 * SECOND..5300 * MS).contains(&run), "{run:?}");
}

#[test]
fn it_runs_at_a_quarter_for_free_while_most_nodes_are_far_behind() {
    let mut cluster = Cluster::with_two_tiers(8);
    let nodes = replicas(8);
    let lost = lost_in(&mut cluster, 30 * SECOND, |cluster| {
        report(cluster, &nodes, 5, 2 * SECOND)
    });
    assert!(lost.abs_diff(30 * SECOND * 3 / 4) < 200 * MS, "{lost:?}");

    let lost = lost_in(&mut cluster, 3 * SECOND, |cluster| {
        report(cluster, &nodes, 1, 2 * SECOND)
    });
    assert!(lost > 2900 * MS, "the budget was touched: {lost:?}");
}

#[test]
fn two_of_three_survivors_are_most() {
    let mut cluster = settled();
    cluster.separate(&[1, 2, 3], &[4, 5]);
    let lost = lost_in(&mut cluster, 30 * SECOND, |cluster| {
        report(cluster, &[1, 2, 3], 2, 2400 * MS)
    });
    assert!(lost > 22 * SECOND, "{lost:?}");
}

/// A cluster that spans the world may be this slow for ever, and its renewals get through.
#[test]
fn a_shorter_lag_holds_it_only_within_the_budget_even_on_every_node() {
    let mut cluster = settled();
    let lost = lost_in(&mut cluster, 30 * SECOND, |cluster| {
        report(cluster, &[1, 2, 3, 4, 5], 5, 1900 * MS)
    });
    assert!(lost < BUDGET_IN_30_S, "{lost:?}");
}

#[test]
fn stuck_nodes_whose_clients_could_move_hold_it_only_within_the_budget() {
    let cases = [
        (replicas(8), 4),
        (replicas(3), 1),
        (replicas(1), 1),
        (replicas(2), 2),
        (vec![1, 2], 2),
    ];
    for (nodes, stuck) in cases {
        let mut cluster = Cluster::with_two_tiers(8);
        let lost = lost_in(&mut cluster, 30 * SECOND, |cluster| {
            report(cluster, &nodes, stuck, 10 * SECOND)
        });
        assert!(lost < BUDGET_IN_30_S, "{nodes:?}: {lost:?}");
    }
}

#[test]
fn one_stuck_replica_that_keeps_changing_source_counts_once() {
    let mut cluster = Cluster::new(3);
    cluster.start(REPLICA);
    cluster.run(10 * SECOND);
    let mut tenths = 0;
    let lost = lost_in(&mut cluster, 30 * SECOND, |cluster| {
        tenths += 1;
        cluster.cut.clear();
        cluster.separate(&[REPLICA], &[2 + tenths / 7 % 2]);
        report(cluster, &[REPLICA, 2], 2, 10 * SECOND);
    });
    assert!(lost < BUDGET_IN_30_S, "{lost:?}");
}

/// The link from a healthy replica to its first source.
const UPLINK: (u64, u64) = (REPLICA + 2, 4);

/// Two of the five nodes that count are far behind, so a third would hold the clock outside the budget.
fn two_far_behind(cluster: &mut Cluster) {
    report(cluster, &replicas(3), 2, 10 * SECOND);
}

/// Clusters in which two nodes have spent the budget, and [`UPLINK`] has just stalled. There is one
/// for each tenth of a second between two topologies.
fn with_stalled_uplink() -> impl Iterator<Item = Cluster> {
    (0..5).map(|tenths| {
        let mut cluster = Cluster::with_two_tiers(6);
        for node in cluster.nodes.values_mut() {
            node.core.set_profile(Profile::default());
        }
        lost_in(&mut cluster, (50 + tenths) * 100 * MS, two_far_behind);
        assert_eq!(cluster.core(UPLINK.0).source(), Some(NodeId(UPLINK.1)));
        cluster.delayed.extend([UPLINK, (UPLINK.1, UPLINK.0)]);
        cluster
    })
}

#[test]
fn a_replica_whose_farewell_is_lost_counts_as_silent_only_until_it_has_moved() {
    for mut cluster in with_stalled_uplink() {
        lost_in(&mut cluster, 700 * MS, two_far_behind);
        assert_ne!(cluster.core(UPLINK.0).source(), Some(NodeId(UPLINK.1)));
        let lost = lost_in(&mut cluster, 5 * SECOND, two_far_behind);
        assert!(lost < REFILL_IN_5_S, "{lost:?}");
    }
}

#[test]
fn late_reports_of_a_replica_that_has_moved_do_not_make_a_few_nodes_most() {
    for mut cluster in with_stalled_uplink() {
        lost_in(&mut cluster, 400 * MS, two_far_behind);
        let held_up = (cluster.in_flight).extract_if(.., |it| (it.0, it.1) == UPLINK);
        let held_up = Vec::from_iter(held_up);
        // They come 2 s late, at the pace at which they were sent.
        let mut tenths = held_up.chunks(held_up.len().div_ceil(4));
        lost_in(&mut cluster, 2 * SECOND, two_far_behind);
        let lost = lost_in(&mut cluster, 5 * SECOND, |cluster| {
            for (from, to, bytes) in tenths.next().unwrap_or_default().iter().cloned() {
                let (message, now) = (Message::decode(bytes).unwrap(), cluster.now);
                cluster.core(to).handle_message(NodeId(from), message, now);
            }
            two_far_behind(cluster);
        });
        assert!(lost < REFILL_IN_5_S, "{lost:?}");
    }
}

#[test]
fn replicas_that_have_sent_their_clients_away_count_for_twenty_seconds() {
    let mut cluster = Cluster::with_two_tiers(8);
    let nodes = replicas(8);
    let with_clients = |cluster: &mut Cluster| report(cluster, &nodes, 0, Duration::ZERO);
    lost_in(&mut cluster, SECOND, with_clients);
    for &id in &nodes {
        cluster.node(id).apply_stalled = true;
    }
    let lost = lost_in(&mut cluster, 60 * SECOND, with_clients);
    assert!((21 * SECOND..23 * SECOND).contains(&lost), "{lost:?}");
}

#[test]
fn replicas_that_are_outrun_then_count_as_far_behind_while_their_clients_keep_coming() {
    for (outrun, had_clients, are_sought, is_slowed) in [
        (5, true, true, true),
        (4, true, true, false),
        (5, false, false, false),
        (5, true, false, false),
    ] {
        let mut cluster = Cluster::with_two_tiers(8);
        let nodes = replicas(8);
        let (behind, others) = nodes.split_at(outrun);
        let serve = |cluster: &mut Cluster| {
            let with_clients = if had_clients { &nodes } else { others };
            report(cluster, with_clients, 0, Duration::ZERO);
            for &id in behind {
                let time = ApplyTime {
                    busy: 100 * MS,
                    ..ApplyTime::default()
                };
                let now = cluster.now;
                cluster.core(id).report_apply(time, now);
                (cluster.core(id)).report_front_end(Duration::ZERO, are_sought);
            }
        };
        lost_in(&mut cluster, SECOND, serve);
        (behind.iter()).for_each(|&id| cluster.node(id).apply_stalled = true);
        lost_in(&mut cluster, 25 * SECOND, serve);
        let lost = lost_in(&mut cluster, 20 * SECOND, serve);
        let expected = 15 * SECOND * u32::from(is_slowed);
        assert!(lost.abs_diff(expected) < 200 * MS, "{outrun}: {lost:?}");
    }
}

#[test]
fn dead_replicas_count_only_while_their_clients_move() {
    let mut cluster = Cluster::with_two_tiers(8);
    let nodes = replicas(8);
    let with_clients = |cluster: &mut Cluster| report(cluster, &nodes, 0, Duration::ZERO);
    lost_in(&mut cluster, SECOND, with_clients);
    nodes.iter().for_each(|&id| cluster.stop(id));
    let lost = lost_in(&mut cluster, 10 * SECOND, with_clients);
    assert!(lost.abs_diff(3 * SECOND) < 200 * MS, "{lost:?}");
}

/// A client of one may try the other before it finds a live node.
#[test]
fn two_nodes_that_fall_silent_together_hold_it_for_the_whole_budget() {
    let nodes = [vec![1, 2, 3, 4, 5], replicas(4)].concat();
    for silent in [[4, 5], [REPLICA + 2, REPLICA + 3], [5, REPLICA + 3]] {
        let mut cluster = Cluster::with_two_tiers(4);
        let with_clients = |cluster: &mut Cluster| report(cluster, &nodes, 0, Duration::ZERO);
        lost_in(&mut cluster, SECOND, with_clients);
        silent.iter().for_each(|&id| cluster.stop(id));
        let lost = lost_in(&mut cluster, 10 * SECOND, with_clients);
        assert!(lost.abs_diff(3 * SECOND) < 200 * MS, "{silent:?}: {lost:?}");
    }
}

#[test]
fn replicas_that_leave_a_new_leader_are_not_taken_for_dead() {
    let mut cluster = Cluster::with_two_tiers(16);
    let nodes = replicas(16);
    let with_clients = |cluster: &mut Cluster| report(cluster, &nodes, 0, Duration::ZERO);
    lost_in(&mut cluster, SECOND, with_clients);
    cluster
        .core(1)
        .transfer_leadership(Some(NodeId(2)))
        .unwrap();
    let lost = lost_in(&mut cluster, 10 * SECOND, with_clients);
    assert!(lost < 1200 * MS, "{lost:?}");
}

#[test]
fn pacing_for_a_slow_node_leaves_enough_budget_for_two_that_die() {
    let mut cluster = settled();
    let expiring = |cluster: &mut Cluster| {
        report(cluster, &[1, 2, 3, 4, 5], 0, Duration::ZERO);
        for (id, expiring) in [(1, 70 * MS), (2, 200 * MS), (3, 70 * MS)] {
            let time = ApplyTime {
                advance: 100 * MS,
                busy: expiring,
                expiring,
                ..ApplyTime::default()
            };
            let now = cluster.now;
            cluster.core(id).report_apply(time, now);
        }
    };
    assert!(lost_in(&mut cluster, 20 * SECOND, expiring) > 4 * SECOND);
    [4, 5].into_iter().for_each(|id| cluster.stop(id));
    let lost = lost_in(&mut cluster, 2400 * MS, expiring);
    assert!(lost > 2 * SECOND, "{lost:?}");
}

#[test]
fn it_stays_within_the_leaders_runway_unless_its_apply_is_stuck() {
    let mut cluster = settled();
    let report_applied = |cluster: &mut Cluster, advance, runway| {
        let time = ApplyTime {
            advance,
            runway,
            ..ApplyTime::default()
        };
        let now = cluster.now;
        cluster.core(1).report_apply(time, now);
    };
    let moved_in = |cluster: &mut Cluster, time| time - lost_in(cluster, time, |_| {});
    cluster.run(20 * SECOND);
    let so_far = cluster.lease_clock(1);
    report_applied(&mut cluster, so_far, Some(200 * MS));
    let moved = moved_in(&mut cluster, SECOND);
    assert!((190 * MS..=250 * MS).contains(&moved), "{moved:?}");
    report_applied(&mut cluster, 200 * MS, Some(100 * MS));
    let moved = moved_in(&mut cluster, SECOND);
    assert!((90 * MS..=110 * MS).contains(&moved), "{moved:?}");
    assert!(moved_in(&mut cluster, 10 * SECOND) < 10 * MS);
    cluster.node(1).apply_stalled = true;
    let moved = moved_in(&mut cluster, 10 * SECOND);
    assert!(moved > 3500 * MS, "{moved:?}");
}

/// Slows every voter's disk, and has each node with clients write ten times a second.
fn renewing_on_slow_disks(sync_time: Duration) -> (Cluster, impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::with_two_tiers(6);
    (1..=5).for_each(|id| cluster.node(id).sync_time = sync_time - 7 * MS * id as u32);
    let renew = |cluster: &mut Cluster| {
        for id in Vec::from_iter(cluster.nodes.keys().copied()) {
            cluster.core(id).report_front_end(Duration::ZERO, true);
            cluster.propose(id, "renewal");
        }
    };
    lost_in(&mut cluster, 10 * SECOND, renew);
    (cluster, renew)
}

#[test]
fn disks_that_are_slow_but_steady_hold_it_only_within_the_budget() {
    for sync_time in [700 * MS, 1200 * MS, 2 * SECOND] {
        let (mut cluster, renew) = renewing_on_slow_disks(sync_time);
        let lost = lost_in(&mut cluster, 20 * SECOND, renew);
        assert!(lost < 4 * SECOND + sync_time, "{lost:?} at {sync_time:?}");
    }
}

#[test]
fn it_still_stops_when_slow_disks_hang() {
    let (mut cluster, renew) = renewing_on_slow_disks(1200 * MS);
    let before = cluster.lease_clock(3);
    (1..=5).for_each(|id| cluster.node(id).disk_stalled = true);
    lost_in(&mut cluster, 6 * SECOND, &renew);
    (1..=5).for_each(|id| cluster.node(id).sync_time = Duration::ZERO);
    (1..=5).for_each(|id| cluster.node(id).disk_stalled = false);
    cluster.run(100 * MS);
    // What was logged during the last sync, and in the 1.7 s for which the next may take.
    assert!(cluster.lease_clock(3) - before < 3200 * MS);
}
