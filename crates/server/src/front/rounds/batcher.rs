//! Requests that go to the node together, in rounds.
//!
//! A request that finds the batcher idle leaves at once. Those that arrive while its rounds are out
//! wait and all leave in the next, so batches grow with the load and nobody needs a fair share.

use std::{cell::RefCell, sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::{
    sync::{Notify, Semaphore, oneshot},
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

pub(super) type Reply<O> = oneshot::Sender<Result<O, Status>>;

pub(super) struct Batcher<I, O> {
    limits: Limits,
    waiting: RefCell<Vec<(I, Reply<O>)>>,
    filled: Notify,
    hurried: Notify,
}

impl<I, O: 'static> Batcher<I, O> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            waiting: RefCell::default(),
            filled: Notify::new(),
            hurried: Notify::new(),
        }
    }

    /// Ends the present spacing between rounds, or else the next.
    pub fn hurry(&self) {
        self.hurried.notify_one();
    }

    /// An item whose future is dropped before its round starts is never sent.
    pub async fn submit(&self, item: I) -> Result<O, Status> {
        match self.waiting.borrow().len() {
            0 => self.filled.notify_one(),
            waiting if waiting >= self.limits.waiting => return Err(errors::REFUSED),
            _ => {}
        }
        let (reply, answer) = oneshot::channel();
        self.waiting.borrow_mut().push((item, reply));
        answer.await.unwrap_or(Err(errors::TIMED_OUT))
    }

    /// Sends rounds for ever. `round` answers with one result for each item, in order.
    pub async fn run<F, R>(&self, round: impl Fn(Vec<I>) -> F)
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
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
            launch(self.waiting.take(), &round, || drop(slot));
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

/// Starts a round of the requests whose callers still wait, answers them, and then calls `ended`.
pub(super) fn launch<I, O: 'static, F, R>(
    mut requests: Vec<(I, Reply<O>)>,
    round: impl FnOnce(Vec<I>) -> F,
    ended: impl FnOnce() + 'static,
) where
    F: Future<Output = Result<R, Status>> + 'static,
    R: IntoIterator<Item = Result<O, Status>>,
{
    requests.retain(|(_, reply)| !reply.is_closed());
    if requests.is_empty() {
        return ended();
    }
    let (items, replies): (_, Vec<_>) = requests.into_iter().unzip();
    let outcome = round(items);
    tokio::task::spawn_local(async move {
        // A send fails only if that caller has gone.
        match outcome.await {
            Ok(results) => std::iter::zip(replies, results)
                .for_each(|(reply, result)| drop(reply.send(result))),
            Err(status) => {
                (replies.into_iter()).for_each(|reply| drop(reply.send(Err(status.clone()))))
            }
        }
        ended();
    });
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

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
        assert_eq!(batcher.submit('a').now_or_never(), None);
        let submitted = futures_util::future::join_all("bcd".chars().map(|c| batcher.submit(c)));
        let running = batcher
            .run(|items| std::future::ready(Ok(std::iter::repeat(Ok(String::from_iter(items))))));
        tokio::select! {
            biased;
            answers = submitted => {
                assert_eq!(answers, [Ok("bc".into()), Ok("bc".into()), Err(errors::REFUSED)]);
            }
            () = running => unreachable!("it runs for ever"),
        }
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_request_does_not_wait_out_slow_rounds_before_its_own() {
        let (spacing, trip) = (Duration::from_millis(30), Duration::from_secs(2));
        let batcher = Batcher::new(Limits {
            spacing,
            waiting: 1000,
        });
        let rounds = std::cell::Cell::new(0);
        let running = batcher.run(|items: Vec<()>| {
            rounds.update(|count| count + 1);
            tokio::time::sleep(trip).map(move |()| Ok(items.into_iter().map(Ok)))
        });
        let request = async |number: u32| {
            tokio::time::sleep(spacing * number).await;
            let sent = tokio::time::Instant::now();
            batcher.submit(()).await.unwrap();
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
