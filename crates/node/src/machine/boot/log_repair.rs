//! Repairs a damaged log before consensus starts, so that Raft never sees a hole.
//!
//! The first of these that applies is done:
//!
//! | When | The node | Test in `tests/cluster/repair.rs` |
//! |---|---|---|
//! | Its checkpoint covers the gaps | Starts its log after them | `a_lone_node_passes_over_what_it_does_not_need` |
//! | It is the only voter | Stops | `a_lone_node_with_damage_stops_and_says_why`, in `recovery.rs` |
//! | Peers hold the lost entries, even damaged peers | Fetches them | `gaps_on_every_node_cost_no_incarnation` |
//! | A peer has applied past them | Starts its log there, and fetches a snapshot | `a_gap_that_peers_have_trimmed_is_closed_by_a_snapshot` |
//! | Its tail is lost and a peer has a leader, or it is a replica | Becomes a new incarnation | `a_lost_tail_costs_the_incarnation` |
//! | Reads had failed, and succeed now | Uses its log as it is | `a_log_that_could_not_be_read_is_used_once_it_can_be` |
//! | None of these | Waits, changes nothing, and answers its peers | `a_lost_tail_costs_the_incarnation` |
//!
//! Only a new incarnation gives up a promise. The others keep their term and their vote, and every
//! entry that they acknowledged, unless it is committed or conflicts with one that is.

