//! The one writer of the state.
//!
//! A change reaches history before its revision is visible in the state, so whoever has read
//! revision R can watch from R + 1. The write lock is given up between slices of a long entry:
//! each command is atomic, so a reader sees a state that some prefix of the log produced.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLockWriteGuard;
use tidewater_consensus::{Batch, Committed, Content, Membership, Origin, Position, Refusal, Seq};
use tidewater_state::{Change, ParallelWriter, Proposal, Record, Reply, Rules, State, Sweep};
use tidewater_storage::{Loading, Pace, StorageError};
use tidewater_wire::{Code, LogIndex, NodeId, Revision, Status, errors};

use crate::{
    Fatal, RETURN_FREED_MEMORY,
    machine::{
        checkpoint::{
            files::Loaded,
            growth::Growth,
            image::Image,
            replay_cost::{
                BYTE_WORK, CHANGE_WORK, COMMAND_WORK, ENTRY_WORK, KEY_WORK, RENEWAL_WORK,
            },
        },
        history::backfill::fill_skipped,
        store::Store,
    },
};

/// Readers get the lock after this much work.
const SLICE_WORK: u64 = 300_000;
/// One that is awake and waits gets it after this much, unless earlier ones have had their share.
const LEAST_SLICE_WORK: u64 = 20_000;
/// A slice while puts are queued, whose work several threads share.
const PARALLEL_SLICE_WORK: u64 = 8 * SLICE_WORK;

/// What a proposal did.
#[derive(Default)]
pub struct Applied {
    /// For each renewal, the lease's TTL, or 0 if it is gone.
    pub ttls: Vec<i64>,
    /// One for each command.
    pub replies: Vec<Result<Reply, Status>>,
    /// The store's revision after the last of them.
    pub revision: Revision,
    /// The lease clock at the proposal's entry.
    pub lease_clock: Duration,
}

/// The answer to one of this node's own batches.
pub type Outcome = (Seq, Result<Applied, Status>);

pub struct Applier {
    store: Arc<Store>,
    origin: Origin,
    /// Where the last snapshot ended.
    installed: Cell<LogIndex>,
    parallel: RefCell<ParallelWriter>,
}

impl Applier {
    pub fn new(store: Arc<Store>, origin: Origin) -> Self {
        Self {
            store,
            origin,
            installed: Cell::default(),
            parallel: RefCell::default(),
        }
    }

    /// Lets apply share large batches among the workers of `parallel`. No result depends on that.
    pub fn with_workers(mut self, parallel: ParallelWriter) -> Self {
        self.parallel = parallel.into();
        self
    }

