//! Low-priority threads that run jobs in the order of their rank, on the CPU that commits, renewals
//! and live watches leave. Long reads have one pool and bcrypt another, so neither holds up the other.
//!
//! Shards take the queue's lock, so a worker must never hold it while it waits for a core. That rules
//! out `parking_lot`, which hands a lock to a sleeping thread to be fair: on a crowded core, every
//! shard would then stand still until that worker ran.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
};

use tokio::sync::oneshot;

const UNPOISONED: &str = "no job runs under the lock";

/// A job's place in the queue: the lowest runs first, and the highest is dropped if it is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub u64);

pub struct Pool {
    shared: Arc<Shared>,
    max_queued: usize,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    wake: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: BTreeMap<(Rank, u64), Box<dyn FnOnce() + Send>>,
    accepted: u64,
    closed: bool,
}

impl Pool {
    pub fn start(name: &str, threads: usize, max_queued: usize) -> io::Result<Self> {
        let shared = Arc::default();
        let pool = Self { shared, max_queued };
        for index in 0..threads {
            let shared = Arc::clone(&pool.shared);
            thread::Builder::new()
                .name(format!("{name}-{index}"))
                .spawn(move || shared.work())?;
        }
        Ok(pool)
    }

    /// The receiver fails if the job is pushed out of the queue. Dropping it cancels the job.
    pub fn submit<T: Send + 'static>(
        &self,
        rank: Rank,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.shared.queue();
        queue.accepted += 1;
        let place = (rank, queue.accepted);
        queue.jobs.insert(
            place,
            Box::new(move || {
                if !sender.is_closed() {
                    let _ = sender.send(job());
                }
            }),
        );
        if queue.jobs.len() > self.max_queued {
            queue.jobs.pop_last();
        }
        drop(queue);
        self.shared.wake.notify_one();
        receiver
    }

    /// Gives the job that has waited longest the best rank.
    pub fn promote_oldest(&self) {
        let jobs = &mut self.shared.queue().jobs;
        let oldest = jobs.keys().min_by_key(|(_, accepted)| accepted).copied();
        if let Some(((_, accepted), job)) = oldest.and_then(|place| jobs.remove_entry(&place)) {
            jobs.insert((Rank::default(), accepted), job);
        }
    }

    /// The rank of the job that runs next.
    pub fn first_rank(&self) -> Option<Rank> {
        let queue = self.shared.queue();
        queue.jobs.first_key_value().map(|(&(rank, _), _)| rank)
    }

    pub fn queued(&self) -> usize {
        self.shared.queue().jobs.len()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queue().closed = true;
        self.shared.wake.notify_all();
    }
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(UNPOISONED)
    }

    fn work(&self) {
        tidewater_node::Priority::Background.apply();
        let mut queue = self.queue();
        while !queue.closed {
            queue = match queue.jobs.pop_first() {
                Some((_, job)) => {
                    drop(queue);
                    job();
                    self.queue()
                }
                None => self.wake.wait(queue).expect(UNPOISONED),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_newcomer_overtakes_a_flood_that_fills_the_queue() {
        const MAX_QUEUED: usize = 8;
        let pool = Pool::start("idle", 0, MAX_QUEUED).unwrap();
        let flooder = Rank(1);
        let mut flood: Vec<_> = (0..MAX_QUEUED)
            .map(|_| pool.submit(flooder, || ()))
            .collect();
        let mut newcomer = pool.submit(Rank::default(), || ());

        assert_eq!(pool.queued(), MAX_QUEUED);
        assert_eq!(
            flood.last_mut().unwrap().try_recv(),
            Err(TryRecvError::Closed)
        );
        let (_, first) = pool.shared.queue().jobs.pop_first().unwrap();
        first();
        assert_eq!(newcomer.try_recv(), Ok(()));
    }
}
