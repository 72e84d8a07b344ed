//! [`Disk`] on the operating system's files.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io,
    num::NonZero,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use rustix::{
    fs::{Advice, AtFlags, Dir, FileType, Mode, OFlags, StatVfs},
    io::Errno,
};

use super::{
    Birthmark, Disk, DiskFile, FolderLock, Io,
    budget::{Budget, Work},
    learned_size::{LearnedSize, Limit},
};
use crate::error::{Result, StorageError};

/// The files hold every value and password hash, so only their owner may read them.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
/// A read that takes less than this, and a nanosecond for each two bytes, came from the cache.
const CACHED_READ: Duration = Duration::from_micros(40);
/// The size and free space assumed for a file system that reports no size. Sums of it cannot overflow.
const UNKNOWN_SIZE_BYTES: u64 = 1 << 50;
/// How a read reports bad media or a failed checksum: most devices and btrfs; the block layer;
/// ext4 and XFS; ZFS.
const UNREADABLE: [Errno; 6] = [
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::BADMSG,
    Errno::UCLEAN,
    Errno::BADE,
];

/// Reads that fail so are repeated for this long, before anybody hears of them.
const PERSISTENCE: Duration = Duration::from_secs(3);
/// That happens once in this long for a whole disk, so a bad sector holds nothing up for more.
const PERSISTENCE_INTERVAL: Duration = Duration::from_secs(60);
const PERSISTENCE_PAUSE: Duration = Duration::from_millis(100);

/// A folder of the real file system.
pub struct RealDisk {
    /// Only for messages.
    path: PathBuf,
    /// Every name is looked up in this.
    folder: File,
    /// How files are opened: for reading and writing, or only for reading.
    access: OFlags,
    pacer: Arc<Pacer>,
    size: Arc<LearnedSize>,
}

/// Keeps a folder, and all that is in it, to one [`Budget`].
struct Pacer {
    origin: Instant,
    budget: Mutex<Budget>,
    /// When reads last began to be repeated.
    persisted_from: Mutex<Option<Instant>>,
}

impl Pacer {
    fn new() -> Self {
        Self {
            origin: Instant::now(),
            budget: Mutex::default(),
            persisted_from: Mutex::default(),
        }
    }

    fn persist(&self, mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            let error = match read() {
                Err(error) if is_unreadable(&error) => error,
                ended => return ended,
            };
            let mut from = self.persisted_from.lock();
            from.take_if(|from| from.elapsed() >= PERSISTENCE_INTERVAL);
            if from.get_or_insert_with(Instant::now).elapsed() >= PERSISTENCE {
                return Err(error);
            }
            drop(from);
            std::thread::sleep(PERSISTENCE_PAUSE);
        }
    }

    fn perform<T>(&self, work: Work, operation: impl FnOnce() -> T) -> T {
        let (io, asked) = (Io::current(), self.origin.elapsed());
        let mut began = asked;
        if io != Io::Awaited {
            let delay = |now| self.budget.lock().delay(io, work, asked, now);
            while let Some(delay) = Some(delay(began)).filter(|delay| !delay.is_zero()) {
                std::thread::sleep(delay);
                began = self.origin.elapsed();
            }
        }
        let result = operation();
        let now = self.origin.elapsed();
        // Paced reads always count, or a disk would never be found to be fast.
        let is_free = matches!(work, Work::Read(len)
            if io == Io::Awaited && now - began < CACHED_READ + Duration::from_nanos(len / 2));
        if !is_free {
            self.budget.lock().charge(io, work, began, now);
        }
        result
    }
}

impl RealDisk {
    /// Opens a folder, creating it and its parents if they are missing, and makes its name durable.
    pub fn open(path: impl AsRef<Path>) -> Result<Arc<dyn Disk>> {
        let path = path.as_ref();
        let path = at(path, std::path::absolute(path))?;
        let missing = path.ancestors().take_while(|path| !path.exists()).count();
        let mut builder = fs::DirBuilder::new();
        at(
            &path,
            builder.recursive(true).mode(FOLDER_MODE).create(&path),
        )?;
        sync_parents(&path, missing, |parent| File::open(parent)?.sync_all())?;
        Self::open_existing(path, OFlags::RDWR)
    }

    /// Opens a folder that may be on a read-only volume, and creates no folder in it. To use it
    /// as a node would, put an [`Overlay`](super::Overlay) on it.
    pub fn read_only(path: impl AsRef<Path>) -> Result<Arc<dyn Disk>> {
        Self::open_existing(path.as_ref().to_owned(), OFlags::RDONLY)
    }

