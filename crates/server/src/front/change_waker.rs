//! Says which changes a shard must be woken for, and wakes it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_node::{ChangeListener, WAKE_ALL_INTERVAL};
use tidewater_state::Change;
use tidewater_watch::{Scope, WatchedRanges};
use tokio::{sync::Notify, time::timeout};

pub(crate) struct ChangeWaker {
    watched: WatchedRanges,
    /// Set while events on ranges are held for so long that matching them a little later does no harm.
    pub holds_ranges: AtomicBool,
    pub notify: Notify,
}

impl ChangeWaker {
    pub fn new(watched: WatchedRanges) -> Self {
        Self {
            watched,
            holds_ranges: AtomicBool::new(false),
            notify: Notify::new(),
        }
    }

    /// Waits until history should be looked at, and says whether that was for a wake-up. Changes are
    /// passed over only shortly after one, so one later look finds the last of them.
    pub async fn next_look(&self, was_woken: bool) -> bool {
        if was_woken {
            return (timeout(2 * WAKE_ALL_INTERVAL, self.notify.notified()).await).is_ok();
        }
        self.notify.notified().await;
        true
    }
}

impl ChangeListener for ChangeWaker {
    fn cares_about(&self, changes: &[&Change]) -> bool {
        let scope = match self.holds_ranges.load(Relaxed) {
            true => Scope::SingleKeys,
            false => Scope::All,
        };
        self.watched.may_match(changes, scope)
    }

    fn cares_about_any(&self) -> bool {
        !self.watched.is_surely_empty()
    }

    fn wake(&self) {
        self.notify.notify_one();
    }
}
