//! From whatever is on the disk to a node that may start.
//!
//! | What is found | With peers | As the only voter | Test in `tests/cluster/recovery.rs` |
//! |---|---|---|---|
//! | A checkpoint and the log after it | Replays | Replays | `every_node_restarts_from_its_disk` |
//! | An old image of that | Consensus notices, and it catches up | Cannot be known | `a_rolled_back_member_catches_up` |
//! | A log that is older than the data folder has seen it | The same, and a bare majority will not do. If most are, they wait | Stops | `apart.rs`, `old_logs.rs` |
//! | A torn last write | Drops it | Drops it | storage's own tests |
//! | A checkpoint ahead of the log | Continues from the checkpoint | The same | the simulator |
//! | No log | Becomes a new incarnation | Stops | `a_wiped_member_rejoins` |
//! | A log that a copy has superseded | Becomes a new incarnation | Stops | `a_log_that_the_node_has_left_behind_is_refused`, in `repair.rs` |
//! | A log that has lost entries | Needs a [`LogRepair`](crate::machine::LogRepair) first | The same | `a_damaged_log_is_repaired` |
//! | A damaged or missing checkpoint | Sets it aside, keeps its log and its vote; replays, or fetches a snapshot. Until then each start tries it again | Replays if the log allows, or stops | `a_damaged_checkpoint_is_repaired` |
//! | Damaged or missing history | Fetches it in the background | Compacts past it | `lost_history_is_fetched_from_peers` |
//! | Another process's lock | Stops | Stops | `a_second_node_on_the_folder_is_refused` |
//!
//! A node that stops has changed nothing. [`Enrolment`](crate::machine::Enrolment) has said who it is.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_consensus::{Committed, Position, Recovered, SurveyState};
use tidewater_state::State;
use tidewater_storage::{self as storage, HardState, History, Log, StorageError};
use tidewater_wire::{LogIndex, NodeId, planted::Bug};

use super::{
    enrolment::{Enrolled, Tenure},
    split_disks::{check_sole_log, is_rolled_back, weigh_folders},
};
use crate::{
    Fatal, StartError,
    machine::{
        apply::applied_state::AppliedState,
        checkpoint::{
            files::{CheckpointStore, Contents, Loaded},
            image::{Image, Point},
            newest::NewestCheckpoint,
        },
        commit::{log, log_holds::LogHolds},
        disk::{
            archives::Archives,
            folders::{Disks, HISTORY_FOLDER},
            identity::Identity,
            log_identity::{LogIdentity, LogOwner},
            log_reach::is_note_original,
        },
        membership::view::ClusterView,
        store::Store,
        tuning::Tuning,
    },
};

const SUPERSEDED: &str = "the log was left behind when the node went on with a copy of it, so start \
     the node with the --wal-dir that it last had";

pub struct Recovery {
    pub store: Arc<Store>,
    pub log: Log,
    /// For [`Core::new`](tidewater_consensus::Core::new), which replays the log.
    pub recovered: Recovered,
    /// False beside an [`Unloaded`].
    pub(super) is_loaded: bool,
}

/// A store whose state is still empty. Consensus may run, and nothing else may use it.
#[must_use]
pub struct Unloaded(Arc<Store>);

#[derive(Clone, Copy, Default)]
pub(super) struct OpenOptions {
    /// An ordinary restart returns before the checkpoint is read. To its peers the node is then one
    /// that is slow to apply.
    pub log_first: bool,
    /// A rollback that the enrolment did not know of fails with [`Fatal::RolledBackLog`].
    pub can_enrol_again: bool,
}

/// Opens a node's folders, which the caller has locked.
pub fn recover(disks: Disks, tuning: Tuning, enrolled: Enrolled) -> Result<Recovery, StartError> {
    open(disks, tuning, enrolled, OpenOptions::default()).map(|(recovery, _)| recovery)
}

