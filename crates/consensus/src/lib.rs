//! Agreement on one log, as a pure state machine.
//!
//! A [`Core`] is one member or replica. It does no I/O and reads no clock: the node feeds it
//! messages, proposals and the results of earlier work, and [`Core::poll`] returns what to send,
//! write and apply. The server and the simulator drive the same code.
//!
//! ```text
//!   propose ─▶ forward ─▶ leader merges batches ─▶ Write + Send ─▶ a majority syncs ─▶ Apply
//!   read    ─▶ ask upstream ─▶ one heartbeat round for all who wait ─▶ ReadReady
//! ```
//!
//! `raft` wraps raft-rs. Around it, `batches` gets each write into the log exactly once,
//! `clock` stamps the time by which leases expire, and `gate` keeps a node whose disk was
//! rolled back from voting. A Raft id names one log, an *incarnation* of a member, and `membership`
//! says which have a vote. `health` decides who serves and who should lead, and `timing` names every wait.
//! Peers may fail, but are trusted not to lie.

mod api;
mod batches;
mod clock;
mod context;
mod core;
mod edge;
mod entry;
mod feed;
mod flow;
mod gate;
mod health;
mod log;
mod membership;
mod message;
mod proto;
mod raft;
mod runs;
mod sites;
mod term_nonces;
mod timing;
mod topology;
mod voter;

pub use crate::api::*;
pub use crate::batches::BATCH_TIMEOUT;
pub use crate::clock::{LeaseClock, Loads, Move, QUIET_LAG};
pub use crate::core::Core;
pub use crate::edge::{EdgeAdvice, EdgeMonitor, EdgeReport, EdgeSigns};
pub use crate::entry::{Batch, Committed, Content, Origin, Seed};
pub use crate::gate::Grounds;
pub use crate::health::{LagMonitor, Report, Serve, Symptom};
pub use crate::membership::{FORMAT, Member, MemberChange, Membership, Refusal};
pub use crate::message::{DecodeError, Lane, Message};
pub use crate::proto::Urgency;
pub use crate::runs::{LogDoubt, RestartNote, RunId, SurveyState};
pub use crate::sites::Placement;
pub use crate::term_nonces::TermNonces;
pub use crate::timing::Timing;
pub use crate::topology::{Bounds, Edition, Listing, MAX_LISTINGS, Profile, Topology};
