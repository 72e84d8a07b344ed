//! What a node is doing in the cluster, with the state that only that role has.
//!
//! ```text
//!   Recovering ◀──▶ Follower ◀──▶ Leader          Replica
//! ```

use super::leader::Leading;
use super::recovery::Recovery;
use crate::feed::source::Source;

#[derive(Default)]
pub enum RoleState {
    /// A member that has yet to show that its log holds all that it ever acknowledged. It does not
    /// stand for election.
    Recovering(Box<Recovery>),
    /// Any other member that does not lead: a voter, a candidate or a learner.
    #[default]
    Follower,
    Leader(Box<Leading>),
    /// A node outside the membership. It keeps this role for as long as it runs.
    Replica(Box<Source>),
}

impl RoleState {
    pub fn is_leader(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self, Self::Recovering(_))
    }

    pub fn leading(&self) -> Option<&Leading> {
        match self {
            Self::Leader(leading) => Some(leading),
            _ => None,
        }
    }

    pub fn leading_mut(&mut self) -> Option<&mut Leading> {
        match self {
            Self::Leader(leading) => Some(leading),
            _ => None,
        }
    }

    /// Moves the state out if the node has this role, which leaves it a follower.
    pub fn take_leading(&mut self) -> Option<Box<Leading>> {
        match std::mem::take(self) {
            Self::Leader(leading) => Some(leading),
            other => {
                *self = other;
                None
            }
        }
    }

    pub fn recovery(&self) -> Option<&Recovery> {
        match self {
            Self::Recovering(recovery) => Some(recovery),
            _ => None,
        }
    }

    pub fn recovery_mut(&mut self) -> Option<&mut Recovery> {
        match self {
            Self::Recovering(recovery) => Some(recovery),
            _ => None,
        }
    }

    /// Moves the state out if the node has this role, which leaves it a follower.
    pub fn take_recovery(&mut self) -> Option<Box<Recovery>> {
        match std::mem::take(self) {
            Self::Recovering(recovery) => Some(recovery),
            other => {
                *self = other;
                None
            }
        }
    }

    pub fn source(&self) -> Option<&Source> {
        match self {
            Self::Replica(source) => Some(source),
            _ => None,
        }
    }

    pub fn source_mut(&mut self) -> Option<&mut Source> {
        match self {
            Self::Replica(source) => Some(source),
            _ => None,
        }
    }
}
