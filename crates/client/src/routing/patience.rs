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
/// A session that becomes late cuts the span to this share of its TTL, once in so many refills.
const LOAN_DIVISOR: u32 = 32;
const REFILLS_PER_LOAN: u32 = 10;
/// The loan also pays for so many hasty dials, and each adds to the debt. Any search has one.
const HASTY_PER_LOAN: u32 = 8;
const REFILLS_PER_HASTY: u32 = 2;
/// A dial that has shown no sign of life for this long has had the whole patience.
pub const LONGEST_SILENCE: Duration = MOST.saturating_mul(2);
/// While it is late, waits that cost nodes little, and those that cost more, are at most these shares.
const SHORT_DIVISOR: u32 = 16;
const LONG_DIVISOR: u32 = 4;

#[derive(Clone, Copy)]
pub struct Patience {
    span: Duration,
    /// From 1 to 1.25, so that clients that began to wait together do not act together.
    spread: f64,
    refilled: Option<Instant>,
    /// The refills that are owed for the last loan.
    debt: u32,
    /// How many more dials a late session may make without waiting for any sign from the last.
    hasty: u32,
    /// The least TTL among the sessions that have gone half of theirs without an answered renewal.
    late_ttl: Option<Duration>,
}

impl Patience {
    /// `random` is from 0 to 1.
    pub fn new(random: f64) -> Self {
        Self {
            span: LEAST,
            spread: 1.0 + random / 4.0,
            refilled: None,
            debt: 0,
            hasty: 1,
            late_ttl: None,
        }
    }

    pub fn spend(&mut self) {
        self.span = MOST.min(self.span * 2);
    }

    /// For a call or a renewal that has succeeded.
    pub fn refill(&mut self, now: Instant) {
        if self.refilled.is_none_or(|last| now >= last + REFILL_GAP) {
            self.span = LEAST.max(self.span - self.span / REFILL_DIVISOR);
            (self.refilled, self.debt) = (Some(now), self.debt.saturating_sub(1));
        }
    }

    /// Cuts the span once as a session becomes late. Waits that stayed short until it was renewed would
    /// feed the overload that made it late. Returns whether anything has changed.
    pub fn set_late(&mut self, ttl: Option<Duration>) -> bool {
        if let (None, Some(ttl)) = (self.late_ttl, ttl) {
            let mut most = ttl / LONG_DIVISOR;
            if self.debt == 0 {
                (most, self.debt) = (ttl / LOAN_DIVISOR, REFILLS_PER_LOAN);
                self.hasty = HASTY_PER_LOAN;
            }
            self.span = LEAST.max(self.span.min(most));
        }
        std::mem::replace(&mut self.late_ttl, ttl) != ttl
    }

    /// The time from one dial to a hasty one, if the client may make that.
    pub fn stride(&self, round_trip: Duration) -> Option<Duration> {
        let ttl = self.late_ttl.filter(|_| self.hasty > 0)?;
        Some(LEAST.max(ttl / LOAN_DIVISOR) + 4 * round_trip)
    }

    pub fn spend_haste(&mut self) {
        (self.hasty, self.debt) = (self.hasty - 1, self.debt + REFILLS_PER_HASTY);
    }

    pub fn end_search(&mut self) {
        self.hasty = self.hasty.max(1);
    }

    pub fn is_late(&self) -> bool {
        self.late_ttl.is_some()
    }

    /// For a sign of life from a node that has yet to give one.
    pub fn short(&self, round_trip: Duration) -> Duration {
        self.span + 2 * round_trip
    }

    /// As [`Self::short`], for a wait that may keep a late session from a node that would renew it.
    pub fn hurried_short(&self, round_trip: Duration) -> Duration {
        LEAST.max(self.hurried(self.span)) + 2 * round_trip
    }

    /// Between dials that reach nobody.
    pub fn pace(&self) -> Duration {
        self.hurried(self.span.min(LONGEST_PACE))
    }

    /// For a node that is alive.
    pub fn long(&self) -> Duration {
        self.spread(self.span * LONG_TIMES)
    }

    /// For a long wait that may keep a late session from a node that would renew it.
    pub fn hurried_long(&self, span: Duration) -> Duration {
        self.spread(span.min(self.late_ttl.map_or(span, |ttl| ttl / LONG_DIVISOR)))
    }

    pub fn hurried(&self, span: Duration) -> Duration {
        span.min(self.late_ttl.map_or(span, longest_pause))
    }

    pub fn spread(&self, span: Duration) -> Duration {
        span.mul_f64(self.spread)
    }

    /// Whether the client may leave a node that is alive. A late session leaves one that `is_leaderless`
    /// sooner, since a majority may be up elsewhere.
    fn takes_advice(&self, since_last_dial: Duration, is_leaderless: bool) -> bool {
        match is_leaderless && self.is_late() {
            true => {
                self.span < MOST || since_last_dial >= self.hurried_long(self.span * LONG_TIMES)
            }
            // A client that has yet to be served may spend its whole budget.
            false if self.refilled.is_none() && self.span < MOST => true,
            false => self.span <= EAGER || since_last_dial >= self.long(),
        }
    }

    /// Pays for leaving a node that is alive, if the budget or what is left of a late session's loan can.
    pub fn take_advice(&mut self, since_last_dial: Duration, is_leaderless: bool) -> bool {
        if !self.takes_advice(since_last_dial, is_leaderless) {
            if !self.is_late() || self.hasty <= 1 {
                return false;
            }
            self.spend_haste();
        }
        self.spend();
        true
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

/// Between a late session's attempts to renew.
pub(crate) fn longest_pause(ttl: Duration) -> Duration {
    ttl / SHORT_DIVISOR
}

/// What has passed on a connection, as one request sees it.
#[derive(Clone, Copy)]
pub struct Traffic {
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
    fn a_late_session_gets_one_loan_and_then_keeps_leaving_only_nodes_without_a_leader() {
        let (mut patience, ttl) = (Patience::new(0.0), Duration::from_secs(8));
        for millis in [250, 2000] {
            (0..9).for_each(|_| patience.spend());
            patience.set_late(None);
            patience.set_late(Some(ttl));
            assert_eq!(
                patience.short(Duration::ZERO),
                Duration::from_millis(millis)
            );
        }
        patience.spend();
        assert!(!patience.takes_advice(ttl / 3, false));
        assert!(patience.takes_advice(ttl / 3, true));
    }

    #[test]
    fn a_loan_pays_for_some_advice() {
        let mut patience = Patience::new(0.0);
        patience.refill(Instant::now());
        patience.set_late(Some(Duration::from_secs(8)));
        (0..9).for_each(|_| patience.spend());
        let moves = (0..100).filter(|_| patience.take_advice(Duration::ZERO, false));
        assert_eq!(moves.count(), HASTY_PER_LOAN as usize - 1);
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
