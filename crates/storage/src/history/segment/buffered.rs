//! A file that is read in large blocks, for a job that wants all of it in small pieces.
//!
//! Merges, salvage and the scrub take turns for the disk, an operation at a time, and no history is
//! sealed meanwhile. With an operation for each item, one merge beside a busy log took 40 s.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::{Birthmark, DiskFile, error::Result};

const BLOCK_BYTES: u64 = 1 << 20;
/// More than a segment has, unless it is one vast revision, and that is read in order.
const MAX_BLOCKS: usize = 128;

pub(super) struct Buffered {
    file: Arc<dyn DiskFile>,
    size: u64,
    /// By offset. `None` if the block could not be read whole.
    blocks: Mutex<HashMap<u64, Option<Vec<u8>>>>,
}

impl Buffered {
    pub fn new(file: Arc<dyn DiskFile>) -> Result<Self> {
        Ok(Self {
            size: file.size()?,
            file,
            blocks: Mutex::default(),
        })
    }

    /// Appends the file's bytes from `at` until `end`, if their blocks can be read.
    fn copy(&self, mut at: u64, end: u64, bytes: &mut Vec<u8>) -> Option<()> {
        let mut blocks = self.blocks.lock();
        if blocks.len() > MAX_BLOCKS {
            blocks.clear();
        }
        while at < end {
            let start = at - at % BLOCK_BYTES;
            let len = BLOCK_BYTES.min(self.size - start);
            let read = || self.file.read(start, len as usize).ok();
            let block = blocks.entry(start).or_insert_with(read).as_ref()?;
            let until = end.min(start + len);
            bytes.extend_from_slice(&block[(at - start) as usize..(until - start) as usize]);
            at = until;
        }
        Some(())
    }
}

impl DiskFile for Buffered {
    fn path(&self) -> &str {
        self.file.path()
    }

    fn size(&self) -> Result<u64> {
        Ok(self.size)
    }

    fn birthmark(&self) -> Result<Birthmark> {
        self.file.birthmark()
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.clear();
        let end = offset.saturating_add(len as u64);
        let is_piece = (len as u64) < BLOCK_BYTES && end <= self.size;
        if is_piece && self.copy(offset, end, bytes).is_some() {
            return Ok(());
        }
        // A bad sector must cost only the items that lie on it.
        self.file.read_into(offset, len, bytes)
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<()> {
        unreachable!("a segment is never changed")
    }

    fn truncate(&self, _: u64) -> Result<()> {
        unreachable!("a segment is never changed")
    }

    fn sync(&self) -> Result<()> {
        self.file.sync()
    }
}
