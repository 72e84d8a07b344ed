//! The leader is kept in a preferred site, and never flaps. Snapshots come from a node's own site.

use std::time::Duration;

use tidewater_consensus::{Event, Placement, Profile};

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

/// Sites have one letter each.
fn place(cluster: &mut Cluster, id: u64, site: char, leader_sites: &str) {
    let placement = Placement {
        site: site.into(),
        leader_sites: leader_sites.chars().map(String::from).collect(),
    };
    cluster.core(id).set_profile(Profile {
        placement,
        ..Profile::default()
    });
}

/// One voter for each letter of `sites`. Node 1 leads.
pub fn in_sites(sites: &str, leader_sites: &str) -> Cluster {
    let mut cluster = Cluster::new(sites.len() as u64);
    for (id, site) in (1..).zip(sites.chars()) {
        place(&mut cluster, id, site, leader_sites);
    }
    cluster
}

fn term(cluster: &Cluster) -> u64 {
    cluster.status(cluster.leader().unwrap()).term.0
}

#[test]
fn the_leader_moves_to_the_best_site_once() {
    let mut cluster = in_sites("cbbac", "ab");
    let took = cluster.within(4 * SECOND, |it| it.leader() == Some(4));
    assert!(took >= 3 * SECOND, "{took:?}");
    cluster.run(30 * SECOND);
    assert_eq!((cluster.leader(), term(&cluster)), (Some(4), 2));
}

#[test]
fn after_a_crash_the_better_sites_stand_first() {
    let mut cluster = in_sites("accba", "ab");
    for (stopped, next) in [(1, 5), (5, 4)] {
        cluster.run(4 * SECOND);
        cluster.stop(stopped);
        cluster.within(450 * MS, |it| it.leader().is_some());
        assert_eq!(cluster.leader(), Some(next));
    }
}

#[test]
fn a_leader_that_stops_hands_over_within_its_site() {
    let mut cluster = in_sites("ababb", "a");
    cluster.run(SECOND);
    cluster.core(1).transfer_leadership(None).unwrap();
    cluster.within(SECOND, |it| it.leader() == Some(3));
}

#[test]
fn a_leader_that_was_asked_to_hand_over_gets_a_minute_to_stop() {
    let mut cluster = in_sites("abc", "a");
    cluster.core(1).transfer_leadership(None).unwrap();
    cluster.run(60 * SECOND);
    assert_eq!(term(&cluster), 2);
    cluster.within(4 * SECOND, |it| it.leader() == Some(1));
}

#[test]
fn voters_that_each_prefer_the_others_site_move_the_leader_at_most_once() {
    for (last_vote, terms) in [("", 1), ("a", 1), ("b", 2)] {
        let mut cluster = Cluster::new(5);
        let votes = ["b", "b", "a", "a", last_vote];
        for ((id, site), vote) in (1..).zip("aabbc".chars()).zip(votes) {
            place(&mut cluster, id, site, vote);
        }
        cluster.run(30 * SECOND);
        assert_eq!(term(&cluster), terms, "{last_vote}");
    }
}

#[test]
fn an_unfit_voter_in_the_preferred_site_is_not_asked_to_lead() {
    let ailments: [fn(&mut Cluster); 5] = [
        |it| it.node(5).apply_stalled = true,
        |it| it.node(5).disk_stalled = true,
        |it| it.node(5).sync_time = 600 * MS,
        |it| it.core(5).report_front_end(SECOND, true),
        |it| it.separate(&[5], &[2, 3, 4]),
    ];
    for (number, ail) in ailments.into_iter().enumerate() {
        let mut cluster = in_sites("bbbba", "a");
        for _ in 0..100 {
            ail(&mut cluster);
            cluster.propose(1, "a");
            cluster.run(100 * MS);
        }
        assert!(!cluster.saw(1, Event::HandoverStarted), "{number}");
    }
}

#[test]
fn distance_does_not_bar_a_site_but_a_very_late_link_does() {
    for (one_way, leader) in [(120 * MS, 3), (300 * MS, 1)] {
        let mut cluster = in_sites("bba", "a");
        let mut pipes = Pipes::new(|from, to| match from == 3 || to == 3 {
            true => Pipe::Late(one_way),
            false => Pipe::Perfect,
        });
        pipes.run(&mut cluster, 10 * SECOND);
        assert_eq!(cluster.leader(), Some(leader));
    }
}

/// Restarts node 1 once it has been replaced, and returns how long it then takes to lead again.
fn crash_and_return(cluster: &mut Cluster) -> Duration {
    cluster.run(SECOND);
    cluster.stop(1);
    cluster.within(2 * SECOND, |it| it.leader().is_some());
    cluster.start(1);
    place(cluster, 1, 'a', "a");
    cluster.within(60 * SECOND, |it| it.leader() == Some(1))
}

#[test]
fn a_voter_that_crashes_whenever_it_leads_waits_longer_each_time() {
    let mut cluster = in_sites("abc", "a");
    let waits = [(); 5].map(|()| crash_and_return(&mut cluster).as_secs());
    assert_eq!(waits, [3, 5, 10, 20, 40]);
    cluster.run(300 * SECOND);
    assert_eq!(crash_and_return(&mut cluster).as_secs(), 3);
}

/// Node 5 needs a snapshot that these nodes refuse. Returns how long it takes to get one.
fn time_a_snapshot(withheld_by: &[u64]) -> Duration {
    let mut cluster = in_sites("aaabb", "a");
    cluster.stop(5);
    cluster.run(3 * SECOND);
    (1..=4).for_each(|id| cluster.trim(id));
    cluster.withholds_snapshots.extend(withheld_by);
    cluster.start(5);
    place(&mut cluster, 5, 'b', "a");
    cluster.within(20 * SECOND, |it| it.saw(5, Event::SnapshotInstalled))
}

#[test]
fn a_snapshot_comes_from_the_same_site_or_else_from_the_leader() {
    assert!(time_a_snapshot(&[1, 2, 3]) < SECOND);
    assert!(time_a_snapshot(&[2, 3, 4]) < 2 * SECOND);
}
