//! A few low-priority threads for bcrypt, which costs about 50 ms of a core for each password.

use std::{collections::BTreeMap, io, num::NonZero, sync::Arc, thread};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// Half a minute of work. A job holds about 200 bytes.
pub const MAX_QUEUED: usize = 1024;
const MAX_THREADS: usize = 4;

/// A job's place in the queue: the lowest runs first, and the highest is dropped if it is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub u32);

pub struct Pool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    wake: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: BTreeMap<(Rank, u64), Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    closed: bool,
}

impl Pool {
    pub fn start() -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Self::with_threads(cores.div_ceil(2).min(MAX_THREADS))
    }

    fn with_threads(threads: usize) -> io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..threads {
            let shared = Arc::clone(&pool.0);
            thread::Builder::new()
                .name("bcrypt".into())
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
        let mut queue = self.0.queue.lock();
        queue.arrivals += 1;
        let place = (rank, queue.arrivals);
        queue.jobs.insert(
            place,
            Box::new(move || {
                if !sender.is_closed() {
                    let _ = sender.send(job());
                }
            }),
        );
        if queue.jobs.len() > MAX_QUEUED {
            queue.jobs.pop_last();
        }
        self.0.wake.notify_one();
        receiver
    }

    pub fn queued(&self) -> usize {
        self.0.queue.lock().jobs.len()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.wake.notify_all();
    }
}

impl Shared {
    fn work(&self) {
        tidewater_node::Priority::Background.apply();
        let mut queue = self.queue.lock();
        while !queue.closed {
            match queue.jobs.pop_first() {
                Some((_, job)) => parking_lot::MutexGuard::unlocked(&mut queue, job),
                None => self.wake.wait(&mut queue),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_newcomer_overtakes_a_flood_that_fills_the_queue() {
        let pool = Pool::with_threads(0).unwrap();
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
        let (_, first) = pool.0.queue.lock().jobs.pop_first().unwrap();
        first();
        assert_eq!(newcomer.try_recv(), Ok(()));
    }
}
