//! Withdraws the keys that no Lock or Campaign call waits on.
//!
//! The leader withdraws any key that has headed its line unclaimed for [`Orphans::TURN`], whatever its
//! node says of itself. Two shortcuts act sooner: each node looks for the calls of its own earlier
//! runs, and the leader for those of nodes that are silent. A silent node may only be paused, so its
//! waiters stay until they hold up their line. On a shared name they do so before they head it.
//!
//! A key is withdrawn only while it is unclaimed or another is ahead of it, which apply checks. So a
//! wrong verdict on a run costs a waiter its place, and never costs a holder its lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{Revision, claim_keys::Kind};

use super::{KeyOwner, NodeRun, Withdrawal};
use crate::{Op, State};

/// What a node makes of the process that a call waits on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunVerdict {
    /// This node leaves its keys alone.
    Running,
    /// It serves, which says nothing of any one call. Each of its keys must be claimed in its turn.
    Serving,
    /// The same, but its node may have started again, so missed turns also count against its other keys.
    Watched,
    /// Another process of its node serves, and may be too crowded to withdraw its keys. It counts as
    /// silent on a shared name, and as watched on any other.
    Replaced,
    /// It has crashed, is paused or cut off, or does not serve.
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
    /// By prefix, the lines that an unclaimed key heads.
    turns: BTreeMap<Bytes, Turn>,
}

/// The time that one unclaimed key has had at the head of its line.
#[derive(Clone)]
struct Turn {
    token: i64,
    run: NodeRun,
    /// By the lease clock, which is held while overload or a fault delays live calls' claims.
    began: Duration,
    is_missed: bool,
    /// The runs whose keys missed the turns just before this one.
    missed_before: BTreeSet<NodeRun>,
}

impl Turn {
    /// The turn of the key `token`, in a line where the last look found `last`.
    fn of(token: i64, run: NodeRun, last: Option<&Self>, clock: Duration) -> Self {
        if let Some(same) = last.filter(|last| last.token == token) {
            return Self {
                is_missed: clock >= same.began + Orphans::TURN,
                ..same.clone()
            };
        }
        let missed = last.filter(|last| last.is_missed);
        Self {
            token,
            run,
            began: clock,
            is_missed: false,
            missed_before: (missed.iter())
                .flat_map(|last| last.missed_before.iter().chain([&last.run]).copied())
                .collect(),
        }
    }

    /// Whether a key of `run` that is directly behind goes too. One missed turn may be the fault of
    /// one slow client, so it takes a second to condemn a run's other waiters.
    fn takes_along(&self, run: NodeRun) -> bool {
        self.is_missed
            && [self.run, run]
                .iter()
                .all(|it| self.missed_before.contains(it))
    }
}

impl Orphans {
    /// How long a call has to claim its key once nobody is ahead, by the lease clock.
    pub const TURN: Duration = Duration::from_secs(4);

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

    /// Up to `limit` withdrawals, oldest first, for missed turns and for runs that have been found ended
    /// or silent for `grace`. The grace lets a client repeat its call on another node and keep its place. `judge` is given a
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
        // The lines in which a key stays, so that no later one has its turn.
        let mut held_up = BTreeSet::new();
        for owner in state.keys.owners.starting_at(i64::MIN) {
            let Some(run) = owner.call.map(|call| call.run) else {
                continue;
            };
            let verdict = judge(run, Revision(owner.modified));
            let has_lapsed = match verdict {
                RunVerdict::Running => continue,
                RunVerdict::Serving | RunVerdict::Watched => false,
                RunVerdict::Replaced | RunVerdict::Silent | RunVerdict::Ended => {
                    let ended_at = before.ended_at.get(&run).copied().unwrap_or(now);
                    self.ended_at.insert(run, ended_at);
                    now >= ended_at + grace
                }
            };
            if before.holders.contains(&owner.token) {
                self.holders.insert(owner.token);
                continue;
            }
            let may_go = has_lapsed || owner.is_unclaimed;
            let Some(withdrawal) = may_go.then(|| withdrawal_of(owner, state)).flatten() else {
                continue;
            };
            let line = &withdrawal.prefix;
            let ahead =
                (!held_up.contains(line)).then(|| state.newest_before(line, Revision(owner.token)));
            let blocks_sharers = has_lapsed && is_shared(line, state);
            let is_gone = blocks_sharers || (has_lapsed && verdict != RunVerdict::Replaced);
            let has_turn = ahead.is_some_and(|ahead| {
                blocks_sharers
                    || ahead.is_none_or(|key| passed_over.contains(&key.create_revision().0))
            });
            let is_missed = if owner.is_unclaimed && matches!(ahead, Some(None)) {
                let last = before.turns.get(line);
                let turn = Turn::of(owner.token, run, last, state.lease_clock());
                self.turns.entry(line.clone()).or_insert(turn).is_missed
            } else {
                has_turn
                    && verdict != RunVerdict::Serving
                    && (self.turns.get(line)).is_some_and(|turn| turn.takes_along(run))
            };
            // A claimed key can go only while another is ahead of it, so it must not wait for its turn.
            let goes_early = verdict == RunVerdict::Ended || !owner.is_unclaimed;
            if (is_missed || (is_gone && (has_turn || goes_early))) && due.len() < limit {
                match withdrawal.op_while_waiting(state) {
                    Some(op) => {
                        due.push(op);
                        passed_over.extend(has_turn.then_some(owner.token));
                    }
                    None => _ = self.holders.insert(owner.token),
                }
            }
            if !passed_over.contains(&owner.token) {
                held_up.insert(withdrawal.prefix);
            }
        }
        due
    }
}

/// Whether readers, permits or workers hold the name. A lock that waits for them keeps out any more.
fn is_shared(prefix: &[u8], state: &State) -> bool {
    (state.oldest(prefix))
        .is_some_and(|holder| Kind::split(&holder.key()[prefix.len()..]).is_some())
}

fn withdrawal_of(owner: &KeyOwner, state: &State) -> Option<Withdrawal> {
    let key = Bytes::copy_from_slice(owner.key_in(&state.keys.leased)?.key());
    Some(Withdrawal {
        prefix: key.slice(..=key.iter().rposition(|&byte| byte == b'/')?),
        key,
        modified: owner.modified,
    })
}
