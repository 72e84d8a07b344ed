//! The three places where a shard's connections wait their turn, and the pace of each.
//!
//! Waiting is the gentlest answer to a storm, but only while it is free. A client that asks twice
//! a second whether the node is alive moves more packets in line than it will once it is up, so
//! thousands of them fill a link by themselves, and the line never moves. On a full link, such a
//! client is given a time to come back, and its connection is closed. Clients that wait in
//! silence keep their places, which suits those that ignore hints. A node that is behind the log
//! does the same, since its line hardly moves and the client will come back to another node.
//!
//! A client that brings a session from a failed node renews at once. Resuming its watches takes
//! several times the packets, and a whole node's clients doing that together would make the link
//! drop so many that others took it for dead and moved too. So the rest of its calls wait for a
//! turn, ahead of new clients.

use std::{
    cell::Cell,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_wire::{Status, errors};
use tokio::{
    sync::{Notify, OnceCell},
    task::spawn_local,
};

use super::{connection::Connection, shard::Shard, turnstile::Turnstile};
use crate::counted::Counted;

/// Less than clients allow for connecting.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(1);

/// Renewals that are this much slower than usual hold new clients back.
const CONGESTED: Duration = Duration::from_millis(50);
const LONGEST_CONGESTION_WAIT: Duration = Duration::from_millis(500);

/// Standing in line for this long costs about as many packets as leaving and coming back.
const SHORT_WAIT: Duration = Duration::from_secs(1);
/// Appointments are no further apart, since the pause at a storm's height does not last.
const LONGEST_SPACING: Duration = Duration::from_millis(8);
/// About what a starting client costs a shard. If every node lags, those that were sent away come
/// back as fast as they could have been let in once it ends.
const TIME_TO_START: Duration = Duration::from_millis(2);
const FURTHEST_APPOINTMENT: Duration = Duration::from_secs(20);

/// With this many ended connections waiting, a few are cleared away between rests.
const MASS_EXIT: usize = 64;
const EXIT_REST: Duration = Duration::from_millis(1);
/// A longer line moves faster, so that no rate of hang-ups makes it grow for ever.
const ONE_MORE_EXIT_FOR: usize = 512;

pub(super) struct Gates {
    /// TLS clients wait here, since a handshake can take as long as a hundred renewals.
    pub handshakes: Turnstile,
    /// New clients wait here, so that finishing instances beats starting them. It stands after the
    /// handshake, where their health checks are answered: they would take a silent node for dead.
    pub entrance: Turnstile,
    /// Ended connections wait here, since clearing away thousands at once would hold up the clients
    /// that replace them.
    pub exit: Turnstile,
    appointments: Appointments,
}

impl Default for Gates {
    fn default() -> Self {
        Self {
            handshakes: Turnstile::newest_first_after(HANDSHAKE_PATIENCE),
            entrance: Turnstile::default(),
            exit: Turnstile::default(),
            appointments: Appointments::default(),
        }
    }
}

pub(super) fn start(shard: &Rc<Shard>) {
    let [greeting, entering, leaving] = [(); 3].map(|()| Rc::clone(shard));
    spawn_local(async move { greeting.gates.handshakes.turn(async || {}).await });
    spawn_local(async move {
        let before_each = async || wait_out_congestion(&entering).await;
        entering.gates.entrance.turn(before_each).await
    });
    spawn_local(async move { clear_away_ended(&leaving).await });
}

/// New clients are spaced out while the link has a queue.
///
/// While renewals are slow, only one starts for each round trip to a majority. If the disk
/// is what is slow, that costs them little. If it is the network, more clients than it can
/// carry would cost those already up their sessions.
async fn wait_out_congestion(shard: &Shard) {
    if let Some(pause) = shard.congestion.admission_pause() {
        tokio::time::sleep(pause).await;
    }
    if shard.rounds.congestion() > CONGESTED {
        let _ = tokio::time::timeout(LONGEST_CONGESTION_WAIT, shard.confirm()).await;
    }
}

/// Spreads a fleet's dead connections over about a second. Ending one can mean a write, such as
/// a candidate's withdrawal, and those would all queue ahead of the new fleet's.
async fn clear_away_ended(shard: &Shard) {
    let (exit, since_rest) = (&shard.gates.exit, Cell::new(0));
    let rest = async || {
        let waiting = exit.waiting();
        since_rest.update(|count| count + 1);
        if waiting >= MASS_EXIT
            && since_rest.get() > 2 + waiting / ONE_MORE_EXIT_FOR
            && !shard.server.seats.are_crowded()
        {
            since_rest.set(0);
            tokio::time::sleep(EXIT_REST).await;
        }
    };
    exit.turn(rest).await;
}

impl Connection {
    /// Waits until the connection is through the entrance, or has been sent away.
    pub async fn enter(&self) -> Result<(), Status> {
        let outcome = self.passage.pass(&self.shard.gates.entrance).await;
        outcome.map_err(|come_back_in| {
            self.wind_down();
            errors::refused(come_back_in)
        })
    }

    pub fn note_health_check(&self) {
        let (shard, gates) = (&self.shard, &self.shard.gates);
        if self.passage.is_new_and_in_line()
            && let Some(spacing) = spacing_of_appointments(
                gates.entrance.waiting(),
                shard.congestion.admission_pause(),
                shard.node().apply_lag(),
            )
        {
            let appointment = gates.appointments.book(Instant::now(), spacing);
            self.passage.rule(Ruling::ComeBackIn(appointment));
        }
    }
}

/// How far apart the appointments should be, if the line is one that clients had better leave. One
/// that is long only because the shard is busy moves as fast as any other node's would.
fn spacing_of_appointments(
    waiting: usize,
    pause_for_link: Option<Duration>,
    apply_lag: Duration,
) -> Option<Duration> {
    let is_long = |pause: Duration| pause * waiting as u32 > SHORT_WAIT;
    let lags = apply_lag >= LONGEST_CONGESTION_WAIT && is_long(LONGEST_CONGESTION_WAIT);
    let for_link = pause_for_link.filter(|&pause| is_long(pause));
    for_link.or(lags.then_some(TIME_TO_START))
}

/// Hands out times to come back, at about the pace at which clients are let in.
#[derive(Default)]
struct Appointments {
    last: Cell<Option<Instant>>,
}

impl Appointments {
    fn book(&self, now: Instant, pause: Duration) -> Duration {
        let last = self.last.get().map_or(Duration::ZERO, |last| last - now);
        let wait = last.max(SHORT_WAIT) + pause.min(LONGEST_SPACING);
        if wait > FURTHEST_APPOINTMENT {
            return rand::random_range(FURTHEST_APPOINTMENT / 2..FURTHEST_APPOINTMENT);
        }
        self.last.set(Some(now + wait));
        wait
    }
}

/// Let in, or told how long to stay away.
type Outcome = Result<(), Duration>;

#[derive(Clone, Copy)]
enum Ruling {
    GoFirst,
    ComeBackIn(Duration),
}

/// One connection's way through the entrance, which all its calls share.
#[derive(Default)]
pub(crate) struct Passage {
    outcome: OnceCell<Outcome>,
    /// A connection whose calls were cancelled must not be left with a ruling for its next one.
    waiting_calls: Cell<usize>,
    ruling: Cell<Option<Ruling>>,
    ruled: Notify,
}

impl Passage {
    pub fn is_passed(&self) -> bool {
        self.outcome.get() == Some(&Ok(()))
    }

    /// Also moves up calls that are already in line. A client that has lost its node resumes its
    /// watches and its renewals together, and either may arrive first.
    pub fn go_first(&self) {
        self.rule(Ruling::GoFirst);
    }

    fn is_new_and_in_line(&self) -> bool {
        self.waiting_calls.get() > 0 && self.ruling.get().is_none() && !self.outcome.initialized()
    }

    fn rule(&self, ruling: Ruling) {
        self.ruling.set(Some(ruling));
        self.ruled.notify_one();
    }

    async fn pass(&self, turnstile: &Turnstile) -> Outcome {
        let _counted = Counted::among(&self.waiting_calls);
        let wait = async || {
            loop {
                match self.ruling.get() {
                    Some(Ruling::ComeBackIn(wait)) => return Err(wait),
                    Some(Ruling::GoFirst) => break turnstile.pass_first().await,
                    None => tokio::select! {
                        () = self.ruled.notified() => {}
                        () = turnstile.pass() => break,
                    },
                }
            }
            Ok(())
        };
        *self.outcome.get_or_init(wait).await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_a_full_link_or_a_lagging_node_makes_a_line_worth_leaving() {
        let millis = Duration::from_millis;
        let spacing = |waiting, pause_for_link: Option<u64>, apply_lag| {
            spacing_of_appointments(waiting, pause_for_link.map(millis), millis(apply_lag))
        };
        assert_eq!(spacing(10_000, None, 400), None);
        assert_eq!(spacing(200, Some(5), 0), None);
        assert_eq!(spacing(201, Some(5), 2_000), Some(millis(5)));
        assert_eq!(spacing(2, None, 2_000), None);
        assert_eq!(spacing(3, None, 500), Some(TIME_TO_START));
    }

    #[tokio::test]
    async fn a_client_with_a_session_waits_for_a_turn_but_gets_the_next() {
        for renews_first in [true, false] {
            let (turnstile, new, moved) =
                (Turnstile::default(), Passage::default(), Passage::default());
            let mut calls = [&new, &moved].map(|passage| Box::pin(passage.pass(&turnstile)));
            let mut poll = || calls.each_mut().map(FutureExt::now_or_never);
            if !renews_first {
                assert_eq!(poll(), [None, None]);
            }
            moved.go_first();
            assert_eq!(poll(), [None, None]);
            assert!(new.is_new_and_in_line() && !moved.is_new_and_in_line());
            assert_eq!(turnstile.turn(async || {}).now_or_never(), None);
            assert_eq!(poll(), [None, Some(Ok(()))]);
        }
    }

    #[tokio::test]
    async fn every_call_of_a_client_that_is_sent_away_gets_the_one_appointment() {
        let (turnstile, passage) = (Turnstile::default(), Passage::default());
        assert!(!passage.is_new_and_in_line());
        let calls = [(); 2].map(|()| {
            let mut call = Box::pin(passage.pass(&turnstile));
            assert_eq!((&mut call).now_or_never(), None);
            call
        });
        assert!(passage.is_new_and_in_line());
        passage.rule(Ruling::ComeBackIn(SHORT_WAIT));
        assert_eq!(
            calls.map(FutureExt::now_or_never),
            [Some(Err(SHORT_WAIT)); 2]
        );
        assert!(!passage.is_new_and_in_line() && !passage.is_passed());
    }

    #[tokio::test]
    async fn a_client_is_in_line_only_until_its_last_call_is_cancelled() {
        let (turnstile, passage) = (Turnstile::default(), Passage::default());
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(passage.pass(&turnstile)));
        assert_eq!((&mut first).now_or_never(), None);
        assert_eq!((&mut second).now_or_never(), None);
        drop(first);
        assert_eq!((&mut second).now_or_never(), None);
        assert!(passage.is_new_and_in_line() && turnstile.waiting() == 1);
        drop(second);
        assert!(!passage.is_new_and_in_line() && turnstile.waiting() == 0);
    }

    #[test]
    fn appointments_are_spaced_out_up_to_a_limit_and_lapse() {
        let (appointments, now) = (Appointments::default(), Instant::now());
        let (quick, slow) = (LONGEST_SPACING / 4, LONGEST_SPACING * 10);
        assert_eq!(appointments.book(now, quick), SHORT_WAIT + quick);
        assert_eq!(
            appointments.book(now, slow),
            SHORT_WAIT + quick + LONGEST_SPACING
        );
        let furthest = (0..10_000).map(|_| appointments.book(now, slow)).max();
        assert!(furthest > Some(FURTHEST_APPOINTMENT - slow));
        assert!(furthest <= Some(FURTHEST_APPOINTMENT));
        assert_eq!(
            appointments.book(now + FURTHEST_APPOINTMENT, quick),
            SHORT_WAIT + quick
        );
    }
}
