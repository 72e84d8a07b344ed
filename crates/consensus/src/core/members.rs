//! Keeping Raft's voters in step with the newest committed membership that this node knows.
//!
//! Changes take effect when committed, one at a time. A log that holds two of them therefore
//! proves that the first is committed, which keeps a candidate from standing two changes behind.
//!
//! One of two voters cannot elect anybody. So the leader of two sends the promotion of a third only once
//! it has synced it. The other voter then needs no news of the commit: both have the entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term, errors::LOST_MAJORITY_CURE};

use super::Core;
use crate::health::Successor;
use crate::proto::{self, Body};
use crate::raft::State;
use crate::{
    Committed, Content, Event, FORMAT, Membership, Message, Occupant, Output, Position, Refusal,
};

#[derive(Default)]
pub struct Members {
    pub current: Membership,
    /// The membership before. A leader that has removed itself leads for a moment longer.
    previous: Membership,
    /// This incarnation has lost its place, with its member or to another.
    pub removed: bool,
    /// Once removed: the voters who are known to have it on disk, and when to tell them again.
    informed: BTreeSet<NodeId>,
    next_farewell: Duration,
    /// Once removed: a later change has committed, so a majority had heard of this one.
    is_superseded: bool,
    /// The voters at whose URLs, or in whose names, another lineage last spoke, and from when
    /// until when it was heard.
    foreign: BTreeMap<NodeId, RangeInclusive<Duration>>,
    /// By member: who last answered at its URL in place of another incarnation, and when.
    pub occupants: BTreeMap<NodeId, (NodeId, Duration)>,
    /// When to say that a majority's logs are missing.
    next_warning: Option<Duration>,
    /// By older format: when a node that knows no newer one, or feeds such a node, last reported.
    pub older_heard_at: BTreeMap<u8, Duration>,
    /// Changes in the log that are not known to be committed.
    logged: VecDeque<(LogIndex, Membership)>,
    /// The newest version that a start would find committed, whatever the peers say.
    pub saved: u64,
    /// Newer ones, each with its entry, whose commit has yet to be synced.
    unsaved: Vec<(LogIndex, u64)>,
    /// The version that ended this incarnation's wait for its vote.
    voter_since: u64,
    /// An entry, at or after a third voter's promotion, that its own term's leader had synced.
    synced_by_leader: Option<Position>,
}

impl Members {
    pub fn saved_at(version: u64) -> Self {
        Self {
            saved: version,
            ..Self::default()
        }
    }

    pub fn note_synced(&mut self, commit: LogIndex) {
        let synced = self.unsaved.extract_if(.., |(index, _)| *index <= commit);
        self.saved = synced.fold(self.saved, |saved, (_, version)| saved.max(version));
    }

    /// Until then, the leader could be the only one to remember that this node votes.
    pub fn has_saved_vote(&self) -> bool {
        self.saved >= self.voter_since
    }

    pub fn note_logged(&mut self, entry: Committed) {
        let at = entry.position.index;
        self.logged.retain(|(index, _)| *index < at);
        for batch in entry.batches {
            if let Content::Membership(membership) = batch.content {
                self.logged.push_back((at, membership));
            }
        }
    }

    /// What clients call this incarnation.
    pub fn member_of(&self, incarnation: NodeId) -> Option<NodeId> {
        (self.current.member_of(incarnation)).or_else(|| self.previous.member_of(incarnation))
    }

    /// Strangers that came and went in turn were never a majority.
    fn was_outnumbered_at(&self, moment: Duration) -> bool {
        let present = self
            .foreign
            .values()
            .filter(|heard| heard.contains(&moment));
        present.count() >= self.current.majority()
    }

    /// Voters who have not heard that the removal committed may still need this node for a majority.
    pub fn may_leave(&self) -> bool {
        self.removed && (self.is_superseded || self.informed.len() >= self.current.majority())
    }

    /// Whether a change that leaves two voters has yet to commit.
    pub fn awaits_a_pair(&self) -> bool {
        (self.logged.iter()).any(|(_, next)| next.voters().count() == 2)
    }

    /// The change that gives two voters a third, and its index, while it is not known to be committed.
    fn logged_third_voter(&self) -> Option<&(LogIndex, Membership)> {
        // In an earlier format, a leader of 0.5.0 does not sync the change first.
        let is_pair = self.current.format >= 6 && self.current.voters().count() == 2;
        (self.logged.front()).filter(|(_, next)| is_pair && next.voters().count() == 3)
    }

    /// Whether a leader must sync its entries before it sends them.
    pub fn is_promoting_third_voter(&self) -> bool {
        self.logged_third_voter().is_some()
    }

