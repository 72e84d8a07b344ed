//! When a client's connection is closed, so that it does not outlive its certificate.
//!
//! A fleet's certificates may all end together, so each connection leaves at a random moment of its
//! certificate's last [`SPREAD`]. A client that has a new one comes straight back with it. One that comes
//! back with the old one stays to its end.

use std::{
    cell::Cell,
    time::{Duration, Instant, SystemTime},
};

/// 40,000 clients then reconnect at 67 a second.
const SPREAD: Duration = Duration::from_mins(10);
/// The time to repair a clock that has jumped past the certificates of all clients.
const JUMP_GRACE: Duration = Duration::from_hours(24);

/// When a connection must leave. Both clocks must say so.
#[derive(Debug)]
pub(crate) struct Expiry {
    date: SystemTime,
    monotonic: Cell<Instant>,
}

impl Expiry {
    /// For a certificate that `ends` then. `draw` is a random number from 0 to 1.
    pub fn new(ends: SystemTime, draw: f64, today: SystemTime, now: Instant) -> Self {
        let date = match today + SPREAD < ends {
            true => ends - SPREAD.mul_f64(draw),
            false => ends,
        };
        let monotonic = Cell::new(now + date.duration_since(today).unwrap_or_default());
        Self { date, monotonic }
    }

    /// Call it regularly, so that it notices when the date is set forward.
    pub fn is_due(&self, today: SystemTime, now: Instant) -> bool {
        let latest = now + self.date.duration_since(today).unwrap_or_default() + JUMP_GRACE;
        self.monotonic.update(|deadline| deadline.min(latest));
        today >= self.date && now >= self.monotonic.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minute in which a connection leaves, if its certificate has `life` minutes left, and `date`
    /// gives the minutes that the wall clock has gained at each real one.
    fn leaves(life: u64, draw: f64, date: impl Fn(u64) -> u64) -> Option<u64> {
        let (today, now, minutes) = (SystemTime::now(), Instant::now(), Duration::from_mins);
        let expiry = Expiry::new(today + minutes(life), draw, today, now);
        (0..10_000).find(|&at| expiry.is_due(today + minutes(date(at)), now + minutes(at)))
    }

    #[test]
    fn a_fleet_leaves_evenly_before_the_end_and_those_that_return_stay_until_it() {
        let draws = (0..10).map(|tenth| (f64::from(tenth) + 0.5) / 10.0);
        let minutes = |life| Vec::from_iter(draws.clone().flat_map(|it| leaves(life, it, |at| at)));
        assert_eq!(minutes(60), Vec::from_iter((51..=60).rev()));
        assert_eq!(minutes(9), [9; 10]);
    }

    #[test]
    fn a_date_that_jumps_past_the_end_closes_nothing_for_a_day() {
        assert_eq!(leaves(5000, 0.0, |at| at + 9000), Some(24 * 60));
        assert_eq!(leaves(60, 0.0, |at| at + 9000), Some(60));
        let repaired = |at| if at < 100 { at + 9000 } else { at };
        assert_eq!(leaves(5000, 0.0, repaired), Some(5000));
    }
}
