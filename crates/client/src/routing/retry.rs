//! When and where to try again.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    error::{Error, Result},
    routing::{
        failure::{Failure, OVERLOAD_PATIENCE, hint_of},
        route::{Route, Router},
        vigil::Limits,
    },
    transport::SILENT_STREAM,
};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_AFTER_REJECTION: Duration = Duration::from_secs(8);
/// A node that has no leader is left only after this long, which outlasts an election.
const PATIENCE: Duration = Duration::from_secs(2);
/// It may be cut off from a healthy majority, so it gets only half of a session's time until doubt,
/// or this if that is more.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

/// Who made a failed attempt.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub router: &'a Router,
    /// Whether the attempt is part of a wait that has no time limit.
    pub is_patient: bool,
}

/// One run of failures.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    /// How many of them were streams that brought nothing.
    silences: u32,
    turned_away_since: Option<Instant>,
    next_attempt: Option<Instant>,
    /// A node's hint, which binds only while the client stays with that node.
    hint: Option<(Arc<Route>, Instant)>,
    /// A route whose node has advised the client to move.
    slow_route: Option<Arc<Route>>,
}

impl Backoff {
    /// Notes a failure on `route`, or in getting one. An error means that it is final.
    pub fn failed(
        &mut self,
        caller: Caller<'_>,
        route: Option<&Arc<Route>>,
        status: &Status,
    ) -> Result<()> {
        let (router, now) = (caller.router, Instant::now());
        router.note_failure(status);
        let longest_pause = router.dialler.spacing().unwrap_or(LONGEST_PAUSE);
        self.next_attempt = Some(now + self.next_pause().min(longest_pause));
        // With a hint, "no leader" means that the node is cut off. It says nothing of its load.
        let is_cut_off = status.is(&errors::NO_LEADER) && status.retry_after.is_some();
        let hint = hint_of(status).filter(|_| !is_cut_off);
        self.hint = route.cloned().zip(hint.map(|hint| now + hint));
        // A tenant's limit concerns only this call, and the node welcomes all others.
        if status.is_limited {
            return Ok(());
        }
        if let Some((route, until)) = &self.hint {
            router.dialler.defer(route.connection().endpoint(), *until);
        }
        match (Failure::of(status), route) {
            (Failure::LoginExpired, Some(route)) if router.has_credentials() => {
                route.expire_login();
            }
            // The password has been changed under a running client, which may yet be given it.
            (Failure::Final, None) if caller.is_patient && router.has_had_route() => {}
            (Failure::Final | Failure::LoginExpired, _) => {
                return Err(Error::rejected(status.clone()));
            }
            (Failure::TurnedAway, Some(route)) => {
                let refusing_for = now - *self.turned_away_since.get_or_insert(now);
                let should_move = match hint {
                    Some(hint) => {
                        refusing_for + hint >= OVERLOAD_PATIENCE && router.dialler.has_alternative()
                    }
                    None if status.is(&errors::SUPERSEDED) => true,
                    // A refusal without a hint comes from a node that is going away.
                    None if status.is(&errors::REFUSED) => true,
                    // A dial accepts only a node that serves, so this cannot go round a cluster that is down.
                    None if is_cut_off => true,
                    None => {
                        let time_left = router.dialler.time_left().unwrap_or(PATIENCE);
                        refusing_for >= time_left.clamp(LEAST_PATIENCE, PATIENCE)
                    }
                };
                if should_move {
                    self.turned_away_since = None;
                    route.leave(status);
                }
            }
            (Failure::Broken, _) if status.is(&SILENT_STREAM) => self.silences += 1,
            (Failure::Broken, _) if status.is(&errors::BADLY_LINKED) => {
                self.slow_route = route.cloned();
            }
            (Failure::Broken, Some(route)) if !status.is(&errors::LEADER_CHANGED) => {
                route.leave(status);
            }
            _ => {}
        }
        Ok(())
    }

    /// How long the next attempt's stream may be silent.
    pub fn limits(&self, route: &Route) -> Limits {
        Limits::of(route.connection(), self.silences)
    }

    /// Whether the next attempt may well meet a silent node behind a proxy, as an earlier one did.
    pub fn needs_spare(&self, route: &Route) -> bool {
        self.silences > 0 && route.connection().is_proxied()
    }

    /// Has the next attempt come well within `time_left`, unless the node has asked for more.
    pub fn hurry(&mut self, time_left: Duration) {
        let pause = FIRST_PAUSE.max(time_left.mul_f64(rand::random_range(0.25..0.5)));
        let latest = Instant::now() + pause;
        self.next_attempt = self.next_attempt.map(|due| due.min(latest));
    }

