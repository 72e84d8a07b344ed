//! What a failure means, and when and where to try again.

use std::time::Duration;

use tidewater_wire::{Code, Status, errors};
use tokio::time::{Instant, sleep_until};

use crate::{
    Error, Result,
    route::{Route, Router},
};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A server's hint is obeyed up to this long.
const LONGEST_HINT: Duration = Duration::from_secs(60);
/// A node that turns calls away is left only after this long, which outlasts an election.
const PATIENCE: Duration = Duration::from_secs(2);

/// What a failed attempt says about the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Not applied, and would not be next time.
    Final,
    /// Not applied, because the token needs renewing.
    LoginExpired,
    /// Not applied, for now.
    TurnedAway,
    /// Perhaps applied.
    Broken,
}

impl Failure {
    pub fn of(status: &Status) -> Self {
        let is_any = |known: &[Status]| known.iter().any(|known| status.is(known));
        if is_any(&[
            errors::REFUSED,
            errors::NO_LEADER,
            errors::TOO_MANY_REQUESTS,
            errors::NOT_SUPPORTED_FOR_LEARNER,
        ]) {
            return Self::TurnedAway;
        }
        if is_any(&[
            errors::INVALID_AUTH_TOKEN,
            errors::AUTH_OLD_REVISION,
            errors::USER_EMPTY,
        ]) {
            return Self::LoginExpired;
        }
        match status.code {
            Code::Unavailable
            | Code::Internal
            | Code::Cancelled
            | Code::DeadlineExceeded
            | Code::Aborted
            | Code::DataLoss => Self::Broken,
            // These are answers, though etcd gives them no code of their own.
            Code::Unknown
                if !is_any(&[
                    errors::ELECTION_NO_LEADER,
                    errors::ELECTION_NOT_LEADER,
                    errors::ELECTION_MISSING_LEADER_KEY,
                    errors::SESSION_EXPIRED,
                ]) =>
            {
                Self::Broken
            }
            _ => Self::Final,
        }
    }
}

/// One run of failures.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    failures: u32,
    turned_away_since: Option<Instant>,
    next_attempt: Option<Instant>,
}

impl Backoff {
    /// Notes a failure on `route`, or in getting one. An error means that it is final.
    pub fn failed(
        &mut self,
        router: &Router,
        route: Option<&Route>,
        status: &Status,
    ) -> Result<()> {
        let now = Instant::now();
        self.next_attempt = Some(now + self.next_pause(status.retry_after));
        match (Failure::of(status), route) {
            (Failure::LoginExpired, Some(route)) if router.has_credentials() => {
                route.expire_login();
            }
            (Failure::Final | Failure::LoginExpired, _) => {
                return Err(Error::rejected(status.clone()));
            }
            (Failure::TurnedAway, Some(route)) => {
                // A refusal without a hint comes from a node that is going away.
                let going_away = status.is(&errors::REFUSED) && status.retry_after.is_none();
                if going_away || now - *self.turned_away_since.get_or_insert(now) >= PATIENCE {
                    self.turned_away_since = None;
                    route.leave();
                }
            }
            (Failure::Broken, Some(route)) if !status.is(&errors::LEADER_CHANGED) => route.leave(),
            _ => {}
        }
        Ok(())
    }

    fn next_pause(&mut self, hint: Option<Duration>) -> Duration {
        let ceiling = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        // Clients that failed together must not come back together.
        let jittered = ceiling
            .min(LONGEST_PAUSE)
            .mul_f64(rand::random_range(0.5..1.0));
        jittered.max(hint.unwrap_or_default().min(LONGEST_HINT))
    }

    /// Waits until the next attempt is due. Cancelling the wait does not shorten it.
    pub async fn pause(&self) {
        if let Some(due) = self.next_attempt {
            sleep_until(due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_a_ceiling_and_never_undercut_a_hint() {
        let mut backoff = Backoff::default();
        assert!(backoff.next_pause(None) <= FIRST_PAUSE);
        let hint = Duration::from_secs(3);
        assert_eq!(backoff.next_pause(Some(hint)), hint);
        let last = (0..100).map(|_| backoff.next_pause(None)).last().unwrap();
        assert!((LONGEST_PAUSE / 2..=LONGEST_PAUSE).contains(&last));
    }
}
