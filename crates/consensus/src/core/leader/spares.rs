//! Lets the followers that are not needed for a majority put off their syncs.
//!
//! A sync is the dearest part of a round, and three of five are enough. So while rounds are busy and
//! commits quick, the leader counts on the followers that made the last one. The others, the *spares*,
//! get and apply every entry as soon as anyone, but gather many for one sync. If an entry is late, all
//! are asked to sync at once, and the next quick commit picks the followers anew.
//!
//! This changes only when a follower syncs. It still acknowledges nothing before that.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::flow::ROUND_PATIENCE;
use crate::{Core, Event};

#[derive(Default)]
pub struct Spares {
    /// The followers that the leader counts on. While there are none, nobody is spare.
    needed: Vec<NodeId>,
    /// The uncommitted entry that is being timed, and when it will be late.
    timed: Option<(LogIndex, Duration)>,
}

impl Spares {
    pub fn includes(&self, id: NodeId) -> bool {
        !self.needed.is_empty() && !self.needed.contains(&id)
    }
}

impl Core {
    /// Whether the append that is leaving for `id` lets it put off its sync. One that is being
    /// probed gets nothing more until it has answered.
    pub(in crate::core) fn lets_rest(&mut self, id: NodeId) -> bool {
        let progress = self.raft.progress(id);
        let is_spare = progress.is_some_and(|it| it.is_replicating())
            && (self.role.leading()).is_some_and(|it| it.pacer.is_busy() && it.spares.includes(id));
        if let Some(follower) = self.follower_if_leading(id) {
            follower.is_resting = is_spare;
        }
        is_spare
    }

    pub(super) fn choose_spares(&mut self) {
        let Some((index, late_at)) = self.lead().spares.timed else {
            return;
        };
        let is_committed = self.committed() >= index;
        if self.now >= late_at {
            self.lead().spares.needed.clear();
        } else if is_committed && self.synced() >= index && self.lead().spares.needed.is_empty() {
            let mut needed = self.other_voters();
            needed.retain(|id| self.acknowledged_by(*id) >= index);
            needed.truncate(self.members.current.majority() - 1);
            self.lead().spares.needed = needed;
        }
        if is_committed {
            self.lead().spares.timed = None;
        }
    }

    /// Follows the appends of this poll, since any of them wakes a spare too.
    pub(super) fn call_on_spares(&mut self) {
        let (newest, late_at) = (self.last_index(), self.now + ROUND_PATIENCE);
        if self.committed() == newest {
            return;
        }
        let leading = self.lead();
        let (_, late_at) = *leading.spares.timed.get_or_insert((newest, late_at));
        if !leading.spares.needed.is_empty() {
            self.deadline = self.deadline.min(late_at);
            return;
        }
        let followers = leading.followers.iter_mut();
        let resting =
            followers.filter_map(|(id, it)| std::mem::take(&mut it.is_resting).then_some(*id));
        for id in Vec::from_iter(resting) {
            if self.raft.progress(id).is_some() {
                self.count(Event::SparesCalled);
                self.raft.send_empty_append(id);
            }
        }
        self.send_raft_messages();
    }
}
