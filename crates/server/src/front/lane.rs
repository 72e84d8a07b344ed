//! A queue of requests that go to the node in rounds.
//!
//! A request that finds the lane idle leaves at once. Those that arrive while the lane's rounds
//! are out wait and leave together, so batches grow with the load.
//!
//! When more wait than a round holds, half of the round is shared fairly by bytes. Each request
//! takes a place just after its [`Flow`]'s last one, or at the front if that flow has nothing
//! waiting. A flood therefore queues behind itself, and a modest client passes it.
//!
//! The other half goes to those that have waited longest. Equal shares alone would hold a busy
//! service to the rate of one of a thousand flooders, and its backlog would grow without end.
//!
//! Past the lane a request waits first come, first served, and cannot be taken back. So rounds
//! shrink while they are slow, and the queue stands here. Small requests at the front do not wait
//! long for a slow round to come back: they leave in an extra one.
//!
//! A large request, one that overfills a shrunken round by itself, may wait seconds for room at the
//! node. So large and small ones have a queue and rounds each, and share only the limit on bytes.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_wire::{Status, errors};
use tokio::sync::{Notify, Semaphore, oneshot};

#[derive(Clone, Copy, Debug)]
pub(super) struct LaneLimits {
    /// For each [`Size`].
    pub rounds_out: usize,
    /// The least time from one round's start to the next, unless the lane is hurried.
    pub spacing: Duration,
    pub round_items: usize,
    /// What a round may hold while rounds are quick.
    pub round_bytes: usize,
    /// What it may hold however slow they are.
    pub slow_round_bytes: usize,
    /// Past this a request is refused, unless its flow is modest: then the one with the last place is.
    pub queued_bytes: usize,
    /// A request that has waited this long is refused when the next round leaves.
    pub queued_for: Duration,
}

/// What a waiting request costs beyond its own bytes, its call and stream included.
const WAITER_BYTES: usize = 2 << 10;
/// A flow with less than this waiting is modest.
const MODEST_BYTES: u64 = 64 << 10;
/// When no round has come back for this long, an extra one may leave, with this many out at most.
const EXTRA_ROUND_AFTER: Duration = Duration::from_millis(50);
const EXTRA_ROUNDS_OUT: usize = 4;
/// Several times what a commit takes on a healthy cluster, even across regions.
const SLOW_ROUND: Duration = Duration::from_millis(250);

impl LaneLimits {
    /// The size for the next rounds, now that one has taken `took`.
    fn resize(&self, round_bytes: usize, took: Duration) -> usize {
        let wanted = match took > SLOW_ROUND {
            true => round_bytes / 2,
            false => round_bytes.saturating_add(round_bytes / 8),
        };
        wanted.max(self.slow_round_bytes).min(self.round_bytes)
    }
}

pub(super) struct Lane<I, O> {
    limits: LaneLimits,
    /// These two are by [`Size`].
    queues: [RefCell<Queue<I, O>>; 2],
    filled: [Notify; 2],
    hurried: Notify,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Size {
    Small,
    Large,
}

/// One source of requests, such as a connection: where its last one of each [`Size`] ends in a lane.
#[derive(Debug, Default)]
pub(crate) struct Flow([Cell<u64>; 2]);

struct Queue<I, O> {
    /// By the number of their arrival.
    waiters: BTreeMap<u64, Waiter<I, O>>,
    /// Where each ends in the fair order, and the number of its arrival.
    places: BTreeSet<(u64, u64)>,
    /// Where the last request to leave in the fair order began.
    front: u64,
    arrivals: u64,
    bytes: usize,
}

struct Waiter<I, O> {
    item: I,
    bytes: usize,
    end: u64,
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

impl<I, O> Queue<I, O> {
    fn new() -> Self {
        Self {
            waiters: BTreeMap::new(),
            places: BTreeSet::new(),
            front: 0,
            arrivals: 0,
            bytes: 0,
        }
    }

    fn remove(&mut self, arrival: u64) -> Option<(u64, Waiter<I, O>)> {
        let waiter = self.waiters.remove(&arrival)?;
        self.places.remove(&(waiter.end, arrival));
        self.bytes -= waiter.cost();
        Some((arrival, waiter))
    }

