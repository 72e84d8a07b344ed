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

/// An entry is late once it has taken twice the usual time, or this long.
const LATE_AT_THE_LATEST: Duration = Duration::from_millis(3);
/// The usual time of a commit is an average over about this many.
const COMMITS_AVERAGED: u32 = 8;

#[derive(Default)]
pub struct Spares {
    /// The followers that the leader counts on. While there are none, nobody is spare.
    needed: Vec<NodeId>,
    /// The uncommitted entry that is being timed, and since when.
    timed: Option<(LogIndex, Duration)>,
    usual_commit: Duration,
}

impl Spares {
    /// Calling on the spares makes a busy cluster busier, so what is usual there must not count as late.
    fn late_after(&self) -> Duration {
        (2 * self.usual_commit).clamp(ROUND_PATIENCE, LATE_AT_THE_LATEST)
    }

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
        let Some((index, since)) = self.lead().spares.timed else {
            return;
        };
        let is_committed = self.committed() >= index;
        let waited = self.cx.now - since;
        // A follower that has turned slow by degrees is never late, so the usual time is checked too.
        let spares = &self.lead().spares;
        if waited >= spares.late_after() || spares.usual_commit > ROUND_PATIENCE {
            self.lead().spares.needed.clear();
        } else if is_committed
            && waited < ROUND_PATIENCE
            && self.synced() >= index
            && self.lead().spares.needed.is_empty()
        {
            let mut needed = self.other_voters();
            needed.retain(|id| self.acknowledged_by(*id) >= index);
            needed.truncate(self.members.current.majority() - 1);
            self.lead().spares.needed = needed;
        }
        if is_committed {
            let spares = &mut self.lead().spares;
            spares.timed = None;
            let others = spares.usual_commit * (COMMITS_AVERAGED - 1);
            spares.usual_commit = (others + waited.min(LATE_AT_THE_LATEST)) / COMMITS_AVERAGED;
        }
    }

    /// Follows the appends of this poll, since any of them wakes a spare too.
    pub(super) fn call_on_spares(&mut self) {
        let (newest, now) = (self.last_index(), self.cx.now);
        if self.committed() == newest {
            return;
        }
        let leading = self.lead();
        let (_, since) = *leading.spares.timed.get_or_insert((newest, now));
        let late_at = since + leading.spares.late_after();
        if !leading.spares.needed.is_empty() {
            self.cx.wake_by(late_at);
            return;
        }
        let followers = leading.followers.iter_mut();
        let resting =
            followers.filter_map(|(id, it)| std::mem::take(&mut it.is_resting).then_some(*id));
        for id in Vec::from_iter(resting) {
            if self.raft.progress(id).is_some() {
                self.cx.count(Event::SparesCalled);
                self.raft.send_empty_append(id);
            }
        }
        self.send_raft_messages();
    }
}
