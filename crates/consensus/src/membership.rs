//! Who the members are, and which changes to that are allowed.
//!
//! The leader judges a change, and logs either the whole new membership or its refusal. Any node
//! may therefore adopt a committed membership from anywhere, if its version is higher.

use std::collections::BTreeMap;

use prost::Message as _;
use tidewater_wire::NodeId;

use crate::{DecodeError, proto};

/// The most members, learners included. Replicas are not members.
const MAX_MEMBERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    /// Zero as configured, and one more with each change. The first change sets the lineage.
    pub version: u64,
    /// A random number that the first leader draws; zero until then. Flags cannot reproduce it,
    /// so it tells this cluster from an earlier one with the same flags, and so the same ids.
    pub lineage: u64,
    pub members: BTreeMap<NodeId, Member>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Member {
    pub peer_urls: Vec<String>,
    pub learner: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberChange {
    /// The id must never have been used in this cluster.
    Add {
        id: NodeId,
        member: Member,
    },
    Remove {
        id: NodeId,
    },
    Update {
        id: NodeId,
        peer_urls: Vec<String>,
    },
    Promote {
        id: NodeId,
    },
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
}

/// What the leader has lately seen of a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Condition {
    Down,
    /// In touch, but no witness for a node that restarts. A majority that needed it could be left
    /// waiting for ever.
    Recovering,
    Behind,
    Current,
}

impl Membership {
    pub fn voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members
            .iter()
            .filter(|(_, member)| !member.learner)
            .map(|(id, _)| *id)
    }

    pub fn is_voter(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| !member.learner)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// Whether a node of that lineage certainly has another cluster's data.
    pub fn is_foreign(&self, lineage: u64) -> bool {
        lineage != 0 && self.lineage != 0 && lineage != self.lineage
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
        let mut next = Self {
            version: self.version + 1,
            ..self.clone()
        };
        match change {
            MemberChange::Add { id, member } => {
                self.check_urls(id, &member.peer_urls)?;
                if next.members.insert(id, member).is_some() {
                    return Err(Refusal::IdExists);
                }
                if next.members.len() > MAX_MEMBERS {
                    return Err(Refusal::TooManyMembers);
                }
                // A second voter can only be started after it has been added.
                if self.voters().count() == 1 {
                    return Ok(next);
                }
            }
            MemberChange::Remove { id } => {
                next.members.remove(&id).ok_or(Refusal::NotFound)?;
            }
            MemberChange::Update { id, peer_urls } => {
                self.check_urls(id, &peer_urls)?;
                next.members
                    .get_mut(&id)
                    .ok_or(Refusal::NotFound)?
                    .peer_urls = peer_urls;
            }
            MemberChange::Promote { id } => {
                let member = next.members.get_mut(&id).ok_or(Refusal::NotFound)?;
                if !std::mem::take(&mut member.learner) {
                    return Err(Refusal::NotLearner);
                }
                if condition(id) != Condition::Current {
                    return Err(Refusal::LearnerBehind);
                }
            }
        }
        let up = next
            .voters()
            .filter(|id| matches!(condition(*id), Condition::Behind | Condition::Current))
            .count();
        if up < next.majority() {
            return Err(Refusal::WouldLoseQuorum);
        }
        Ok(next)
    }

    fn check_urls(&self, owner: NodeId, urls: &[String]) -> Result<(), Refusal> {
        let mut others = self.members.iter().filter(|(id, _)| **id != owner);
        if others.any(|(_, member)| member.peer_urls.iter().any(|url| urls.contains(url))) {
            return Err(Refusal::PeerUrlExists);
        }
        Ok(())
    }
}
