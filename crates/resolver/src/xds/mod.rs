//! An xDS management server, for Envoy and for gRPC's `xds:///NAME` targets.
//!
//! It speaks version 3 of the state-of-the-world protocol. A gRPC client asks for a listener, which
//! names a cluster, which names an assignment of endpoints. All three have the same name. The first
//! two follow from the name alone, so only assignments depend on the store. Envoy has listeners of
//! its own, and asks for assignments, or for every cluster.

mod messages;
mod resources;
mod serve;
mod subscriptions;
#[cfg(test)]
mod tests;

pub use messages::DiscoveryRequest;
pub use resources::ResourceType;
pub use serve::serve_connection;
pub use subscriptions::Subscriptions;
