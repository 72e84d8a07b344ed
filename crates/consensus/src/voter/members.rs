//! The newest committed membership that this node knows, and the changes that its log holds.
//!
//! Changes take effect when committed, one at a time. A log that holds two of them therefore
//! proves that the first is committed, which keeps a candidate from standing two changes behind.
//!
//! One of two voters cannot elect anybody. So the leader of two sends the promotion of a third only once
//! it has synced it. The other voter then needs no news of the commit: both have the entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, errors::LOST_MAJORITY_CURE};

use crate::context::Context;
use crate::proto::Body;
use crate::raft::Raft;
use crate::{Committed, Content, FORMAT, Membership, Occupant, Position};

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
    /// The voters, present or awaited, at whose URLs or in whose names another lineage last spoke, and
    /// from when until when it was heard.
    foreign: BTreeMap<NodeId, RangeInclusive<Duration>>,
    /// By member: who last answered at its URL in place of another incarnation, and when.
    occupants: BTreeMap<NodeId, (NodeId, Duration)>,
    /// When to say that a majority's logs are missing.
    next_warning: Option<Duration>,
    /// By older format: when a node that knows no newer one, or feeds such a node, last reported.
    older_heard_at: BTreeMap<u8, Duration>,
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

    /// Strangers that came and went in turn were never a majority. Nor is one on the wrong disk a
    /// majority of a restored cluster, whose other members have yet to get their votes.
    pub fn was_outnumbered_at(&self, moment: Duration) -> bool {
        let current = &self.current;
        let is_stranger = |id: &NodeId| self.foreign.get(id).is_some_and(|it| it.contains(&moment));
        let entitled = || (current.members.iter()).filter(|(_, seat)| seat.is_entitled());
        let all = BTreeSet::from_iter(entitled().map(|(_, seat)| seat.id));
        let strangers = entitled().filter_map(|(id, seat)| is_stranger(id).then_some(seat.id));
        current.voters().filter(is_stranger).count() >= current.majority()
            && BTreeSet::from_iter(strangers).len() > all.len() / 2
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

    pub fn note_occupant(
        &mut self,
        cx: &Context,
        has_leader: bool,
        dialled: NodeId,
        occupant: Occupant,
    ) {
        let current = &self.current;
        if current.is_foreign(occupant.lineage) {
            self.note_foreign(cx, dialled);
        } else if current.member_of(dialled) == Some(occupant.member) {
            self.foreign.remove(&dialled);
            (self.occupants).insert(occupant.member, (occupant.id, cx.now));
            self.warn_of_lost_logs(cx, has_leader);
        }
    }

    /// Says why there is no leader, if too many voters run with other logs than they voted with.
    fn warn_of_lost_logs(&mut self, cx: &Context, has_leader: bool) {
        let current = &self.current;
        let is_lost = |voter: &NodeId| {
            let running = current.member_of(*voter).and_then(|member| {
                let is_mine = member == cx.config.member;
                is_mine
                    .then_some(cx.config.id)
                    .or(self.occupant_of(cx, member))
            });
            running.is_some_and(|id| id != *voter)
        };
        let (voters, lost) = (
            current.voters().count(),
            current.voters().filter(is_lost).count(),
        );
        // A removed node is not told of later voters, and would take each for an empty disk.
        if has_leader || self.removed || voters - lost >= current.majority() {
            self.next_warning = None;
            return;
        }
        // Copies of a majority's disks look the same, until they have all answered one another.
        let patience = cx.timing.membership.lost_logs_warning_after;
        if cx.now >= *self.next_warning.get_or_insert(cx.now + patience) {
            self.next_warning = Some(cx.now + patience * 3);
            tracing::warn!(
                "{lost} of {voters} voters have empty disks, or copies. For empty ones waiting \
                 will not help: mount them, or {LOST_MAJORITY_CURE}"
            );
        }
    }

    pub fn occupant_of(&self, cx: &Context, member: NodeId) -> Option<NodeId> {
        let (id, seen_at) = self.occupants.get(&member)?;
        (cx.now < *seen_at + cx.timing.membership.sighting_lapse).then_some(*id)
    }

    /// The members at whose URLs another incarnation has been seen.
    pub fn occupied(&self) -> impl Iterator<Item = NodeId> {
        self.occupants.keys().copied()
    }

    /// Whether a message of this lineage is from this cluster.
    pub fn admits(&mut self, cx: &Context, from: NodeId, lineage: u64) -> bool {
        let is_foreign = self.current.is_foreign(lineage);
        match is_foreign {
            true => self.note_foreign(cx, from),
            false => _ = self.foreign.remove(&from),
        }
        !is_foreign
    }

    fn note_foreign(&mut self, cx: &Context, peer: NodeId) {
        if !self.current.is_entitled(peer) {
            return;
        }
        let heard = self.foreign.entry(peer).or_insert_with(|| {
            tracing::warn!(%peer, "ignoring a peer that has the data of another cluster");
            cx.now..=cx.now
        });
        *heard = *heard.start()..=cx.now;
    }

    /// Takes the newest format that a reporting node, and all that it feeds, know.
    pub fn note_format(&mut self, format: u8, now: Duration) {
        if format < FORMAT {
            self.older_heard_at.insert(format, now);
        }
    }

    /// The newest format known to this node and to all that have reported to it in the last `span`.
    pub fn least_format_within(&self, cx: &Context, span: Duration) -> u8 {
        (self.older_heard_at.iter())
            .find(|(_, at)| cx.now < **at + span)
            .map_or(FORMAT, |(format, _)| *format)
    }

    /// The same, for this node's own reports.
    pub fn format_to_report(&self, cx: &Context) -> u32 {
        (self.least_format_within(cx, cx.timing.membership.sighting_lapse)).into()
    }

    pub fn has_logged_change(&self) -> bool {
        !self.logged.is_empty()
    }

    /// Whether the oldest logged change is known to be committed.
    pub fn has_committed_change(&self, committed: LogIndex) -> bool {
        (self.logged.front()).is_some_and(|(index, _)| *index <= committed || self.logged.len() > 1)
    }

    pub fn pop_change(&mut self) -> Option<(LogIndex, Membership)> {
        self.logged.pop_front()
    }

    /// For a committed change at `index`, whose commit has yet to be synced.
    pub fn note_unsaved(&mut self, index: LogIndex, version: u64) {
        self.unsaved.push((index, version));
    }

    /// The promotion of a third voter, if this voter and its leader have both synced it.
    pub fn take_promotion_that_both_hold(&mut self, raft: &Raft) -> Option<Membership> {
        let is_synced_here =
            |last: &mut Position| last.index <= raft.synced() && raft.log().holds(*last);
        let last = self.synced_by_leader.take_if(is_synced_here)?;
        let (index, next) = self.logged_third_voter()?;
        (raft.is_voter() && *index <= last.index).then(|| next.clone())
    }

    /// Whether a removed node should tell the voters so again.
    pub fn take_farewell_turn(&mut self, cx: &mut Context) -> bool {
        let is_due = self.removed && !self.may_leave() && cx.is_due(self.next_farewell);
        if is_due {
            self.next_farewell = cx.now + cx.config.heartbeat;
        }
        is_due
    }

    /// The voters that it knows may be replaced before they answer, so any peer's word counts.
    pub fn handle_after_removal(&mut self, cx: &Context, from: NodeId, body: Body) {
        let version = match body {
            Body::Answer(answer) => {
                let version = answer.membership.version;
                let saved = answer.saved_version;
                if self.current.is_voter(from) && saved >= self.current.version {
                    self.informed.insert(from);
                } else if saved < version {
                    let soon = cx.now + cx.config.heartbeat / 16;
                    self.next_farewell = self.next_farewell.min(soon);
                }
                version
            }
            Body::Raft(message) => message.members,
            _ => return,
        };
        self.is_superseded |= version > self.current.version;
    }

    /// Makes `membership` the current one, here and in Raft.
    pub fn replace(&mut self, cx: &mut Context, raft: &mut Raft, membership: Membership) {
        let is_first = self.current.members.is_empty();
        assert!(
            is_first || membership.version > self.current.version,
            "memberships only move on"
        );
        self.foreign.retain(|id, _| membership.is_entitled(*id));
        // Each was seen against the incarnations of its time.
        self.occupants.clear();
        let own = self.current.members.get(&cx.config.id);
        if own.is_none_or(|seat| seat.awaits_vote) && membership.is_voter(cx.config.id) {
            self.voter_since = membership.version;
        }
        raft.set_members(&self.current, &membership);
        cx.speak_for(&membership);
        self.previous = std::mem::replace(&mut self.current, membership);
    }
}
