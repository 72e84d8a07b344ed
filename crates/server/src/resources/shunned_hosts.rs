//! The hosts that a cut-off node has just sent away, and does not greet for a while.
//!
//! etcd's Go client logs in before each stream, and gives its calls to its nodes in turn. A login is
//! repeated until it reaches a node that serves, so the stream always goes to the node after that
//! one. A refusal cannot break this loop: the cut-off node must leave the client's rotation. The
//! client dials again at once, on any shard, and only its address tells it from others.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use super::recent::Recent;

/// That client opens a stream of renewals every 0.5 s, so it gets past eight such nodes.
const SHUNNED_FOR: Duration = Duration::from_secs(4);

pub(crate) struct ShunnedHosts(Recent<IpAddr>);

impl Default for ShunnedHosts {
    fn default() -> Self {
        Self(Recent::new(SHUNNED_FOR))
    }
}

impl ShunnedHosts {
    pub fn add(&self, host: IpAddr) {
        self.0.add(host);
    }

    pub fn until(&self, host: IpAddr) -> Option<Instant> {
        self.0.added_at(&host).map(|at| at + SHUNNED_FOR)
    }
}
