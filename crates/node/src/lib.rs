//! A running node: consensus, state and storage, joined by threads and peer sockets.
//!
//! The server sees only [`Node`]. Everything that decides anything is in [`machine`], which has no
//! threads, sockets or clock, so that the simulator runs the code that ships.

mod apply_pool;
mod backup;
mod config;
mod data_dir;
mod edges;
mod error;
mod founding;
pub mod machine;
mod metrics;
mod node;
mod peer;
mod peer_url_aliases;
mod priority;
mod runtime;
mod status;
mod wall_clocks;

pub use apply_pool::ApplyPool;
pub use backup::{
    BACKUP_MAGIC, Backup, BackupChunks, BackupContents, BackupError, BackupHeader, read_backup,
};
pub use config::{NodeConfig, PeerCheck, PeerTls, Retention};
pub use edges::{EdgeLane, EdgeLink, LinkReader, LinkWriter};
pub use error::{Fatal, StartError};
pub use founding::Founding;
pub use machine::Applied;
pub use node::Node;
pub use peer::queueing::Queueing;
pub use priority::Priority;
pub use runtime::{
    ChangeListener, ChangeListeners, HailListener, WAKE_ALL_INTERVAL, written_weight,
};
pub use runtime::{Despite, TakeoverError, VouchError, take_over, vouch};
pub use status::{Health, NodeStatus};
pub use tidewater_consensus::{
    EdgeAdvice, EdgeMonitor, EdgeReport, EdgeSigns, Edition, FORMAT, Listing, MAX_LISTINGS,
    Profile, QUIET_LAG, Role, Serve, Shedding, Topology,
};

/// Set by a program whose allocator keeps freed memory for the thread that had it. The values of a
/// snapshot are loaded by another, and would come on top of those that it replaces.
pub static RETURN_FREED_MEMORY: std::sync::OnceLock<fn()> = std::sync::OnceLock::new();

/// The parsers of what peers send, for the fuzzer.
#[doc(hidden)]
pub mod decoders {
    pub use crate::peer::frame::{of_message, read_message};
}
