//! Whether an upload that holds a grant is still arriving.

use std::{sync::Arc, time::Instant};

use super::{Budget, PROGRESS_PARTS, Seat, Use};

/// One that brings less than this in that time has stopped.
const LEAST_BYTES: usize = 1 << 10;

/// Uploads that share a narrow link are all slow, and to refuse them all would let none finish. So
/// a few may be as slow as they like, and the rest of the room is left to those that are not.
#[derive(Debug)]
pub struct Arrival {
    len: usize,
    /// When it last got on, and what had come by then.
    mark: (Instant, usize),
    seat: Option<Seat>,
}

impl Arrival {
    pub fn new(len: usize, now: Instant) -> Self {
        let (mark, seat) = ((now, 0), None);
        Self { len, mark, seat }
    }

    /// Whether it must be refused. Ask every second or so.
    pub fn has_overstayed(&mut self, budget: &Arc<Budget>, received: usize, now: Instant) -> bool {
        let (since, gained) = (self.mark.0, received - self.mark.1);
        if gained < self.len / PROGRESS_PARTS {
            if now - since < budget.patience(Use::Uploads) {
                return false;
            }
            self.seat = (self.seat.take()).or_else(|| Seat::take(budget, Use::Uploads));
            if gained < LEAST_BYTES || self.seat.is_none() {
                self.seat = None;
                return true;
            }
        }
        self.mark = (now, received);
        false
    }
}
