//! The time of a restore or an import, as the revision to go on from.
//!
//! No cluster sustains a million revisions a second, so the time in microseconds since 1970 is
//! past anything that an earlier cluster reached, even one that began from the same file.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewater_node::NodeConfig;
use tidewater_wire::Revision;

use crate::Error;

/// An epoch older than this was probably left over from an earlier attempt.
const EPOCH_LIFE: Duration = Duration::from_hours(6);
pub(crate) const CLOCK_SKEW: Duration = Duration::from_mins(5);

/// The time that all members agree on: `given`, in seconds since 1970, or else a lone member's own.
pub(crate) fn agreed(
    given: Option<u64>,
    config: &NodeConfig,
    now: SystemTime,
) -> Result<Duration, Error> {
    let now = since_1970(now);
    let fresh = now.saturating_sub(EPOCH_LIFE)..=now + CLOCK_SKEW;
    match given.map(Duration::from_secs) {
        Some(epoch) if !fresh.contains(&epoch) => Err(Error::Unsafe(format!(
            "--epoch {} is not the present time, so revisions could be reused. \
             By this machine's clock it is {}",
            epoch.as_secs(),
            now.as_secs()
        ))),
        Some(epoch) => Ok(epoch),
        None if config.initial_cluster.len() <= 1 => Ok(now),
        None => Err(Error::Unsafe(format!(
            "the members must agree on when the work began: \
             stop the old cluster, then add `--epoch {}` on every one of them",
            now.as_secs() + 1
        ))),
    }
}

pub(crate) fn revision_at(epoch: Duration) -> Revision {
    Revision(epoch.as_micros() as i64)
}

pub(crate) fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
