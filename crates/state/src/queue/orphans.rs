//! Withdraws the keys of Lock and Campaign calls whose node has crashed.
//!
//! Each node looks for the calls of its own earlier runs, and the leader looks for those of nodes that
//! are down. A key is withdrawn only while another is ahead of it, which apply checks. So a wrong
//! verdict on a run costs a waiter its place, and never costs a holder its lock.
//!
//! A key at the head of its line stays: its grant may have left the node before the crash.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::Revision;

use super::{KeyOwner, NodeRun, Withdrawal};
use crate::{Op, State};

/// One node's search for keys that no running call waits on.
#[derive(Default)]
pub struct Orphans {
    /// For each ended run that owns a key, when this node first found it ended.
    ended_at: BTreeMap<NodeRun, Duration>,
    /// The tokens of ended runs' keys that head their lines, and need not be looked up again.
    holders: BTreeSet<i64>,
    /// When this search began, and the last revision that it saw within a grace of that.
    beginning: Option<(Duration, Revision)>,
}

impl Orphans {
    /// The last revision that an earlier run of this node is taken to have written. Another run of the
    /// same member that writes later is alive: it is a replica with a copy of this one's folder.
    pub fn end_of_earlier_runs(
        &mut self,
        state: &State,
        now: Duration,
        grace: Duration,
    ) -> Revision {
        let (began, revision) = self.beginning.get_or_insert((now, state.revision()));
        if now <= *began + grace {
            *revision = state.revision();
        }
        *revision
    }

    /// Up to `limit` withdrawals, oldest first, for runs that have been found ended for `grace`.
    /// The grace lets a client repeat its call on another node and keep its place. `has_ended` is given a
    /// run, and the revision at which that run wrote the key in question.
    pub fn due(
        &mut self,
        state: &State,
        has_ended: impl Fn(NodeRun, Revision) -> bool,
        now: Duration,
        grace: Duration,
        limit: usize,
    ) -> Vec<Op> {
        let before = std::mem::take(self);
        self.beginning = before.beginning;
        let mut due = Vec::new();
        for owner in state.keys.owners.starting_at(i64::MIN) {
            let Some(run) = owner
                .call
                .map(|call| call.run)
                .filter(|run| has_ended(*run, Revision(owner.modified)))
            else {
                continue;
            };
            let ended_at = before.ended_at.get(&run).copied().unwrap_or(now);
            self.ended_at.insert(run, ended_at);
            if before.holders.contains(&owner.token) {
                self.holders.insert(owner.token);
            } else if now >= ended_at + grace && due.len() < limit {
                match withdrawal_of(owner, state) {
                    Some(op) => due.push(op),
                    None => _ = self.holders.insert(owner.token),
                }
            }
        }
        due
    }
}

fn withdrawal_of(owner: &KeyOwner, state: &State) -> Option<Op> {
    let key = Bytes::copy_from_slice(owner.key_in(&state.keys.leased)?.key());
    let withdrawal = Withdrawal {
        prefix: key.slice(..=key.iter().rposition(|&byte| byte == b'/')?),
        key,
        modified: owner.modified,
    };
    withdrawal.op_while_waiting(state)
}
