//! Makes the data folder of a new cluster that starts with data, for an import or a restore.
//!
//! The result is a checkpoint of one log entry, and an identity without a lineage. It has no log:
//! the node draws its incarnation when it starts, and founds the cluster with the others. The slow
//! part goes into a side folder, which is removed only once the identity is in place:
//!
//! | Stopped | What is left | Then |
//! |---|---|---|
//! | By an error | Nothing | Start again |
//! | By a crash | The side folder, and no identity | A node refuses it. Start again; it is removed |

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tidewater_state::{Change, State};
use tidewater_storage::{Checkpoints, Disk, FolderLock, Gap, History, RealDisk, StorageError};
use tidewater_wire::{Ancestry, ClusterId, Generation, Revision};

use crate::{
    BackupHeader, NodeConfig, StartError,
    data_dir::{SIDE_FOLDER, is_unfinished, remove_side_folder},
    machine::{
        CHECKPOINT_FOLDER, Draft, HISTORY_FOLDER, IDENTITY_FILE, Identity, Point, Tuning,
        checkpoint::image::FIRST_ENTRY, disk::folders::LOG_FOLDER, takeover::Plan,
    },
};

/// What a file system puts in its root, which makes a good data folder.
const HARMLESS: &str = "lost+found";
const OF_A_REHEARSAL: &str = "this backup is of a rehearsal, so no restore of it can stop the cluster \
    that was copied. Restore a backup of that cluster. Or make sure that its nodes cannot start, and \
    add --original-stopped";
const OUT_OF_REACH: &str = "an earlier release made this backup without peer URLs, so nothing may stop \
    the old cluster. Make sure that its nodes cannot start, or that the new cluster has a peer URL that \
    one of them had last, and add --original-stopped";

/// A data folder in the making. Dropping it unfinished removes all that it wrote.
pub struct Founding {
    identity: Identity,
    history: History,
    checkpoints: Checkpoints,
    data: Claim,
}

/// A folder that was empty, and that is put back as it was unless it is kept.
struct Claim {
    path: PathBuf,
    /// The log's folder. It may be inside, as a mount point or a link, and is then left alone.
    log: PathBuf,
    disk: Arc<dyn Disk>,
    /// The folder and those of its parents that had to be made.
    made: Vec<PathBuf>,
    kept: bool,
    _lock: FolderLock,
}

impl Founding {
    /// Members with the same flags and `origin` found one cluster, and refuse all others.
    pub fn begin(config: &NodeConfig, origin: u64) -> Result<Self, StartError> {
        // Members are served with a state of `existing`, and restored with the same flags.
        if !config.replica_of.is_empty() {
            return Err(StartError::Config(
                "a replica gets its data from its cluster: just start it with `tidewater serve`"
                    .into(),
            ));
        }
        let identity = Identity::founder(config, origin)?;
        let inner_log = config.data_dir.join(LOG_FOLDER);
        let data = Claim::new(
            &config.data_dir,
            config.separate_wal_dir().unwrap_or(&inner_log),
        )?;
        let (side, tuning) = (data.disk.folder(SIDE_FOLDER)?, Tuning::default());
        // With the head at the end of time, every revision is a gap that may be filled.
        let (head, oldest) = (Revision::MAX, Revision::default());
        Ok(Self {
            identity,
            history: History::open(side.folder(HISTORY_FOLDER)?, tuning.history, head, oldest)?,
            checkpoints: Checkpoints::open(side.folder(CHECKPOINT_FOLDER)?)?,
            data,
        })
    }

