//! A leader under which nothing commits gives way, whatever the cause, if another could do better.
//!
//! It asks only who is not the cause: itself if it has synced its entries, the followers that are
//! waiting for it, and the voters that it does not hear though they do. If those are no majority, every
//! majority needs a disk or a link that is still at work, and an election would only add to the wait.

use tidewater_wire::NodeId;

use super::signals::OUTRUN_FACTOR;
use crate::Core;
use crate::core::checkup::Checkup;

impl Core {
    /// Notes since when each follower has held an entry that is not committed.
    pub(super) fn note_followers_ahead(&mut self) {
        let (now, committed) = (self.cx.now, self.committed());
        let leading = self.role.leading_mut().expect("this node leads");
        for (id, follower) in &mut leading.followers {
            let is_ahead = self.raft.matched(*id) > committed;
            follower.ahead_since = is_ahead.then(|| follower.ahead_since.unwrap_or(now));
        }
    }
}

impl Checkup<'_> {
    pub(in crate::core) fn stands_in_the_way(&self) -> bool {
        let patience = self.cx.timing.give_way.standstill_after;
        let syncs = (self.durability.sync_time * OUTRUN_FACTOR)
            .min(self.cx.timing.health.max_wait_for_syncs);
        let doubling = 2u32.saturating_pow(self.cooldowns.resignations_at(self.raft.committed()));
        if self.commit_stall() < patience.max(syncs).saturating_mul(doubling) {
            return false;
        }
        let (own, members) = (self.cx.config.id, &self.members.current);
        let unheard = Vec::from_iter(
            members
                .voters()
                .filter(|id| *id != own && !self.hears_follower(*id)),
        );
        let waiting = Vec::from_iter(
            self.heard_voters()
                .filter(|(id, _)| self.is_kept_waiting(*id)),
        );
        let hears_further = (waiting.iter())
            .filter_map(|(_, follower)| follower.unheard.as_ref())
            .any(|theirs| unheard.iter().any(|id| !theirs.contains(&id.0)));
        let blameless = usize::from(self.raft.synced() > self.raft.committed())
            + waiting.len()
            + unheard.len() * usize::from(hears_further);
        blameless >= members.majority()
    }

    /// Whether a follower is sent nothing, or synced the next entry early in the standstill.
    pub(super) fn is_kept_waiting(&self, id: NodeId) -> bool {
        let stall = self.commit_stall();
        let was_early = |since| stall.saturating_sub(self.cx.now - since) * OUTRUN_FACTOR <= stall;
        self.heard_follower(id).is_some_and(|follower| {
            follower.ahead_since.is_some_and(was_early)
                || follower.headway.is_some_and(|it| it.gets_nothing)
        })
    }
}
