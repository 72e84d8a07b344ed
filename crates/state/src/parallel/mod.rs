//! Parallel apply: commands are decided in order, and the key tree is changed by several threads.
//!
//! Most of a write's time goes into the key tree, and the common writes can be decided without it. A
//! plain put takes one revision whatever it replaces, and an expiry deletes the keys that its lease
//! lists. So a [`ParallelWriter`] gives such writes their revisions one by one, and then has
//! [`Workers`] make a whole batch of them:
//!
//! ```text
//! put a, grant, put b, put a | delete b | ...
//! decided, and queued        ^ the queue is flushed, and the deletion is applied as usual
//! ```
//!
//! Replies, changes and hashes are those of [`State::apply`] and [`State::expire_next`], whatever the
//! number of threads, the sizes of batches and the order of jobs. So nodes need not agree on those.
//!
//! While puts are queued, the state's revision is ahead of its keys. Nobody else may read or write
//! the state until [`ParallelWriter::flush`].

mod expiry;
mod independence;
mod pool;
pub(crate) mod put_queue;

use tidewater_wire::Status;

pub use self::pool::{BatchSizes, Job, NoWorkers, Workers};
use self::{pool::Pool, put_queue::PutQueue};
use crate::{Change, Command, Reply, State, Sweep, Terms, tree::BATCH_KEYS};

/// A fleet's commands take about a megabyte of memory in this many.
const COMMANDS_PER_PREFAULT: u64 = 2048;

/// What a call of [`ParallelWriter::expire_some`] ended.
#[derive(Clone, Copy, Debug)]
pub struct Expired {
    pub leases: usize,
    /// Without those of a sweep.
    pub keys: usize,
}

/// Applies commands and expiry to one state.
pub struct ParallelWriter {
    pool: Pool,
    queue: PutQueue,
    /// How many of the coming commands have been looked ahead to.
    prepared: usize,
    /// Whether those are queued where they can be.
    is_queueing: bool,
    /// Whether the next commands that are looked ahead to will be applied one by one in any case.
    backs_off: bool,
    commands: u64,
}

impl Default for ParallelWriter {
    fn default() -> Self {
        Self::new(NoWorkers, BatchSizes::default())
    }
}

impl ParallelWriter {
    pub fn new(workers: impl Workers + 'static, sizes: BatchSizes) -> Self {
        let workers = Box::new(workers);
        Self {
            pool: Pool { workers, sizes },
            queue: PutQueue::default(),
            prepared: 0,
            is_queueing: false,
            backs_off: false,
            commands: 0,
        }
    }

    /// How many changes the next flush will make.
    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// Call it before each [`ParallelWriter::apply`], with that command and those that follow it
    /// before the next flush. Now and then it chooses how to apply them, and warms the cache.
    #[inline]
    pub fn look_ahead<'a>(
        &mut self,
        state: &State,
        coming: impl Iterator<Item = &'a Command> + Clone,
    ) {
        if self.prepared > 0 {
            return;
        }
        let min_puts = self.pool.sizes.min_keys.div_ceil(BatchSizes::PUT_KEYS);
        self.is_queueing = self.queued() > 0
            || (!std::mem::take(&mut self.backs_off)
                && self.pool.workers.threads() > 1
                && independence::starts_with_puts(coming.clone(), min_puts));
        self.prepared = match self.is_queueing {
            true => state.look_ahead_to_decisions(coming.take(BATCH_KEYS * 2)),
            false => state.look_ahead(coming),
        };
    }

    /// As [`State::apply_or_sweep`], but the command's changes may be left in the queue, and those of
    /// earlier commands may be appended.
    pub fn apply(
        &mut self,
        state: &mut State,
        command: Command,
        terms: Terms,
        want_reply: bool,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
    ) -> Result<Reply, Status> {
        self.commands += 1;
        if self.commands.is_multiple_of(COMMANDS_PER_PREFAULT) {
            self.pool.workers.prefault();
        }
        self.prepared = self.prepared.saturating_sub(1);
        if self.is_queueing && state.is_independent_of(&self.queue, &command, terms, want_reply) {
            if command.op.is_grant() {
                return state.apply_or_sweep(command, terms, want_reply, changes, sweep);
            }
            if let Some(reply) =
                state.decide_and_queue(&command, terms, want_reply, &mut self.queue)
            {
                if self.queued() * BatchSizes::PUT_KEYS >= self.pool.sizes.max_keys {
                    self.flush(state, changes);
                }
                return Ok(reply);
            }
        }
        if self.is_queueing {
            // Commands that keep cutting the queue short are cheaper to apply one by one.
            self.backs_off = self.queued() * BatchSizes::PUT_KEYS < self.pool.sizes.min_keys;
            (self.is_queueing, self.prepared) = (false, 0);
            self.flush(state, changes);
        }
        state.apply_or_sweep(command, terms, want_reply, changes, sweep)
    }

    /// Makes the queued puts, and appends their changes.
    pub fn flush(&mut self, state: &mut State, changes: &mut Vec<Change>) {
        if self.queued() > 0 {
            self.queue.flush(&mut state.keys, &self.pool, changes);
        }
    }

    /// As [`State::expire_some`]. The queue must be empty, since a put can move a key to another lease.
    ///
    /// A large batch takes all of `changes` and gives them to `publish` with its own, while other
    /// threads are still taking the keys out of the tree.
    pub fn expire_some(
        &mut self,
        state: &mut State,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
        publish: impl FnOnce(Vec<Change>) + Send,
    ) -> Expired {
        assert_eq!(self.queued(), 0, "the queue is flushed before an expiry");
        if self.pool.workers.threads() > 1 {
            return state.expire_in_parallel(&self.pool, changes, sweep, publish);
        }
        let before = changes.len();
        let leases = state.expire_some(changes, sweep);
        Expired {
            leases,
            keys: changes.len() - before,
        }
    }
}
