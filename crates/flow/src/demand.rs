//! Divides [write credit](crate::credit) between nodes by how much each writes.
//!
//! With equal shares, one busy node among a hundred has a hundredth of the credit while the others
//! leave most of theirs unused. So half of the credit is divided equally, which a node can use from
//! the first instant, and half in proportion to each node's *demand*: what it has lately written.
//! A node that is held back by its share writes all of it, so its demand and its share grow.

use std::time::Duration;

/// Demand is the weight that was written in the last whole period of this length.
const PERIOD: Duration = Duration::from_millis(500);

/// Measures one node's demand.
#[derive(Debug, Default)]
pub struct DemandMeter {
    period: u128,
    /// The weight written in that period, and in the one before it.
    written: u64,
    written_before: u64,
}

impl DemandMeter {
    /// Takes the [weight](crate::credit::weight) of writes that were proposed.
    pub fn record(&mut self, now: Duration, weight: u64) {
        if period_at(now) > self.period {
            (self.written_before, self.written) = (self.demand(now), 0);
            self.period = period_at(now);
        }
        self.written += weight;
    }

    pub fn demand(&self, now: Duration) -> u64 {
        match period_at(now).saturating_sub(self.period) {
            0 => self.written_before,
            1 => self.written,
            _ => 0,
        }
    }
}

fn period_at(now: Duration) -> u128 {
    now.as_millis() / PERIOD.as_millis()
}

/// One node's demand and the sum of all nodes', from one list, so that their shares add up to the whole.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub own: u64,
    pub total: u64,
}

impl Demand {
    /// This node gets one part in so many, where an equal share would be one part in `nodes`.
    pub fn parts(self, nodes: u32) -> u32 {
        if self.total == 0 {
            return nodes;
        }
        let equal = 1.0 / f64::from(nodes.max(1));
        let proportional = self.own as f64 / self.total as f64;
        (2.0 / (equal + proportional)).round() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_nodes_get_more_and_the_shares_add_up_to_the_whole() {
        let total = 5 * 12 + 100;
        let [busy, usual] = [12, 1].map(|own| Demand { own, total }.parts(105));
        assert_eq!((busy, usual), (24, 127));
        let whole = 5.0 / f64::from(busy) + 100.0 / f64::from(usual);
        assert!((0.98..1.02).contains(&whole), "{whole}");
    }

    #[test]
    fn a_flood_elsewhere_leaves_a_node_half_of_an_equal_share() {
        let (own, total) = (0, u64::MAX);
        assert_eq!(Demand { own, total }.parts(100), 200);
        assert_eq!(Demand::default().parts(100), 100);
    }

    #[test]
    fn demand_is_that_of_the_last_whole_period() {
        let mut meter = DemandMeter::default();
        meter.record(PERIOD / 2, 3);
        meter.record(PERIOD, 5);
        meter.record(PERIOD * 3 / 2, 2);
        assert_eq!([1, 2, 3].map(|at| meter.demand(PERIOD * at)), [3, 7, 0]);
        meter.record(PERIOD * 1000, 9);
        assert_eq!([1000, 1001].map(|at| meter.demand(PERIOD * at)), [0, 9]);
    }
}