    fn open_existing(path: PathBuf, access: OFlags) -> Result<Arc<dyn Disk>> {
        let folder = at(&path, File::open(&path))?;
        Ok(Arc::new(Self {
            pacer: Arc::new(Pacer::new()),
            size: Arc::new(LearnedSize::new(path.clone())),
            path,
            folder,
            access,
        }))
    }

    fn open_at(&self, name: &str, flags: OFlags) -> Result<File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from_raw_mode(FILE_MODE));
        let opened = rustix::fs::openat(&self.folder, name, flags, mode);
        at(self.path.join(name), opened).map(File::from)
    }

    fn open_file(&self, name: &str, flags: OFlags) -> Result<Arc<dyn DiskFile>> {
        let file = self.open_at(name, flags)?;
        let path = self.path.join(name).display().to_string();
        Ok(Arc::new(RealFile {
            path,
            file,
            pacer: self.pacer.clone(),
            size: self.size.clone(),
            stop_read_ahead: Once::new(),
        }))
    }
}

impl Disk for RealDisk {
    fn folder(&self, name: &str) -> Result<Arc<dyn Disk>> {
        let path = self.path.join(name);
        let access = self.access;
        if access != OFlags::RDONLY {
            match rustix::fs::mkdirat(&self.folder, name, Mode::from_raw_mode(FOLDER_MODE)) {
                Err(Errno::EXIST) => {}
                made => at(&path, made).and_then(|()| self.sync_folder())?,
            }
        }
        let folder = self.open_at(name, OFlags::DIRECTORY)?;
        Ok(Arc::new(Self {
            pacer: self.pacer.clone(),
            size: self.size.clone(),
            path,
            folder,
            access,
        }))
    }

    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.open_file(name, OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC)
    }

    fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.open_file(name, self.access)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        let renamed = rustix::fs::renameat(&self.folder, from, &self.folder, to);
        at(self.path.join(from), renamed)
    }

    fn remove(&self, name: &str) -> Result<()> {
        let removed = rustix::fs::unlinkat(&self.folder, name, AtFlags::empty());
        at(self.path.join(name), removed)
    }

    fn list(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in at(&self.path, Dir::read_from(&self.folder))? {
            let entry = at(&self.path, entry)?;
            let kind = match entry.file_type() {
                // Some file systems keep no types in their folders.
                FileType::Unknown => {
                    let flags = AtFlags::SYMLINK_NOFOLLOW;
                    match rustix::fs::statat(&self.folder, entry.file_name(), flags) {
                        Err(Errno::NOENT) => continue,
                        stat => FileType::from_raw_mode(at(&self.path, stat)?.st_mode),
                    }
                }
                kind => kind,
            };
            if kind != FileType::Directory {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync_folder(&self) -> Result<()> {
        self.pacer
            .perform(Work::Sync, || self.folder.sync_all())
            .map_err(|error| StorageError::SyncFailed(self.path.display().to_string(), error))
    }

    fn lock(&self) -> Result<FolderLock> {
        let folder = self.open_at(".", OFlags::DIRECTORY)?;
        let is_held = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
        match tidewater_host::retry_while_held(|| folder.try_lock(), is_held) {
            Ok(()) => Ok(Box::new(folder)),
            Err(TryLockError::WouldBlock) => {
                Err(StorageError::Locked(self.path.display().to_string()))
            }
            Err(TryLockError::Error(error)) => at(&self.path, Err(error)),
        }
    }

    fn available_bytes(&self) -> Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder);
        let learned = self.size.available(Instant::now()).unwrap_or(u64::MAX);
        at(&self.path, stats).map(|stats| learned.min(bytes_in(stats.f_bavail, &stats)))
    }

    fn capacity_bytes(&self) -> Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder);
        let learned = self.size.capacity(Instant::now());
        at(&self.path, stats).map(|stats| learned.unwrap_or(bytes_in(stats.f_blocks, &stats)))
    }

    fn birthmark(&self) -> Result<Birthmark> {
        at(&self.path, birthmark(&self.folder))
    }
}

/// Converts one of the block counts in `stats`. A file system without a fixed size, such as ramfs or
/// many FUSE drivers, reports zero for all of them. Only a failed write shows that it is full.
fn bytes_in(blocks: u64, stats: &StatVfs) -> u64 {
    match stats.f_blocks {
        0 => UNKNOWN_SIZE_BYTES,
        _ => blocks.saturating_mul(stats.f_frsize),
    }
}