use std::{
    io,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::RwLock;
use prost::Message;
use tidewater_storage::{DamagedLog, Entry, LogGap, Position, StorageError};

use super::enrolment::{Enrolled, Tenure};
use crate::{
    Fatal,
    machine::{
        checkpoint::{files::CheckpointStore, image::Point},
        disk::{folders::Disks, identity::Identity, log_identity::LogOwner},
        protocol::{
            calls::{Call, OTHER_LINEAGE, Question, Request, Response, ask, describe},
            description::{Description, Stage},
            log_entries::{Offer, Wanted},
        },
        store::Store,
        tuning::Tuning,
    },
};

const BYTES_PER_OFFER: usize = 4 << 20;
/// A log that could not be read is read again after this many rounds of asking.
const WAITS_PER_READ: u32 = 8;

/// A node whose [`recover`](crate::machine::recover) has failed with [`Fatal::DamagedLog`]. Until it is
/// done it must [`answer`](Self::answer) its peers, which may need it to repair themselves.
pub struct LogRepair {
    /// Never held across a call, since the peer may be calling us.
    log: RwLock<DamagedLog>,
    damage: String,
    checkpoint: Position,
    waits: AtomicU32,
    description: Description,
}

pub enum RepairProgress {
    /// The new log is durable. Recover again.
    Done,
    /// A gap has shrunk. Ask again at once.
    Busy,
    /// Ask again in a while. It says what for.
    Waiting(String),
}

impl LogRepair {
    pub fn open(disks: &Disks, tuning: &Tuning, enrolled: &Enrolled) -> Result<Self, Fatal> {
        let identity = enrolled.identity.clone();
        let mut log = DamagedLog::open(disks.log.clone(), tuning.log)?;
        if LogOwner::in_state(log.hard_state()).is_some_and(|names| names.is_foreign_to(&identity))
        {
            return Err(Fatal::ForeignLog("cluster"));
        }
        let checkpoint = match CheckpointStore::open(&disks.data)?.load(tuning.load_threads) {
            Err(Fatal::Storage(StorageError::Damaged { .. })) => None,
            loaded => loaded?.map(|loaded| loaded.image.point),
        };
        let checkpoint = checkpoint.filter(|point| is_ours(&identity, point));
        let checkpoint = checkpoint.as_ref().map(position).unwrap_or_default();
        let damage = log.damage().map(ToString::to_string).unwrap_or_default();
        log.skip_to_checkpoint(checkpoint);
        if !log.is_whole() && identity.is_alone() {
            return Err(Fatal::NoPeerToRepair(damage));
        }
        tracing::warn!(damage, "repairing the log");
        Ok(Self {
            log: RwLock::new(log),
            damage,
            checkpoint,
            waits: 0.into(),
            description: Description {
                identity,
                incarnation: enrolled.stamp.names.incarnation,
                stage: Stage::Leaderless,
                copied: enrolled.tenure != Tenure::Kept,
                ..Description::default()
            },
        })
    }

    pub fn lineage(&self) -> u64 {
        self.description.identity.membership.lineage
    }

    /// The peer URLs to ask.
    pub fn contacts(&self) -> Vec<String> {
        self.description.identity.urls_of_others()
    }

    pub fn answer(&self, request: Request) -> Response {
        let Some(Question::Entries(wanted)) = &request.question else {
            return self.description.answer(request);
        };
        let gap = wanted
            .gap_for(&self.description.identity)
            .ok_or(OTHER_LINEAGE.to_owned());
        let entries = gap.map(|gap| self.log.read().supply(gap, BYTES_PER_OFFER));
        entries.map(|entries| Offer::of(entries, None)).into()
    }

    /// Asks each of the contacts that could be reached. Call it first with none.
    pub fn step(&self, peers: &mut [Box<dyn Call>]) -> Result<RepairProgress, StorageError> {
        let (gap, tail_is_lost) = {
            let log = self.log.read();
            (log.gap(), log.tail_is_lost())
        };
        let needed = match gap {
            None if !tail_is_lost => None,
            _ if self.description.identity.replica || (tail_is_lost && self.is_led(peers)) => {
                if self.log.read().has_healed()? {
                    return Ok(RepairProgress::Done);
                }
                tracing::warn!("setting the damaged log aside, to catch up from the leader");
                self.log.write().give_up(self.checkpoint);
                None
            }
            Some(gap) if !tail_is_lost => match self.close(gap, peers) {
                true => return Ok(RepairProgress::Busy),
                false => Some(format!("a peer that holds entry {}", gap.through)),
            },
            _ => Some("the other members to elect a leader".into()),
        };
        let Some(needed) = needed else {
            return self.log.read().rewrite().map(|()| RepairProgress::Done);
        };
        let is_time_to_read = self.waits.fetch_add(1, Relaxed) % WAITS_PER_READ == 1;
        if is_time_to_read && self.log.read().has_healed()? {
            return Ok(RepairProgress::Done);
        }
        Ok(RepairProgress::Waiting(format!(
            "{}. Waiting for {needed}, with every file kept. If all members are running and this \
             goes on, stop them, run `tidewater backup --from-data-dir` on each, and restore the \
             newest",
            self.damage
        )))
    }

    fn is_led(&self, peers: &mut [Box<dyn Call>]) -> bool {
        let own = LogOwner::of(&self.description.identity, self.description.incarnation);
        let mut answers = peers.iter_mut().flat_map(|peer| describe(&mut **peer));
        answers.any(|peer| peer.stage == Stage::Led && !own.is_foreign_to(&peer.identity))
    }

    /// Returns whether the gap has shrunk.
    fn close(&self, gap: LogGap, peers: &mut [Box<dyn Call>]) -> bool {
        let identity = &self.description.identity;
        let wanted = Wanted {
            cluster: identity.cluster.0,
            lineage: identity.membership.lineage,
            after: gap.after.0,
            through: gap.through.0,
            anchor: gap.anchor.into(),
        };
        let mut applied = Vec::new();
        for peer in peers {
            let answer = ask(&mut **peer, Question::Entries(wanted.clone()));
            let offer = answer.and_then(|it| Offer::decode(it).map_err(io::Error::other));
            let Ok(offer) = offer else { continue };
            let mut log = self.log.write();
            if log.fill(offer.entries.into_iter().map(Entry::from).collect()) {
                log.skip_to_checkpoint(self.checkpoint);
                return true;
            }
            applied.extend(offer.applied.map(|item| Entry::from(item).position()));
        }
        // The lowest that will do, since more peers can then give the snapshot.
        applied.sort_by_key(|position| position.index);
        let mut log = self.log.write();
        applied.into_iter().any(|applied| log.skip_to_peer(applied))
    }
}

impl Enrolled {
    /// Whether the node enrolled while it could read neither its stamp nor its log. It must enrol
    /// again once the log is whole, or it would take an intact log for another incarnation's.
    pub fn missed_log(&self, disks: &Disks, tuning: &Tuning) -> Result<bool, StorageError> {
        if self.stamp.names != LogOwner::default() {
            return Ok(false);
        }
        let log = DamagedLog::open(disks.log.clone(), tuning.log)?;
        Ok(log.damage().is_some() || LogOwner::in_state(log.hard_state()).is_some())
    }
}

impl Store {
    /// A running node's answer to a [`LogRepair`].
    pub(crate) fn offer_entries(&self, wanted: &Wanted) -> Result<Bytes, String> {
        let gap = wanted.gap_for(&self.identity()).ok_or(OTHER_LINEAGE)?;
        let applied = position(&self.apply.point.lock());
        let entries = self.log.supply(gap, BYTES_PER_OFFER);
        Ok(Offer::of(entries, Some(applied)))
    }
}

fn is_ours(identity: &Identity, point: &Point) -> bool {
    point.cluster == identity.cluster && !identity.membership.is_foreign(point.membership.lineage)
}

pub(crate) fn position(point: &Point) -> Position {
    Position {
        index: point.position.index,
        term: point.position.term,
    }
}
