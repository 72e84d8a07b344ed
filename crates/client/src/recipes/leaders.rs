//! Following an election without taking part.

use std::time::Duration;

use crate::{
    KeyValue, client::calls::Client, error::Result, recipes::queue::keys_of, watch::view::View,
};

/// Follows who holds a lock or leads an election.
pub struct Leaders(View);

/// The key that holds a lock or leads an election, among all the keys under its name.
///
/// That is the oldest key, unless it has no lease. Such a key belongs to no session, and no
/// candidate wins while it is there, so there is no leader.
pub fn leader_among<'a>(queue: impl IntoIterator<Item = &'a KeyValue>) -> Option<&'a KeyValue> {
    let oldest = queue.into_iter().min_by_key(|entry| entry.create_revision);
    oldest.filter(|entry| entry.lease != 0)
}

impl Client {
    /// The keys of a lock or election, oldest first. The first is the holder's if it has a lease.
    pub async fn contenders(&self, name: impl AsRef<[u8]>) -> Result<Vec<KeyValue>> {
        let mut entries = self.list(keys_of(name.as_ref())).await?.entries;
        entries.sort_by_key(|entry| entry.create_revision);
        Ok(entries)
    }

    /// Follows an election without taking part.
    pub async fn observe(&self, name: impl AsRef<[u8]>) -> Result<Leaders> {
        let client = self.with_prompt_watches();
        Ok(Leaders(client.view(keys_of(name.as_ref())).await?))
    }
}

impl Leaders {
    /// The leader's key and value. Its `create_revision` is the fencing token.
    /// There is none while a key without a lease heads the queue.
    pub fn current(&self) -> Option<&KeyValue> {
        leader_among(self.0.entries().values())
    }

    /// Waits for another leader, another value, or for there to be no leader.
    pub async fn changed(&mut self) -> Result<()> {
        let known = self.current().cloned();
        while self.current() == known.as_ref() {
            self.0.changed().await?;
        }
        Ok(())
    }

    /// Waits as [`Self::changed`] does, but also returns when the view turns stale or fresh.
    pub async fn updated(&mut self) -> Result<()> {
        let known = self.current().cloned();
        while !self.0.has_turned() && self.current() == known.as_ref() {
            self.0.step().await?;
        }
        Ok(())
    }

    /// How old what it shows may be, as [`View::age`].
    pub fn age(&self) -> Duration {
        self.0.age()
    }

    /// Whether it may have missed changes for too long, as [`View::is_stale`].
    pub fn is_stale(&self) -> bool {
        self.0.is_stale()
    }
}
