//! Decides when each watch stream sends what it is owed.
//!
//! A socket write costs as much as dozens of events in it, so the cost of fan-out is the number of
//! writes. A shard has an allowance of them, on which its requests draw too. While it lasts,
//! streams are served at once. After that a stream waits until its first event is [`USUAL_HOLD`]
//! old, and one write carries all that have come by then. Either way the shard turns to its
//! requests every few streams.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_watch::Lane;
use tokio::{
    sync::Notify,
    task::{spawn_local, yield_now},
};

use super::{shard::Shard, subscription::rules_version};

/// About half a core.
const WRITES_PER_SECOND: f64 = 16_000.0;
/// What reading a socket, doing what it asks and replying costs, in writes.
const WRITES_PER_READ: f64 = 3.5;
/// Writes that a quiet shard saves up, so that a rare change to everyone goes out unhindered.
const SAVED_WRITES: f64 = 6_000.0;
const USUAL_HOLD: Duration = Duration::from_millis(160);
/// While renewals are slow, the hold grows by this many times their extra delay, and the allowance
/// shrinks in the square of that proportion.
const CONGESTION_FACTOR: u32 = 8;
const CONGESTED_HOLD: Duration = Duration::from_secs(2);
/// How long to rest when the allowance is used up and nothing has been held for too long.
const REST: Duration = Duration::from_millis(1);

/// Streams served between two passes over the shard's other work. A starting instance makes 27
/// round trips, and each waits for one such slice.
const SLICE: usize = 3;
/// When passes grow long, slices grow with them, so that requests cannot starve events: one stream
/// for each of these in the last pass. That is about a third of the shard's time.
const PASS_PER_STREAM: Duration = Duration::from_micros(100);
/// The same while new clients wait to start, since they need the store more than a late event does.
const PASS_PER_STREAM_IN_A_RUSH: Duration = Duration::from_micros(800);
const RUSH_NEWCOMERS: usize = 16;

/// When the streams in the hub's [`Lane::FanOut`] joined it.
#[derive(Default)]
pub(super) struct Schedule {
    /// A time and a number of streams, in the lane's order.
    batches: RefCell<VecDeque<(Instant, usize)>>,
    streams: Cell<usize>,
    filled: Notify,
}

impl Schedule {
    fn extend_to(&self, streams: usize) {
        let added = streams - self.streams.replace(streams);
        if added > 0 {
            self.batches.borrow_mut().push_back((Instant::now(), added));
            self.filled.notify_one();
        }
    }

    fn oldest(&self) -> Option<Instant> {
        self.batches.borrow().front().map(|&(since, _)| since)
    }

    fn pop(&self) {
        let mut batches = self.batches.borrow_mut();
        batches[0].1 -= 1;
        batches.pop_front_if(|(_, streams)| *streams == 0);
        self.streams.update(|streams| streams - 1);
    }
}

pub(super) fn start(shard: &Rc<Shard>) {
    spawn_local(follow_changes(Rc::clone(shard)));
    spawn_local(serve_streams(Rc::clone(shard)));
}

impl Shard {
    /// Brings the hub nearer to history's head, and says whether it has further to go.
    pub(super) fn follow(&self) -> bool {
        let mut hub = self.hub.borrow_mut();
        let more = hub.follow(self.node().history());
        while hub.due_count(Lane::Direct) > 0 {
            hub.take_due(Lane::Direct).inspect(|due| due.notify_one());
        }
        self.schedule.extend_to(hub.due_count(Lane::FanOut));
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
        let current = Some(rules_version(&shard.node().auth()));
        if std::mem::replace(&mut rules, current) != current {
            shard.hub.borrow().owners().for_each(|due| due.notify_one());
        }
    }
}

async fn serve_streams(shard: Rc<Shard>) {
    let schedule = &shard.schedule;
    let (mut allowance, mut counted_at) = (SAVED_WRITES, Instant::now());
    let mut slice = SLICE;
    loop {
        let Some(oldest) = schedule.oldest() else {
            shard.load().delivery_lag_ms.set(0);
            schedule.filled.notified().await;
            continue;
        };
        let now = Instant::now();
        let hold = CONGESTED_HOLD.min(USUAL_HOLD + shard.rounds.congestion() * CONGESTION_FACTOR);
        let rate = WRITES_PER_SECOND * USUAL_HOLD.div_duration_f64(hold).powi(2);
        let earned = (now - counted_at).as_secs_f64() * rate;
        let spent = f64::from(shard.socket_reads.take()) * WRITES_PER_READ;
        (allowance, counted_at) = ((allowance + earned - spent).clamp(0.0, SAVED_WRITES), now);
        shard
            .load()
            .delivery_lag_ms
            .set((now - oldest).as_millis() as u64);
        let mut served = 0;
        while served < slice
            && let Some(since) = schedule.oldest()
            && (allowance >= 1.0 || now - since >= hold)
        {
            schedule.pop();
            if let Some(due) = shard.hub.borrow_mut().take_due(Lane::FanOut) {
                due.notify_one();
                served += 1;
                allowance -= 1.0;
            }
        }
        if served < slice && schedule.oldest().is_some() {
            tokio::time::sleep(REST).await;
            slice = SLICE;
            continue;
        }
        yield_now().await;
        let per_stream = match shard.entrance.waiting() {
            ..RUSH_NEWCOMERS => PASS_PER_STREAM,
            _ => PASS_PER_STREAM_IN_A_RUSH,
        };
        slice = SLICE.max(now.elapsed().div_duration_f64(per_stream) as usize);
    }
}
