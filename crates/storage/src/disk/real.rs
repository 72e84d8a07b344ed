//! [`Disk`] on the operating system's files.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io,
    num::NonZero,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use super::{Disk, DiskFile, FolderLock};
use crate::error::{Result, StorageError};

/// The files hold every value and password hash, so only their owner may read them.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
const GIVE_WAY: Duration = Duration::from_millis(1);

/// A folder of the real file system.
pub struct RealDisk {
    path: PathBuf,
    /// Held open, so that syncing the folder works when the process is out of descriptors.
    folder: File,
}

impl RealDisk {
    /// Opens a folder, creating it and its parents if they are missing.
    pub fn open(path: impl AsRef<Path>) -> Result<Arc<dyn Disk>> {
        let path = path.as_ref();
        let path = at(path, std::path::absolute(path))?;
        let missing = path.ancestors().take_while(|path| !path.exists()).count();
        let mut builder = fs::DirBuilder::new();
        at(
            &path,
            builder.recursive(true).mode(FOLDER_MODE).create(&path),
        )?;
        // A new folder's name is in its parent, and could vanish with all that was synced in it.
        for parent in path.ancestors().skip(1).take(missing) {
            at(parent, File::open(parent).and_then(|file| file.sync_all()))?;
        }
        let folder = at(&path, File::open(&path))?;
        Ok(Arc::new(Self { path, folder }))
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let options = options.read(true).write(true).mode(FILE_MODE);
        let file = at(&path, options.open(&path))?;
        let path = path.display().to_string();
        Ok(Arc::new(RealFile { path, file }))
    }
}

impl Disk for RealDisk {
    fn folder(&self, name: &str) -> Result<Arc<dyn Disk>> {
        Self::open(self.path.join(name))
    }

    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.open_with(name, &mut OpenOptions::new())
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        let from = self.path.join(from);
        at(&from, fs::rename(&from, self.path.join(to)))
    }

    fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        at(&path, fs::remove_file(&path))
    }

    fn list(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in at(&self.path, fs::read_dir(&self.path))? {
            let entry = at(&self.path, entry)?;
            if !at(&self.path, entry.file_type())?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync_folder(&self) -> Result<()> {
        self.folder
            .sync_all()
            .map_err(|error| StorageError::SyncFailed(self.path.display().to_string(), error))
    }

    fn lock(&self) -> Result<FolderLock> {
        let folder = at(&self.path, File::open(&self.path))?;
        match folder.try_lock() {
            Ok(()) => Ok(Box::new(folder)),
            Err(TryLockError::WouldBlock) => {
                Err(StorageError::Locked(self.path.display().to_string()))
            }
            Err(TryLockError::Error(error)) => at(&self.path, Err(error)),
        }
    }

    fn available_bytes(&self) -> Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder).map_err(io::Error::from);
        at(&self.path, stats).map(|stats| stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    fn give_way(&self) {
        std::thread::sleep(GIVE_WAY);
    }
}

struct RealFile {
    path: String,
    file: File,
}

impl DiskFile for RealFile {
    fn path(&self) -> &str {
        &self.path
    }

    fn size(&self) -> Result<u64> {
        Ok(at(&self.path, self.file.metadata())?.len())
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.resize(len, 0);
        at(&self.path, self.file.read_exact_at(bytes, offset))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        at(&self.path, self.file.write_all_at(bytes, offset))
    }

    fn truncate(&self, size: u64) -> Result<()> {
        at(&self.path, self.file.set_len(size))
    }

    fn sync(&self) -> Result<()> {
        self.file
            .sync_data()
            .map_err(|error| StorageError::SyncFailed(self.path.clone(), error))
    }

    fn uncache(&self, len: u64) {
        // A hint that fails costs only memory.
        if let len @ Some(_) = NonZero::new(len) {
            let _ = rustix::fs::fadvise(&self.file, 0, len, rustix::fs::Advice::DontNeed);
        }
    }
}

/// Names the file in an error.
fn at<T>(path: impl AsRef<Path>, result: io::Result<T>) -> Result<T> {
    result.map_err(|error| StorageError::from_io(&path.as_ref().to_string_lossy(), error))
}
