//! Writes checkpoints: of our own state when one is due, of a peer's when consensus or
//! apply needs one.
//!
//! [`CheckpointSchedule`] says when one is due. Most write the index and a run of what has changed, and a
//! [`Merger`] works between them. One that must replace damaged runs, or free a full disk, writes
//! every value instead.
//!
//! On a disk that is filling, one is also due when it would free room: by letting the log be
//! trimmed, or by finding the runs of keys that have since been deleted. One is due at
//! once if the [scrubber](super::scrub) has found damage.

mod merging;
mod room;

use std::{io, sync::Arc, time::Duration};

use tidewater_state::{Chunk, State};
use tidewater_storage::{Io, Pace, Patience, StorageError};
use tidewater_wire::{LogIndex, NodeId, Revision};

use super::{
    cramped::Cramped,
    files::{Contents, Loaded},
    growth::Growth,
    image::Point,
    manifest::{NamedRun, Runs},
    merger::Merger,
    newest::OldValues,
    schedule::CheckpointSchedule,
    scrub::Scrubber,
    writer::{Draft, Walk, Written},
};
use crate::{
    Fatal,
    machine::{
        history::dates::DateKeeper,
        protocol::calls::{Call, Peers, Question, ask, ask_next},
        store::Store,
    },
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a checkpoint waits in a flood for history's own thread to seal what it needs. Until it
/// is pressing it gets little of a busy core, and the cluster's writes would slow to its pace.
const SEAL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a snapshot that has arrived waits for its sender to seal the history that it skips.
const SENDER_PATIENCE: Duration = Duration::from_secs(5);

pub struct Checkpointer {
    store: Arc<Store>,
    job: Option<Job>,
    /// A snapshot that consensus wants: from whom, and what it must include.
    wanted: Option<(NodeId, LogIndex)>,
    /// How many snapshots apply has needed, so that the peers are asked in turn.
    turn: usize,
    schedule: CheckpointSchedule,
    /// In a flood, each checkpoint is followed by a rest as long as its index took, unless the next
    /// is pressing. Its run earns none: the next would only be larger by as much.
    rest_until: Duration,
    retry_at: Duration,
    /// After a merge that did not fit.
    shrink_at: Duration,
    merger: Option<Merger>,
    /// A merged run that the next index is to name.
    merged: Option<NamedRun>,
    /// Whether the folder may hold runs that nothing needs. Never while it is in doubt which index
    /// is the newest.
    is_untidy: bool,
    /// The live bytes in the last checkpoint, if that wrote every value.
    whole_live_bytes: Option<u64>,
    /// The live bytes in the last checkpoint, if that was our own.
    last_written: Option<u64>,
    dates: DateKeeper,
    /// Set when a checkpoint ran out of room, until one is written.
    cramped: Option<Cramped>,
    /// Whether the next snapshot is to build on this node's runs, because the last did not fit.
    reuses_runs: bool,
    scrubber: Scrubber,
    /// With a checkpoint that could not be read.
    patience: Patience,
}

struct Job {
    point: Point,
    source: Source,
    draft: Draft,
    stamp: u64,
    /// What it covers, and the room that is kept for it.
    growth: Growth,
    room_bytes: u64,
    names_merged: bool,
    started: Duration,
    /// History must be sealed this far first, since replay cannot make earlier history again.
    needs_history: Revision,
    /// Of a member's snapshot, until the sender has sealed that far. No log here will have those
    /// revisions, so their history must not depend on the sender's checkpoint and memory alone.
    unsealed_at_sender: Option<Revision>,
    /// Of a snapshot that builds on this node's runs: the node's own state, and the runs' last revision.
    reused: Option<(State, Revision)>,
    /// When its last chunk was written.
    written: Option<Duration>,
}

enum Source {
    Own {
        walk: Box<Walk>,
        /// Whether it writes every value.
        is_whole: bool,
        /// Whether every value was loaded when it began.
        is_warm: bool,
    },
    Peer(Box<dyn Call>),
}

pub enum Progress {
    /// Call again in a tenth of a second or so.
    Idle,
    /// Call again at once.
    Busy,
    /// A checkpoint of our own is durable, and took this long.
    Written(Duration),
    /// A peer's is durable. Offer it to consensus, and have it installed or declined before the
    /// next step.
    Fetched(Point),
}

/// Why a job ended early. Only the disk's failures can be fatal.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Peer(#[from] io::Error),
    #[error(transparent)]
    Disk(#[from] StorageError),
    /// The checkpoint fitted, and is not urgent enough to go ahead of history that does not.
    #[error(transparent)]
    History(StorageError),
}

impl Checkpointer {
    /// Make it before any entry is applied.
    pub fn new(store: Arc<Store>) -> Self {
        let dates = DateKeeper::resume(&store);
        let work = store.apply.work();
        Self {
            store,
            job: None,
            wanted: None,
            turn: 0,
            schedule: CheckpointSchedule::new(work),
            rest_until: Duration::ZERO,
            retry_at: Duration::ZERO,
            shrink_at: Duration::ZERO,
            merger: None,
            merged: None,
            is_untidy: true,
            whole_live_bytes: None,
            last_written: None,
            dates,
            cramped: None,
            reuses_runs: false,
            scrubber: Scrubber::default(),
            patience: Patience::default(),
        }
    }

    /// Answers [`Output::FetchSnapshot`](tidewater_consensus::Output::FetchSnapshot).
    pub fn want_snapshot(&mut self, from: NodeId, at_least: LogIndex) {
        let fetching = matches!(
            self.job,
            Some(Job {
                source: Source::Peer(_),
                ..
            })
        );
        if !fetching && at_least > self.store.applied() {
            self.wanted = Some((from, at_least));
        }
    }

    /// Wants a snapshot if apply is held up by a value that no peer has any more.
    fn unblock_apply(&mut self, now: Duration) {
        if now < self.retry_at || self.wanted.is_some() || !self.store.apply.take_snapshot_request()
        {
            return;
        }
        let (applied, peers) = (self.store.applied(), self.store.other_voters());
        if let Some(peer) = peers.get(self.turn % peers.len().max(1)) {
            self.turn += 1;
            self.want_snapshot(*peer, applied.next());
        }
    }

    /// Tries a checkpoint again that could not be read at the start, for as long as the node has no
    /// other. Its peers may all be in the same plight.
    fn take_back(&mut self, now: Duration) -> Result<Option<Point>, StorageError> {
        let (store, base) = (&self.store, self.store.log.base().index);
        let is_wanted = store.checkpoint.is_unreadable() && store.applied() < base;
        if !is_wanted
            || self.job.is_some()
            || !self.patience.is_due(now)
            || !store.checkpoint_store.take_back()?
        {
            return Ok(None);
        }
        let fits = |point: &Point| {
            let is_foreign = store.membership().is_foreign(point.membership.lineage);
            point.position.index >= base && point.cluster == store.cluster && !is_foreign
        };
        match store.checkpoint_store.load(store.tuning.load_threads) {
            Ok(Some(Loaded {
                image, contents, ..
            })) if fits(&image.point) => {
                tracing::info!("the checkpoint that was set aside can be read again");
                store.checkpoint.adopt(&image.point, contents);
                self.wanted = None;
                return Ok(Some(image.point));
            }
            Err(Fatal::Storage(damage)) if damage.may_pass() => {
                self.patience
                    .endures(now, store.tuning.history.read_patience());
            }
            _ => store.checkpoint.set_unreadable(false),
        }
        store.checkpoint_store.set_aside().map(|()| None)
    }

    /// Whether runs are being merged, or the result waits for an index to name it.
    pub fn is_merging(&self) -> bool {
        self.merger.is_some() || self.merged.is_some()
    }

    /// Writes a few megabytes, at most.
    pub fn step(&mut self, peers: &dyn Peers, now: Duration) -> Result<Progress, StorageError> {
        let progress = self.step_or_abandon(peers, now);
        self.store.set_draft_bytes(self.job.is_some().then_some(0));
        if self.store.checkpoint.old_values() == OldValues::FillMemory {
            self.merger = None;
        }
        let keeps = self.merger.is_some() || self.job.as_ref().is_some_and(Job::is_own);
        self.store.checkpoint.set_keeps_old_values(keeps);
        progress
    }

    fn step_or_abandon(
        &mut self,
        peers: &dyn Peers,
        now: Duration,
    ) -> Result<Progress, StorageError> {
        let was_own = self.wanted.is_none() && self.job.as_ref().is_some_and(Job::is_own);
        let was_fetch = !was_own && (self.wanted.is_some() || self.job.is_some());
        match self.try_step(peers, now) {
            Ok(progress) => Ok(progress),
            Err(Failure::Disk(error)) if !matches!(error, StorageError::Full(_)) => Err(error),
            Err(error) => {
                if self.store.applied() < self.store.log.base().index {
                    tracing::warn!(
                        %error,
                        "this node's checkpoint is damaged or missing, and a peer did not replace \
                         it; asking again, with every file kept. If no member has a whole one, \
                         use `tidewater restore`"
                    );
                } else {
                    tracing::warn!(%error, "a checkpoint or snapshot was abandoned, and will be retried");
                }
                let (lacked_room, had_reused) =
                    (matches!(error, Failure::Disk(_)), self.reuses_runs);
                self.merger = None;
                let spent = self.job.take().map(|job| now - job.started);
                self.retry_at = now + RETRY_DELAY.max(spent.unwrap_or_default());
                if was_own && lacked_room {
                    self.note_cramped(now)?;
                }
                if was_fetch {
                    self.reuses_runs = lacked_room;
                    if lacked_room && had_reused {
                        self.store.make_room_for_a_snapshot()?;
                    }
                }
                Ok(Progress::Idle)
            }
        }
    }

    fn try_step(&mut self, peers: &dyn Peers, now: Duration) -> Result<Progress, Failure> {
        let _io = Io::Checkpoint.enter();
        if let Some(point) = self.take_back(now)? {
            return Ok(Progress::Fetched(point));
        }
        self.unblock_apply(now);
        if let Some((from, at_least)) = self.wanted.take() {
            self.job = None;
            self.job = Some(self.begin_fetch(peers, from, at_least, now)?);
        }
        let is_due = self.schedule.observe(&self.store, now);
        let is_pressing = self.store.is_checkpoint_pressing();
        let pace = match is_pressing {
            true if self.schedule.flooded => Pace::Hurried,
            false if !self.store.is_short_of_space() => Pace::Gentle,
            _ => Pace::Steady,
        };
        // At the checkpoint's pace, or it would hold that up.
        let has_merged =
            self.merger.as_ref().is_some_and(|it| it.is_pressing) && self.merge(pace, now)?;
        let Some(job) = &mut self.job else {
            return Ok(
                match self.between_checkpoints(is_due, is_pressing, now)? || has_merged {
                    true => Progress::Busy,
                    false => Progress::Idle,
                },
            );
        };
        if job.written.is_none() {
            if job.write_some(pace)? {
                return Ok(Progress::Busy);
            }
            job.written = Some(now);
        }
        if job.written.is_some_and(|at| now < at + SENDER_PATIENCE) && job.awaits_sender()? {
            return Ok(Progress::Idle);
        }
        if let Some(job) = &self.job
            && (self.awaits_replay(job) || (!is_pressing && self.awaits_history(job, now)))
        {
            return Ok(Progress::Idle);
        }
        let job = self.job.take().expect("it was just used");
        self.finish(job, pace, now)
    }

    /// Begins a checkpoint, or does some lesser work. Returns whether there is more to do at once.
    fn between_checkpoints(
        &mut self,
        is_due: bool,
        is_pressing: bool,
        now: Duration,
    ) -> Result<bool, StorageError> {
        let is_loading = self.store.history.values().is_loading();
        if self.is_untidy && !is_loading && self.store.checkpoint.index() > LogIndex(0) {
            self.remove_unneeded_runs()?;
        }
        self.dates.step(&self.store, now)?;
        if now < self.retry_at || self.is_still_cramped(now)? {
            return Ok(false);
        }
        let is_resting = self.schedule.flooded && now < self.rest_until && !is_pressing;
        let is_due = is_due || is_pressing;
        let (applied, checkpointed) = (self.store.applied(), self.store.checkpoint.index());
        let has_news = (is_due && applied > checkpointed) || self.merged.is_some();
        let is_wanted = (has_news && !is_resting)
            || self.would_repair()?
            || self.would_free_room()?
            || self.would_relieve(now)?;
        if is_wanted && applied >= checkpointed {
            self.job = Some(self.begin_own(now)?);
            return Ok(true);
        }
        if self.merger.is_some() {
            return Ok(!is_resting && self.merge(Pace::Gentle, now)?);
        }
        if !is_loading && self.scrubber.step(&self.store, now)? {
            self.store.checkpoint.set_damaged(true);
        }
        self.store.keep_ballast()?;
        Ok(false)
    }

    /// A snapshot replaces the checkpoint that the log is replayed on, and the history of those
    /// entries may be nowhere else. But it is also the way past a value that holds replay up.
    fn awaits_replay(&self, job: &Job) -> bool {
        matches!(job.source, Source::Peer(_)) && self.store.apply.is_replaying()
    }

    fn awaits_history(&self, job: &Job, now: Duration) -> bool {
        self.schedule.flooded
            && !matches!(job.source, Source::Peer(_))
            && job.written.is_some_and(|at| now < at + SEAL_PATIENCE)
            && !self.store.history.is_sealed_through(job.needs_history)
    }

    fn would_repair(&self) -> Result<bool, StorageError> {
        let damaged_log = self.store.log.damaged_through();
        let covers_log =
            self.store.checkpoint.index() < damaged_log && damaged_log <= self.store.applied();
        let is_damaged = self.store.checkpoint.is_damaged();
        Ok(covers_log || (is_damaged && self.can_be_whole()?))
    }

    fn begin_fetch(
        &mut self,
        peers: &dyn Peers,
        from: NodeId,
        at_least: LogIndex,
        now: Duration,
    ) -> Result<Job, Failure> {
        // The newest checkpoint is the one that gets installed, so this one must be no older.
        let at_least = at_least.max(self.store.checkpoint.index());
        let mut call = peers.open(from)?;
        let point = ask(&mut *call, Question::Snapshot(at_least.0))?;
        let point = Point::decode(&point).map_err(io::Error::other)?;
        if self.store.membership().is_foreign(point.membership.lineage) {
            return Err(io::Error::other("the peer has another cluster's data").into());
        }
        tracing::info!(peer = %from, index = %point.position.index, "fetching a snapshot");
        let head = ask(&mut *call, Question::NextChunk(()))?;
        let chunk = decode_whole(&head)?;
        let revision = (chunk.revision()).ok_or(io::Error::other("the snapshot has no head"))?;
        self.store.apply.forbid_skip();
        (self.merger, self.merged) = (None, None);
        self.make_room(0)?;
        let runs = self.runs_to_reuse(revision);
        let reused = runs
            .as_ref()
            .map(|runs| (self.store.capture().state, Revision(runs.through)));
        let folder = &self.store.checkpoint_store.checkpoints;
        let draft = Draft::new(folder, &point, revision, runs.unwrap_or_default())?;
        let mut job = Job {
            stamp: point.work,
            growth: Growth::default(),
            room_bytes: self.store.needs().checkpoint(),
            names_merged: false,
            point,
            source: Source::Peer(call),
            draft,
            started: now,
            needs_history: Revision::MAX,
            unsealed_at_sender: (!self.store.is_replica()).then_some(revision),
            reused,
            written: None,
        };
        job.check_reused(&chunk)?;
        job.draft.push_chunk(&head, &chunk)?;
        job.awaits_sender()?;
        Ok(job)
    }

    /// The runs in which a snapshot at `revision` can leave the values that have not changed since.
    fn runs_to_reuse(&self, revision: Revision) -> Option<Runs> {
        let (store, runs) = (&self.store, self.store.checkpoint.runs());
        let are_sound = !store.history.values().is_loading() && !store.checkpoint.is_damaged();
        let are_behind = store.checkpoint.index() <= store.applied() && runs.through <= revision.0;
        (self.reuses_runs && are_sound && are_behind).then_some(runs)
    }

    fn begin_own(&mut self, started: Duration) -> Result<Job, StorageError> {
        let store = &self.store.clone();
        let is_warm = !store.history.values().is_loading();
        let (growth, room_bytes) = (store.apply.growth(), store.needs().checkpoint());
        store.checkpoint.set_keeps_old_values(true);
        let image = store.capture();
        let needs_history = image.state.revision();
        let (mut runs, is_damaged) = (store.checkpoint.runs(), store.checkpoint.is_damaged());
        let is_renewed = is_warm && (is_damaged || self.has_shrunk()) && self.can_be_whole()?;
        let is_whole = is_renewed || runs.through == 0;
        if is_whole {
            (runs, self.merger, self.merged) = (Runs::default(), None, None);
        }
        // There is only one ballast, so it is kept for when nothing else can free the disk.
        let is_log_waiting = store.space.is_log_waiting();
        if is_whole {
            self.make_room(image.state.live_bytes())?;
        } else if store.is_short_of_space() && (is_log_waiting || self.has_less(&runs)) {
            self.make_room(self.bytes_to_add(&image.state, &runs))?;
        }
        if self.cramped.is_some() && store.is_last_resort_due()? {
            store.make_room_at_any_cost(self.bytes_to_add(&image.state, &runs))?;
        }
        self.merged
            .into_iter()
            .for_each(|run| runs.replace_parts(run));
        let (draft, walk) = Draft::on(
            &store.checkpoint_store.checkpoints,
            &image.point,
            image.state,
            runs,
        )?;
        Ok(Job {
            stamp: self.schedule.stamp(),
            growth,
            room_bytes,
            names_merged: self.merged.is_some(),
            point: image.point,
            source: Source::Own {
                walk: Box::new(walk),
                is_whole,
                is_warm,
            },
            draft,
            started,
            needs_history,
            unsealed_at_sender: None,
            reused: None,
            written: None,
        })
    }

    fn finish(&mut self, job: Job, pace: Pace, now: Duration) -> Result<Progress, Failure> {
        let (store, index, took) = (
            &self.store.clone(),
            job.point.position.index,
            now - job.started,
        );
        let through = job.needs_history.min(store.history.head());
        // History gets the room that was kept for it only once it has taken its own.
        let draft = job.draft.write_out(&job.point)?;
        store.set_draft_bytes(Some(job.room_bytes));
        match store.history.seal_at(pace, through) {
            // History may need the very room that this frees.
            Err(StorageError::Full(_))
                if matches!(job.source, Source::Peer(_))
                    || store.space.is_log_waiting()
                    || (job.names_merged && store.is_short_of_space())
                    || self.would_free_room()?
                    || self.would_relieve(now)? =>
            {
                store.history.seal_when_it_fits(through)?;
            }
            Err(full @ StorageError::Full(_)) => return Err(Failure::History(full)),
            sealed => sealed?,
        }
        store.set_draft_bytes(Some(0));
        // From here on the new index may be in place, even after an error.
        self.is_untidy = false;
        let Written {
            runs,
            index_bytes,
            run_bytes,
        } = draft.install()?;
        let is_whole = job.reused.is_none()
            && !matches!(
                job.source,
                Source::Own {
                    is_whole: false,
                    ..
                }
            );
        // A merge may have ended while this was being written, and waits for the next.
        self.merged.take_if(|_| job.names_merged);
        let contents = Contents {
            runs: runs.clone(),
            index_bytes,
            is_format_1: false,
        };
        store.checkpoint.adopt(&job.point, contents);
        store.apply.cover(index, job.growth);
        self.cramped = None;
        store.space.set_cramped_below(0);
        if is_whole {
            store.checkpoint.set_damaged(false);
        }
        self.schedule.cover(job.stamp);
        self.rest_until = now + took.mul_f64(index_bytes as f64 / (index_bytes + run_bytes) as f64);
        store.checkpoint_store.keep_only(index)?;
        self.remove_unneeded_runs()?;

        let Source::Own { walk, is_warm, .. } = job.source else {
            (self.whole_live_bytes, self.last_written) = (None, None);
            self.reuses_runs = false;
            return Ok(Progress::Fetched(job.point));
        };
        self.whole_live_bytes = is_whole.then(|| walk.state.live_bytes());
        self.last_written = Some(walk.state.live_bytes());
        let free = self.room_for_runs()?;
        if let Some(merger) = &mut self.merger {
            merger.is_pressing |= runs.is_overgrown(free);
        } else if is_warm && self.merged.is_none() {
            self.begin_merge(&walk.state, &runs, now)?;
        }
        Ok(Progress::Written(took))
    }
}

impl Job {
    fn is_own(&self) -> bool {
        matches!(self.source, Source::Own { .. })
    }

    /// Asks the sender of a snapshot to seal its history, and returns whether it has yet to.
    fn awaits_sender(&mut self) -> io::Result<bool> {
        if let (Source::Peer(call), Some(through)) = (&mut self.source, self.unsealed_at_sender) {
            let is_under_way = !ask(&mut **call, Question::Seal(through.0))?.is_empty();
            self.unsealed_at_sender.take_if(|_| !is_under_way);
        }
        Ok(self.unsealed_at_sender.is_some())
    }

    /// A record that is no newer than the runs is in them, if this node's state has it too. It lacks
    /// one only if its history is not the sender's.
    fn check_reused(&self, chunk: &Chunk) -> io::Result<()> {
        let Some((own, through)) = &self.reused else {
            return Ok(());
        };
        let mut old = chunk
            .records()
            .filter(|record| record.mod_revision() <= *through);
        match old.all(|record| own.get(record.key()) == Some(record)) {
            true => Ok(()),
            false => Err(io::Error::other(
                "the snapshot has an old value that this node lacks",
            )),
        }
    }

    /// False if nothing was left to write.
    fn write_some(&mut self, pace: Pace) -> Result<bool, Failure> {
        match &mut self.source {
            Source::Own { walk, .. } => {
                self.draft.set_pace(pace);
                Ok(self.draft.step(walk)?.is_some())
            }
            Source::Peer(call) => {
                self.draft.set_pace(Pace::Steady);
                let chunk = ask_next(&mut **call, Question::NextChunk(()))?;
                if !chunk.is_empty() {
                    let decoded = decode_whole(&chunk)?;
                    self.check_reused(&decoded)?;
                    self.draft.push_chunk(&chunk, &decoded)?;
                }
                Ok(!chunk.is_empty())
            }
        }
    }
}

fn decode_whole(chunk: &[u8]) -> io::Result<Chunk> {
    let chunk = Chunk::decode(chunk).map_err(io::Error::other)?;
    match chunk.has_stubs() {
        true => Err(io::Error::other("the snapshot lacks its values")),
        false => Ok(chunk),
    }
}
