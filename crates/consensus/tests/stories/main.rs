//! The core's behaviour, one scenario at a time. The simulator covers their combinations.

mod batches;
mod cluster;
mod divergence;
mod downgrades;
mod elections;
mod expiry_bounds;
mod failover;
mod grants;
mod headway;
mod incarnations;
mod lease_clock;
mod links;
mod log_fetch;
mod mass_expiry;
mod members;
mod messages;
mod old_disks;
mod pipes;
mod reads;
mod reboots;
mod recovery;
mod relays;
mod replicas;
mod sites;
mod spares;
mod tiers;
