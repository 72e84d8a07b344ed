//! Agreement on one log, as a pure state machine.

mod api;
mod core;
mod entry;
mod membership;
mod message;
mod proto;

pub use crate::api::*;
pub use crate::core::Core;
pub use crate::entry::{Batch, Committed, Content, Origin};
pub use crate::membership::{Member, MemberChange, Membership, Refusal};
pub use crate::message::{DecodeError, Lane, Message};
