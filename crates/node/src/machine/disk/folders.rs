//! A node's data folder and its log's, as a pair.
//!
//! Both hold a count of the times that the log has moved, to `--wal-dir` or to another disk. A log
//! that was left behind has a lower count than the data folder. If a copy of it went on under the
//! same incarnation it is *superseded*: to serve from it would be a rollback that nobody can see.

use std::sync::Arc;

use bytes::Buf;
use tidewater_storage::{
    Birthmark, Disk, Overlay, StorageError, read_small_file, write_small_file,
};
use tidewater_wire::{LogIndex, NodeId};

pub(crate) const LOG_FOLDER: &str = "log";
pub(crate) const CHECKPOINT_FOLDER: &str = "checkpoints";
pub(crate) const HISTORY_FOLDER: &str = "history";
pub(crate) const DELTA_FOLDER: &str = "deltas";
pub(crate) const MOVES_FILE: &str = "log-moves";
/// Every build that can open a folder of this format counts the moves of its log.
const FORMAT_THAT_COUNTS_MOVES: u8 = 3;

/// The data folder, and the folder of the Raft log.
#[derive(Clone)]
pub struct Disks {
    pub data: Arc<dyn Disk>,
    pub log: Arc<dyn Disk>,
}

impl Disks {
    /// Keeps the log inside the data folder.
    pub fn new(data: Arc<dyn Disk>) -> Result<Self, StorageError> {
        Ok(Self {
            log: data.folder(LOG_FOLDER)?,
            data,
        })
    }

    /// A view of these folders that keeps every change in memory.
    pub(crate) fn overlaid(&self) -> Result<Self, StorageError> {
        Ok(Self {
            data: Overlay::over(self.data.clone())?,
            log: Overlay::over(self.log.clone())?,
        })
    }

