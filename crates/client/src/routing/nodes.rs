//! The nodes that a client knows, and the order in which it tries them. It does no I/O.
//!
//! Each client shuffles the endpoints for itself, which spreads a fleet evenly. Nodes that were
//! learned from the cluster come after those that were given, and so do [remote](crate::routing::sites) ones.

use std::time::Duration;

use tokio::time::Instant;

use crate::transport::Endpoint;

/// For this long, a node that the client has left or dialled in vain comes after the others.
const SUSPICION_LASTS: Duration = Duration::from_secs(10);
/// A client that suspects this many local nodes takes their site for down.
const SUSPECTS_PER_SITE: usize = 2;

#[derive(Default)]
pub(crate) struct Nodes {
    all: Vec<Node>,
    in_use: Option<Endpoint>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Local,
    Remote,
    /// With the cluster that named it.
    Learned(u64),
}

struct Node {
    endpoint: Endpoint,
    origin: Origin,
    /// When it was last dialled or left.
    tried: Option<Instant>,
}

impl Nodes {
    /// An endpoint that is known already stays as it is.
    pub fn add(&mut self, endpoints: Vec<Endpoint>, origin: Origin) {
        for endpoint in endpoints {
            if self.origin_of(&endpoint).is_none() {
                self.all.push(Node {
                    endpoint,
                    origin,
                    tried: None,
                });
            }
        }
    }

    /// Replaces the endpoints that were learned before.
    pub fn learn(&mut self, cluster: u64, endpoints: &[Endpoint]) {
        self.all.retain(|node| !node.is_learned());
        self.add(endpoints.to_vec(), Origin::Learned(cluster));
    }

    pub fn forget_learned(&mut self, endpoint: &Endpoint) {
        self.all
            .retain(|node| !(node.is_learned() && node.endpoint == *endpoint));
    }

    pub fn origin_of(&self, endpoint: &Endpoint) -> Option<Origin> {
        let node = self.all.iter().find(|node| node.endpoint == *endpoint)?;
        Some(node.origin)
    }

    pub fn endpoints(&self, is_wanted: impl Fn(Origin) -> bool) -> Vec<Endpoint> {
        let wanted = self.all.iter().filter(|node| is_wanted(node.origin));
        wanted.map(|node| node.endpoint.clone()).collect()
    }

    /// Whether the client has remote endpoints, and this is not a local one.
    pub fn is_in_other_site(&self, endpoint: &Endpoint) -> bool {
        self.all.iter().any(|node| node.origin == Origin::Remote)
            && self.origin_of(endpoint) != Some(Origin::Local)
    }

    pub fn note_dial(&mut self, endpoint: &Endpoint, now: Instant) {
        let mut nodes = self.all.iter_mut();
        if let Some(node) = nodes.find(|node| node.endpoint == *endpoint) {
            node.tried = Some(now);
        }
    }

    pub fn settle_on(&mut self, endpoint: Endpoint, now: Instant) {
        if let Some(former) = self.in_use.replace(endpoint) {
            self.note_dial(&former, now);
        }
    }

    /// The best of the endpoints that this round of dials has not `passed` yet.
    pub fn next(&self, passed: &[Endpoint], now: Instant) -> Option<Endpoint> {
        let is_in_use = |node: &Node| Some(&node.endpoint) == self.in_use.as_ref();
        let is_suspect = |node: &Node| node.tried.is_some_and(|at| now < at + SUSPICION_LASTS);
        let local = self.all.iter().filter(|node| node.origin == Origin::Local);
        let is_site_down = local
            .filter(|node| is_in_use(node) || is_suspect(node))
            .count()
            >= SUSPECTS_PER_SITE;
        // The given endpoint in use may be a proxy, with the learned nodes behind a firewall. So it
        // waits for only one of them.
        let has_passed_learned =
            (self.all.iter()).any(|node| node.is_learned() && passed.contains(&node.endpoint));
        let rank = |node: &&Node| {
            let class = match node.origin {
                Origin::Learned(_) if is_in_use(node) => 5,
                Origin::Learned(_) if has_passed_learned => 4,
                _ if is_in_use(node) => 3,
                Origin::Learned(_) => 2,
                Origin::Local => u8::from(is_site_down),
                Origin::Remote => u8::from(!is_site_down),
            };
            (class, node.tried)
        };
        let left = self
            .all
            .iter()
            .filter(|node| !passed.contains(&node.endpoint));
        left.min_by_key(rank).map(|node| node.endpoint.clone())
    }
}

impl Node {
    fn is_learned(&self) -> bool {
        matches!(self.origin, Origin::Learned(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endpoint(host: u8) -> Endpoint {
        format!("127.0.0.{host}:1").parse().unwrap()
    }

    fn turn_of(host: u8, nodes: &mut Nodes, now: Instant) -> usize {
        let mut passed = Vec::new();
        while let Some(next) = nodes.next(&passed, now).filter(|it| *it != endpoint(host)) {
            nodes.note_dial(&next, now);
            passed.push(next);
        }
        passed.len()
    }

    #[test]
    fn remote_endpoints_come_first_only_while_two_local_ones_have_failed() {
        let (mut nodes, now) = (Nodes::default(), Instant::now());
        nodes.add((1..=4).map(endpoint).collect(), Origin::Local);
        nodes.add(vec![endpoint(4), endpoint(5)], Origin::Remote);
        assert_eq!(turn_of(5, &mut nodes, now), 2);
        assert_eq!(turn_of(5, &mut nodes, now), 0);
        nodes.settle_on(endpoint(1), now);
        assert_eq!(turn_of(5, &mut nodes, now + SUSPICION_LASTS), 1);
    }

    #[test]
    fn the_given_endpoint_in_use_waits_for_only_one_learned_one() {
        let (mut nodes, now) = (Nodes::default(), Instant::now());
        nodes.add(vec![endpoint(1)], Origin::Local);
        nodes.learn(1, &Vec::from_iter((2..=6).map(endpoint)));
        nodes.settle_on(endpoint(1), now);
        assert_eq!(turn_of(1, &mut nodes, now), 1);
    }
}
