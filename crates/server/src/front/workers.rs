//! Low-priority threads for reads that are too long for a shard: catch-ups, old revisions and
//! large lists. They use the CPU that commits, renewals and live watches leave.

use std::{collections::VecDeque, io, sync::Arc};

use parking_lot::{Condvar, Mutex};
use tidewater_node::Priority;
use tidewater_wire::{Status, errors};
use tokio::sync::oneshot;

/// Each stream and each read has one job at a time, so this is that many clients catching up.
const MAX_QUEUED: usize = 262_144;
/// One job in this many is a long one, and one of unknown length, if any is waiting.
const LONG_TURN: usize = 4;

/// Short jobs go ahead of long ones. A long catch-up is many jobs, each at the back of the queue.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Length {
    Short,
    /// A catch-up's first read, which may be its only one. Thousands can come at once, so they
    /// have their own queue.
    Unknown,
    Long,
}

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Workers(Arc<Queues>);

#[derive(Default)]
struct Queues {
    jobs: Mutex<[VecDeque<Job>; 3]>,
    filled: Condvar,
}

impl Workers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let queues = Arc::new(Queues::default());
        for index in 0..threads {
            let queues = Arc::clone(&queues);
            let thread = std::thread::Builder::new().name(format!("reader-{index}"));
            thread.spawn(move || queues.work())?;
        }
        Ok(Self(queues))
    }

    pub fn backlog(&self) -> usize {
        self.0.jobs.lock().iter().map(VecDeque::len).sum()
    }

    /// A job whose future is dropped before its turn does not run.
    pub async fn run<T: Send + 'static>(
        &self,
        length: Length,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let (done, result) = oneshot::channel();
        {
            let queue = &mut self.0.jobs.lock()[length as usize];
            if queue.len() >= MAX_QUEUED {
                return Err(errors::TIMED_OUT);
            }
            queue.push_back(Box::new(move || {
                if !done.is_closed() {
                    drop(done.send(job()));
                }
            }));
        }
        self.0.filled.notify_one();
        Ok(result
            .await
            .expect("a worker runs every job that is awaited"))
    }
}

impl Queues {
    fn work(&self) {
        Priority::Background.apply();
        for turn in (0..LONG_TURN).cycle() {
            let mut jobs = self.jobs.lock();
            let job = loop {
                let [short, unknown, long] = &mut *jobs;
                let order = match turn {
                    0 => [long, short, unknown],
                    1 => [unknown, short, long],
                    _ => [short, unknown, long],
                };
                let next = order.into_iter().find_map(VecDeque::pop_front);
                match next {
                    Some(job) => break job,
                    None => self.filled.wait(&mut jobs),
                }
            };
            drop(jobs);
            job();
        }
    }
}
