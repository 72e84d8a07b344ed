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

use std::{io, sync::Arc, time::Duration};

use tidewater_consensus::{Membership, Position};
use tidewater_storage::{CheckpointWriter, StorageError};
use tidewater_wire::{LogIndex, NodeId};

use super::{
    Call, Peers, Point, Store,
    apply::PUT_WORK,
    calls::{Question, ask},
    image::Chunks,
};

/// After a checkpoint, wait this many times as long as it took. Under a flood of writes to a
/// large state, replay gets longer rather than checkpoints taking a whole core and the disk.
const REST_FACTOR: u32 = 2;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Checkpointer {
    store: Arc<Store>,
    job: Option<Job>,
    /// A snapshot that consensus wants: from whom, and what it must include.
    wanted: Option<(NodeId, LogIndex)>,
    /// The work that the newest checkpoint covers.
    work: u64,
    rest_until: Duration,
}

struct Job {
    point: Point,
    source: Source,
    writer: CheckpointWriter,
    started: Duration,
}

enum Source {
    Own(Chunks),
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
    Fetched(Position, Membership),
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
            rest_until: Duration::ZERO,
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
                tracing::warn!(%error, "a checkpoint or snapshot was abandoned, and will be retried");
                let spent = self
                    .job
                    .take()
                    .map_or(Duration::ZERO, |job| now - job.started);
                self.rest_until = now + RETRY_DELAY.max(spent * REST_FACTOR);
                Ok(Progress::Idle)
            }
        }
    }

    fn try_step(&mut self, peers: &dyn Peers, now: Duration) -> Result<Progress, Failure> {
        if let Some((from, at_least)) = self.wanted.take() {
            self.job = None;
            self.job = Some(self.begin_fetch(peers, from, at_least, now)?);
        }
        let Some(job) = &mut self.job else {
            if now < self.rest_until || !self.is_due() {
                return Ok(Progress::Idle);
            }
            let image = self.store.capture();
            let source = Source::Own(Box::new(image.state.into_chunks()));
            self.job = Some(self.begin(image.point, source, now)?);
            return Ok(Progress::Busy);
        };
        let chunk = match &mut job.source {
            Source::Own(chunks) => chunks.next().unwrap_or_default().into(),
            Source::Peer(call) => ask(&mut **call, Question::NextChunk(()))?,
        };
        if chunk.is_empty() {
            let job = self.job.take().expect("it was just used");
            return Ok(self.finish(job, now)?);
        }
        job.writer.push(&chunk)?;
        Ok(Progress::Busy)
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

    fn begin_fetch(
        &self,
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
        tracing::info!(peer = %from, index = %point.position.index, "fetching a snapshot");
        Ok(self.begin(point, Source::Peer(call), now)?)
    }

    fn begin(&self, point: Point, source: Source, started: Duration) -> Result<Job, StorageError> {
        let writer = self.store.checkpoints.create(point.position.index)?;
        Ok(Job {
            point,
            source,
            writer,
            started,
        })
    }

    fn finish(&mut self, job: Job, now: Duration) -> Result<Progress, StorageError> {
        let Job {
            point,
            source,
            writer,
            started,
        } = job;
        let (store, took) = (&self.store, now - started);
        // Replay starts after the checkpoint, so it cannot make earlier history again.
        store.history.seal_through(store.history.head())?;
        let progress = match source {
            Source::Own(_) => Progress::Written(took),
            Source::Peer(_) => Progress::Fetched(point.position, point.membership.clone()),
        };
        let bytes = writer.finish(&point.encode())?;
        let mut notes = store.notes();
        (notes.checkpointed, notes.checkpoint_bytes) = (point.position.index, bytes);
        drop(notes);
        self.work = point.work;
        self.rest_until = now + took * REST_FACTOR;
        store.checkpoints.remove_before(point.position.index)?;
        Ok(progress)
    }
}
