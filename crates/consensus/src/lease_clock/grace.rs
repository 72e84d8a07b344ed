//! Grace for clients that must move to another node, put off until a lease needs it.
//!
//! When a node fails, its clients need extra time on their leases. Stopping the clock at once would give
//! that time to every lease, also to those whose holders died long before. So the leader only *owes*
//! the time, and stops the clock just before it would end a lease that the trouble may have kept from
//! being renewed. That lease lasts exactly as long as if the clock had stopped at once.
//!
//! ```text
//!                    the fault
//!   a dead holder  ──────┼──┤                   ends on time: it had missed two renewals already
//!   a holder that moves ─┼────●───────────────  renews elsewhere, and needs no grace
//!   a holder that is stuck ───────────▒▒▒▒┤     the clock stops here, for what is owed
//! ```
//!
//! The leader names the [`Trouble`] in its entries. Its apply thread looks for the first lease that
//! the trouble [covers](Trouble::covers). Until that answer has come, the grace is not put off.

use std::time::Duration;

use super::Rescue;
use crate::proto;
use crate::timing::LeaseClockTiming;

/// A holder is taken to be alive while its lease has this fraction of its TTL left. Most clients
/// renew after a third or a half of the TTL.
const LIVE_SHARE_DIVISOR: u32 = 3;
/// A lease does not record the slack of its last renewal, which makes that look later than it was.
const SLACK_ALLOWANCE: Duration = Duration::from_secs(2);

/// A stretch of the lease clock in which some clients may have been unable to renew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trouble {
    /// How far the clock has moved since the trouble began, and since it ended.
    began_ago: Duration,
    ended_ago: Duration,
    /// For how long the clock has yet to stop, if a lease needs it.
    owed: Duration,
}

impl Trouble {
    /// Whether a lease with this `ttl` that `ends_in` so much more of the clock is owed the grace: its
    /// holder was alive when the trouble began, and has not renewed since it ended.
    pub fn covers(&self, ends_in: Duration, ttl: Duration) -> bool {
        ends_in + self.began_ago >= ttl / LIVE_SHARE_DIVISOR
            && self.ended_after_renewal(ends_in, ttl)
    }

    /// The same where leases with this `ttl` have been `renewed_late_for` so long, so that a holder may be
    /// alive however little is left. Lateness that began with the trouble is no habit, and does not count.
    pub fn covers_late_renewer(
        &self,
        ends_in: Duration,
        ttl: Duration,
        renewed_late_for: Duration,
    ) -> bool {
        renewed_late_for >= self.began_ago && self.ended_after_renewal(ends_in, ttl)
    }

    fn ended_after_renewal(&self, ends_in: Duration, ttl: Duration) -> bool {
        ends_in + self.ended_ago <= ttl + SLACK_ALLOWANCE
    }
}

/// What one leader owes. Troubles that follow each other closely count as one.
pub struct Grace {
    trouble: Option<Trouble>,
    forgotten_at: Duration,
    /// Until then the last leader's clients count as moving.
    failover_ends: Duration,
    /// Grace that was given lately. A node that stays in trouble earns more only as this fades.
    given: Duration,
    /// The last measurement added to what is owed.
    is_accruing: bool,
    timing: LeaseClockTiming,
}

impl Grace {
    /// `inherited` is what the last leader's entries said.
    pub fn new(now: Duration, timing: LeaseClockTiming, inherited: Option<Trouble>) -> Self {
        Self {
            trouble: inherited,
            forgotten_at: now + timing.grace_lapse,
            failover_ends: now,
            given: Duration::ZERO,
            is_accruing: false,
            timing,
        }
    }

    /// Notes trouble that goes on now, and has for `lasted`.
    fn extend(&mut self, now: Duration, lasted: Duration) -> &mut Trouble {
        self.forgotten_at = now + self.timing.grace_lapse;
        let trouble = self.trouble.get_or_insert_default();
        (trouble.began_ago, trouble.ended_ago) = (trouble.began_ago.max(lasted), Duration::ZERO);
        trouble
    }

    /// Owes the last leader's clients the usual grace, and the part of the election timeout that its
    /// followers did not wait. Clients notice a silent leader no sooner because its followers did.
    pub fn note_failover(&mut self, now: Duration, wait_skipped: Duration) {
        self.failover_ends = now + self.timing.grace;
        let budget = self.timing.hold_budget;
        let trouble = self.extend(now, Duration::ZERO);
        trouble.owed = (trouble.owed + wait_skipped).min(budget);
    }

    /// Takes a measurement in which `passed` went by.
    pub fn observe(&mut self, now: Duration, passed: Duration, rescue: Rescue) {
        self.trouble.take_if(|_| now >= self.forgotten_at);
        let rescue = match rescue != Rescue::Now && now < self.failover_ends {
            true => Rescue::Deferred(self.timing.hold_budget),
            false => rescue,
        };
        let limit = match rescue {
            Rescue::Deferred(limit) => limit.saturating_sub(self.given),
            Rescue::None | Rescue::Now => Duration::ZERO,
        };
        self.is_accruing = !limit.is_zero();
        if rescue != Rescue::None {
            let trouble = self.extend(now, self.timing.trouble_noticed_after);
            trouble.owed = trouble.owed.max((trouble.owed + passed).min(limit));
        }
    }

    /// Gives as much of `wanted` as is owed, and returns how much that is.
    pub fn give(&mut self, wanted: Duration) -> Duration {
        let Some(trouble) = &mut self.trouble else {
            return Duration::ZERO;
        };
        let time = wanted.min(trouble.owed);
        trouble.owed -= time;
        self.given += time;
        time
    }

    /// The clock has moved by `advance`, and `regained` has gone back to the hold budget.
    pub fn note_advance(&mut self, advance: Duration, regained: Duration) {
        self.given = self.given.saturating_sub(regained);
        if let Some(trouble) = &mut self.trouble {
            trouble.began_ago += advance;
            trouble.ended_ago += advance;
        }
    }

    /// No lease is near its end, so none can need grace.
    pub fn forget(&mut self) {
        (self.trouble, self.failover_ends) = (None, Duration::ZERO);
    }

    /// What to name in the next entry.
    pub fn pending(&self) -> Option<Trouble> {
        (self.trouble).filter(|trouble| self.is_accruing || !trouble.owed.is_zero())
    }
}

impl From<Trouble> for proto::Trouble {
    fn from(trouble: Trouble) -> Self {
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX);
        Self {
            began_ago_ms: millis(trouble.began_ago),
            ended_ago_ms: millis(trouble.ended_ago),
            owed_ms: millis(trouble.owed),
        }
    }
}

impl From<proto::Trouble> for Trouble {
    fn from(trouble: proto::Trouble) -> Self {
        let time = |millis: u32| Duration::from_millis(millis.into());
        Self {
            began_ago: time(trouble.began_ago_ms),
            ended_ago: time(trouble.ended_ago_ms),
            owed: time(trouble.owed_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renewals_that_the_trouble_made_late_earn_abandoned_leases_no_grace() {
        let seconds = Duration::from_secs;
        let trouble = Trouble {
            began_ago: seconds(2),
            ..Trouble::default()
        };
        let covers = |late_for| trouble.covers_late_renewer(Duration::ZERO, seconds(8), late_for);
        assert!(covers(seconds(3)) && !covers(seconds(1)));
    }
}
