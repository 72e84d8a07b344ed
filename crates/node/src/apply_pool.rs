//! The threads that help the apply thread with large batches.
//!
//! The apply thread is a member of the pool, and takes every job that no helper has begun. So a helper
//! that is slow to wake, or has no core, costs nothing but its help. Apply waits only for jobs that are
//! under way. Helpers run at apply's priority so that clients' load does not interrupt those. They
//! stay awake for a moment after a batch, and otherwise sleep.

use std::{
    cell::Cell,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use tidewater_state::{Job, NoWorkers, Workers};

use crate::Priority;

/// Apply spins for this long on the last jobs before it sleeps, which is about what waking it takes.
const SPIN: Duration = Duration::from_micros(50);
/// A helper stays awake for this long after a batch. That bridges the rounds of a large expiry, for each of
/// which waking an idle virtual core could take longer than the work.
const LINGER: Duration = Duration::from_micros(200);
/// Each thread's allocator arena is kept this far ahead of its use.
const PREFAULT_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 4 << 10;
/// A helper allocates about a megabyte in this many batches.
const BATCHES_PER_PREFAULT: u64 = 16;

thread_local! {
    /// How many batches this thread has helped with.
    static BATCHES: Cell<u64> = const { Cell::new(0) };
    /// Set while this thread stays awake for more.
    static AWAKE_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
    /// How long this thread has slept while helpers finished its jobs.
    static SLEPT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub struct ApplyPool {
    pool: ThreadPool,
    /// Each block that waits to be prefaulted holds a clone, so that stalled helpers leave only a few.
    prefaults: Arc<()>,
}

impl ApplyPool {
    /// How many threads apply uses on the cores that this process has.
    pub fn usual_threads() -> usize {
        threads_for(std::thread::available_parallelism().map_or(1, usize::from))
    }

    /// Makes a pool of the calling thread and `threads - 1` helpers. A thread can do so only once.
    ///
    /// # Panics
    /// If a thread cannot be started.
    pub fn around_this_thread(threads: usize) -> Self {
        let builder = ThreadPoolBuilder::new()
            .num_threads(threads)
            .use_current_thread()
            .thread_name(|_| "apply-helper".into())
            .start_handler(|_| Priority::Commit.apply());
        Self {
            pool: builder.build().expect("apply's helper threads start"),
            prefaults: Arc::default(),
        }
    }
}

impl Workers for ApplyPool {
    /// A thread outside the pool could not take back its calls for help, so it works alone.
    fn threads(&self) -> usize {
        match self.pool.current_thread_index() {
            Some(_) => self.pool.current_num_threads(),
            None => 1,
        }
    }

    fn run(&self, jobs: Vec<Job<'_>>) {
        let threads = self.threads().min(jobs.len().div_ceil(2));
        if threads < 2 {
            return NoWorkers.run(jobs);
        }
        // A job's lock is held while it runs.
        let jobs: Vec<_> = jobs.into_iter().map(|job| Mutex::new(Some(job))).collect();
        // Jobs are in key order. So a thread that always starts at the same place finds its branches cached.
        let work = || {
            let own = self.pool.current_thread_index().unwrap_or(0);
            let (earlier, later) =
                jobs.split_at(own * jobs.len() / self.pool.current_num_threads());
            for mut job in later.iter().chain(earlier).flat_map(Mutex::try_lock) {
                job.take().into_iter().for_each(|job| job());
            }
        };
        let help = || {
            work();
            BATCHES.set(BATCHES.get() + 1);
            if BATCHES.get().is_multiple_of(BATCHES_PER_PREFAULT) {
                self.prefault();
            }
            match AWAKE_UNTIL.get() {
                Some(_) => AWAKE_UNTIL.set(Some(Instant::now() + LINGER)),
                // As a job of its own, so that the batch does not wait for it.
                None if is_helper() => self.pool.spawn(linger),
                None => {}
            }
        };
        self.pool.in_place_scope(|scope| {
            (1..threads).for_each(|_| scope.spawn(|_| help()));
            work();
            // The scope would wait by yielding, which hands the core to a shard for its whole time slice.
            wait_for(&jobs);
        });
    }

    /// The first touch of a huge page can take milliseconds in a virtual machine, and a whole batch
    /// would wait for it. So a block from this thread's arena is touched by a helper outside any batch.
    /// Once freed, it returns to that arena, and the next records are made in it.
    fn prefault(&self) {
        if Arc::strong_count(&self.prefaults) < self.threads() {
            let pending = self.prefaults.clone();
            let mut block = Box::<[u8]>::new_uninit_slice(PREFAULT_BYTES);
            self.pool.spawn(move || {
                (block.iter_mut().step_by(PAGE_BYTES)).for_each(|byte| _ = byte.write(0));
                std::hint::black_box((block, pending));
            });
        }
    }
}

fn is_helper() -> bool {
    rayon::current_thread_index().is_some_and(|index| index > 0)
}

/// Takes jobs as they come. The pool's own idle threads yield their core instead, and on a busy machine
/// get it back only after another thread's whole time slice.
fn linger() {
    if is_helper() && AWAKE_UNTIL.get().is_none() {
        AWAKE_UNTIL.set(Some(Instant::now() + LINGER));
        while AWAKE_UNTIL.get() > Some(Instant::now()) {
            rayon::yield_now();
            (0..16).for_each(|_| std::hint::spin_loop());
        }
        AWAKE_UNTIL.set(None);
    }
}

/// Half of the cores are left to consensus, history and clients, which are busiest at the same moments.
fn threads_for(cores: usize) -> usize {
    (cores / 2).clamp(1, 4)
}

fn wait_for<T>(jobs: &[Mutex<T>]) {
    let began = Instant::now();
    for job in jobs {
        while job.try_lock().is_err() {
            if began.elapsed() > SPIN {
                let asleep = Instant::now();
                drop(job.lock());
                SLEPT.set(SLEPT.get() + asleep.elapsed());
                break;
            }
            std::hint::spin_loop();
        }
    }
}

/// The calling thread's CPU time, and the time for which it has waited for helpers.
pub(crate) fn busy_time() -> Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    SLEPT.get() + Duration::try_from(used).expect("it is not negative")
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    fn with_pool(threads: usize, test: impl FnOnce(ApplyPool) + Send + 'static) {
        let run = move || test(ApplyPool::around_this_thread(threads));
        thread::spawn(run).join().unwrap();
    }

    #[test]
    fn helpers_that_never_come_hold_nothing_up() {
        with_pool(3, |pool| {
            let barrier = Arc::new(Barrier::new(3));
            for barrier in [barrier.clone(), barrier.clone()] {
                pool.pool
                    .spawn(move || (0..2).for_each(|_| _ = barrier.wait()));
            }
            barrier.wait();
            let mut runs = [0; 12];
            pool.run(
                runs.iter_mut()
                    .map(|runs| Box::new(|| *runs += 1) as Job)
                    .collect(),
            );
            assert_eq!(runs, [1; 12]);
            barrier.wait();
        });
    }

    #[test]
    fn waiting_for_a_helper_counts_as_busy() {
        with_pool(2, |pool| {
            let stat = std::fs::canonicalize("/proc/thread-self/stat").unwrap();
            let is_caller_asleep = || std::fs::read_to_string(&stat).unwrap().contains(") S ");
            let has_begun = std::sync::OnceLock::new();
            let (before, delay) = (SLEPT.get(), Duration::from_millis(20));
            let await_helper = || {
                while has_begun.get().is_none() {
                    thread::yield_now();
                }
            };
            let outlast_caller = || {
                has_begun.set(()).unwrap();
                while !is_caller_asleep() {
                    thread::yield_now();
                }
                thread::sleep(delay);
            };
            pool.run(vec![
                Box::new(await_helper),
                Box::new(outlast_caller),
                Box::new(|| ()),
            ]);
            assert!(SLEPT.get() - before >= delay && busy_time() > SLEPT.get());
        });
    }

    #[test]
    fn small_nodes_and_other_threads_work_alone() {
        assert_eq!([1, 2, 3, 4, 8, 64].map(threads_for), [1, 1, 1, 2, 4, 4]);
        with_pool(4, |pool| {
            assert_eq!(pool.threads(), 4);
            assert_eq!(thread::spawn(move || pool.threads()).join().unwrap(), 1);
        });
    }
}