    fn pop_first_place(&mut self) -> Option<(u64, Waiter<I, O>)> {
        let (arrival, waiter) = self.remove(self.places.first()?.1)?;
        self.front = self.front.max(waiter.end - waiter.cost() as u64);
        Some((arrival, waiter))
    }

    fn pop_last_place(&mut self) -> Option<(u64, Waiter<I, O>)> {
        self.remove(self.places.last()?.1)
    }

    fn pop_oldest(&mut self) -> Option<(u64, Waiter<I, O>)> {
        self.remove(*self.waiters.first_key_value()?.0)
    }

    fn refuse_overdue(&mut self, limit: Duration) {
        while let Some((_, oldest)) = self.waiters.first_key_value()
            && oldest.since.elapsed() > limit
            && let Some((_, overdue)) = self.pop_oldest()
        {
            overdue.refuse();
        }
    }
}

impl<I, O: 'static> Lane<I, O> {
    pub fn new(limits: LaneLimits) -> Self {
        Self {
            limits,
            queues: [(); 2].map(|()| RefCell::new(Queue::new())),
            filled: Default::default(),
            hurried: Notify::new(),
        }
    }

    /// Ends the present spacing between rounds, or else the next.
    pub fn hurry(&self) {
        self.hurried.notify_one();
    }

    /// Fails with [`errors::REFUSED`] if the lane cannot send the item in time. An item whose
    /// future is dropped before its round starts is never sent.
    pub async fn submit(&self, flow: &Flow, item: I, bytes: usize) -> Result<O, Status> {
        let (reply, answer) = oneshot::channel();
        self.enqueue(flow, item, bytes, reply);
        self.refuse_excess();
        answer.await.unwrap_or(Err(errors::TIMED_OUT))
    }

    fn enqueue(&self, flow: &Flow, item: I, bytes: usize, reply: Reply<O>) {
        let size = match bytes > self.limits.slow_round_bytes {
            true => Size::Large,
            false => Size::Small,
        } as usize;
        let queued_bytes: usize = self.queues.iter().map(|queue| queue.borrow().bytes).sum();
        let last_end = &flow.0[size];
        let queue = &mut *self.queues[size].borrow_mut();
        if queue.waiters.is_empty() {
            self.filled[size].notify_one();
        }
        // A flow whose requests were refused has places that nothing took up. It is not made to
        // wait those out, beyond one queue's worth.
        let start = last_end
            .get()
            .clamp(queue.front, queue.front + queue.bytes as u64);
        let waiter = Waiter {
            item,
            bytes,
            end: start + (bytes + WAITER_BYTES) as u64,
            since: Instant::now(),
            reply,
        };
        // Busy flows are refused alike. By place, the busiest would get every refusal.
        if start - queue.front >= MODEST_BYTES
            && queued_bytes + waiter.cost() > self.limits.queued_bytes
        {
            return waiter.refuse();
        }
        last_end.set(waiter.end);
        queue.arrivals += 1;
        queue.bytes += waiter.cost();
        queue.places.insert((waiter.end, queue.arrivals));
        queue.waiters.insert(queue.arrivals, waiter);
    }

    /// The fuller queue gives way. A request that waits alone stays, however large.
    fn refuse_excess(&self) {
        let [mut small, mut large] = self.queues.each_ref().map(RefCell::borrow_mut);
        while small.bytes + large.bytes > self.limits.queued_bytes
            && small.waiters.len() + large.waiters.len() > 1
            && let Some((_, last)) = match small.bytes > large.bytes {
                true => small.pop_last_place(),
                false => large.pop_last_place(),
            }
        {
            last.refuse();
        }
    }

    /// Sends rounds for ever. `round` answers with one result for each item, in order.
    pub async fn run<F, R>(&self, round: impl Fn(Vec<I>) -> F)
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
        tokio::join!(
            self.run_size(Size::Small, &round),
            self.run_size(Size::Large, &round)
        );
    }

