//! The hosts that a cut-off node has just sent away, and does not greet for a while.
//!
//! etcd's Go client logs in before each stream, and gives its calls to its nodes in turn. A login is
//! repeated until it reaches a node that serves, so the stream always goes to the node after that
//! one. A refusal cannot break this loop: the cut-off node must leave the client's rotation. The
//! client dials again at once, on any shard, and only its address tells it from others.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// That client opens a stream of renewals every 0.5 s, so it gets past eight such nodes.
const SHUNNED_FOR: Duration = Duration::from_secs(4);
/// A full table is emptied.
const MAX_HOSTS: usize = 65_536;

#[derive(Default)]
pub(crate) struct ShunnedHosts(Mutex<HashMap<IpAddr, Instant>>);

impl ShunnedHosts {
    pub fn add(&self, host: IpAddr) {
        let mut hosts = self.0.lock();
        if hosts.len() >= MAX_HOSTS {
            hosts.clear();
        }
        hosts.insert(host, Instant::now() + SHUNNED_FOR);
    }

    pub fn until(&self, host: IpAddr) -> Option<Instant> {
        let until = self.0.lock().get(&host).copied();
        until.filter(|&until| Instant::now() < until)
    }
}
