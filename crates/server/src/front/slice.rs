//! How many connections are sent events between two passes over a shard's requests.
//!
//! A starting instance makes 27 round trips and each waits for one slice, so slices are short. When
//! requests take long, events get a share of that time, so that they cannot starve. Their own time
//! earns them nothing. If it did, heavy deliveries would lengthen the pass, and so the next slice,
//! until a request waited for every connection on the shard.

use std::time::Duration;

const USUAL_LEN: usize = 3;
const SHARE: f64 = 0.5;
/// While new clients wait to start, since they need the store more than a late event does.
const SHARE_IN_A_RUSH: f64 = 0.05;
/// About what a delivery takes. Its parts run in several tasks, so it cannot be timed.
const WRITE_TIME: Duration = Duration::from_micros(25);
const BYTE_TIME: Duration = Duration::from_nanos(4);
/// One vast delivery stops the others for no longer than it takes to earn this.
const MAX_DEBT: Duration = Duration::from_millis(2);

pub(super) struct Slice {
    len: usize,
    /// What each of the last deliveries took.
    each: Duration,
    /// How far deliveries are ahead of their share.
    debt: Duration,
}

impl Default for Slice {
    fn default() -> Self {
        Self {
            len: USUAL_LEN,
            each: WRITE_TIME,
            debt: Duration::ZERO,
        }
    }
}

impl Slice {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Follows a `pass` in which `served` connections were written `bytes`.
    pub fn resize(&mut self, pass: Duration, served: usize, bytes: usize, rush: bool) {
        let took = WRITE_TIME.mul_f64(served as f64) + BYTE_TIME.mul_f64(bytes as f64);
        if served > 0 {
            self.each = took / served as u32;
        }
        let share = if rush { SHARE_IN_A_RUSH } else { SHARE };
        let earned = pass.saturating_sub(took).mul_f64(share);
        let affordable = earned.div_duration_f64(self.each) as usize;
        let cost = self.each * served as u32;
        self.debt = (self.debt + cost).saturating_sub(earned).min(MAX_DEBT);
        self.len = match rush {
            true if !self.debt.is_zero() => 0,
            true => affordable.max(1),
            false => affordable.max(USUAL_LEN),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Deliveries of `bytes` each, beside 100 passes of 2 ms of requests.
    fn deliveries(bytes: usize, rush: bool) -> usize {
        let (mut slice, mut total) = (Slice::default(), 0);
        for _ in 0..100 {
            let served = slice.len();
            let took = (WRITE_TIME + BYTE_TIME * bytes as u32) * served as u32;
            slice.resize(
                Duration::from_millis(2) + took,
                served,
                served * bytes,
                rush,
            );
            total += served;
        }
        total
    }

    #[test]
    fn a_slice_grows_with_the_time_of_requests_and_not_with_its_own() {
        assert!((3_000..4_000).contains(&deliveries(1_000, false)));
        assert_eq!(deliveries(256 << 10, false), 100 * USUAL_LEN);
    }

    #[test]
    fn in_a_rush_heavy_deliveries_skip_passes_but_never_stop() {
        assert!((20..50).contains(&deliveries(64 << 10, true)));
        assert!(deliveries(64 << 20, true) >= 5);
    }
}
