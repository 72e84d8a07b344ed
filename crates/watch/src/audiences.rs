//! How many follow each single key, which decides how soon its changes are sent.

use tidewater_wire::KeyRange;

use crate::Lane;

/// A single key with at most this many members is [`Lane::Direct`].
const DIRECT_MEMBERS: usize = 2;
/// A whole fleet follows a key that has this many tenths of the largest audience. Clients that are
/// starting or leaving have only some of their watches.
const FLEET_TENTHS: usize = 9;

/// How many single keys have one member or more, two or more, and so on. The last is not zero.
#[derive(Debug, Default)]
pub(crate) struct Audiences(Vec<u32>);

impl Audiences {
    /// `range` gains a member beside so many `others`.
    pub fn join(&mut self, range: &KeyRange, others: usize) {
        if matches!(range, KeyRange::Key(_)) {
            match self.0.get_mut(others) {
                Some(keys) => *keys += 1,
                None => self.0.push(1),
            }
        }
    }

    /// `range` loses a member, and keeps so many `others`.
    pub fn leave(&mut self, range: &KeyRange, others: usize) {
        if matches!(range, KeyRange::Key(_)) {
            self.0[others] -= 1;
            self.0.pop_if(|keys| *keys == 0);
        }
    }

    /// For a change to `range`, which has so many `members`.
    pub fn lane(&self, range: &KeyRange, members: usize, may_be_lock: impl Fn() -> bool) -> Lane {
        let is_global = 10 * members >= FLEET_TENTHS * self.0.len();
        match range {
            KeyRange::Key(_) if members <= DIRECT_MEMBERS => Lane::Direct,
            KeyRange::Key(_) if is_global || may_be_lock() => Lane::Key,
            _ => Lane::FanOut,
        }
    }
}