    async fn run_size<F, R>(&self, size: Size, round: impl Fn(Vec<I>) -> F)
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
        let slots = Arc::new(Semaphore::new(self.limits.rounds_out));
        let extra_slots = Arc::new(Semaphore::new(EXTRA_ROUNDS_OUT));
        let limits = self.limits;
        let round_bytes = Rc::new(Cell::new(limits.round_bytes));
        loop {
            while self.queues[size as usize].borrow().waiters.is_empty() {
                self.filled[size as usize].notified().await;
            }
            let extra_slot = async {
                tokio::time::sleep(EXTRA_ROUND_AFTER).await;
                Arc::clone(&extra_slots).acquire_owned().await
            };
            let (slot, (items, replies)) = tokio::select! {
                biased;
                slot = Arc::clone(&slots).acquire_owned() => {
                    (slot, self.take_round(size, round_bytes.get()))
                }
                slot = extra_slot, if size == Size::Small => (slot, self.take_extra_round()),
            };
            if items.is_empty() {
                continue;
            }
            let (started, outcome) = (Instant::now(), round(items));
            let round_bytes = Rc::clone(&round_bytes);
            tokio::task::spawn_local(async move {
                // A send fails only if that caller has gone.
                match outcome.await {
                    Ok(results) => std::iter::zip(replies, results)
                        .for_each(|(reply, result)| drop(reply.send(result))),
                    Err(status) => replies
                        .into_iter()
                        .for_each(|reply| drop(reply.send(Err(status.clone())))),
                }
                round_bytes.update(|bytes| limits.resize(bytes, started.elapsed()));
                drop(slot);
            });
            if !self.limits.spacing.is_zero() {
                let _ = tokio::time::timeout(self.limits.spacing, self.hurried.notified()).await;
            }
        }
    }

    fn take_round(&self, size: Size, round_bytes: usize) -> (Vec<I>, Vec<Reply<O>>) {
        let queue = &mut *self.queues[size as usize].borrow_mut();
        let limits = self.limits;
        queue.refuse_overdue(limits.queued_for);
        let mut round = Vec::with_capacity(queue.waiters.len().min(limits.round_items));
        let mut bytes = 0;
        while round.len() < limits.round_items && bytes < round_bytes {
            let next = match round.len() < limits.round_items / 2 && bytes < round_bytes / 2 {
                true => queue.pop_first_place(),
                false => queue.pop_oldest(),
            };
            let Some((arrival, waiter)) = next else { break };
            if !waiter.reply.is_closed() {
                bytes += waiter.bytes;
                round.push((arrival, waiter));
            }
        }
        // Requests that were read together are then answered together, in one socket write.
        round.sort_by_cached_key(|&(arrival, _)| arrival);
        let parts = round.into_iter().map(|(_, w)| (w.item, w.reply));
        parts.unzip()
    }

    /// Takes only what ends near the front, which no long backlog does.
    fn take_extra_round(&self) -> (Vec<I>, Vec<Reply<O>>) {
        let queue = &mut *self.queues[Size::Small as usize].borrow_mut();
        queue.refuse_overdue(self.limits.queued_for);
        let near = queue.front + (WAITER_BYTES + self.limits.slow_round_bytes) as u64;
        let (mut round, mut bytes) = ((Vec::new(), Vec::new()), 0);
        while round.0.len() < self.limits.round_items
            && bytes < self.limits.slow_round_bytes
            && queue.places.first().is_some_and(|&(end, _)| end <= near)
            && let Some((_, waiter)) = queue.pop_first_place()
        {
            if !waiter.reply.is_closed() {
                bytes += waiter.bytes;
                round.extend([(waiter.item, waiter.reply)]);
            }
        }
        round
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
        slow_round_bytes: ITEM_BYTES,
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

    fn next_round(lane: &Lane<char, ()>) -> Vec<char> {
        lane.take_round(Size::Small, usize::MAX).0
    }

    #[test]
    fn large_requests_have_rounds_of_their_own_and_give_way_in_a_full_lane() {
        let (lane, flow) = (Lane::new(LIMITS), Flow::default());
        let others = [(); 2].map(|()| Flow::default());
        let _a = queued(&lane, &flow, 'a', 2 * ITEM_BYTES);
        let _x = queued(&lane, &flow, 'x', 10);
        let b = queued(&lane, &others[0], 'b', 2 * ITEM_BYTES);
        let _y = queued(&lane, &others[1], 'y', ITEM_BYTES);
        assert_eq!(b.now_or_never(), Some(Err(errors::REFUSED)));
        assert_eq!(next_round(&lane), ['x', 'y']);
        assert_eq!(lane.take_round(Size::Large, usize::MAX).0, ['a']);
    }

    #[test]
    fn a_bystander_passes_a_flood_and_the_flood_is_refused() {
        let (lane, flood, bystander) = (Lane::new(LIMITS), Flow::default(), Flow::default());
        let [_a, _b, _c, last] =
            ['a', 'b', 'c', 'd'].map(|item| queued(&lane, &flood, item, ITEM_BYTES));
        let _small = queued(&lane, &bystander, 'x', 10);
        assert_eq!(last.now_or_never(), Some(Err(errors::REFUSED)));
        assert_eq!(next_round(&lane), ['a', 'x']);
        assert_eq!(next_round(&lane), ['b', 'c']);
    }

    #[test]
    fn a_busy_client_is_not_held_to_the_share_of_those_who_came_after_it() {
        let (lane, busy) = (Lane::new(LIMITS), Flow::default());
        let crowd = [(); 8].map(|()| Flow::default());
        let _early = ['a', 'b', 'c', 'd'].map(|item| queued(&lane, &busy, item, 10));
        let _late = crowd.each_ref().map(|flow| queued(&lane, flow, 'x', 10));
        let rounds = [(); 3].map(|()| String::from_iter(next_round(&lane)));
        assert_eq!(rounds, ["ab", "cx", "dx"]);
    }

    #[test]
    fn a_full_lane_refuses_a_busy_flow_rather_than_the_busiest() {
        let (lane, busiest, busy) = (Lane::new(LIMITS), Flow::default(), Flow::default());
        let _first = ['a', 'b', 'c'].map(|item| queued(&lane, &busiest, item, ITEM_BYTES));
        let _second = queued(&lane, &busy, 'x', ITEM_BYTES);
        let refused = lane.submit(&busy, 'y', ITEM_BYTES).now_or_never();
        assert_eq!(refused, Some(Err(errors::REFUSED)));
        let rounds = [(); 2].map(|()| String::from_iter(next_round(&lane)));
        assert_eq!(rounds, ["ab", "cx"]);
    }

    #[tokio::test(flavor = "local")]
    async fn a_small_request_leaves_while_a_floods_round_is_still_out() {
        let (lane, flood, bystander) = (Lane::new(LIMITS), Flow::default(), Flow::default());
        let _flood = ['a', 'b', 'c'].map(|item| queued(&lane, &flood, item, ITEM_BYTES));
        let sent = RefCell::new(Vec::new());
        let mut running = std::pin::pin!(lane.run(|items| {
            let is_stuck = items != ['x'];
            sent.borrow_mut().push(String::from_iter(items));
            async move {
                if is_stuck {
                    std::future::pending::<()>().await;
                }
                Ok([Ok(())])
            }
        }));
        assert_eq!((&mut running).now_or_never(), None);
        tokio::select! {
            outcome = lane.submit(&bystander, 'x', 10) => assert_eq!(outcome, Ok(())),
            () = running => unreachable!("it runs for ever"),
        }
        assert_eq!(*sent.borrow(), ["ab", "x"]);
    }

    #[test]
    fn rounds_shrink_while_slow_and_grow_back() {
        let limits = LaneLimits {
            round_bytes: 16 * ITEM_BYTES,
            ..LIMITS
        };
        let after = |bytes, took| (0..30).fold(bytes, |bytes, _| limits.resize(bytes, took));
        assert_eq!(after(limits.round_bytes, 2 * SLOW_ROUND), ITEM_BYTES);
        assert_eq!(after(ITEM_BYTES, SLOW_ROUND / 2), limits.round_bytes);
    }

    #[test]
    fn what_is_abandoned_or_overdue_is_never_sent() {
        let flow = Flow::default();
        let lane = Lane::new(LIMITS);
        drop(queued(&lane, &flow, 'a', 1));
        assert_eq!(next_round(&lane), []);

        let lane = Lane::new(LaneLimits {
            queued_for: Duration::ZERO,
            ..LIMITS
        });
        let overdue = queued(&lane, &flow, 'b', 1);
        std::thread::sleep(Duration::from_millis(1));
        assert_eq!(next_round(&lane), []);
        assert_eq!(overdue.now_or_never(), Some(Err(errors::REFUSED)));
    }
}