struct RealFile {
    path: String,
    file: File,
    pacer: Arc<Pacer>,
    size: Arc<LearnedSize>,
    stop_read_ahead: Once,
}

impl DiskFile for RealFile {
    fn path(&self) -> &str {
        &self.path
    }

    fn size(&self) -> Result<u64> {
        Ok(at(&self.path, self.file.metadata())?.len())
    }

    fn birthmark(&self) -> Result<Birthmark> {
        at(&self.path, birthmark(&self.file))
    }

    fn change_time(&self) -> Result<Option<u64>> {
        match self.birthmark()?.born {
            0 => at(&self.path, change_time(&self.file)),
            _ => Ok(None),
        }
    }

    fn settle_change_time(&self) -> Result<Option<u64>> {
        if self.birthmark()?.born == 0
            && self.change_time()?.is_none()
            && backdate(&self.file).is_ok()
        {
            self.sync()?;
        }
        self.change_time()
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.resize(len, 0);
        if Io::current() != Io::Awaited {
            // The kernel would queue megabytes at a time, outside the budget.
            let advise = || _ = rustix::fs::fadvise(&self.file, 0, None, Advice::Random);
            self.stop_read_ahead.call_once(advise);
        }
        let work = Work::Read(len as u64);
        let read = || (self.pacer).perform(work, || self.file.read_exact_at(bytes, offset));
        match self.pacer.persist(read) {
            Err(error) if is_unreadable(&error) => {
                Err(StorageError::unreadable(&self.path, offset, &error))
            }
            read => at(&self.path, read),
        }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let write = || self.file.write_all_at(bytes, offset);
        let written = self.pacer.perform(Work::Write(bytes.len() as u64), write);
        let has_no_size =
            || rustix::fs::fstatvfs(&self.file).is_ok_and(|stats| stats.f_blocks == 0);
        match written.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) if has_no_size() => {
                self.size.note_full(Limit::Size, Instant::now());
            }
            Err(io::ErrorKind::QuotaExceeded) => self.size.note_full(Limit::Quota, Instant::now()),
            _ => {}
        }
        at(&self.path, written)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        at(&self.path, self.file.set_len(size))
    }

    fn sync(&self) -> Result<()> {
        self.pacer
            .perform(Work::Sync, || self.file.sync_data())
            .map_err(|error| StorageError::SyncFailed(self.path.clone(), error))
    }

    fn uncache(&self, len: u64) {
        // A hint that fails costs only memory.
        if let len @ Some(_) = NonZero::new(len) {
            let _ = rustix::fs::fadvise(&self.file, 0, len, Advice::DontNeed);
        }
    }

    fn distrust_cache(&self, offset: u64, len: u64) {
        // The kernel drops only whole pages. Reading ahead would cache the file in larger units,
        // which a recycled log segment would pay for at each sync.
        let page = rustix::param::page_size() as u64;
        let (start, end) = (
            offset - offset % page,
            (offset + len).next_multiple_of(page),
        );
        for advice in [Advice::Random, Advice::DontNeed] {
            let _ = rustix::fs::fadvise(&self.file, start, NonZero::new(end - start), advice);
        }
    }
}

fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| UNREADABLE.contains(&errno))
}

/// A folder's name is in its parent, and could vanish with all that was synced in it, whoever made
/// it. Only the nearest `made` parents are ours; the others may be closed to us, or read-only.
fn sync_parents(
    path: &Path,
    made: usize,
    mut sync: impl FnMut(&Path) -> io::Result<()>,
) -> Result<()> {
    let (real, device) = (
        at(path, path.canonicalize())?,
        at(path, path.metadata())?.dev(),
    );
    let ours = path.ancestors().skip(1).take(made);
    let others = [path, &real]
        .into_iter()
        .flat_map(|it| it.ancestors().skip(1));
    let is_on_device = |parent: &&Path| parent.metadata().is_ok_and(|it| it.dev() == device);
    for parent in BTreeSet::from_iter(others.filter(is_on_device)) {
        match sync(parent) {
            Err(error)
                if Errno::from_io_error(&error) == Some(Errno::IO)
                    || ours.clone().any(|it| it == parent) =>
            {
                return at(parent, Err(error));
            }
            _ => {}
        }
    }
    Ok(())
}

