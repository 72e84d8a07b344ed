//! Follows the change feed, and puts the streams that are owed events in line.
//!
//! [`tidewater_flow::deliveries`] decides when each is served.

use std::{
    cell::LazyCell,
    rc::Rc,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use tidewater_watch::{Hub, Lane};
use tokio::task::yield_now;

use super::direct_delivery::rules_version;
use crate::front::{scheduling::event_outbox::Reader, shard::Shard};

/// With a hold of this length, a shard is not woken for each change to a range.
const LONG_HOLD: Duration = Duration::from_millis(150);

impl Shard {
    /// Has the hub follow any changes that the shard was not woken for. Call it after
    /// adding a watch, which may match a change that has just been passed over.
    pub(super) fn check_for_changes(&self) {
        if self.hub.borrow().head() < self.backend().history().head() {
            self.change_waker.notify.notify_one();
        }
    }

    /// Brings the hub nearer to history's head, and says whether it has further to go.
    pub(super) fn follow(&self) -> bool {
        let more = self.hub.borrow_mut().follow(self.backend().history());
        self.wake_due();
        more
    }

    /// Wakes the streams that the hub has marked, or puts them in line.
    pub(super) fn wake_due(&self) {
        let mut hub = self.hub.borrow_mut();
        while hub.due_count(Lane::Direct) > 0 {
            hub.take_due(Lane::Direct).inspect(|reader| reader.wake());
        }
        let now = LazyCell::new(Instant::now);
        for lane in [Lane::Key, Lane::FanOut] {
            while hub.due_count(lane) > 0 {
                prefetch_due(&hub, lane);
                hub.take_due(lane)
                    .inspect(|reader| reader.hold(&self.scheduling, lane == Lane::Key, *now));
            }
        }
    }
}

/// Holding a stream follows two pointers. Each is asked for a few streams before it is needed.
fn prefetch_due(hub: &Hub<Reader>, lane: Lane) {
    hub.peek_due(lane, 8).inspect(|it| it.prefetch());
    hub.peek_due(lane, 4).inspect(|it| it.prefetch_batch());
}

pub(crate) async fn follow_changes(shard: Rc<Shard>) {
    let mut rules = rules_version(&shard.backend().auth());
    let waker = &shard.change_waker;
    let mut was_woken = true;
    loop {
        was_woken = waker.next_look(was_woken).await;
        let hold = shard.scheduling.gauges().brief_hold;
        waker.holds_ranges.store(hold >= LONG_HOLD, Relaxed);
        // A hub that drops out of recent history sends every watch to the disk. So on a busy shard
        // it takes up to a third of the time, however many slices that is.
        let mut turn_ends = Instant::now();
        while shard.follow() {
            let now = Instant::now();
            if now >= turn_ends {
                yield_now().await;
                turn_ends = Instant::now() + now.elapsed() / 2;
            }
        }
        // A woken stream checks its permissions again.
        let current = rules_version(&shard.backend().auth());
        if std::mem::replace(&mut rules, current) != current {
            shard.hub.borrow().owners().for_each(Reader::wake);
        }
    }
}
