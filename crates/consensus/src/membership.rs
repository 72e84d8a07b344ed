//! Who the members are, and which changes to that are allowed.
//!
//! The leader judges a change, and logs either the whole new membership or its refusal. Any node
//! may therefore adopt a committed membership from anywhere, if its version is higher.
//!
//! Operators and clients see *members*. Raft sees *incarnations*, each of which is one log of one
//! member. A member has at most one that votes, and at most one that does not.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message as _;
use tidewater_wire::planted::Bug;
use tidewater_wire::{Ancestry, NodeId};

use crate::health::Condition;
use crate::{DecodeError, proto};

/// The newest format of entries and messages.
pub const FORMAT: u8 = 7;
/// The most members, learners included. Replicas are not members.
const MAX_MEMBERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    /// Zero at the founding, and one more with each change.
    pub version: u64,
    /// A random number drawn at the founding, which tells this cluster from any other with the same
    /// flags. Zero in a cluster of format 1 that has yet to make its first change.
    pub lineage: u64,
    /// What every node understands. Nothing newer may be logged.
    pub format: u8,
    /// Of a cluster that was founded with learners: no node serves until so many vote. Zero from then
    /// on.
    pub least_voters: usize,
    /// Where the cluster came from, if a restore of format 4 or later made it. It never changes.
    pub ancestry: Option<Ancestry>,
    /// What the members tell those of the cluster that this one replaced. Only the node reads it. It is
    /// set once: at the founding, or after the move to format 6.
    pub notice: Bytes,
    /// By incarnation.
    pub members: BTreeMap<NodeId, Member>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub peer_urls: Vec<String>,
    pub learner: bool,
    /// A learner that the leader promotes unasked, and that operators see as a voter.
    pub awaits_vote: bool,
}

impl Member {
    /// Whether it votes, or will once it has caught up.
    pub fn is_entitled(&self) -> bool {
        !self.learner || self.awaits_vote
    }
}

/// It names a member, whatever its incarnations are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberChange {
    /// The id must never have been used in this cluster.
    Add {
        id: NodeId,
        peer_urls: Vec<String>,
        learner: bool,
    },
    Remove {
        id: NodeId,
        /// The version of the membership in which the caller found that it can be spared.
        checked: Option<u64>,
    },
    Update {
        id: NodeId,
        peer_urls: Vec<String>,
        /// The version of the membership in which the caller found the move safe.
        checked: Option<u64>,
    },
    Promote {
        id: NodeId,
    },
    /// Sets the [notice](Membership::notice), if there is none. Propose it only from format 6 on.
    Notice(Bytes),
}

/// Why the leader refused a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, prost::Enumeration)]
#[repr(i32)]
pub enum Refusal {
    #[error("a member has that id")]
    IdExists = 1,
    #[error("a member has that peer URL")]
    PeerUrlExists = 2,
    #[error("no member has that id")]
    NotFound = 3,
    #[error("that member is not a learner")]
    NotLearner = 4,
    #[error("that learner has not caught up")]
    LearnerBehind = 5,
    #[error("too few of the voters would be up")]
    WouldLoseQuorum = 6,
    #[error("the cluster has {MAX_MEMBERS} members already")]
    TooManyMembers = 7,
    /// Format 1 cannot read this one.
    #[error("the members changed meanwhile")]
    Outdated = 8,
}

