//! The three consensus threads, which take turns at consensus, the log and small entries.
//!
//! Waking a thread on another core costs more than most rounds do. So the thread that ran a round
//! goes on to do what the round asks for, and leaves consensus to the other two meanwhile:
//!
//! ```text
//! an append arrives -> round -> write and sync -> round -> the acknowledgement leaves
//! a commit arrives  -> round -> apply          -> the caller is answered
//! ```
//!
//! One thread at most syncs, one at most applies, and neither holds the lock on consensus meanwhile.
//! The third therefore sends and answers heartbeats however long the disk or an entry takes.

use std::sync::{Arc, mpsc::Sender};

use parking_lot::{Mutex, MutexGuard};

use super::{
    apply::ApplyQueue,
    consensus::Consensus,
    log::LogQueue,
    shared::{Input, Shared},
};
use crate::Fatal;

pub const CONSENSUS_THREADS: usize = 3;

pub struct ConsensusThreads {
    /// `None` once the node has stopped.
    pub consensus: Mutex<Option<Consensus>>,
    pub log: Arc<LogQueue>,
    pub apply: Arc<ApplyQueue>,
    /// Keeps the notary running until after the last sync.
    pub _notary: Sender<()>,
}

impl ConsensusThreads {
    /// The work of each thread. It returns once the node has stopped, and the log's queue is empty
    /// or in another thread's hands.
    pub fn run(&self, shared: &Shared) -> Result<(), Fatal> {
        loop {
            shared.poller.wait();
            let is_running = self.drive(shared, self.consensus.lock());
            loop {
                // This delays the sync less than waking the apply thread would. If it takes long, the
                // next thread to run a round claims the log.
                self.apply.apply_here_if_small(shared)?;
                let Some(log) = self.log.claim() else {
                    break;
                };
                let Some(synced) = self.log.sync(shared, log)? else {
                    continue;
                };
                shared.poller.shut_gate();
                shared.send(Input::Synced(synced));
                // A thread that holds the lock has yet to open the gate, so the input is not missed.
                if let Some(consensus) = self.consensus.try_lock() {
                    self.drive(shared, consensus);
                }
            }
            if !is_running {
                return Ok(());
            }
        }
    }

    /// Runs rounds until nothing is ready or there is other work, and opens the poller's gate.
    /// Returns whether consensus is still running.
    fn drive(&self, shared: &Shared, mut guard: MutexGuard<Option<Consensus>>) -> bool {
        let Some(consensus) = &mut *guard else {
            return false;
        };
        let has_other_work = || self.log.can_be_claimed() || self.apply.can_be_claimed();
        let mut standing = consensus.run_until(has_other_work);
        let is_running = standing.is_ok() && !shared.is_stopping();
        if !is_running {
            standing = standing.and_then(|()| consensus.finish());
            if let Err(fatal) = standing {
                shared.fail(fatal);
            }
            *guard = None;
            self.apply.close();
            shared.apply_wait.drop_callers();
            shared.poller.close();
        }
        drop(guard);
        shared.poller.open_gate();
        is_running
    }
}
