//! The narrow file system that storage is written against, so that tests can cut the power.
//!
//! Storage assumes only this of a disk: a synced write or name stays; a rename is atomic; and
//! after a power cut each 512-byte sector of an unsynced write is either old or new, in any mix.

mod budget;
mod learned_size;
#[cfg(feature = "sim")]
mod memory;
mod overlay;
mod real;
#[cfg(feature = "sim")]
mod slow;

use std::sync::Arc;

pub use budget::{Io, IoScope};
#[cfg(feature = "sim")]
pub use memory::MemDisk;
pub use overlay::Overlay;
pub use real::RealDisk;
#[cfg(feature = "sim")]
pub use slow::DiskSpeed;

use crate::error::Result;

/// Keeps other processes out of a folder until it is dropped.
pub type FolderLock = Box<dyn Send + Sync>;

/// Tells a file or folder from a copy of it. It survives renames, restarts and remounts, which a
/// device number does not. A copy of the whole device, or one written over the files in place, has
/// the original's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Birthmark {
    pub inode: u64,
    /// Nanoseconds since 1970. Where the file system or the kernel does not say, it is the inode's
    /// [generation](Self::of_generation), or else zero. On Btrfs it is the [subvolume](Self::of_subvolume).
    pub born: u64,
}

impl Birthmark {
    /// Marks a generation in `born`.
    const GENERATION: u64 = 1 << 63;
    /// Marks a subvolume. It includes the other mark, so that 0.5.0 compares it with no birth time.
    const SUBVOLUME: u64 = 0xffff << 48;

    /// For a file without a birth time, whose inode number may have been another's.
    pub fn of_generation(inode: u64, generation: Option<u32>) -> Self {
        let born = generation.map_or(0, |it| Self::GENERATION | u64::from(it));
        Self { inode, born }
    }

    /// For a file on Btrfs, where a snapshot has its original's birth times, and a power cut can garble
    /// them before Linux 6.16.2. Inode numbers only rise while a subvolume is mounted.
    pub fn of_subvolume(inode: u64, subvolume: u64) -> Self {
        let born = Self::SUBVOLUME | subvolume;
        Self { inode, born }
    }

    /// Unlike `==`, this does not take a kernel that has learned to report birth times for a copy.
    pub fn matches(self, other: Self) -> bool {
        let kind =
            |it: Self| [Self::GENERATION, Self::SUBVOLUME].map(|bits| it.born & bits == bits);
        let are_comparable = self.born.min(other.born) != 0 && kind(self) == kind(other);
        self.inode == other.inode && (self.born == other.born || !are_comparable)
    }
}

/// One folder. It stays the same folder if its path comes to lead elsewhere, as when a volume is
/// mounted over it.
pub trait Disk: Send + Sync {
    /// A folder inside this one, durably created if it is missing.
    fn folder(&self, name: &str) -> Result<Arc<dyn Disk>>;
    /// An empty file, in place of any with this name.
    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>>;
    fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> Result<()>;
    fn remove(&self, name: &str) -> Result<()>;
    /// The names of the files, sorted.
    fn list(&self) -> Result<Vec<String>>;
    /// Makes every earlier creation, rename and removal in this folder durable.
    fn sync_folder(&self) -> Result<()>;
    /// Fails with [`StorageError::Locked`](crate::StorageError::Locked) if another holds it.
    fn lock(&self) -> Result<FolderLock>;
    fn available_bytes(&self) -> Result<u64>;
    /// The size of the file system.
    fn capacity_bytes(&self) -> Result<u64>;
    fn birthmark(&self) -> Result<Birthmark>;
}

/// An open file. It outlives its name.
pub trait DiskFile: Send + Sync {
    /// For messages.
    fn path(&self) -> &str;
    fn size(&self) -> Result<u64>;
    fn birthmark(&self) -> Result<Birthmark>;
    /// For a file whose birthmark is only its inode number, which a mount may change: when its inode last
    /// changed, in nanoseconds since 1970. No copy has that time, and `chown` ends it too. `None` unless
    /// the file system is seen to keep it finely, and apart from the time of the last write.
    fn change_time(&self) -> Result<Option<u64>> {
        Ok(None)
    }
    /// Gives such a file a lasting [`change_time`](Self::change_time) if it can, and returns that.
    fn settle_change_time(&self) -> Result<Option<u64>> {
        Ok(None)
    }
    /// Replaces `bytes` with exactly `len` from the file. A file that ends sooner is damaged, and
    /// so is one with a sector that cannot be read.
    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn truncate(&self, size: u64) -> Result<()>;
    /// Makes the contents and the size durable.
    fn sync(&self) -> Result<()>;
    /// Hints that the first `len` bytes need not stay in memory.
    fn uncache(&self, _len: u64) {}
    /// Hints that the next read of these bytes should come from the device, and read no others.
    fn distrust_cache(&self, _offset: u64, _len: u64) {}

    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.read_into(offset, len, &mut bytes)?;
        Ok(bytes)
    }
}
