//! Writes checkpoints: of our own state when one is due, of a peer's when consensus asks for one.
//!
//! # When one is due
//!
//! Every node counts the same replay work for the same log. Each checkpoints whenever that count
//! crosses its own marks, and the members' marks are evenly interleaved, so two do not load their
//! disks at once however long they run:
//!
//! ```text
//! work      0         1         2         3   (in periods)
//! first     |         |         |         |
//! second       |         |         |
//! third            |         |         |
//! ```
//!
//! On a disk that is filling, one is also due when it would free room: by letting the log be
//! trimmed, or by replacing a checkpoint of keys that have since been deleted. One is due at
//! once if the [scrubber](super::scrub) has found damage.

use std::{io, sync::Arc, time::Duration};

use tidewater_storage::{CheckpointWriter, Pace, StorageError};
use tidewater_wire::{LogIndex, NodeId, Revision};

use super::{
    Call, Peers, Point, Store,
    apply::PUT_WORK,
    calls::{Question, ask},
    image::Chunks,
    scrub::Scrubber,
    shelf::Base,
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A checkpoint that did not fit waits this long, unless there is more room or less data sooner.
const CRAMPED_DELAY: Duration = Duration::from_secs(15);
/// Writes that make a checkpoint's worth of work in this long are a flood.
const FLOOD_PERIOD: Duration = Duration::from_secs(4);
/// The rate of writes is taken over this long.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a checkpoint waits in a flood for history's own thread to seal what it needs. This
/// thread gets little of a busy core, and the cluster's writes would slow to its pace.
const SEAL_PATIENCE: Duration = Duration::from_secs(2);
/// A checkpoint is written gently until the last one is this many periods' work behind.
const PRESSING_PERIODS: u64 = 2;
/// The log that no checkpoint covers may reach this part of the free space.
const LOG_ROOM_DIVISOR: u64 = 2;
/// On a full disk, a base is written once this part of the data has been deleted.
const SHRUNK_DIVISOR: u64 = 4;

pub struct Checkpointer {
    store: Arc<Store>,
    job: Option<Job>,
    /// A snapshot that consensus wants: from whom, and what it must include.
    wanted: Option<(NodeId, LogIndex)>,
    /// The work that the newest checkpoint covers.
    work: u64,
    /// When the rate of writes was last taken, and the work by then.
    sampled: (Duration, u64),
    flooded: bool,
    /// In a flood, each checkpoint is followed by a rest as long as itself: replay gets longer
    /// rather than checkpoints taking a whole core and the disk. The rest ends with the flood.
    rest_until: Duration,
    retry_at: Duration,
    /// The newest base, if a delta may be written on it.
    base: Option<Base>,
    /// The live bytes in the last base written, if there has been one since the start.
    base_live_bytes: Option<u64>,
    has_ballast: bool,
    /// Set when a checkpoint did not fit. Each try takes the log's last room for a moment.
    cramped: Option<Cramped>,
    scrubber: Scrubber,
    /// Until a new base replaces a checkpoint that the scrubber found damaged.
    is_damaged: bool,
}

/// How things stood when a checkpoint did not fit.
#[derive(Clone, Copy)]
struct Cramped {
    at: Duration,
    free_bytes: u64,
    live_bytes: u64,
}

struct Job {
    point: Point,
    meta: Vec<u8>,
    source: Source,
    writer: CheckpointWriter,
    started: Duration,
    /// History must be sealed this far first, since replay cannot make earlier history again.
    needs_history: Revision,
    /// When its last chunk was written.
    written: Option<Duration>,
}

enum Source {
    /// With the state's revision and live bytes.
    Base(Revision, u64, Chunks),
    Delta(Chunks),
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
}

impl Checkpointer {
    /// Make it before any entry is applied.
    pub fn new(store: Arc<Store>) -> Self {
        let work = store.notes().work;
        Self {
            store,
            job: None,
            wanted: None,
            work,
            sampled: (Duration::ZERO, work),
            flooded: false,
            rest_until: Duration::ZERO,
            retry_at: Duration::ZERO,
            base: None,
            base_live_bytes: None,
            has_ballast: false,
            cramped: None,
            scrubber: Scrubber::default(),
            is_damaged: false,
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

    /// Writes one chunk, at most.
    pub fn step(&mut self, peers: &dyn Peers, now: Duration) -> Result<Progress, StorageError> {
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
                let spent = self.job.take().map(|job| now - job.started);
                self.retry_at = now + RETRY_DELAY.max(spent.unwrap_or_default());
                if spent.is_some() && matches!(error, Failure::Disk(_)) {
                    self.cramped = Some(self.measure(now)?);
                }
                Ok(Progress::Idle)
            }
        }
    }

    fn try_step(&mut self, peers: &dyn Peers, now: Duration) -> Result<Progress, Failure> {
        if let Some((from, at_least)) = self.wanted.take() {
            self.job = None;
            self.job = Some(self.begin_fetch(peers, from, at_least, now)?);
        }
        self.take_rate(now);
        let is_pressing = self.is_pressing() || self.store.is_short_of_space();
        let Some(job) = &mut self.job else {
            if now < self.retry_at || self.is_still_cramped(now)? {
                return Ok(Progress::Idle);
            }
            let is_resting = self.flooded && now < self.rest_until;
            if (is_resting || !self.is_due()) && !self.would_repair() && !self.would_free_room()? {
                self.is_damaged |= self.scrubber.step(&self.store, now)?;
                self.has_ballast = self.has_ballast || self.store.keep_ballast()?;
                return Ok(Progress::Idle);
            }
            self.job = Some(self.begin_own(now)?);
            return Ok(Progress::Busy);
        };
        if job.written.is_none() {
            let chunk = match &mut job.source {
                Source::Base(_, _, chunks) | Source::Delta(chunks) => {
                    chunks.next().unwrap_or_default().into()
                }
                Source::Peer(call) => ask(&mut **call, Question::NextChunk(()))?,
            };
            if !chunk.is_empty() {
                job.writer.set_pace(match job.source {
                    Source::Base(..) | Source::Delta(_) if !is_pressing => Pace::Gentle,
                    _ => Pace::Steady,
                });
                job.writer.push(&chunk)?;
                return Ok(Progress::Busy);
            }
            job.written = Some(now);
        }
        if let Some(job) = &self.job
            && self.awaits_history(job, now)
        {
            return Ok(Progress::Idle);
        }
        let job = self.job.take().expect("it was just used");
        Ok(self.finish(job, now)?)
    }

    fn take_rate(&mut self, now: Duration) {
        let (then, work_then) = self.sampled;
        if now >= then + RATE_INTERVAL {
            let work = self.store.notes().work;
            let periods =
                work.saturating_sub(work_then) as f64 / self.store.tuning.checkpoint_work as f64;
            self.flooded = (now - then).div_duration_f64(FLOOD_PERIOD) < periods;
            self.sampled = (now, work);
        }
    }

    fn awaits_history(&self, job: &Job, now: Duration) -> bool {
        self.flooded
            && !matches!(job.source, Source::Peer(_))
            && job.written.is_some_and(|at| now < at + SEAL_PATIENCE)
            && !self.store.history.is_sealed_through(job.needs_history)
    }

    /// Whether a start would now replay so much that clients' latency matters less.
    fn is_pressing(&self) -> bool {
        let uncovered = self.store.notes().work.saturating_sub(self.work);
        uncovered / PRESSING_PERIODS >= self.store.tuning.checkpoint_work
    }

    fn is_due(&self) -> bool {
        let (store, tuning) = (&self.store, &self.store.tuning);
        let by_count = tuning
            .checkpoint_writes
            .map(|writes| writes.saturating_mul(PUT_WORK));
        let period = tuning
            .checkpoint_work
            .min(by_count.unwrap_or(u64::MAX))
            .max(1);
        let notes = store.notes();
        let members = &notes.membership.members;
        let phase = match members.keys().position(|id| *id == store.id) {
            Some(rank) => period / members.len() as u64 * rank as u64,
            None => store.id.0 % period,
        };
        let marks_passed = |work: u64| (work + phase) / period;
        notes.applied > notes.checkpointed && marks_passed(notes.work) > marks_passed(self.work)
    }

    fn would_repair(&self) -> bool {
        let damaged_log = self.store.log.damaged_through();
        let notes = self.store.notes();
        let covers_log = notes.checkpointed < damaged_log && damaged_log <= notes.applied;
        covers_log || (self.is_damaged && notes.applied >= notes.checkpointed)
    }

    fn measure(&self, at: Duration) -> Result<Cramped, StorageError> {
        Ok(Cramped {
            at,
            free_bytes: self.store.disks.data.available_bytes()?,
            live_bytes: self.store.state().live_bytes(),
        })
    }

    fn is_still_cramped(&self, now: Duration) -> Result<bool, StorageError> {
        let Some(then) = self.cramped.filter(|then| now < then.at + CRAMPED_DELAY) else {
            return Ok(false);
        };
        let (present, notable) = (self.measure(now)?, self.store.tuning.reserve_bytes);
        Ok(present.free_bytes < then.free_bytes.saturating_add(notable)
            && then.live_bytes < present.live_bytes + notable)
    }

    fn would_free_room(&self) -> Result<bool, StorageError> {
        let store = &self.store;
        let checkpointed = store.notes().checkpointed;
        let uncovered = store.log.bytes_after(checkpointed);
        let is_log_crowding = store.applied() > checkpointed
            && uncovered >= store.tuning.log.segment_bytes
            && uncovered >= store.disks.log.available_bytes()? / LOG_ROOM_DIVISOR;
        if !is_log_crowding && !store.is_short_of_space() {
            return Ok(false);
        }
        let live_bytes = store.state().live_bytes();
        let fits = live_bytes < store.utmost_room()?;
        let can_be_delta = self.base.is_some() || store.loaded_base.lock().is_some();
        Ok((is_log_crowding && (fits || can_be_delta)) || (fits && self.has_shrunk(live_bytes)))
    }

    /// Whether the disk is full, and a new base would be much smaller than what it replaces.
    fn has_shrunk(&self, live_bytes: u64) -> bool {
        let on_disk = self.store.notes().checkpoint_bytes;
        let before = on_disk.min(self.base_live_bytes.unwrap_or(u64::MAX));
        self.store.is_short_of_space() && live_bytes < before - before / SHRUNK_DIVISOR
    }

    /// Lets go of the ballast if a base of this size may fit only without it.
    fn make_room(&mut self, bytes: u64) -> Result<(), StorageError> {
        let (free, ballast) = (
            self.store.disks.data.available_bytes()?,
            self.store.ballast_bytes()?,
        );
        if free.abs_diff(bytes) < ballast {
            self.has_ballast = false;
            self.store.drop_ballast()?;
        }
        Ok(())
    }

    fn begin_fetch(
        &mut self,
        peers: &dyn Peers,
        from: NodeId,
        at_least: LogIndex,
        now: Duration,
    ) -> Result<Job, Failure> {
        // The newest checkpoint is the one that gets installed, so this one must be no older.
        let at_least = at_least.max(self.store.notes().checkpointed);
        let mut call = peers.open(from)?;
        let point = ask(&mut *call, Question::Snapshot(at_least.0))?;
        let point = Point::decode(&point).map_err(io::Error::other)?;
        if self.store.membership().is_foreign(point.membership.lineage) {
            return Err(io::Error::other("the peer has another cluster's data").into());
        }
        tracing::info!(peer = %from, index = %point.position.index, "fetching a snapshot");
        self.make_room(0)?;
        Ok(Job {
            writer: self.store.shelf.create_base(point.position.index)?,
            meta: point.encode(),
            point,
            source: Source::Peer(call),
            started: now,
            needs_history: Revision::MAX,
            written: None,
        })
    }

    fn begin_own(&mut self, started: Duration) -> Result<Job, StorageError> {
        let store = &self.store.clone();
        // Deletions must be split at the same entry as the state, or the next base would miss some.
        let (image, deletions) =
            store.capture_with(|| std::mem::take(&mut *store.deletions.lock()));
        if let Some(loaded) = store.loaded_base.lock().take() {
            self.base = Some(loaded);
        }
        self.base.take_if(|_| self.is_damaged);
        if let Some(base) = &mut self.base {
            base.note_deletions(deletions);
        }
        let needs_history = image.state.revision();
        let (point, index) = (image.point.clone(), image.point.position.index);
        // Without room for a new base, deltas still let the log be trimmed.
        let (free, live_bytes) = (
            store.disks.data.available_bytes()?,
            image.state.live_bytes(),
        );
        let room = free.saturating_sub(store.tuning.reserve_bytes);
        let frees_room = self.has_shrunk(live_bytes) && live_bytes < store.utmost_room()?;
        let usable =
            |base: &&Base| !frees_room && (!base.is_worn_out(live_bytes) || room < live_bytes);
        let (source, meta, writer) = match self.base.as_ref().filter(usable) {
            Some(base) => {
                let (chunks, meta) = base.delta(image);
                (
                    Source::Delta(chunks),
                    meta,
                    store.shelf.create_delta(index)?,
                )
            }
            None => {
                self.make_room(live_bytes)?;
                let source = Source::Base(
                    image.state.revision(),
                    live_bytes,
                    Box::new(image.state.into_chunks()),
                );
                (source, point.encode(), store.shelf.create_base(index)?)
            }
        };
        Ok(Job {
            point,
            meta,
            source,
            writer,
            started,
            needs_history,
            written: None,
        })
    }

    fn finish(&mut self, job: Job, now: Duration) -> Result<Progress, StorageError> {
        let (store, index, took) = (&self.store, job.point.position.index, now - job.started);
        let through = job.needs_history.min(store.history.head());
        match store.history.seal_through(through) {
            // History may need the very room that this frees. After a crash it is then a gap.
            Err(StorageError::Full(_))
                if matches!(job.source, Source::Peer(_)) || self.would_free_room()? => {}
            sealed => sealed?,
        }
        // From here on a new base may be in place, even after an error.
        let old_base = self
            .base
            .take()
            .filter(|_| matches!(job.source, Source::Delta(_)));
        store.loaded_base.lock().take();
        let bytes = job.writer.finish(&job.meta)?;
        self.is_damaged = false;
        self.base = match job.source {
            Source::Base(revision, live_bytes, _) => {
                self.base_live_bytes = Some(live_bytes);
                Some(Base::new(index, revision, bytes, live_bytes))
            }
            Source::Delta(_) => old_base.map(|base| base.with_delta(bytes)),
            Source::Peer(_) => {
                self.base_live_bytes = None;
                None
            }
        };
        let mut notes = store.notes();
        notes.checkpointed = index;
        notes.checkpoint_bytes = self.base.as_ref().map_or(bytes, Base::total_bytes);
        drop(notes);
        self.work = job.point.work;
        self.rest_until = now + took;

        match job.source {
            Source::Delta(_) => store.shelf.keep_delta(index)?,
            Source::Base(..) | Source::Peer(_) => store.shelf.keep_base(index)?,
        }
        Ok(match job.source {
            Source::Peer(_) => Progress::Fetched(job.point),
            Source::Base(..) | Source::Delta(_) => Progress::Written(took),
        })
    }
}
