//! Making and removing whole files, atomically and without stalling the log.
//!
//! The log's fsync shares the device and the file system's journal with everything else. It waits
//! behind any large flush or any large freeing of blocks, so both are done here in small steps.
//! A file has a temporary name while it is incomplete, coming or going, and start-up removes
//! whatever has such a name.

use std::sync::Arc;

use crate::{
    Birthmark, Disk, DiskFile, Io,
    codec::{self, CHECKSUM_BYTES, Decoder, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
};

const TEMPORARY_SUFFIX: &str = ".tmp";
pub(crate) const SET_ASIDE_SUFFIX: &str = ".damaged";
/// The most in one write. The kernel may find and clear its pages without letting go of the core.
const PIECE_BYTES: usize = 128 << 10;
/// The most that a log sync can find queued ahead of it from one file being written.
const SYNC_STEP_BYTES: u64 = 1 << 20;
/// The same, from a file that writes are waiting for.
const HURRIED_STEP_BYTES: u64 = 8 << 20;
const SHRINK_STEP_BYTES: u64 = 16 << 20;
/// The kernel reads, and fails to read, this much at a time.
pub(crate) const PAGE_BYTES: u64 = 4096;
/// A footer's length, as a block.
const TRAILER_BYTES: usize = 8 + CHECKSUM_BYTES;

const SMALL_FILE: Format = Format {
    magic: *b"tidewater-sf",
    version: 7,
};

/// Replaces a small file atomically and durably, adding a version and a checksum.
pub fn write_small_file(disk: &Arc<dyn Disk>, name: &str, contents: &[u8]) -> Result<()> {
    write_small_file_for(1, disk, name, contents)
}

/// The same, in a file that builds of a format before `version` refuse.
pub fn write_small_file_for(
    version: u32,
    disk: &Arc<dyn Disk>,
    name: &str,
    contents: &[u8],
) -> Result<()> {
    begin_small_file(version, disk, name)?.install_with(contents)
}

/// [`write_small_file`], for a file that holds its own birthmark, and so tells whether it is a copy.
pub fn write_birthmarked_file(
    disk: &Arc<dyn Disk>,
    name: &str,
    contents: impl FnOnce(Birthmark) -> Vec<u8>,
) -> Result<()> {
    let new = begin_small_file(1, disk, name)?;
    let birthmark = new.file.birthmark()?;
    new.install_with(&contents(birthmark))
}

fn begin_small_file(version: u32, disk: &Arc<dyn Disk>, name: &str) -> Result<NewFile> {
    let format = Format {
        version,
        ..SMALL_FILE
    };
    NewFile::create(disk, name, format)
}

/// What [`write_small_file`] wrote, or `None` if there is no such file.
pub fn read_small_file(disk: &Arc<dyn Disk>, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(StorageError::NotFound(_)) => return Ok(None),
        opened => opened?,
    };
    contents_of_small_file(&*file).map(Some)
}

pub(crate) fn contents_of_small_file(file: &dyn DiskFile) -> Result<Vec<u8>> {
    let bytes = file.read(0, file.size()? as usize)?;
    let block = SMALL_FILE.check(file.path(), &bytes)?;
    match codec::open_block(block, PREAMBLE_BYTES as u64) {
        Some(contents) => Ok(contents.to_vec()),
        None => Err(StorageError::damaged(file.path(), "its checksum is wrong")),
    }
}

/// [`read_small_file`] from the device rather than the cache.
pub fn scrub_small_file(disk: &Arc<dyn Disk>, name: &str) -> Result<Option<Vec<u8>>> {
    if let Ok(file) = disk.open(name) {
        file.distrust_cache(0, file.size()?);
    }
    read_small_file(disk, name)
}

/// Where some bytes are in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len)
    }
}

/// Whether a long write keeps to the disk's budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pace {
    /// Waits its turn, by its thread's [`Io`] class.
    #[default]
    Gentle,
    /// Never waits.
    Steady,
    /// Also syncs less often, at some cost to the log's syncs. For a file that writes are waiting for.
    Hurried,
}

/// A file being written from start to end. It appears under its name whole, or not at all.
pub(crate) struct NewFile {
    pub pace: Pace,
    /// The file that this one will replace, which gives up its place in the page cache step by
    /// step. The two never hold twice the memory, and its pages are at hand for this one: in a
    /// virtual machine, a page that has long been free costs ten times the write.
    pub predecessor: Option<Arc<dyn DiskFile>>,
    disk: Arc<dyn Disk>,
    name: String,
    file: Arc<dyn DiskFile>,
    synced: u64,
    written: u64,
    buffer: Vec<u8>,
    /// Set while a flush is under way, and for good if it fails.
    broken: bool,
    installed: bool,
}

