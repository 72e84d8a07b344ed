//! When and where to try again.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    error::{Error, Result},
    routing::{
        failure::{Failure, OVERLOAD_PATIENCE, hint_of, is_going_away},
        link::{Advice, LinkId},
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
    /// With the link on which it was.
    turned_away_since: Option<(LinkId, Instant)>,
    next_attempt: Option<Instant>,
    /// Where the last attempt failed. The pause, and any hint, bind only while the client stays there.
    route: Option<Arc<Route>>,
    /// A refusal whose hint is a reason to look elsewhere.
    long_refusal: Option<Status>,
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
        // With a hint, "no leader" means that the node is cut off. It says nothing of its load.
        let is_cut_off = status.is(&errors::NO_LEADER) && status.retry_after.is_some();
        let hint = hint_of(status).filter(|_| !is_cut_off && route.is_some());
        self.next_attempt = Some(now + self.next_pause().max(hint.unwrap_or_default()));
        (self.route, self.long_refusal) = (route.cloned(), None);
        // A tenant's limit concerns only this call, and the node welcomes all others.
        if status.is_limited {
            self.route = None;
            return Ok(());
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
                self.turned_away_since
                    .take_if(|(link, _)| *link != route.id());
                let refusing_for = now - self.turned_away_since.get_or_insert((route.id(), now)).1;
                let patience = router.dialler.patience().hurried(PATIENCE);
                match hint {
                    Some(hint) if refusing_for + hint >= OVERLOAD_PATIENCE => {
                        route.advise(Advice::GoElsewhere, status);
                        self.long_refusal = Some(status.clone());
                    }
                    Some(_) => {}
                    None if is_going_away(status) => route.leave(status),
                    // A dial accepts only a node that serves, so this cannot go round a cluster that is down.
                    None if is_cut_off || refusing_for >= patience => {
                        route.advise(Advice::Reconnect, status);
                    }
                    None => {}
                }
            }
            (Failure::Broken, _) if status.is(&SILENT_STREAM) => self.silences += 1,
            (Failure::Broken, Some(route)) if status.is(&errors::BADLY_LINKED) => {
                route.advise(Advice::GoElsewhere, status);
            }
            (Failure::Broken, Some(route)) if !status.is(&errors::LEADER_CHANGED) => {
                route.advise(Advice::Reconnect, status);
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

    fn next_pause(&mut self) -> Duration {
        doubling(FIRST_PAUSE, LONGEST_PAUSE, &mut self.failures)
    }

    /// Waits until the next attempt is due. Cancelling the wait does not shorten it.
    pub async fn pause(&mut self) {
        let Some(due) = self.next_attempt else {
            return;
        };
        match &self.route {
            Some(route) => {
                let look_for_room = async {
                    loop {
                        let refusal = self.long_refusal.as_ref()?;
                        route.wait_long().await;
                        route.advise(Advice::GoElsewhere, refusal);
                    }
                };
                tokio::select! {
                    _ = timeout_at(due, route.ended()) => {}
                    Some(()) = Box::pin(look_for_room) => {}
                }
            }
            None => sleep_until(due).await,
        }
        (self.next_attempt, self.route) = (None, None);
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

    /// Any answer shows a node to be alive.
    async fn answer_everything(socket: tokio::net::TcpStream) -> Option<()> {
        let mut connection = h2::server::handshake(socket).await.ok()?;
        loop {
            let (_, mut respond) = connection.accept().await?.ok()?;
            let mut body = respond.send_response(http::Response::new(()), false).ok()?;
            body.send_trailers(Status::OK.to_trailers()).ok()?;
        }
    }

    #[tokio::test]
    async fn a_late_session_does_not_wait_out_an_election() {
        let node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = crate::Config::new([node.local_addr().unwrap().to_string()]).unwrap();
        tokio::spawn(async move {
            while let Ok((socket, _)) = node.accept().await {
                tokio::spawn(answer_everything(socket));
            }
        });
        let client = crate::Client::new(config).unwrap();
        let route = client.router.route().await.unwrap();
        let _late = client.router.dialler.hurry(Duration::from_secs(8));
        let mut backoff = Backoff {
            turned_away_since: Some((route.id(), Instant::now() - PATIENCE / 4)),
            ..Backoff::default()
        };
        (backoff.failed(client.caller(), Some(&route), &errors::NO_LEADER)).unwrap();
        let left = tokio::time::timeout(Duration::from_secs(60), route.ended()).await;
        assert_eq!(left, Ok(errors::NO_LEADER));
    }

    #[test]
    fn pauses_grow_to_a_ceiling() {
        let mut backoff = Backoff::default();
        assert!(backoff.next_pause() <= FIRST_PAUSE);
        let last = (0..100).map(|_| backoff.next_pause()).last().unwrap();
        assert!((LONGEST_PAUSE / 2..=LONGEST_PAUSE).contains(&last));
    }
}
