//! Continuous backup to a folder or S3, and the state at a past time.
//!
//! An [`Archive`] holds full backups, and the cluster's log in numbered segments. An [`Uploader`]
//! adds to it. [`rebuild`] loads a full backup and replays the log that follows it.

mod archive;
mod checksum;
mod clocks;
mod encryption;
mod full_backups;
mod leaps;
mod location;
mod messages;
mod misdating;
mod owners;
mod pruning;
mod rebuild;
mod replay;
mod segment;
mod source;
#[cfg(test)]
mod tests;
mod timeline;
mod uploader;

pub use archive::Archive;
pub use clocks::Clocks;
pub use encryption::{Identities, Recipients};
pub use location::Location;
pub use rebuild::{Rebuilt, rebuild, rebuild_end_of};
pub use replay::Replay;
pub use segment::{Link, Segment};
pub use source::{NodeIdentity, Pieces, Source};
pub use uploader::{Schedule, Uploader};
