//! Requests that go to the node together, in rounds.
//!
//! A request that finds the batcher idle leaves at once. Those that arrive while its rounds are out
//! wait and all leave in the next, so batches grow with the load and nobody needs a fair share.
//! A round has one outcome, in which each request finds its own. So none needs a task or a channel.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::{
    sync::{Notify, Semaphore, SetOnce},
    time::{Instant, timeout},
};

/// Consensus gathers rounds too. A request that also waited here would take two of its trips.
pub(super) const ROUNDS_OUT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    /// One round starts in each such period of the wall clock, unless the batcher is hurried. Busy
    /// shards on all nodes therefore send theirs at the same moment, and share log entries.
    pub spacing: Duration,
    /// Past this many, a request is refused.
    pub waiting: usize,
}

pub(super) struct Batcher<I, O> {
    limits: Limits,
    next: RefCell<Rc<Round<I, O>>>,
    filled: Notify,
    hurried: Notify,
}

struct Round<I, O> {
    /// Until the round starts. One that is no longer wanted leaves a gap.
    items: RefCell<Vec<Option<I>>>,
    outcome: SetOnce<O>,
}

/// An item's place in a round. If it is dropped before the round starts, the item is never sent.
pub(super) struct Place<I, O> {
    round: Rc<Round<I, O>>,
    index: usize,
}

impl<I, O> Default for Round<I, O> {
    fn default() -> Self {
        Self {
            items: RefCell::default(),
            outcome: SetOnce::new(),
        }
    }
}

impl<I, O> Place<I, O> {
    /// That of the whole round, once it has ended.
    pub fn outcome(&self) -> Option<&O> {
        self.round.outcome.get()
    }

    pub async fn ended(&self) {
        self.round.outcome.wait().await;
    }
}

impl<I, O> Drop for Place<I, O> {
    fn drop(&mut self) {
        if let Some(item) = self.round.items.borrow_mut().get_mut(self.index) {
            *item = None;
        }
    }
}

impl<I: 'static, O: 'static> Batcher<I, O> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            next: RefCell::default(),
            filled: Notify::new(),
            hurried: Notify::new(),
        }
    }

    /// Ends the present spacing between rounds, or else the next.
    pub fn hurry(&self) {
        self.hurried.notify_one();
    }

    /// Joins a round that has not started.
    pub fn join(&self, item: I) -> Result<Place<I, O>, Status> {
        let round = Rc::clone(&self.next.borrow());
        let index = round.items.borrow().len();
        match index {
            0 => self.filled.notify_one(),
            waiting if waiting >= self.limits.waiting => return Err(errors::REFUSED),
            _ => {}
        }
        round.items.borrow_mut().push(Some(item));
        Ok(Place { round, index })
    }

    /// Sends rounds for ever.
    pub async fn run<F: Future<Output = O> + 'static>(&self, send: impl Fn(Vec<I>) -> F) {
        let slots = Arc::new(Semaphore::new(ROUNDS_OUT));
        let (started, date) = (
            Instant::now(),
            std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        );
        loop {
            self.filled.notified().await;
            // When commits turn slow, the slots fill at once. A request that waited for one would take
            // two slow trips, so rounds then only leave further apart. Each ends by its own time limit.
            let slow_spacing = self.limits.spacing * ROUNDS_OUT as u32;
            let slot = timeout(slow_spacing, Arc::clone(&slots).acquire_owned()).await;
            let round = self.next.take();
            let items = Vec::from_iter(round.items.take().into_iter().flatten());
            if let Some(outcome) = (!items.is_empty()).then(|| send(items)) {
                tokio::task::spawn_local(async move {
                    let was_first = round.outcome.set(outcome.await).is_ok();
                    assert!(was_first, "a round has one outcome");
                    drop(slot);
                });
            } else {
                drop(slot);
            }
            let rest = rest_of_period(date + started.elapsed(), self.limits.spacing);
            if timeout(rest, self.hurried.notified()).await.is_err() {
                // Sockets that have just become readable are read first, so their requests join this round.
                tokio::task::yield_now().await;
            }
        }
    }
}

/// The time from `now` until the next multiple of `period`.
pub(super) fn rest_of_period(now: Duration, period: Duration) -> Duration {
    let passed = now.as_nanos().checked_rem(period.as_nanos());
    period - Duration::from_nanos(passed.unwrap_or(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_that_start_in_one_period_are_followed_at_the_same_moment() {
        let ms = Duration::from_millis;
        for now in [ms(60), ms(61), ms(89)] {
            assert_eq!(now + rest_of_period(now, ms(30)), ms(90));
        }
    }

    #[tokio::test(flavor = "local")]
    async fn those_that_wait_leave_together_but_not_the_abandoned_or_the_excess() {
        let batcher = Batcher::new(Limits {
            spacing: Duration::ZERO,
            waiting: 3,
        });
        drop(batcher.join('a'));
        let places = ['b', 'c'].map(|item| batcher.join(item).unwrap());
        assert_eq!(batcher.join('d').err(), Some(errors::REFUSED));
        tokio::select! {
            () = places[0].ended() => {}
            () = batcher.run(|items| std::future::ready(String::from_iter(items))) => {
                unreachable!("it runs for ever")
            }
        }
        assert!(places.iter().all(|it| it.outcome().unwrap() == "bc"));
        assert_eq!(batcher.join('e').unwrap().outcome(), None);
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_request_does_not_wait_out_slow_rounds_before_its_own() {
        let (spacing, trip) = (Duration::from_millis(30), Duration::from_secs(2));
        let batcher = Batcher::new(Limits {
            spacing,
            waiting: 1000,
        });
        let rounds = std::cell::Cell::new(0);
        let running = batcher.run(|_: Vec<()>| {
            rounds.update(|count| count + 1);
            tokio::time::sleep(trip)
        });
        let request = async |number: u32| {
            tokio::time::sleep(spacing * number).await;
            let sent = tokio::time::Instant::now();
            batcher.join(()).unwrap().ended().await;
            sent.elapsed()
        };
        let waits = tokio::select! {
            waits = futures_util::future::join_all((0..100).map(request)) => waits,
            () = running => unreachable!("it runs for ever"),
        };
        assert!(waits.iter().all(|&wait| wait < trip * 5 / 4), "{waits:?}");
        assert!(rounds.get() < 40, "{rounds:?}");
    }
}
