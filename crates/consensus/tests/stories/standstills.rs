//! Cut links, hung disks and lagging logs together: a majority that is sound and connected must commit.

use std::time::Duration;

use tidewater_consensus::{Event, Limits};

use crate::cluster::*;

const TICK: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Log {
    Current,
    /// It lacks entries that the others must read from their disks.
    Lagging,
    /// It can be neither synced nor read.
    Hung,
}

/// Node 1 leads when these faults begin.
#[derive(Debug)]
struct Faults {
    logs: Vec<Log>,
    cuts: Vec<(u64, u64)>,
}

impl Faults {
    /// The followers are alike, so their logs come in one order only.
    fn all(voters: u64) -> impl Iterator<Item = Self> {
        let followers = voters as usize - 1;
        let counts = (0..=followers)
            .flat_map(move |hung| (0..=followers - hung).map(move |lagging| (hung, lagging)));
        let logs = counts.flat_map(move |(hung, lagging)| {
            let rest = [
                (Log::Hung, hung),
                (Log::Lagging, lagging),
                (Log::Current, followers - hung - lagging),
            ];
            let rest = rest.map(|(log, count)| vec![log; count]).concat();
            [Log::Current, Log::Hung].map(|leader| [&[leader], &rest[..]].concat())
        });
        logs.flat_map(move |logs| {
            (0..1u32 << (voters * (voters - 1) / 2)).map(move |mask| {
                let links = (1..=voters).flat_map(|a| (a + 1..=voters).map(move |b| (a, b)));
                let cuts = links.zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1);
                Self {
                    logs: logs.clone(),
                    cuts: cuts.map(|(link, _)| link).collect(),
                }
            })
        })
    }

    fn with(&self, log: Log) -> Vec<u64> {
        let nodes = (1..).zip(&self.logs);
        nodes
            .filter_map(|(id, it)| (*it == log).then_some(id))
            .collect()
    }

    /// Whether the cluster can have come to this, and a majority has working disks and all its links.
    fn must_be_survived(&self) -> bool {
        let (voters, hung) = (self.logs.len(), self.with(Log::Hung));
        let mut majorities =
            (0..1u32 << voters).filter(|set| set.count_ones() as usize > voters / 2);
        self.with(Log::Lagging).len() <= voters / 2
            && majorities.any(|set| {
                let has = |id: &u64| set >> (id - 1) & 1 == 1;
                !hung.iter().any(has) && !self.cuts.iter().any(|(a, b)| has(a) && has(b))
            })
    }

    fn strike(&self) -> Cluster {
        let all = Vec::from_iter(1..=self.logs.len() as u64);
        let limits = Limits {
            cache: 0,
            ..Limits::default()
        };
        let mut cluster = Cluster::with_limits(all.len() as u64, limits);
        cluster.separate(&self.with(Log::Lagging), &all);
        cluster.write(1, "missed");
        cluster.run(5 * MS);
        cluster.cut.clear();
        self.cuts
            .iter()
            .for_each(|(a, b)| cluster.separate(&[*a], &[*b]));
        for id in self.with(Log::Hung) {
            (
                cluster.node(id).disk_stalled,
                cluster.node(id).reads_stalled,
            ) = (true, true);
        }
        cluster
    }
}

/// Has every node write twice a second, until `done` or for `time`. Returns whether it was done.
fn write_until(cluster: &mut Cluster, time: Duration, done: impl Fn(&Cluster) -> bool) -> bool {
    (0..time.div_duration_f64(TICK) as u32).any(|tick| {
        if tick % 25 == 0 {
            for node in cluster.nodes.values_mut() {
                let _ = node.core.propose("new".into(), cluster.now);
            }
        }
        cluster.step(TICK);
        done(cluster)
    })
}

fn most_have_a_new_write(cluster: &Cluster) -> bool {
    let has = |id: &&u64| cluster.payloads(**id).last().is_some_and(|it| it == "new");
    cluster.nodes.keys().filter(has).count() > cluster.nodes.len() / 2
}

#[test]
fn every_sound_and_connected_majority_commits() {
    for voters in [3, 5] {
        let cases = Vec::from_iter(Faults::all(voters).filter(Faults::must_be_survived));
        let is_stuck =
            |it: &&Faults| !write_until(&mut it.strike(), 10 * SECOND, most_have_a_new_write);
        let stuck = Vec::from_iter(cases.iter().filter(is_stuck));
        println!(
            "{voters} voters: {} of {} cases are stuck",
            stuck.len(),
            cases.len()
        );
        assert!(!cases.is_empty() && stuck.is_empty(), "{:?}", stuck.first());
    }
}

#[test]
fn evenly_slow_disks_cause_no_election_whichever_followers_the_leader_cannot_reach() {
    for (voters, cut_off) in [(3, &[][..]), (3, &[3]), (5, &[]), (5, &[5]), (5, &[4, 5])] {
        for sync_time in [SECOND, 4 * SECOND, 9 * SECOND] {
            let mut cluster = Cluster::new(voters);
            cluster.separate(&[1], cut_off);
            (1..=voters)
                .for_each(|id| cluster.node(id).sync_time = sync_time - 30 * MS * id as u32);
            write_until(&mut cluster, 60 * SECOND, |_| false);
            assert_eq!(
                cluster.status(1).term.0,
                1,
                "{voters} voters, {cut_off:?}, {sync_time:?}"
            );
            assert!(most_have_a_new_write(&cluster));
        }
    }
}

#[test]
fn a_leader_stays_if_every_majority_needs_a_hung_disk_or_a_dead_node() {
    let mut cluster = Cluster::new(5);
    cluster.stop(5);
    (3..=4).for_each(|id| cluster.node(id).disk_stalled = true);
    write_until(&mut cluster, 30 * SECOND, |_| false);
    assert_eq!((cluster.leader(), cluster.status(1).term.0), (Some(1), 1));
}

#[test]
fn two_leaders_in_a_row_give_way_without_a_cooldown() {
    let mut cluster = Cluster::new(3);
    for _ in 0..2 {
        let leader = cluster.leader().unwrap();
        cluster.separate(&[leader], &[3]);
        cluster.node(leader).disk_stalled = true;
        let is_replaced = |it: &Cluster| it.leader().is_some_and(|id| id != leader);
        assert!(write_until(&mut cluster, 4 * SECOND, is_replaced));
        assert!(cluster.saw(leader, Event::NothingCommitted));
        cluster.cut.clear();
        cluster.node(leader).disk_stalled = false;
        cluster.run(SECOND);
    }
}