    /// Takes the end of an accepted append, whose leader knew `version` of the membership.
    pub fn note_append(&mut self, last: Position, version: u64) {
        let covers = |(index, _): &(LogIndex, _)| *index <= last.index;
        if version == self.current.version && self.logged_third_voter().is_some_and(covers) {
            self.synced_by_leader = Some(last);
        }
    }

    /// The leader may have restarted on a disk that has lost the entry.
    pub fn forget_leaders_sync(&mut self) {
        self.synced_by_leader = None;
    }

    /// The newest version in the log, committed or not.
    pub fn logged_version(&self) -> u64 {
        let logged = self.logged.back().map_or(0, |(_, next)| next.version);
        logged.max(self.current.version)
    }

    pub fn forget_logged(&mut self) {
        self.logged.clear();
    }
}

impl Core {
    /// The URL of `dialled` leads to another node. Call it at each attempt, a few times a second.
    pub fn handle_occupant(&mut self, dialled: NodeId, occupant: Occupant) {
        let current = &self.members.current;
        if current.is_foreign(occupant.lineage) {
            self.note_foreign(dialled);
        } else if current.member_of(dialled) == Some(occupant.member) {
            self.members.foreign.remove(&dialled);
            (self.members.occupants).insert(occupant.member, (occupant.id, self.now));
            self.warn_of_lost_logs();
        }
    }

    /// Says why there is no leader, if too many voters run with other logs than they voted with.
    fn warn_of_lost_logs(&mut self) {
        let current = &self.members.current;
        let is_lost = |voter: &NodeId| {
            let running = current.member_of(*voter).and_then(|member| {
                let is_mine = member == self.config.member;
                is_mine
                    .then_some(self.config.id)
                    .or(self.occupant_of(member))
            });
            running.is_some_and(|id| id != *voter)
        };
        let (voters, lost) = (
            current.voters().count(),
            current.voters().filter(is_lost).count(),
        );
        // A removed node is not told of later voters, and would take each for an empty disk.
        if self.leader().is_some() || self.members.removed || voters - lost >= current.majority() {
            self.members.next_warning = None;
            return;
        }
        // Copies of a majority's disks look the same, until they have all answered one another.
        let patience = self.timing.membership.lost_logs_warning_after;
        if self.now >= *self.members.next_warning.get_or_insert(self.now + patience) {
            self.members.next_warning = Some(self.now + patience * 3);
            tracing::warn!(
                "{lost} of {voters} voters have empty disks, or copies. For empty ones waiting \
                 will not help: mount them, or {LOST_MAJORITY_CURE}"
            );
        }
    }

    /// Until it has replayed its log, and today's voters have had time to dial it, a node may be
    /// counting against voters of long ago. It can serve nobody meanwhile.
    pub(super) fn is_among_strangers(&self) -> bool {
        let patience = self.timing.membership.outnumbered_after;
        (self.now.checked_sub(patience)).is_some_and(|then| self.members.was_outnumbered_at(then))
            && (self.delivery.has_replayed() || self.delivery.delivered >= self.replayable())
    }

    pub(super) fn occupant_of(&self, member: NodeId) -> Option<NodeId> {
        let (id, seen_at) = self.members.occupants.get(&member)?;
        (self.now < *seen_at + self.timing.membership.sighting_lapse).then_some(*id)
    }

    fn note_foreign(&mut self, peer: NodeId) {
        if !self.members.current.is_voter(peer) {
            return;
        }
        let heard = self.members.foreign.entry(peer).or_insert_with(|| {
            tracing::warn!(%peer, "ignoring a peer that has the data of another cluster");
            self.now..=self.now
        });
        *heard = *heard.start()..=self.now;
    }

    /// The newest format known to this node and to all that have reported to it in the last `span`.
    pub(super) fn least_format_within(&self, span: Duration) -> u8 {
        (self.members.older_heard_at.iter())
            .find(|(_, at)| self.now < **at + span)
            .map_or(FORMAT, |(format, _)| *format)
    }

    pub(super) fn other_members(&self) -> Vec<NodeId> {
        self.members
            .current
            .members
            .keys()
            .copied()
            .filter(|id| *id != self.config.id)
            .collect()
    }

    pub(super) fn other_voters(&self) -> Vec<NodeId> {
        self.members
            .current
            .voters()
            .filter(|id| *id != self.config.id)
            .collect()
    }

    /// Raft would take another cluster's log for this one's wherever the terms happen to agree.
    pub(super) fn admits(&mut self, from: NodeId, message: &Message) -> bool {
        if !self.members.current.is_foreign(message.lineage) {
            self.members.foreign.remove(&from);
            return true;
        }
        self.note_foreign(from);
        // Any reply lets the sender count how many differ from it.
        if matches!(message.body, Body::Survey(_) | Body::Pull(_)) {
            self.send(from, Body::Load(proto::Load::default()));
        }
        false
    }

