//! Every way to start a cluster on old disks, of which at most one is silently old.
//!
//! A *past* is a run in which some of the nodes commit a write, at some step of a change of members.
//! All stop there. Each node then starts in each [`State`], and no leader may lack the write.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_consensus::{Committed, Content, MemberChange, Membership, RestartNote};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::{add, change, remove};

/// What happens to the last node. Node 1 leads, and those between the two are alike.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    None,
    Promotion,
    Removal,
    /// It is wiped, and so is admitted, retired and promoted.
    Replacement,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum State {
    Absent,
    Restarted,
    Rebooted,
    SilentlyOld,
    /// Old, with some [`Evidence`] of that.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Evidence {
    RestartNote,
    Copy,
    /// Only the peers know, since they have recorded a later run.
    LaterRun,
}

/// Each node's disk, and the membership that it knew.
type Images = BTreeMap<u64, (Disk, Membership)>;

struct Past {
    name: String,
    earlier_run: Images,
    /// One for each step before the write.
    old: Vec<Images>,
    newest: Images,
    notes: BTreeMap<u64, RestartNote>,
}

fn images(cluster: &Cluster) -> Images {
    let image =
        |(id, node): (&u64, &Node)| (*id, (cluster.disks[id].clone(), node.membership.clone()));
    cluster.nodes.iter().map(image).collect()
}

/// Differs from each step to the next.
fn step_of(images: &Images) -> String {
    let each = images.values().map(|(disk, membership)| {
        (
            disk.entries.len(),
            disk.state.commit,
            &disk.survey_state,
            membership.version,
        )
    });
    format!("{:?}", Vec::from_iter(each))
}

fn has_write(disk: &Disk) -> bool {
    let entries = disk.entries.iter().map(|it| Committed::decode(it).unwrap());
    (entries.flat_map(|entry| entry.batches)).any(|it| matches!(it.content, Content::Payload(_)))
}

/// A cluster in which `kind` is about to be logged, and its disks from before a reboot.
fn begin(voters: u64, kind: Change) -> (Cluster, Images) {
    let mut cluster = Cluster::new(voters);
    if kind == Change::Promotion {
        change(&mut cluster, 1, add(voters + 1, true)).unwrap();
        cluster.start(voters + 1);
        cluster.within(3 * SECOND, Cluster::is_whole);
        cluster.run(200 * MS);
    }
    let earlier_run = images(&cluster);
    earlier_run.keys().for_each(|id| cluster.reboot(*id));
    cluster.within(3 * SECOND, Cluster::is_whole);
    assert_eq!(cluster.leader(), Some(1));
    (cluster.nodes.values_mut()).for_each(|node| node.has_leases = false);
    cluster.run(300 * MS);
    let promotion = MemberChange::Promote {
        id: NodeId(voters + 1),
    };
    match kind {
        Change::None => {}
        Change::Promotion => _ = cluster.core(1).propose_change(promotion).unwrap(),
        Change::Removal => _ = cluster.core(1).propose_change(remove(voters)).unwrap(),
        Change::Replacement => {
            cluster.stop(voters);
            cluster.run(SECOND);
            cluster.restart_with(voters, Disk::empty());
        }
    }
    (cluster, earlier_run)
}

/// Each step of the change: after how many milliseconds it comes, and the disks by then.
fn steps(voters: u64, kind: Change) -> Vec<(u32, Images)> {
    let (mut cluster, _) = begin(voters, kind);
    let version = cluster.membership.version;
    let mut steps = Vec::from_iter((0..400).map(|millis| {
        let step = (millis, images(&cluster));
        cluster.run(MS);
        step
    }));
    steps.dedup_by_key(|(_, images)| step_of(images));
    let changes = [0, 1, 1, 3][kind as usize];
    assert_eq!(cluster.membership.version, version + changes);
    steps
}

