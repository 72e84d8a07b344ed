//! A fleet that starts, played against the shipping policies of `tidewater-flow`.
//!
//! `tidewater-sim` runs the real store and asks whether it is right. This runs no store, and asks
//! how long things wait: a shard, a link, the log and apply are each a queue with a cost for what
//! passes through, and every decision about who waits is the shipping code's.
//!
//! ```text
//! instance --link--> shard --Scheduler--> log, sync --> apply --> shard --link--> instance
//! ```
//!
//! | Module | Part |
//! |---|---|
//! | `setting`, `outcome` | what is played, and what is measured |
//! | `world` | the event loop |
//! | `client` | an instance, with either kind of client |
//! | `node`, `front` | a machine's queues, and the front end that drives the policies |
//! | `flood` | writers on replicas |
//! | `entrance` | an admission that is known to collapse, by which the model is checked |
//! | [`lists`] | a smaller model, of long lists that wait for one link or worker |
//! | [`replicas`] | a coarser model, of hundreds of thousands of instances behind replicas |
//! | [`scenarios`], [`variants`] | the loads with their bounds, and the policies with a part changed |

mod client;
mod entrance;
mod flood;
mod front;
pub mod lists;
mod node;
mod outcome;
pub mod replicas;
pub mod scenarios;
mod setting;
pub mod variants;
mod world;

pub use outcome::Outcome;
pub use setting::{Client, Policy, Setting};
pub use world::play;