    /// Loads the few values that these entries may compare or keep. They must not be applied until
    /// it returns true. False means that one is damaged, and a peer is being asked for it, or for a
    /// snapshot. Such a snapshot is installed here, and the entries that it covers then do nothing.
    pub fn prefetch<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Committed>,
    ) -> Result<bool, Fatal> {
        let (store, values) = (&*self.store, self.store.history.values());
        if !values.is_loading() {
            return Ok(true);
        }
        let applied = store.applied();
        let batches = (entries.into_iter())
            .filter(|entry| entry.position.index > applied)
            .flat_map(|entry| &entry.batches);
        // Applying reports a proposal that cannot be read.
        let proposals = batches.filter_map(|batch| match &batch.content {
            Content::Payload(payload) => Proposal::decode(payload.clone()).ok(),
            _ => None,
        });
        let commands: Vec<_> = proposals.flat_map(|proposal| proposal.commands).collect();
        let cold = (store.state()).cold_for(commands.iter().map(|command| &command.op));
        values.fill_all(&cold)?;
        let awaited = cold.into_iter().find(Record::is_cold);
        let is_ready = awaited.is_none();
        store.apply.set_awaited_value(awaited);
        if !is_ready {
            let target = store.apply.skip_target.lock();
            if let Some(position) = target.filter(|position| position.index > applied) {
                tracing::warn!(index = %position.index, "skipping to a snapshot, for lack of a value");
                self.install(position)?;
            }
        }
        Ok(is_ready)
    }

    /// Applies the next entry, and appends the answers to this node's batches in it. Returns how
    /// long ending leases took by `clock`.
    ///
    /// Let history's [backlog](tidewater_storage::History::is_backlogged) pass first. Puts that
    /// keep their values can make a short entry add any amount to it, and then `await_history` is
    /// called between two commands, with the state open to readers.
    pub fn apply(
        &self,
        entry: Committed,
        outcomes: &mut Vec<Outcome>,
        clock: impl Fn() -> Duration,
        await_history: impl Fn(),
    ) -> Result<Duration, Fatal> {
        let store = &*self.store;
        let mut point = store.apply.point.lock();
        let index = entry.position.index;
        if index <= self.installed.get() {
            // Whoever waits for one of its batches is told that the outcome is unknown.
            return Ok(Duration::ZERO);
        }
        assert_eq!(
            index,
            point.position.index.next(),
            "entries are applied in order"
        );
        let mut proposals = VecDeque::new();
        for batch in &entry.batches {
            if let Content::Payload(payload) = &batch.content {
                point.work += BYTE_WORK * payload.len() as u64;
                let proposal = Proposal::decode(payload.clone())
                    .map_err(|error| Fatal::unreadable(format!("log entry {index}"), error))?;
                proposals.push_back(proposal);
            }
        }
        let mut writer = Writer {
            store,
            state: store.apply.state.write(),
            parallel: &mut self.parallel.borrow_mut(),
            changes: Vec::new(),
            growth: Growth::default(),
            work: ENTRY_WORK,
            work_at_slice: 0,
            readers_turn: LEAST_SLICE_WORK,
            await_history: &await_history,
        };
        // Loading a state is no work of the log's.
        writer.state.take_effort();
        let compacted = writer.state.compact_revision();
        if let Some(seed) = entry.seed {
            writer
                .state
                .begin_lineage(point.membership.lineage, &seed.secret);
            store
                .apply
                .auth
                .store(Arc::new(writer.state.auth().clone()));
            writer.state.date_restore(seed.time);
            if writer.state.skip_towards(seed.time) {
                store.history.jump(writer.state.revision());
                // So that no gap shows. The backfiller tries again, and reports a failure.
                let _ = fill_skipped(&store.history, writer.state.skipped());
            }
        }
        point.term_nonces.note_next(entry.position, entry.nonce);
        writer.state.pass_time(entry.advance, entry.grace);
        writer.state.set_date(entry.date);
        if let Some(date) = entry.date
            && Rules::of_format(point.membership.format) >= Rules::Format6
        {
            writer.state.note_lease_lag(date);
        }
        let renewals = proposals.iter().flat_map(|proposal| &proposal.renewals);
        writer.state.look_ahead_to_renewals(renewals.copied());
        for Batch {
            origin,
            seq,
            content,
        } in entry.batches
        {
            let ours = origin == self.origin;
            let result = match content {
                Content::Payload(_) => {
                    let proposal = proposals.pop_front().expect("one for each payload");
                    Ok(writer.propose(proposal, &proposals, ours))
                }
                Content::Membership(membership) => {
                    writer.forget_all_but(&membership);
                    store.view.learn(&membership);
                    if membership.version > point.membership.version {
                        point.membership = membership;
                    }
                    Ok(Applied {
                        revision: writer.state.revision(),
                        ..Applied::default()
                    })
                }
                Content::Refused(refusal) => Err(explain(refusal)),
            };
            outcomes.extend(ours.then_some((seq, result)));
        }
        writer.flush();
        let started = clock();
        writer.expire();
        let expiring = clock() - started;
        writer.publish();
        point.position = entry.position;
        point.work += writer.work;
        let state = RwLockWriteGuard::downgrade(writer.state);
        if state.compact_revision() != compacted {
            store.history.compact(state.oldest_start());
        }

        store.apply.record_entry(&point, &state, writer.growth);
        Ok(expiring)
    }

    /// Replaces the state with the checkpoint at `position`, which came from a peer.
    ///
    /// Only its keys are loaded, and readers do not wait for that. The old state goes before the
    /// values come, so memory does not double.
    pub fn install(&self, position: Position) -> Result<(), Fatal> {
        let store = &*self.store;
        if position.index <= self.installed.get() {
            return Ok(());
        }
        let is_newest = store
            .checkpoint_store
            .point()?
            .is_some_and(|point| point.position == position);
        let loaded = store.checkpoint_store.load(store.tuning.load_threads)?;
        let missing = || StorageError::NotFound(format!("the snapshot at {}", position.index));
        let Loaded { image, loading, .. } = loaded.filter(|_| is_newest).ok_or_else(missing)?;
        // The jump drops what is unsealed, and entries may have been applied since the fetch ended.
        match store.history.seal_at(Pace::Steady, store.history.head()) {
            Ok(()) | Err(StorageError::Full(_)) => {}
            Err(error) => return Err(error.into()),
        }
        store.replace_state(image, loading);
        self.installed.set(position.index);
        Ok(())
    }
}

