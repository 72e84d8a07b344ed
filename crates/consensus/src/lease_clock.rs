//! How far each entry moves the lease clock.
//!
//! Leases expire by a clock that is the sum of the advances in the log. Each advance stands for
//! real time that passed on the leader between two of its own entries, so the intervals never
//! overlap, even if a deposed leader's entries commit late. The clock can therefore fall behind
//! real time, which delays expiry, but it cannot run ahead.
//!
//! It is held on purpose when renewals may be stuck: after an election, and while a node lags or
//! has just fallen silent. Holds draw on a budget, so no node can put off expiry for ever. Only
//! when nobody at all can renew, because nothing commits or no voter serves, is there no limit.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::NodeId;
use tidewater_wire::planted::Bug;

use crate::proto::Load;

/// A longer gap between entries means that the leader was not taking renewals.
const MAX_ADVANCE: Duration = Duration::from_millis(200);
/// A front end this far behind may be sitting on renewals that are about to be needed.
const LAG_THAT_HOLDS: Duration = Duration::from_millis(500);
/// The budget for holds, in election timeouts.
const BUDGET_TIMEOUTS: u32 = 3;
/// The budget regains this fraction of the time for which the clock runs.
const REFILL_DIVISOR: u32 = 4;
/// The leader's own clock may be this fraction fast. NTP slews by at most half as much.
const DRIFT_DIVISOR: u32 = 1000;

/// The leader's side, for one term.
pub struct Stamper {
    stamped_at: Duration,
    grace_ends: Duration,
    budget: Duration,
    max_budget: Duration,
    /// Less than a millisecond, still to be logged.
    carry: Duration,
}

/// Whether renewals are getting into the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Renewals {
    Flowing,
    Lagging,
    /// Nothing commits or no voter serves, so nothing can be renewed. This costs no budget.
    Stalled,
}

impl Stamper {
    pub fn new(now: Duration, election_timeout: Duration) -> Self {
        let max_budget = election_timeout * BUDGET_TIMEOUTS;
        let carry = if Bug::EarlyExpiry.is_planted() {
            max_budget * 2
        } else {
            Duration::ZERO
        };
        Self {
            stamped_at: now,
            grace_ends: now + election_timeout,
            budget: max_budget,
            max_budget,
            carry,
        }
    }

    pub fn stamped_at(&self) -> Duration {
        self.stamped_at
    }

    /// The advance, in milliseconds, for an entry made now.
    pub fn stamp(&mut self, now: Duration, renewals: Renewals) -> u64 {
        let mut passed = (now - self.stamped_at).min(MAX_ADVANCE);
        self.stamped_at = now;
        if renewals == Renewals::Stalled {
            return 0;
        }
        if renewals == Renewals::Lagging || now < self.grace_ends {
            let held = passed.min(self.budget);
            self.budget -= held;
            passed -= held;
        }
        self.budget = (self.budget + passed / REFILL_DIVISOR).min(self.max_budget);
        self.carry += passed - passed / DRIFT_DIVISOR;
        let advance_ms = self.carry.as_millis() as u64;
        self.carry -= Duration::from_millis(advance_ms);
        advance_ms
    }
}

/// Sums up this node's front end and the nodes that report to it, for the next node up.
pub struct Loads {
    has_clients_until: Duration,
    lagging_until: Duration,
    below: BTreeMap<NodeId, (Load, Duration)>,
    /// A report older than this means that its sender has fallen silent.
    silence: Duration,
    /// How long a silent node's clients get to move.
    grace: Duration,
}

impl Loads {
    pub fn new(silence: Duration, grace: Duration) -> Self {
        let never = Duration::ZERO;
        Self {
            has_clients_until: never,
            lagging_until: never,
            below: BTreeMap::new(),
            silence,
            grace,
        }
    }

    pub fn report_own(&mut self, now: Duration, lag: Duration, has_clients: bool) {
        if has_clients {
            self.has_clients_until = now + self.grace;
        }
        if lag >= LAG_THAT_HOLDS {
            self.lagging_until = now + self.silence;
        }
    }

    pub fn report(&mut self, now: Duration, from: NodeId, load: Load) {
        self.below.insert(from, (load, now));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.below.remove(&node);
    }

    pub fn sum(&mut self, now: Duration) -> Load {
        self.below
            .retain(|_, (_, at)| now < *at + self.silence + self.grace);
        let mut sum = Load {
            has_clients: now < self.has_clients_until,
            lagging: now < self.lagging_until,
            ..Load::default()
        };
        for (load, at) in self.below.values() {
            sum.has_clients |= load.has_clients;
            sum.lagging |= if now < *at + self.silence {
                load.lagging
            } else {
                load.has_clients
            };
        }
        sum
    }
}