impl NewFile {
    pub fn create(disk: &Arc<dyn Disk>, name: &str, format: Format) -> Result<Self> {
        Ok(Self {
            pace: Pace::default(),
            predecessor: None,
            disk: disk.clone(),
            name: name.to_owned(),
            file: disk.create(&temporary(name))?,
            synced: 0,
            written: 0,
            buffer: format.preamble(),
            broken: false,
            installed: false,
        })
    }

    pub fn len(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(PIECE_BYTES) {
            self.buffer.extend_from_slice(piece);
            if self.buffer.len() >= PIECE_BYTES {
                let step = match self.pace {
                    Pace::Gentle | Pace::Steady => SYNC_STEP_BYTES,
                    Pace::Hurried => HURRIED_STEP_BYTES,
                };
                self.flush(PIECE_BYTES, step)?;
            }
        }
        Ok(())
    }

    /// Writes a block for [`read_block`].
    pub fn write_block(&mut self, contents: &[u8], seed: u64) -> Result<Extent> {
        let offset = self.len();
        self.write(contents)?;
        self.write(&codec::checksum(contents, seed ^ offset).to_le_bytes())?;
        let len = self.len() - offset;
        Ok(Extent { offset, len })
    }

    /// Ends the file with a block that [`read_footer`] can find.
    pub fn write_footer(&mut self, contents: &[u8], seed: u64) -> Result<()> {
        let footer = self.write_block(contents, seed)?;
        self.write_block(&footer.len.to_le_bytes(), seed)?;
        Ok(())
    }

    fn install_with(mut self, block: &[u8]) -> Result<()> {
        self.write_block(block, 0)?;
        self.install()
    }

    pub fn write_out(mut self) -> Result<WholeFile> {
        self.flush(self.buffer.len(), u64::MAX)?;
        Ok(WholeFile(self))
    }

    pub fn install(mut self) -> Result<()> {
        self.flush(self.buffer.len(), 0)?;
        self.disk.rename(&temporary(&self.name), &self.name)?;
        self.installed = true;
        self.disk.sync_folder()
    }

    /// Writes `len` bytes of the buffer, and syncs if that leaves `sync_step` or more unsynced.
    fn flush(&mut self, len: usize, sync_step: u64) -> Result<()> {
        if std::mem::replace(&mut self.broken, true) {
            return Err(StorageError::earlier_failure(self.file.path()));
        }
        let _io = (self.pace != Pace::Gentle).then(|| Io::Awaited.enter());
        self.file.write(self.written, &self.buffer[..len])?;
        self.buffer.drain(..len);
        self.written += len as u64;
        if self.written - self.synced >= sync_step {
            self.file.sync()?;
            self.synced = self.written;
            if let Some(predecessor) = &self.predecessor {
                predecessor.uncache(self.synced + sync_step);
            }
        }
        self.broken = false;
        Ok(())
    }
}

/// A file that has taken all its room, but not yet its name. Dropping it gives the room back.
pub struct WholeFile(NewFile);

impl WholeFile {
    pub fn size(&self) -> u64 {
        self.0.len()
    }

    /// Makes it durable and visible, and returns its size.
    pub fn install(self) -> Result<u64> {
        let size = self.size();
        self.0.install().map(|()| size)
    }
}

impl Drop for NewFile {
    /// Gives the space back at once, since a full disk is the likeliest reason to be here.
    fn drop(&mut self) {
        if !self.installed
            && let Err(error) = shrink_and_remove(&*self.disk, &temporary(&self.name))
        {
            tracing::debug!(%error, "left an unfinished file for the next start to remove");
        }
    }
}

/// Reads an extent, with zeroes for the pages that cannot be read, and says if there were any.
/// Checksums then tell whether those held anything else.
pub(crate) fn read_what_is_left(
    file: &dyn DiskFile,
    extent: Extent,
    bytes: &mut Vec<u8>,
) -> Result<Option<StorageError>> {
    let damage = match file.read_into(extent.offset, extent.len as usize, bytes) {
        Err(damage @ StorageError::Damaged { .. }) => damage,
        read => return read.map(|()| None),
    };
    bytes.clear();
    let mut at = extent.offset;
    while at < extent.end() {
        let len = ((at + 1).next_multiple_of(PAGE_BYTES).min(extent.end()) - at) as usize;
        bytes.extend(match file.read(at, len) {
            Err(StorageError::Damaged { .. }) => vec![0; len],
            read => read?,
        });
        at += len as u64;
    }
    Ok(Some(damage))
}

