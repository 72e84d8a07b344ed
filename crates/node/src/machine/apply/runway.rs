//! How far the leader may move the lease clock past what it has applied itself.

use std::time::Duration;

use tidewater_state::State;

/// A node that is further behind than this holds the clock anyway.
const LOOK_AHEAD: Duration = Duration::from_millis(500);
/// A look can take a millisecond, so it lasts for up to this much of the clock.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Runway {
    window: usize,
    left: Option<Duration>,
    next_look_in: Duration,
    /// [`State::is_clock_quiet`], or false if that began since the last look.
    pub is_quiet: bool,
}

impl Runway {
    pub fn new(window: usize) -> Self {
        Self {
            window,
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
            self.left = state.time_until_ended(self.window, LOOK_AHEAD);
            self.next_look_in = LOOK_INTERVAL.min(self.left.unwrap_or(LOOK_AHEAD) / 2);
        }
        self.left
    }
}
