//! Drops a run's dead records inside its own file, for a disk that has no room for a copy.
//!
//! ```text
//! preamble | new blocks | hole | old blocks that are yet to be replaced | footer
//! ```
//!
//! Each step is one [`Patch`], and leaves a whole run. The footer lists the hole as a block with the
//! first key of the next one, so no search leads there. The last step cuts the file short.

use std::sync::Arc;

use tidewater_state::Record;

use super::run::{BLOCK_BYTES, Run, RunName, block_of, list_block};
use crate::{
    Disk,
    codec::{self, Encode, PREAMBLE_BYTES},
    error::{Result, StorageError},
    patch::Patch,
};

/// It may be dropped at any time, and must be after an error. Nobody may be reading the run.
pub struct RunShrinker {
    disk: Arc<dyn Disk>,
    name: RunName,
    old: Run,
    step_bytes: usize,
    /// The old block of the last record that was pushed.
    reached: usize,
    /// The open block's records and first key.
    block: Vec<u8>,
    first_key: Vec<u8>,
    /// Closed blocks that are yet to be written, at `offset`.
    pending: Vec<u8>,
    offset: u64,
    /// The footer's list of all new blocks.
    listed: Vec<u8>,
}

impl RunShrinker {
    pub(crate) fn open(disk: &Arc<dyn Disk>, name: RunName, step_bytes: usize) -> Result<Self> {
        let old = Run::open(&**disk, name)?;
        if old.blocks.is_empty() {
            return Err(StorageError::damaged(old.path(), "it is empty"));
        }
        Ok(Self {
            disk: disk.clone(),
            name,
            old,
            step_bytes,
            reached: 0,
            block: Vec::new(),
            first_key: Vec::new(),
            pending: Vec::new(),
            offset: PREAMBLE_BYTES as u64,
            listed: Vec::new(),
        })
    }

    /// Takes those of the run's records that are to stay, in key order and with their values loaded.
    pub fn push(&mut self, record: &Record) -> Result<()> {
        let old_block = block_of(&self.old.first_keys, record.key());
        if old_block > self.reached && self.pending.len() + self.block.len() >= self.step_bytes {
            self.replace_blocks_before(old_block)?;
        }
        self.reached = old_block;
        if self.block.len() + record.wire_len() > BLOCK_BYTES {
            self.close_block();
        }
        if self.block.is_empty() {
            record.key().clone_into(&mut self.first_key);
        }
        self.block.sized(record.wire());
        Ok(())
    }

    /// Gives the room back, and returns the run's size on disk.
    pub fn finish(mut self) -> Result<u64> {
        self.close_block();
        let footer = self.footer(&self.listed, self.end());
        self.pending.extend(footer);
        let mut patch = Patch::to_size(&*self.old.file, self.end())?;
        patch.write(&*self.old.file, self.offset, &self.pending, 0)?;
        patch.apply(&self.disk, &self.name.file())?;
        Ok(self.end())
    }

    fn replace_blocks_before(&mut self, kept: usize) -> Result<()> {
        self.close_block();
        let (blocks, first_keys) = (&self.old.blocks[kept..], &self.old.first_keys[kept..]);
        // Fewer records take no more room. If they did, they would wait for a later step.
        let Some(hole_bytes) = blocks[0].offset.checked_sub(self.end()) else {
            return Ok(());
        };
        let mut listed = self.listed.clone();
        if hole_bytes > 0 {
            list_block(&mut listed, hole_bytes, &first_keys[0]);
        }
        for (block, first_key) in blocks.iter().zip(first_keys) {
            list_block(&mut listed, block.len, first_key);
        }
        let blocks_end = blocks[blocks.len() - 1].end();
        let footer = self.footer(&listed, blocks_end);
        let mut patch = Patch::to_size(&*self.old.file, blocks_end + footer.len() as u64)?;
        // The footer goes first, since its first page may hold bytes that the new blocks replace.
        patch.write(&*self.old.file, blocks_end, &footer, 0)?;
        match patch.write(&*self.old.file, self.offset, &self.pending, blocks_end) {
            // The step ends in a sector that cannot be read. A longer one overwrites that.
            Err(StorageError::Damaged { .. }) if self.pending.len() < 2 * self.step_bytes => {
                return Ok(());
            }
            written => written?,
        }
        patch.apply(&self.disk, &self.name.file())?;
        self.offset = self.end();
        self.pending.clear();
        Ok(())
    }

    fn end(&self) -> u64 {
        self.offset + self.pending.len() as u64
    }

    fn close_block(&mut self) {
        if !self.block.is_empty() {
            let block = self.checksummed(&self.block, self.end());
            list_block(&mut self.listed, block.len() as u64, &self.first_key);
            self.pending.extend(block);
            self.block.clear();
        }
    }

    /// What [`read_footer`](crate::files::read_footer) takes, for `offset` in the file.
    fn footer(&self, listed: &[u8], offset: u64) -> Vec<u8> {
        let block = self.checksummed(listed, offset);
        let len = block.len() as u64;
        [block, self.checksummed(&len.to_le_bytes(), offset + len)].concat()
    }

    fn checksummed(&self, contents: &[u8], offset: u64) -> Vec<u8> {
        let checksum = codec::checksum(contents, self.old.seed ^ offset);
        [contents, &checksum.to_le_bytes()].concat()
    }
}
