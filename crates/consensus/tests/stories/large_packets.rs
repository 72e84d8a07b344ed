//! Some links lose only large packets. The nodes that have sound links must go on serving.

use std::time::Duration;

use tidewater_consensus::Event;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};
use crate::sites::in_sites;

const WRITE_GAP: Duration = Duration::from_millis(100);

fn losing(is_lossy: impl Fn(u64, u64) -> bool) -> Pipes<impl Fn(u64, u64) -> Pipe> {
    Pipes::new(move |from, to| match is_lossy(from, to) {
        true => Pipe::Narrow(1400),
        false => Pipe::Perfect,
    })
}

/// Every node that serves takes large writes for `time`. Returns the longest that one of `watched`
/// went without applying a write of its own.
fn longest_outage(
    cluster: &mut Cluster,
    pipes: &mut Pipes<impl Fn(u64, u64) -> Pipe>,
    watched: &[u64],
    time: Duration,
) -> Duration {
    let own_writes = |cluster: &Cluster, id: u64| {
        let batches = cluster.nodes[&id].applied.iter().flat_map(|it| &it.batches);
        batches.filter(|it| it.origin.node == NodeId(id)).count()
    };
    let mut last = Vec::from_iter(
        watched
            .iter()
            .map(|&id| (own_writes(cluster, id), cluster.now)),
    );
    let mut longest = Duration::ZERO;
    for _ in 0..time.div_duration_f64(WRITE_GAP) as u32 {
        for node in (cluster.nodes.values_mut()).filter(|it| it.core.status().serving) {
            let _ = node.core.propose(vec![0; 3000].into(), cluster.now);
        }
        pipes.run(cluster, WRITE_GAP);
        for (&id, (count, at)) in watched.iter().zip(&mut last) {
            longest = longest.max(cluster.now - *at);
            if own_writes(cluster, id) > *count {
                (*count, *at) = (own_writes(cluster, id), cluster.now);
            }
        }
    }
    longest
}

fn two_two_one(leader_sites: &str) -> Cluster {
    let mut cluster = in_sites("aabbc", leader_sites);
    cluster.run(4 * SECOND);
    cluster
}

#[test]
fn the_lead_leaves_a_site_whose_uplink_loses_large_packets() {
    for leader_sites in ["", "ab"] {
        for (outwards, inwards) in [(true, true), (true, false), (false, true)] {
            let mut cluster = two_two_one(leader_sites);
            let mut pipes = losing(|from, to| match (from <= 2, to <= 2) {
                (true, false) => outwards,
                (false, true) => inwards,
                _ => false,
            });
            let outage = longest_outage(&mut cluster, &mut pipes, &[3, 4, 5], 40 * SECOND);
            let case = format!("{leader_sites:?}, out: {outwards}, in: {inwards}");
            assert!(outage < 3 * SECOND, "{outage:?} with {case}");
            // If node 5 took over, the lead has moved on to the better site.
            match leader_sites {
                "" => assert_eq!(cluster.status(3).term.0, 2, "{case}"),
                _ => assert!(matches!(cluster.leader(), Some(3 | 4)), "{case}"),
            }
        }
    }
}

/// The other two would not vote for a shorter log, and the leader's site votes for none of the three.
#[test]
fn of_a_blocked_majority_the_longest_log_succeeds_whatever_its_site() {
    for longest in 3..=5 {
        let mut cluster = two_two_one("ab");
        let mut pipes = losing(|from, to| from <= 2 && to > 2 && to != longest);
        longest_outage(&mut cluster, &mut pipes, &[], 300 * MS);
        let mut pipes = losing(|from, to| from <= 2 && to > 2);
        longest_outage(&mut cluster, &mut pipes, &[], 3 * SECOND);
        assert_eq!(
            (cluster.leader(), cluster.status(3).term.0),
            (Some(longest), 2)
        );
    }
}

/// Neither hears node 5, so neither can tell that the others are a majority.
#[test]
fn two_voters_under_which_nothing_commits_do_not_trade_the_lead() {
    for leader_sites in ["", "ab"] {
        let mut cluster = two_two_one(leader_sites);
        cluster.separate(&[1, 2], &[5]);
        let mut pipes = losing(|from, to| (from <= 2) != (to <= 2));
        let outage = longest_outage(&mut cluster, &mut pipes, &[3, 4, 5], 20 * SECOND);
        assert!(outage < 8 * SECOND, "{outage:?} with {leader_sites:?}");
    }
}

