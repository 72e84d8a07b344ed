//! Nodes that ask to stop, and the bound on how many the leader lets.

use std::time::Duration;

use tidewater_flow::placement::{Fitness, Reading};

use crate::dice::SECOND;
use crate::world::World;

/// A front end that lags this much has lost its clients' packets too.
pub fn reading_after(lag: Duration) -> Reading {
    let fitness = match lag {
        Duration::ZERO => Fitness::Well,
        lag if lag < SECOND => Fitness::Strained,
        _ => Fitness::Sick,
    };
    Reading {
        fitness,
        ..Reading::default()
    }
}

impl World {
    /// Whatever topology a node holds, most nodes of a kind take clients if any has stopped.
    pub fn check_permits(&mut self, machine: usize) {
        let topology = self.process(machine).driver.core.topology().clone();
        for is_replica in [false, true] {
            let kind = topology.iter().filter(|it| it.is_replica == is_replica);
            if kind.clone().any(|it| it.is_stopped()) {
                let open = kind.clone().filter(|it| it.is_serving && !it.is_stopped());
                assert!(
                    open.count() * 2 > kind.count(),
                    "P8: half of the nodes are stopped or out"
                );
                self.count("placement: a sick node had a permit to stop");
            } else if kind.clone().any(|it| it.is_needed) {
                self.count("placement: a sick node was refused a permit");
            }
        }
    }
}