fn pasts(voters: u64, kind: Change) -> Vec<Past> {
    let steps = steps(voters, kind);
    let last = steps[0].1.len() as u64;
    let unreached = (1..=last).flat_map(|after| [after + 1..last, after + 1..last + 1]);
    let unreached = BTreeSet::from_iter(unreached.map(Vec::from_iter));
    let (mut pasts, mut seen) = (Vec::new(), BTreeSet::new());
    for (step, (millis, _)) in steps.iter().enumerate().rev() {
        // On slow disks the write commits together with the change, by the former voters.
        for (unreached, is_slow) in unreached.iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut cluster, earlier_run) = begin(voters, kind);
            cluster.run(*millis * MS);
            let reached = Vec::from_iter((1..=last).filter(|id| !unreached.contains(id)));
            cluster.separate(&reached, unreached);
            cluster.propose(1, "a");
            for is_stalled in [is_slow, false] {
                (cluster.nodes.values_mut()).for_each(|node| node.disk_stalled = is_stalled);
                cluster.run(10 * MS);
            }
            let newest = images(&cluster);
            if cluster.payloads(1) == ["a"] && seen.insert(step_of(&newest)) {
                pasts.push(Past {
                    name: format!("{kind:?} among {voters}, step {step}, without {unreached:?}"),
                    old: Vec::from_iter(steps[..=step].iter().map(|(_, it)| it.clone())),
                    earlier_run,
                    newest,
                    notes: cluster.notes,
                });
            }
        }
    }
    pasts
}

impl Past {
    /// Each state of each node, leaving out those that only swap two nodes which are alike.
    fn states(&self) -> Vec<Vec<State>> {
        use State::*;
        let holds = Vec::from_iter(self.newest.values().map(|(disk, _)| has_write(disk)));
        (0..holds.len()).fold(vec![Vec::new()], |all, at| {
            let is_like_previous = at > 1 && at + 1 < holds.len() && holds[at] == holds[at - 1];
            let longer = all.iter().flat_map(|states: &Vec<State>| {
                ([Absent, Restarted, Rebooted, SilentlyOld, Old].into_iter())
                    .filter(|next| *next != SilentlyOld || !states.contains(next))
                    .filter(|next| !is_like_previous || states.last() <= Some(next))
                    .map(|next| [states, &[next][..]].concat())
            });
            longer.collect()
        })
    }

    /// Whether any node starts with the write.
    fn survives(&self, states: &[State]) -> bool {
        let mut nodes = self.newest.values().zip(states);
        nodes.any(|((disk, _), state)| {
            matches!(state, State::Restarted | State::Rebooted) && has_write(disk)
        })
    }

    /// `None` for what the guarantees list under "The limit".
    fn start(&self, states: &[State], old: &Images, evidence: Evidence) -> Option<Cluster> {
        let mut cluster = Cluster {
            starts: 1000,
            ..Cluster::stopped(0)
        };
        let mut knows_runs = false;
        for (id, state) in (1..).zip(states) {
            let (disk, membership) = match state {
                State::Absent => continue,
                State::Restarted | State::Rebooted => &self.newest[&id],
                State::Old if evidence == Evidence::LaterRun => &self.earlier_run[&id],
                State::Old | State::SilentlyOld => &old[&id],
            };
            let (own, newest) = (NodeId(disk.incarnation), &self.newest[&1].1);
            if *state == State::SilentlyOld
                && [membership, newest].iter().any(|it| it.voters().eq([own]))
            {
                return None;
            }
            knows_runs |= *state != State::Old
                && newest.is_voter(own)
                && self.earlier_run[&1].1.is_voter(own);
            let shows = |it| *state == State::Old && evidence == it;
            // A log that has yet to begin a run looks as a release before format 4 leaves it.
            if shows(Evidence::RestartNote) && disk.survey_state == Default::default() {
                return None;
            }
            if *state == State::Restarted || shows(Evidence::RestartNote) {
                cluster.notes.extend(self.notes.get_key_value(&own.0));
            }
            let disk = Disk {
                copied: shows(Evidence::Copy),
                ..disk.clone()
            };
            cluster.disks.insert(id, disk);
            cluster.membership = membership.clone();
            cluster.start(id);
        }
        (knows_runs || evidence != Evidence::LaterRun).then_some(cluster)
    }
}

/// Whether a leader is elected, and if so whether it has the write.
fn elect(cluster: &mut Cluster) -> Option<bool> {
    for step in 0..100 {
        cluster.step(50 * MS);
        if let Some(leader) = cluster.leader() {
            return Some(has_write(&cluster.disks[&leader]));
        }
        let mut cores = cluster.nodes.values().map(|node| &node.core);
        if step > 8 && cores.all(|it| it.survey_wait().is_some() && it.restart_note().is_none()) {
            break;
        }
    }
    None
}

