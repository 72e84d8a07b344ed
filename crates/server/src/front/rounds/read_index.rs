//! The reads that wait to be told that this node is current.
//!
//! They bring nothing of their own, and all get the same answer. So a round is one cell, and a read
//! joins it by holding a reference.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::{
    sync::{Notify, Semaphore, SetOnce},
    time::{Instant, timeout_at},
};

use super::batcher::ROUNDS_OUT;

/// Past this many, a read is refused.
const MAX_WAITING: usize = 65_536;
/// From a round's first read, so the wait for a turn counts too.
const PATIENCE: Duration = Duration::from_secs(7);

type Round = Rc<SetOnce<Result<(), Status>>>;

#[derive(Default)]
pub(super) struct Confirmations {
    /// It has not begun, so its answer will cover all that was committed before a read joined.
    next: RefCell<Round>,
    joined: Notify,
}

impl Confirmations {
    pub async fn wait(&self) -> Result<(), Status> {
        match reads_in(&self.next.borrow()) {
            0 => self.joined.notify_one(),
            MAX_WAITING.. => return Err(errors::REFUSED),
            _ => {}
        }
        let round = Rc::clone(&self.next.borrow());
        round.wait().await.clone()
    }

    /// Sends rounds for ever. `confirm` is told for how many reads.
    pub async fn run<F>(&self, confirm: impl Fn(usize) -> F)
    where
        F: Future<Output = Result<(), Status>> + 'static,
    {
        let slots = Arc::new(Semaphore::new(ROUNDS_OUT));
        loop {
            self.joined.notified().await;
            let deadline = Instant::now() + PATIENCE;
            // Those before it began sooner, and so are over by then.
            let slot = Arc::clone(&slots).acquire_owned().await;
            let round = self.next.take();
            if let reads @ 1.. = reads_in(&round) {
                let outcome = confirm(reads);
                tokio::task::spawn_local(async move {
                    let outcome = timeout_at(deadline, outcome).await;
                    round
                        .set(outcome.unwrap_or(Err(errors::TIMED_OUT)))
                        .expect("a round has one answer");
                    drop(slot);
                });
            }
        }
    }
}

fn reads_in(round: &Round) -> usize {
    Rc::strong_count(round) - 1
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::{FutureExt, future::join_all};
    use tokio::{sync::oneshot, task::yield_now};

    use super::*;

    #[tokio::test(flavor = "local")]
    async fn a_read_is_answered_only_by_a_round_that_began_after_it() {
        let (confirmations, rounds) = (Confirmations::default(), RefCell::new(Vec::new()));
        let mut running = pin!(confirmations.run(|reads| {
            let (answer, answered) = oneshot::channel();
            rounds.borrow_mut().push((reads, answer));
            answered.map(Result::unwrap)
        }));
        assert_eq!(confirmations.wait().now_or_never(), None, "abandoned");
        let mut early = pin!(join_all([confirmations.wait(), confirmations.wait()]));
        assert_eq!(early.as_mut().now_or_never(), None);
        running.as_mut().now_or_never();
        let mut late = pin!(confirmations.wait());
        assert_eq!(late.as_mut().now_or_never(), None);
        running.as_mut().now_or_never();

        let Ok([(2, first), (1, second)]) = <[_; 2]>::try_from(rounds.take()) else {
            panic!("the rounds were not of two reads and one");
        };
        first.send(Ok(())).unwrap();
        assert_eq!(early.await, [Ok(()), Ok(())]);
        yield_now().await;
        assert_eq!(late.as_mut().now_or_never(), None);
        second.send(Err(errors::TIMED_OUT)).unwrap();
        assert_eq!(late.await, Err(errors::TIMED_OUT));
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_read_that_waits_for_a_turn_times_out_no_later() {
        let confirmations = Confirmations::default();
        let running = confirmations.run(|_| async {
            tokio::time::sleep(PATIENCE).await;
            Err(errors::TIMED_OUT)
        });
        let reads = (0..4 * ROUNDS_OUT as u32).map(async |turn| {
            tokio::time::sleep(Duration::from_millis(10) * turn).await;
            let began = Instant::now();
            assert_eq!(confirmations.wait().await, Err(errors::TIMED_OUT));
            assert!(began.elapsed() <= PATIENCE);
        });
        tokio::select! {
            () = running => unreachable!(),
            _ = join_all(reads) => {}
        }
    }

    #[test]
    fn reads_past_the_limit_are_refused() {
        let confirmations = Confirmations::default();
        let _waiting = vec![confirmations.next.borrow().clone(); MAX_WAITING];
        let outcome = confirmations.wait().now_or_never();
        assert_eq!(outcome, Some(Err(errors::REFUSED)));
    }
}
