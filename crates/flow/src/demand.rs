//! Divides [write credit](crate::credit) between nodes by how much each writes.
//!
//! With equal shares, one busy node among a hundred has a hundredth of the credit while the others
//! leave most of theirs unused. So half of the credit is divided equally, which a node can use from
//! the first instant, and half in proportion to each node's *demand*: what it has lately written.
//! A node that is held back by its share writes all of it, so its demand and its share grow.

use std::time::Duration;

/// Demand is the weight that was written in the last period of this length.
const PERIOD: Duration = Duration::from_millis(500);
/// The unit of demand. A quiet node's is zero, so its load reports do not change.
const UNIT_WEIGHT: u64 = 16 << 10;

/// Measures one node's demand.
#[derive(Debug, Default)]
pub struct DemandMeter {
    period_start: Duration,
    /// The weight written in this period, and in each of the two before it.
    written: [u64; 3],
}

impl DemandMeter {
    /// Takes the [weight](crate::credit::weight) of writes that were proposed.
    pub fn record(&mut self, now: Duration, weight: u64) {
        let periods = self.periods_until(now);
        self.written = [0, 1, 2].map(|age| self.written_in(age, now));
        self.written[0] += weight;
        self.period_start += PERIOD * periods;
    }

    /// The figure to report to the leader, which adds up all the nodes'.
    pub fn demand(&self, now: Duration) -> u64 {
        self.written_in(1, now) / UNIT_WEIGHT
    }

    /// This node gets one part in so many, among `writers` nodes whose demands add up to `total`.
    pub fn parts(&self, now: Duration, writers: u32, total: u64) -> u32 {
        if total == 0 {
            return writers;
        }
        // A rise counts one period late, when `total` includes it. So the shares add up to one at most.
        let own = (self.demand(now)).min(self.written_in(2, now) / UNIT_WEIGHT);
        let equal = 1.0 / f64::from(writers.max(1));
        let proportional = own as f64 / total.max(own) as f64;
        (2.0 / (equal + proportional)).round() as u32
    }

    fn periods_until(&self, now: Duration) -> u32 {
        (now.saturating_sub(self.period_start)).div_duration_f64(PERIOD) as u32
    }

    /// The weight written `age` periods before the one that holds `now`.
    fn written_in(&self, age: u32, now: Duration) -> u64 {
        let index = age.checked_sub(self.periods_until(now));
        index.map_or(0, |index| self.written[index as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A node that wrote these weights in the first periods.
    fn meter(weights: &[u64]) -> DemandMeter {
        let mut meter = DemandMeter::default();
        for (period, &weight) in (0..).zip(weights) {
            meter.record(PERIOD * period, weight);
        }
        meter
    }

    #[test]
    fn busy_nodes_get_more_and_the_shares_add_up_to_the_whole() {
        let now = PERIOD * 2;
        let (busy, usual) = (meter(&[3 * MIB; 2]), meter(&[MIB / 4; 2]));
        let total = 5 * busy.demand(now) + 100 * usual.demand(now);
        let [busy, usual] = [busy, usual].map(|node| node.parts(now, 105, total));
        assert_eq!((busy, usual), (24, 127));
        let whole = 5.0 / f64::from(busy) + 100.0 / f64::from(usual);
        assert!((0.98..1.02).contains(&whole), "{whole}");
    }

    #[test]
    fn a_flood_elsewhere_leaves_a_node_half_of_an_equal_share() {
        assert_eq!(meter(&[]).parts(PERIOD, 100, u64::MAX), 200);
    }

    #[test]
    fn a_sudden_flood_gets_no_more_until_the_leader_can_have_counted_it() {
        let (steady, flooded) = (meter(&[MIB, MIB]), meter(&[MIB, 50 * MIB]));
        let total = 100 * steady.demand(PERIOD * 2);
        assert_eq!(flooded.parts(PERIOD * 2, 100, total), 100);
    }

    #[test]
    fn demand_ends_with_the_writes() {
        let mut meter = meter(&[MIB, MIB]);
        assert_eq!(meter.demand(PERIOD * 3), 0);
        meter.record(PERIOD * 1000, MIB);
        assert_eq!(meter.demand(PERIOD * 1000), 0);
        assert_eq!(meter.demand(PERIOD * 1001), 64);
    }
}
