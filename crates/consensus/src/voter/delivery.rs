//! How far committed entries have been handed to the state machine, and how far it has applied them.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::LogIndex;

use crate::Limits;
use crate::flow::Window;

pub struct Delivery {
    delivered: LogIndex,
    applied: LogIndex,
    /// The state has something that waits for the lease clock, such as a lease.
    pub needs_ticks: bool,
    /// The commit index at start. Changes of membership up to it are known only once delivered.
    replay_through: LogIndex,
    unapplied: Window,
    /// The batches among those entries that this node proposed.
    own_unapplied: Window,
    /// Where each unapplied group of entries, or snapshot, ends, and when it was delivered.
    delivered_at: VecDeque<(LogIndex, Duration)>,
    next_snapshot_request: Duration,
    snapshot_requests: usize,
}

impl Delivery {
    pub fn new(applied: LogIndex, replay_through: LogIndex) -> Self {
        Self {
            delivered: applied,
            applied,
            // Until the node says otherwise: the checkpoint may hold leases.
            needs_ticks: true,
            replay_through,
            unapplied: Window::default(),
            own_unapplied: Window::default(),
            delivered_at: VecDeque::new(),
            next_snapshot_request: Duration::ZERO,
            snapshot_requests: 0,
        }
    }

    pub fn has_replayed(&self) -> bool {
        self.delivered >= self.replay_through
    }

    pub fn delivered(&self) -> LogIndex {
        self.delivered
    }

    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    pub fn has_room(&self, limits: Limits) -> bool {
        self.unapplied.bytes() < limits.queue
    }

    pub fn note_entry(&mut self, index: LogIndex) {
        assert_eq!(
            index,
            self.delivered.next(),
            "entries are delivered in order, once"
        );
        self.delivered = index;
    }

    /// The entry that was last noted holds a batch of this node's.
    pub fn note_own_batch(&mut self, bytes: usize) {
        self.own_unapplied.push(self.delivered, bytes);
    }

    /// The entries that have been noted since the last group leave as one.
    pub fn end_group(&mut self, bytes: usize, now: Duration) {
        self.unapplied.push(self.delivered, bytes);
        self.delivered_at.push_back((self.delivered, now));
    }

    pub fn note_snapshot(&mut self, index: LogIndex, now: Duration) {
        assert!(index > self.delivered, "a snapshot would undo entries");
        self.delivered = index;
        self.delivered_at.push_back((index, now));
        (self.next_snapshot_request, self.snapshot_requests) = (now, 0);
    }

    pub fn note_applied(&mut self, through: LogIndex) {
        assert!(
            through <= self.delivered,
            "an entry was applied before it was delivered"
        );
        self.applied = through;
        self.unapplied.release(through);
        self.own_unapplied.release(through);
        self.delivered_at.retain(|(last, _)| *last > through);
    }

    /// How long the oldest entry or snapshot that is not yet applied has waited.
    pub fn lag(&self, now: Duration) -> Duration {
        (self.delivered_at.front()).map_or(Duration::ZERO, |(_, at)| now - *at)
    }

    pub fn is_backlog_mostly_own(&self) -> bool {
        2 * self.own_unapplied.bytes() > self.unapplied.bytes()
    }

    /// If it is time to ask for a snapshot: how often it has been asked for.
    pub fn snapshot_turn(&self, now: Duration) -> Option<usize> {
        (now >= self.next_snapshot_request).then_some(self.snapshot_requests)
    }

    pub fn note_snapshot_request(&mut self, retry_at: Duration) {
        self.next_snapshot_request = retry_at;
        self.snapshot_requests += 1;
    }
}
