//! Spreads a crowd over time, with no queue to keep.

use std::time::{Duration, Instant};

/// Hands out waits that end a spacing apart.
#[derive(Debug)]
pub struct Timetable {
    pub(crate) spacing: Duration,
    longest: Duration,
    next: Option<Instant>,
    overflow: u32,
}

impl Timetable {
    pub fn new(spacing: Duration, longest: Duration) -> Self {
        Self {
            spacing,
            longest,
            next: None,
            overflow: 0,
        }
    }

    /// No wait is over the longest. Those who do not fit share the times of its second half.
    pub fn book(&mut self, now: Instant) -> Duration {
        let wait = self.next.map_or(Duration::ZERO, |next| next - now);
        if wait <= self.longest {
            self.next = Some(now + wait + self.spacing);
            return wait;
        }
        self.overflow += 1;
        if self.spacing * self.overflow > self.longest / 2 {
            self.overflow = 0;
        }
        self.longest - self.spacing * self.overflow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_spaced_out_up_to_a_limit_and_lapse() {
        let (ms, now) = (Duration::from_millis(1), Instant::now());
        let mut timetable = Timetable::new(10 * ms, 40 * ms);
        let waits = [(); 9].map(|()| timetable.book(now).as_millis());
        assert_eq!(waits, [0, 10, 20, 30, 40, 30, 20, 40, 30]);
        assert_eq!(timetable.book(now + 50 * ms), Duration::ZERO);
    }
}
