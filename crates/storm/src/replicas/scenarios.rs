//! The fleets with replicas, and the bounds that they must meet.
//!
//! The model has one apply thread, which 400,000 instances fill. Those fleets must get through, slowly.

use std::time::Duration;

use super::{Outcome, Relief, Setting, costs};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub setting: Setting,
    /// With a bound, the expiry must also finish. `None` asks only that every instance gets ready and keeps its session.
    pub max_ready_p99: Option<Duration>,
}

impl Scenario {
    pub fn is_met_by(&self, outcome: &Outcome) -> bool {
        let is_within = |bound| outcome.ready_p99 <= bound && outcome.expiry_late.is_some();
        outcome.never_ready == 0
            && outcome.sessions_lost == 0
            && self.max_ready_p99.is_none_or(is_within)
    }
}

const FAILOVER_AT: Option<Duration> = Some(Duration::from_secs(6));

/// A fleet with one replica for each 4,000 instances.
const fn fleet(instances: usize, failover_at: Option<Duration>) -> Setting {
    Setting {
        instances,
        replicas: instances / 4_000,
        replica_speed: 1.0,
        renewal_cost: costs::APPLY_RENEWAL,
        failover_at,
        looks_up_repeats: true,
        shares_by_demand: true,
        withheld: None,
        relief: Relief::ALL,
        seed: 1,
    }
}

pub const BLIP: Scenario = Scenario {
    name: "100,000",
    setting: fleet(100_000, None),
    max_ready_p99: Some(Duration::from_secs(2)),
};

pub const FAILOVER: Scenario = Scenario {
    name: "200,000, failover",
    setting: fleet(200_000, FAILOVER_AT),
    max_ready_p99: Some(Duration::from_secs(5)),
};

pub const TENFOLD_BLIP: Scenario = Scenario {
    name: "400,000",
    setting: fleet(400_000, None),
    max_ready_p99: Some(Duration::from_secs(20)),
};

pub const TENFOLD_FAILOVER: Scenario = Scenario {
    name: "400,000, failover",
    setting: fleet(400_000, FAILOVER_AT),
    max_ready_p99: Some(Duration::from_secs(25)),
};

/// The replicas have room for the running fleet, but not for its starts at their full rate.
pub const TENFOLD_ALL_SLOW: Scenario = Scenario {
    name: "400,000, every replica slow",
    setting: Setting {
        replica_speed: 0.7,
        ..fleet(400_000, None)
    },
    max_ready_p99: None,
};

/// Hosts withhold far more from some replicas than from others.
pub const STARVED: Scenario = Scenario {
    name: "200,000, failover, starved",
    setting: Setting {
        withheld: Some((0.45, 0.85)),
        ..FAILOVER.setting
    },
    max_ready_p99: None,
};

pub const ALL: [Scenario; 6] = [
    BLIP,
    FAILOVER,
    TENFOLD_BLIP,
    TENFOLD_FAILOVER,
    TENFOLD_ALL_SLOW,
    STARVED,
];
