//! Sends a few sessions elsewhere, when [`Rebalancer`] finds that this node has too many, and
//! limits how fast a slow replica sends all of its sessions away.
//!
//! A client is moved just after a renewal is answered, so it has a whole TTL to find another node.
//! It gets GOAWAY, and its watches and renewals end with Unavailable. Its other calls run to their
//! ends, so a place in a lock's queue is kept.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tidewater_flow::rebalance::{Rebalancer, Room};
use tidewater_wire::{Code, LeaseId, Status};

use super::{load::Load, recent::Recent};
use crate::backend::{Backend, Report};

pub(crate) const MOVED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has more than its share of clients; use another if there is one",
);
/// In seconds. A shorter session might not outlast a slow move.
const LEAST_TTL: i64 = 5;
/// A client that finds no other node is back by then.
const LONGEST_SEARCH: Duration = Duration::from_secs(10);

pub(crate) struct Sessions {
    streams: AtomicU32,
    /// How many more may be moved in this second.
    to_move: AtomicU32,
    /// How many more may be sent away in this second because the node is slow.
    to_evacuate: AtomicU32,
    others_have_shorter_lines: AtomicBool,
    /// Those that were sent away because the node is slow.
    pub evacuated: Recent<LeaseId>,
}

impl Default for Sessions {
    fn default() -> Self {
        Self {
            streams: 0.into(),
            to_move: 0.into(),
            to_evacuate: u32::MAX.into(),
            others_have_shorter_lines: false.into(),
            evacuated: Recent::new(LONGEST_SEARCH),
        }
    }
}

/// One open stream of renewals.
pub(crate) struct Seat<'a>(&'a Sessions);

impl Sessions {
    pub fn seat(&self) -> Seat<'_> {
        self.streams.fetch_add(1, Relaxed);
        Seat(self)
    }

    pub fn others_have_shorter_lines(&self) -> bool {
        self.others_have_shorter_lines.load(Relaxed)
    }

    /// Decides each second how many sessions may be moved. Never returns.
    pub async fn keep_balanced(&self, backend: &dyn Backend, load: &Load) {
        let (mut rebalancer, mut allowed) = (Rebalancer::default(), 0);
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let moved = allowed - self.to_move.swap(0, Relaxed);
            if moved > 0 {
                tracing::info!(moved, "sent sessions to less busy nodes");
            }
            backend.report(Report::Sessions {
                streams: self.streams.load(Relaxed),
                waiting: load.waiting(),
            });
            // This node's count is taken from the topology too, or it would be newer than the rest.
            let topology = backend.topology();
            let own =
                (topology.iter()).find(|it| it.is_serving && it.profile.member == backend.id().0);
            let room = own.and_then(|own| own.room_elsewhere(&topology));
            (self.to_evacuate).store(room.map_or(u32::MAX, Room::moves_per_second), Relaxed);
            let are_shorter = own.is_some_and(|own| own.others_have_shorter_lines(&topology));
            self.others_have_shorter_lines.store(are_shorter, Relaxed);
            let standing = own.and_then(|own| own.standing(&topology));
            // A move would wait in line behind a fleet that is starting, or for an election.
            let is_calm = !load.is_crowded() && backend.health().borrow().leader.is_some();
            allowed = match standing.filter(|_| is_calm) {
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
        ttl >= LEAST_TTL && take_one(&self.0.to_move)
    }

    /// For a session that has long waited here to resume its watches: whether it may try another line.
    pub fn may_change_lines(&self, ttl: i64) -> bool {
        ttl >= LEAST_TTL && self.may_evacuate()
    }

    /// On a node that sends all its sessions away: whether the others have room for this one yet.
    pub fn may_evacuate(&self) -> bool {
        take_one(&self.0.to_evacuate)
    }
}

fn take_one(allowance: &AtomicU32) -> bool {
    (allowance.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1))).is_ok()
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.streams.fetch_sub(1, Relaxed);
    }
}
