//! The apply thread.

use std::{
    sync::{atomic::Ordering::Relaxed, mpsc::Receiver},
    time::{Duration, Instant},
};

use tidewater_consensus::{ApplyTime, Committed, Position, Role};
use tidewater_wire::{LogIndex, Revision};
use tokio::sync::oneshot;

use super::{Input, Shared, runway::Runway, waiters::reply};
use crate::{
    Fatal,
    machine::{Applier, Outcome},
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

/// How far apply has come. The consensus thread reads it whenever it is awake anyway, which saves
/// a wake-up in every round.
#[derive(Default)]
pub struct Progress {
    pub applied: LogIndex,
    pub needs_ticks: bool,
    /// Consensus is holding something back until more is applied, and wants to be woken.
    pub awaited: bool,
    /// Since consensus last took it.
    pub time: Option<ApplyTime>,
}

pub fn run(shared: &Shared, applier: Applier, jobs: Receiver<Job>) -> Result<(), Fatal> {
    let mut announcer = Announcer {
        shared,
        outcomes: Vec::new(),
        revisions: Default::default(),
        time: ApplyTime::default(),
        runway: Runway::default(),
    };
    for job in jobs {
        match job {
            Job::Entries(entries) => {
                let (mut announced, mut used) = (Instant::now(), cpu_time());
                while shared.store.history.is_backlogged() && shared.pause(BACKLOG_PAUSE) {}
                while !applier.prefetch(&entries)? {
                    if !shared.pause(REPAIR_PAUSE) {
                        return Ok(());
                    }
                }
                let started = Instant::now();
                let mut entries = entries.into_iter().peekable();
                while let Some(entry) = entries.next() {
                    let time = &mut announcer.time;
                    time.advance += entry.advance;
                    time.expiring += applier.apply(entry, &mut announcer.outcomes, cpu_time)?;
                    let now = Instant::now();
                    if now - announced > ANSWER_INTERVAL || entries.peek().is_none() {
                        let used_before = std::mem::replace(&mut used, cpu_time());
                        time.busy = used - used_before;
                        announcer.announce();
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
                announcer.announce();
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

/// What the calling thread has used.
fn cpu_time() -> Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    used.try_into().expect("it is not negative")
}

struct Announcer<'a> {
    shared: &'a Shared,
    outcomes: Vec<Outcome>,
    /// Of the keys and of the access rules, and whether those are in force, as last announced.
    revisions: (Revision, u64, bool),
    /// Since the last announcement.
    time: ApplyTime,
    runway: Runway,
}

impl Announcer<'_> {
    /// Tells everyone who waits for what has been applied, waking nobody under a lock.
    fn announce(&mut self) {
        let shared = self.shared;
        let applied = shared.store.applied();
        let state = shared.store.state();
        let (revisions, needs_ticks) = (
            (
                state.revision(),
                state.auth().revision(),
                state.auth().enabled(),
            ),
            state.needs_ticks(),
        );
        if shared.health.borrow().role == Role::Leader {
            self.time.runway = self.runway.after(self.time.advance, &state);
        }
        let quota = shared.config.quota_with(state.key_count());
        shared.quota_bytes.store(quota, Relaxed);
        drop(state);

        let mut waiters = shared.waiters.lock();
        let reads = waiters.set_applied(applied);
        let outcomes = self.outcomes.drain(..);
        let writes: Vec<_> = outcomes
            .filter_map(|(seq, result)| Some((waiters.take_applied(seq)?, result)))
            .collect();
        drop(waiters);
        writes
            .into_iter()
            .for_each(|(answer, result)| reply(answer, result));
        reads.into_iter().for_each(|answer| reply(answer, Ok(())));
        if std::mem::replace(&mut self.revisions, revisions) != revisions {
            shared.revision.send_replace(revisions.0);
        }

        let before = {
            let (mut progress, time) = (shared.progress.lock(), std::mem::take(&mut self.time));
            let after = Progress {
                applied,
                needs_ticks,
                awaited: false,
                time: Some(progress.time.unwrap_or_default().then(time)),
            };
            std::mem::replace(&mut *progress, after)
        };
        if before.awaited || before.needs_ticks != needs_ticks {
            shared.send(Input::Wake);
        }
    }
}
