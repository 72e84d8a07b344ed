//! The two threads that touch the log, so that consensus never waits for the disk.

use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

use tidewater_consensus::Write;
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

/// Everything that arrives during one sync shares the next.
pub fn write(shared: &Shared, mut log: Log, jobs: Receiver<Job>) -> Result<(), Fatal> {
    while let Ok(first) = jobs.recv() {
        let mut last = None;
        let (mut first, started) = (Some(first), Instant::now());
        loop {
            // Again after a full disk, or the trim that frees it would wait behind this write.
            for job in first.take().into_iter().chain(jobs.try_iter()) {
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
        if let Some(id) = last {
            shared.send(Input::Synced(id));
            shared
                .metrics
                .log_sync
                .observe(started.elapsed().as_secs_f64());
        }
    }
    Ok(())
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