impl Store {
    /// Call from the thread that applies, or before there is one.
    pub(crate) fn replace_state(&self, image: Image, loading: Option<Loading>) {
        let mut point = self.apply.point.lock();
        let mut state = self.apply.state.write();
        self.history.values().begin(loading);
        self.apply.auth.store(Arc::new(image.state.auth().clone()));
        self.history.compact(image.state.oldest_start());
        self.history.jump(image.state.revision());
        let old = std::mem::replace(&mut *state, image.state);
        *point = image.point;
        self.view.learn(&point.membership);
        self.apply.record_install(&point, &state);
        drop((state, point));
        drop(old);
        RETURN_FREED_MEMORY.get().inspect(|give_back| give_back());
    }
}

/// The write lock, and what has been done under it.
struct Writer<'a> {
    store: &'a Store,
    state: RwLockWriteGuard<'a, State>,
    /// It must be flushed before the lock is given up, which `publish` does.
    parallel: &'a mut ParallelWriter,
    /// Not yet in history.
    changes: Vec<Change>,
    growth: Growth,
    work: u64,
    work_at_slice: u64,
    /// The work from which a spinning reader is let in.
    readers_turn: u64,
    await_history: &'a dyn Fn(),
}

impl Writer<'_> {
    fn propose(&mut self, proposal: Proposal, later: &VecDeque<Proposal>, ours: bool) -> Applied {
        let terms = proposal.terms();
        let mut applied = Applied::default();
        for lease in proposal.renewals {
            let ttl = self.state.renew(lease, terms);
            applied.ttls.extend(ours.then_some(ttl));
            self.spend(RENEWAL_WORK, 0);
        }
        let mut commands = proposal.commands.into_iter();
        while let Some(command) = commands.next() {
            let later = later.iter().flat_map(|proposal| &proposal.commands);
            let coming = [&command].into_iter().chain(commands.as_slice());
            self.parallel.look_ahead(&self.state, coming.chain(later));
            let before = self.unpublished();
            let changes_rules = command.op.changes_rules();
            let mut sweep = None;
            let reply = self.parallel.apply(
                &mut self.state,
                command,
                terms,
                ours,
                &mut self.changes,
                &mut sweep,
            );
            if changes_rules {
                self.store
                    .apply
                    .auth
                    .store(Arc::new(self.state.auth().clone()));
            }
            applied.replies.extend(ours.then_some(reply));
            let effort = self.state.take_effort();
            let work = KEY_WORK * effort.keys as u64 + BYTE_WORK * effort.kept_bytes as u64;
            self.finish_step(COMMAND_WORK + work, self.unpublished() - before, sweep);
            if effort.kept_bytes > 0 && self.store.history.is_backlogged() {
                self.publish();
                RwLockWriteGuard::unlocked(&mut self.state, self.await_history);
            }
        }
        applied.revision = self.state.revision();
        applied.lease_clock = self.state.lease_clock();
        applied
    }

    /// The changes that have been decided, and are not in history yet.
    fn unpublished(&self) -> usize {
        self.changes.len() + self.parallel.queued()
    }

    /// Follows a step that made `count` changes, and then `sweep`.
    fn finish_step(&mut self, work: u64, mut count: usize, sweep: Option<Sweep>) {
        if let Some(sweep) = sweep {
            count += sweep.change_count();
            self.add_sweep(sweep);
        }
        self.spend(work, count);
    }

    /// The tombstones of a vast deletion are left to other threads.
    fn add_sweep(&mut self, sweep: Sweep) {
        if !self.store.history.is_vast(sweep.removed.len()) {
            return self.changes.extend(sweep.changes());
        }
        self.publish();
        self.growth.count(sweep.others());
        self.store.history.append_sweep(Arc::new(sweep));
    }

    fn expire(&mut self) {
        loop {
            let (mut sweep, history) = (None, &self.store.history);
            let publish = |changes| history.append(changes);
            let ended = (self.parallel).expire_some(
                &mut self.state,
                &mut self.changes,
                &mut sweep,
                publish,
            );
            if ended.leases == 0 {
                return;
            }
            self.finish_step(COMMAND_WORK * ended.leases as u64, ended.keys, sweep);
        }
    }

    fn forget_all_but(&mut self, membership: &Membership) {
        let published = self.state.members().iter().map(|member| NodeId(member.id));
        let gone: Vec<_> = published.filter(|id| !membership.has_member(*id)).collect();
        for id in gone {
            self.state.remove_member(id);
        }
    }

    /// Counts a step and the changes that it made, and lets readers in if a slice is over.
    fn spend(&mut self, work: u64, changes: usize) {
        self.work += work + CHANGE_WORK * changes as u64;
        let slice = match self.parallel.queued() {
            0 => SLICE_WORK,
            _ => PARALLEL_SLICE_WORK,
        };
        if self.work - self.work_at_slice >= slice {
            self.work_at_slice = self.work;
            self.publish();
            self.readers_turn = self.readers_turn.max(self.work + LEAST_SLICE_WORK);
            RwLockWriteGuard::bump(&mut self.state);
        } else if self.work >= self.readers_turn
            && self.parallel.queued() == 0
            && self.store.apply.state.has_spinning_readers()
        {
            self.publish();
            let owed = self.store.apply.state.let_readers_in(&mut self.state);
            self.readers_turn = self.work + LEAST_SLICE_WORK.max(owed.as_nanos() as u64);
        }
    }

    fn flush(&mut self) {
        self.parallel.flush(&mut self.state, &mut self.changes);
    }

    fn publish(&mut self) {
        self.flush();
        if !self.changes.is_empty() {
            self.growth.count(&self.changes);
            self.store.history.append(std::mem::take(&mut self.changes));
        }
    }
}

/// A removal must be checked again.
pub const MEMBERS_CHANGED: Status =
    Status::constant(Code::Aborted, "tidewater: the members changed meanwhile");

fn explain(refusal: Refusal) -> Status {
    match refusal {
        Refusal::IdExists => errors::MEMBER_EXISTS,
        Refusal::PeerUrlExists => errors::PEER_URL_EXISTS,
        Refusal::NotFound => errors::MEMBER_NOT_FOUND,
        Refusal::NotLearner => errors::MEMBER_NOT_LEARNER,
        Refusal::LearnerBehind => errors::LEARNER_NOT_READY,
        Refusal::WouldLoseQuorum => errors::MEMBER_NOT_ENOUGH_STARTED,
        Refusal::Outdated => MEMBERS_CHANGED,
        Refusal::TooManyMembers => Status::new(errors::TOO_MANY_LEARNERS.code, refusal.to_string()),
    }
}
