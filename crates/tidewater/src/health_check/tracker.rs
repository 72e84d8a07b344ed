//! Turns a series of check results into a state that seldom changes.
//!
//! | State | Ends after | Next state |
//! |---|---|---|
//! | Starting | One pass | Up |
//! | Up | `fall` failures in a row | Failing |
//! | Failing | `rise` passes in a row | Up |
//!
//! A slow start never counts as failing, because resolvers take that for a deliberate withdrawal.

use std::time::Duration;

use tidewater_client::discovery::State;
use tokio::time::Instant;

use super::Failure;

/// Until the first pass, the pause between checks doubles from this up to the interval. So a
/// service that starts quickly does not wait a whole interval for traffic.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// While the state stays the same, a new cause of failure is written no more often than this.
const REASON_REFRESH: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Thresholds {
    pub interval: Duration,
    pub fall: u32,
    pub rise: u32,
}

pub struct Tracker {
    thresholds: Thresholds,
    state: State,
    /// The failure that is published, and since when.
    failure: Option<(Failure, Instant)>,
    /// How many results in a row have disagreed with the state.
    streak: u32,
    pause: Duration,
}

impl Tracker {
    pub fn new(thresholds: Thresholds) -> Self {
        Self {
            thresholds,
            state: State::Starting,
            failure: None,
            streak: 0,
            pause: FIRST_PAUSE / 2,
        }
    }

    pub fn state(&self) -> State {
        self.state
    }

    pub fn reason(&self) -> String {
        match &self.failure {
            None => String::new(),
            Some((Failure { cause, output }, _)) if output.is_empty() => cause.clone(),
            Some((Failure { cause, output }, _)) => format!("{cause}: {output}"),
        }
    }

    /// Takes in a result, and returns the time from the start of that check to the next.
    pub fn observe(&mut self, result: Result<(), Failure>, now: Instant) -> Duration {
        let Thresholds {
            interval,
            fall,
            rise,
        } = self.thresholds;
        self.pause = interval.min(self.pause * 2);
        match result {
            Ok(()) => {
                self.streak += 1;
                if self.state != State::Failing || self.streak >= rise {
                    (self.state, self.failure, self.streak) = (State::Up, None, 0);
                }
                self.pause = interval;
            }
            Err(failure) => {
                self.streak = if self.state == State::Up {
                    self.streak + 1
                } else {
                    0
                };
                let is_news = self.failure.as_ref().is_none_or(|(published, since)| {
                    published.cause != failure.cause && now - *since >= REASON_REFRESH
                });
                if self.streak >= fall {
                    (self.state, self.failure, self.streak) =
                        (State::Failing, Some((failure, now)), 0);
                } else if self.state != State::Up && is_news {
                    self.failure = Some((failure, now));
                }
            }
        }
        self.pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tracker(interval_ms: u64) -> Tracker {
        Tracker::new(Thresholds {
            interval: Duration::from_millis(interval_ms),
            fall: 3,
            rise: 2,
        })
    }

    /// The initial of the state after each pass (`+`) and failure (`-`).
    fn states(mut tracker: Tracker, results: &str) -> String {
        let step = |result| {
            let result = if result == '+' {
                Ok(())
            } else {
                Err(String::new().into())
            };
            tracker.observe(result, Instant::now());
            &tracker.state().as_str()[..1]
        };
        results.chars().map(step).collect()
    }

    #[test]
    fn only_results_in_a_row_change_the_state() {
        assert_eq!(states(tracker(10), "-+--+---+-++-"), "suuuuuuffffuu");
    }

    #[test]
    fn an_instance_is_starting_and_checked_quickly_until_its_first_pass() {
        assert_eq!(states(tracker(10), "------+"), "ssssssu");
        let mut tracker = tracker(300);
        let pauses = [(); 5].map(|()| tracker.observe(Err(String::new().into()), Instant::now()));
        assert_eq!(
            pauses.map(|pause| pause.as_millis()),
            [50, 100, 200, 300, 300]
        );
    }

    #[test]
    fn a_reason_changes_only_with_its_cause_and_at_most_once_a_minute() {
        let (mut tracker, start) = (tracker(10), Instant::now());
        tracker.observe(Ok(()), start);
        let results = [
            (0, "a"),
            (1, "a"),
            (2, "a"),
            (3, "b"),
            (70, "a"),
            (71, "b"),
            (72, "a"),
        ];
        let reasons = results.map(|(second, cause)| {
            let failure = Failure {
                cause: cause.into(),
                output: format!("{second}"),
            };
            tracker.observe(Err(failure), start + Duration::from_secs(second));
            tracker.reason()
        });
        assert_eq!(reasons, ["", "", "a: 2", "a: 2", "a: 2", "b: 71", "b: 71"]);
    }
}
