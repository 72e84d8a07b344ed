//! Automatic compaction: how much history the cluster keeps.
//!
//! Each limit is overshot by a tenth before it bites, so that compactions come now and then
//! rather than with every write. The limits are the leader's, but of disks a majority decides: a
//! compaction cannot be undone, and one disk may be full only for a moment.

use std::time::Duration;

use bytes::Buf;
use tidewater_consensus::Role;
use tidewater_storage::StorageError;
use tidewater_wire::Revision;

use crate::Retention;
use crate::machine::{
    protocol::calls::{Peers, Question, ask},
    store::Store,
};

const OVERSHOOT_DIVISOR: u32 = 10;
/// A disk that something else has filled is no reason to drop the history that watchers are on.
const MIN_BUDGET_BYTES: u64 = 256 << 20;
/// But on a small disk, history can insist on only this part of it.
const MIN_BUDGET_DIVISOR: u64 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest that it takes to tell every quiet watch of a revision, by way of the topology.
const NOTICE_TIME: Duration = Duration::from_secs(5);
const STATE_PATIENCE: Duration = Duration::from_millis(5);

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
    let noticed = store.history.revision_aged(NOTICE_TIME).unwrap_or_default();
    let state = store.state();
    let (current, compacted) = (state.revision(), state.compact_revision().max(Revision(1)));
    let by_count = retention.revisions.and_then(|count| {
        let overshot = count.saturating_add(count / u64::from(OVERSHOOT_DIVISOR));
        // A quiet watch may still be where half of the retention began, as of that moment.
        let kept = count.max(current.0.abs_diff(noticed.0).saturating_add(count / 2));
        (state.revision_before(overshot) > compacted).then(|| state.revision_before(kept))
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
        by_size = store
            .cut_to(limit)
            .max(store.affordable_to_majority(limit)?);
        if by_size > Some(compacted) {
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

/// Asks the other voters how much history they can afford, while this node leads.
#[derive(Default)]
pub struct RetentionPoller {
    next_poll: Duration,
}

impl RetentionPoller {
    pub fn step(&mut self, store: &Store, peers: &dyn Peers, now: Duration) {
        let leads = store.view.status().is_none_or(|it| it.role == Role::Leader);
        let limit = store.retention.limit.lock().filter(|_| leads);
        // Nobody's budget is so small.
        let is_slight = store.history.disk_bytes() < store.tuning.history.segment_bytes / 4
            && store.history_floor().is_none();
        let Some(limit) = limit.filter(|_| !is_slight) else {
            return store.retention.answers.lock().clear();
        };
        if now < self.next_poll {
            return;
        }
        self.next_poll = now + POLL_INTERVAL;
        for voter in store.other_voters() {
            let answer = (peers.open(voter))
                .and_then(|mut call| ask(&mut *call, Question::Affordable(limit)));
            let affordable = &mut store.retention.answers.lock();
            match answer.ok().and_then(|mut from| from.try_get_i64_le().ok()) {
                Some(from) => affordable.insert(voter, Revision(from)),
                None => affordable.remove(&voter),
            };
        }
    }
}

impl Store {
    /// Where history must start to fit well within `budget`, if it has outgrown that.
    fn cut_to(&self, budget: u64) -> Option<Revision> {
        let within = budget - budget / u64::from(OVERSHOOT_DIVISOR);
        (self.history.disk_bytes() > budget).then(|| self.history.revision_within(within))?
    }

    /// The oldest revision that this node can keep. Zero if it can keep all.
    pub(crate) fn affordable_from(&self, limit: u64) -> Result<Revision, StorageError> {
        let floor = self.history_floor().map(Revision::next);
        let cut = self.cut_to(self.history_budget(limit)?);
        Ok(cut.max(floor).unwrap_or_default())
    }

    /// The revision before which most voters cannot keep history. One that does not answer is no
    /// reason to compact.
    fn affordable_to_majority(&self, limit: u64) -> Result<Option<Revision>, StorageError> {
        let (own, others) = (self.affordable_from(limit)?, self.other_voters());
        *self.retention.limit.lock() = Some(limit);
        let answers = self.retention.answers.lock();
        let of = |voter| answers.get(voter).copied().unwrap_or_default();
        let mut all = Vec::from_iter(others.iter().map(of).chain([own]));
        all.sort_unstable();
        Ok(Some(all[(all.len() - 1) / 2]).filter(|from| *from > Revision(0)))
    }

    /// The most disk that history may take now.
    pub(crate) fn history_budget(&self, limit: u64) -> Result<u64, StorageError> {
        // The next checkpoint is written beside the last, and segments are merged into new ones.
        let room = (self.history.disk_bytes())
            .saturating_add(self.disks.data.available_bytes()?)
            .saturating_sub(self.checkpoint.summary().bytes);
        let least = MIN_BUDGET_BYTES.min(self.disks.data.capacity_bytes()? / MIN_BUDGET_DIVISOR);
        Ok(limit.min((room / 2).max(least)))
    }

    /// Where history would start under half of `retention`, or later. It does not wait long for the state.
    pub fn half_retention(&self, retention: Retention) -> Option<Revision> {
        let history = &self.history;
        let by_age = retention.age.and_then(|age| history.revision_aged(age / 2));
        let by_count = retention.revisions.and_then(|count| {
            let state = self.apply.state.try_read_for(STATE_PATIENCE)?;
            Some(state.revision_before(count / 2))
        });
        let by_size = retention.disk_bytes.and_then(|limit| {
            history.revision_within(self.history_budget(limit).unwrap_or(limit) / 2)
        });
        by_age.max(by_count).max(by_size)
    }
}