    /// Records that the new cluster succeeds the one that `backup` is from, which had `state`. `epoch`
    /// is the time of the restore since 1970, and must be the same on every member.
    ///
    /// A rehearsal supersedes nothing. Any other restore calls the members that it leaves behind, and
    /// those that they were to call. Where that cannot stop the original cluster, it takes the
    /// operator's word that `is_original_stopped`.
    pub fn succeeding(
        mut self,
        backup: &BackupHeader,
        state: &State,
        epoch: Duration,
        is_rehearsal: bool,
        is_original_stopped: bool,
    ) -> Result<Self, StartError> {
        let mut ancestry = Ancestry {
            predecessor: backup.cluster,
            generation: backup.generation.successor(epoch.as_micros() as u64),
        };
        if is_rehearsal {
            ancestry.generation = ancestry.generation.rehearsed_by(self.cluster());
        } else {
            // Members that have joined since an archive's full backup have published theirs.
            let published = state.members().iter().flat_map(|it| &it.peer_ur_ls);
            let mut urls = BTreeSet::from_iter(published.chain(state.peer_urls()));
            let seats = &self.identity.membership;
            if !is_original_stopped && backup.generation.comes_from_a_rehearsal(backup.cluster) {
                return Err(StartError::Config(OF_A_REHEARSAL.into()));
            }
            if !is_original_stopped && urls.is_empty() {
                return Err(StartError::Config(OUT_OF_REACH.into()));
            }
            urls.retain(|url| !seats.members.values().any(|it| it.peer_urls.contains(url)));
            let lost_urls = urls.into_iter().cloned().collect();
            self.identity.membership.notice =
                Plan::notice_of_restore(self.cluster(), ancestry, lost_urls);
        }
        self.identity.membership.ancestry = Some(ancestry);
        Ok(self)
    }

    /// Records that the new cluster succeeds an etcd, so that clients' watches go on in it.
    pub fn following(mut self, etcd: ClusterId, epoch: Duration) -> Self {
        let ancestry = Ancestry {
            predecessor: etcd,
            generation: Generation::of(etcd, None).successor(epoch.as_micros() as u64),
        };
        self.identity.membership.notice =
            Plan::notice_of_restore(self.cluster(), ancestry, Vec::new());
        self.identity.membership.ancestry = Some(ancestry);
        self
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
        mut self,
        state: State,
        mut wrote: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        self.identity.epoch = state.epoch_time();
        let point = Point {
            cluster: self.identity.cluster,
            position: FIRST_ENTRY,
            membership: self.identity.membership.clone(),
            ..Point::default()
        };
        let (mut draft, mut walk) =
            Draft::of(&self.checkpoints, &point, state).map_err(StartError::from)?;
        while let Some(bytes) = draft.step(&mut walk).map_err(StartError::from)? {
            wrote(bytes)?;
        }
        draft.finish(&point).map_err(StartError::from)?;
        Ok(self.commit()?)
    }

    fn commit(mut self) -> Result<(), StartError> {
        let disk = &self.data.disk;
        for folder in [HISTORY_FOLDER, CHECKPOINT_FOLDER] {
            disk.rename(&format!("{SIDE_FOLDER}/{folder}"), folder)?;
        }
        disk.sync_folder()?;
        self.identity.save(disk)?;
        remove_side_folder(&self.data.path);
        self.data.kept = true;
        Ok(())
    }
}

impl Claim {
    fn new(path: &Path, log: &Path) -> Result<Self, StartError> {
        let path = std::path::absolute(path).map_err(at(path))?;
        let log = std::path::absolute(log).map_err(at(log))?;
        ensure_empty(&log, &log)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists());
        let made = missing.map(Path::to_owned).collect();
        let disk = RealDisk::open(&path)?;
        let _lock = disk.lock()?;
        ensure_empty(&path, &log)?;
        empty(&path, &log).map_err(at(&path))?;
        Ok(Self {
            path,
            log,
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
        let removed = empty(&self.path, &self.log)
            .and_then(|()| self.made.iter().try_for_each(fs::remove_dir));
        if let Err(error) = removed {
            tracing::warn!(%error, folder = %self.path.display(), "cannot remove an unfinished folder");
        }
    }
}

/// All but the entry that leads to `log`.
fn contents(path: &Path, log: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries = match fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.collect::<Result<_, _>>()?,
    };
    entries.retain(|entry| entry.file_name() != HARMLESS && !log.starts_with(entry.path()));
    Ok(entries)
}

/// What an interrupted attempt left does not count.
fn ensure_empty(path: &Path, log: &Path) -> Result<(), StartError> {
    let is_leftover = |entry: &fs::DirEntry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        [SIDE_FOLDER, HISTORY_FOLDER, CHECKPOINT_FOLDER].contains(&name.as_str())
            || name.starts_with(IDENTITY_FILE)
    };
    let entries = contents(path, log).map_err(at(path))?;
    if !(entries.is_empty() || is_unfinished(path) && entries.iter().all(is_leftover)) {
        return Err(StartError::NotEmpty(path.display().to_string()));
    }
    Ok(())
}

fn empty(path: &Path, log: &Path) -> io::Result<()> {
    contents(path, log)?.iter().try_for_each(|entry| {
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
