//! A machine's data folder and its log folder, which may be on a disk of its own.

use std::mem::swap;

use tidewater_node::machine::Disks;
use tidewater_storage::{DamagedLog, LogOptions, MemDisk, StorageError, read_small_file};
use tidewater_wire::{LogIndex, NodeId};

use crate::copies::checkpoint_index;

const MOVES_FILE: &str = "log-moves";

/// Which folders a fault takes. With one disk, it always takes both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Data,
    Log,
    Both,
}

pub struct Volumes {
    data: MemDisk,
    log: Option<MemDisk>,
    /// A node of this cluster has run on the data folder.
    data_used: bool,
    pub log_notes: LogNotes,
}

/// What the simulator knows of a log, from when a node last had it open.
#[derive(Clone, Copy, Default)]
pub struct LogNotes {
    used: bool,
    pub base: LogIndex,
    /// Its base and its last entry when it was opened.
    opened: (LogIndex, LogIndex),
    /// By a reset in an earlier run.
    erased_through: LogIndex,
    /// The incarnation that it must keep, since no fault has touched it.
    pub incarnation: Option<NodeId>,
}

impl LogNotes {
    pub fn note_opened(&mut self, base: LogIndex, last: LogIndex) {
        self.erased_through = self.erased_through();
        (self.base, self.opened) = (base, (base, last));
    }

    /// The entries that it has let go of, by trimming or by a reset to before its base.
    pub fn gone_through(&self) -> LogIndex {
        self.base.max(self.erased_through())
    }

    fn erased_through(&self) -> LogIndex {
        match self.opened {
            (base, last) if self.base < base => last,
            _ => self.erased_through,
        }
    }
}

impl Volumes {
    pub fn new(separate_log: bool) -> Self {
        Self {
            data: MemDisk::new(),
            log: separate_log.then(MemDisk::new),
            data_used: false,
            log_notes: LogNotes::default(),
        }
    }

    /// As the node takes them.
    pub fn disks(&self) -> Result<Disks, StorageError> {
        let data = self.data.disk();
        match &self.log {
            Some(log) => Ok(Disks {
                log: log.disk(),
                data,
            }),
            None => Disks::new(data),
        }
    }

    pub fn each(&self) -> impl Iterator<Item = &MemDisk> {
        std::iter::once(&self.data).chain(&self.log)
    }

    /// Every file's disk, path and size.
    pub fn files(&self) -> Vec<(MemDisk, String, u64)> {
        let listed = self.each().flat_map(|disk| {
            let files = disk.files().into_iter();
            files.map(|(path, size)| (disk.clone(), path, size))
        });
        listed.collect()
    }

    pub fn set_used(&mut self, used: bool) {
        (self.data_used, self.log_notes.used) = (used, used);
    }

    pub fn is_used(&self) -> bool {
        self.data_used && self.log_notes.used
    }

    /// Whether a folder would still show that there is a cluster, without these parts.
    pub fn remembers_without(&self, parts: &[Part]) -> bool {
        let keeps = |part| !parts.contains(&part) && !parts.contains(&Part::Both);
        (self.data_used && keeps(Part::Data)) || (self.log_notes.used && keeps(Part::Log))
    }

    /// Whether this log has counted fewer moves than the data folder of `other`.
    pub fn has_log_before(&self, other: &Self) -> bool {
        self.log_move_count() < read_moves(&other.data, MovesField::Count)
    }

    /// Whether the data folder of `other` was too full to begin a count of moves, and has a checkpoint
    /// in use beyond the last entry of this log. It then passes for an older build's, and the log for
    /// one that was left behind.
    pub fn has_log_outrun_by(&self, other: &Self, options: LogOptions) -> bool {
        let files = other.data.files().into_iter();
        let in_use = files.filter(|(path, _)| path.ends_with(".checkpoint"));
        let newest = in_use.filter_map(|(path, _)| checkpoint_index(&path)).max();
        let is_outrun = |last| LogIndex(0) < last && Some(last) < newest;
        matches!(read_small_file(&other.data.disk(), MOVES_FILE), Ok(None))
            && self.log_end(options).is_some_and(is_outrun)
    }

    fn log_end(&self, options: LogOptions) -> Option<LogIndex> {
        let log = DamagedLog::open(self.log.as_ref()?.image().disk(), options).ok()?;
        Some(log.last().index)
    }

    /// Whether the data folder records a later log of the same incarnation, or a later copy that
    /// replaced all earlier logs.
    pub fn has_superseded_log(&self) -> bool {
        let incarnation = |disk| read_moves(disk, MovesField::Incarnation);
        let least = match self.log.as_ref().and_then(incarnation) == incarnation(&self.data) {
            true => read_moves(&self.data, MovesField::Count),
            false => read_moves(&self.data, MovesField::LeastCount),
        };
        (self.log_move_count().zip(least)).is_some_and(|(count, least)| count < least)
    }

    fn log_move_count(&self) -> Option<u64> {
        read_moves(self.log.as_ref()?, MovesField::Count)
    }

    fn map(&self, make: impl Fn(&MemDisk) -> MemDisk) -> Self {
        Self {
            data: make(&self.data),
            log: self.log.as_ref().map(make),
            ..*self
        }
    }

    /// A copy that the node cannot tell from the original, like a block snapshot.
    pub fn image(&self) -> Self {
        self.map(MemDisk::image)
    }

    /// A copy made file by file.
    pub fn noticed_copy(&self) -> Self {
        let mut copy = self.map(MemDisk::noticed_copy);
        copy.log_notes.incarnation = None;
        copy
    }

    /// Exchanges folders with volumes of the same layout.
    pub fn exchange(&mut self, part: Part, other: &mut Self) {
        assert!(part == Part::Both || self.log.is_some());
        if part != Part::Log {
            swap(&mut self.data, &mut other.data);
            swap(&mut self.data_used, &mut other.data_used);
        }
        if part != Part::Data {
            swap(&mut self.log, &mut other.log);
            swap(&mut self.log_notes, &mut other.log_notes);
        }
    }

    pub fn crash_after(&self, steps: Option<u64>) {
        self.each().for_each(|disk| disk.crash_after(steps));
    }

    pub fn power_loss(&self, seed: u64) {
        for (disk, number) in self.each().zip(0..) {
            disk.power_loss(seed ^ number);
        }
    }
}

/// Positions of 64-bit numbers in the file in which a node counts the moves of its log.
enum MovesField {
    Count = 0,
    LeastCount = 3,
    Incarnation = 4,
}

fn read_moves(disk: &MemDisk, field: MovesField) -> Option<u64> {
    let bytes = read_small_file(&disk.disk(), MOVES_FILE).ok()??;
    let (numbers, _) = bytes.as_chunks();
    numbers.get(field as usize).copied().map(u64::from_le_bytes)
}