impl Store {
    /// Call once the state is loaded, and before replay. Without a checkpoint to replay from, history is
    /// left alone: it may be all that there is of those revisions.
    pub(super) fn cut_history_of_old_log(&self) -> Result<(), StorageError> {
        match self.log_facts.may_be_old() && self.log.base().index <= self.applied() {
            true => self.history.cut_at_head(),
            false => Ok(()),
        }
    }
}

impl Unloaded {
    pub(super) fn load(self) -> Result<(), Fatal> {
        let store = self.0;
        let missing = || StorageError::NotFound("the checkpoint".into());
        let loaded = store.checkpoint_store.load(store.tuning.load_threads)?;
        let Loaded {
            mut image,
            contents,
            loading,
        } = loaded.ok_or_else(missing)?;
        let point = store.apply.point.lock().clone();
        image.point = point.clone();
        store.replace_state(image, loading);
        store.cut_history_of_old_log()?;
        // Only now may the log be trimmed.
        store.checkpoint.adopt(&point, contents);
        Ok(())
    }
}

pub(super) fn open(
    disks: Disks,
    tuning: Tuning,
    mut enrolled: Enrolled,
    options: OpenOptions,
) -> Result<(Recovery, Option<Unloaded>), StartError> {
    let checkpoint_store = CheckpointStore::open(&disks.data)?;
    let is_examined = enrolled.tenure != Tenure::Unexamined;
    if is_examined {
        checkpoint_store.take_back()?;
    }
    let mut checkpoint_is_unreadable = false;
    let history_folder = disks.data.folder(HISTORY_FOLDER)?;
    let mut identity = enrolled.identity.clone();
    // Whatever is wrong with the checkpoint is dealt with when it is loaded.
    let mut footer = checkpoint_store.index_point().ok().flatten();
    let mut log = open_log(&disks, &tuning, footer.as_ref())?;
    if replays_if_damaged(&log, &identity) && footer.take().is_some() {
        log = open_log(&disks, &tuning, None)?;
    }
    let is_ordinary = |point: &Point| {
        let Position { term, index } = point.position;
        let has_a_say = !identity.is_alone() && !identity.replica;
        enrolled.is_saved && has_a_say && log.term(index) == Some(term)
    };
    let deferred = (footer.clone()).filter(|point| options.log_first && is_ordinary(point));
    let is_deferred = deferred.is_some();
    let Loaded {
        image: Image { point, state },
        contents,
        loading,
    } = match deferred {
        Some(mut point) => {
            reconcile(&mut point, &mut identity)?;
            without_state(point)
        }
        None => load_state(
            &checkpoint_store,
            &log,
            &mut identity,
            &tuning,
            &mut checkpoint_is_unreadable,
        )?,
    };
    let applied = point.position;
    if footer.is_some_and(|footer| footer.position != applied) {
        log = open_log(&disks, &tuning, None)?;
    }
    // A log is named before its cluster is founded, so a blank one is not the member's first.
    let is_blank = *log.hard_state() == HardState::default();
    if is_examined && enrolled.is_saved && is_blank {
        tolerate(&identity, "the log is missing")?;
    }
    if log.base().index > applied.index {
        tolerate(&identity, "the checkpoint that the log follows is missing")?;
    }
    // Nothing in a log of format 1 says whose it is, so only the data folder beside it can.
    let is_vouched_for =
        enrolled.may_be_format_1() && (enrolled.is_saved || contents.index_bytes > 0);
    let is_foreign = match LogOwner::in_frames(&log) {
        Some(names) => names.is_foreign_to(&identity),
        None => log.last().index > LogIndex(0) && !is_vouched_for,
    };
    if is_foreign {
        return Err(Fatal::ForeignLog("cluster").into());
    }
    // A new incarnation cannot get its vote back in format 1, and there the log may only be late.
    let may_end = identity.is_alone() || !(enrolled.may_be_format_1() || enrolled.allows_outrun);
    let is_outrun = is_examined
        && disks.is_log_outrun(log.last().index, applied.index, point.membership.format)?;
    if is_examined
        && !is_blank
        && ((is_outrun && may_end) || disks.is_log_superseded(enrolled.stamp.names.incarnation)?)
    {
        tolerate(&identity, SUPERSEDED)?;
        (enrolled.tenure, identity.incomplete) = (Tenure::Ended, true);
    }
    if identity.is_alone()
        && !identity.replica
        && matches!(enrolled.tenure, Tenure::Kept | Tenure::KeptByCopy)
    {
        let is_copy = enrolled.tenure == Tenure::KeptByCopy;
        check_sole_log(&disks, &log, &identity, is_copy, &tuning)?;
    }
    if options.can_enrol_again
        && !(identity.is_alone() || identity.replica || is_blank || log.hard_state().lost_entries)
        && enrolled.is_saved
        && enrolled.tenure == Tenure::Kept
        && !enrolled.allows_outrun
        && is_rolled_back(&disks, &log, &identity)?
    {
        return Err(Fatal::RolledBackLog.into());
    }
    // Before the new stamp hides the loss.
    let joins_empty = !enrolled.is_saved && log.last().index == LogIndex(0);
    let is_mark_idle = is_loss_mark_idle(&disks, &identity, log.hard_state())?;
    let has_lost_entries = log.hard_state().lost_entries && !is_mark_idle;
    identity.incomplete |= is_blank || joins_empty || has_lost_entries;
    identity.incomplete |= is_outrun || enrolled.allows_outrun;
    identity.may_be_incomplete |= is_mark_idle;
    if !enrolled.is_saved || identity != enrolled.identity {
        identity.save(&disks.data)?;
    }
    let (id, stamp_once_sound) = stamp_log(&mut log, &disks, &identity, &enrolled)?;
    let is_copy = stamp_once_sound.is_some();
    if enrolled.allows_outrun && enrolled.tenure == Tenure::Kept {
        // A second outrun log may have been out of reach so far, and must not vouch for this one.
        log::stage_survey_state(&mut log, SurveyState::note_outrun);
        sync_doubt(&mut log)?;
    }

    let history = History::open(
        history_folder,
        tuning.history,
        state.revision(),
        state.oldest_start(),
    )?;
    history.values().lend_from(&checkpoint_store.checkpoints);
    history.values().begin(loading);

    // A log that has only been moved was checked against the data folder that it was used with.
    let may_be_old = is_copy && (identity.incomplete || !is_note_original(&disks.data)?);
    let recovered = for_consensus(&log, &identity, &point, may_be_old)?;
    let checkpoint = NewestCheckpoint::unloaded(point.work);
    if !is_deferred {
        checkpoint.adopt(&point, contents);
    }
    checkpoint.set_unreadable(checkpoint_is_unreadable);
    let log_holds = LogHolds::new(Archives::load(&disks.data), log.reader().base().index);
    let store = Arc::new(Store {
        id,
        member: identity.id,
        cluster: identity.cluster,
        tuning,
        apply: AppliedState::new(Image { point, state }),
        checkpoint,
        view: ClusterView::new(identity.membership.clone()),
        saved_identity: Mutex::new(identity),
        history: Arc::new(history),
        log: log.reader(),
        checkpoint_store,
        disks,
        space: Default::default(),
        log_facts: Default::default(),
        log_holds,
        withdrawals: Default::default(),
        transfers: Default::default(),
        retention: Default::default(),
    });
    store.log_facts.set_stamp_once_sound(stamp_once_sound);
    let unloaded = is_deferred.then(|| Unloaded(store.clone()));
    let mut recovery = Recovery {
        store,
        log,
        recovered,
        is_loaded: !is_deferred,
    };
    if is_examined {
        weigh_folders(&recovery.store, &recovery.log, &mut recovery.recovered)?;
        if recovery.is_loaded {
            recovery.store.cut_history_of_old_log()?;
        }
        recovery.store.disks.pair(id, is_copy)?;
        recovery.store.disks.mark_log_in_use()?;
    }
    Ok((recovery, unloaded))
}

