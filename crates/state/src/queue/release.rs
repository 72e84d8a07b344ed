//! How an Unlock or Resign call deletes its key.
//!
//! The deletion is guarded by the mod revision that the node has seen during the call, so one that
//! lands after a later Lock or Campaign does nothing. A node that lags must therefore try again.

use bytes::Bytes;
use tidewater_wire::{
    Revision,
    pb::{compare::TargetUnion, request_op::Request},
};

use super::{guarded, has, withdrawal::deletion};
use crate::{Op, Record, Reply, State};

/// One Unlock or Resign call.
pub struct Release {
    key: Bytes,
    token: Option<Revision>,
    /// Whether the last attempt was made for a key that the node had.
    had_target: bool,
}

impl Release {
    /// `<name>/<lease in hex>` also stands for that lease's present Lock key. A client whose Lock
    /// call failed knows no other name for it.
    pub fn unlock(key: Bytes) -> Self {
        Self {
            key,
            token: None,
            had_target: false,
        }
    }

    pub fn resign(key: Bytes, token: Revision) -> Self {
        Self {
            token: Some(token),
            ..Self::unlock(key)
        }
    }

    /// The command that deletes the key as `state` shows it.
    pub fn attempt(&mut self, state: &State) -> Op {
        let target = self.target(state);
        self.had_target = target.is_some();
        let key = target.map_or(self.key.clone(), |it| Bytes::copy_from_slice(it.key()));
        let is_as_seen = TargetUnion::ModRevision(target.map_or(0, |it| it.mod_revision().0));
        let is_tenure = self.token.map(|token| TargetUnion::CreateRevision(token.0));
        let conditions = is_tenure.into_iter().chain([is_as_seen]);
        let conditions = conditions.map(|it| has(key.clone(), it)).collect();
        guarded(conditions, Request::RequestDeleteRange(deletion(key)))
    }

    /// Whether the call may be answered, given the last attempt's reply and a state from after it.
    pub fn is_done(&self, reply: &Reply, state: &State) -> bool {
        self.has_deleted(reply)
            || self.target(state).is_none_or(|target| {
                let created = target.create_revision();
                created > reply.revision || self.token.is_some_and(|token| token != created)
            })
    }

    /// Whether the last attempt deleted the key.
    pub fn has_deleted(&self, reply: &Reply) -> bool {
        self.had_target && reply.succeeded()
    }

    fn target<'a>(&self, state: &'a State) -> Option<&'a Record> {
        (state.get(&self.key)).or_else(|| state.tenure_of(&self.key))
    }
}
