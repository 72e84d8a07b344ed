//! Reads the state out of a stopped node's folders, for when the majority is gone for good.
//!
//! It changes nothing in them, so they may be read-only. Damage that costs nothing is passed over,
//! and any other is never passed over in silence.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_consensus::{Committed, Membership, Origin};
use tidewater_state::{Caller, Command, Op, State, Terms};
use tidewater_storage::{DamagedLog, Position, StorageError};
use tidewater_wire::{LogIndex, pb};

use super::{
    enrolment::Enrolled,
    log_repair::position,
    recovery::{Recovery, is_loss_mark_idle, recover},
    split_disks::{GONE_BACK, has_later_log},
};
use crate::{
    Fatal, StartError,
    machine::{
        apply::applier::Applier,
        checkpoint::{
            files::CheckpointStore,
            image::{Image, Point},
        },
        commit::log,
        disk::{folders::Disks, identity::Identity, log_identity::LogOwner, log_reach::LogReach},
        store::Store,
        tuning::Tuning,
    },
};

const READ_BYTES: usize = 8 << 20;
const NOT_CAUGHT_UP: &str = "it had yet to catch up after a loss";
const LEFT_BEHIND: &str = "the node has since run with another log, so check --wal-dir";
const COPY_AFTER_CRASH: &str =
    "the log is a copy, and the node did not stop cleanly, so the copy may lack its last writes";
const MAY_NOT_HAVE_CAUGHT_UP: &str = "this replica last served on 0.1.0, which did not record whether \
     it had caught up, so the backup may lack writes: compare its term and index with the other \
     survivors'";

pub struct Salvaged {
    pub image: Image,
    /// Why the image may lack writes that the node once held.
    pub loss: Option<String>,
    /// Why the node itself may never have held every write.
    pub doubt: Option<&'static str>,
}

/// Applies the whole log, and not only what the node knew to be committed: the rest may well have
/// been acknowledged by others, and none of it was refused. So the result can seed a new cluster,
/// but must never be served as the old one.
pub fn salvage(disks: Disks) -> Result<Image, StartError> {
    Ok(salvage_what_is_intact(disks)?.unless_lossy()?.image)
}

impl Salvaged {
    /// Refuses an image that has a [`loss`](Self::loss) or a [`doubt`](Self::doubt).
    pub fn unless_lossy(self) -> Result<Self, StartError> {
        let revision = self.image.state.revision();
        match (&self.loss, self.doubt) {
            (None, None) => Ok(self),
            (Some(loss), _) => Err(unusable(&format!(
                "has lost writes, and reaches only revision {revision}: {loss}. Back up another \
                 member's folder, or add --accept-loss to save that much"
            ))),
            (None, Some(doubt)) => {
                let Position { term, index } = position(&self.image.point);
                Err(unusable(&format!(
                    "reaches term {term} and index {index}, but {doubt}. If none is further, add \
                     --accept-loss"
                )))
            }
        }
    }
}

