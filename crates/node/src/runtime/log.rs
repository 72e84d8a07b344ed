//! Writing and reading the log, neither of which holds up consensus.

use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_consensus::{Write, WriteId};
use tidewater_storage::{Log, StorageError};
use tidewater_wire::LogIndex;

use super::shared::{Input, Shared};
use crate::{Fatal, machine};

const FULL_DISK_RETRY: Duration = Duration::from_millis(100);

pub enum Job {
    Write(Write),
    Trim(LogIndex),
}

pub struct Fetch {
    pub from: LogIndex,
    pub through: LogIndex,
    pub max_bytes: usize,
}

/// The log, and the jobs that wait for it. Everything that arrives during one sync shares the next.
pub struct LogQueue(Mutex<Waiting>);

struct Waiting {
    jobs: Vec<Job>,
    /// `None` while a thread is syncing, and for good once a sync has failed.
    log: Option<Box<Log>>,
}

impl LogQueue {
    pub fn new(log: Log) -> Self {
        let (jobs, log) = (Vec::new(), Some(Box::new(log)));
        Self(Mutex::new(Waiting { jobs, log }))
    }

    /// Wakes no thread, so the caller must try to [`claim`](Self::claim) the log afterwards.
    pub fn push(&self, job: Job) {
        self.0.lock().jobs.push(job);
    }

    pub fn can_be_claimed(&self) -> bool {
        let waiting = self.0.lock();
        waiting.log.is_some() && !waiting.jobs.is_empty()
    }

    /// Takes the log for [`sync`](Self::sync), if jobs wait and no other thread has it.
    pub fn claim(&self) -> Option<Box<Log>> {
        let Waiting { jobs, log } = &mut *self.0.lock();
        log.take_if(|_| !jobs.is_empty())
    }

    /// Makes all waiting jobs durable, and puts the log back. Returns the last write among them.
    /// More may have come meanwhile, so the caller must try to claim the log again.
    pub fn sync(&self, shared: &Shared, mut log: Box<Log>) -> Result<Option<WriteId>, Fatal> {
        let (mut last, started) = (None, Instant::now());
        loop {
            // Again after a full disk, or the trim that frees it would wait behind this write.
            let jobs = std::mem::take(&mut self.0.lock().jobs);
            for job in jobs {
                match job {
                    Job::Write(write) => {
                        last = Some(write.id);
                        machine::stage(&mut log, write);
                    }
                    Job::Trim(through) => log.trim(through),
                }
            }
            match shared.store.sync_log(&mut log) {
                Err(StorageError::Full(_)) if shared.pause(FULL_DISK_RETRY) => {
                    shared.store.relieve_log(true)?;
                }
                result => break result?,
            }
        }
        shared.store.relieve_log(false)?;
        self.0.lock().log = Some(log);
        if last.is_some() {
            let seconds = started.elapsed().as_secs_f64();
            shared.metrics.log_sync.observe(seconds);
        }
        Ok(last)
    }
}

pub fn read(shared: &Shared, fetches: Receiver<Fetch>) -> Result<(), Fatal> {
    for Fetch {
        from,
        through,
        max_bytes,
    } in fetches
    {
        shared.send(Input::Fetched(
            from,
            shared.store.fetch(from, through, max_bytes)?,
        ));
    }
    Ok(())
}
