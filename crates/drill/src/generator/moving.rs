//! When an instance with one connection leaves its node, by the libraries' own budget.
//!
//! A node is silent only while it owes an answer and sends no byte at all. The instance then probes it,
//! dials others, and leaves only once one of those has answered. Each step doubles the wait for the next.
//! So a fleet whose nodes are all slow stays where it is. This leaves out the libraries' knocks and hasty dials.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use socket2::Socket;
use tidewater_client::budget::{LONGEST_SILENCE, Patience, Traffic};
use tidewater_wire::{Status, errors};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::channel::Channel;
use super::instance::Instance;
use super::session::UNANSWERED;
use crate::access::{Backoff, CONNECT_TIMED_OUT, Link, SILENT};

const DIAL_SPACING_GROWTH: u32 = 4;
const LONGEST_DIAL_SPACING: Duration = Duration::from_millis(3200);

/// A connection, and the endpoint that it leads to.
pub(super) struct Stop {
    pub endpoint: usize,
    pub channel: Rc<Channel>,
    /// In a silent blip, a second handle that keeps the socket open after the instance is dead.
    pub socket: Option<Socket>,
}

pub(super) struct Route {
    /// The endpoints, in the order in which they are tried.
    order: Vec<usize>,
    dials: Cell<usize>,
    last_dial: Cell<Instant>,
    patience: Cell<Patience>,
    /// When a probe was last answered. Its holder alone probes or dials.
    proved_alive: Mutex<Option<Instant>>,
    /// Where the instance goes on, if it need not dial.
    pub next: Cell<Option<Stop>>,
}

impl Route {
    pub fn new(order: Vec<usize>) -> Self {
        Self {
            order,
            dials: Cell::new(0),
            last_dial: Cell::new(Instant::now()),
            patience: Cell::new(Patience::new(rand::random())),
            proved_alive: Mutex::default(),
            next: Cell::default(),
        }
    }

    pub fn next_endpoint(&self) -> usize {
        self.last_dial.set(Instant::now());
        self.order[self.dials.replace(self.dials.get() + 1) % self.order.len()]
    }

    /// A call or a renewal has succeeded.
    pub fn refill(&self) {
        let mut patience = self.patience.get();
        patience.set_late(None);
        patience.refill(Instant::now());
        self.patience.set(patience);
    }
}

impl Instance {
    /// Runs beside a wait for an answer, and ends it once the node is silent and another is not.
    pub async fn keep_probing(&self, channel: &Channel) -> Result<Infallible, Status> {
        let Channel::One(link) = channel else {
            return pending().await;
        };
        let asked = Instant::now();
        // Most answers come in this time, and then nothing is allocated.
        sleep(self.short()).await;
        Box::pin(self.outwait_silence(link, asked)).await;
        Err(SILENT)
    }

    /// The same for a renewal. If that takes a third of the TTL, the node may be stuck though it is alive.
    pub async fn watch_over_renewal(&self, channel: &Channel) -> Result<Infallible, Status> {
        let stuck = async {
            let ttl = self.world.fleet.shape.ttl;
            sleep(ttl / 3).await;
            while channel.is_rotation() || !self.takes_advice() {
                sleep(ttl / 16).await;
            }
            let _turn = self.route.proved_alive.lock().await;
            Box::pin(self.find_another_node()).await;
        };
        tokio::select! {
            biased;
            silent = self.keep_probing(channel) => silent,
            () = stuck => Err(UNANSWERED),
        }
    }

    /// Pays for leaving a node that is alive, if the budget can.
    pub fn takes_advice(&self) -> bool {
        self.budget(|it| it.take_advice(self.route.last_dial.get().elapsed(), false))
    }

    fn budget<T>(&self, draw: impl FnOnce(&mut Patience) -> T) -> T {
        let (now, ttl) = (self.world.clock.now(), self.world.fleet.shape.ttl);
        let is_late = (self.session()).is_some_and(|it| it.safe_until <= now + ttl / 2);
        let mut patience = self.route.patience.get();
        patience.set_late(is_late.then_some(ttl));
        let drawn = draw(&mut patience);
        self.route.patience.set(patience);
        drawn
    }

    /// Pays for a probe or a dial, and returns how long its node has to answer.
    fn spend(&self) -> Duration {
        self.budget(|patience| {
            let wait = patience.short(Duration::ZERO);
            patience.spend();
            (self.world.fleet.shape.patience).map_or(wait, Duration::from_secs_f64)
        })
    }

    async fn outwait_silence(&self, link: &Link, asked: Instant) {
        loop {
            let mut proved_alive = self.route.proved_alive.lock().await;
            let traffic = Traffic {
                asked,
                heard: link.last_heard().unwrap_or(asked),
                proved_alive: *proved_alive,
                round_trip: Duration::ZERO,
            };
            let due = self.budget(|patience| patience.probe_due(traffic));
            if Instant::now() < due {
                drop(proved_alive);
                sleep_until(due).await;
                continue;
            }
            let leave = async {
                let deadline = Instant::now() + self.spend();
                sleep_until(deadline).await;
                // A generator that was stalled has not read what came meanwhile.
                sleep(deadline.elapsed()).await;
                self.find_another_node().await;
            };
            tokio::select! {
                biased;
                () = link.sign_of_life() => *proved_alive = Some(Instant::now()),
                () = leave => return,
            }
        }
    }

    /// At most two dials exist. The older is left to a node that may only be slow.
    async fn find_another_node(&self) {
        let (mut dials, mut closed_ports) = (FuturesUnordered::new(), Backoff::default());
        let mut wait = Duration::ZERO;
        loop {
            // The libraries would knock. A dial costs more, and on full links many keep them full.
            let next_wait = LONGEST_DIAL_SPACING.min(self.short().max(wait * DIAL_SPACING_GROWTH));
            let mut next_dial = pin!(sleep(next_wait));
            let mut younger = Box::pin(self.dial_until_answered(self.route.next_endpoint()));
            let outcome = tokio::select! {
                biased;
                Some(Ok(stop)) = dials.next() => Some(Ok(stop)),
                outcome = &mut younger => Some(outcome),
                () = &mut next_dial => None,
            };
            match outcome {
                Some(Ok(stop)) => return self.route.next.set(Some(stop)),
                Some(Err(failure)) if !has_cost(&failure) => {
                    closed_ports.wait(&failure).await;
                    continue;
                }
                Some(Err(_)) => next_dial.await,
                None if dials.is_empty() => dials.push(younger),
                None => {}
            }
            wait = next_wait;
            self.spend();
        }
    }

    fn short(&self) -> Duration {
        self.route.patience.get().short(Duration::ZERO)
    }

    async fn dial_until_answered(&self, endpoint: usize) -> Result<Stop, Status> {
        let stop = self.connect(endpoint).await?;
        let serves = stop.channel.probe(LONGEST_SILENCE).await?;
        serves.then_some(stop).ok_or(errors::REFUSED)
    }
}

/// Whether a failed dial may have reached a running node, and not just a closed port.
fn has_cost(failure: &Status) -> bool {
    [CONNECT_TIMED_OUT, SILENT, errors::REFUSED]
        .iter()
        .any(|it| failure.is(it))
}
