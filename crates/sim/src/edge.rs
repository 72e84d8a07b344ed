//! Replicas that are given only the voters, and are more than those.

use tidewater_consensus::Listing;
use tidewater_node::NodeConfig;

use crate::machine::url;
use crate::scenario::Scenario;
use crate::world::World;

pub const MAX_EDGE: usize = 12;

impl World {
    /// Only beside few voters or in sites, where few replicas are many.
    pub fn build_edge(&mut self) {
        let voters = self.settings.layout.founders;
        let has_many = match self.scenario {
            Scenario::Random => voters <= 3 && self.dice.one_in(6),
            steered => matches!(steered, Scenario::ManyReplicas | Scenario::Sites),
        };
        if !has_many {
            return;
        }
        let least = 4 * (voters - 1).clamp(1, 2);
        for _ in 0..least + 1 + self.dice.below(4) {
            let config = NodeConfig {
                replica_of: (0..voters).map(url).collect(),
                ..NodeConfig::default()
            };
            self.add_node(url(self.machines.len()), config);
        }
    }

    pub fn demand_listed_replicas(&mut self) {
        self.demand("a replica has no source, or is not listed", |world| {
            world.settled_replicas().is_some()
        });
        if self.settled_replicas() > Some(MAX_EDGE / 2) {
            self.count("run: many replicas settled");
        }
    }

    /// Their number, if every node's topology has each with the source that it copies from.
    fn settled_replicas(&self) -> Option<usize> {
        let machines = || self.machines.iter().filter(|machine| !machine.retired);
        let replicas = machines().filter(|machine| machine.is_replica());
        for replica in replicas.clone() {
            let replica = replica.process.as_ref()?;
            let (id, source) = (replica.store.id, replica.driver.core.source()?);
            for machine in machines() {
                let listing = Listing::find(machine.process.as_ref()?.driver.core.topology(), id)?;
                listing.source.filter(|&it| it == source.0)?;
            }
        }
        Some(replicas.count())
    }
}
