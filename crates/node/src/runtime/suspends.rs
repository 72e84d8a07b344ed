//! Turns a time by the node's clock, which stands still while the machine is suspended, into one by
//! the boot clock, which does not.

use std::{collections::VecDeque, time::Duration};

/// The two clocks are not read at one instant. A smaller change is left to add up.
const READING_ERROR: Duration = Duration::from_millis(1);

/// From each of these times by the node's clock on, the boot clock was at least so far ahead.
#[derive(Default)]
pub struct Suspends(VecDeque<(Duration, Duration)>);

impl Suspends {
    /// `uptime` was read just before `now`.
    pub fn note(&mut self, uptime: Duration, now: Duration) {
        let ahead = uptime.saturating_sub(now);
        if (self.0.back()).is_none_or(|&(_, before)| ahead > before + READING_ERROR) {
            self.0.push_back((now, ahead));
        }
    }

    /// Never later than the truth. No earlier `time` may be asked for afterwards.
    pub fn uptime_at(&mut self, time: Duration) -> Duration {
        while self.0.get(1).is_some_and(|&(from, _)| from < time) {
            self.0.pop_front();
        }
        time + self.0.front().map_or(Duration::ZERO, |&(_, ahead)| ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_before_a_suspend_stays_before_it_however_late_it_is_asked_for() {
        let (mut suspends, seconds) = (Suspends::default(), Duration::from_secs);
        for (uptime, now) in [(100, 0), (105, 5), (166, 6), (168, 8), (999, 9)] {
            suspends.note(seconds(uptime), seconds(now));
        }
        let uptimes = [5, 6, 7, 10].map(|time| suspends.uptime_at(seconds(time)).as_secs());
        assert_eq!(uptimes, [105, 106, 167, 1000]);
    }
}
