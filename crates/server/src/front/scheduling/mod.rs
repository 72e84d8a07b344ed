//! Runs a shard's [`Scheduler`], and wakes the tasks whose turn it is. It decides nothing.

pub(crate) mod connection_admission;
pub(crate) mod event_outbox;
pub(crate) mod memory_grants;
pub(crate) mod work_line;

use std::{
    cell::{Cell, RefCell, RefMut},
    pin::pin,
    rc::{Rc, Weak},
    time::Instant,
};

use smallvec::SmallVec;
use tidewater_flow::{Gauges, Scheduler, Ticket, Tuning, Turn, deliveries::Wait, starts::Packets};
use tidewater_state::prefetch::prefetch;
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::yield_now,
    time::{Duration, sleep},
};

use self::work_line::WorkLine;
use super::connection::Connection;
use crate::backend::Backend;

/// Held deliveries come due one by one, and waking for each would cost as much as writing it.
const WAKE_UPS_PER_HOLD: u32 = 40;
/// The depths that [`Fill::prefetch`] takes.
const PREFETCH_DEPTHS: usize = 4;

type Flow = Scheduler<Rc<Progress>, Batch>;

pub(crate) struct Scheduling {
    flow: RefCell<Flow>,
    changed: Notify,
    pub reads: WorkLine,
}

/// How far a connection has come, as the scheduler and the connection's tasks share it.
#[derive(Default)]
pub(super) struct Progress {
    pub stage: Cell<Stage>,
    pub changed: Notify,
    /// Since the scheduler last looked.
    pub was_heard: Cell<bool>,
    pub has_called: Cell<bool>,
    pub unary_calls: Cell<usize>,
    pub connection: RefCell<Weak<Connection>>,
    /// All that it had been sent when the scheduler last asked.
    counted: Cell<Option<Packets>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Accepted,
    /// It has had its turn for a handshake and a greeting, and is not admitted, since this time.
    Greeted(Instant),
    Admitted,
}

/// Some of one connection's streams, which are owed events and can share a write.
pub(super) type Batch = Rc<RefCell<SmallVec<[Rc<Due>; 2]>>>;

/// Serves one stream of watches, or wakes its handler.
#[derive(Default)]
pub(crate) struct Due {
    pub notify: Notify,
    /// The place of the [`Batch`] that it is in, and the most that it waits for.
    pub held: Cell<Option<(Ticket, Wait)>>,
    pub outlet: RefCell<Option<Rc<dyn Fill>>>,
}

/// The way to a stream's client that does not go through its handler.
pub(crate) trait Fill {
    /// Runs `fill`, and makes one write of what it sent on this stream's connection.
    fn in_one_write(&self, fill: &dyn Fn());
    /// Asks for the memory that filling reaches through `depth` pointers.
    fn prefetch(&self, depth: usize);
    /// Sends what the stream is owed. False if anything is left for its handler.
    fn try_fill(&self) -> bool;
}

impl Progress {
    pub fn reach(&self, stage: Stage) {
        self.stage.set(stage);
        self.changed.notify_waiters();
    }

    fn take_packets(&self) -> Option<Packets> {
        let all = self.connection.borrow().upgrade()?.packets()?;
        // Losses from before its admission say nothing of the link as it is now.
        let first = Packets { sent: 0, ..all };
        let counted = self.counted.replace(Some(all)).unwrap_or(first);
        Some(Packets {
            sent: all.sent.wrapping_sub(counted.sent),
            resent: all.resent.wrapping_sub(counted.resent),
            ..all
        })
    }

    fn is_busy(&self) -> bool {
        self.has_called.get() && (self.was_heard.take() || self.unary_calls.get() > 0)
    }
}

pub(super) fn release(batch: &Batch) {
    let dues = batch.take();
    let fill = || {
        for due in &dues {
            due.held.set(None);
            if !(due.outlet.borrow().as_ref()).is_some_and(|outlet| outlet.try_fill()) {
                due.notify.notify_one();
            }
        }
    };
    match dues.iter().find_map(|due| due.outlet.borrow().clone()) {
        Some(outlet) => outlet.in_one_write(&fill),
        None => fill(),
    }
}

/// A delivery follows a chain of pointers into memory that has long left the CPU's cache. Following
/// the chains of a whole pass side by side lets their misses overlap.
fn prefetch_deliveries(turns: &[Turn<Rc<Progress>, Batch>]) {
    let batches = turns.iter().filter_map(|turn| match turn {
        Turn::Deliver(batch) => Some(&**batch),
        _ => None,
    });
    let for_first_streams = |ask: &dyn Fn(&Due)| {
        for batch in batches.clone() {
            batch.borrow().first().inspect(|due| ask(due));
        }
    };
    batches.clone().for_each(prefetch);
    for_first_streams(&|due| prefetch(due));
    for depth in 0..PREFETCH_DEPTHS {
        for_first_streams(&|due| due.outlet.borrow().iter().for_each(|it| it.prefetch(depth)));
    }
}

impl Scheduling {
    pub fn new() -> Self {
        Self {
            flow: RefCell::new(Flow::new(Tuning::DEFAULT, Instant::now())),
            changed: Notify::new(),
            reads: WorkLine::default(),
        }
    }

    pub(super) fn flow(&self) -> RefMut<'_, Flow> {
        self.flow.borrow_mut()
    }

    /// As [`Scheduling::flow`], for a caller who puts someone in line.
    pub(super) fn to_join(&self) -> RefMut<'_, Flow> {
        self.changed.notify_one();
        self.flow()
    }

    /// Someone who stands in line may now have a turn.
    pub(super) fn note_room(&self) {
        self.changed.notify_one();
    }

    pub fn gauges(&self) -> Gauges {
        self.flow().gauges(Instant::now())
    }

    pub async fn run(&self, backend: &dyn Backend) {
        let (mut turns, mut rest) = (Vec::new(), pin!(sleep(Duration::ZERO)));
        let (runtime, mut was_busy) = (Handle::current().metrics(), Duration::ZERO);
        loop {
            self.reads.backlog().await;
            let now = Instant::now();
            if now >= self.flow().tick_due() {
                let (link, apply_lag) = (backend.network_queue(), backend.delays().apply);
                let busy = runtime.worker_total_busy_duration(0);
                let busy = busy - std::mem::replace(&mut was_busy, busy);
                (self.flow().starts)
                    .count_packets(|client| client.take_packets().unwrap_or_default());
                self.flow()
                    .tick(now, link, apply_lag, busy, |client| client.is_busy());
            }
            let rest_until = self.flow().pass(now, &mut turns);
            prefetch_deliveries(&turns);
            for turn in turns.drain(..) {
                match turn {
                    Turn::Deliver(batch) => release(&batch),
                    Turn::Admit(client) => client.reach(Stage::Admitted),
                    Turn::Greet(client) => client.reach(Stage::Greeted(now)),
                }
            }
            let Some(until) = rest_until else {
                yield_now().await;
                continue;
            };
            let shortest_rest = self.flow().gauges(now).brief_hold / WAKE_UPS_PER_HOLD;
            let until = until.max((now + shortest_rest).min(self.flow().tick_due()));
            rest.as_mut().reset(until.into());
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                () = &mut rest => {}
            }
        }
    }
}
