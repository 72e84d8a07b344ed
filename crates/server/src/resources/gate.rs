//! A [`long_work::Gate`] that the calls of all shards wait at.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_flow::{
    Ticket,
    long_work::{self, Seniority},
};
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct Gate(std::sync::Arc<Mutex<long_work::Gate<oneshot::Sender<()>>>>);

/// One connection's way to one gate. Its calls pass it singly, so that connections take turns.
pub(crate) type Approach = tokio::sync::Mutex<Seniority>;

/// Work that is under way, until this is dropped.
pub(crate) struct Place {
    gate: Gate,
    weight: usize,
    /// While it may still be in line.
    ticket: Option<Ticket>,
    is_finished: bool,
}

impl Gate {
    pub fn new(rules: long_work::Gate<oneshot::Sender<()>>) -> Self {
        Self(Mutex::new(rules).into())
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().waiting()
    }

    /// Waits until work of this `weight` may begin, for a call that has `time_left`.
    pub async fn enter(&self, approach: &Approach, weight: usize, time_left: Duration) -> Place {
        let mut seniority = approach.lock().await;
        let (waiter, turn) = oneshot::channel();
        let ticket = {
            let (mut rules, now) = (self.0.lock(), Instant::now());
            (!rules.try_begin(weight, now))
                .then(|| rules.join(waiter, weight, time_left, &mut seniority, now))
        };
        let mut place = Place {
            gate: self.clone(),
            weight,
            ticket,
            is_finished: false,
        };
        // The sender is dropped when the work may begin.
        _ = turn.await;
        (place.ticket, *seniority) = Default::default();
        place
    }
}

impl Place {
    pub fn finish(mut self) {
        self.is_finished = true;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (mut rules, now) = (self.gate.0.lock(), Instant::now());
        if self.ticket.is_some_and(|ticket| rules.leave(ticket)) {
            return;
        }
        rules.end(self.weight, self.is_finished, now);
        let begun = Vec::from_iter(std::iter::from_fn(|| rules.next(now)));
        // Waking another shard is a system call, so the lock goes first.
        drop((rules, begun));
    }
}
