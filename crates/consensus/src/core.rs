//! The core's inputs.
#![allow(unused_variables)]
use crate::*;
use bytes::Bytes;
use std::time::Duration;
use tidewater_wire::{LogIndex, NodeId};

/// One member or replica. Give it any number of inputs, then call [`poll`](Self::poll) once.
/// `now` is monotonic time since any fixed moment.
pub struct Core;

impl Core {
    pub fn new(config: Config, recovered: Recovered, now: Duration) -> Self {
        Self
    }
    /// Runs timers, starts the rounds that are due, and appends all pending work to `out`.
    pub fn poll(&mut self, now: Duration, out: &mut Vec<Output>) {}
    /// When to poll again if no input comes first.
    pub fn next_deadline(&self) -> Duration {
        Duration::ZERO
    }
    pub fn handle_message(&mut self, from: NodeId, message: Message, now: Duration) {}
    /// A connection to `peer` was reset or refused. Only a hint, which speeds up failover.
    pub fn handle_unreachable(&mut self, peer: NodeId) {}
    /// The batch comes back in `Output::Apply` with this origin and seq, in order, or (after 7 s) as `Output::Abandoned`.
    pub fn propose(&mut self, payload: Bytes) -> Result<Seq, Overloaded> {
        Err(Overloaded)
    }
    /// From any node. Comes back like a batch, as `Content::Membership` or `Content::Refused`.
    pub fn propose_change(&mut self, change: MemberChange) -> Result<Seq, Overloaded> {
        Err(Overloaded)
    }
    /// Retried until confirmed; the caller keeps its own time limit.
    pub fn read(&mut self) -> Ticket {
        Ticket(0)
    }
    pub fn handle_synced(&mut self, through: WriteId) {}
    /// The leader logs empty entries to move the lease clock only while `has_leases`.
    pub fn handle_applied(&mut self, through: LogIndex, has_leases: bool) {}
    /// Answers every `Output::Fetch`. No entries means that they are trimmed or unreadable.
    pub fn handle_fetched(&mut self, from: LogIndex, entries: Vec<Entry>) {}
    /// A pulled checkpoint is durable. If true: install it after everything output so far and before what
    /// follows, then call `handle_applied`. The core resets the log by a `Write`. If false, it is not needed.
    pub fn handle_snapshot(&mut self, position: Position, membership: Membership) -> bool {
        false
    }
    /// Call before dropping entries up to `through`, which a durable checkpoint must include.
    pub fn trim(&mut self, through: LogIndex) {}
    /// The earliest entry that a peer in touch has yet to get: trimming it forces a snapshot.
    pub fn needed_by_peers(&self) -> Option<LogIndex> {
        None
    }
    /// Reports expire after half an election timeout or so; send one about every heartbeat.
    pub fn report_front_end(&mut self, lag: Duration, has_clients: bool) {}
    /// `None` picks the best follower. Success shows in the status; the attempt ends after an election timeout.
    pub fn transfer_leadership(&mut self, to: Option<NodeId>) -> Result<(), TransferError> {
        Ok(())
    }
    /// For a replica: the nodes to prefer as its source (members or replicas). It falls back on all members.
    pub fn set_sources(&mut self, sources: Vec<NodeId>) {}
    pub fn origin(&self) -> Origin {
        Origin::default()
    }
    pub fn status(&self) -> Status {
        Status::default()
    }
    pub fn committed(&self) -> LogIndex {
        LogIndex(0)
    }
    pub fn last_index(&self) -> LogIndex {
        LogIndex(0)
    }
}
