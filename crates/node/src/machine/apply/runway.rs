//! How far the leader may move the lease clock past what it has applied itself.

use std::time::Duration;

use tidewater_state::State;

/// A node that is further behind than this holds the clock anyway.
const LOOK_AHEAD: Duration = Duration::from_millis(500);
/// A look can take a millisecond, so it lasts for up to this much of the clock.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// The window grows in proportion to a fleet that is larger than this. With a TTL of 8 s it then covers
/// about 90 ms of the clock, and a longer trip through commit and apply slows the expiry.
const WINDOW_LEASES: usize = 200_000;
/// A renewal may wait for a whole window to be applied, so it grows only this many times.
const MAX_WINDOW_GROWTH: usize = 4;

pub struct Runway {
    least_window: usize,
    /// The most leases since the present mass expiry came into sight.
    leases: usize,
    left: Option<Duration>,
    next_look_in: Duration,
    /// [`State::is_clock_quiet`], or false if that began since the last look.
    pub is_quiet: bool,
}

impl Runway {
    pub fn new(window: usize) -> Self {
        Self {
            least_window: window,
            leases: 0,
            left: None,
            next_look_in: Duration::ZERO,
            is_quiet: false,
        }
    }

    /// What is left now that `advance` more of the clock is in `state`.
    pub fn after(&mut self, advance: Duration, state: &State) -> Option<Duration> {
        // Any entry may end the quiet, and until one does there is nothing to look through.
        if self.is_quiet || advance >= self.next_look_in {
            self.is_quiet = state.is_clock_quiet();
        }
        if advance < self.next_look_in {
            self.next_look_in -= advance;
            self.left = self.left.map(|left| left - advance);
        } else {
            let before = self.left.map_or(0, |_| self.leases);
            self.leases = before.max(state.lease_count());
            self.left = state.time_until_ended(self.window(), LOOK_AHEAD);
            self.next_look_in = LOOK_INTERVAL.min(self.left.unwrap_or(LOOK_AHEAD) / 2);
        }
        self.left
    }

    /// The leases and keys whose end may be in the log at once.
    fn window(&self) -> usize {
        let leases = (self.leases).clamp(WINDOW_LEASES, MAX_WINDOW_GROWTH * WINDOW_LEASES);
        self.least_window.saturating_mul(leases) / WINDOW_LEASES
    }
}
