//! Follows the change feed, and puts the streams that are owed events in line.
//!
//! [`tidewater_flow::deliveries`] decides when each is served.

use std::{cell::LazyCell, rc::Rc, time::Instant};

use tidewater_watch::Lane;
use tokio::task::yield_now;

use super::direct_delivery::rules_version;
use crate::front::{scheduling::event_outbox::Reader, shard::Shard};

impl Shard {
    /// Brings the hub nearer to history's head, and says whether it has further to go.
    pub(super) fn follow(&self) -> bool {
        let more = self.hub.borrow_mut().follow(self.node().history());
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
        while hub.due_count(Lane::Key) > 0 {
            hub.take_due(Lane::Key)
                .inspect(|reader| reader.hold_briefly(&self.scheduling, *now));
        }
        while hub.due_count(Lane::FanOut) > 0 {
            hub.take_due(Lane::FanOut)
                .inspect(|reader| reader.hold(&self.scheduling, *now));
        }
    }
}

pub(crate) async fn follow_changes(shard: Rc<Shard>) {
    let mut applied = shard.node().applied();
    let mut rules = None;
    while applied.changed().await.is_ok() {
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
        let current = Some(rules_version(&shard.node().auth()));
        if std::mem::replace(&mut rules, current) != current {
            shard.hub.borrow().owners().for_each(Reader::wake);
        }
    }
}
