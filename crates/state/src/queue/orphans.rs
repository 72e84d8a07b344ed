//! Withdraws the keys of Lock and Campaign calls whose node has crashed.
//!
//! Each node looks for the calls of its own earlier runs, and the leader looks for those of nodes that
//! are silent. A silent node may only be paused, so its waiters stay until they hold up their line.
//!
//! A key is withdrawn only while it is unclaimed or another is ahead of it, which apply checks. So a
//! wrong verdict on a run costs a waiter its place, and never costs a holder its lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::Revision;

use super::{KeyOwner, NodeRun, Withdrawal};
use crate::{Op, State};

/// What a node makes of the process that a call waits on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunVerdict {
    Running,
    /// It has crashed, or is paused or cut off.
    Silent,
    /// Its node has started again.
    Ended,
}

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
    /// The grace lets a client repeat its call on another node and keep its place. `judge` is given a
    /// run, and the revision at which that run wrote the key in question.
    pub fn due(
        &mut self,
        state: &State,
        judge: impl Fn(NodeRun, Revision) -> RunVerdict,
        now: Duration,
        grace: Duration,
        limit: usize,
    ) -> Vec<Op> {
        let before = std::mem::take(self);
        self.beginning = before.beginning;
        let mut due = Vec::new();
        // The tokens of the keys that `due` takes from the heads of their lines.
        let mut passed_over = BTreeSet::new();
        for owner in state.keys.owners.starting_at(i64::MIN) {
            let Some(run) = owner.call.map(|call| call.run) else {
                continue;
            };
            let verdict = judge(run, Revision(owner.modified));
            if verdict == RunVerdict::Running {
                continue;
            }
            let ended_at = before.ended_at.get(&run).copied().unwrap_or(now);
            self.ended_at.insert(run, ended_at);
            if before.holders.contains(&owner.token) {
                self.holders.insert(owner.token);
            } else if now >= ended_at + grace && due.len() < limit {
                let Some(withdrawal) = withdrawal_of(owner, state) else {
                    continue;
                };
                let ahead = state.newest_before(&withdrawal.prefix, Revision(owner.token));
                let has_turn =
                    ahead.is_none_or(|key| passed_over.contains(&key.create_revision().0));
                if verdict == RunVerdict::Silent && owner.is_unclaimed && !has_turn {
                    continue;
                }
                match withdrawal.op_while_waiting(state) {
                    Some(op) => {
                        due.push(op);
                        passed_over.extend(has_turn.then_some(owner.token));
                    }
                    None => _ = self.holders.insert(owner.token),
                }
            }
        }
        due
    }
}

fn withdrawal_of(owner: &KeyOwner, state: &State) -> Option<Withdrawal> {
    let key = Bytes::copy_from_slice(owner.key_in(&state.keys.leased)?.key());
    Some(Withdrawal {
        prefix: key.slice(..=key.iter().rposition(|&byte| byte == b'/')?),
        key,
        modified: owner.modified,
    })
}
