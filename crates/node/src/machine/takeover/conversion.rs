//! Builds the successor's first checkpoint from the founder's log.
//!
//! ```text
//! committed history | skipped | the log's tail | leased keys, created again
//!                             ^ the plan's first revision
//! ```
//!
//! The *tail* is the entries that no survivor knows to be committed. They may have been acknowledged,
//! so their writes are kept. But a later leader may have replaced them and given their revisions to
//! other writes, so they get new revisions after the jump.
//!
//! Only the index is written anew. The runs of values and the history segments stay where they are,
//! so the time depends on the number of keys and not on their size.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tidewater_consensus::{Committed, Content, Origin};
use tidewater_state::{Builder, Change, Proposal, Record, State, renamed_lease};
use tidewater_storage::{Checkpoints, Gap, History, Log, LogReader, Pace, Query, StorageError};
use tidewater_wire::{KeyRange, LeaseId, LogIndex, Revision, Term};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    folders::{STAGING_FOLDER, descent, remove_files},
    record::{self, Plan, Survivor},
};
use crate::{
    Fatal, StartError,
    machine::{
        Applier, CHECKPOINT_FOLDER, Disks, Draft, Enrolled, HISTORY_FOLDER, Identity, Point,
        Recovery, Store, Tuning, checkpoint::image::FIRST_ENTRY, commit::log, recover,
    },
};

const READ_BYTES: usize = 8 << 20;

/// Where the history segments on disk end.
pub(super) fn sealed_revision(disks: &Disks) -> Result<Revision, StorageError> {
    let (folder, options) = (disks.data.folder(HISTORY_FOLDER)?, Default::default());
    Ok(History::open(folder, options, Revision::MAX, Revision(0))?.newest_sealed())
}

/// The longest TTL in seconds that an entry after `applied` asks for. Such a grant may have been
/// acknowledged, so the hold must allow for it.
pub(super) fn longest_ttl_after(log: &LogReader, applied: LogIndex) -> Result<i64, Fatal> {
    let (mut read, last, mut longest) = (applied.max(log.base().index), log.last().index, 0);
    while read < last {
        let entries = log::read(log, read.next(), last, READ_BYTES)?;
        // A new leader may have cut the log meanwhile.
        read = entries.last().map_or(last, |entry| entry.index);
        for entry in &entries {
            let name = || format!("log entry {}", entry.index);
            let entry = Committed::decode(entry).map_err(|it| Fatal::unreadable(name(), it))?;
            for batch in entry.batches {
                let Content::Payload(payload) = batch.content else {
                    continue;
                };
                let proposal =
                    Proposal::decode(payload).map_err(|it| Fatal::unreadable(name(), it))?;
                let ttls = proposal.commands.iter().filter_map(|it| it.op.asked_ttl());
                longest = ttls.fold(longest, i64::max);
            }
        }
    }
    Ok(longest)
}

/// Adds the successor's first changes to history, and writes its checkpoint into the staging folder.
/// It removes nothing, and gives the same result when it is repeated. Returns the old cluster's store.
pub(super) fn stage_successor(
    disks: &Disks,
    tuning: &Tuning,
    record: &record::Record,
) -> Result<Arc<Store>, StartError> {
    let (plan, sealed) = (&record.plan, Revision(record.sealed_revision));
    disks.make_durable(tuning.sync_threads)?;
    let identity = Identity::load(&disks.data)?.ok_or_else(|| unfit(plan, "has no identity"))?;
    let Recovery { store, log, .. } =
        recover(disks.clone(), tuning.clone(), Enrolled::as_found(identity))?;
    let checkpoint = store.capture().point.position;
    // Entries that do not follow from the checkpoint are a deposed leader's.
    let (last_term, last) = match log.term(checkpoint.index) == Some(checkpoint.term) {
        true => (log.last().term, log.last().index),
        false => (checkpoint.term, checkpoint.index),
    };
    let was_promised = (record.own.last_term, record.own.last_index);
    if log.base().index > checkpoint.index || (last_term.0, last.0) < was_promised {
        return Err(unfit(plan, "has lost log entries or its checkpoint"));
    }

    let committed = known_committed(&log, plan);
    // Only committed changes reach history, which may have been sealed after the log's last frame.
    replay_while(&store, plan, last, || {
        store.applied() < committed || store.history.head() < sealed
    })?;
    let base = store.capture().state;
    if base.revision() < sealed {
        return Err(unfit(plan, "has a log that ends before its history"));
    }
    store.history.seal_at(Pace::Steady, base.revision())?;
    replay_while(&store, plan, last, || true)?;

    let (state, changes) = successor_state(&store, plan, &base)?;
    // This drops the tail's changes under their old revisions, which were never sealed.
    let history = &store.history;
    history.jump(state.revision());
    let (after, through) = (base.revision(), Revision(plan.first_revision));
    history.insert(Gap { after, through }, &[])?;
    let (after, through) = (through, state.revision());
    history.insert(Gap { after, through }, &changes)?;

    // With no lineage, the checkpoint takes its membership from the identity. A backup may lack that.
    let point = Point {
        cluster: plan.successor(),
        position: FIRST_ENTRY,
        membership: descent(plan),
        ..Point::default()
    };
    let staging = (disks.data.folder(CHECKPOINT_FOLDER)?).folder(STAGING_FOLDER)?;
    remove_files(&staging, staging.list()?)?;
    let checkpoints = Checkpoints::open(staging)?;
    let (mut draft, mut walk) = Draft::on(&checkpoints, &point, state, store.checkpoint.runs())?;
    draft.set_pace(Pace::Steady);
    while draft.step(&mut walk)?.is_some() {}
    draft.finish(&point)?;
    Ok(store)
}

