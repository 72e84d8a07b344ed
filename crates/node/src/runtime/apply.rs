//! Applying committed entries: small groups on the consensus thread that delivered them, which saves
//! a wake-up, and all others on the apply thread.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_consensus::{Committed, Content, Position, Role};
use tidewater_state::{BatchSizes, ParallelWriter};
use tidewater_wire::Revision;
use tokio::sync::oneshot;

use super::shared::{Answer, Input, Shared, reply};
use crate::{
    Applied, Fatal,
    apply_pool::{ApplyPool, busy_time},
    machine::{Answers, Applier, ApplyNotifier},
};

const REPAIR_PAUSE: Duration = Duration::from_millis(20);
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);
/// In a long group of entries, those who wait for the first are answered after this long.
const ANSWER_INTERVAL: Duration = Duration::from_millis(2);
/// A group of entries with more payload than this goes to the apply thread.
const SMALL_JOB_BYTES: usize = 16 << 10;
/// After a job that took this long, as in a mass expiry, the apply thread gets all jobs for a while.
const SLOW_JOB: Duration = Duration::from_millis(1);
const SLOW_JOB_MEMORY: Duration = Duration::from_millis(60);

pub enum Job {
    Entries(Vec<Committed>),
    /// The sender is dropped when it is done.
    Install(Position, oneshot::Sender<()>),
}

impl Job {
    fn is_small(&self) -> bool {
        let Self::Entries(entries) = self else {
            return false;
        };
        let batches = entries.iter().flat_map(|entry| &entry.batches);
        let bytes = batches.map(|batch| match &batch.content {
            Content::Payload(payload) => payload.len(),
            _ => 0,
        });
        bytes.sum::<usize>() <= SMALL_JOB_BYTES
    }
}

/// The jobs that wait to be applied. One thread at a time does them, in order.
#[derive(Default)]
pub struct ApplyQueue {
    waiting: Mutex<Waiting>,
    /// Wakes the apply thread.
    changed: Condvar,
}

#[derive(Default)]
struct Waiting {
    jobs: VecDeque<Job>,
    /// `None` until the checkpoint has loaded, and while a thread is applying.
    writer: Option<Box<StateWriter>>,
    /// Whether the apply thread has been asked to empty the queue, and has yet to.
    is_left_to_thread: bool,
    /// When a slow job last ended.
    slow_at: Option<Instant>,
    /// The node is stopping, or a job has failed. Nothing more is applied.
    is_closed: bool,
}

impl Waiting {
    fn can_be_claimed(&self) -> bool {
        !self.jobs.is_empty() && self.writer.is_some() && !self.is_left_to_thread
    }

    fn close(&mut self) {
        self.is_closed = true;
        self.jobs.clear();
    }

    /// Does the first job, without holding the lock meanwhile.
    fn do_next(waiting: &mut MutexGuard<Self>, shared: &Shared) -> Result<(), Fatal> {
        let job = waiting.jobs.pop_front().expect("a job waits");
        let mut writer = waiting.writer.take().expect("no thread is applying");
        let started = Instant::now();
        let done = MutexGuard::unlocked(waiting, || writer.perform(shared, job));
        waiting.writer = Some(writer);
        if started.elapsed() > SLOW_JOB {
            waiting.slow_at = Some(Instant::now());
        }
        // A stop may have cut the job short.
        if done.is_err() || shared.is_stopping() {
            waiting.close();
        }
        done
    }
}

impl ApplyQueue {
    /// Wakes no thread, so the caller must call [`apply_here_if_small`](Self::apply_here_if_small).
    pub fn push(&self, job: Job) {
        let mut waiting = self.waiting.lock();
        if !waiting.is_closed {
            waiting.jobs.push_back(job);
        }
    }

    /// Whether jobs wait that no thread is seeing to.
    pub fn can_be_claimed(&self) -> bool {
        self.waiting.lock().can_be_claimed()
    }

    /// Does the next job if it is likely to be quick, and leaves the rest to the apply thread.
    pub fn apply_here_if_small(&self, shared: &Shared) -> Result<(), Fatal> {
        let (mut waiting, mut done) = (self.waiting.lock(), Ok(()));
        if waiting.can_be_claimed()
            && waiting.jobs[0].is_small()
            && (waiting.slow_at).is_none_or(|at| at.elapsed() > SLOW_JOB_MEMORY)
        {
            done = Waiting::do_next(&mut waiting, shared);
        }
        if waiting.can_be_claimed() || waiting.is_closed {
            waiting.is_left_to_thread = true;
            drop(waiting);
            self.changed.notify_one();
        }
        done
    }

    /// Drops the waiting jobs, and ends the apply thread once the job in hand is done.
    pub fn close(&self) {
        self.waiting.lock().close();
        self.changed.notify_one();
    }
}

