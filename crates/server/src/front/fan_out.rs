//! Decides when each watch stream sends what it is owed.
//!
//! A socket write costs about as much as twenty events in it, so the cost of fan-out is the number
//! of writes. Streams are served in sweeps. An idle shard sweeps at once. One that has used up its
//! allowance of writes rests between sweeps, and each write then carries more. Within a sweep the
//! shard turns to its requests every few streams, so that they are not queued behind thousands.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_watch::Lane;
use tokio::task::{spawn_local, yield_now};

use super::{shard::Shard, subscription::rules_version};

/// Streams served between two passes over the shard's other work.
const SLICE: usize = 8;
/// The same, once a sweep has been going for `LATE`, so that requests cannot starve events.
const LATE_SLICE: usize = 128;
const LATE: Duration = Duration::from_millis(100);
/// The share of a shard's time that sweeps get before it starts to rest, as a rate of writes.
const WRITES_PER_SECOND: f64 = 16_000.0;
/// Writes that a quiet shard saves up, so that a rare change to everyone goes out unhindered.
const SAVED_WRITES: f64 = 8_000.0;
/// Sweeps start at least this often while anything is owed.
const LONGEST_PERIOD: Duration = Duration::from_millis(110);

pub(super) fn start(shard: &Rc<Shard>) {
    spawn_local(follow_changes(Rc::clone(shard)));
    spawn_local(sweep(Rc::clone(shard)));
}

impl Shard {
    /// Brings the hub nearer to history's head, and says whether it has further to go.
    pub(super) fn follow(&self) -> bool {
        let mut hub = self.hub.borrow_mut();
        let more = hub.follow(self.node().history());
        while hub.due_count(Lane::Direct) > 0 {
            hub.take_due(Lane::Direct).inspect(|due| due.notify_one());
        }
        if hub.due_count(Lane::FanOut) > 0 {
            self.streams_due.notify_one();
        }
        more
    }
}

async fn follow_changes(shard: Rc<Shard>) {
    let mut applied = shard.node().applied();
    let mut rules = None;
    while applied.changed().await.is_ok() {
        while shard.follow() {
            yield_now().await;
        }
        // A woken stream checks its permissions again.
        let current = Some(rules_version(&shard.node().state()));
        if std::mem::replace(&mut rules, current) != current {
            shard.hub.borrow().owners().for_each(|due| due.notify_one());
        }
    }
}

async fn sweep(shard: Rc<Shard>) {
    let mut allowance = SAVED_WRITES;
    let mut last_start = Instant::now();
    loop {
        shard.streams_due.notified().await;
        let due_since = Instant::now();
        if allowance < 0.0 {
            let repaid = Duration::from_secs_f64(-allowance / WRITES_PER_SECOND);
            tokio::time::sleep_until((last_start + repaid.min(LONGEST_PERIOD)).into()).await;
        }
        let start = Instant::now();
        let earned = (start - last_start).as_secs_f64() * WRITES_PER_SECOND;
        last_start = start;
        let mut left = shard.hub.borrow().due_count(Lane::FanOut);
        allowance = (allowance + earned).clamp(0.0, SAVED_WRITES) - left as f64;
        while left > 0 {
            let slice = if start.elapsed() < LATE {
                SLICE
            } else {
                LATE_SLICE
            };
            for _ in 0..slice.min(left) {
                let mut hub = shard.hub.borrow_mut();
                hub.take_due(Lane::FanOut).inspect(|due| due.notify_one());
            }
            left = left.saturating_sub(slice);
            yield_now().await;
        }
        let lag_ms = due_since.elapsed().as_millis() as u64;
        shard.load().delivery_lag_ms.set(lag_ms);
    }
}
