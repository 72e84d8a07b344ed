//! Where a shard's writes wait for the node's credit. `tidewater_flow` decides who leaves and when.

use std::{cell::RefCell, sync::Arc, time::Instant};

use tidewater_flow::fair_queue::{self, FairQueue, Flow};
use tidewater_wire::{Status, errors};
use tokio::sync::{Notify, oneshot};

use crate::backend::Backend;
use crate::resources::write_credit::SharedCredit;

type Reply<O> = oneshot::Sender<Result<O, Status>>;

pub(super) struct WriteQueue<I, O> {
    queue: RefCell<FairQueue<(I, Reply<O>)>>,
    filled: Notify,
    credit: Arc<SharedCredit>,
    shard: usize,
}

impl<I, O: 'static> WriteQueue<I, O> {
    pub fn new(credit: Arc<SharedCredit>, shard: usize) -> Self {
        Self {
            credit,
            shard,
            queue: RefCell::new(FairQueue::new(fair_queue::Tuning::DEFAULT)),
            filled: Notify::new(),
        }
    }

    /// Fails with [`errors::REFUSED`] if the item cannot be sent in time. An item whose future is
    /// dropped before its round starts is never sent.
    pub async fn submit(&self, flow: &Flow, item: I, weight: u64) -> Result<O, Status> {
        let (reply, answer) = oneshot::channel();
        let pushed = (self.queue.borrow_mut()).push(flow, (item, reply), weight, Instant::now());
        pushed.map_err(|_| errors::REFUSED)?;
        self.filled.notify_one();
        answer.await.unwrap_or(Err(errors::TIMED_OUT))
    }

    /// Sends rounds for ever. `round` answers with one result for each item, in order.
    pub async fn run<F, R>(&self, backend: &dyn Backend, round: impl Fn(Vec<I>) -> F)
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
        loop {
            // From before the credit is looked at, so that no change is missed.
            let changed = self.credit.changed.notified();
            match self.send_what_may_leave(backend, &round) {
                None => self.filled.notified().await,
                Some(retry_at) => tokio::select! {
                    () = self.filled.notified() => {}
                    () = changed => {}
                    () = tokio::time::sleep_until(retry_at.into()) => {}
                },
            }
        }
    }

    /// Returns when to try again at the latest, if any writes are left.
    fn send_what_may_leave<F, R>(
        &self,
        backend: &dyn Backend,
        round: impl Fn(Vec<I>) -> F,
    ) -> Option<Instant>
    where
        F: Future<Output = Result<R, Status>> + 'static,
        R: IntoIterator<Item = Result<O, Status>>,
    {
        let queue = &mut *self.queue.borrow_mut();
        let path = (backend.delays().round_trip).saturating_sub(backend.network_queue());
        loop {
            let (now, grant) = (Instant::now(), backend.credit());
            while let Some((_, reply)) = queue.pop_refused(now) {
                drop(reply.send(Err(errors::REFUSED)));
            }
            let mut credit = self.credit.credit.lock();
            credit.set_grant(grant);
            credit.note_path(path);
            let Some((loan, writes)) = credit.take_round(self.shard, queue, now) else {
                let overdue_at = queue.overdue_at()?;
                return Some(
                    (credit.retry_at(self.shard, now)).map_or(overdue_at, |at| at.min(overdue_at)),
                );
            };
            drop(credit);
            self.credit.changed.notify_waiters();
            let shared = Arc::clone(&self.credit);
            launch(writes, &round, move || {
                shared.credit.lock().repay(loan, Instant::now());
                shared.changed.notify_waiters();
            });
        }
    }
}

/// Starts a round of the requests whose callers still wait, answers them, and then calls `ended`.
fn launch<I, O: 'static, F, R>(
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
