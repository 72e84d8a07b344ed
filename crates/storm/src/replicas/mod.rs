//! A fleet of hundreds of thousands behind replicas, in steps of 10 ms.
//!
//! The rest of this crate follows each packet, which is too fine for 100 nodes. This model keeps
//! what decides whether such a fleet settles: every node applies every write, clients take CPU from
//! apply, and a node that lags sends its clients to the others.
//!
//! ```text
//! apply lags --> renewals are repeated, and clients are sent away --> more to apply, and less CPU
//!      ^------------------------------------------------------------------------'
//! ```
//!
//! Where hosts withhold CPU, it also keeps each node's link.
//!
//! The decisions are the shipped code's. Admission, write credit and its shares, the fair queue, slack,
//! repeated renewals and placement come from `tidewater-flow`. The lag monitor, the table of health,
//! the verdicts on slow replicas and the lease clock come from `tidewater-consensus`. The model only
//! measures for them, and carries their reports with no delay.

mod client;
mod costs;
mod links;
mod node;
pub mod scenarios;
mod world;

use std::{fmt, time::Duration};

pub use costs::APPLY_RENEWAL_AS_FITTED;
pub use world::play;

/// What a run plays. The fleet starts evenly over 30 s, while as many dead sessions expire.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub instances: usize,
    pub replicas: usize,
    /// The replicas' mean speed, where the voters' is 1.
    pub replica_speed: f64,
    /// The CPU that applying a renewal takes on a node of speed 1.
    pub renewal_cost: Duration,
    /// When the leader and a fifth of the replicas are killed.
    pub failover_at: Option<Duration>,
    /// Whether nodes answer repeated renewals from their state where they can, or log each.
    pub looks_up_repeats: bool,
    /// Whether write credit is shared by demand, or equally.
    pub shares_by_demand: bool,
    /// The least and the most of its link that a replica's host withholds. `None` makes links unlimited.
    pub withheld: Option<(f64, f64)>,
    pub relief: Relief,
    pub seed: u64,
}

/// The rules that keep a fleet going behind starved replicas, so that each can be left out.
#[derive(Clone, Copy, Debug)]
pub struct Relief {
    /// A replica that has stopped serving catches up well before it begins again.
    pub resumes_late: bool,
    /// A replica that does not serve tells sessions to try another at once.
    pub hurries_sessions: bool,
    /// Clients leave a long line while other replicas have room.
    pub leaves_long_lines: bool,
}

impl Relief {
    pub const ALL: Self = Self::with_each(true);
    pub const NONE: Self = Self::with_each(false);

    const fn with_each(is_on: bool) -> Self {
        Self {
            resumes_late: is_on,
            hurries_sessions: is_on,
            leaves_long_lines: is_on,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// An instance that never gets ready counts with its wait until the end of the run.
    pub ready_p50: Duration,
    pub ready_p99: Duration,
    pub never_ready: usize,
    /// Live instances whose lease ran out.
    pub sessions_lost: usize,
    /// How long after the TTL the last dead lease's end was committed, if it was.
    pub expiry_late: Option<Duration>,
    /// Times that a replica stopped serving and sent all its clients away.
    pub evictions: u64,
    /// Clients that were moved by an eviction or by placement.
    pub moves: u64,
    pub most_clients: usize,
    pub renewals_timed_out: u64,
    pub renewals_logged: u64,
    pub puts_refused: u64,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "ready p50 {:.2?}, p99 {:.2?}, {} never ready, {} sessions lost, ",
            self.ready_p50, self.ready_p99, self.never_ready, self.sessions_lost
        )?;
        match self.expiry_late {
            Some(late) => write!(f, "expiry {late:.1?} late, ")?,
            None => write!(f, "expiry unfinished, ")?,
        }
        write!(
            f,
            "{} evictions, {} moves, at most {} clients on a replica, {} renewals logged and {} timed out, {} puts refused",
            self.evictions,
            self.moves,
            self.most_clients,
            self.renewals_logged,
            self.renewals_timed_out,
            self.puts_refused
        )
    }
}
