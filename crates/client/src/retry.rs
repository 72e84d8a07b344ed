//! What a failure means, and when and where to try again.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{Code, Status, errors};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error, Result, route::Route};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A server's hint is obeyed up to this long.
const LONGEST_HINT: Duration = Duration::from_secs(60);
/// A node that has no leader is left only after this long, which outlasts an election.
const PATIENCE: Duration = Duration::from_secs(2);
/// A node that asks the client to come back is left if the waits add up to this.
pub(crate) const OVERLOAD_PATIENCE: Duration = Duration::from_secs(1);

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

/// How long the node that sent `status` wants to be left alone.
pub(crate) fn hint_of(status: &Status) -> Option<Duration> {
    status.retry_after.map(|hint| hint.min(LONGEST_HINT))
}

/// One run of failures.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    turned_away_since: Option<Instant>,
    next_attempt: Option<Instant>,
    /// A node's hint, which binds only while the client stays with that node.
    hint: Option<(Arc<Route>, Instant)>,
}

impl Backoff {
    /// Notes a failure on `route`, or in getting one. An error means that it is final.
    pub fn failed(
        &mut self,
        client: &Client,
        route: Option<&Arc<Route>>,
        status: &Status,
    ) -> Result<()> {
        let (router, now) = (&client.router, Instant::now());
        router.note_failure(status);
        self.next_attempt = Some(now + self.next_pause());
        self.hint = route.cloned().zip(hint_of(status).map(|hint| now + hint));
        if let Some((route, until)) = &self.hint {
            router.dialler.defer(route.connection().endpoint(), *until);
        }
        match (Failure::of(status), route) {
            (Failure::LoginExpired, Some(route)) if router.has_credentials() => {
                route.expire_login();
            }
            // The password has been changed under a running client, which may yet be given it.
            (Failure::Final, None) if client.is_patient() && router.has_had_route() => {}
            (Failure::Final | Failure::LoginExpired, _) => {
                return Err(Error::rejected(status.clone()));
            }
            (Failure::TurnedAway, Some(route)) => {
                let refusing_for = now - *self.turned_away_since.get_or_insert(now);
                let should_move = match hint_of(status) {
                    Some(hint) => {
                        refusing_for + hint >= OVERLOAD_PATIENCE
                            && !router.dialler.welcoming().is_empty()
                    }
                    // A refusal without a hint comes from a node that is going away.
                    None => status.is(&errors::REFUSED) || refusing_for >= PATIENCE,
                };
                if should_move {
                    self.turned_away_since = None;
                    route.leave(status);
                }
            }
            (Failure::Broken, Some(route)) if !status.is(&errors::LEADER_CHANGED) => {
                route.leave(status);
            }
            _ => {}
        }
        Ok(())
    }

    fn next_pause(&mut self) -> Duration {
        let ceiling = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        // Clients that failed together must not come back together.
        ceiling
            .min(LONGEST_PAUSE)
            .mul_f64(rand::random_range(0.5..1.0))
    }

    /// Waits until the next attempt is due. Cancelling the wait does not shorten it.
    pub async fn pause(&mut self) {
        if let Some(due) = self.next_attempt {
            sleep_until(due).await;
        }
        if let Some((route, until)) = &self.hint {
            let _ = timeout_at(*until, route.ended()).await;
        }
        self.hint = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_a_ceiling() {
        let mut backoff = Backoff::default();
        assert!(backoff.next_pause() <= FIRST_PAUSE);
        let last = (0..100).map(|_| backoff.next_pause()).last().unwrap();
        assert!((LONGEST_PAUSE / 2..=LONGEST_PAUSE).contains(&last));
    }
}
