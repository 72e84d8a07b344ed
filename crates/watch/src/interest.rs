//! Lets the thread that applies changes ask whether a hub's thread needs to be woken for them.

use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_state::Change;

use crate::index::RangeIndex;

/// The ranges that one hub watches. Only that hub changes them.
#[derive(Clone, Debug, Default)]
pub struct WatchedRanges(Arc<Mutex<RangeIndex>>);

/// Which watches a question is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    All,
    SingleKeys,
}

impl WatchedRanges {
    /// False only if no watch in `scope` matches any of `changes`. It never waits for the hub.
    pub fn may_match(&self, changes: &[&Change], scope: Scope) -> bool {
        let Ok(index) = self.0.try_lock() else {
            return true;
        };
        let mut keys = changes.iter().map(|change| change.record.key());
        keys.any(|key| {
            index.has_key(key) || (scope == Scope::All && index.may_have_range_with(key))
        })
    }

    /// It never waits for the hub.
    pub fn is_surely_empty(&self) -> bool {
        self.0.try_lock().is_ok_and(|index| index.is_empty())
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, RangeIndex> {
        self.0.lock().expect("the index does not panic")
    }
}
