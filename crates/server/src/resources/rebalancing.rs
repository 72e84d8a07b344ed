//! Sends a few sessions elsewhere, when [`Rebalancer`] finds that this node has too many.
//!
//! A client is moved just after a renewal is answered, so it has a whole TTL to find another node.
//! It gets GOAWAY, and its watches and renewals end with Unavailable. Its other calls run to their
//! ends, so a place in a lock's queue is kept.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tidewater_flow::rebalance::{Rebalancer, Standing};
use tidewater_node::{Listing, Node};
use tidewater_wire::{Code, NodeId, Status};

use super::load::Load;

pub(crate) const MOVED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has more than its share of clients; use another if there is one",
);
/// In seconds. A shorter session might not outlast a slow move.
const LEAST_TTL: i64 = 5;

#[derive(Default)]
pub(crate) struct Sessions {
    streams: AtomicU32,
    /// How many more may be moved in this second.
    to_move: AtomicU32,
}

/// One open stream of renewals.
pub(crate) struct Seat<'a>(&'a Sessions);

impl Sessions {
    pub fn seat(&self) -> Seat<'_> {
        self.streams.fetch_add(1, Relaxed);
        Seat(self)
    }

    /// Decides each second how many sessions may be moved. Never returns.
    pub async fn keep_balanced(&self, node: &Node, load: &Load) {
        let (mut rebalancer, mut allowed) = (Rebalancer::default(), 0);
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let moved = allowed - self.to_move.swap(0, Relaxed);
            if moved > 0 {
                tracing::info!(moved, "sent sessions to less busy nodes");
            }
            node.report_sessions(self.streams.load(Relaxed));
            // A move would wait in line behind a fleet that is starting, or for an election.
            let is_calm = !load.is_crowded() && node.health().borrow().leader.is_some();
            allowed = match standing(&node.topology(), node.id()).filter(|_| is_calm) {
                Some(standing) => rebalancer.step(Instant::now(), standing, moved),
                None => 0,
            };
            self.to_move.store(allowed, Relaxed);
        }
    }
}

impl Seat<'_> {
    /// Whether this stream is one of those to move. `ttl` is the shortest that it has renewed.
    pub fn must_move(&self, ttl: i64) -> bool {
        let take_one = |left: u32| left.checked_sub(1);
        ttl >= LEAST_TTL && (self.0.to_move.fetch_update(Relaxed, Relaxed, take_one)).is_ok()
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.streams.fetch_sub(1, Relaxed);
    }
}

/// Replicas are compared with replicas and members with members, since a fleet is given one or the other.
/// This node's count is taken from the topology too, or it would be newer than the rest.
fn standing(topology: &[Listing], member: NodeId) -> Option<Standing> {
    let fit = || (topology.iter()).filter(|listing| listing.is_fit() && !listing.is_badly_linked);
    let own = fit().find(|listing| listing.profile.member == member.0)?;
    let alike = || fit().filter(|other| other.is_replica == own.is_replica);
    Some(Standing {
        sessions: own.sessions,
        all_sessions: alike().map(|node| u64::from(node.sessions)).sum(),
        nodes: alike().count() as u32,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_that_sends_its_sessions_away_has_no_share_to_be_sent_back() {
        let topology = [(1, 1000), (2, 1000), (3, 0)].map(|(member, sessions)| {
            let mut listing = Listing {
                is_serving: true,
                is_badly_linked: sessions == 0,
                sessions,
                ..Listing::default()
            };
            listing.profile.member = member;
            listing
        });
        let own = standing(&topology, NodeId(1)).unwrap();
        assert_eq!((own.all_sessions, own.nodes), (2000, 2));
    }
}