/// The quick check takes only the starts in which the write is gone, on the oldest and the newest
/// of the old disks. Of the many in a change among three voters or more, it takes an even sample.
fn check(voters: u64, kind: Change, is_quick: bool) {
    let cores = std::thread::available_parallelism().unwrap().get();
    let (threads, stride) = match (is_quick, kind) {
        (false, _) => (cores, cores),
        (true, Change::None) => (1, 1),
        (true, _) => (1, [1, 1, 7, 23, 47][voters as usize - 1]),
    };
    let pasts = &pasts(voters, kind);
    let (starts, losses): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let play = |turn| scope.spawn(move || play(pasts, kind, is_quick, turn, stride));
        let shares = Vec::from_iter((0..threads).map(play));
        shares.into_iter().map(|it| it.join().unwrap()).unzip()
    });
    let (starts, losses): (usize, _) = (starts.iter().sum(), losses.concat());
    println!(
        "{kind:?} among {voters}: {starts} starts, {} lose the write",
        losses.len()
    );
    assert!(
        starts > 0 && losses.is_empty(),
        "{:#?}",
        &losses[..losses.len().min(8)]
    );
}

/// Plays one start in every `stride`. Returns how many it played, and those that lost the write.
fn play(
    pasts: &[Past],
    kind: Change,
    is_quick: bool,
    turn: usize,
    stride: usize,
) -> (usize, Vec<String>) {
    let (mut starts, mut losses) = (0, Vec::new());
    let mut turns = (0..stride).cycle();
    for past in pasts {
        for states in past.states() {
            let is_any = |state| states.contains(&state);
            let is_whole =
                !(is_any(State::Absent) || is_any(State::Old) || is_any(State::SilentlyOld));
            if is_quick && past.survives(&states) && !is_whole {
                continue;
            }
            let evidence = [Evidence::RestartNote, Evidence::Copy, Evidence::LaterRun];
            for evidence in &evidence[..if is_any(State::Old) { 3 } else { 1 }] {
                let uses_age = is_any(State::SilentlyOld)
                    || (is_any(State::Old) && *evidence != Evidence::LaterRun);
                for (age, old) in past.old.iter().enumerate() {
                    let is_wanted =
                        age == 0 || (uses_age && (!is_quick || age + 1 == past.old.len()));
                    if !is_wanted || turns.next() != Some(turn) {
                        continue;
                    }
                    let Some(mut cluster) = past.start(&states, old, *evidence) else {
                        continue;
                    };
                    starts += 1;
                    let name =
                        || format!("{}: {states:?} from step {age}, by {evidence:?}", past.name);
                    match elect(&mut cluster) {
                        Some(false) => losses.push(name()),
                        None if is_whole && kind != Change::Replacement => {
                            assert_goes_on_once_vouched_for(&mut cluster, &name())
                        }
                        _ => {}
                    }
                }
            }
        }
    }
    (starts, losses)
}

/// With every disk whole and running, only two voters in mid-change may wait.
fn assert_goes_on_once_vouched_for(cluster: &mut Cluster, name: &str) {
    for node in cluster.nodes.values_mut() {
        if let Some(wait) = node.core.survey_wait() {
            assert!(wait.voters <= 2, "{name}: {wait:?}");
            node.core.vouch();
        }
    }
    cluster.run(3 * SECOND);
    assert_eq!(elect(cluster), Some(true), "{name}");
}

fn check_each_change(voters: u64, is_quick: bool) {
    let kinds = [
        (Change::None, 1..=5),
        (Change::Promotion, 1..=4),
        (Change::Removal, 2..=5),
        (Change::Replacement, 3..=5),
    ];
    std::thread::scope(|scope| {
        for (kind, _) in kinds.iter().filter(|(_, sizes)| sizes.contains(&voters)) {
            scope.spawn(move || check(voters, *kind, is_quick));
        }
    });
}

#[test]
fn no_leader_lacks_a_write_that_only_old_or_absent_disks_had() {
    (1..=5).for_each(|voters| check_each_change(voters, true));
}

#[test]
#[ignore = "millions of starts: run it with --release after any change to the survey"]
fn no_leader_lacks_a_write_after_any_start() {
    (1..=5).for_each(|voters| check_each_change(voters, false));
}
