//! Remembers a client that a node has sent away, since it may come back on any shard.

use std::{
    collections::HashMap,
    hash::Hash,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// A full table is emptied.
const MAX_KEYS: usize = 65_536;

pub(crate) struct Recent<K> {
    added: Mutex<HashMap<K, Instant>>,
    kept_for: Duration,
}

impl<K: Eq + Hash> Recent<K> {
    pub fn new(kept_for: Duration) -> Self {
        let added = Mutex::default();
        Self { added, kept_for }
    }

    pub fn add(&self, key: K) {
        let mut added = self.added.lock();
        if added.len() >= MAX_KEYS {
            added.clear();
        }
        added.insert(key, Instant::now());
    }

    pub fn added_at(&self, key: &K) -> Option<Instant> {
        let at = self.added.lock().get(key).copied();
        at.filter(|at| at.elapsed() < self.kept_for)
    }
}