    /// Whether the log is in the data folder's own `log/`.
    pub(crate) fn is_log_inside(&self) -> Result<bool, StorageError> {
        Ok(self.data.folder(LOG_FOLDER)?.birthmark()? == self.log.birthmark()?)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Moves {
    count: u64,
    /// Of the log's folder since then.
    birthmark: Birthmark,
    /// Logs with a lower count are superseded.
    least_count: u64,
    /// The log's. Others that bear it are superseded too, whichever build made the move.
    incarnation: u64,
}

impl Moves {
    /// `None` if the file is damaged.
    fn load(disk: &Arc<dyn Disk>) -> Result<Option<Self>, StorageError> {
        let bytes = match read_small_file(disk, MOVES_FILE) {
            Err(StorageError::Damaged { .. }) => return Ok(None),
            read => read?.unwrap_or_default(),
        };
        let mut fields = &bytes[..];
        let [count, inode, born, least_count, incarnation] =
            [(); 5].map(|()| fields.try_get_u64_le().unwrap_or(0));
        Ok(Some(Self {
            count,
            birthmark: Birthmark { inode, born },
            least_count,
            incarnation,
        }))
    }
}

impl Disks {
    /// Call before the node takes part. What a start finds need not be on the device: it may have
    /// just been copied there, and the node is about to build on it.
    pub fn make_durable(&self, threads: usize) -> Result<(), StorageError> {
        let mut folders = vec![self.log.clone()];
        for name in [CHECKPOINT_FOLDER, DELTA_FOLDER, HISTORY_FOLDER] {
            folders.push(self.data.folder(name)?);
        }
        // The operator may keep a pipe here, or a link to a device, and neither can be synced.
        let has_bytes = |name: &String| {
            (self.data.open(name).and_then(|file| file.size())).is_ok_and(|size| size > 0)
        };
        let files = self.data.list()?.into_iter().filter(has_bytes).map(Some);
        let mut items = Vec::from_iter(files.chain([None]).map(|name| (&self.data, name)));
        for folder in &folders {
            let files = folder.list()?.into_iter().map(Some);
            items.extend(files.chain([None]).map(|name| (folder, name)));
        }
        // Whoever needs a file that cannot be opened reports that.
        let sync = |(folder, name): &(&Arc<dyn Disk>, Option<String>)| match name {
            Some(name) => folder.open(name).map_or(Ok(()), |file| file.sync()),
            None => folder.sync_folder(),
        };
        std::thread::scope(|scope| {
            let shares = items.chunks(items.len().div_ceil(threads));
            let syncing = shares.map(|share| scope.spawn(|| share.iter().try_for_each(sync)));
            let mut threads = Vec::from_iter(syncing).into_iter();
            threads.try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })
    }

    /// Notes that the node runs with this log from now on, which `supersedes` the others if it is a
    /// copy that keeps its incarnation. A move that finds no room for that fails the start, or the log
    /// that was left behind could later pass for current.
    pub(crate) fn pair(&self, incarnation: NodeId, supersedes: bool) -> Result<(), StorageError> {
        let [in_log, in_data] = [Moves::load(&self.log)?, Moves::load(&self.data)?];
        let birthmark = self.log.birthmark()?;
        let has_stayed = in_log.is_some_and(|moves| {
            moves.birthmark.matches(birthmark) && moves.incarnation == incarnation.0
        });
        if in_log == in_data && has_stayed && !supersedes {
            return Ok(());
        }
        let [in_log, in_data] = [in_log, in_data].map(Option::unwrap_or_default);
        let has_moved =
            supersedes || (in_data != Moves::default() && !in_data.birthmark.matches(birthmark));
        let count = in_log.count.max(in_data.count) + 1;
        let least_count = if supersedes {
            count
        } else {
            in_data.least_count
        };
        let bytes = [
            count,
            birthmark.inode,
            birthmark.born,
            least_count,
            incarnation.0,
        ]
        .map(u64::to_le_bytes);
        // The log's first, so that a crash does not make it look left behind.
        let write = |disk| write_small_file(disk, MOVES_FILE, bytes.as_flattened());
        let write_both = || [&self.log, &self.data].into_iter().try_for_each(write);
        match write_both() {
            Err(StorageError::Full(_)) if has_moved => {
                self.drop_ballast().and_then(|()| write_both())
            }
            Err(StorageError::Full(_)) => Ok(()),
            written => written,
        }
    }

    /// Whether the node has run with another log since it last ran with this one.
    pub(crate) fn is_log_left_behind(&self) -> Result<bool, StorageError> {
        self.is_log_before(|in_data| in_data.count)
    }

    pub(crate) fn is_log_superseded(&self, incarnation: NodeId) -> Result<bool, StorageError> {
        self.is_log_before(|in_data| match in_data.incarnation == incarnation.0 {
            true => in_data.count,
            false => in_data.least_count,
        })
    }

    /// Whether an older build, which counts no moves, may have checkpointed beyond the log's end.
    /// A crash can leave that too, but never on a majority, and so never on a sole voter.
    pub(crate) fn is_log_outrun(
        &self,
        last: LogIndex,
        checkpointed: LogIndex,
        format: u8,
    ) -> Result<bool, StorageError> {
        Ok(LogIndex(0) < last && last < checkpointed && self.may_have_moved_unrecorded(format)?)
    }

    /// Whether the last build to run on these folders, of that `format`, may have counted no moves.
    /// A count proves nothing in an older format, since the node may have been downgraded since.
    pub(crate) fn may_have_moved_unrecorded(&self, format: u8) -> Result<bool, StorageError> {
        Ok(format < FORMAT_THAT_COUNTS_MOVES || self.is_of_an_older_build()?)
    }

    pub(crate) fn is_of_an_older_build(&self) -> Result<bool, StorageError> {
        Ok(Moves::load(&self.data)? == Some(Moves::default()))
    }

    fn is_log_before(&self, count: impl Fn(Moves) -> u64) -> Result<bool, StorageError> {
        let both = Moves::load(&self.log)?.zip(Moves::load(&self.data)?);
        Ok(both.is_some_and(|(in_log, in_data)| in_log.count < count(in_data)))
    }
}
