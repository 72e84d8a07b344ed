//! How long a read must go on failing before its bytes count as lost.
//!
//! A volume that is away for a moment fails just as a bad sector does. Only time tells them apart.

use std::time::Duration;

/// The rests between tries grow to this part of the whole wait.
const LONGEST_REST_DIVISOR: u32 = 64;

/// Of one reader, with one failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    failing_since: Option<Duration>,
    next_try: Duration,
}

impl Patience {
    pub fn is_due(self, now: Duration) -> bool {
        now >= self.next_try
    }

    /// Notes another failure. Returns whether reads have failed for less than `limit`.
    pub fn endures(&mut self, now: Duration, limit: Duration) -> bool {
        let failed_for = now.saturating_sub(*self.failing_since.get_or_insert(now));
        self.next_try = now + failed_for.min(limit / LONGEST_REST_DIVISOR);
        failed_for < limit
    }
}
