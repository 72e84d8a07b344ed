//! Makes a shard finish what it has read before it reads much more.
//!
//! A renewal passes through five tasks. If every readable socket stood in the runtime's one queue, it
//! would wait for them all five times. Clients repeat a renewal that is 500 ms late and check the node's
//! health, so a backlog of 100 ms would bring eight times the load, and never clear. Here the sockets
//! wait in a line of their own, and only a few at a time join the work in progress. A call then waits
//! for the backlog once, and whatever its client sends meanwhile is taken in the same read.
//!
//! The parts of long messages have such a line too. Thousands of them in the runtime's queue would make
//! each of those five waits last seconds.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    future::poll_fn,
    task::{Context, Poll, Waker},
};

use tokio::{runtime::Handle, sync::Notify, task::yield_now, time::Instant};

/// Sockets that are read before the work that they began has its turn.
const BATCH: usize = 32;
/// Batches grow while they get less than one part in this many of the time, as beside long catch-ups.
const LEAST_SHARE: u32 = 8;

#[derive(Default)]
pub(crate) struct WorkLine {
    /// A connection, or a call that sends, stands here once at most.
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
pub(crate) struct Place(Option<u64>);

impl WorkLine {
    pub fn poll_turn(&self, place: &mut Place, cx: &Context<'_>) -> Poll<()> {
        match place.0 {
            Some(number) if number < self.served.get() => {
                place.0 = None;
                (self.batch_began).update(|began| began.or_else(|| Some(Instant::now())));
                Poll::Ready(())
            }
            Some(number) => {
                // A call's waker changes when its connection moves it to another slot.
                let ahead = (number - self.served.get()) as usize;
                self.waiting.borrow_mut()[ahead].clone_from(cx.waker());
                Poll::Pending
            }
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

    pub async fn turn(&self) {
        let mut place = Place::default();
        poll_fn(|cx| self.poll_turn(&mut place, cx)).await;
    }

    /// Lets the shard's other work go first, and then waits for a turn.
    pub async fn next_turn(&self) {
        yield_now().await;
        self.turn().await;
    }

    /// Returns once the sockets that are now in line have been read.
    pub async fn backlog(&self) {
        if !self.waiting.borrow().is_empty() {
            self.turn().await;
        }
    }

    /// If a line is `ahead`, its backlog goes before each batch, and so does what other threads have woken.
    pub async fn run(&self, ahead: Option<&Self>) {
        let mut batch = BATCH;
        loop {
            let count = self.waiting.borrow().len().min(batch);
            if count == 0 {
                batch = BATCH;
                self.unqueued.set(0);
                self.joined.notified().await;
                continue;
            }
            let released = Instant::now();
            if let Some(ahead) = ahead {
                woken_from_afar().await;
                ahead.backlog().await;
            }
            (self.waiting.borrow_mut().drain(..count)).for_each(Waker::wake);
            self.served.update(|served| served + count as u64);
            self.batch_began.set(None);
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

/// Lets the tasks run that other threads have woken, such as for a renewal that has committed. While
/// tokio has others to run, it gives those only one turn in 31.
async fn woken_from_afar() {
    let runtime = Handle::current().metrics();
    for _ in 0..runtime.global_queue_depth() {
        yield_now().await;
        if runtime.global_queue_depth() == 0 {
            return;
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

    use futures_util::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
    use tokio::{
        runtime::Builder,
        task::{LocalSet, spawn_local},
    };

    use super::*;

    const READERS: usize = 4000;

    /// Returns the readers in the order in which they read, and how many had when the first was done.
    async fn read_all(line: Rc<WorkLine>) -> (Vec<usize>, usize) {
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

    fn running() -> Rc<WorkLine> {
        let line = Rc::new(WorkLine::default());
        let served = Rc::clone(&line);
        spawn_local(async move { served.run(None).await });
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
    async fn a_waiter_is_woken_by_the_waker_of_its_latest_poll() {
        let waiting = async {
            let (line, mut place) = (running(), Place::default());
            let former = Context::from_waker(Waker::noop());
            while line.poll_turn(&mut place, &former).is_ready() {}
            let turn = poll_fn(|cx| line.poll_turn(&mut place, cx));
            tokio::select! {
                biased;
                () = tokio::time::sleep(Duration::from_secs(1)) => panic!("it was not woken"),
                // Like a connection, this set polls only what has been woken.
                _ = FuturesUnordered::from_iter([turn]).into_future() => {}
            }
        };
        LocalSet::new().run_until(waiting).await;
    }

    /// How many of thousands of long sends have had their turn when `urgent` work has ended.
    fn sent_beside(urgent: impl AsyncFnOnce(Rc<WorkLine>)) -> usize {
        let mut runtime = Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true);
        runtime
            .build_local(Default::default())
            .unwrap()
            .block_on(async {
                let (reads, sends) = (running(), Rc::new(WorkLine::default()));
                let sent = Rc::new(Cell::new(0));
                let send = |_| {
                    let (sends, sent) = (Rc::clone(&sends), Rc::clone(&sent));
                    spawn_local(async move {
                        sends.turn().await;
                        sent.update(|sent| sent + 1);
                    })
                };
                let senders = Vec::from_iter((0..READERS).map(send));
                let ahead = Rc::clone(&reads);
                spawn_local(async move { sends.run(Some(&ahead)).await });
                urgent(reads).await;
                let sent_by_then = sent.get();
                try_join_all(senders).await.unwrap();
                sent_by_then
            })
    }

    #[test]
    fn long_sends_let_waiting_sockets_go_first() {
        let sent = sent_beside(async |reads| drop(read_all(reads).await));
        assert!(sent <= 8 * BATCH, "{sent}");
    }

    #[test]
    fn long_sends_let_what_other_threads_have_woken_go_first() {
        let sent = sent_beside(async |_| {
            let runtime = Handle::current();
            let wake = move || Vec::from_iter((0..READERS).map(|_| runtime.spawn(async {})));
            let mut woken = std::thread::spawn(wake).join().unwrap();
            woken.pop().unwrap().await.unwrap();
        });
        assert!(sent <= 8 * BATCH, "{sent}");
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
