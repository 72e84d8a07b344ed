//! What follows a checkpoint that ran out of room.
//!
//! While the next one would fit, if need be in place of the ballast and history, the log leaves it that
//! room. Otherwise the log may have it, since only a deletion can help then. So a checkpoint that merely
//! lost its room to a merge or to history must not count as one that does not fit: the log would fill
//! the disk, and then none would.

use std::time::Duration;

use tidewater_storage::StorageError;

use crate::machine::store::Store;

/// A checkpoint that did not fit waits this long, unless there is more room or less data sooner.
pub(super) const CRAMPED_DELAY: Duration = Duration::from_secs(15);

/// How things stood when a checkpoint had failed, and its files were gone.
#[derive(Clone, Copy)]
pub(super) struct Cramped {
    at: Duration,
    free_bytes: u64,
    live_bytes: u64,
    /// The room in which it is worth trying again.
    needed_bytes: u64,
    /// It seemed to fit, and the log was taking no room.
    is_unexplained: bool,
}

impl Cramped {
    /// Notes a failure of a checkpoint of about `bytes`. `last` is the one before, unless a checkpoint
    /// has been written since.
    pub fn note(
        store: &Store,
        bytes: u64,
        last: Option<Self>,
        at: Duration,
    ) -> Result<Self, StorageError> {
        let free_bytes = store.disks.data.available_bytes()?;
        // While writes go on, the log and history can take room that they have given back by now.
        let is_unexplained = bytes <= free_bytes && store.space.is_log_waiting();
        // A second such failure shows that one of the two figures is wrong.
        let is_misjudged = is_unexplained && last.is_some_and(|last| last.is_unexplained);
        let needed_bytes = if is_misjudged {
            store.last_resort_room()?.saturating_add(bytes)
        } else {
            bytes
        };
        store.space.set_cramped_below(needed_bytes);
        Ok(Self {
            at,
            free_bytes,
            live_bytes: store.state().live_bytes(),
            needed_bytes,
            is_unexplained,
        })
    }

    /// Whether the next try must wait. Each takes the log's last room for a moment.
    pub fn lasts(self, store: &Store, now: Duration) -> Result<bool, StorageError> {
        let (free, notable) = (
            store.disks.data.available_bytes()?,
            store.tuning.reserve_bytes,
        );
        let room = if store.is_last_resort_due()? {
            store.last_resort_room()?
        } else {
            free
        };
        Ok(now < self.at + CRAMPED_DELAY
            && room < self.needed_bytes
            && free < self.free_bytes.saturating_add(notable)
            && self.live_bytes < store.state().live_bytes() + notable)
    }
}
