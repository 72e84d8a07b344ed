//! A *run*: the records that were live at one revision and modified after another, in key order.
//!
//! ```text
//! preamble | block | block | ... | footer: each block's length and first key
//! block    = length, record | length, record | ...
//! ```
//!
//! A record's `mod_revision` names its run, so nothing stores a pointer. Two runs of one cluster
//! with the same name hold the same records.

use std::sync::Arc;

use tidewater_state::Record;
use tidewater_wire::Revision;

use crate::{
    Disk, DiskFile,
    codec::{self, Decoder, Encode, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::{self, Extent, NewFile, Pace, WholeFile},
};

const FORMAT: Format = Format {
    magic: *b"tidewater-vr",
    version: 1,
};
pub(crate) const SUFFIX: &str = ".run";
/// At this size a read on demand brings bytes in as fast as a scan does.
pub(super) const BLOCK_BYTES: usize = 64 << 10;

/// The revisions `(after, through]`, which name a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunName {
    pub after: Revision,
    pub through: Revision,
}

impl RunName {
    pub fn holds(self, record: &Record) -> bool {
        self.after < record.mod_revision() && record.mod_revision() <= self.through
    }

    pub(crate) fn file(self) -> String {
        format!("{:020}-{:020}{SUFFIX}", self.after.0, self.through.0)
    }

    pub(super) fn of_file(file: &str) -> Option<Self> {
        let (after, through) = file.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Self {
            after: Revision(after.parse().ok()?),
            through: Revision(through.parse().ok()?),
        })
    }

    /// Whether this file's run starts at the same revision.
    pub(crate) fn starts_like(self, file: &str) -> bool {
        file.starts_with(&format!("{:020}-", self.after.0))
    }

    fn seed(self) -> u64 {
        codec::checksum(self.file().as_bytes(), 0)
    }
}

/// The block that would hold `key`, given each block's first.
pub(super) fn block_of(first_keys: &[Vec<u8>], key: &[u8]) -> usize {
    first_keys[1..].partition_point(|first| &first[..] <= key)
}

/// Adds a block of `len` bytes to a footer.
pub(super) fn list_block(footer: &mut Vec<u8>, len: u64, first_key: &[u8]) {
    footer.varint(len);
    footer.sized(first_key);
}

/// A finished run. Any number of threads may read it at once.
pub struct Run {
    pub(super) file: Arc<dyn DiskFile>,
    pub(super) seed: u64,
    pub(super) blocks: Vec<Extent>,
    pub(super) first_keys: Vec<Vec<u8>>,
}

impl Run {
    pub(crate) fn open(disk: &dyn Disk, name: RunName) -> Result<Self> {
        let file = match crate::patch::open(disk, &name.file()) {
            Err(StorageError::NotFound(file)) => Err(StorageError::damaged(&file, "it is missing")),
            opened => opened,
        }?;
        // Reading ahead would put megabytes in front of every block that someone waits for.
        file.distrust_cache(0, PREAMBLE_BYTES as u64);
        let (blocks, first_keys) =
            files::read_footer(&*file, FORMAT, name.seed(), |mut footer| {
                let (mut blocks, mut first_keys) = (Vec::new(), Vec::new());
                let mut offset = PREAMBLE_BYTES as u64;
                while !footer.is_empty() {
                    let len = footer.varint()?;
                    blocks.push(Extent { offset, len });
                    first_keys.push(footer.sized()?.to_vec());
                    offset = offset.checked_add(len)?;
                }
                Some((blocks, first_keys))
            })?;
        Ok(Self {
            seed: name.seed(),
            file,
            blocks,
            first_keys,
        })
    }

    pub(super) fn block_bytes(&self, number: usize) -> u64 {
        self.blocks[number].len
    }