/// The last entry of `log` that some survivor knows to be committed.
pub(super) fn known_committed(log: &Log, plan: &Plan) -> LogIndex {
    // A lender's log may end before that entry. Its last one is then committed if it has the same term.
    let in_log = |it: &Survivor| {
        let index = LogIndex(it.applied_index).min(log.last().index);
        (log.term(index) == Some(Term(it.applied_term))).then_some(index)
    };
    (plan.survivors.iter().filter_map(in_log)).fold(log.hard_state().commit, LogIndex::max)
}

/// Applies entries up to `last`, for as long as `goes_on` says so.
pub(super) fn replay_while(
    store: &Arc<Store>,
    plan: &Plan,
    last: LogIndex,
    goes_on: impl Fn() -> bool,
) -> Result<(), StartError> {
    let applier = Applier::new(store.clone(), Origin::default());
    while store.applied() < last && goes_on() {
        let entries = log::read(&store.log, store.applied().next(), last, READ_BYTES)?;
        for entry in entries.iter().take_while(|_| goes_on()) {
            let entry = Committed::decode(entry)
                .map_err(|error| Fatal::unreadable(format!("log entry {}", entry.index), error))?;
            if !applier.prefetch([&entry])? {
                return Err(unfit(plan, "has a damaged value that its log needs"));
            }
            applier.apply(entry, &mut Vec::new(), Duration::default, || ())?;
        }
    }
    Ok(())
}

/// The successor's first state, and its changes after the jump. `store` has applied the whole log, and
/// `base` is the state before the tail.
fn successor_state(
    store: &Store,
    plan: &Plan,
    base: &State,
) -> Result<(State, Vec<Change>), StartError> {
    let (end, jump) = (store.capture().state, Revision(plan.first_revision));
    if jump <= end.revision() {
        return Err(unfit(plan, "has revisions beyond the takeover's clock"));
    }
    let mut query = Query {
        range: KeyRange::From(Bytes::new()),
        after: base.revision(),
        through: end.revision(),
        max_bytes: READ_BYTES,
        want_prev: false,
    };
    let mut builder = Builder::from(end);
    builder.rewind_keys(base);
    builder.skip_to(jump);
    builder.date_epoch(plan.epoch());
    builder.hold_grants(plan.hold());

    let moved = |revision: Revision| match revision > base.revision() {
        true => Revision(jump.0 + revision.0 - base.revision().0),
        false => revision,
    };
    let mut changes = Vec::new();
    while query.after < query.through {
        let page = (store.history.read(&query))
            .map_err(|error| unfit(plan, &format!("cannot read its last changes: {error}")))?;
        changes.extend(page.changes.iter().map(|Change { record, .. }| {
            builder.replay(Record::new(
                record.key(),
                record.value(),
                moved(record.create_revision()),
                moved(record.mod_revision()),
                record.version(),
                record.lease(),
            ))
        }));
        query.after = page.through;
    }

    let with_tail = builder.clone().finish();
    let leased = with_tail.records_from(0).filter(|it| it.lease().0 != 0);
    let overwritten = changes.iter().filter_map(|change| change.prev.as_ref());
    let needed = Vec::from_iter(leased.chain(overwritten).filter(|it| it.is_cold()).cloned());
    store.history.values().fill_all(&needed)?;
    if needed.iter().any(Record::is_cold) {
        return Err(unfit(plan, "has a damaged value"));
    }
    let rename = |lease: LeaseId| {
        renamed_lease(
            lease,
            xxh3_64_with_seed(&lease.0.to_le_bytes(), plan.cluster),
        )
    };
    changes.extend(builder.end_sessions(&with_tail, rename));
    Ok((builder.finish(), changes))
}

fn unfit(plan: &Plan, reason: &str) -> StartError {
    StartError::Config(format!(
        "this node cannot found the successor, because it {reason}: run `tidewater takeover \
         --abandon {}` with the other survivors",
        plan.successor()
    ))
}
