//! The one budget for probes, knocks, dials and moves. It does no I/O.
//!
//! Every wait is made of one span. Each step that the client takes beyond its work doubles that, and
//! only answers bring it down again. Time alone does not. So a fleet that gets no answers grows
//! quieter, and cannot keep an overload going (docs/clients.md).

use std::time::Duration;

use tokio::time::Instant;

const LEAST: Duration = Duration::from_millis(100);
const MOST: Duration = Duration::from_millis(3200);
/// Up to this span, a client takes advice to move at once.
const EAGER: Duration = Duration::from_millis(400);
/// A dial that reaches no node costs none anything, so the next never waits longer than this.
const LONGEST_PACE: Duration = Duration::from_millis(800);
/// A node that is known to be alive is waited for this many times as long.
const LONG_TIMES: u32 = 10;
/// An answer takes a tenth off the span.
const REFILL_DIVISOR: u32 = 10;
/// A move brings many answers at once, and must not pay for itself.
const REFILL_GAP: Duration = Duration::from_secs(1);
/// While a session is late, no short and no long wait exceeds these shares of its TTL.
const SHORT_DIVISOR: u32 = 16;
const LONG_DIVISOR: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Patience {
    span: Duration,
    /// From 1 to 1.25, so that clients that began to wait together do not act together.
    spread: f64,
    refilled: Option<Instant>,
    pub hurry: Option<Hurry>,
}

/// A session that has gone half of its TTL without an answered renewal. The most pressing is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hurry {
    /// Its lease may have ended. After an outage that is true of the whole fleet, which must not
    /// keep moving before its late answers come.
    pub is_overdue: bool,
    pub ttl: Duration,
}

impl Hurry {
    pub fn longest_pause(self) -> Duration {
        self.ttl / SHORT_DIVISOR
    }
}

impl Patience {
    /// `random` is from 0 to 1.
    pub fn new(random: f64) -> Self {
        Self {
            span: LEAST,
            spread: 1.0 + random / 4.0,
            refilled: None,
            hurry: None,
        }
    }

    pub fn spend(&mut self) {
        self.span = MOST.min(self.span * 2);
    }

    /// For a call or a renewal that has succeeded.
    pub fn refill(&mut self, now: Instant) {
        if self.refilled.is_none_or(|last| now >= last + REFILL_GAP) {
            self.span = LEAST.max(self.span - self.span / REFILL_DIVISOR);
            self.refilled = Some(now);
        }
    }

    /// For a sign of life from a node that has yet to give one.
    pub fn short(&self, round_trip: Duration) -> Duration {
        self.hurried(self.span) + 2 * round_trip
    }

    /// Between dials that reach nobody.
    pub fn pace(&self) -> Duration {
        self.hurried(self.span.min(LONGEST_PACE))
    }

    /// For a node that is alive.
    pub fn long(&self) -> Duration {
        self.long_of(self.span * LONG_TIMES)
    }

    /// Makes any span a long wait.
    pub fn long_of(&self, span: Duration) -> Duration {
        let most = self.hurry.map_or(span, |hurry| hurry.ttl / LONG_DIVISOR);
        self.spread(span.min(most))
    }

    pub fn hurried(&self, span: Duration) -> Duration {
        span.min(self.hurry.map_or(Duration::MAX, Hurry::longest_pause))
    }

    pub fn spread(&self, span: Duration) -> Duration {
        span.mul_f64(self.spread)
    }

    /// Whether the client may leave a node that is alive. An overdue session has a claim to haste
    /// only if the node `is_leaderless`, since then a move leads to a node that serves or to none.
    pub fn takes_advice(mut self, since_last_dial: Duration, is_leaderless: bool) -> bool {
        self.hurry
            .take_if(|hurry| hurry.is_overdue && !is_leaderless);
        self.span <= EAGER
            || self.span < MOST && self.hurry.is_some()
            || since_last_dial >= self.long()
    }

    /// When to probe a node that owes an answer. What it owed when it last answered a probe is excused.
    pub fn probe_due(&self, traffic: Traffic) -> Instant {
        let Traffic {
            asked,
            heard,
            proved_alive,
            round_trip,
        } = traffic;
        match proved_alive > Some(asked) {
            true => heard + self.long(),
            false => asked.max(heard) + self.short(round_trip),
        }
    }
}

/// What has passed on a connection, as one request sees it.
#[derive(Clone, Copy)]
pub(crate) struct Traffic {
    pub asked: Instant,
    /// The last byte.
    pub heard: Instant,
    /// When a probe was last answered.
    pub proved_alive: Option<Instant>,
    pub round_trip: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_answers_does_not_pay_for_a_move() {
        let (mut patience, now) = (Patience::new(0.0), Instant::now());
        let moves = (0..100).filter(|&millis| {
            let takes_it = patience.takes_advice(Duration::ZERO, false);
            if takes_it {
                patience.spend();
            }
            (0..50).for_each(|_| patience.refill(now + Duration::from_millis(millis)));
            takes_it
        });
        assert_eq!(moves.count(), 3);
        (1..=30).for_each(|second| patience.refill(now + Duration::from_secs(second)));
        assert_eq!(patience.short(Duration::ZERO), LEAST);
    }

    #[test]
    fn a_session_that_is_overdue_keeps_leaving_only_nodes_without_a_leader() {
        let (mut patience, ttl) = (Patience::new(0.0), Duration::from_secs(8));
        (0..9).for_each(|_| patience.spend());
        for is_overdue in [false, true] {
            patience.hurry = Some(Hurry { is_overdue, ttl });
            assert_eq!(patience.takes_advice(ttl / 3, false), !is_overdue);
            assert!(patience.takes_advice(ttl / 3, true));
        }
    }

    #[test]
    fn a_node_that_has_answered_a_probe_is_excused_only_what_it_owed_then() {
        let (patience, heard) = (Patience::new(0.0), Instant::now());
        let wait = |asked| {
            let (proved_alive, round_trip) = (Some(heard), Duration::ZERO);
            patience.probe_due(Traffic {
                asked,
                heard,
                proved_alive,
                round_trip,
            }) - heard
        };
        assert_eq!(wait(heard - LEAST), LEAST * LONG_TIMES);
        assert_eq!(wait(heard + LEAST), LEAST * 2);
    }
}
