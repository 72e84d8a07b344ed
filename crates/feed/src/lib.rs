//! The protocol between an edge and the full node that feeds it. It has no I/O, clock or randomness.
//!
//! One ordered link carries everything. An answer never overtakes a change that its source had applied,
//! so an edge that has an answer also has the state that goes with it.
//!
//! | End | Part | Job |
//! |---|---|---|
//! | Source | [`Feeder`] | Turns the node's state and history into one edge's updates |
//! | Source | [`Walks`] | Shares that work among the edges that follow the same ranges |
//! | Source | [`Gathering`] | Joins an edge's proposals |
//! | Both | [`Pace`] | Spaces a busy link's messages |
//! | Edge | [`Mirror`] | Applies them to a partial state and history |
//! | Edge | [`Wants`] | Decides which ranges to ask for, merge and let go |
//! | Edge | [`Questions`] | Keeps what is unanswered, and knows what a broken link does to each |
//!
//! `proto/feed.proto` has the messages, and `journal/edges.md` the reasons.

pub mod changes;
mod convert;
mod feeder;
mod gathering;
mod mirror;
mod pace;
mod questions;
mod sieve;
mod walks;
mod wants;

pub use feeder::{Feeder, Look, Need, Step, Tuning as FeederTuning};
pub use gathering::{Gathering, Part};
pub use mirror::Mirror;
pub use pace::Pace;
pub use questions::{Asked, Questions};
pub use walks::Walks;
pub use wants::{Reading, Tuning as WantsTuning, Wants, Worth};

#[allow(clippy::large_enum_variant, reason = "the schema fixes the shapes")]
pub mod proto {
    include!(concat!(env!("OUT_DIR"), "/tidewater.feed.rs"));
}

/// The other end has broken the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the feed is malformed: {0}")]
pub struct Malformed(pub &'static str);
