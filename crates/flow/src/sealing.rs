//! How fast the cluster may write, for one node's history to keep up.
//!
//! Apply stops when unsealed history reaches its bound, and renewals stop with it. So writes give
//! way first: they may use the room that is left only so fast that it lasts for several seals.
//!
//! Every node's writes reach every history, so the leader limits all of them by its slowest voter.
//! It leaves out one whose disk is badly slow: a minority may not hold up the rest.

use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The room must last this many seals. History weighs up to twice as much as the writes that made it.
const SEALS_OF_ROOM: u32 = 3;
/// A node whose seals take longer than this is faulty rather than busy.
const LONGEST_HEALTHY_SEAL: Duration = Duration::from_secs(2);
/// A voter may slow the others to this, which is some 35,000 small puts a second.
const LEAST_ASKED_RATE: u64 = 20 << 20;

/// The history that is only in memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unsealed {
    pub bytes: u64,
    /// There is a segment to seal.
    pub is_due: bool,
    /// What may still come before apply stops. `None` while sealing keeps up.
    pub room: Option<u64>,
}

/// Rates are in weight a second, for the whole cluster. `None` is no limit.
#[derive(Debug, Default)]
pub struct Sealing {
    unsealed: Unsealed,
    sampled_at: Duration,
    /// When the seal that is under way fell due, and how long recent ones took.
    seal_due: Duration,
    recent_seal: Duration,
}

impl Sealing {
    /// Looks at the history if it is time to.
    pub fn observe(&mut self, now: Duration, unsealed: impl FnOnce() -> Unsealed) {
        if now < self.sampled_at + SAMPLE_INTERVAL {
            return;
        }
        self.sampled_at = now;
        let before = std::mem::replace(&mut self.unsealed, unsealed());
        if !before.is_due {
            self.seal_due = now;
        } else if self.unsealed.bytes < before.bytes {
            self.recent_seal = (now - self.seal_due).max(self.recent_seal / 2);
            self.seal_due = now;
        }
    }

    /// What this node holds its own writes to.
    pub fn rate(&self) -> Option<u64> {
        let lasts = self.seal_time().max(SAMPLE_INTERVAL) * SEALS_OF_ROOM;
        Some((self.unsealed.room? as f64 / lasts.as_secs_f64()) as u64)
    }

    /// What a voter asks of the leader.
    pub fn asked_rate(&self) -> Option<u64> {
        let rate = self.rate()?.max(LEAST_ASKED_RATE);
        (self.seal_time() <= LONGEST_HEALTHY_SEAL).then_some(rate)
    }

    fn seal_time(&self) -> Duration {
        self.recent_seal.max(self.sampled_at - self.seal_due)
    }
}
