//! What a node does when more is asked of it than it can do: who waits, where, and for how long.
//!
//! Nothing here does I/O or reads a clock, so the server and the simulator run the same decisions.
//! `docs/overload.md` is the short account.
//!
//! Renewals, and the calls of clients that have been admitted, never wait here. All else that a
//! shard does for its clients can be put off, and the [`Scheduler`] deals it out between those:
//!
//! | Work | Waits for | Set by |
//! |---|---|---|
//! | Events | Others to share their socket write | [`deliveries`]: the hold |
//! | A new client, with its TLS handshake | A slot among those that are starting | [`starts`]: the window |
//! | A connection that has ended | Its time in a [`Timetable`] | |
//!
//! When CPU is short, each kind has a few turns in a pass, and its line takes up the rest. Nothing
//! takes turns on a link, so the hold and the window follow the standing [`delay`] of a queue. As it
//! rises, events give way first, and new clients only when events have no more to give:
//!
//! ```text
//! standing delay    0 ........ tolerated ............. crowded .............
//! hold              none       grows in proportion     longest
//! window            grows      grows                   shrinks
//! ```

pub mod credit;
pub mod delay;
pub mod deliveries;
pub mod demand;
pub mod fair_queue;
pub mod freshness;
mod line;
pub mod long_work;
pub mod memory;
pub mod placement;
pub mod rate;
pub mod renewals;
pub mod repeats;
mod scheduler;
pub mod sealing;
pub mod starts;
mod timetable;
mod tuning;

pub use line::Ticket;
pub use scheduler::{Gauges, Scheduler, Turn};
pub use timetable::Timetable;
pub use tuning::Tuning;
