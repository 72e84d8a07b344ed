//! Keeps the ages of revisions across a restart, for compaction by age.

use std::time::Duration;

use tidewater_storage::{StorageError, read_small_file, write_small_file};

use crate::machine::store::Store;

pub(crate) const DATES_FILE: &str = "dates";
/// A restart loses the time since the dates were saved: this part of its run, within these bounds.
const DATES_DIVISOR: u32 = 16;
const DATES_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// Saves the ages of revisions that are in no segment yet, which on a quiet store may be all.
pub(crate) struct DateKeeper {
    /// When it was first called, and when it saves next.
    times: Option<(Duration, Duration)>,
}

impl DateKeeper {
    /// Without the file, history is only kept longer.
    pub fn resume(store: &Store) -> Self {
        let lineage = store.membership().lineage.to_le_bytes();
        if let Ok(Some(saved)) = read_small_file(&store.disks.data, DATES_FILE)
            && let Some(dates) = saved.strip_prefix(&lineage)
        {
            store.history.resume_dates(dates);
        }
        Self { times: None }
    }

    pub fn step(&mut self, store: &Store, now: Duration) -> Result<(), StorageError> {
        let [least, most] = DATES_INTERVALS;
        let (began, due) = self.times.get_or_insert((now, now + least));
        if now < *due {
            return Ok(());
        }
        *due = now + (now.saturating_sub(*began) / DATES_DIVISOR).clamp(least, most);
        let Some(dates) = store.history.dates().filter(|_| !store.is_short_of_space()) else {
            return Ok(());
        };
        let lineage = store.membership().lineage.to_le_bytes();
        match write_small_file(
            &store.disks.data,
            DATES_FILE,
            &[&lineage, &dates[..]].concat(),
        ) {
            Err(StorageError::Full(_)) => Ok(()),
            written => written,
        }
    }
}
