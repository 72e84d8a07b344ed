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

/// The revision that the leader should propose to compact to, if any.
pub fn compaction_due(
    store: &Store,
    retention: Retention,
) -> Result<Option<Revision>, StorageError> {
    let state = store.state();
    let (current, compacted) = (state.revision(), state.compact_revision().max(Revision(1)));
    let by_count = retention.revisions.and_then(|count| {
        let overshot = count.saturating_add(count / u64::from(OVERSHOOT_DIVISOR));
        (state.revision_before(overshot) > compacted).then(|| state.revision_before(count))
    });
    drop(state);
    let history = &store.history;

    let by_age = retention.age.and_then(|age| {
        let aged = |age| history.revision_aged(age);
        aged(age.saturating_add(age / OVERSHOOT_DIVISOR)).filter(|old| *old > compacted)?;
        aged(age)
    });
    let mut by_size = None;
    if let Some(limit) = retention.disk_bytes {
        // The next checkpoint is written beside the last, and segments are merged into new ones.
        let used = history.disk_bytes();
        let room = used
            .saturating_add(store.disks.data.available_bytes()?)
            .saturating_sub(store.notes().checkpoint_bytes);
        let least = MIN_BUDGET_BYTES.min(store.disks.data.capacity_bytes()? / MIN_BUDGET_DIVISOR);
        let budget = limit.min((room / 2).max(least));
        if used > budget {
            by_size = history.revision_within(budget - budget / u64::from(OVERSHOOT_DIVISOR));
        }
    }
    let by_loss = history.given_up().map(Revision::next);
    let target = by_age.max(by_count).max(by_size).max(by_loss);
    Ok(target
        .map(|target| target.min(current))
        .filter(|target| *target > compacted))
}
