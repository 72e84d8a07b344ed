//! The time of a restore or an import, as the revision to go on from.
//!
//! A [`RevisionClock`](tidewater_state::RevisionClock) counts faster than a cluster writes on average.
//! So it is past anything that an earlier cluster reached, even one that began from the same file.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewater_node::NodeConfig;
use tidewater_wire::Revision;

use crate::Error;

/// An epoch older than this was probably left over from an earlier attempt.
const EPOCH_LIFE: Duration = Duration::from_hours(6);
pub(crate) const CLOCK_SKEW: Duration = Duration::from_mins(5);
/// The most that `--min-revision` may ask for, which leaves room for arithmetic on revisions.
const MAX_FLOOR: i64 = 1 << 62;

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

/// The revision that the operator asked to stay above, or 0.
pub(crate) fn floor(min_revision: Option<Revision>) -> Result<Revision, Error> {
    match min_revision.unwrap_or(Revision(0)) {
        floor @ Revision(0..=MAX_FLOOR) => Ok(floor),
        _ => Err(Error::Unsafe(format!(
            "--min-revision must be between 0 and {MAX_FLOOR}"
        ))),
    }
}

pub(crate) fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
