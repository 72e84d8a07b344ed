//! Finds out who would keep the cluster going, before a change of membership is judged.
//!
//! A member that has just stopped passes for up until an election timeout is over, and one whose disk
//! is full answers heartbeats for ever. So the leader logs an entry, and counts those who sync it. A
//! heartbeat will do if the change cannot commit without a majority of the new voters anyway. A leader
//! that is to be removed also needs a successor that hears a majority without it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::health::Condition;
use crate::{Core, MemberChange, Membership, Refusal};

pub struct RollCall {
    since: Duration,
    /// The next entry when the call began, if one is needed.
    pub entry: Option<LogIndex>,
    committed_at: Option<Duration>,
    /// By voter: those that it has heard since.
    hears: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl Core {
    /// `None` while some that matter may yet answer. The writes behind the change wait too.
    pub(super) fn judge_after_roll_call(
        &mut self,
        change: MemberChange,
    ) -> Option<Result<Membership, Refusal>> {
        let (now, entry) = (self.cx.now, self.last_index().next());
        let mut call = self.lead().roll_call.take().unwrap_or_else(|| {
            self.lead().next_heartbeat = now;
            let members = &self.members.current;
            let next = members.changed(change.clone(), |id| self.checkup().condition(id));
            RollCall {
                since: now,
                entry: next
                    .is_ok_and(|next| !members.is_proof_of(&next))
                    .then_some(entry),
                committed_at: None,
                hears: BTreeMap::new(),
            }
        });
        if Some(self.committed()) >= call.entry {
            call.committed_at.get_or_insert(now);
        }
        let is_quiet = |id| {
            (self.checkup().heard_follower(id)).is_some_and(|it| it.heard_at <= Some(call.since))
        };
        let answered = |id| match !is_quiet(id) && Some(self.acknowledged_by(id)) >= call.entry {
            true => self.checkup().condition(id),
            false => Condition::Down,
        };
        let are_silent = now >= call.since + self.cx.timing.health.silent_after;
        let may_answer = |id| match are_silent && is_quiet(id) {
            true => Condition::Down,
            false => self.checkup().condition(id),
        };
        let members = &self.members.current;
        let verdict = members.changed(change.clone(), answered).and_then(|next| {
            let has_leader = self.could_be_led(&next, &call, |id| answered(id).is_up());
            has_leader.then_some(next).ok_or(Refusal::WouldLoseQuorum)
        });
        let at_best = members.changed(change, may_answer);
        let is_over =
            (call.committed_at).is_some_and(|at| now >= at + self.checkup().sync_patience());
        if verdict == at_best || at_best.is_err() {
            return Some(at_best);
        }
        if is_over {
            return Some(verdict);
        }
        self.lead().roll_call = Some(call);
        None
    }

    fn could_be_led(
        &self,
        next: &Membership,
        call: &RollCall,
        is_up: impl Fn(NodeId) -> bool,
    ) -> bool {
        if next.is_voter(self.cx.config.id) {
            return true;
        }
        let up = || next.voters().filter(|id| is_up(*id));
        up().any(|candidate| {
            let hears = |id: &NodeId| {
                call.hears
                    .get(&candidate)
                    .is_some_and(|all| all.contains(id))
            };
            up().filter(|id| *id == candidate || hears(id)).count() >= next.majority()
        })
    }

    /// Takes a voter's probe, which covers the heartbeat before it.
    pub(in crate::core) fn note_unheard(&mut self, by: NodeId, unheard: &[u64]) {
        if let Some(follower) = self.follower_if_leading(by) {
            follower.unheard = Some(unheard.into());
        }
        if let Some(call) = self.role.leading_mut().and_then(|it| it.roll_call.as_mut())
            && self.cx.now >= call.since + self.cx.config.heartbeat
        {
            let heard = (self.members.current.voters()).filter(|id| !unheard.contains(&id.0));
            call.hears.entry(by).or_default().extend(heard);
        }
    }
}
