//! Automatic compaction: how much history the cluster keeps.
//!
//! Each limit is overshot by a tenth before it bites, so that compactions come now and then
//! rather than with every write.

use tidewater_storage::StorageError;
use tidewater_wire::Revision;

use super::Store;
use crate::Retention;

const OVERSHOOT_DIVISOR: u32 = 10;
/// A disk that something else has filled is no reason to drop the history that watchers are on.
const MIN_BUDGET_BYTES: u64 = 256 << 20;
/// But on a small disk, history can insist on only this part of it.
const MIN_BUDGET_DIVISOR: u64 = 8;

/// What the leader should propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Compaction {
    pub revision: Revision,
    /// If history is cut short of its retention, the budget on disk that it has outgrown.
    pub outgrown_bytes: Option<u64>,
}

pub fn compaction_due(
    store: &Store,
    retention: Retention,
) -> Result<Option<Compaction>, StorageError> {
    let state = store.state();
    let (current, compacted) = (state.revision(), state.compact_revision().max(Revision(1)));
    let by_count = retention.revisions.and_then(|count| {
        let overshot = count.saturating_add(count / u64::from(OVERSHOOT_DIVISOR));
        (state.revision_before(overshot) > compacted).then(|| state.revision_before(count))
    });
    let counted_from = retention
        .revisions
        .map(|count| state.revision_before(count));
    drop(state);
    let history = &store.history;

    let by_age = retention.age.and_then(|age| {
        let aged = |age| history.revision_aged(age);
        aged(age.saturating_add(age / OVERSHOOT_DIVISOR)).filter(|old| *old > compacted)?;
        aged(age)
    });
    let (mut by_size, mut outgrown_bytes) = (None, None);
    if let Some(limit) = retention.disk_bytes {
        let budget = store.history_budget(limit)?;
        if history.disk_bytes() > budget {
            by_size = history.revision_within(budget - budget / u64::from(OVERSHOOT_DIVISOR));
            // With no retention, the budget is all that was asked for.
            let aged = (retention.age).map(|age| history.revision_aged(age).unwrap_or_default());
            let retained_from = aged.max(counted_from);
            outgrown_bytes = retained_from
                .filter(|from| by_size > Some(*from))
                .map(|_| budget);
        }
    }
    let by_loss = history.given_up().map(Revision::next);
    let target = by_age.max(by_count).max(by_size).max(by_loss);
    Ok(target
        .map(|target| target.min(current))
        .filter(|target| *target > compacted)
        .map(|revision| Compaction {
            revision,
            outgrown_bytes,
        }))
}

impl Store {
    /// The most disk that history may take now.
    fn history_budget(&self, limit: u64) -> Result<u64, StorageError> {
        // The next checkpoint is written beside the last, and segments are merged into new ones.
        let room = (self.history.disk_bytes())
            .saturating_add(self.disks.data.available_bytes()?)
            .saturating_sub(self.notes().checkpoint_bytes);
        let least = MIN_BUDGET_BYTES.min(self.disks.data.capacity_bytes()? / MIN_BUDGET_DIVISOR);
        Ok(limit.min((room / 2).max(least)))
    }

    /// Where history would start under half of `retention`, or later. Takes no lock on the state.
    pub fn half_retention(&self, retention: Retention) -> Option<Revision> {
        let history = &self.history;
        let by_age = retention.age.and_then(|age| history.revision_aged(age / 2));
        let by_count = (retention.revisions)
            .map(|count| Revision(history.head().0.saturating_sub_unsigned(count / 2)));
        let by_size = retention.disk_bytes.and_then(|limit| {
            history.revision_within(self.history_budget(limit).unwrap_or(limit) / 2)
        });
        by_age.max(by_count).max(by_size)
    }
}
