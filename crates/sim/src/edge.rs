//! Replicas that are given only the voters, and are too many for one tier.

use std::collections::BTreeMap;

use tidewater_consensus::Listing;
use tidewater_node::NodeConfig;
use tidewater_wire::NodeId;

use crate::machine::url;
use crate::scenario::Scenario;
use crate::world::World;

pub const MAX_EDGE: usize = 12;

impl World {
    /// Only beside few voters or in sites, where a second tier takes few replicas.
    pub fn build_edge(&mut self) {
        let voters = self.settings.layout.founders;
        let has_tiers = match self.scenario {
            Scenario::Random => voters <= 3 && self.dice.one_in(6),
            steered => matches!(steered, Scenario::ReplicaTiers | Scenario::Sites),
        };
        if !has_tiers {
            return;
        }
        let first_tier = 4 * (voters - 1).clamp(1, 2);
        for _ in 0..first_tier + 1 + self.dice.below(4) {
            let config = NodeConfig {
                replica_of: (0..voters).map(url).collect(),
                ..NodeConfig::default()
            };
            self.add_node(url(self.machines.len()), config);
        }
    }

    pub fn demand_tiers(&mut self) {
        self.demand("the replicas did not settle in their places", |world| {
            world.settled_places().is_some()
        });
        let places = self.settled_places().expect("it was demanded");
        if places.values().any(|source| places.contains_key(source)) {
            self.count("run: replicas settled in two tiers");
        }
    }

    /// If every replica is in every node's topology, and copies from the place that it has there.
    fn settled_places(&self) -> Option<BTreeMap<NodeId, NodeId>> {
        let machines = || self.machines.iter().filter(|machine| !machine.retired);
        let mut places = BTreeMap::new();
        for replica in machines().filter(|machine| machine.is_replica()) {
            let replica = replica.process.as_ref()?;
            let (id, source) = (replica.store.id, replica.driver.core.source()?);
            for machine in machines() {
                let listing = Listing::find(machine.process.as_ref()?.driver.core.topology(), id)?;
                match listing.assigned_source {
                    Some(place) if place != source.0 => return None,
                    Some(_) => places.insert(id, source),
                    None => None,
                };
            }
        }
        Some(places)
    }
}
