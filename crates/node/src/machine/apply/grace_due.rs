//! How far the leader may move the lease clock before it ends a lease to which it owes grace.

use std::time::Duration;

use tidewater_consensus::Trouble;
use tidewater_state::State;

/// A leader whose apply is further behind than this gives the grace without waiting for a need.
const LOOK_AHEAD: Duration = Duration::from_millis(500);
/// A look goes through every lease that is about to end, so it is reused for this much of the clock.
const LOOK_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct GraceDue {
    /// What the last look found, and how far the clock has moved since.
    look: Option<(Duration, Duration)>,
}

impl GraceDue {
    /// What is left now that `advance` more of the clock is in `state`. `None` without a `trouble`.
    pub fn after(
        &mut self,
        advance: Duration,
        trouble: Option<Trouble>,
        state: &State,
    ) -> Option<Duration> {
        let last = self
            .look
            .take()
            .map(|(due_in, age)| (due_in, age + advance));
        let trouble = trouble?;
        let (due_in, age) = last
            .filter(|(_, age)| *age < LOOK_INTERVAL)
            .unwrap_or_else(|| {
                let mut ending = state.leases_ending_within(LOOK_AHEAD);
                let owed = ending.find(|&(ends_in, ttl)| {
                    trouble.covers(ends_in, ttl)
                        || (state.renewed_late_for(ttl))
                            .is_some_and(|time| trouble.covers_late_renewer(ends_in, ttl, time))
                });
                let ends_in = owed.map_or(LOOK_AHEAD, |(ends_in, _)| ends_in);
                (
                    ends_in.saturating_sub(Duration::from_millis(1)),
                    Duration::ZERO,
                )
            });
        self.look = Some((due_in, age));
        Some(due_in.saturating_sub(age))
    }
}
