//! The threads that drive the [`machine`](crate::machine).
//!
//! ```text
//!  front end --writes, reads--> consensus <--messages--> peers
//!      ^                         |  ^   |
//!      |                  writes |  |   | committed entries
//!      |                         v  |   v
//!      |                         log    apply
//!      +------------- answers ------------+
//! ```
//!
//! Consensus, the log and apply are jobs, which [`consensus_threads`] deals out to threads.
//!
//! The queues have no capacity of their own, because no sender may block. What is in them is
//! bounded where it enters:
//!
//! | Queue | Bound | When full |
//! |---|---|---|
//! | writes proposed and not applied | the front end's write credit; and 32 MiB, counted by consensus | they wait in the front end, but for renewals; refused |
//! | reads | one for each caller, and 7 s | timed out |
//! | entries to sync, entries to apply | 32 MiB each, counted by consensus | it holds them back |
//! | history not yet on disk | set by storage | credit is cut; then apply waits |
//! | messages from peers, and to each | 1 MiB from each link in a round, and 64 MiB | sockets are not read; dropped |

mod apply;
mod background;
mod change_listeners;
mod consensus;
mod consensus_threads;
mod discovery;
mod fetching;
mod gauges;
mod hails;
mod log;
mod log_repair;
mod member_checks;
mod notary;
mod restart_note;
mod shared;
mod start;
mod stop_signal;
mod suspends;
mod takeover;
mod vouching;

pub use change_listeners::{ChangeListener, ChangeListeners, WAKE_ALL_INTERVAL};
pub use hails::HailListener;
pub use shared::{Answer, Input, Shared, Writer, written_weight};
pub use start::{Threads, start};
pub use takeover::{TakeoverError, take_over};
pub use vouching::{Despite, VouchError, vouch};
