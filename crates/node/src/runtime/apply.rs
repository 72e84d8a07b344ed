//! The apply thread.

use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

use tidewater_consensus::{Committed, Position, Role};
use tidewater_wire::Revision;
use tokio::sync::oneshot;

use super::shared::{Answer, Input, Shared, reply};
use crate::{
    Applied, Fatal,
    machine::{Answers, Applier, ApplyNotifier},
};

const REPAIR_PAUSE: Duration = Duration::from_millis(20);
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);
/// In a long group of entries, those who wait for the first are answered after this long.
const ANSWER_INTERVAL: Duration = Duration::from_millis(2);

pub enum Job {
    Entries(Vec<Committed>),
    /// The sender is dropped when it is done.
    Install(Position, oneshot::Sender<()>),
}

pub fn run(shared: &Shared, applier: Applier, jobs: Receiver<Job>) -> Result<(), Fatal> {
    let ended = apply_until_stopped(shared, applier, jobs);
    // On this thread, since a stop waits for it.
    if let Err(error) = shared.store.history.seal_before_stop() {
        tracing::error!(%error, "stopping with history that is neither written nor can be replayed");
    }
    ended
}

fn apply_until_stopped(
    shared: &Shared,
    applier: Applier,
    jobs: Receiver<Job>,
) -> Result<(), Fatal> {
    let mut publisher = Publisher {
        shared,
        notifier: ApplyNotifier::new(shared.store.clone(), shared.apply_wait.clone()),
        revisions: Default::default(),
    };
    let history = &shared.store.history;
    for job in jobs {
        match job {
            Job::Entries(entries) => {
                let (mut announced, mut used) = (Instant::now(), cpu_time());
                while !applier.prefetch(&entries)? {
                    if !shared.pause(REPAIR_PAUSE) {
                        return Ok(());
                    }
                }
                let started = Instant::now();
                let mut entries = entries.into_iter().peekable();
                while let Some(entry) = entries.next() {
                    while history.is_backlogged() {
                        if !shared.pause(BACKLOG_PAUSE) {
                            return Ok(());
                        }
                    }
                    let wait = || await_history_within_entry(shared);
                    publisher.notifier.apply(&applier, entry, cpu_time, wait)?;
                    let now = Instant::now();
                    let is_last = entries.peek().is_none() || history.is_backlogged();
                    if now - announced > ANSWER_INTERVAL || is_last {
                        let used_before = std::mem::replace(&mut used, cpu_time());
                        publisher.publish(used - used_before);
                        announced = now;
                    }
                }
                shared
                    .metrics
                    .apply
                    .observe(started.elapsed().as_secs_f64());
            }
            Job::Install(position, _done) => {
                applier.install(position)?;
                publisher.publish(Duration::ZERO);
                shared.metrics.snapshots_installed.inc();
                tracing::info!(index = %position.index, "installed a snapshot");
            }
        }
        if shared.is_stopping() {
            break;
        }
    }
    Ok(())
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

/// What the calling thread has used.
fn cpu_time() -> Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    used.try_into().expect("it is not negative")
}

struct Publisher<'a> {
    shared: &'a Shared,
    notifier: ApplyNotifier<Answer<Applied>, Answer<()>>,
    /// Of the keys and of the access rules, and whether those are in force, as last published.
    revisions: (Revision, u64, bool),
}

impl Publisher<'_> {
    /// Tells everyone who waits for what has been applied, waking nobody under a lock.
    fn publish(&mut self, busy: Duration) {
        let shared = self.shared;
        let state = shared.store.state();
        let (auth, keys) = (state.auth(), state.key_count());
        let revisions = (state.revision(), auth.revision(), auth.enabled());
        drop(state);
        shared.admission.handle_applied(keys);

        let Answers { writes, reads } = self.notifier.take_answers();
        writes
            .into_iter()
            .for_each(|(answer, result)| reply(answer, result));
        reads.into_iter().for_each(|answer| reply(answer, Ok(())));
        if std::mem::replace(&mut self.revisions, revisions) != revisions {
            shared.revision.send_replace(revisions.0);
        }
        let leads = shared.health.borrow().role == Role::Leader;
        if self.notifier.report(busy, leads) {
            shared.send(Input::Wake);
        }
    }
}
