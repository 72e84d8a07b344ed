//! Lets the followers that are not needed for a majority put off their syncs.
//!
//! A sync is the dearest part of a round, and three of five are enough. So while rounds are busy and
//! commits quick, the leader counts on the followers that made the last one. The others, the *spares*,
//! get an entry when they are [owed](super::audience) its commit, and gather many for one sync. If an
//! entry is late, all are asked to sync at once, and the next quick commit picks the followers anew.
//!
//! This changes only when a follower syncs. It still acknowledges nothing before that.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::Membership;
use crate::context::Context;
use crate::flow::ROUND_PATIENCE;
use crate::raft::Raft;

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
    /// Those whose last append let them put off their sync.
    resting: Vec<NodeId>,
}

impl Spares {
    /// Calling on the spares makes a busy cluster busier, so what is usual there must not count as late.
    fn late_after(&self) -> Duration {
        (2 * self.usual_commit).clamp(ROUND_PATIENCE, LATE_AT_THE_LATEST)
    }

    pub fn includes(&self, id: NodeId) -> bool {
        !self.needed.is_empty() && !self.needed.contains(&id)
    }

    pub fn note_append(&mut self, id: NodeId, lets_rest: bool) {
        assert!(!lets_rest || self.includes(id), "a majority never rests");
        self.resting.retain(|other| *other != id);
        self.resting.extend(lets_rest.then_some(id));
    }

    pub fn choose(&mut self, cx: &Context, raft: &Raft, members: &Membership) {
        let Some((index, since)) = self.timed else {
            return;
        };
        let (is_committed, waited) = (raft.committed() >= index, cx.now - since);
        // A follower that has turned slow by degrees is never late, so the usual time is checked too.
        if waited >= self.late_after() || self.usual_commit > ROUND_PATIENCE {
            self.needed.clear();
        } else if is_committed
            && waited < ROUND_PATIENCE
            && raft.synced() >= index
            && self.needed.is_empty()
        {
            self.needed = members.voters_but(cx.config.id);
            self.needed.retain(|id| raft.matched(*id) >= index);
            self.needed.truncate(members.majority() - 1);
        }
        if is_committed {
            self.timed = None;
            let others = self.usual_commit * (COMMITS_AVERAGED - 1);
            self.usual_commit = (others + waited.min(LATE_AT_THE_LATEST)) / COMMITS_AVERAGED;
        }
    }

    /// The resting followers that must now be asked to sync. Call it after the appends of a poll,
    /// since any of those wakes a spare too.
    pub fn take_called(&mut self, cx: &mut Context, raft: &Raft) -> Vec<NodeId> {
        if raft.committed() == raft.last_index() {
            return Vec::new();
        }
        let (_, since) = *self.timed.get_or_insert((raft.last_index(), cx.now));
        if self.needed.is_empty() {
            return std::mem::take(&mut self.resting);
        }
        cx.wake_by(since + self.late_after());
        Vec::new()
    }
}