/// Whether the log's mark of lost entries says nothing. 0.1.0 gave every new log that mark, and only
/// a member ever cleared it. A real loss also leaves the damaged segments set aside.
pub(super) fn is_loss_mark_idle(
    disks: &Disks,
    identity: &Identity,
    state: &HardState,
) -> Result<bool, StorageError> {
    let is_set_aside = |name: &String| name.ends_with(".log.damaged");
    Ok(state.lost_entries
        && identity.replica
        && LogOwner::in_state(state).is_none()
        && !disks.log.list()?.iter().any(is_set_aside))
}

/// From the checkpoint on, or else all of it.
fn open_log(disks: &Disks, tuning: &Tuning, checkpoint: Option<&Point>) -> Result<Log, Fatal> {
    let stored = |Position { term, index }| storage::Position { term, index };
    let (disk, options) = (disks.log.clone(), tuning.log);
    let opened = match checkpoint {
        Some(point) => {
            let starts: Vec<_> = point.term_nonces.term_starts().map(stored).collect();
            Log::open_from(disk, options, stored(point.position), &starts)
        }
        None => Log::open(disk, options),
    };
    opened.map_err(|error| match error {
        StorageError::Damaged { .. } => Fatal::DamagedLog(error),
        _ => error.into(),
    })
}

