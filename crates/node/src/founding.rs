//! Makes the data folder of a new cluster that starts with data, for an import or a restore.
//!
//! The result looks like a node that has applied one log entry and checkpointed it. The slow part
//! goes into a side folder, which a node never reads. The rest is ordered so that no crash leaves
//! a folder that would be served as if it were whole:
//!
//! | Stopped | What is left | Then |
//! |---|---|---|
//! | By an error | Nothing | Start again |
//! | By a crash, in the slow part | The side folder | Start again; it is removed |
//! | By a crash, in the last moments | A log without an identity | A node treats it as damaged |

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_consensus::{HardState, Position, Write, WriteId};
use tidewater_state::{Change, State};
use tidewater_storage::{Checkpoints, Disk, FolderLock, Gap, History, Log, RealDisk, StorageError};
use tidewater_wire::{ClusterId, LogIndex, Revision, Term};

use crate::{
    NodeConfig, StartError,
    machine::{self, CHECKPOINT_FOLDER, HISTORY_FOLDER, Identity, Point, Tuning},
};

const SIDE_FOLDER: &str = "tidewater-unfinished";
/// What a file system puts in its root, which makes a good data folder.
const HARMLESS: &str = "lost+found";
const FIRST_ENTRY: Position = Position {
    term: Term(1),
    index: LogIndex(1),
};

/// A data folder in the making. Dropping it unfinished removes all that it wrote.
pub struct Founding {
    config: NodeConfig,
    identity: Identity,
    tuning: Tuning,
    history: History,
    checkpoints: Checkpoints,
    data: Claim,
}

/// A folder that was empty, and that is put back as it was unless it is kept.
struct Claim {
    path: PathBuf,
    disk: Arc<dyn Disk>,
    /// The folder and those of its parents that had to be made.
    made: Vec<PathBuf>,
    kept: bool,
    _lock: FolderLock,
}

impl Founding {
    /// Members with the same flags and `lineage` form one cluster, and refuse all others.
    pub fn begin(config: &NodeConfig, lineage: u64) -> Result<Self, StartError> {
        if config.must_join() {
            return Err(StartError::Config(
                "a node that joins a running cluster gets its data from there: \
                 just start it with `tidewater serve`"
                    .into(),
            ));
        }
        let identity = Identity {
            founder: false,
            ..Identity::founder(config, lineage)?
        };
        config.wal_dir.as_deref().map_or(Ok(()), ensure_empty)?;
        let data = Claim::new(&config.data_dir)?;
        let (side, tuning) = (data.disk.folder(SIDE_FOLDER)?, Tuning::default());
        // With the head at the end of time, every revision is a gap that may be filled.
        let (head, oldest) = (Revision::MAX, Revision::default());
        Ok(Self {
            config: config.clone(),
            identity,
            history: History::open(side.folder(HISTORY_FOLDER)?, tuning.history, head, oldest)?,
            checkpoints: Checkpoints::open(side.folder(CHECKPOINT_FOLDER)?)?,
            tuning,
            data,
        })
    }

    pub fn cluster(&self) -> ClusterId {
        self.identity.cluster
    }

    /// Writes one segment of history: all that is known of the revisions in `span`. Together the
    /// spans must cover everything from the state's compaction point to its revision.
    pub fn add_history(&self, span: Gap, changes: &[Change]) -> Result<(), StartError> {
        Ok(self.history.insert(span, changes)?)
    }

    /// Writes the state and completes the folder. `wrote` hears of each piece's size.
    pub fn finish<E: From<StartError>>(
        self,
        state: State,
        mut wrote: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut checkpoint = self
            .checkpoints
            .create(FIRST_ENTRY.index)
            .map_err(StartError::from)?;
        for chunk in state.into_chunks() {
            checkpoint.push(&chunk).map_err(StartError::from)?;
            wrote(chunk.len())?;
        }
        let point = Point {
            cluster: self.identity.cluster,
            position: FIRST_ENTRY,
            membership: self.identity.membership.clone(),
            work: 0,
        };
        checkpoint
            .finish(&point.encode())
            .map_err(StartError::from)?;
        Ok(self.commit()?)
    }

    fn commit(mut self) -> Result<(), StartError> {
        let mut wal = self.config.separate_wal_dir().map(Claim::new).transpose()?;
        let mut log = Log::open(self.config.open_disks()?.log, self.tuning.log)?;
        let first_write = Write {
            id: WriteId(0),
            reset: Some(FIRST_ENTRY),
            entries: Vec::new(),
            state: HardState {
                term: FIRST_ENTRY.term,
                commit: FIRST_ENTRY.index,
                ..HardState::default()
            },
        };
        machine::stage(&mut log, first_write);
        log.sync()?;
        let disk = &self.data.disk;
        for folder in [HISTORY_FOLDER, CHECKPOINT_FOLDER] {
            disk.rename(&format!("{SIDE_FOLDER}/{folder}"), folder)?;
        }
        let side = self.data.path.join(SIDE_FOLDER);
        fs::remove_dir(&side).map_err(at(&side))?;
        disk.sync_folder()?;
        self.identity.save(disk)?;
        wal.iter_mut()
            .chain([&mut self.data])
            .for_each(|claim| claim.kept = true);
        Ok(())
    }
}

impl Claim {
    fn new(path: &Path) -> Result<Self, StartError> {
        let path = std::path::absolute(path).map_err(at(path))?;
        let missing = path.ancestors().take_while(|folder| !folder.exists());
        let made = missing.map(Path::to_owned).collect();
        let disk = RealDisk::open(&path)?;
        let _lock = disk.lock()?;
        ensure_empty(&path)?;
        empty(&path).map_err(at(&path))?;
        Ok(Self {
            path,
            disk,
            made,
            kept: false,
            _lock,
        })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.kept {
            return;
        }
        let removed =
            empty(&self.path).and_then(|()| self.made.iter().try_for_each(fs::remove_dir));
        if let Err(error) = removed {
            tracing::warn!(%error, folder = %self.path.display(), "cannot remove an unfinished folder");
        }
    }
}

fn contents(path: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries = match fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.collect::<Result<_, _>>()?,
    };
    entries.retain(|entry| entry.file_name() != HARMLESS);
    Ok(entries)
}

/// What an interrupted attempt left does not count.
fn ensure_empty(path: &Path) -> Result<(), StartError> {
    let entries = contents(path).map_err(at(path))?;
    if entries.iter().any(|entry| entry.file_name() != SIDE_FOLDER) {
        return Err(StartError::NotEmpty(path.display().to_string()));
    }
    Ok(())
}

fn empty(path: &Path) -> io::Result<()> {
    contents(path)?.iter().try_for_each(|entry| {
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())
        } else {
            fs::remove_file(entry.path())
        }
    })
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    let path = path.display().to_string();
    |error| StorageError::Io(path, error)
}
