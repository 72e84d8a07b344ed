//! Wakes only the shards that care about what has just been applied.
//!
//! Most entries change nothing that a given shard watches, and waking it costs far more than asking.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_state::Change;
use tidewater_storage::History;
use tidewater_wire::Revision;

/// With more changes than this, listeners are woken without a look at them, and match them on their own threads.
const MAX_CHECKED_CHANGES: usize = 32;
/// While changes keep coming, all listeners are woken this often, so that none falls far behind.
pub const WAKE_ALL_INTERVAL: Duration = Duration::from_millis(20);

/// A reader of the change feed. For [`WAKE_ALL_INTERVAL`] after a wake-up, it may not be woken for
/// changes that it does not care about. Apply calls these methods, and they must not block.
pub trait ChangeListener: Send + Sync {
    fn cares_about(&self, changes: &[&Change]) -> bool;
    /// False only if it would care about no change at all.
    fn cares_about_any(&self) -> bool {
        true
    }
    fn wake(&self);
}

#[derive(Default)]
pub struct ChangeListeners(Mutex<Listeners>);

#[derive(Default)]
struct Listeners {
    all: Vec<Arc<dyn ChangeListener>>,
    all_woken_at: Option<Instant>,
}

impl ChangeListeners {
    pub fn add(&self, listener: Arc<dyn ChangeListener>) {
        self.0.lock().all.push(listener);
    }

    pub fn wake_all(&self) {
        let mut listeners = self.0.lock();
        listeners.all_woken_at = Some(Instant::now());
        listeners.all.iter().for_each(|listener| listener.wake());
    }

    /// Wakes those who care about a change in `history` that is later than `after`.
    pub fn announce(&self, history: &History, after: Revision) {
        let wake_some = |changes: &[&Change], through| {
            let listeners = self.0.lock();
            let has_all = changes.len() <= MAX_CHECKED_CHANGES && through == history.head();
            let is_enough =
                (listeners.all_woken_at).is_some_and(|at| at.elapsed() < WAKE_ALL_INTERVAL);
            let caring = listeners.all.iter().filter(|it| match has_all {
                true => is_enough && it.cares_about(changes),
                false => is_enough && it.cares_about_any(),
            });
            caring.for_each(|listener| listener.wake());
            is_enough
        };
        if history.feed(after, MAX_CHECKED_CHANGES, wake_some) != Some(true) {
            self.wake_all();
        }
    }
}
