//! Decides when each connection is sent the events that it is owed.
//!
//! A socket write costs as much as dozens of events in it, so the cost of fan-out is the number of
//! writes. While a shard's [`Allowance`] of them lasts, connections are served at once. After that
//! one waits until its first event is [`USUAL_HOLD`] old, or a renewal is answered, and one write
//! carries all that have come by then. Either way the shard turns to its requests every few writes.

use std::{
    cell::Cell,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_watch::Lane;
use tokio::task::{spawn_local, yield_now};

use super::{
    allowance::Allowance, connection::Connection, outbox::Lines, shard::Shard,
    subscription::rules_version,
};

const USUAL_HOLD: Duration = Duration::from_millis(160);
/// How long to rest when the allowance is used up and nothing has been held for too long.
const REST: Duration = Duration::from_millis(1);

/// Connections served between two passes over the shard's other work. A starting instance makes 27
/// round trips, and each waits for one such slice.
const SLICE: usize = 3;
/// When requests take long, slices grow to this part of their time, so that events cannot starve.
const SHARE: f64 = 0.5;
/// The same while new clients wait to start, since they need the store more than a late event does.
const SHARE_IN_A_RUSH: f64 = 0.05;
const RUSH_NEWCOMERS: usize = 16;
/// About what a delivery takes. Its parts run in several tasks, so it cannot be timed.
const WRITE_TIME: Duration = Duration::from_micros(25);
const BYTE_TIME: Duration = Duration::from_nanos(3);

/// A shard's deliveries.
#[derive(Default)]
pub(super) struct Schedule {
    lines: Lines,
    /// What watch streams have written in the present pass.
    written_bytes: Cell<usize>,
}

impl Schedule {
    pub fn note_written(&self, bytes: usize) {
        self.written_bytes.update(|before| before + bytes);
    }
}

impl Connection {
    /// Call it before queueing a reply, so that the streams run first and share that write.
    pub fn release_events(&self) {
        self.outbox.release_early(USUAL_HOLD);
    }
}

pub(super) fn start(shard: &Rc<Shard>) {
    spawn_local(follow_changes(Rc::clone(shard)));
    spawn_local(serve_connections(Rc::clone(shard)));
    spawn_local(serve_express(Rc::clone(shard)));
}

impl Shard {
    /// Brings the hub nearer to history's head, and says whether it has further to go.
    pub(super) fn follow(&self) -> bool {
        let mut hub = self.hub.borrow_mut();
        let more = hub.follow(self.node().history());
        while hub.due_count(Lane::Direct) > 0 {
            hub.take_due(Lane::Direct)
                .inspect(|reader| reader.due.notify_one());
        }
        if let places @ 1.. = hub.due_count(Lane::FanOut) {
            let now = Instant::now();
            for _ in 0..places {
                hub.take_due(Lane::FanOut)
                    .inspect(|reader| self.schedule.lines.hold(reader, now));
            }
        }
        more
    }
}

async fn follow_changes(shard: Rc<Shard>) {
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
            shard
                .hub
                .borrow()
                .owners()
                .for_each(|reader| reader.due.notify_one());
        }
    }
}

async fn serve_connections(shard: Rc<Shard>) {
    let (schedule, line) = (&shard.schedule, &shard.schedule.lines.all);
    let mut allowance = Allowance::new(Instant::now());
    let mut slice = SLICE;
    loop {
        if line.oldest().is_none() {
            shard.load().delivery_lag_ms.set(0);
        }
        let oldest = line.occupied().await;
        let now = Instant::now();
        let hold = USUAL_HOLD + shard.congestion.extra_hold(shard.rounds.congestion());
        let scale = USUAL_HOLD.div_duration_f64(hold).powi(2);
        allowance.update(now, shard.activity.take(), scale);
        shard
            .load()
            .delivery_lag_ms
            .set((now - oldest).as_millis() as u64);
        let mut served = 0;
        while served < slice
            && let Some(since) = line.oldest()
            && (allowance.has_write() || now - since >= hold)
        {
            line.release_oldest();
            served += 1;
            allowance.spend_write();
        }
        if served < slice && line.oldest().is_some() {
            tokio::time::sleep(REST).await;
            slice = SLICE;
            continue;
        }
        schedule.written_bytes.set(0);
        yield_now().await;
        let rush = shard.entrance.waiting() >= RUSH_NEWCOMERS;
        slice = next_slice(now.elapsed(), served, schedule.written_bytes.get(), rush);
    }
}

/// One write a millisecond costs little, and keeps a few monitors current through any storm.
async fn serve_express(shard: Rc<Shard>) {
    let line = &shard.schedule.lines.express;
    loop {
        line.occupied().await;
        line.release_oldest();
        tokio::time::sleep(REST).await;
    }
}

/// How many connections to serve after a `pass` in which `served` of them wrote `bytes`.
///
/// Their own time does not count. If it did, heavy deliveries would lengthen the pass, and so the
/// next slice, until a request waited for every connection on the shard.
fn next_slice(pass: Duration, served: usize, bytes: usize, rush: bool) -> usize {
    let deliveries = WRITE_TIME.mul_f64(served as f64) + BYTE_TIME.mul_f64(bytes as f64);
    let each = WRITE_TIME.max(deliveries / served.max(1) as u32);
    let (least, share) = match rush {
        true => (1, SHARE_IN_A_RUSH),
        false => (SLICE, SHARE),
    };
    least.max((pass.saturating_sub(deliveries).div_duration_f64(each) * share) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_grows_with_the_time_of_requests_and_not_with_its_own() {
        let pass = Duration::from_millis(10);
        assert!(next_slice(pass, 3, 3_000, false) > 100);
        assert!(next_slice(pass, 3, 3_000, true) < 20);
        assert_eq!(next_slice(pass, 50, 50 * (64 << 10), false), SLICE);
    }
}