impl Membership {
    pub fn voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members
            .iter()
            .filter(|(_, member)| !member.learner)
            .map(|(id, _)| *id)
    }

    pub(crate) fn voters_but(&self, own: NodeId) -> Vec<NodeId> {
        self.voters().filter(|id| *id != own).collect()
    }

    pub fn is_voter(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| !member.learner)
    }

    /// Whether it votes, or will once it has caught up.
    pub(crate) fn is_entitled(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(Member::is_entitled)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    pub fn incarnations(&self, member: NodeId) -> impl Iterator<Item = (NodeId, &Member)> {
        let all = self.members.iter().map(|(id, seat)| (*id, seat));
        all.filter(move |(_, seat)| seat.id == member)
    }

    /// The incarnation that has the member's vote.
    pub fn voter_of(&self, member: NodeId) -> Option<NodeId> {
        (self.incarnations(member)).find_map(|(id, seat)| (!seat.learner).then_some(id))
    }

    pub fn member_of(&self, incarnation: NodeId) -> Option<NodeId> {
        self.members.get(&incarnation).map(|seat| seat.id)
    }

    pub fn has_member(&self, member: NodeId) -> bool {
        self.incarnations(member).next().is_some()
    }

    /// Each member once, by its id.
    pub fn by_member(&self) -> BTreeMap<NodeId, &Member> {
        self.members.values().map(|seat| (seat.id, seat)).collect()
    }

    /// Whether every node knows format 2 or a later one. Once true it stays so.
    pub fn is_past_format_1(&self) -> bool {
        self.format >= 2
    }

    /// Whether a node of that lineage certainly has another cluster's data.
    pub fn is_foreign(&self, lineage: u64) -> bool {
        lineage != 0
            && self.lineage != 0
            && lineage != self.lineage
            && !Bug::IgnoredLineage.is_planted()
    }

    pub fn encode(&self) -> Vec<u8> {
        proto::Membership::from(self).encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(proto::Membership::decode(bytes)?.into())
    }

    pub(crate) fn changed(
        &self,
        change: MemberChange,
        condition: impl Fn(NodeId) -> Condition,
    ) -> Result<Self, Refusal> {
        let mut next = self.next_version();
        match change {
            MemberChange::Add {
                id,
                peer_urls,
                learner,
            } => {
                self.check_urls(id, &peer_urls)?;
                if self.has_member(id) {
                    return Err(Refusal::IdExists);
                }
                if self.by_member().len() >= MAX_MEMBERS {
                    return Err(Refusal::TooManyMembers);
                }
                // Its id holds the place of the incarnation that its first start will draw.
                let awaits_vote = !learner && self.is_past_format_1();
                let seat = Member {
                    id,
                    peer_urls,
                    learner: learner || awaits_vote,
                    awaits_vote,
                };
                next.members.insert(id, seat);
                // As in etcd, a voter is not added if it would be needed before it has started,
                // except the second, which cannot start sooner.
                let entitled = next
                    .by_member()
                    .values()
                    .filter(|seat| seat.is_entitled())
                    .count();
                if awaits_vote && entitled > 2 && next.voters_up(&condition) <= entitled / 2 {
                    return Err(Refusal::WouldLoseQuorum);
                }
            }
            MemberChange::Remove { id, checked } => {
                self.check_exists(id)?;
                self.check_version(checked)?;
                next.members.retain(|_, seat| seat.id != id);
                if std::mem::take(&mut next.least_voters) > 0 {
                    next.await_founders();
                }
            }
            MemberChange::Update {
                id,
                peer_urls,
                checked,
            } => {
                self.check_urls(id, &peer_urls)?;
                self.check_exists(id)?;
                self.check_version(checked)?;
                for seat in next.members.values_mut().filter(|seat| seat.id == id) {
                    seat.peer_urls.clone_from(&peer_urls);
                }
            }
            MemberChange::Promote { id } => {
                let (incarnation, seat) = self.incarnations(id).next().ok_or(Refusal::NotFound)?;
                if seat.is_entitled() {
                    return Err(Refusal::NotLearner);
                }
                if condition(incarnation) != Condition::Current {
                    return Err(Refusal::LearnerBehind);
                }
                next.give_vote(incarnation);
            }
            MemberChange::Notice(notice) => {
                if self.format < 6 || self.ancestry.is_none() || !self.notice.is_empty() {
                    return Err(Refusal::Outdated);
                }
                next.notice = notice;
            }
        }
        match next.is_quorate(condition) {
            true => Ok(next),
            false => Err(Refusal::WouldLoseQuorum),
        }
    }

    fn check_version(&self, checked: Option<u64>) -> Result<(), Refusal> {
        match self.is_past_format_1() && checked.is_some_and(|version| version != self.version) {
            true => Err(Refusal::Outdated),
            false => Ok(()),
        }
    }

    pub(crate) fn next_version(&self) -> Self {
        Self {
            version: self.version + 1,
            ..self.clone()
        }
    }

    pub(crate) fn give_vote(&mut self, incarnation: NodeId) {
        let seat = self.members.get_mut(&incarnation).expect("it is a learner");
        (seat.learner, seat.awaits_vote) = (false, false);
        if self.voters().count() >= self.least_voters {
            self.least_voters = 0;
        }
    }

    /// Has founders serve nobody until a majority of their voters is more than half of them all.
    pub fn await_founders(&mut self) {
        if self.majority() <= self.members.len() / 2 {
            self.least_voters = self.members.len() / 2 * 2;
        }
    }

    pub(crate) fn is_quorate(&self, condition: impl Fn(NodeId) -> Condition) -> bool {
        self.voters_up(condition) >= self.majority()
    }

    /// Whether every majority of these voters holds a majority of those of `next`.
    pub(crate) fn is_proof_of(&self, next: &Self) -> bool {
        let leaving = self.voters().filter(|id| !next.is_voter(*id)).count();
        self.majority() >= next.majority() + leaving
    }

    fn voters_up(&self, condition: impl Fn(NodeId) -> Condition) -> usize {
        self.voters().filter(|id| condition(*id).is_up()).count()
    }

    fn check_exists(&self, member: NodeId) -> Result<(), Refusal> {
        self.has_member(member)
            .then_some(())
            .ok_or(Refusal::NotFound)
    }

    fn check_urls(&self, owner: NodeId, urls: &[String]) -> Result<(), Refusal> {
        let mut others = self.members.values().filter(|seat| seat.id != owner);
        if others.any(|seat| seat.peer_urls.iter().any(|url| urls.contains(url))) {
            return Err(Refusal::PeerUrlExists);
        }
        Ok(())
    }
}
