//! How long this machine's packets stand in a queue, as its pings to peers show.
//!
//! One slow ping may be the peer's doing, so all links feed one [`StandingDelay`], each over its own
//! baseline. A node without peers measures nothing.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_flow::delay::StandingDelay;

/// Shared by a node's links.
#[derive(Default)]
pub struct Queueing(Mutex<StandingDelay>);

impl Queueing {
    pub fn standing(&self, now: Instant) -> Duration {
        self.0.lock().get(now)
    }

    pub fn observe(&self, wait: Duration, now: Instant) {
        self.0.lock().observe(wait, now);
    }
}
