//! The longest TTL that the answer to a renewal may give.

use std::time::Duration;

/// No TTL is lengthened past this. A restore grants nothing for at least as long by default.
pub const LONGEST_LENGTHENED: Duration = Duration::from_secs(60);

/// What a node under strain makes of a TTL: three times as much, up to a minute.
pub fn lengthened(ttl: Duration) -> Duration {
    ttl.saturating_mul(3).min(LONGEST_LENGTHENED).max(ttl)
}

/// The same in seconds.
pub fn lengthened_seconds(ttl: i64) -> i64 {
    let ttl = lengthened(Duration::from_secs(ttl.unsigned_abs()));
    ttl.as_secs().cast_signed()
}
