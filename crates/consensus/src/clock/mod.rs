//! The three clocks that a leader keeps for the cluster. None decides what is committed.

mod dates;
mod leader;
mod lease;

pub use self::dates::Dates;
pub use self::leader::LeaderClock;
pub use self::lease::{Hold, LeaseClock, Loads, Move, QUIET_LAG};
