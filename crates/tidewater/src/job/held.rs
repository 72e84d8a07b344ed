//! A job that may run only while a lock, a leadership or a partition is held.

use std::{
    ffi::{OsStr, OsString},
    os::unix::ffi::OsStrExt,
    sync::LazyLock,
    thread::available_parallelism,
    time::Duration,
};

use anyhow::Context;
use tidewater_client::{Fence, Grant};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{Deadline, Job, KILL_MARGIN, LONGEST_GRACE, Outcome, Strangers, descendants};
use crate::interrupt::Interrupt;

/// A job must outlast an outage of 0.45 TTL, and doubt begins at 0.8. If the outage begins as a renewal
/// is due, this leaves 0.15 TTL for finding a node, renewing and reading the key.
pub const RENEWALS_PER_TTL: u32 = 5;
/// How often the supervisor is told of renewals.
const POLL: Duration = Duration::from_millis(50);
/// The time that one core is allowed for stopping a job and its supervisor.
const STOPPING_COST: Duration = Duration::from_millis(3);

pub struct HeldJob<'a> {
    job: Job,
    grant: &'a Grant,
    head_start: Duration,
}

/// How much sooner a job must be stopped than the first of `others`, since one lease may end them all.
pub fn head_start(others: u32) -> Duration {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| available_parallelism().map_or(1, usize::from));
    STOPPING_COST * others / *CORES as u32
}

/// The most that a job can spare, and still outlast an outage of 0.45 TTL: what twice the renewals gain,
/// and the part of the time in doubt for which it would otherwise run on.
pub fn longest_head_start(ttl: Duration) -> Duration {
    ttl / (2 * RENEWALS_PER_TTL) + (ttl / 5).saturating_sub(LONGEST_GRACE + KILL_MARGIN)
}

impl<'a> HeldJob<'a> {
    /// Starts `command` with the grant's token and fence among its variables. `None` if the grant is gone.
    pub async fn start(
        command: &[OsString],
        mut variables: Vec<(&str, OsString)>,
        grant: &'a Grant,
        strangers: Strangers,
        head_start: Duration,
    ) -> anyhow::Result<Option<Self>> {
        let Fence { key, token } = grant.fence();
        let mut fence = OsString::from(format!("{token}:"));
        fence.push(OsStr::from_bytes(key));
        variables.push(("TIDEWATER_TOKEN", token.to_string().into()));
        variables.push(("TIDEWATER_FENCE", fence));
        let Some(deadline) = deadline_of(grant, head_start) else {
            return Ok(None);
        };
        let job = Job::start(command, variables, deadline, strangers).await;
        let job = job.context("cannot start the command's supervisor")?;
        Ok(Some(Self {
            job,
            grant,
            head_start,
        }))
    }

    /// Passes renewals on until the job ends, and stops it if the grant ends first. The job's deadline
    /// moves only while this is awaited. Cancelling the wait loses nothing.
    pub async fn outcome(&mut self) -> anyhow::Result<Outcome> {
        let mut renewals = interval(POLL);
        // Among many jobs, those that made up for missed ticks would crowd out the rest.
        renewals.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                // If both happened while we were paused, the lock may have ended under the job.
                biased;
                () = self.grant.ended() => {
                    self.stop().await;
                    return Ok(Outcome::Stopped);
                }
                outcome = self.job.outcome() => {
                    return outcome.context("the command's supervisor was killed, and so was the command");
                }
                _ = renewals.tick() => {
                    if let Some(next) = deadline_of(self.grant, self.head_start).filter(|next| next.extends(self.job.deadline)) {
                        self.job.set_deadline(next).await;
                    }
                }
            }
        }
    }

    pub async fn forward(&mut self, interrupt: Interrupt) {
        self.job.forward(interrupt).await;
    }

    /// As [`Job::stop`].
    pub async fn stop(&mut self) {
        self.job.stop().await;
    }

    /// As [`Job::finish`].
    pub async fn finish(self) {
        self.job.finish().await;
    }

    /// As [`Self::finish`], for one of several jobs of this process. Only its supervisor can tell its
    /// processes from theirs. So if that cannot report them gone, all jobs are killed, and this fails.
    pub async fn finish_among_others(mut self) -> anyhow::Result<()> {
        if !self.job.kill_and_await_report().await {
            self.finish().await;
            anyhow::bail!("a command's supervisor is dead or stuck, so the commands were killed");
        }
        let _ = timeout(LONGEST_GRACE, self.job.outcome()).await;
        descendants::reap(|_, _| {});
        Ok(())
    }
}

fn deadline_of(grant: &Grant, head_start: Duration) -> Option<Deadline> {
    Some(Deadline::new(
        grant.valid_until()? - head_start,
        grant.session().warning(),
    ))
}