    /// Until an entry of its own commits, a leader may be rivalled by a change that it never saw.
    pub(super) fn may_change_members(&self) -> bool {
        self.members.logged.is_empty() && self.raft.has_committed_in_term()
    }

    pub(super) fn record_verdict(
        &mut self,
        verdict: Result<Membership, Refusal>,
    ) -> proto::Content {
        match verdict {
            Ok(membership) => proto::Content::Membership((&membership).into()),
            Err(refusal) => {
                self.count(Event::ChangeRefused);
                proto::Content::Refused(refusal.into())
            }
        }
    }

    pub(super) fn adopt_committed_changes(&mut self) {
        while let Some((index, _)) = self.members.logged.front()
            && (*index <= self.committed() || self.members.logged.len() > 1)
        {
            if self.role.is_leader() && self.raft.state() == State::Leader {
                // The last chance to tell a member that it has been removed.
                self.announce_commit();
            }
            if let Some((index, membership)) = self.members.logged.pop_front() {
                self.adopt_logged_members(index, membership);
            }
        }
    }

    /// For one of two voters that has lost its leader. It leaves the commit index alone, since that
    /// leader could still confirm a read at a lower one.
    pub(super) fn adopt_promotion_that_both_hold(&mut self) {
        let is_synced_here =
            |last: &mut Position| last.index <= self.raft.synced() && self.raft.log().holds(*last);
        if let Some(last) = self.members.synced_by_leader.take_if(is_synced_here)
            && self.raft.is_voter()
            && let Some((index, next)) = self.members.logged_third_voter()
            && *index <= last.index
        {
            self.adopt_members(next.clone());
        }
    }

    /// For a committed change that is in the log at `index`.
    pub(super) fn adopt_logged_members(&mut self, index: LogIndex, membership: Membership) {
        self.durability.write_commit(index);
        self.members.unsaved.push((index, membership.version));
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
            self.send(peer, Body::Members((&self.members.current).into()));
        }
        older
    }

    /// A learner with no leader may have been promoted or removed without hearing of it.
    pub(super) fn ask_for_members(&mut self) {
        for peer in self.other_voters() {
            self.send(peer, Body::Members((&self.members.current).into()));
        }
    }

    pub(super) fn poll_farewell(&mut self) {
        if self.members.removed
            && !self.members.may_leave()
            && self.is_due(self.members.next_farewell)
        {
            self.members.next_farewell = self.now + self.config.heartbeat;
            self.ask_for_members();
            self.send_surveys(Term(0), false);
        }
    }

    /// The voters that it knows may be replaced before they answer, so any peer's word counts.
    pub(super) fn handle_after_removal(&mut self, from: NodeId, body: Body) {
        let members = &mut self.members;
        let version = match body {
            Body::Answer(answer) => {
                let version = answer.membership.version;
                let saved = answer.saved_version;
                if members.current.is_voter(from) && saved >= members.current.version {
                    members.informed.insert(from);
                } else if saved < version {
                    let soon = self.now + self.config.heartbeat / 16;
                    members.next_farewell = members.next_farewell.min(soon);
                }
                version
            }
            Body::Raft(message) => message.members,
            _ => return,
        };
        members.is_superseded |= version > members.current.version;
    }

    pub(super) fn adopt_members(&mut self, membership: Membership) {
        if membership.version <= self.members.current.version {
            return;
        }
        let removed = self.is_left_out_of(&membership);
        if removed && let Some(successor) = self.successor(Successor::Any) {
            self.raft.send_timeout_now(successor);
        }
        // Votes gathered so far were counted against other voters.
        let standing = matches!(self.raft.state(), State::Candidate | State::PreCandidate);
        if removed || standing {
            self.become_follower(self.term());
        }

        self.count(Event::MembersChanged);
        self.set_members(membership);
    }

    /// An incarnation that has taken no part since it started has lost nothing, and waits instead.
    fn is_left_out_of(&self, membership: &Membership) -> bool {
        !self.config.replica
            && !membership.members.contains_key(&self.config.id)
            && (self.has_passed() || !membership.has_member(self.config.member))
    }

    pub(super) fn set_members(&mut self, membership: Membership) {
        self.members.removed |= self.is_left_out_of(&membership);
        self.members
            .foreign
            .retain(|id, _| membership.is_voter(*id));
        (self.survey_state.peer_runs).retain(|id, _| membership.members.contains_key(id));
        // Each was seen against the incarnations of its time.
        self.members.occupants.clear();
        let old = std::mem::replace(&mut self.members.current, membership.clone());
        let own = old.members.get(&self.config.id);
        if own.is_none_or(|seat| seat.awaits_vote) && membership.is_voter(self.config.id) {
            self.members.voter_since = membership.version;
        }
        self.raft.set_members(&old, &membership);
        self.members.previous = old;
        self.out.push(Output::Peers(membership));
    }
}
