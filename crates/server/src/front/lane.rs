//! A queue of requests that go to the node in rounds.
//!
//! A request that finds the lane idle leaves at once. Those that arrive while the lane's rounds
//! are out wait and leave together, so batches grow with the load.
//!
//! The queue is fair by bytes. Each request takes a place just after its [`Flow`]'s last one, or at
//! the front if that flow has nothing waiting. A flood therefore queues behind itself.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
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
    /// Past this, the request with the last place is refused.
    pub queued_bytes: usize,
    /// A request that has waited this long is refused when its turn comes.
    pub queued_for: Duration,
}

/// What a waiting request costs beyond its own bytes, its call and stream included.
const WAITER_BYTES: usize = 2 << 10;

pub(super) struct Lane<I, O> {
    limits: LaneLimits,
    queue: RefCell<Queue<I, O>>,
    filled: Notify,
}

/// One source of requests, such as a connection: where its last one ends in a lane.
#[derive(Debug, Default)]
pub(crate) struct Flow(Cell<u64>);

struct Queue<I, O> {
    /// By where each ends, and then by arrival.
    waiters: BTreeMap<(u64, u64), Waiter<I, O>>,
    /// Where the last request to leave began.
    front: u64,
    arrivals: u64,
    bytes: usize,
}

struct Waiter<I, O> {
    item: I,
    bytes: usize,
    since: Instant,
    reply: Reply<O>,
}

type Reply<O> = oneshot::Sender<Result<O, Status>>;

impl<I, O> Waiter<I, O> {
    fn cost(&self) -> usize {
        self.bytes + WAITER_BYTES
    }

    fn refuse(self) {
        drop(self.reply.send(Err(errors::REFUSED)));
    }
}

impl<I, O: 'static> Lane<I, O> {
    pub fn new(limits: LaneLimits) -> Self {
        let queue = Queue {
            waiters: BTreeMap::new(),
            front: 0,
            arrivals: 0,
            bytes: 0,
        };
        Self {
            limits,
            queue: RefCell::new(queue),
            filled: Notify::new(),
        }
    }

    /// Fails with [`errors::REFUSED`] if the lane cannot send the item in time. An item whose
    /// future is dropped before its round starts is never sent.
    pub async fn submit(&self, flow: &Flow, item: I, bytes: usize) -> Result<O, Status> {
        let (reply, answer) = oneshot::channel();
        let since = Instant::now();
        self.enqueue(
            flow,
            Waiter {
                item,
                bytes,
                since,
                reply,
            },
        );
        answer.await.unwrap_or(Err(errors::TIMED_OUT))
    }

    fn enqueue(&self, flow: &Flow, waiter: Waiter<I, O>) {
        let queue = &mut *self.queue.borrow_mut();
        if queue.waiters.is_empty() {
            self.filled.notify_one();
        }
        // A flow whose requests were refused has places that nothing took up. It is not made to
        // wait those out, beyond one queue's worth.
        let start = flow
            .0
            .get()
            .clamp(queue.front, queue.front + queue.bytes as u64);
        flow.0.set(start + waiter.cost() as u64);
        queue.arrivals += 1;
        queue.bytes += waiter.cost();
        queue.waiters.insert((flow.0.get(), queue.arrivals), waiter);
        while queue.bytes > self.limits.queued_bytes
            && queue.waiters.len() > 1
            && let Some((_, last)) = queue.waiters.pop_last()
        {
            queue.bytes -= last.cost();
            last.refuse();
        }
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
            while self.queue.borrow().waiters.is_empty() {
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

    fn take_round(&self) -> (Vec<I>, Vec<Reply<O>>) {
        let queue = &mut *self.queue.borrow_mut();
        let size = queue.waiters.len().min(self.limits.round_items);
        let (mut items, mut replies) = (Vec::with_capacity(size), Vec::with_capacity(size));
        let (now, mut bytes) = (Instant::now(), 0);
        while items.len() < size
            && bytes < self.limits.round_bytes
            && let Some(((end, _), waiter)) = queue.waiters.pop_first()
        {
            queue.bytes -= waiter.cost();
            queue.front = queue.front.max(end - waiter.cost() as u64);
            if now - waiter.since > self.limits.queued_for {
                waiter.refuse();
            } else if !waiter.reply.is_closed() {
                bytes += waiter.bytes;
                items.push(waiter.item);
                replies.push(waiter.reply);
            }
        }
        (items, replies)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::LocalBoxFuture};

    use super::*;

    const ITEM_BYTES: usize = 64 << 10;
    const LIMITS: LaneLimits = LaneLimits {
        rounds_out: 1,
        spacing: Duration::ZERO,
        round_items: 2,
        round_bytes: usize::MAX,
        queued_bytes: 4 * (ITEM_BYTES + WAITER_BYTES),
        queued_for: Duration::MAX,
    };

    type Pending<'a> = LocalBoxFuture<'a, Result<(), Status>>;

    fn queued<'a>(
        lane: &'a Lane<char, ()>,
        flow: &'a Flow,
        item: char,
        bytes: usize,
    ) -> Pending<'a> {
        let mut pending = lane.submit(flow, item, bytes).boxed_local();
        assert_eq!((&mut pending).now_or_never(), None);
        pending
    }

    #[test]
    fn a_bystander_passes_a_flood_and_the_flood_is_refused() {
        let (lane, flood, bystander) = (Lane::new(LIMITS), Flow::default(), Flow::default());
        let [_a, _b, _c, last] =
            ['a', 'b', 'c', 'd'].map(|item| queued(&lane, &flood, item, ITEM_BYTES));
        let _small = queued(&lane, &bystander, 'x', 10);
        assert_eq!(last.now_or_never(), Some(Err(errors::REFUSED)));
        assert_eq!(lane.take_round().0, ['x', 'a']);
        assert_eq!(lane.take_round().0, ['b', 'c']);
    }

    #[test]
    fn what_is_abandoned_or_overdue_is_never_sent() {
        let flow = Flow::default();
        let lane = Lane::new(LIMITS);
        drop(queued(&lane, &flow, 'a', 1));
        assert_eq!(lane.take_round().0, []);

        let lane = Lane::new(LaneLimits {
            queued_for: Duration::ZERO,
            ..LIMITS
        });
        let overdue = queued(&lane, &flow, 'b', 1);
        std::thread::sleep(Duration::from_millis(1));
        assert_eq!(lane.take_round().0, []);
        assert_eq!(overdue.now_or_never(), Some(Err(errors::REFUSED)));
    }
}