/// Each new leader commits what the other had logged, so neither finds that it has failed.
#[test]
fn two_voters_that_commit_only_each_others_entries_do_not_trade_the_lead() {
    let mut cluster = two_two_one("ab");
    let mut pipes = losing(|from, to| {
        matches!(
            (from, to),
            (1, 3..=5) | (5, 2..=4) | (3 | 4, 1) | (2..=4, 5)
        )
    });
    longest_outage(&mut cluster, &mut pipes, &[], 8 * SECOND);
    let outage = longest_outage(&mut cluster, &mut pipes, &[2, 3, 4], 10 * SECOND);
    assert!(outage <= WRITE_GAP, "{outage:?}");
}

#[test]
fn a_leader_that_loses_entries_to_some_followers_and_the_writes_of_the_rest_gives_way() {
    for voters in [3, 5] {
        let mut cluster = Cluster::new(voters);
        cluster.run(4 * SECOND);
        let mut pipes = losing(|from, to| (from == 1 && to % 2 == 0) || (to == 1 && from % 2 == 1));
        let followers = Vec::from_iter(2..=voters);
        let outage = longest_outage(&mut cluster, &mut pipes, &followers, 10 * SECOND);
        assert!(outage < 3 * SECOND, "{outage:?} with {voters} voters");
    }
}

/// Node 2 has had nothing to log for seconds, and is the last to acknowledge each entry.
#[test]
fn an_idle_follower_is_not_taken_for_blocked() {
    let mut cluster = Cluster::new(3);
    (1..=3).for_each(|id| cluster.node(id).has_leases = false);
    cluster.write(1, "a");
    let mut pipes = Pipes::new(|from, to| match (from, to) {
        (3, 1) => Pipe::Narrow(1400),
        (1, 2) => Pipe::Late(150 * MS),
        _ => Pipe::Perfect,
    });
    pipes.run(&mut cluster, 4 * SECOND);
    cluster.propose(3, &"x".repeat(3000));
    for _ in 0..4 {
        pipes.run(&mut cluster, 4 * SECOND);
        cluster.propose(1, "b");
    }
    assert!(!cluster.saw(1, Event::LinkBlocked));
}

#[test]
fn a_follower_that_fetches_a_snapshot_is_not_taken_for_blocked() {
    let mut cluster = Cluster::new(3);
    cluster.stop(2);
    cluster.run(4 * SECOND);
    [1, 3].into_iter().for_each(|id| cluster.trim(id));
    cluster.snapshots_stalled = true;
    cluster.start(2);
    cluster.run(4 * SECOND);
    let mut pipes = losing(|from, _| from == 3);
    let outage = longest_outage(&mut cluster, &mut pipes, &[1], 10 * SECOND);
    assert!(outage <= WRITE_GAP, "{outage:?}");
}

#[test]
fn a_replica_stays_with_the_only_source_that_takes_its_writes_until_another_does() {
    for voters in [3, 5] {
        let mut cluster = Cluster::new(voters);
        cluster.start(REPLICA);
        (cluster.core(REPLICA)).set_sources(Vec::from_iter((1..=voters).map(NodeId)));
        cluster.run(4 * SECOND);
        let mut pipes = losing(|from, to| from == REPLICA && to != 1);
        let search = 2500 * MS * (voters as u32 - 1);
        longest_outage(&mut cluster, &mut pipes, &[], search);
        let outage = longest_outage(&mut cluster, &mut pipes, &[REPLICA], 30 * SECOND);
        assert!(outage <= WRITE_GAP, "{outage:?} with {voters} voters");

        let mut pipes = losing(|from, to| from == REPLICA && to > 2);
        let outage = longest_outage(&mut cluster, &mut pipes, &[REPLICA], 3 * SECOND);
        assert!(outage <= WRITE_GAP, "{outage:?} with {voters} voters");
        assert_eq!(cluster.core(REPLICA).source(), Some(NodeId(2)));
    }
}

#[test]
fn a_second_leader_whose_links_lose_large_packets_gives_way_too() {
    let mut cluster = Cluster::new(5);
    cluster.run(4 * SECOND);
    let mut lossy = Vec::new();
    for _ in 0..2 {
        lossy.push(cluster.leader().unwrap());
        let sound = Vec::from_iter((1..=5).filter(|id| !lossy.contains(id)));
        let mut pipes = losing(|from, to| lossy.contains(&from) || lossy.contains(&to));
        let outage = longest_outage(&mut cluster, &mut pipes, &sound, 10 * SECOND);
        assert!(outage < 5 * SECOND, "{outage:?} with {lossy:?}");
    }
}