/// Replay can stand in for a damaged value only if that is found now, and the data is small then.
fn replays_if_damaged(log: &Log, identity: &Identity) -> bool {
    identity.is_alone() && log.base().index == LogIndex(0)
}

/// Settles the log's incarnation. A copy that keeps it also gets the stamp that it has yet to earn.
fn stamp_log(
    log: &mut Log,
    disks: &Disks,
    identity: &Identity,
    enrolled: &Enrolled,
) -> Result<(NodeId, Option<LogIdentity>), StorageError> {
    let (stored, stamped) = (log.hard_state(), enrolled.stamp.names.incarnation);
    let framed = LogOwner::in_frames(log).map(|names| names.incarnation);
    let intact = match framed {
        Some(framed) => (!stored.lost_entries && framed == stamped).then_some(framed),
        None if *stored == HardState::default() || !enrolled.may_be_format_1() => None,
        // Format 1 goes by member ids, and marks even a lone voter's new log as having lost entries.
        None => (!stored.lost_entries || identity.is_alone()).then_some(identity.id),
    };
    let incarnation = match (enrolled.tenure, intact) {
        (Tenure::Unexamined, _) => return Ok((framed.unwrap_or(identity.id), None)),
        (Tenure::KeptByCopy, Some(kept)) => {
            tracing::warn!(
                "keeping the incarnation of a copied folder, since too few originals are left: \
                 its original must never run again"
            );
            return Ok((
                kept,
                Some(LogIdentity::new(LogOwner::of(identity, kept), &disks.log)?),
            ));
        }
        (Tenure::Kept, Some(kept)) => kept,
        _ if Bug::ReusedIncarnation.is_planted() => {
            (identity.membership.voter_of(identity.id)).unwrap_or(enrolled.spare)
        }
        _ => {
            tracing::info!(incarnation = %enrolled.spare, "the log is new, damaged or copied, so it is a new incarnation");
            enrolled.spare
        }
    };
    let stamp = LogIdentity::new(LogOwner::of(identity, incarnation), &disks.log)?;
    let old = &enrolled.stamp;
    if stamp != *old {
        let is_old_true = (old.names, &old.record) == (stamp.names, &stamp.record)
            && old.birthmark.matches(stamp.birthmark);
        match stamp.save(&disks.log) {
            // Only the kind of birthmark is new, as after an upgrade. That can wait for a start with room.
            Err(StorageError::Full(_)) if is_old_true => {}
            saved => saved?,
        }
    }
    log::stage_dropped_frame(log);
    if LogOwner::in_frames(log) == Some(stamp.names) && !log.hard_state().lost_entries {
        sync_doubt(log)?;
    } else {
        stamp.names.write_to(log)?;
    }
    Ok((incarnation, None))
}

/// Syncs a staged doubt about the log. On a full disk it stays staged, and the log's next frame
/// carries it: the node must start, to trim its log and to be given the deletions that make room.
fn sync_doubt(log: &mut Log) -> Result<(), StorageError> {
    match log.sync() {
        Err(StorageError::Full(_)) => Ok(()),
        synced => synced,
    }
}

