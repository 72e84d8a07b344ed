//! Noticing that one stream has gone silent on a connection that answers.
//!
//! An HTTP proxy sends each stream to a node of its own, and answers pings itself. So health checks
//! pass while a watch sits on a node that has lost power. Only a question on that very stream shows it.
//!
//! On a direct connection the node is probed as a whole, and a slow answer usually means load, which
//! asking again would add to. So there the limits are long, and serve only for a proxy that does not
//! show itself.

use std::{future::pending, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::transport::Connection;

const PROXIED: Limits = Limits {
    quiet: Duration::from_secs(5),
    patience: Duration::from_secs(1),
};
const DIRECT: Limits = Limits {
    quiet: Duration::from_secs(30),
    patience: Duration::from_secs(30),
};
/// Patience grows by this with each silence in a row, so that a node which is only slow gets through.
const GROWTH: f64 = 1.5;
const MOST_GROWTHS: u32 = 10;
/// What a holder depends on is repeated by the time that this share of its time until doubt has gone.
const HURRY_DIVISOR: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_millis(150);

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// A watch that has been quiet for this long is asked for progress.
    quiet: Duration,
    /// A stream is given up if it owes an answer, and brings not a byte for this long.
    pub patience: Duration,
}

/// When to ask one watch stream for a sign of life, and when to give it up.
pub(crate) struct Vigil {
    limits: Limits,
    asks: bool,
    since: Instant,
    /// While an answer is owed: how much the stream had brought at `since`.
    owed: Option<u64>,
    /// When that answer was asked for.
    asked: Instant,
}

pub(crate) enum Verdict {
    Wait,
    Ask,
    GiveUp,
}

/// Tells apart two streams that are opened side by side for the same request.
#[derive(Clone, Copy)]
pub(crate) enum Twin {
    Main,
    Spare,
}

/// Makes an attempt, and perhaps a spare one beside it, which a proxy sends to another node.
/// The spare counts only if it succeeds first.
pub(crate) async fn hedged<T, E, F: Future<Output = Result<T, E>>>(
    needs_spare: bool,
    attempt: impl Fn(Twin) -> F,
) -> Result<T, E> {
    // The box keeps the rare spare from doubling the size of every caller's future.
    let spare = async { Box::pin(attempt(Twin::Spare)).await };
    tokio::select! {
        biased;
        outcome = attempt(Twin::Main) => outcome,
        Ok(answer) = spare, if needs_spare => Ok(answer),
    }
}

impl Limits {
    pub fn of(connection: &Connection, silences: u32) -> Self {
        let first = if connection.is_proxied() {
            PROXIED
        } else {
            DIRECT
        };
        let growth = GROWTH.powf(silences.min(MOST_GROWTHS).into());
        Self {
            // A fleet's watches were opened together, and must not ask together.
            quiet: first.quiet.mul_f64(rand::random_range(0.75..1.0)),
            patience: first.patience.mul_f64(growth),
        }
    }
}

/// How long to wait before a request that a holder depends on is repeated beside the earlier ones.
pub(crate) fn hurried_patience(
    connection: &Connection,
    silences: u32,
    time_left: Option<Duration>,
) -> Duration {
    let usual = Limits::of(connection, silences).patience;
    time_left.map_or(usual, |left| {
        usual.min(LEAST_PATIENCE.max(left / HURRY_DIVISOR))
    })
}

impl Vigil {
    /// Unless it `asks`, it looks only after the questions of others.
    pub fn new(limits: Limits, asks: bool) -> Self {
        Self {
            limits,
            asks,
            since: Instant::now(),
            owed: None,
            asked: Instant::now(),
        }
    }

    pub fn expect_answer(&mut self, heard: u64) {
        if self.owed.is_none() {
            self.asked = Instant::now();
            (self.since, self.owed) = (Instant::now(), Some(heard));
        }
    }

    /// `None` unless an answer is owed.
    pub fn asked(&self) -> Option<Instant> {
        self.owed.map(|_| self.asked)
    }

    pub fn patience(&self) -> Duration {
        self.limits.patience
    }

    pub fn limit_patience(&mut self, most: Duration) {
        self.limits.patience = self.limits.patience.min(most);
    }

    pub fn answered(&mut self) {
        (self.since, self.owed) = (Instant::now(), None);
    }

    /// Waits until it is time to [`Self::judge`].
    pub async fn due(&self) {
        match self.owed {
            Some(_) => sleep_until(self.since + self.limits.patience).await,
            None if self.asks => sleep_until(self.since + self.limits.quiet).await,
            None => pending().await,
        }
    }

    pub fn judge(&mut self, heard: u64, is_queued: bool) -> Verdict {
        match self.owed {
            None => Verdict::Ask,
            Some(known) if known == heard && !is_queued => Verdict::GiveUp,
            // A long message is on its way, or other answers are.
            Some(_) => {
                (self.since, self.owed) = (Instant::now(), Some(heard));
                Verdict::Wait
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The outcome when the main attempt ends after 2 s, and the spare after 1 s.
    async fn race(needs_spare: bool, outcomes: [Result<u8, u8>; 2]) -> Result<u8, u8> {
        let attempt = |twin: Twin| async move {
            tokio::time::sleep(Duration::from_secs(2 - twin as u64)).await;
            outcomes[twin as usize]
        };
        hedged(needs_spare, attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_spare_counts_only_if_it_is_needed_and_succeeds() {
        assert_eq!(race(true, [Err(0), Ok(1)]).await, Ok(1));
        assert_eq!(race(true, [Ok(0), Err(1)]).await, Ok(0));
        assert_eq!(race(false, [Err(0), Ok(1)]).await, Err(0));
    }
}
