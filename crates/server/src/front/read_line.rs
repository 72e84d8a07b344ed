//! Makes a shard finish what it has read before it reads much more.
//!
//! A renewal passes through five tasks. If every readable socket stood in the runtime's one queue, it
//! would wait for them all five times. Clients repeat a renewal that is 500 ms late and check the node's
//! health, so a backlog of 100 ms would bring eight times the load, and never clear. Here the sockets
//! wait in a line of their own, and only a few at a time join the work in progress. A call then waits
//! for the backlog once, and whatever its client sends meanwhile is taken in the same read.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    future::poll_fn,
    task::{Context, Poll, Waker},
};

use tokio::{sync::Notify, time::Instant};

/// Sockets that are read before the work that they began has its turn.
const BATCH: usize = 32;
/// Batches grow while they get less than one part in this many of the time, as beside long catch-ups.
const LEAST_SHARE: u32 = 8;

#[derive(Default)]
pub(super) struct ReadLine {
    /// A connection stands here once at most.
    waiting: RefCell<VecDeque<Waker>>,
    /// How many have ever left `waiting`.
    served: Cell<u64>,
    /// Reads that did not wait, since the line was last served.
    unqueued: Cell<usize>,
    batch_began: Cell<Option<Instant>>,
    joined: Notify,
}

/// A reader's place, while it is in line.
#[derive(Default)]
pub(super) struct Place(Option<u64>);

impl ReadLine {
    pub fn poll_turn(&self, place: &mut Place, cx: &Context<'_>) -> Poll<()> {
        match place.0 {
            Some(number) if number < self.served.get() => {
                place.0 = None;
                (self.batch_began).update(|began| began.or_else(|| Some(Instant::now())));
                Poll::Ready(())
            }
            Some(_) => Poll::Pending,
            None if self.unqueued.get() < BATCH => {
                self.unqueued.update(|count| count + 1);
                Poll::Ready(())
            }
            None => {
                let mut waiting = self.waiting.borrow_mut();
                place.0 = Some(self.served.get() + waiting.len() as u64);
                waiting.push_back(cx.waker().clone());
                self.joined.notify_one();
                Poll::Pending
            }
        }
    }

    /// Returns once the sockets that are now in line have been read.
    pub async fn backlog(&self) {
        if !self.waiting.borrow().is_empty() {
            let mut place = Place::default();
            poll_fn(|cx| self.poll_turn(&mut place, cx)).await;
        }
    }

    pub async fn run(&self) {
        let mut batch = BATCH;
        loop {
            let count = self.waiting.borrow().len().min(batch);
            if count == 0 {
                batch = BATCH;
                self.unqueued.set(0);
                self.joined.notified().await;
                continue;
            }
            (self.waiting.borrow_mut().drain(..count)).for_each(Waker::wake);
            self.served.update(|served| served + count as u64);
            self.batch_began.set(None);
            let released = Instant::now();
            next_in_queue().await;
            let reading = self.batch_began.get().unwrap_or(released).elapsed();
            batch = match reading * LEAST_SHARE < released.elapsed() {
                true => 2 * count,
                false => count / 2,
            }
            .max(BATCH);
        }
    }
}

/// Resumes just behind the tasks that have been woken. Tokio's own yield would let others in between.
async fn next_in_queue() {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::{rc::Rc, time::Duration};

    use futures_util::FutureExt;
    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    const READERS: usize = 4000;

    /// Returns the readers in the order in which they read, and how many had when the first was done.
    async fn read_all(line: Rc<ReadLine>) -> (Vec<usize>, usize) {
        let order = Rc::new(RefCell::new(Vec::new()));
        let reader = |id| {
            let (line, order) = (Rc::clone(&line), Rc::clone(&order));
            spawn_local(async move {
                let mut place = Place::default();
                poll_fn(|cx| line.poll_turn(&mut place, cx)).await;
                order.borrow_mut().push(id);
                for _ in 0..5 {
                    next_in_queue().await;
                }
                order.borrow().len()
            })
        };
        let mut readers: Vec<_> = (0..READERS).map(reader).collect();
        let read_by_then = readers.remove(0).await.unwrap();
        line.backlog().await;
        (order.take(), read_by_then)
    }

    fn running() -> Rc<ReadLine> {
        let line = Rc::new(ReadLine::default());
        let served = Rc::clone(&line);
        spawn_local(async move { served.run().await });
        line
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_has_begun_ends_before_the_backlog_is_read_and_all_are_read_in_order() {
        let (order, read_by_then) = (LocalSet::new())
            .run_until(async { read_all(running()).await })
            .await;
        assert_eq!(order, Vec::from_iter(0..READERS));
        assert!(read_by_then <= 8 * BATCH, "{read_by_then}");
    }

    #[tokio::test(start_paused = true)]
    async fn long_tasks_do_not_hold_reading_to_a_batch_each() {
        let turns = Rc::new(Cell::new(0));
        let counted = Rc::clone(&turns);
        let long_task = async move {
            loop {
                // The clock moves before the first wait.
                tokio::time::advance(Duration::from_millis(20)).now_or_never();
                counted.update(|turns| turns + 1);
                next_in_queue().await;
            }
        };
        let beside_it = async {
            spawn_local(long_task);
            read_all(running()).await
        };
        LocalSet::new().run_until(beside_it).await;
        assert!(turns.get() < READERS / BATCH / 4, "{}", turns.get());
    }
}
