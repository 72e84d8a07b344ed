//! The quota and the sessions' reserve that a node writes into its proposals.
//!
//! Data is judged by the least of the voters' quotas. But a voter can come back with a quota below the
//! data that it already holds, and that must not stop every session. So sessions get their reserve on
//! top of the data that was there when the least quota was first exceeded.
//!
//! ```text
//! 0 ........ least quota ........ data when exceeded ... + reserve ........ most voters' quota
//!   any write             only sessions                           nothing
//! ```

use crate::config::RESERVE_DIVISOR;

/// Room for 40,000 sessions with four keys of 200 bytes each.
const FLEET_RESERVE_BYTES: u64 = 64 << 20;

/// All figures are in bytes.
#[derive(Clone, Copy)]
pub struct Quotas {
    pub least: u64,
    /// The quota that at least half of the voters allow, or zero if none is known.
    pub usual: u64,
    pub live: u64,
    /// The live data when it was first found above the least quota, or zero if it is not.
    pub live_when_exceeded: u64,
}

impl Quotas {
    /// The quota and the reserve for a proposal.
    pub fn terms(self) -> (u64, u64) {
        let usual = self.usual.max(self.least);
        let base = self.live_when_exceeded.clamp(self.least, usual);
        let reserve = FLEET_RESERVE_BYTES.clamp(base / RESERVE_DIVISOR, usual / RESERVE_DIVISOR);
        // A quota above the least stays below the live data, so that it admits only sessions.
        let quota = (self.live.saturating_sub(reserve / 2)).clamp(self.least, base);
        (quota, reserve)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_quota_stops_data_and_leaves_sessions_a_bounded_reserve() {
        let in_mib = |least: u64, usual: u64, live: u64, live_when_exceeded: u64| {
            let quotas = Quotas {
                least: least << 20,
                usual: usual << 20,
                live: live << 20,
                live_when_exceeded: live_when_exceeded << 20,
            };
            (quotas.terms().0 >> 20, quotas.terms().1 >> 20)
        };
        assert_eq!(
            in_mib(160, 160, 400, 400),
            (160, 10),
            "all voters are small"
        );
        assert_eq!(
            in_mib(160, 0, 400, 400),
            (160, 10),
            "the others are unknown"
        );
        assert_eq!(in_mib(160, 8192, 100, 0), (160, 64));
        assert_eq!(in_mib(160, 8192, 400, 400), (368, 64));
        assert_eq!(
            in_mib(160, 8192, 464, 400),
            (400, 64),
            "the reserve is used up"
        );
        assert_eq!(
            in_mib(160, 8192, 300, 400),
            (268, 64),
            "a delete makes no room for data"
        );
        assert_eq!(
            in_mib(160, 320, 400, 400),
            (320, 20),
            "most voters are full too"
        );
    }
}