/// The same, as far as the log can be read without a hole.
pub fn salvage_what_is_intact(disks: Disks) -> Result<Salvaged, StartError> {
    let _locks = [disks.data.lock()?, disks.log.lock()?];
    let disks = disks.overlaid()?;
    let tuning = Tuning::default();
    // Recovery counts on peers for what is damaged. Here there are none, so look first.
    let mut log = DamagedLog::open(disks.log.clone(), tuning.log)?;
    let (point, unused) = find_checkpoint(&CheckpointStore::open(&disks.data)?, &log, &tuning)?;
    let covered = point.as_ref().map(position).unwrap_or_default();
    let format = point.as_ref().map_or(0, |point| point.membership.format);
    let identity = match Identity::load(&disks.data) {
        // The state needs only the cluster's id, and the lineage that lease ids are drawn from. A restore
        // must also know where the cluster came from.
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
            let names = LogOwner::in_state(log.hard_state());
            let logged = names.map(|names| names.cluster);
            let known = point
                .as_ref()
                .map(|it| it.membership.clone())
                .unwrap_or_default();
            Identity {
                cluster: point.map(|point| point.cluster).or(logged).ok_or(damage)?,
                membership: Membership {
                    lineage: names.unwrap_or_default().lineage,
                    ancestry: known.ancestry,
                    notice: known.notice,
                    ..Membership::default()
                },
                ..Identity::default()
            }
        }
        loaded => loaded?.ok_or_else(|| unusable("belongs to no node"))?,
    };
    let is_outrun = disks.is_log_outrun(*log.indexes().end(), covered.index, format)?;
    let is_old = disks.is_of_an_older_build()?;
    let is_mark_idle = is_loss_mark_idle(&disks, &identity, log.hard_state())?;
    log.skip_to_checkpoint(covered);
    let loss = match log.damage() {
        Some(damage) if !log.is_whole() => Some(damage.to_string()),
        _ if log.hard_state().lost_entries && !is_mark_idle => Some(NOT_CAUGHT_UP.into()),
        _ if is_outrun || disks.is_log_left_behind()? || has_later_log(&disks, &log, &tuning)? => {
            Some(LEFT_BEHIND.into())
        }
        _ if has_gone_back(&disks, &log, covered)? => Some(GONE_BACK.into()),
        _ if *log.indexes().end() > LogIndex(0) && disks.has_crashed_with_another_log()? => {
            Some(COPY_AFTER_CRASH.into())
        }
        _ => unused,
    };
    if log.damage().is_some() {
        if !log.is_whole() {
            log.give_up(covered);
        }
        log.rewrite()?;
    }
    let is_empty = log.hard_state().term.0 == 0 || (loss.is_some() && log.indexes().end().0 == 0);
    if (is_empty && covered.index.0 == 0) || *log.indexes().start() > covered.index {
        return Err(unusable("lacks its log or its checkpoint"));
    }
    let loss = loss.or(is_empty.then(|| "its log is missing".into()));

    let Recovery { store, log, .. } = recover(disks, tuning, Enrolled::as_found(identity))?;
    match store.load_all() {
        // It matters only if replay or a live key turns out to need those values.
        Ok(()) | Err(StorageError::Damaged { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    // A peer's snapshot is in place before the log is reset. Entries that do not follow from it are
    // a deposed leader's, and would undo writes that it holds.
    let stopped = match log.term(covered.index) == Some(covered.term) {
        true => replay(&store)?,
        false => None,
    };
    // Its vote shows that it had caught up, even if the identity file has yet to say so.
    let is_behind = store.identity().incomplete && !store.membership().is_voter(store.id);
    let loss = loss.or(is_behind.then(|| NOT_CAUGHT_UP.into()));
    let mut image = store.capture();
    let has_later_history = is_old && store.history.newest_sealed() > image.state.revision();
    let loss = loss.or((has_later_history && stopped.is_none()).then(|| LEFT_BEHIND.into()));
    let losses = [loss, stopped, leave_out_damaged(&mut image.state)];
    let loss = (losses.into_iter().flatten()).reduce(|all, next| format!("{all}; {next}"));
    let doubt = (store.identity().may_be_incomplete).then_some(MAY_NOT_HAVE_CAUGHT_UP);
    Ok(Salvaged { image, loss, doubt })
}

/// Where the checkpoint to start from stands, if there is one, and why a later one is of no use.
fn find_checkpoint(
    checkpoint_store: &CheckpointStore,
    log: &DamagedLog,
    tuning: &Tuning,
) -> Result<(Option<Point>, Option<String>), Fatal> {
    let was_set_aside = checkpoint_store.take_back()?;
    let load = |whole| checkpoint_store.load_for_replay(log.indexes(), tuning.load_threads, whole);
    match load(true).or_else(|_| load(false)) {
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) if was_set_aside => {
            checkpoint_store.set_aside()?;
            Ok((None, Some(damage.to_string())))
        }
        loaded => Ok((loaded?.map(|loaded| loaded.image.point), None)),
    }
}

fn has_gone_back(disks: &Disks, log: &DamagedLog, covered: Position) -> Result<bool, StorageError> {
    let Some(names) = LogOwner::in_state(log.hard_state()) else {
        return Ok(false);
    };
    let noted = LogReach::noted(&disks.data, names.incarnation)?;
    let falls_short = |end| noted.shows_rollback(log.hard_state().term, end);
    Ok(falls_short(log.last()) && falls_short(covered))
}

/// Applies the rest of the log. Returns why it could not.
fn replay(store: &Arc<Store>) -> Result<Option<String>, Fatal> {
    let (applier, last) = (
        Applier::new(store.clone(), Origin::default()),
        store.log.last().index,
    );
    while store.applied() < last {
        for entry in log::read(&store.log, store.applied().next(), last, READ_BYTES)? {
            let name = format!("log entry {}", entry.index);
            let entry =
                Committed::decode(&entry).map_err(|error| Fatal::unreadable(&name, error))?;
            if !applier.prefetch([&entry])? {
                return Ok(Some(format!(
                    "{name} needs a damaged value, so the rest of the log is left out"
                )));
            }
            // Only the state is wanted, and nothing seals history here.
            let forget = || store.history.forget_recent();
            applier.apply(entry, &mut Vec::new(), Default::default, forget)?;
            forget();
        }
    }
    Ok(None)
}

/// Deletes the keys whose values could not be loaded, and names them.
fn leave_out_damaged(state: &mut State) -> Option<String> {
    let cold = state.records_from(0).filter(|record| record.is_cold());
    let keys = Vec::from_iter(cold.map(|record| Bytes::copy_from_slice(record.key())));
    if !keys.is_empty() {
        // CORRUPT refuses every write, and a restore drops the alarms anyway.
        state.clear_alarms();
    }
    for key in keys.iter().cloned() {
        let command = Command {
            caller: Caller::Server,
            op: Op::DeleteRange(pb::DeleteRangeRequest {
                key,
                ..Default::default()
            }),
        };
        let deleted = state.apply(command, Terms::default(), false, &mut Vec::new());
        deleted.expect("the server may delete any key");
    }
    let names = Vec::from_iter(keys.iter().map(|key| format!("\"{}\"", key.escape_ascii())));
    let names = Some(names.join(", ")).filter(|_| !keys.is_empty())?;
    Some(format!(
        "these keys are left out, since their values are damaged: {names}"
    ))
}

fn unusable(reason: &str) -> StartError {
    StartError::Config(format!("the data folder {reason}"))
}
