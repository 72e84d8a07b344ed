//! Judges members by whether their work moves, since a node whose disk hangs still answers.
//!
//! Load slows every node, and must cause no election. So a leader holds a wait against itself only if
//! it is several times as long as a follower's, and against a link only if nothing at all passes.

use std::time::Duration;

use tidewater_wire::NodeId;

use super::{Follower, OUTRUN_FACTOR};
use crate::Core;
use crate::core::headway::WAIT_UNIT;
use crate::membership::Condition;

/// A learner this close to the commit index, about a second under load, may be promoted.
const CAUGHT_UP_ENTRIES: u64 = 1000;

impl Core {
    pub(in crate::core) fn condition(&self, id: NodeId) -> Condition {
        if id == self.config.id {
            return Condition::Current;
        }
        let Some(follower) = self.heard_follower(id) else {
            return Condition::Down;
        };
        let acknowledged = self.acknowledged_by(id).0;
        let has_stood = |(_, since)| self.now >= since + self.sync_patience();
        if follower.recovering {
            Condition::Recovering
        } else if follower.stands_at.is_some_and(has_stood)
            || follower.headway.is_some_and(|headway| headway.is_stuck)
        {
            Condition::Stuck
        } else if acknowledged == 0 || acknowledged + CAUGHT_UP_ENTRIES < self.committed().0 {
            Condition::Behind
        } else {
            Condition::Current
        }
    }

    /// How long after the commit a follower with a disk like this one may take to acknowledge.
    pub(super) fn sync_patience(&self) -> Duration {
        (self.timing.health.log_stalled_after).max(self.durability.sync_time * OUTRUN_FACTOR)
    }

    pub(super) fn note_standstills(&mut self) {
        let (now, committed) = (self.now, self.committed());
        let unheard = Vec::from_iter(
            self.members
                .current
                .voters()
                .filter(|id| self.is_unheard(*id)),
        );
        let leading = self.role.leading_mut().expect("this node leads");
        for (id, follower) in &mut leading.followers {
            if unheard.contains(id) {
                follower.unheard_until = now + self.timing.health.writes_blocked_for;
            }
            let acknowledged = self.raft.matched(*id);
            let still = follower.stands_at.filter(|(at, _)| *at == acknowledged);
            follower.stands_at =
                still.or((acknowledged < committed).then_some((acknowledged, now)));
        }
    }

    /// Whether it could stand, and then do the job.
    fn is_fit(&self, id: NodeId) -> bool {
        self.condition(id).is_up() && self.heard_follower(id).is_some_and(|it| !it.not_serving)
    }

    pub(in crate::core) fn fittest(&self, voters: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        voters.max_by_key(|id| (self.is_fit(*id), self.acknowledged_by(*id)))
    }

    pub(in crate::core) fn best_follower(&self) -> Option<NodeId> {
        self.fittest(self.heard_voters().map(|(id, _)| id))
    }

    fn heard_voters(&self) -> impl Iterator<Item = (NodeId, &Follower)> {
        (self.members.current.voters()).filter_map(|id| Some((id, self.heard_follower(id)?)))
    }

    /// A voter that has applied what this node is stuck at, and has not lately waited nearly as long.
    pub(super) fn follower_that_outapplies(&self) -> Option<NodeId> {
        if !self.is_stuck() {
            return None;
        }
        let patience = |follower: &Follower| match follower.headway {
            Some(headway) if follower.applied > self.delivery.applied => {
                WAIT_UNIT * headway.longest_wait * OUTRUN_FACTOR
            }
            _ => Duration::MAX,
        };
        let ahead = (self.heard_voters())
            .filter(|(id, follower)| self.is_fit(*id) && patience(follower) <= self.apply_stall());
        self.fittest(ahead.map(|(id, _)| id))
    }

    /// How long this leader's entries have waited without any being committed.
    pub(in crate::core) fn commit_stall(&self) -> Duration {
        (self.role.leading()).map_or(Duration::ZERO, |leading| self.now - leading.last_commit_at)
    }

    /// Whether only small messages pass on links that every majority needs, as when full-sized
    /// packets are dropped.
    pub(in crate::core) fn is_blocked(&self) -> bool {
        let has_stalled = self.commit_stall() >= self.blocked_after();
        let (mut open, mut blocked) = (1, 0);
        for (id, follower) in self.heard_voters() {
            let gets_nothing = follower.headway.is_some_and(|headway| headway.gets_nothing);
            let lacks_entries = has_stalled && self.acknowledged_by(id) < self.last_index();
            match (gets_nothing && lacks_entries) || self.now < follower.unheard_until {
                true => blocked += 1,
                false => open += 1,
            }
        }
        blocked > 0 && open < self.members.current.majority()
    }
}