/// The apply thread.
pub fn run(shared: &Shared, applier: Applier, queue: &ApplyQueue) -> Result<(), Fatal> {
    let ended = apply_until_stopped(shared, applier, queue);
    // On this thread, since a stop waits for it.
    if let Err(error) = shared.store.history.seal_before_stop() {
        tracing::error!(%error, "stopping with history that is neither written nor can be replayed");
    }
    ended
}

fn apply_until_stopped(shared: &Shared, applier: Applier, queue: &ApplyQueue) -> Result<(), Fatal> {
    shared.peers.credentials.bar.follow(&shared.store.state());
    let pool = ApplyPool::around_this_thread(ApplyPool::usual_threads());
    let writer = Box::new(StateWriter {
        applier: applier.with_workers(ParallelWriter::new(pool, BatchSizes::default())),
        notifier: ApplyNotifier::new(shared.store.clone(), shared.apply_wait.clone()),
        revision: Revision(0),
        rules: None,
    });
    let mut waiting = queue.waiting.lock();
    waiting.writer = Some(writer);
    loop {
        match waiting.writer {
            Some(_) if waiting.is_closed => return Ok(()),
            Some(_) if !waiting.jobs.is_empty() => Waiting::do_next(&mut waiting, shared)?,
            _ => {
                waiting.is_left_to_thread = false;
                queue.changed.wait(&mut waiting);
            }
        }
    }
}

/// What a thread needs in order to apply. There is one, so holding it makes a thread the state's writer.
struct StateWriter {
    applier: Applier,
    notifier: ApplyNotifier<Answer<Applied>, Answer<()>>,
    /// As last published.
    revision: Revision,
    /// The revision of the access rules, and whether they are in force, as last published.
    rules: Option<(u64, bool)>,
}

impl StateWriter {
    fn perform(&mut self, shared: &Shared, job: Job) -> Result<(), Fatal> {
        match job {
            Job::Entries(entries) => {
                let (mut announced, mut used) = (Instant::now(), busy_time());
                while !self.applier.prefetch(&entries)? {
                    if !shared.pause(REPAIR_PAUSE) {
                        return Ok(());
                    }
                }
                let started = Instant::now();
                let mut entries = entries.into_iter().peekable();
                while let Some(entry) = entries.next() {
                    while must_wait(shared) {
                        if !shared.pause(BACKLOG_PAUSE) {
                            return Ok(());
                        }
                    }
                    let wait = || await_history_within_entry(shared);
                    self.notifier.apply(&self.applier, entry, busy_time, wait)?;
                    let now = Instant::now();
                    let is_last = entries.peek().is_none() || must_wait(shared);
                    if now - announced > ANSWER_INTERVAL || is_last {
                        let used_before = std::mem::replace(&mut used, busy_time());
                        self.publish(shared, used - used_before);
                        announced = now;
                    }
                }
                shared
                    .metrics
                    .apply
                    .observe(started.elapsed().as_secs_f64());
            }
            Job::Install(position, _done) => {
                self.applier.install(position)?;
                self.publish(shared, Duration::ZERO);
                shared.metrics.snapshots_installed.inc();
                tracing::info!(index = %position.index, "installed a snapshot");
            }
        }
        Ok(())
    }

    /// Tells everyone who waits for what has been applied, waking nobody under a lock.
    fn publish(&mut self, shared: &Shared, busy: Duration) {
        let state = shared.store.state();
        let (auth, keys, live_bytes) = (state.auth(), state.key_count(), state.live_bytes());
        let (revision, rules) = (state.revision(), (auth.revision(), auth.enabled()));
        shared.peers.credentials.bar.follow(&state);
        drop(state);
        shared.admission.handle_applied(keys, live_bytes);

        let Answers { writes, reads } = self.notifier.take_answers();
        writes
            .into_iter()
            .for_each(|(answer, result)| reply(answer, result));
        reads.into_iter().for_each(|answer| reply(answer, Ok(())));
        let before = std::mem::replace(&mut self.revision, revision);
        if self.rules.replace(rules) != Some(rules) {
            shared.change_listeners.wake_all();
        } else if before != revision {
            (shared.change_listeners).announce(&shared.store.history, before);
        }
        let leads = shared.health.borrow().role == Role::Leader;
        if self.notifier.report(busy, leads) {
            shared.send(Input::Wake);
        }
    }
}

/// Whether memory has no room for the next entry until the disk has caught up.
fn must_wait(shared: &Shared) -> bool {
    shared.store.history.is_backlogged() || shared.store.awaits_checkpoint_for_memory()
}

/// An entry cannot be left half done. At a stop history's thread has gone, so this one does its work.
fn await_history_within_entry(shared: &Shared) {
    let history = &shared.store.history;
    while history.is_backlogged() {
        if !shared.pause(BACKLOG_PAUSE) && history.maintain(shared.now()).is_err() {
            history.shed();
        }
    }
}
