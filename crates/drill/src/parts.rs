//! What the benchmark of one shard shares with the drill.

pub use crate::access::{Access, Dialer, Link};
pub use crate::clock::Clock;
pub use crate::coordinator::require_certificates;
pub use crate::fleet::{Fleet, Generation, Role, Zipf};
pub use crate::keys::{Topic, value, written_at};
pub use crate::requests::{batch, cancel_watch, equals, get, grant, put, watch};
pub use crate::scan::{Entry, WatchReply, list};
use crate::{DrillArgs, fleet::FULL_SIZE};

/// The fleet of the first workload.
pub fn fleet(args: &DrillArgs) -> anyhow::Result<Fleet> {
    let shape = args.shape(args.workloads[0], FULL_SIZE)?;
    Ok(Fleet::new(
        shape,
        "",
        args.seed.unwrap_or_else(rand::random),
    ))
}
