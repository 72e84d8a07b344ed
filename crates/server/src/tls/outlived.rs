//! Paces the closing of connections that have outlived their certificates.
//!
//! A client that has a new certificate comes straight back. But a whole fleet's may expire unrenewed,
//! or seem to under a clock that has jumped, and TLS alone would let it run on. So each client that
//! does not come back doubles the wait before the next is sent away. Only after [`GRACE`] are all closed.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

/// After the first client that has not come back.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const AWAITED_FOR: Duration = Duration::from_hours(1);
/// Each return lets one more client be away at a time, up to so many, and for so long.
const MOST_AWAY: usize = 64;
const TRUSTED_FOR: Duration = Duration::from_mins(1);

/// The longest that a connection outlives its certificate: the time to repair a failed renewal.
const GRACE: Duration = Duration::from_hours(24);

/// When a connection's certificate expires, on both clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Expiry {
    date: SystemTime,
    /// Fixed at the handshake, so a later jump of the date does not move it.
    monotonic: Instant,
}

impl Expiry {
    pub fn new(date: SystemTime, today: SystemTime, now: Instant) -> Self {
        let monotonic = now + date.duration_since(today).unwrap_or_default();
        Self { date, monotonic }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Outlived(Mutex<Pace>);

#[derive(Debug, Default)]
struct Pace {
    /// The common names that have been sent away since one last came back, and when.
    awaited: Vec<(Option<String>, Instant)>,
    /// How many have come back in a run, and when the last did.
    returned: Option<(usize, Instant)>,
}

impl Pace {
    fn returns(&self, now: Instant) -> usize {
        let recent = self.returned.filter(|(_, at)| now < *at + TRUSTED_FOR);
        recent.map_or(0, |(count, _)| count)
    }
}

impl Outlived {
    /// Whether to close a connection now because its certificate has expired.
    pub fn must_close(
        &self,
        expiry: Expiry,
        name: impl FnOnce() -> Option<String>,
        today: SystemTime,
        now: Instant,
    ) -> bool {
        let is_past_grace = today >= expiry.date + GRACE && now >= expiry.monotonic + GRACE;
        is_past_grace || today >= expiry.date && self.take_turn(name, now)
    }

    fn take_turn(&self, name: impl FnOnce() -> Option<String>, now: Instant) -> bool {
        let mut pace = self.0.lock();
        pace.awaited.retain(|(_, at)| now < *at + AWAITED_FOR);
        let missed = pace.awaited.len().checked_sub(1 + pace.returns(now));
        let is_due = (missed.zip(pace.awaited.last())).is_none_or(|(missed, (_, last))| {
            now >= *last + FIRST_WAIT * 2_u32.saturating_pow(missed as u32)
        });
        if is_due {
            pace.awaited.push((name(), now));
        }
        is_due
    }

    /// For each handshake that has passed.
    pub fn note_arrival(&self, name: impl FnOnce() -> Option<String>, now: Instant) {
        if self.0.lock().awaited.is_empty() {
            return;
        }
        let (name, mut pace) = (name(), self.0.lock());
        if pace.awaited.iter().any(|(awaited, _)| *awaited == name) {
            pace.returned = Some((MOST_AWAY.min(pace.returns(now) + 1), now));
            pace.awaited.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a fleet's 1,000 connections are closed in `seconds`, if `arriving` dials each second.
    fn closed(seconds: u64, arriving: &str) -> usize {
        let (outlived, start, mut closed) = (Outlived::default(), Instant::now(), 0);
        for now in (0..seconds).map(|second| start + Duration::from_secs(second)) {
            let turns = (closed..1000).filter(|_| outlived.take_turn(|| Some("app".into()), now));
            closed += turns.count();
            outlived.note_arrival(|| Some(arriving.into()), now);
        }
        closed
    }

    #[test]
    fn every_connection_is_closed_once_both_clocks_are_past_the_grace() {
        let (today, now, hours) = (SystemTime::now(), Instant::now(), Duration::from_hours);
        let expiry = Expiry::new(today + hours(2), today, now);
        // Hours since the handshake by the date and by the monotonic clock; how many of 20 close.
        for (by_date, really, expected) in [
            (1, 1, 0),
            (25, 25, 1),
            (26, 26, 20),
            (999, 25, 1),
            (1, 999, 0),
        ] {
            let (outlived, today, now) = (
                Outlived::default(),
                today + hours(by_date),
                now + hours(really),
            );
            let closed = (0..20).filter(|_| outlived.must_close(expiry, || None, today, now));
            assert_eq!(
                closed.count(),
                expected,
                "{by_date} h by the date, {really} h really"
            );
        }
    }

    #[test]
    fn a_fleet_is_sent_away_only_as_fast_as_it_comes_back() {
        assert_eq!(closed(1, "operator"), 1);
        assert_eq!(closed(60, "operator"), 6);
        assert_eq!(closed(3600, "operator"), 12);
        assert_eq!(closed(60, "app"), 1000);
    }
}
