//! How far each entry moves the lease clock.
//!
//! Leases expire by a clock that is the sum of the advances in the log. Each advance stands for
//! real time that passed on the leader between two of its own entries, so the intervals never
//! overlap, even if a deposed leader's entries commit late. The clock can therefore fall behind
//! real time, which delays expiry, but it cannot run ahead.
//!
//! It is held back on purpose when renewals may be stuck, or when it ends leases faster than nodes
//! can apply that. `loads` tells the leader what the nodes need. A few nodes in trouble may be sick,
//! and their clients can move, so what is held for them comes out of a budget. When most are in
//! trouble it is load, their clients have nowhere to go, and holding is free.
//!
//! What is held for the clients of a failed node is *grace*. Entries state it beside their advance, so
//! that the state machine can count it against leases that were abandoned before the fault.
//!
//! Those reports come only after the first leases have ended, and by then a sudden expiry could have
//! committed seconds of work. So the clock also stays within a runway of the leader's own apply.
//! That is free too: a budget would be spent long before slow nodes were through.

mod apply_meter;
mod loads;
mod moves;
mod stretch;

use std::time::Duration;

use tidewater_wire::planted::Bug;

pub use self::loads::Loads;
pub use self::moves::Move;
use self::stretch::Stretch;
use crate::ApplyTime;
use crate::timing::LeaseClockTiming;

/// A longer gap between measurements means that the leader was not taking renewals.
const MAX_ADVANCE: Duration = Duration::from_millis(200);
/// While the clock is quiet, an idle leader logs about this much at a time. A lease's time to live is
/// told in whole seconds, from the logged clock.
const QUIET_ADVANCE: Duration = Duration::from_millis(900);
/// How far an idle leader's logged clock may be behind the time that it has measured.
pub const QUIET_LAG: Duration = QUIET_ADVANCE.saturating_add(Duration::from_millis(100));
/// The budget regains this fraction of the time for which the clock runs.
const REFILL_DIVISOR: u32 = 4;
/// The leader's own clock may be this fraction fast. NTP slews by at most half as much.
const DRIFT_DIVISOR: u32 = 1000;
/// Nodes of earlier formats would skip an entry's grace.
const FIRST_FORMAT_WITH_GRACE: u8 = 7;

/// The leader's side, for one term.
pub struct LeaseClock {
    stamped_at: Duration,
    grace_ends: Duration,
    grace: Duration,
    budget: Duration,
    max_budget: Duration,
    reserve: Duration,
    /// Measured, and still to be logged.
    carry: Duration,
    grace_carry: Duration,
    /// Stamped, and not yet applied here.
    ahead: Duration,
    runway: Option<Duration>,
    is_quiet: bool,
}

/// How slowly the clock should run.
#[derive(Clone, Copy)]
pub struct Hold {
    pub pace: Stretch,
    /// Whether most nodes need a slower pace. If not, it lasts while the budget can spare it.
    pub is_free: bool,
    /// Stop for a holder that may have just dialled a silent node without clients. Unlike a rescue,
    /// this leaves the budget's reserve.
    pub misses_idle_node: bool,
    /// A node with clients is silent, so any rescue is grace.
    pub misses_node: bool,
    /// Stop for clients that must move, while the budget lasts.
    pub rescue: bool,
    /// False once the leader's own apply is so far behind that it may be stuck.
    pub keeps_runway: bool,
}

impl Hold {
    /// Nothing commits or no voter serves, so nothing can be renewed.
    pub const STALLED: Self = Self {
        pace: Stretch::STOPPED,
        is_free: true,
        misses_idle_node: false,
        misses_node: false,
        rescue: false,
        keeps_runway: false,
    };

    pub fn slows(self) -> bool {
        self.rescue || self.misses_idle_node || self.pace > Stretch::REAL_TIME
    }
}

impl LeaseClock {
    pub fn new(now: Duration, timing: &LeaseClockTiming) -> Self {
        let max_budget = timing.hold_budget;
        let carry = if Bug::EarlyExpiry.is_planted() {
            max_budget * 2
        } else {
            Duration::ZERO
        };
        Self {
            stamped_at: now,
            grace_ends: now,
            grace: timing.grace,
            budget: max_budget,
            max_budget,
            reserve: timing.hold_reserve,
            carry,
            grace_carry: Duration::ZERO,
            ahead: Duration::ZERO,
            runway: None,
            is_quiet: false,
        }
    }

    /// Stops the clock while the last leader's clients move. They notice a silent leader no sooner
    /// because its followers did, so they also get the `wait_skipped` of the election timeout.
    pub fn note_failover(&mut self, now: Duration, wait_skipped: Duration) {
        self.grace_ends = now + self.grace + wait_skipped;
    }

    pub fn note_applied(&mut self, time: ApplyTime) {
        self.ahead = self.ahead.saturating_sub(time.advance);
        (self.runway, self.is_quiet) = (time.runway, time.is_quiet);
    }

    pub fn stamped_at(&self) -> Duration {
        self.stamped_at
    }

    /// Whether a tick may be [measured](Self::measure) and left for a later entry.
    pub fn may_defer(&self) -> bool {
        self.is_quiet && self.carry + self.grace_carry < QUIET_ADVANCE
    }

    /// The advance, in milliseconds, for an entry made now.
    pub fn stamp(&mut self, now: Duration, hold: Hold) -> u64 {
        self.measure(now, hold);
        let advance_ms = self.carry.as_millis() as u64;
        self.carry -= Duration::from_millis(advance_ms);
        self.ahead += Duration::from_millis(advance_ms);
        advance_ms
    }

    /// The grace, in milliseconds, for the entry that has just been stamped in a cluster of `format`.
    pub fn stamp_grace(&mut self, format: u8) -> u64 {
        let grace_ms = self.grace_carry.as_millis() as u64;
        self.grace_carry -= Duration::from_millis(grace_ms);
        let grace_ms = grace_ms * u64::from(format >= FIRST_FORMAT_WITH_GRACE);
        self.ahead += Duration::from_millis(grace_ms);
        grace_ms
    }

    /// Adds the time until now to the next entry's advance.
    pub fn measure(&mut self, now: Duration, hold: Hold) {
        let mut passed = (now - self.stamped_at).min(MAX_ADVANCE);
        self.stamped_at = now;
        let paced = hold.pace.advance_in(passed);
        if hold.is_free {
            passed = paced;
        }
        let (is_failover, spare) = (
            now < self.grace_ends,
            self.budget.saturating_sub(self.reserve),
        );
        let held = if hold.rescue || is_failover {
            passed.min(self.budget)
        } else if hold.misses_idle_node {
            passed.min(spare)
        } else {
            (passed - paced).min(spare)
        };
        self.budget -= held;
        passed -= held;
        // Grace ends leases too, so it keeps to the pace and the runway.
        let is_grace = is_failover || hold.misses_node || (hold.misses_idle_node && !hold.rescue);
        let mut grace = paced.saturating_sub(passed).min(held) * u32::from(is_grace);
        if let Some(runway) = self.runway.filter(|_| hold.keeps_runway) {
            let room = runway.saturating_sub(self.ahead);
            passed = passed.min(room);
            grace = grace.min(room - passed);
        }
        self.grace_carry += grace - grace / DRIFT_DIVISOR;
        self.budget = (self.budget + passed / REFILL_DIVISOR).min(self.max_budget);
        self.carry += passed - passed / DRIFT_DIVISOR;
    }
}