/// Goes on after a loss only if there is a peer to make it good.
fn tolerate(identity: &Identity, loss: impl ToString) -> Result<(), Fatal> {
    let loss = loss.to_string();
    if identity.is_alone() {
        return Err(Fatal::NoPeerToRepair(loss));
    }
    tracing::warn!(loss, "repairing this node from its peers");
    Ok(())
}

/// The newest checkpoint, or else the state before the first entry.
fn load_state(
    checkpoint_store: &CheckpointStore,
    log: &Log,
    identity: &mut Identity,
    tuning: &Tuning,
    is_unreadable: &mut bool,
) -> Result<Loaded, StartError> {
    let whole = replays_if_damaged(log, identity);
    match checkpoint_store.load_for_replay(
        log.base().index..=log.last().index,
        tuning.load_threads,
        whole,
    ) {
        Ok(Some(mut loaded)) => {
            reconcile(&mut loaded.image.point, identity)?;
            return Ok(loaded);
        }
        Ok(None) => {}
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
            *is_unreadable = damage.may_pass();
            tolerate(identity, damage)?;
            checkpoint_store.set_aside()?;
        }
        Err(error) => return Err(error.into()),
    }
    let point = Point {
        cluster: identity.cluster,
        membership: identity.membership.clone(),
        ..Point::default()
    };
    Ok(without_state(point))
}

fn without_state(point: Point) -> Loaded {
    let state = State::new(point.cluster.0);
    Loaded {
        image: Image { point, state },
        contents: Contents::default(),
        loading: None,
    }
}

/// Refuses another cluster's checkpoint, and brings the older of the two memberships up to date.
fn reconcile(point: &mut Point, identity: &mut Identity) -> Result<(), StartError> {
    let known = &mut point.membership;
    if point.cluster != identity.cluster || identity.membership.is_foreign(known.lineage) {
        return Err(StartError::Config(format!(
            "the data folder holds a checkpoint of another cluster ({}) than its identity \
                     file or its peers do ({}): to fetch theirs, move it away, and any --wal-dir too",
            point.cluster, identity.cluster
        )));
    }
    if known.version > identity.membership.version {
        identity.membership = known.clone();
    } else if known.lineage == 0 {
        // A restore or an import wrote it before the founding.
        *known = identity.membership.clone();
    }
    Ok(())
}

fn for_consensus(
    log: &Log,
    identity: &Identity,
    point: &Point,
    copied: bool,
) -> Result<Recovered, Fatal> {
    let (state, reader) = (log::hard_state(log), log.reader());
    let mut next = state
        .commit
        .max(point.position.index)
        .max(log.base().index)
        .next();
    let mut tail = Vec::new();
    while next <= log.last().index {
        tail.extend(log::read(&reader, next, log.last().index, usize::MAX)?);
        next = tail
            .last()
            .expect("the log holds these entries")
            .index
            .next();
    }
    let (base, terms) = (log.base(), log::term_ends(&reader));
    let mut term_nonces = point.term_nonces.clone();
    if base.index > point.position.index {
        term_nonces = Default::default();
    }
    let firsts = [base.index]
        .into_iter()
        .chain(terms.iter().map(|end| end.index));
    for first in firsts.map(LogIndex::next).take(terms.len()) {
        if first > point.position.index {
            for entry in log::read(&reader, first, first, usize::MAX)? {
                let entry = Committed::decode(&entry)
                    .map_err(|error| Fatal::unreadable(format!("log entry {first}"), error))?;
                term_nonces.note(entry.position, entry.nonce);
            }
        }
    }
    Ok(Recovered {
        state,
        applied: point.position,
        membership: identity.membership.clone(),
        base: Position {
            term: base.term,
            index: base.index,
        },
        terms,
        tail,
        term_nonces,
        copied,
        dropped_frame: log.dropped_frame(),
        survey_state: log::survey_state(log),
        restart_note: None,
    })
}
