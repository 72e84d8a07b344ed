//! Replacing a leader that a majority [suspects](crate::voter::suspicion).

use tidewater_wire::{NodeId, Term};

use super::Core;
use crate::health::Replacement;
use crate::proto::Suspicion;

impl Core {
    pub(super) fn handle_suspicion(&mut self, from: NodeId, suspicion: Suspicion) {
        if self.members.current.is_voter(from) && Term(suspicion.term) == self.term() {
            self.suspicions.note(&self.cx, from, Term(suspicion.term));
        }
    }

    /// Why this voter would have its leader replaced, if it would.
    pub(super) fn suspicion(&self) -> Option<Replacement> {
        // Lateness may come with the job, so it shares the cooldown of a leader's own step-down.
        let may_boycott = self.suspicions.may_boycott(self.cx.now)
            && self.cooldowns.allows_step_down_in(self.term(), self.cx.now);
        (self.checkup().health_of_leader().reasons_to_replace())
            .find(|reason| !reason.is_heard || may_boycott)
    }

    pub(super) fn poll_suspicion(&mut self) {
        let (now, term) = (self.cx.now, self.term());
        if self.suspicions.end_boycott(now, term) {
            self.cooldowns.note_step_down(now, &self.cx.timing.give_way);
        }
        if self.suspicions.is_boycotting(&self.cx, term) {
            return (self.suspicions).announce(&mut self.cx, &self.members.current, term);
        }
        let Some(leader) = self.upstream_peer().filter(|_| self.raft.is_voter()) else {
            return;
        };
        let Some(reason) = self.suspicion() else {
            self.cx.is_due(self.checkup().leader_is_silent_at());
            return;
        };
        (self.suspicions).announce(&mut self.cx, &self.members.current, term);
        if (self.suspicions).have_majority(&self.cx, &self.members.current, term) {
            self.replace_leader(leader, reason);
        }
    }

    fn replace_leader(&mut self, leader: NodeId, reason: Replacement) {
        tracing::warn!(%leader, "a majority has given up on the leader: {}", reason.reason);
        self.cx.count(reason.event);
        self.monitors.leader.note_replaced();
        if reason.is_heard {
            self.suspicions.begin_boycott(&self.cx, self.raft.term());
        }
        self.give_up_on(leader);
    }
}
