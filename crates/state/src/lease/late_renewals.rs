//! Which TTLs are used by holders that renew late, as etcd's C++ client does a second before the end.
//!
//! A lease that is near its end has usually been abandoned, but not if it has such a holder. The leader
//! asks this before it withholds the grace after a fault. It is only a hint: it is in no hash or
//! checkpoint, nodes may disagree on it, and no command may depend on it.

use std::time::Duration;

use super::Lease;

/// A renewal is late if less than this percentage of the TTL was left. The leader gives grace down to
/// a third, and the difference allows for a fault that it notices late.
const LATE_BELOW_PERCENT: u64 = 42;
/// TTLs that share a slot can only get more grace. A prime keeps round TTLs apart.
const SLOTS: usize = 61;

/// Late renewals of which each came before the last one ran out, in milliseconds of the lease clock.
#[derive(Clone, Copy)]
struct Streak {
    began_ms: u64,
    deadline_ms: u64,
}

#[derive(Clone)]
pub(crate) struct LateRenewals {
    by_ttl: Box<[Option<Streak>; SLOTS]>,
}

impl Default for LateRenewals {
    fn default() -> Self {
        Self {
            by_ttl: Box::new([None; SLOTS]),
        }
    }
}

impl LateRenewals {
    /// Takes a renewal of `lease`, before that moves its deadline to `deadline_ms`.
    pub fn record(&mut self, lease: &Lease, clock_ms: u64, deadline_ms: u64) {
        let (ttl, left_ms) = (lease.ttl as u64, lease.deadline_ms.saturating_sub(clock_ms));
        if left_ms * 100 < ttl * 1000 * LATE_BELOW_PERCENT {
            let streak = self.streak(ttl, clock_ms);
            self.by_ttl[ttl as usize % SLOTS] = Some(Streak {
                began_ms: streak.map_or(clock_ms, |it| it.began_ms),
                deadline_ms: streak.map_or(deadline_ms, |it| it.deadline_ms.max(deadline_ms)),
            });
        }
    }

    /// For how long leases of `ttl` seconds have been renewed late, if one may still be alive.
    pub fn seen_for(&self, ttl: u64, clock_ms: u64) -> Option<Duration> {
        let streak = self.streak(ttl, clock_ms)?;
        Some(Duration::from_millis(
            clock_ms.saturating_sub(streak.began_ms),
        ))
    }

    fn streak(&self, ttl: u64, clock_ms: u64) -> Option<Streak> {
        self.by_ttl[ttl as usize % SLOTS].filter(|streak| clock_ms <= streak.deadline_ms)
    }
}
