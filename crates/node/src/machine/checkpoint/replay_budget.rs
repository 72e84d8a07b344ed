//! How much [work](super::replay_cost) may pass between checkpoints, and how much a start may replay.
//!
//! | Leases | Period | Limit |
//! |---|---|---|
//! | 40,000 | 0.4 s | 2 s |
//! | 100,000 | 1.2 s | 5 s |
//! | 200,000 to 400,000 | 2 s | 5 s |
//! | 1,000,000 | 12 s | 30 s |

use super::replay_cost::BYTE_WORK;

/// Each checkpoint writes the whole index, so a period is as many times longer as the index takes
/// this long to read.
const INDEX_WORK: u64 = 400_000_000;
/// A period is at most as many times longer as the fleet has this many leases. With the shortest
/// period, a large fleet's ordinary writes would keep checkpoints running without a break.
const PERIOD_LEASES: u64 = 32_768;
/// Up to this many leases, a period is at most so many times longer. Both the rate of work and the time
/// that a checkpoint takes grow with the fleet, so beyond that it grows with the square.
const LARGE_FLEET: u64 = 400_000;
const LARGE_FLEET_TIMES: u64 = 5;
/// The usual limit, in periods. A large fleet's is half as many.
const LIMIT_PERIODS: u64 = 5;

/// Both figures are in nanoseconds of work.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReplayBudget {
    pub period: u64,
    pub limit: u64,
}

impl ReplayBudget {
    pub fn new(least_period: u64, index_bytes: u64, leases: u64) -> Self {
        let for_index = (index_bytes * BYTE_WORK / INDEX_WORK).max(1);
        let large_fleets = (leases as f64 / LARGE_FLEET as f64).max(1.0);
        let most = (LARGE_FLEET_TIMES as f64 * large_fleets.powi(2)) as u64;
        let for_fleet = (leases / PERIOD_LEASES).min(most);
        let usual_limit = |times: u64| least_period.saturating_mul(times * LIMIT_PERIODS);
        let halved_limit = usual_limit(for_fleet.max(LARGE_FLEET_TIMES)) / 2;
        Self {
            period: least_period.saturating_mul(for_index.max(for_fleet)),
            limit: usual_limit(for_index).max(usual_limit(for_fleet).min(halved_limit)),
        }
    }

    /// The uncovered work from which writes are paced, so as to stay within the limit.
    pub fn paced_from(self) -> u64 {
        self.limit / 5 * 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENTH: u64 = 100_000_000;

    /// The period and the limit, in tenths of a second.
    fn tenths(index_bytes: u64, leases: u64) -> (u64, u64) {
        let budget = ReplayBudget::new(4 * TENTH, index_bytes, leases);
        (budget.period / TENTH, budget.limit / TENTH)
    }

    #[test]
    fn replay_is_held_to_five_seconds_up_to_400_000_leases() {
        assert_eq!(tenths(35_000_000, 40_000), (4, 20));
        for leases in (100_000..=400_000).step_by(10_000) {
            let (period, limit) = tenths(110_000_000, leases);
            assert!(limit == 50 && (12..=20).contains(&period), "{leases}");
        }
    }

    #[test]
    fn a_vast_fleet_or_index_gets_a_longer_period() {
        assert_eq!(tenths(200_000_000, 1_000_000), (120, 300));
        assert_eq!(tenths(500_000_000, 0), (40, 200));
    }
}
