//! A queue of requests that go to the node in rounds.
//!
//! A request that finds the lane idle leaves at once. Those that arrive while the lane's rounds
//! are out wait and leave together, so batches grow with the load.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_wire::{Status, errors};
use tokio::sync::{Notify, Semaphore, oneshot};

#[derive(Clone, Copy, Debug)]
pub(super) struct LaneLimits {
    pub rounds_out: usize,
    /// The least time from one round's start to the next.
    pub spacing: Duration,
    pub round_items: usize,
    pub round_bytes: usize,
    /// Past either of these, a new request is refused.
    pub queued_bytes: usize,
    pub queued_for: Duration,
}

/// What a waiting request costs beyond its own bytes, its call and stream included.
const WAITER_BYTES: usize = 2 << 10;

pub(super) struct Lane<I, O> {
    limits: LaneLimits,
    queue: RefCell<VecDeque<Waiter<I, O>>>,
    queued_bytes: Cell<usize>,
    filled: Notify,
}

struct Waiter<I, O> {
    item: I,
    bytes: usize,
    since: Instant,
    reply: oneshot::Sender<Result<O, Status>>,
}

impl<I, O: 'static> Lane<I, O> {
    pub fn new(limits: LaneLimits) -> Self {
        Self {
            limits,
            queue: RefCell::default(),
            queued_bytes: Cell::new(0),
            filled: Notify::new(),
        }
    }

    /// Fails with [`errors::REFUSED`] if the lane is full. An item whose future is dropped before
    /// its round starts is never sent.
    pub async fn submit(&self, item: I, bytes: usize) -> Result<O, Status> {
        let (reply, answer) = oneshot::channel();
        {
            let mut queue = self.queue.borrow_mut();
            let since = Instant::now();
            let waited = queue
                .front()
                .map_or(Duration::ZERO, |first| since - first.since);
            if waited > self.limits.queued_for || self.queued_bytes.get() > self.limits.queued_bytes
            {
                return Err(errors::REFUSED);
            }
            if queue.is_empty() {
                self.filled.notify_one();
            }
            self.queued_bytes
                .update(|queued| queued + bytes + WAITER_BYTES);
            queue.push_back(Waiter {
                item,
                bytes,
                since,
                reply,
            });
        }
        answer.await.unwrap_or(Err(errors::TIMED_OUT))
    }

    /// Sends rounds for ever. `round` answers with one result for each item, in order.
    pub async fn run<F, R>(&self, round: impl Fn(Vec<I>) -> F)
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
        let slots = Arc::new(Semaphore::new(self.limits.rounds_out));
        loop {
            let slot = Arc::clone(&slots).acquire_owned().await;
            while self.queue.borrow().is_empty() {
                self.filled.notified().await;
            }
            let (items, replies) = self.take_round();
            if items.is_empty() {
                continue;
            }
            let outcome = round(items);
            tokio::task::spawn_local(async move {
                // A send fails only if that caller has gone.
                match outcome.await {
                    Ok(results) => std::iter::zip(replies, results)
                        .for_each(|(reply, result)| drop(reply.send(result))),
                    Err(status) => replies
                        .into_iter()
                        .for_each(|reply| drop(reply.send(Err(status.clone())))),
                }
                drop(slot);
            });
            if !self.limits.spacing.is_zero() {
                tokio::time::sleep(self.limits.spacing).await;
            }
        }
    }

    fn take_round(&self) -> (Vec<I>, Vec<oneshot::Sender<Result<O, Status>>>) {
        let mut queue = self.queue.borrow_mut();
        let size = queue.len().min(self.limits.round_items);
        let (mut items, mut replies) = (Vec::with_capacity(size), Vec::with_capacity(size));
        let mut bytes = 0;
        while items.len() < size
            && bytes < self.limits.round_bytes
            && let Some(waiter) = queue.pop_front()
        {
            self.queued_bytes
                .update(|queued| queued - waiter.bytes - WAITER_BYTES);
            if !waiter.reply.is_closed() {
                bytes += waiter.bytes;
                items.push(waiter.item);
                replies.push(waiter.reply);
            }
        }
        (items, replies)
    }
}
