//! Everything that a node keeps on disk: the Raft [`Log`], [`Checkpoints`] of the live state, and
//! the [`History`] of changes.
//!
//! All of it is synchronous, starts no threads, and reads no clock outside `RealDisk`. The node's threads call it on
//! a [`RealDisk`], and the simulator calls the same code on a disk in memory. Each part wants a
//! folder of its own. `docs/internals/node.md` describes the files and their repair.

mod checkpoint;
mod codec;
mod disk;
mod error;
mod files;
mod history;
mod log;
mod patch;
mod patience;
mod values;

pub use checkpoint::{Checkpoint, CheckpointWriter, Checkpoints};
pub use disk::{Birthmark, Disk, DiskFile, FolderLock, Io, IoScope, Overlay, RealDisk};
#[cfg(feature = "sim")]
pub use disk::{DiskSpeed, MemDisk};
pub use error::StorageError;
pub use files::{
    Pace, WholeFile, read_small_file, scrub_small_file, write_birthmarked_file, write_small_file,
    write_small_file_for,
};
pub use history::{
    Backfill, Backlog, Bookmark, Gap, History, HistoryError, HistoryOptions, Hold, Long, Page,
    Query, RunBoth,
};
pub use log::{
    DamagedLog, Entry, HardState, Log, LogGap, LogKeeper, LogOptions, LogReader, Position,
};
pub use patience::Patience;
pub use values::{
    Fill, Loading, Values,
    run::{Run, RunName, RunWriter},
    shrinker::RunShrinker,
};
