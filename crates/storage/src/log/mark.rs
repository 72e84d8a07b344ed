//! The *mark*: a copy of the newest synced frame, without its entries, in a file of its own.
//!
//! It shows that a bad frame at the log's end was durable and not torn, and what that frame said.
//! It is overwritten after each sync and synced in the background, so it may lag but is never ahead.
//! An *exact* mark does not lag: no later frame counts as synced until the mark has been too.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;

use super::frame::{Frame, SegmentId, Summary};
use crate::{
    Disk, DiskFile,
    codec::{self, CHECKSUM_BYTES, Decoder, Encode},
    error::{Result, StorageError},
};

pub(super) const NAME: &str = "synced";
/// One sector, which a power cut leaves old or new.
const MARK_BYTES: usize = 512;
/// A sync on every round of upkeep would take a fifth of a slow disk's operations.
const ROUNDS_PER_SYNC: u32 = 5;

pub(super) struct Mark {
    file: Arc<dyn DiskFile>,
    /// Rounds of upkeep begun since the oldest unsynced write. Zero if there is none.
    rounds: AtomicU32,
}

/// What a mark says.
pub(super) struct Marked {
    pub number: u64,
    /// Absent in format 1.
    pub summary: Option<Summary>,
    pub is_exact: bool,
}

impl Marked {
    /// `None` if the mark is missing or damaged.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>> {
        let read = disk.open(NAME).and_then(|file| {
            let len = file.size()?.min(MARK_BYTES as u64);
            file.read(0, len as usize)
        });
        match read {
            Err(StorageError::NotFound(_) | StorageError::Damaged { .. }) => Ok(None),
            read => Ok(Self::decode(&read?)),
        }
    }

    fn decode(block: &[u8]) -> Option<Self> {
        let mut fields = Decoder(codec::open_block(block, 0)?);
        let number = fields.fixed()?;
        let frame = fields.sized().map(Bytes::copy_from_slice);
        let frame = frame.and_then(|frame| Frame::decode(&frame, SegmentId::NONE, 0));
        let summary = frame.map(|(frame, _)| frame.summary);
        Some(Self {
            number,
            summary,
            is_exact: fields.varint() == Some(1),
        })
    }
}

impl Mark {
    pub fn open(disk: &dyn Disk) -> Result<Self> {
        let file = match Marked::read(disk)? {
            Some(_) => disk.open(NAME)?,
            None => disk
                .create(NAME)
                .and_then(|file| disk.sync_folder().map(|()| file))?,
        };
        let rounds = AtomicU32::new(0);
        Ok(Self { file, rounds })
    }

    /// The log's folder, for messages.
    pub fn log_path(&self) -> &str {
        self.file.path().trim_end_matches(NAME)
    }

    /// A failure costs a witness, not data, so it does not fail the sync.
    pub fn write(&self, number: u64, summary: &Summary, is_exact: bool) {
        const ROOM: usize = MARK_BYTES - CHECKSUM_BYTES;
        let frame = Frame {
            summary: summary.clone(),
            ..Frame::default()
        };
        let mut block = Vec::with_capacity(MARK_BYTES);
        block.extend(number.to_le_bytes());
        block.sized(&frame.encode(SegmentId::NONE, 0));
        block.varint(is_exact.into());
        // A summary that is cut short here reads as none.
        block.resize(ROOM, 0);
        codec::close_block(&mut block, 0, 0);
        if let Err(error) = self.file.write(0, &block) {
            tracing::debug!(%error, "could not note how far the log is synced");
        }
        self.rounds.fetch_max(1, Relaxed);
    }

    /// Call once in each round of upkeep.
    pub fn sync_if_due(&self) -> Result<()> {
        match self.rounds.load(Relaxed) {
            0 => {}
            ROUNDS_PER_SYNC.. => self.sync()?,
            _ => _ = self.rounds.fetch_add(1, Relaxed),
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.rounds.store(0, Relaxed);
        self.file.sync()
    }
}
