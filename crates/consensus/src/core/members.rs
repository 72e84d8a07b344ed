//! Keeping Raft's voters in step with the [membership](crate::voter::members), and telling peers of it.

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::health::Successor;
use crate::proto::{self, Body};
use crate::raft::State;
use crate::{Event, Membership, Message, Occupant, Output, Refusal};

impl Core {
    /// The URL of `dialled` leads to another node. Call it at each attempt, a few times a second.
    pub fn handle_occupant(&mut self, dialled: NodeId, occupant: Occupant) {
        let has_leader = self.leader().is_some();
        (self.members).note_occupant(&self.cx, has_leader, dialled, occupant);
    }

    /// Until it has replayed its log, and today's voters have had time to dial it, a node may be
    /// counting against voters of long ago. It can serve nobody meanwhile.
    pub(super) fn is_among_strangers(&self) -> bool {
        let patience = self.cx.timing.membership.outnumbered_after;
        (self.cx.now.checked_sub(patience))
            .is_some_and(|then| self.members.was_outnumbered_at(then))
            && (self.delivery.has_replayed() || self.delivery.delivered() >= self.replayable())
    }

    pub(super) fn other_members(&self) -> Vec<NodeId> {
        self.members
            .current
            .members
            .keys()
            .copied()
            .filter(|id| *id != self.cx.config.id)
            .collect()
    }

    pub(super) fn other_voters(&self) -> Vec<NodeId> {
        self.members.current.voters_but(self.cx.config.id)
    }

    /// Raft would take another cluster's log for this one's wherever the terms happen to agree.
    pub(super) fn admits(&mut self, from: NodeId, message: &Message) -> bool {
        if self.members.admits(&self.cx, from, message.lineage) {
            return true;
        }
        // Any reply lets the sender count how many differ from it.
        if matches!(message.body, Body::Survey(_) | Body::Pull(_)) {
            let load = proto::Load {
                format: self.members.format_to_report(&self.cx),
                ..proto::Load::default()
            };
            self.cx.send(from, Body::Load(load));
        }
        false
    }

    /// Until an entry of its own commits, a leader may be rivalled by a change that it never saw.
    pub(super) fn may_change_members(&self) -> bool {
        !self.members.has_logged_change() && self.raft.has_committed_in_term()
    }

    pub(super) fn record_verdict(
        &mut self,
        verdict: Result<Membership, Refusal>,
    ) -> proto::Content {
        match verdict {
            Ok(membership) => proto::Content::Membership((&membership).into()),
            Err(refusal) => {
                self.cx.count(Event::ChangeRefused);
                proto::Content::Refused(refusal.into())
            }
        }
    }

    pub(super) fn adopt_committed_changes(&mut self) {
        while self.members.has_committed_change(self.committed()) {
            if self.role.is_leader() && self.raft.state() == State::Leader {
                // The last chance to tell a member that it has been removed.
                self.announce_commit();
            }
            if let Some((index, membership)) = self.members.pop_change() {
                self.adopt_logged_members(index, membership);
            }
        }
    }

    /// For one of two voters that has lost its leader. It leaves the commit index alone, since that
    /// leader could still confirm a read at a lower one.
    pub(super) fn adopt_promotion_that_both_hold(&mut self) {
        if let Some(next) = self.members.take_promotion_that_both_hold(&self.raft) {
            self.adopt_members(next);
        }
    }

    /// For a committed change that is in the log at `index`.
    pub(super) fn adopt_logged_members(&mut self, index: LogIndex, membership: Membership) {
        self.durability.write_commit(index);
        self.members.note_unsaved(index, membership.version);
        self.adopt_members(membership);
    }

    pub(super) fn handle_members(&mut self, from: NodeId, membership: Membership) {
        self.teach_members(from, membership.version);
        // A leader that has to be told of a change has been deposed.
        if membership.version > self.members.current.version && self.role.is_leader() {
            self.become_follower(self.term());
        }
        self.adopt_members(membership);
    }

    /// Tells `peer` the membership if the `version` that it knows is older, and says whether so.
    pub(super) fn teach_members(&mut self, peer: NodeId, version: u64) -> bool {
        let older = version < self.members.current.version;
        if older {
            self.cx
                .send(peer, Body::Members((&self.members.current).into()));
        }
        older
    }

    /// A learner with no leader may have been promoted or removed without hearing of it.
    pub(super) fn ask_for_members(&mut self) {
        for peer in self.other_voters() {
            self.cx
                .send(peer, Body::Members((&self.members.current).into()));
        }
    }

    pub(super) fn poll_farewell(&mut self) {
        if self.members.take_farewell_turn(&mut self.cx) {
            self.ask_for_members();
            self.send_surveys(Term(0), false);
        }
    }

    pub(super) fn adopt_members(&mut self, membership: Membership) {
        if membership.version <= self.members.current.version {
            return;
        }
        let removed = self.is_left_out_of(&membership);
        if removed && let Some(successor) = self.checkup().successor(Successor::Any) {
            self.raft.send_timeout_now(successor);
        }
        // Votes gathered so far were counted against other voters.
        let standing = matches!(self.raft.state(), State::Candidate | State::PreCandidate);
        if removed || standing {
            self.become_follower(self.term());
        }

        self.cx.count(Event::MembersChanged);
        self.set_members(membership);
    }

    /// An incarnation that has taken no part since it started has lost nothing, and waits instead.
    fn is_left_out_of(&self, membership: &Membership) -> bool {
        !self.cx.config.replica
            && !membership.members.contains_key(&self.cx.config.id)
            && (self.has_passed() || !membership.has_member(self.cx.config.member))
    }

    pub(super) fn set_members(&mut self, membership: Membership) {
        self.members.removed |= self.is_left_out_of(&membership);
        (self.survey_state.peer_runs).retain(|id, _| membership.members.contains_key(id));
        (self.members).replace(&mut self.cx, &mut self.raft, membership.clone());
        self.cx.emit(Output::Peers(membership));
    }
}