    fn next_pause(&mut self) -> Duration {
        doubling(FIRST_PAUSE, LONGEST_PAUSE, &mut self.failures)
    }

    /// Waits until the next attempt is due. Cancelling the wait does not shorten it.
    pub async fn pause(&mut self) {
        if let Some(route) = &self.slow_route {
            Box::pin(route.heed(&errors::BADLY_LINKED)).await;
        }
        self.slow_route = None;
        if let Some(due) = self.next_attempt {
            sleep_until(due).await;
        }
        if let Some((route, until)) = &self.hint {
            let _ = timeout_at(*until, route.ended()).await;
        }
        self.hint = None;
    }
}

/// Paces a background loop that the cluster rejects. It never gives up, since a limit, a full disk
/// or a missing right may pass.
#[derive(Default)]
pub(crate) struct Rejections(u32);

impl Rejections {
    pub async fn pause(&mut self) {
        sleep(doubling(
            LONGEST_PAUSE,
            LONGEST_PAUSE_AFTER_REJECTION,
            &mut self.0,
        ))
        .await;
    }
}

fn doubling(first: Duration, longest: Duration, failures: &mut u32) -> Duration {
    let ceiling = first.saturating_mul(2u32.saturating_pow(*failures));
    *failures = failures.saturating_add(1);
    // Clients that failed together must not come back together.
    ceiling.min(longest).mul_f64(rand::random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::calls::Client;

    #[tokio::test(start_paused = true)]
    async fn a_pause_ends_within_the_time_that_is_left() {
        let (began, time_left) = (Instant::now(), Duration::from_millis(160));
        let mut backoff = Backoff {
            next_attempt: Some(began + LONGEST_PAUSE),
            ..Backoff::default()
        };
        backoff.hurry(time_left);
        backoff.pause().await;
        assert!(began.elapsed() < time_left);
    }

    /// A client that is connected to its only node.
    async fn connected() -> (Client, Arc<Route>) {
        let node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = crate::Config::new([node.local_addr().unwrap().to_string()]).unwrap();
        // Any answer to a health check shows a node to be alive.
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(node.accept().await.ok()?.0)
                .await
                .ok()?;
            while let Some(Ok((_, mut respond))) = connection.accept().await {
                let mut body = respond.send_response(http::Response::new(()), false).ok()?;
                body.send_trailers(Status::OK.to_trailers()).ok()?;
            }
            Some(())
        });
        let client = Client::new(config).unwrap();
        let route = client.router.route().await.unwrap();
        (client, route)
    }

    #[tokio::test]
    async fn an_election_is_waited_out_but_a_cut_off_node_is_left_at_once() {
        let ((client, route), mut backoff) = (connected().await, Backoff::default());
        let mut status = errors::NO_LEADER;
        backoff
            .failed(client.caller(), Some(&route), &status)
            .unwrap();
        assert!(route.is_usable());
        status.retry_after = Some(Duration::from_secs(1));
        backoff
            .failed(client.caller(), Some(&route), &status)
            .unwrap();
        assert!(!route.is_usable());
    }

    #[tokio::test]
    async fn a_slow_node_is_left_only_if_there_is_another() {
        let ((client, route), mut backoff) = (connected().await, Backoff::default());
        for others in [vec![], vec!["127.0.0.2:2379".parse().unwrap()]] {
            client.router.dialler.learn(1, &others);
            (backoff.failed(client.caller(), Some(&route), &errors::BADLY_LINKED)).unwrap();
            backoff.pause().await;
            assert_eq!(route.is_usable(), others.is_empty());
        }
    }

    #[tokio::test]
    async fn a_node_without_a_leader_gets_only_half_of_a_sessions_time() {
        let (client, route) = connected().await;
        let half = PATIENCE / 4;
        let _counted = client
            .router
            .dialler
            .count_session(Arc::new(move || Some(half)));
        let mut backoff = Backoff {
            turned_away_since: Some(Instant::now() - half),
            ..Backoff::default()
        };
        let outcome = backoff.failed(client.caller(), Some(&route), &errors::NO_LEADER);
        assert!(outcome.is_ok() && !route.is_usable());
    }

    #[test]
    fn pauses_grow_to_a_ceiling() {
        let mut backoff = Backoff::default();
        assert!(backoff.next_pause() <= FIRST_PAUSE);
        let last = (0..100).map(|_| backoff.next_pause()).last().unwrap();
        assert!((LONGEST_PAUSE / 2..=LONGEST_PAUSE).contains(&last));
    }
}
