//! The threads of parallel apply, and how much work each is given.

/// A thread that finishes early takes another job, which evens out a late start or a slow core.
const JOBS_PER_THREAD: usize = 4;

pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The threads that apply may use.
pub trait Workers: Send {
    /// How many threads a call of [`Workers::run`] from this one would have, itself included.
    fn threads(&self) -> usize;
    /// Returns once every job has run, in any order and on any threads. The calling thread should
    /// begin with the first, whose data is in its cache.
    fn run(&self, jobs: Vec<Job<'_>>);
    /// A hint that the calling thread is allocating steadily, so that an idle one may get pages ready.
    fn prefault(&self) {}
}

/// Leaves everything to the calling thread.
pub struct NoWorkers;

impl Workers for NoWorkers {
    fn threads(&self) -> usize {
        1
    }

    fn run(&self, jobs: Vec<Job<'_>>) {
        jobs.into_iter().for_each(|job| job());
    }
}

/// How much work is shared among threads, in deleted keys. A put counts as [`BatchSizes::PUT_KEYS`].
/// Tests shrink the sizes to reach them.
#[derive(Clone, Copy, Debug)]
pub struct BatchSizes {
    /// With less, waking other threads takes longer than it saves.
    pub min_keys: usize,
    /// Readers wait for a whole batch. The default takes four threads about two milliseconds.
    pub max_keys: usize,
    /// The least for one job.
    pub job_keys: usize,
}

impl BatchSizes {
    /// A put takes about as long as to delete this many keys.
    pub const PUT_KEYS: usize = 2;
}

impl Default for BatchSizes {
    fn default() -> Self {
        Self {
            min_keys: 512,
            max_keys: 4096,
            job_keys: 48,
        }
    }
}

pub(super) struct Pool {
    pub workers: Box<dyn Workers>,
    pub sizes: BatchSizes,
}

impl Pool {
    pub fn job_count(&self, keys: usize) -> usize {
        match keys < self.sizes.min_keys {
            true => 1,
            false => {
                (keys / self.sizes.job_keys).clamp(1, JOBS_PER_THREAD * self.workers.threads())
            }
        }
    }

    pub fn run_beside<'a>(&self, own: impl FnOnce() + Send + 'a, mut jobs: Vec<Job<'a>>) {
        jobs.insert(0, Box::new(own));
        self.workers.run(jobs);
    }
}
