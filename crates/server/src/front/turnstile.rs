//! Lets waiting clients through at the pace at which a shard finishes its other work.
//!
//! One goes through for each pass that the shard makes over that work, so the more there is, the
//! more slowly they come. There is no time limit: letting in everyone who has waited long would
//! make passes last seconds, and renewals wait for a pass too.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    time::{Duration, Instant},
};

use tokio::sync::{Notify, oneshot};

use crate::counted::Counted;

/// However long a pass is, it lets one client through for each of these.
const SLOWEST_PACE: Duration = Duration::from_millis(20);

type Waiter = (Instant, oneshot::Sender<()>);

/// Each connection waits at most once at a time, which bounds the queue.
#[derive(Default)]
pub(crate) struct Turnstile {
    queue: RefCell<VecDeque<Waiter>>,
    /// The queue also holds the places of those who have left.
    waiting: Cell<usize>,
    filled: Notify,
    newest_first_after: Option<Duration>,
}

impl Turnstile {
    /// For clients that give up. In a long line the first is always about to, and serving each in
    /// turn would serve nobody. So once the first has waited for `patience`, the newest goes ahead.
    pub(super) fn newest_first_after(patience: Duration) -> Self {
        Self {
            newest_first_after: Some(patience),
            ..Self::default()
        }
    }

    pub async fn pass(&self) {
        self.wait(VecDeque::push_back).await;
    }

    /// Goes ahead of everyone who is in line now.
    pub async fn pass_first(&self) {
        self.wait(VecDeque::push_front).await;
    }

    async fn wait(&self, join: fn(&mut VecDeque<Waiter>, Waiter)) {
        let (open, opened) = oneshot::channel();
        {
            let mut queue = self.queue.borrow_mut();
            if queue.len() == queue.capacity() {
                queue.retain(|(_, waiter)| !waiter.is_closed());
                let live = queue.len();
                queue.reserve(live);
            }
            join(&mut queue, (Instant::now(), open));
        }
        self.filled.notify_one();
        let _counted = Counted::among(&self.waiting);
        opened
            .await
            .expect("the queue drops only those who have left");
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.get()
    }

    fn next(&self) -> Option<oneshot::Sender<()>> {
        let mut queue = self.queue.borrow_mut();
        let (since, first) = queue.front()?;
        let overdue = self
            .newest_first_after
            .is_some_and(|patience| since.elapsed() >= patience);
        let next = match overdue && !first.is_closed() {
            true => queue.pop_back(),
            false => queue.pop_front(),
        };
        next.map(|(_, waiter)| waiter)
    }

    /// `before_each` may wait for a reason of its own, which earns no extra clients.
    pub(super) async fn turn(&self, before_each: impl AsyncFn()) {
        let mut quota = 1;
        loop {
            while self.queue.borrow().is_empty() {
                self.filled.notified().await;
            }
            before_each().await;
            while quota > 0
                && let Some(waiter) = self.next()
            {
                quota -= usize::from(waiter.send(()).is_ok());
            }
            let started = Instant::now();
            tokio::task::yield_now().await;
            quota = 1.max(started.elapsed().div_duration_f64(SLOWEST_PACE).round() as usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Which of three waiters one pass lets through, after the first has gone.
    fn passed(turnstile: &Turnstile) -> [bool; 2] {
        let [gone, first, second] = [(); 3].map(|()| {
            let mut waiter = Box::pin(turnstile.pass());
            assert_eq!((&mut waiter).now_or_never(), None);
            waiter
        });
        drop(gone);
        assert_eq!(turnstile.waiting(), 2);
        assert_eq!(turnstile.turn(async || {}).now_or_never(), None);
        [first, second].map(|waiter| waiter.now_or_never().is_some())
    }

    #[tokio::test]
    async fn a_pass_lets_through_the_first_client_that_is_still_there() {
        assert_eq!(passed(&Turnstile::default()), [true, false]);
        assert_eq!(
            passed(&Turnstile::newest_first_after(Duration::MAX)),
            [true, false]
        );
    }

    #[tokio::test]
    async fn the_newest_goes_ahead_of_one_that_is_overdue() {
        assert_eq!(
            passed(&Turnstile::newest_first_after(Duration::ZERO)),
            [false, true]
        );
    }
}
