//! The calls of one connection, which run in its driver's task and have none of their own.
//!
//! So one turn reads a request, answers it and writes the reply, and replies that become ready
//! together share a write.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;
use slab::Slab;
use tokio::task::{spawn_local, unconstrained};

/// Calls may wake each other this many times in one turn.
const PASSES: usize = 4;
/// After this long, the calls that have yet to run wait for the shard's other work. Thousands of reads
/// may be confirmed at once.
const LONGEST_RUN: Duration = Duration::from_millis(1);
/// Room for this many calls is kept when a flock of them has ended.
const KEPT_CALLS: usize = 4;
const KEPT_WAKE_UPS: usize = 32;

/// Poll its owner [`unconstrained`]: tokio's budget is for one call, and past it every call that
/// was woken would be polled in vain, again and again.
#[derive(Default)]
pub(crate) struct Running {
    calls: Slab<LocalBoxFuture<'static, ()>>,
    /// One for each slot, whichever call has it. A late wake-up of its last call does no harm.
    wakers: Vec<Waker>,
    woken: Arc<Mutex<Woken>>,
    pass: Vec<usize>,
}

#[derive(Default)]
struct Woken {
    slots: Vec<usize>,
    driver: Option<Waker>,
    is_driver_resting: bool,
}

struct SlotWaker(Arc<Mutex<Woken>>, usize);

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut woken = self.0.lock();
        woken.slots.push(self.1);
        if std::mem::take(&mut woken.is_driver_resting) {
            woken.driver.as_ref().inspect(|it| it.wake_by_ref());
        }
    }
}

impl Running {
    pub fn begin_turn(&self) {
        self.woken.lock().is_driver_resting = false;
    }

    /// Runs a new call as far as it goes.
    pub fn start(&mut self, call: LocalBoxFuture<'static, ()>) {
        let slot = self.calls.insert(call);
        if slot == self.wakers.len() {
            let waker = SlotWaker(Arc::clone(&self.woken), slot);
            self.wakers.push(Arc::new(waker).into());
        }
        self.poll_slot(slot);
    }

    /// Runs the calls that have been woken, in that order, for up to [`LONGEST_RUN`].
    pub fn run(&mut self) {
        let mut began = None;
        for _ in 0..PASSES {
            std::mem::swap(&mut self.pass, &mut self.woken.lock().slots);
            if self.pass.is_empty() {
                break;
            }
            let began = *began.get_or_insert_with(Instant::now);
            for at in 0..self.pass.len() {
                if at > 0 && began.elapsed() > LONGEST_RUN {
                    let rest = self.pass.drain(..).skip(at);
                    return drop(self.woken.lock().slots.splice(..0, rest));
                }
                self.poll_slot(self.pass[at]);
            }
            self.pass.clear();
            self.pass.shrink_to(KEPT_WAKE_UPS);
        }
        if self.wakers.len() > KEPT_CALLS + 4 * self.calls.len() {
            self.shrink();
        }
    }

    /// Has this task woken when a call is.
    pub fn end_turn(&self, cx: &Context<'_>) {
        let mut woken = self.woken.lock();
        woken.driver.get_or_insert_with(|| cx.waker().clone());
        match woken.slots.is_empty() {
            true => woken.is_driver_resting = true,
            false => cx.waker().wake_by_ref(),
        }
    }

    /// Lets the calls of a connection that has ended come to their own ends.
    pub fn finish(mut self) {
        self.run();
        if self.calls.is_empty() {
            return;
        }
        self.woken.lock().driver = None;
        spawn_local(unconstrained(poll_fn(move |cx| {
            self.run();
            self.end_turn(cx);
            match self.calls.is_empty() {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })));
    }

    fn poll_slot(&mut self, slot: usize) {
        if let Some(call) = self.calls.get_mut(slot)
            && (call
                .as_mut()
                .poll(&mut Context::from_waker(&self.wakers[slot])))
            .is_ready()
        {
            drop(self.calls.remove(slot));
        }
    }

    /// Moves the calls to the first slots. Each that moves is woken, to learn of its new waker.
    fn shrink(&mut self) {
        self.calls.compact(|_, _, slot| {
            self.wakers[slot].wake_by_ref();
            true
        });
        self.wakers.truncate(self.calls.len());
        self.wakers.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, rc::Rc};

    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn calls_end_in_the_order_of_their_wake_ups_and_a_flock_leaves_no_room_behind() {
        let (mut running, ended) = (Running::default(), Rc::new(RefCell::new(Vec::new())));
        let mut start = |number| {
            let ((sender, receiver), ended) = (oneshot::channel::<()>(), Rc::clone(&ended));
            running.start(Box::pin(async move {
                let _ = receiver.await;
                ended.borrow_mut().push(number);
            }));
            sender
        };
        let mut senders: Vec<_> = (0..1000).map(&mut start).collect();
        let last = senders.pop();
        senders.into_iter().rev().for_each(drop);
        while ended.borrow().len() < 999 {
            running.run();
        }
        assert!(ended.take().into_iter().eq((0..999).rev()));
        assert_eq!(running.wakers.len(), 1);

        running.run();
        drop(last);
        running.run();
        assert_eq!(ended.take(), [999]);
    }

    #[test]
    fn slow_calls_that_are_woken_together_take_a_turn_each_in_order() {
        let (mut running, ended) = (Running::default(), Rc::new(RefCell::new(Vec::new())));
        let senders = [0, 1, 2].map(|number| {
            let ((sender, receiver), ended) = (oneshot::channel::<()>(), Rc::clone(&ended));
            running.start(Box::pin(async move {
                let _ = receiver.await;
                std::thread::sleep(2 * LONGEST_RUN);
                ended.borrow_mut().push(number);
            }));
            sender
        });
        drop(senders);
        for number in 0..3 {
            running.run();
            assert_eq!(ended.take(), [number]);
        }
    }
}
