//! Reads the node's identity, log and checkpoint back from the device, slowly and for ever.
//!
//! Nothing else reads them until a start, and a blackout starts every node at once. A running node
//! has all that they hold in memory, so it needs no peer to repair them:
//!
//! | Damaged | Repair |
//! |---|---|
//! | The identity, or the log's stamp | It is saved again |
//! | Log entries | A checkpoint that covers them, after which the log is trimmed past them |
//! | A checkpoint | A new index, with every value in a new run |
//!
//! It also removes a log that was set aside, once the node has caught up.

use std::time::Duration;

use tidewater_storage::{Io, StorageError, scrub_small_file};
use tidewater_wire::{LogIndex, Revision};

use crate::machine::{
    disk::{
        identity::FILE as IDENTITY_FILE,
        log_identity::{self, LogIdentity, LogOwner},
    },
    store::Store,
};

/// Steps in each of history's scrub intervals, which makes about 1 MiB a second.
const STEPS_PER_INTERVAL: u32 = 60;
/// The rest between two passes, in those intervals.
const REST_INTERVALS: u32 = 10;
const LOG_BYTES_PER_STEP: usize = 1 << 20;
const NEW_CHECKPOINT: &str = "writing a new checkpoint";

#[derive(Default)]
pub(crate) struct Scrubber {
    next: Part,
    due: Option<Duration>,
}

#[derive(Clone, Copy, Default)]
enum Part {
    #[default]
    Identity,
    /// It stops at where the log ended when the pass began, since it may never catch the writer.
    Log {
        after: LogIndex,
        until: LogIndex,
    },
    Index(usize),
    /// A block of the run that ends at this revision. If that has gone, the next run from its start.
    Run(Revision, usize),
}

impl Scrubber {
    /// Checks one piece, if it is time. Returns whether a checkpoint was found damaged. Call it
    /// between checkpoints, so that none comes or goes meanwhile.
    pub fn step(&mut self, store: &Store, now: Duration) -> Result<bool, StorageError> {
        let interval = store.tuning.history.scrub_interval;
        if now < *self.due.get_or_insert(now + interval) {
            return Ok(false);
        }
        let _io = Io::Scrubbing.enter();
        let checked = self.check(store);
        self.due = Some(match self.next {
            Part::Identity => now + interval * REST_INTERVALS,
            _ => now + interval / STEPS_PER_INTERVAL,
        });
        match checked {
            // Such as having no descriptor to spare. The next pass tries again.
            Err(error @ StorageError::Io(..)) => {
                tracing::warn!(%error, "could not scrub a file");
                Ok(false)
            }
            checked => checked,
        }
    }

    fn check(&mut self, store: &Store) -> Result<bool, StorageError> {
        match std::mem::take(&mut self.next) {
            Part::Identity => {
                let (after, until) = (LogIndex(0), store.log.last().index);
                self.next = Part::Log { after, until };
                check_names(store)?;
                if has_caught_up(store) {
                    store.log.remove_set_aside()?;
                }
            }
            Part::Log { after, until } => {
                self.next = Part::Index(0);
                if let Some((after, verdict)) = store.log.scrub(after, LOG_BYTES_PER_STEP) {
                    if after < until {
                        self.next = Part::Log { after, until };
                    }
                    is_lost(verdict.map(Some), "trimming the log past the damage")?;
                }
            }
            Part::Index(number) => {
                let has_more = store.checkpoint_store.scrub_index(number);
                self.next = match has_more {
                    Ok(Some(true)) => Part::Index(number + 1),
                    _ => Part::Run(Revision(0), 0),
                };
                let is_expected = store.checkpoint.index() > LogIndex(0);
                let found = has_more.map(|found| found.or((!is_expected).then_some(false)));
                return is_lost(found, NEW_CHECKPOINT);
            }
            Part::Run(through, block) => {
                let run = (store.checkpoint.runs().names()).find(|run| run.through >= through);
                if let Some(run) = run {
                    let first = if run.through == through { block } else { 0 };
                    let next = store.checkpoint_store.scrub_run(run, first);
                    self.next = match next {
                        Ok(Some(next)) => Part::Run(run.through, next),
                        _ => Part::Run(run.through.next(), 0),
                    };
                    return is_lost(next.map(Some), NEW_CHECKPOINT);
                }
            }
        }
        Ok(false)
    }
}

fn check_names(store: &Store) -> Result<(), StorageError> {
    let (disks, saved) = (&store.disks, store.saved_identity.lock());
    let read = scrub_small_file(&disks.data, IDENTITY_FILE);
    if is_lost(read, "saving the identity again")? {
        saved.save(&disks.data)?;
    }
    // A copy must not get a stamp of its own before it has caught up.
    let is_stamped = !store.log_facts.is_unproven_copy();
    if is_stamped
        && is_lost(
            scrub_small_file(&disks.log, log_identity::FILE),
            "stamping the log again",
        )?
    {
        LogIdentity::new(LogOwner::of(&saved, store.id), &disks.log)?.save(&disks.log)?;
    }
    Ok(())
}

/// Whether the node has all that the cluster has committed, so that no log that it set aside can
/// hold the only copy of a write.
fn has_caught_up(store: &Store) -> bool {
    let base = store.log.base().index;
    let is_current =
        (store.view.status()).is_some_and(|status| status.serving && !status.recovering);
    is_current && store.checkpoint.index() >= base
}

/// Whether what should have been read is damaged or missing.
fn is_lost<T>(read: Result<Option<T>, StorageError>, repair: &str) -> Result<bool, StorageError> {
    let damage = match read {
        Ok(Some(_)) => return Ok(false),
        Ok(None) => "a file is missing".to_owned(),
        Err(error @ (StorageError::Damaged { .. } | StorageError::NotFound(_))) => {
            error.to_string()
        }
        Err(error) => return Err(error),
    };
    tracing::error!(damage, "the disk has lost data: {repair}");
    Ok(true)
}
