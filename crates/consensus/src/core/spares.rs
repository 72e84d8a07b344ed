//! Spares.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::Core;
use crate::flow::KNOBS;

#[derive(Default)]
pub struct Spares {
    /// The followers that the leader counts on. Empty while it asks all.
    needed: Vec<NodeId>,
    /// The oldest entry that has been made since the last choice, and when.
    awaited: Option<(LogIndex, Duration)>,
    /// Those whose last append said that they are not needed.
    resting: Vec<NodeId>,
}

impl Spares {
    pub fn note_entry(&mut self, now: Duration, index: LogIndex, _committed: LogIndex) {
        self.awaited.get_or_insert((index, now));
    }

    pub fn note_sent(&mut self, to: NodeId) {
        self.resting.retain(|id| *id != to);
        if self.includes(to) {
            self.resting.push(to);
        }
    }

    fn includes(&self, id: NodeId) -> bool {
        !self.needed.is_empty() && !self.needed.contains(&id)
    }
}

impl Core {
    pub(in crate::core) fn is_spare(&self, id: NodeId) -> bool {
        self.spares.includes(id)
    }

    pub(super) fn choose_spares(&mut self) {
        let Some((index, since)) = self.spares.awaited else {
            return;
        };
        if self.now >= since + KNOBS.spare {
            self.spares.needed.clear();
        } else if self.committed() >= index && self.spares.needed.is_empty() && self.synced() >= index {
            let mut voters = self.other_voters();
            voters.retain(|id| self.acknowledged_by(*id) >= index);
            voters.truncate(self.members.current.majority() - 1);
            self.spares.needed = voters;
        }
        if self.committed() >= index {
            let (now, last) = (self.now, self.last_index());
            self.spares.awaited = (self.committed() < last).then_some((last, now));
        }
    }

    pub(super) fn call_on_spares(&mut self) {
        let spares = &mut self.spares;
        let Some((_, since)) = spares.awaited else {
            return;
        };
        if !spares.needed.is_empty() {
            self.is_due(since + KNOBS.spare);
            return;
        }
        for id in std::mem::take(&mut spares.resting) {
            if self.raft.prs().get(id.0).is_some() {
                self.check_follower(id);
            }
        }
        self.send_raft_messages();
    }
}
