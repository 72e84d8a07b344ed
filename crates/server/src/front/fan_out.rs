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
    allowance::Allowance, connection::Connection, outbox::Lines, shard::Shard, slice::Slice,
    subscription::rules_version,
};

const USUAL_HOLD: Duration = Duration::from_millis(160);
/// How long to rest when the allowance is used up and nothing has been held for too long.
const REST: Duration = Duration::from_millis(1);

/// From this many new clients waiting to start, events give way to them.
const RUSH_NEWCOMERS: usize = 16;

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
        self.outbox.release_early(self.shard.hold());
    }
}

pub(super) fn start(shard: &Rc<Shard>) {
    spawn_local(follow_changes(Rc::clone(shard)));
    spawn_local(serve_connections(Rc::clone(shard)));
    spawn_local(serve_express(Rc::clone(shard)));
}

impl Shard {
    /// How long events may wait for others to share their write.
    fn hold(&self) -> Duration {
        USUAL_HOLD + self.congestion.extra_hold(self.rounds.congestion())
    }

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
    let mut slice = Slice::default();
    loop {
        if line.oldest().is_none() {
            shard.load().delivery_lag_ms.set(0);
        }
        let oldest = line.occupied().await;
        let now = Instant::now();
        let hold = shard.hold();
        let scale = USUAL_HOLD.div_duration_f64(hold).powi(2);
        allowance.update(now, shard.activity.take(), scale);
        shard
            .load()
            .delivery_lag_ms
            .set((now - oldest).as_millis() as u64);
        let mut served = 0;
        while served < slice.len()
            && let Some(since) = line.oldest()
            && (allowance.has_write() || now - since >= hold)
        {
            line.release_oldest();
            served += 1;
            allowance.spend_write();
        }
        if served < slice.len() && line.oldest().is_some() {
            tokio::time::sleep(REST).await;
            slice = Slice::default();
            continue;
        }
        schedule.written_bytes.set(0);
        yield_now().await;
        let rush = shard.gates.entrance.waiting() >= RUSH_NEWCOMERS;
        slice.resize(now.elapsed(), served, schedule.written_bytes.get(), rush);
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