fn birthmark(file: &File) -> io::Result<Birthmark> {
    let metadata = file.metadata()?;
    let inode = metadata.ino();
    if let Some(subvolume) = tidewater_host::btrfs_subvolume(file) {
        return Ok(Birthmark::of_subvolume(inode, subvolume));
    }
    let born = metadata.created().ok();
    let born = born.and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    Ok(match born.map_or(0, |born| born.as_nanos() as u64) {
        0 => Birthmark::of_generation(inode, tidewater_host::inode_generation(file)),
        born => Birthmark { inode, born },
    })
}

/// Some file systems give the time of the last write instead, which `cp -a` passes on to a copy.
fn change_time(file: &File) -> io::Result<Option<u64>> {
    let metadata = file.metadata()?;
    let (seconds, nanos) = (metadata.ctime(), metadata.ctime_nsec());
    let is_true = nanos != 0 && (seconds, nanos) != (metadata.mtime(), metadata.mtime_nsec());
    Ok(is_true.then(|| (seconds.saturating_mul(1_000_000_000).saturating_add(nanos)) as u64))
}

/// Sets the time of the last write apart from the change time. Files keep their order for `rsync`.
fn backdate(file: &File) -> io::Result<()> {
    file.set_modified(file.metadata()?.modified()? - Duration::from_secs(1))
}

/// Names the file in an error.
fn at<T>(path: impl AsRef<Path>, result: Result<T, impl Into<io::Error>>) -> Result<T> {
    result.map_err(|error| StorageError::from_io(&path.as_ref().to_string_lossy(), error.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_reports_no_size_is_not_full() {
        let mut stats = rustix::fs::statvfs("/").unwrap();
        (stats.f_blocks, stats.f_frsize) = (10, 4096);
        assert_eq!(bytes_in(2, &stats), 8192);
        assert_eq!(bytes_in(0, &stats), 0);
        stats.f_blocks = 0;
        assert!(bytes_in(0, &stats) > 1 << 40);
    }

    #[test]
    fn without_birth_times_the_generation_tells_files_with_one_inode_number_apart() {
        let of = |generation| Birthmark::of_generation(7, generation);
        let with_time = Birthmark { inode: 7, born: 1 };
        assert!(of(Some(1)).matches(of(Some(1))) && !of(Some(0)).matches(of(Some(1))));
        assert!(of(Some(2)).matches(of(None)) && of(Some(2)).matches(with_time));
    }

    #[test]
    fn a_subvolume_is_compared_only_with_another() {
        let of = |subvolume| Birthmark::of_subvolume(7, subvolume);
        assert!(of(1).matches(of(1)) && !of(1).matches(of(2)));
        assert!(!of(1).matches(Birthmark::of_subvolume(8, 1)));
        assert!(of(1).matches(Birthmark { inode: 7, born: 2 }));
        assert!(of(1).matches(Birthmark::of_generation(7, Some(2))));
    }

    #[test]
    fn a_change_time_counts_only_apart_from_the_last_write_and_outlasts_reading() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let file = File::create(&path).unwrap();
        assert_eq!(change_time(&file).unwrap(), None);
        backdate(&file).unwrap();
        let changed = change_time(&file).unwrap();
        assert!(changed.is_some());
        fs::read(&path).unwrap();
        assert_eq!(change_time(&File::open(&path).unwrap()).unwrap(), changed);
    }

    #[test]
    fn a_failed_read_is_repeated_but_a_bad_sector_is_waited_for_only_once() {
        let (pacer, mut results) = (Pacer::new(), vec![Ok(()), Err(Errno::IO.into())]);
        pacer.persist(|| results.pop().unwrap()).unwrap();
        assert!(pacer.persist(|| Err(Errno::IO.into())).is_err());
        let mut results = vec![Ok(()), Err(Errno::IO.into())];
        assert!(pacer.persist(|| results.pop().unwrap()).is_err());
    }

    #[test]
    fn the_name_of_a_folder_that_was_there_already_is_synced_too() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("volume/data")).unwrap();
        fs::create_dir(root.join("links")).unwrap();
        let path = root.join("links/data");
        std::os::unix::fs::symlink(root.join("volume/data"), &path).unwrap();
        let mut synced = Vec::new();
        let refuse = |parent: &Path| {
            synced.push(parent.to_owned());
            Err(Errno::ACCESS.into())
        };
        sync_parents(&path, 0, refuse).unwrap();
        for parent in [root.join("links"), root.join("volume"), root] {
            assert!(synced.contains(&parent), "{synced:?}");
        }
        assert!(sync_parents(&path, 0, |_| Err(Errno::IO.into())).is_err());
    }
}
