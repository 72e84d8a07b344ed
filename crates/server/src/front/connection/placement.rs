//! Whether a running session stays on this node.
//!
//! That is decided just after a renewal is answered, when its client has a whole TTL in which to move.
//! One that knows no other node comes back, and is answered again.

use tidewater_wire::{LeaseId, Status, errors};

use super::Connection;
use crate::resources::rebalancing::{MOVED, Seat};

/// One stream of renewals.
pub(crate) struct Placement<'a> {
    connection: &'a Connection,
    seat: Seat<'a>,
    /// The shortest that it has been told, in seconds.
    least_ttl: i64,
}

impl<'a> Placement<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            seat: connection.shard.server.sessions.seat(),
            least_ttl: i64::MAX,
        }
    }

    /// Admits a new connection at once if it renews a session that this node has just sent away. Its
    /// client has found no other node, and its grants are in doubt until it has read their keys again.
    /// The line of a slow node moves too slowly for that, and the node has carried this client before.
    pub fn note_renewal(&self, lease: LeaseId) {
        let Connection { shard, start, .. } = self.connection;
        if !start.is_admitted()
            && shard.health().badly_linked
            && let Some(left) = shard.server.sessions.evacuated.added_at(&lease)
            && !start.has_queued_before(left)
        {
            start.admit_out_of_turn();
        }
    }

    pub fn note_answer(&mut self, ttl: i64) {
        self.least_ttl = self.least_ttl.min(ttl);
    }

    /// Call it when `lease` has just been answered, and no other is waiting. The error ends the stream.
    pub fn decide(&self, lease: LeaseId) -> Result<(), Status> {
        let (connection, seat) = (self.connection, &self.seat);
        if connection.shard.health().badly_linked && seat.may_evacuate() {
            connection.shard.server.sessions.evacuated.add(lease);
            return Err(errors::BADLY_LINKED);
        }
        let is_rebalanced = || connection.is_quiet() && seat.must_move(self.least_ttl);
        let changes_lines =
            || connection.start.should_change_lines() && seat.may_change_lines(self.least_ttl);
        if connection.moves_unnoticed() && (is_rebalanced() || changes_lines()) {
            connection.usage.client.was_moved.set(true);
            connection.send_elsewhere();
            return Err(MOVED);
        }
        Ok(())
    }
}
