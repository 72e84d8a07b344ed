//! What a believer prints. `tests/go/internal/belief` reads and checks it.

use std::{collections::BTreeMap, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

/// Sessions last this long, and views are stale at this age.
pub const TTL: Duration = Duration::from_secs(3);

/// The time since boot, on which all processes agree.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap()
}

/// The leader's token under [`LEADER`], and each instance's value under its id.
pub type Facts = BTreeMap<String, String>;
pub const LEADER: &str = "(leader)";

#[derive(Serialize)]
pub enum Scope {
    Leader,
    Instances,
    Instance(String),
}

#[derive(Serialize)]
pub enum Belief {
    Acted {
        token: i64,
        began: Duration,
        ended: Duration,
    },
    Wrote {
        token: i64,
        sent: Duration,
        revision: Option<i64>,
    },
    Showed {
        scope: Scope,
        at: Duration,
        facts: Option<Facts>,
    },
}
