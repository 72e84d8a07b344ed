//! Decides when a node counts as frozen.
//!
//! A node is frozen if none of its threads uses any CPU time while the kernel shows its main thread
//! as stopped or blocked. An overloaded or starved node is runnable, so it is never frozen.
//!
//! Time is counted in samples and not read from a clock. A pause of the whole machine stretches one
//! interval, and so does not count against the node.

use std::time::Duration;

pub const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// How long a node may be stopped, by a signal or a debugger, before its connections are reset.
const STOPPED_TIMEOUT: Duration = Duration::from_millis(300);
/// The timeout for a node that is blocked in the kernel, which a slow disk can cause for a moment.
/// It also applies during [`COOLDOWN`].
const LONG_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long after a freeze only [`LONG_TIMEOUT`] applies. A node that stutters still answers
/// renewals, and its clients should not have to reconnect every second.
const COOLDOWN: Duration = Duration::from_secs(30);
/// How long new connections are reset too, so that a client which redials at once moves on to its
/// next endpoint. Later ones wait in the listen queue. This is under gRPC's shortest first backoff
/// of 800 ms, so a client with no other endpoint never backs off further.
const REJECT_FOR: Duration = Duration::from_millis(700);

/// What the node did between two samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sample {
    /// A thread ran, or the main thread is runnable or in an ordinary sleep.
    Alive,
    /// No thread ran, and a signal or a debugger has stopped the process.
    Stopped,
    /// No thread ran, and the main thread is in an uninterruptible sleep.
    Blocked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Reset every client connection. This happens once in each freeze.
    ResetAll,
    /// Reset the connections that wait in the listen queues.
    RejectNew,
}

#[derive(Default)]
pub struct Detector {
    frozen_for: Duration,
    /// The value of `frozen_for` at which this freeze's connections were reset.
    reset_at: Option<Duration>,
    cooldown_left: Duration,
}

impl Detector {
    /// Call this every [`SAMPLE_EVERY`].
    pub fn handle_sample(&mut self, sample: Sample) -> Option<Action> {
        if sample == Sample::Alive {
            self.frozen_for = Duration::ZERO;
            self.reset_at = None;
            self.cooldown_left = self.cooldown_left.saturating_sub(SAMPLE_EVERY);
            return None;
        }
        self.frozen_for += SAMPLE_EVERY;
        if let Some(reset_at) = self.reset_at {
            return (self.frozen_for - reset_at < REJECT_FOR).then_some(Action::RejectNew);
        }
        let timeout = if sample == Sample::Stopped && self.cooldown_left.is_zero() {
            STOPPED_TIMEOUT
        } else {
            LONG_TIMEOUT
        };
        if self.frozen_for < timeout {
            return None;
        }
        self.reset_at = Some(self.frozen_for);
        self.cooldown_left = COOLDOWN;
        Some(Action::ResetAll)
    }
}

#[cfg(test)]
mod tests {
    use super::{Sample::*, *};

    /// Plays phases of so many milliseconds, and returns the times at which `action` was due.
    fn times_of(action: Action, phases: &[(Sample, usize)]) -> Vec<usize> {
        let (mut detector, step) = (Detector::default(), SAMPLE_EVERY.as_millis() as usize);
        let samples = phases.iter().flat_map(|&(it, ms)| vec![it; ms / step]);
        samples
            .zip((step..).step_by(step))
            .filter_map(|(it, at)| (detector.handle_sample(it) == Some(action)).then_some(at))
            .collect()
    }

    #[test]
    fn a_long_freeze_resets_once_and_rejects_only_briefly() {
        let freeze = [(Stopped, 60_000)];
        assert_eq!(times_of(Action::ResetAll, &freeze), [300]);
        assert_eq!(times_of(Action::RejectNew, &freeze).last(), Some(&950));
    }

    #[test]
    fn a_thaw_ends_the_rejections() {
        let phases = [(Stopped, 400), (Alive, 1000)];
        assert_eq!(times_of(Action::RejectNew, &phases), [350, 400]);
    }

    #[test]
    fn short_pauses_do_not_add_up() {
        let phases = [(Stopped, 250), (Alive, 50), (Blocked, 1450), (Alive, 50)].repeat(100);
        assert!(times_of(Action::ResetAll, &phases).is_empty());
    }

    #[test]
    fn a_blocked_node_gets_longer() {
        assert_eq!(times_of(Action::ResetAll, &[(Blocked, 5000)]), [1500]);
    }

    #[test]
    fn a_stutter_resets_once_but_a_freeze_after_it_still_counts() {
        let mut phases = [(Stopped, 900), (Alive, 100)].repeat(20);
        phases.extend([(Stopped, 2000), (Alive, 30_000), (Stopped, 300)]);
        assert_eq!(times_of(Action::ResetAll, &phases), [300, 21_500, 52_300]);
    }
}