    /// Fills the stubs of adjacent blocks from `first` on, with one read. Each slice is one block's,
    /// in key order. A stub that is left cold is in a damaged block. Returns whether a read failed.
    pub(super) fn fill(&self, first: usize, stubs: &[Vec<Record>]) -> Result<bool> {
        let blocks = &self.blocks[first..first + stubs.len()];
        let (offset, end) = (blocks[0].offset, blocks[blocks.len() - 1].end());
        let (len, mut bytes) = (end - offset, Vec::new());
        let damage = files::read_what_is_left(&*self.file, Extent { offset, len }, &mut bytes)?;
        for (block, stubs) in blocks.iter().zip(stubs) {
            let bytes = &bytes[(block.offset - offset) as usize..][..block.len as usize];
            // Each stub checks its own digest, so a bad block costs only its bad records.
            let mut rest = Decoder(&bytes[..bytes.len().saturating_sub(codec::CHECKSUM_BYTES)]);
            Record::fill_all(stubs, std::iter::from_fn(|| rest.sized()));
        }
        Ok(damage.is_some_and(|damage| damage.may_pass()))
    }

    /// Whether this block is the hole that an unfinished [shrinking](super::shrinker) has left.
    pub(super) fn is_hole(&self, number: usize) -> bool {
        matches!(self.first_keys.get(number..), Some([own, next, ..]) if own == next)
    }

    pub(super) fn path(&self) -> &str {
        self.file.path()
    }

    /// Checks about `bytes` from block `first` on, as the device has them. Returns the block to go
    /// on from, if any is left.
    pub fn scrub(&self, first: usize, bytes: u64) -> Result<Option<usize>> {
        let first = first + usize::from(self.is_hole(first));
        let rest = self.blocks.get(first..).unwrap_or_default();
        let offset = rest.first().map_or(0, |block| block.offset);
        let count = rest.partition_point(|block| block.offset - offset < bytes);
        let blocks = &rest[..(0..count)
            .find(|at| self.is_hole(first + at))
            .unwrap_or(count)];
        if let Some(last) = blocks.last() {
            // One read, since each waits for the disk's budget while no checkpoint can be written.
            let len = last.end() - offset;
            self.file.distrust_cache(offset, len);
            let read = self.file.read(offset, len as usize)?;
            for block in blocks {
                let read = &read[(block.offset - offset) as usize..][..block.len as usize];
                files::check_block(&*self.file, read, block.offset, self.seed)?;
            }
        }
        if blocks.len() < rest.len() {
            return Ok(Some(first + blocks.len()));
        }
        let footer = self.blocks.last().map_or(0, |block| block.end());
        (self.file).distrust_cache(footer, self.file.size()?.saturating_sub(footer));
        files::read_footer(&*self.file, FORMAT, self.seed, |_| Some(None))
    }
}

/// Writes a run, syncing in small steps. After an error it can only be dropped.
pub struct RunWriter {
    file: NewFile,
    seed: u64,
    block: Vec<u8>,
    first_key: Vec<u8>,
    footer: Vec<u8>,
}

impl RunWriter {
    pub(crate) fn create(
        disk: &Arc<dyn Disk>,
        name: RunName,
        predecessor: Option<Arc<dyn DiskFile>>,
    ) -> Result<Self> {
        let mut file = NewFile::create(disk, &name.file(), FORMAT)?;
        file.predecessor = predecessor;
        Ok(Self {
            file,
            seed: name.seed(),
            block: Vec::new(),
            first_key: Vec::new(),
            footer: Vec::new(),
        })
    }

    pub fn set_pace(&mut self, pace: Pace) {
        self.file.pace = pace;
    }

    /// Records must come in key order, with their values loaded.
    pub fn push(&mut self, record: &Record) -> Result<()> {
        // A large value gets a block to itself, so that its neighbours stay cheap.
        if self.block.len() + record.wire_len() > BLOCK_BYTES {
            self.close_block()?;
        }
        if self.block.is_empty() {
            record.key().clone_into(&mut self.first_key);
        }
        self.block.sized(record.wire());
        Ok(())
    }

    /// Makes the run durable, and returns its size on disk.
    pub fn finish(self) -> Result<u64> {
        self.write_out()?.install()
    }

    pub fn write_out(mut self) -> Result<WholeFile> {
        self.close_block()?;
        self.file.write_footer(&self.footer, self.seed)?;
        self.file.write_out()
    }

    fn close_block(&mut self) -> Result<()> {
        if !self.block.is_empty() {
            let extent = self.file.write_block(&self.block, self.seed)?;
            list_block(&mut self.footer, extent.len, &self.first_key);
            self.block.clear();
        }
        Ok(())
    }
}
