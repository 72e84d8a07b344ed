//! The one true log, and all that it has done.

use std::{ops::Range, time::Duration};

use rand::RngExt;
use tidewater_state::{AuthOp, Caller, Change, Command, Credentials, Op, State, Terms};
use tidewater_wire::{KeyRange, Revision, pb};

use super::Random;

const DIRECTORIES: [&str; 3] = ["/a/", "/b/", "/b/c/"];

pub const USER: &str = "app";
pub const TOKENS: Range<u64> = 0..8;

pub struct Truth {
    pub log: Vec<Op>,
    pub changes: Vec<Change>,
    /// The state as each revision left it, from the first.
    states: Vec<State>,
    pub state: State,
}

impl Default for Truth {
    fn default() -> Self {
        Self {
            log: Vec::new(),
            changes: Vec::new(),
            states: vec![State::default()],
            state: State::default(),
        }
    }
}

pub fn apply(state: &mut State, op: &Op) -> Vec<Change> {
    let (caller, op, mut changes) = (Caller::Server, op.clone(), Vec::new());
    // A compaction may be behind an earlier one.
    drop(state.apply(
        Command { caller, op },
        Terms::default(),
        false,
        &mut changes,
    ));
    changes
}

pub fn any_key(random: &mut Random) -> String {
    let directory = DIRECTORIES[random.random_range(0..DIRECTORIES.len())];
    let (service, instance) = (random.random_range(0..6), random.random_range(0..4));
    format!("{directory}{service}/{instance}")
}

pub fn any_range(random: &mut Random) -> KeyRange {
    let key = any_key(random);
    match random.random_range(0..20) {
        ..8 => KeyRange::Key(key.into()),
        8..16 => KeyRange::prefix(key[..key.len() - 1].to_owned().into()),
        16 => KeyRange::prefix(key[..key.len() - 3].to_owned().into()),
        17 => KeyRange::From(key.into()),
        _ => {
            let other = any_key(random) + "0";
            KeyRange::Between(key.clone().min(other.clone()).into(), key.max(other).into())
        }
    }
}

impl Truth {
    pub fn commit(&mut self, op: Op) {
        let changes = apply(&mut self.state, &op);
        if !changes.is_empty() {
            self.states.push(self.state.clone());
        }
        self.changes.extend(changes);
        self.log.push(op);
    }

    pub fn write_at_random(&mut self, random: &mut Random) {
        let op = match random.random_range(0..200) {
            ..170 => Op::Put(pb::PutRequest {
                key: any_key(random).into(),
                value: vec![b'v'; random.random_range(0..200)].into(),
                ..Default::default()
            }),
            170..190 => {
                let (key, range_end) = any_range(random).into_wire();
                Op::DeleteRange(pb::DeleteRangeRequest {
                    key,
                    range_end,
                    ..Default::default()
                })
            }
            190 => Op::auth(AuthOp::UserAdd(Credentials {
                name: USER.into(),
                no_password: true,
                ..Default::default()
            })),
            191..195 => {
                let tokens = [(USER.into(), random.random_range(TOKENS))];
                let now = Duration::from_secs(self.log.len() as u64);
                Op::auth(AuthOp::extend_tokens(tokens, now, Duration::from_secs(200)))
            }
            195..199 => Op::auth(AuthOp::RoleAdd(pb::AuthRoleAddRequest {
                name: self.log.len().to_string(),
            })),
            _ => Op::Compact(pb::CompactionRequest {
                revision: (self.state.revision().0 - random.random_range(0..300)).max(1),
                ..Default::default()
            }),
        };
        self.commit(op);
    }

    pub fn at(&self, revision: Revision) -> &State {
        let state = self.states.get(revision.0 as usize - 1);
        state.expect("P3: an edge shows a revision that was never committed")
    }

    pub fn changes_to(&self, range: &KeyRange, after: Revision, through: Revision) -> Vec<Change> {
        let first_after = |at| (self.changes).partition_point(|it| it.record.mod_revision() <= at);
        let during = self.changes[first_after(after)..first_after(through)].iter();
        Vec::from_iter(during.filter(|it| range.contains(it.record.key())).cloned())
    }
}
