//! The record that a waiter's call may be told that it has won.
//!
//! A key that joins behind another is *unclaimed*, and no call grants the name by an unclaimed key. So
//! such a key can be withdrawn even at the head of its line, whether its node is dead or only slow.

use bytes::Bytes;

use super::{KeyOwner, Place};
use crate::{Op, State};

/// The command by which a waiting call claims its key, or gives the claim back.
#[derive(Clone, PartialEq, prost::Message)]
pub struct KeyClaim {
    #[prost(bytes = "bytes", tag = "1")]
    prefix: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    key: Bytes,
    #[prost(int64, tag = "3")]
    token: i64,
    /// It takes effect only while another key is ahead, and so before any grant.
    #[prost(bool, tag = "4")]
    gives_back: bool,
    /// It takes effect only once no other key is ahead. A node of format 6 would ignore this.
    #[prost(bool, tag = "5")]
    only_if_first: bool,
}

impl Place {
    /// What must be applied before a call grants the name by an unclaimed key.
    pub fn claim(&self) -> Op {
        Op::Claim(self.plain_claim())
    }

    /// The claim of a call that has been told of the release ahead of it, which may yet fail. It needs
    /// the rules of format 7.
    pub fn claim_if_first(&self) -> Op {
        Op::Claim(KeyClaim {
            only_if_first: true,
            ..self.plain_claim()
        })
    }

    /// What undoes a claim that was made ahead of a turn that did not come. Only nodes of format 5
    /// claim so early, and their logs must still replay.
    pub fn give_claim_back(&self) -> Op {
        Op::Claim(KeyClaim {
            gives_back: true,
            ..self.plain_claim()
        })
    }

    fn plain_claim(&self) -> KeyClaim {
        KeyClaim {
            prefix: self.prefix.clone(),
            key: self.key.clone(),
            token: self.token.0,
            ..KeyClaim::default()
        }
    }
}

impl State {
    /// Changes only the record of the key's owner, and makes no revision.
    pub(crate) fn apply_claim(&mut self, claim: &KeyClaim) {
        let own = (self.get(&claim.key)).filter(|own| own.create_revision().0 == claim.token);
        if let Some(own) = own
            && let Some(&owner) = self.keys.owners.of(own)
        {
            let is_waiting = || {
                self.newest_before(&claim.prefix, own.create_revision())
                    .is_some()
            };
            let takes_effect = match claim.gives_back {
                true => is_waiting(),
                false => !(claim.only_if_first && is_waiting()),
            };
            if owner.call.is_some() && takes_effect {
                let is_unclaimed = claim.gives_back;
                self.keys.owners.insert(KeyOwner {
                    is_unclaimed,
                    ..owner
                });
            }
        }
    }
}
