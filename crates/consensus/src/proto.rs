//! The encoded form of entries and peer messages, which `proto/` defines, and its conversions.
//!
//! raft-rs has protobuf types of its own, but their parser recurses without limit on unknown
//! fields. Peers' bytes are parsed by prost into these types instead, and copied field by field.

use bytes::Bytes;
use tidewater_wire::{ClusterId, Generation, LogIndex, NodeId, Term};

pub use self::batch::Content;
pub use self::envelope::Body;

include!(concat!(env!("OUT_DIR"), "/tidewater.consensus.rs"));

impl Mark {
    pub fn new(position: crate::Position, nonce: u64) -> Self {
        let Position { term, index } = position.into();
        Self { term, index, nonce }
    }

    pub fn position(self) -> crate::Position {
        let Self { term, index, .. } = self;
        Position { term, index }.into()
    }
}

static PADDING: [u8; crate::health::MOST_PADDING] = [0; _];
/// Padding that tests for lost packets is larger than a jumbo frame.
pub const PADDING_BYTES: usize = 16 << 10;

impl Body {
    pub fn padding(bytes: usize) -> Self {
        Self::Forward(Forward {
            padding: Bytes::from_static(&PADDING[..bytes]),
            ..Forward::default()
        })
    }
}

impl From<crate::Entry> for Entry {
    fn from(entry: crate::Entry) -> Self {
        Self {
            term: entry.term.0,
            data: entry.data,
        }
    }
}

impl From<Origin> for crate::Origin {
    fn from(origin: Origin) -> Self {
        Self {
            node: NodeId(origin.node),
            boot: origin.boot,
        }
    }
}

impl From<crate::Origin> for Origin {
    fn from(origin: crate::Origin) -> Self {
        Self {
            node: origin.node.0,
            boot: origin.boot,
        }
    }
}

impl From<Position> for crate::Position {
    fn from(position: Position) -> Self {
        Self {
            term: Term(position.term),
            index: LogIndex(position.index),
        }
    }
}

impl From<crate::Position> for Position {
    fn from(position: crate::Position) -> Self {
        Self {
            term: position.term.0,
            index: position.index.0,
        }
    }
}

impl From<&crate::Membership> for Membership {
    fn from(membership: &crate::Membership) -> Self {
        let members = membership.members.iter().map(|(id, member)| Member {
            id: id.0,
            peer_urls: member.peer_urls.clone(),
            learner: member.learner,
            label: (member.id != *id).then_some(member.id.0),
            awaits_vote: member.awaits_vote,
        });
        Self {
            version: membership.version,
            lineage: membership.lineage,
            format: membership.format.into(),
            least_voters: membership.least_voters as u32,
            ancestry: membership.ancestry.map(|ancestry| {
                Box::new(Ancestry {
                    predecessor: ancestry.predecessor.0,
                    origin: ancestry.generation.origin.0,
                    epoch_micros: ancestry.generation.epoch_micros,
                    notice: membership.notice.clone(),
                })
            }),
            members: members.collect(),
        }
    }
}

impl From<Membership> for crate::Membership {
    fn from(membership: Membership) -> Self {
        let members = membership.members.into_iter().map(|member| {
            let seat = crate::Member {
                id: NodeId(member.label.unwrap_or(member.id)),
                peer_urls: member.peer_urls,
                learner: member.learner,
                awaits_vote: member.awaits_vote,
            };
            (NodeId(member.id), seat)
        });
        Self {
            version: membership.version,
            lineage: membership.lineage,
            format: membership.format.try_into().unwrap_or(u8::MAX).max(1),
            least_voters: membership.least_voters as usize,
            notice: (membership.ancestry.as_ref())
                .map_or_else(Bytes::new, |it| Bytes::copy_from_slice(&it.notice)),
            ancestry: membership
                .ancestry
                .map(|ancestry| tidewater_wire::Ancestry {
                    predecessor: ClusterId(ancestry.predecessor),
                    generation: Generation {
                        epoch_micros: ancestry.epoch_micros,
                        origin: ClusterId(ancestry.origin),
                    },
                }),
            members: members.collect(),
        }
    }
}

impl From<crate::MemberChange> for Change {
    fn from(change: crate::MemberChange) -> Self {
        use crate::MemberChange::{Add, Notice, Promote, Remove, Update};
        let mut notice = Bytes::new();
        let checked = match change {
            Remove { checked, .. } | Update { checked, .. } => checked,
            _ => None,
        };
        let (kind, id, peer_urls, learner) = match change {
            Add {
                id,
                peer_urls,
                learner,
            } => (ChangeKind::Add, id, peer_urls, learner),
            Remove { id, .. } => (ChangeKind::Remove, id, Vec::new(), false),
            Update { id, peer_urls, .. } => (ChangeKind::Update, id, peer_urls, false),
            Promote { id } => (ChangeKind::Promote, id, Vec::new(), false),
            Notice(text) => {
                notice = text;
                (ChangeKind::Notice, NodeId(0), Vec::new(), false)
            }
        };
        Self {
            kind: kind.into(),
            checked,
            notice,
            member: Member {
                id: id.0,
                peer_urls,
                learner,
                ..Member::default()
            },
        }
    }
}

impl From<Change> for crate::MemberChange {
    fn from(change: Change) -> Self {
        let kind = change.kind();
        let Member {
            id,
            peer_urls,
            learner,
            ..
        } = change.member;
        let id = NodeId(id);
        match kind {
            ChangeKind::Add => Self::Add {
                id,
                peer_urls,
                learner,
            },
            ChangeKind::Remove => Self::Remove {
                id,
                checked: change.checked,
            },
            ChangeKind::Update => Self::Update {
                id,
                peer_urls,
                checked: change.checked,
            },
            ChangeKind::Promote => Self::Promote { id },
            ChangeKind::Notice => Self::Notice(change.notice),
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn a_standing_keeps_its_number_on_the_wire() {
        let field = |standing: Standing| {
            let answer = Answer {
                standing: standing.into(),
                ..Answer::default()
            };
            let bytes = answer.encode_to_vec();
            let field = bytes.windows(2).find(|field| field[0] == 5 << 3);
            field.map(|field| field[1])
        };
        assert_eq!(field(Standing::Unchecked), Some(1));
        assert_eq!(field(Standing::Sound), Some(2));
        assert_eq!(
            Answer::decode(&[][..]).unwrap().standing(),
            Standing::Reserved
        );
    }
}
