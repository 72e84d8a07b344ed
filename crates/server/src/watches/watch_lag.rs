//! How far behind a shard's slowest watch is, whatever holds it up.
//!
//! The line for deliveries knows only the streams that wait for the shard. One that waits for its
//! client, or for the disk, is in no line. So the shard notes its head each second, and a watch is
//! as far behind as the oldest note that it has not reached.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tidewater_wire::Revision;

/// With more notes than this the middle ones go, and a lag may read too long.
const MAX_NOTES: usize = 3600;

#[derive(Default)]
pub(crate) struct Stragglers {
    notes: VecDeque<(Instant, Revision)>,
}

impl Stragglers {
    pub fn note(&mut self, now: Instant, head: Revision) {
        if self.notes.back().is_some_and(|&(_, last)| last == head) {
            return;
        }
        if self.notes.len() == MAX_NOTES {
            self.notes.remove(MAX_NOTES / 2);
        }
        self.notes.push_back((now, head));
    }

    /// `is_owed` says whether some watch has yet to reach a revision.
    pub fn lag(&mut self, now: Instant, is_owed: impl Fn(Revision) -> bool) -> Duration {
        let reached = self.notes.partition_point(|&(_, head)| !is_owed(head));
        self.notes.drain(..reached);
        (self.notes.front()).map_or(Duration::ZERO, |&(then, _)| now - then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_the_age_of_the_oldest_head_not_reached() {
        let (mut stragglers, start) = (Stragglers::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (second, head) in [(0, 10), (1, 20), (2, 20), (3, 30)] {
            stragglers.note(at(second), Revision(head));
        }
        let lags = [5, 10, 25, 30].map(|sent| stragglers.lag(at(4), |head| sent < head.0));
        assert_eq!(lags, [4, 3, 1, 0].map(Duration::from_secs));
    }
}
