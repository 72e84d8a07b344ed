//! The CPU that work takes on a node of speed 1. `journal/storm-replicas.md` derives each figure.

use std::time::Duration;

/// Applying one of a start's five writes.
pub const APPLY_START_WRITE: Duration = Duration::from_nanos(7_500);
pub const APPLY_PUT: Duration = Duration::from_nanos(5_100);
/// A renewal in the build whose runs the model was fitted to, which kept leases in ordered maps.
pub const APPLY_RENEWAL_AS_FITTED: Duration = Duration::from_nanos(1_100);
/// A renewal now that leases are indexed by number, which the apply benchmark finds twice as quick.
pub const APPLY_RENEWAL: Duration = Duration::from_nanos(550);
pub const APPLY_EXPIRY: Duration = Duration::from_nanos(13_000);

/// The shards' work for a start's connection, lists and watches.
pub const START: Duration = Duration::from_micros(7_600);
/// The shards' work to resume the watches of a client that has moved.
pub const RESUME: Duration = Duration::from_micros(3_800);
/// The part of a core that each running client's events and renewals take.
pub const CORES_PER_CLIENT: f64 = 560e-6;
/// What apply leaves of a replica's six cores. The three costs above include the network's CPU.
pub const SHARD_CORES: f64 = 5.0;
/// How long apply waits for a core for each second that it runs, while the shards are full. The
/// wait goes with the cube of their utilization.
pub const APPLY_CONTENTION: f64 = 0.73;
/// The mean part of a replica's time that its host takes. Each replica's part is drawn again about
/// once in `STEAL_SECONDS`.
pub const MEAN_STEAL: f64 = 0.11;
pub const STEAL_SECONDS: u32 = 3;

/// What a node can send if its host withholds nothing. The network takes CPU, so this is what steal cuts.
pub const LINK_BYTES_PER_SECOND: f64 = 130e6;
/// The lists that one start reads.
pub const LIST_BYTES: f64 = 150e3;
/// The events that each running client gets for each write of another's start, on average.
pub const EVENT_BYTES: f64 = 0.15;

/// The encoded size of a write, for its weight.
pub const WRITE_BYTES: usize = 256;