pub(crate) fn read_block(file: &dyn DiskFile, extent: Extent, seed: u64) -> Result<Vec<u8>> {
    let mut block = file.read(extent.offset, extent.len as usize)?;
    block.truncate(check_block(file, &block, extent.offset, seed)?);
    Ok(block)
}

/// Checks a block that was read at `offset`, and returns the length of its contents.
pub(crate) fn check_block(
    file: &dyn DiskFile,
    block: &[u8],
    offset: u64,
    seed: u64,
) -> Result<usize> {
    let Some(contents) = codec::open_block(block, seed ^ offset) else {
        let reason = format!("the checksum is wrong at offset {offset}");
        return Err(StorageError::damaged(file.path(), reason));
    };
    Ok(contents.len())
}

/// Checks a file's preamble, and parses its footer.
pub(crate) fn read_footer<T>(
    file: &dyn DiskFile,
    format: Format,
    seed: u64,
    parse: impl FnOnce(Decoder) -> Option<T>,
) -> Result<T> {
    format.check(file.path(), &file.read(0, PREAMBLE_BYTES)?)?;
    let malformed = || StorageError::damaged(file.path(), "its footer is malformed");
    let block_before = |end: u64, len: u64| {
        let offset = end.checked_sub(len).ok_or_else(malformed)?;
        read_block(file, Extent { offset, len }, seed)
    };
    let size = file.size()?;
    let trailer = block_before(size, TRAILER_BYTES as u64)?;
    let len = Decoder(&trailer).fixed().ok_or_else(malformed)?;
    let footer = block_before(size - TRAILER_BYTES as u64, len)?;
    parse(Decoder(&footer)).ok_or_else(malformed)
}

pub(crate) fn temporary(name: &str) -> String {
    format!("{name}{TEMPORARY_SUFFIX}")
}

/// Hides a file under another name. The caller syncs the folder.
pub(crate) fn set_aside(disk: &dyn Disk, name: &str) -> Result<()> {
    disk.rename(name, &format!("{name}{SET_ASIDE_SUFFIX}"))
}

pub(crate) fn take_back(disk: &dyn Disk, name: &str) -> Result<()> {
    disk.rename(&format!("{name}{SET_ASIDE_SUFFIX}"), name)
}

pub(crate) fn remove_set_aside(disk: &dyn Disk) -> Result<()> {
    let names = disk.list()?;
    let mut set_aside = names.iter().filter(|name| name.ends_with(SET_ASIDE_SUFFIX));
    set_aside.try_for_each(|name| remove_gently(disk, name))
}

/// Removes a file of any size. Whoever still has it open sees it shrink.
pub(crate) fn remove_gently(disk: &dyn Disk, name: &str) -> Result<()> {
    // Under its own name, a half-shrunk file would look like damage after a crash.
    match disk.rename(name, &temporary(name)) {
        Err(StorageError::NotFound(_)) => return Ok(()),
        // A new name can need a new block of the folder, and removal is how space comes back.
        Err(StorageError::Full(_)) => return disk.remove(name).and_then(|()| disk.sync_folder()),
        renamed => renamed?,
    }
    disk.sync_folder()?;
    shrink_and_remove(disk, &temporary(name))
}

fn shrink_and_remove(disk: &dyn Disk, name: &str) -> Result<()> {
    let file = disk.open(name)?;
    let mut size = file.size()?;
    while size > SHRINK_STEP_BYTES {
        size -= SHRINK_STEP_BYTES;
        file.truncate(size)?;
        file.sync()?;
    }
    disk.remove(name)
}

/// The folder's files, after removing those that a crash left incomplete. The listing is made
/// durable first: a process may have died between a rename and the sync that follows it.
pub(crate) fn tidy_and_list(disk: &dyn Disk) -> Result<Vec<String>> {
    disk.sync_folder()?;
    let (incomplete, names): (Vec<_>, _) = disk
        .list()?
        .into_iter()
        .partition(|name| name.ends_with(TEMPORARY_SUFFIX));
    incomplete.iter().try_for_each(|name| disk.remove(name))?;
    Ok(names)
}
