//! Memory for a reply or a revision that must be whole before any of it is sent.
//!
//! It is claimed before it is built, from any thread. A claim may take half of what is free, and so
//! always leaves room for a smaller one. Beyond that it needs one of a few *seats*, and then lies
//! outside the budget. So however long one reply is, and however slow its reader, it costs others
//! no room.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::{Budget, USES, Use};

/// With one, a single slow reader would keep every other such reply waiting.
const SEATS: usize = 2;
/// For uploads that are slow, and keep their grants all the same. The longest usual ones then
/// take half of the room.
const UPLOAD_SEATS: usize = 16;

/// One of the few exceptions to a use's rules, until it is dropped.
#[derive(Debug)]
#[must_use]
pub(super) struct Seat {
    budget: Arc<Budget>,
    /// Each use has a row, and the last is the small seat's.
    row: usize,
}

impl Seat {
    pub fn take(budget: &Arc<Budget>, purpose: Use) -> Option<Self> {
        let most = match purpose {
            Use::Uploads => UPLOAD_SEATS,
            _ => SEATS,
        };
        Self::take_in(budget, purpose as usize, most)
    }

    /// The one for a revision of ordinary size whose reader may be slow. With it such readers get on
    /// however full the node is, and keep no other seat taken.
    pub fn take_small(budget: &Arc<Budget>) -> Option<Self> {
        Self::take_in(budget, USES, 1)
    }

    fn take_in(budget: &Arc<Budget>, row: usize, most: usize) -> Option<Self> {
        let one_more = |taken| (taken < most).then_some(taken + 1);
        budget.seats[row]
            .fetch_update(Relaxed, Relaxed, one_more)
            .ok()?;
        let budget = Arc::clone(budget);
        Some(Self { budget, row })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.budget.seats[self.row].fetch_sub(1, Relaxed);
    }
}

/// Bytes on the node's books, until it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Claim {
    budget: Arc<Budget>,
    purpose: Use,
    bytes: usize,
    seat: Option<Seat>,
}

impl Claim {
    pub fn new(budget: &Arc<Budget>, purpose: Use) -> Self {
        Self {
            budget: Arc::clone(budget),
            purpose,
            bytes: 0,
            seat: None,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// False, with nothing changed, if there is no room. Its client has claimed `beside` more.
    pub fn try_resize(&mut self, bytes: usize, beside: usize) -> bool {
        // One client does not get every seat.
        let (budget, purpose) = (Arc::clone(&self.budget), self.purpose);
        let may_sit = beside <= budget.tuning.own_bytes();
        self.try_resize_sparing(bytes, beside, || {
            may_sit.then(|| Seat::take(&budget, purpose))?
        })
    }

    /// The same, if it leaves `spare` bytes of its share, or else gets a `seat`.
    pub(super) fn try_resize_sparing(
        &mut self,
        bytes: usize,
        spare: usize,
        seat: impl FnOnce() -> Option<Seat>,
    ) -> bool {
        let budget = Arc::clone(&self.budget);
        let _one_at_a_time = budget.claiming.lock().expect("nothing panics under it");
        let counted = if self.seat.is_some() { 0 } else { self.bytes };
        let share = (budget.free(self.purpose) + counted) / 2;
        if bytes < budget.tuning.least_bytes || bytes + spare <= share {
            self.resize(0);
            self.seat = None;
        } else if bytes > self.bytes && self.seat.is_none() {
            let Some(seat) = seat() else {
                return false;
            };
            self.resize(0);
            self.seat = Some(seat);
        }
        self.resize(bytes);
        true
    }

    /// Counts `bytes`, whether or not there is room.
    pub fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let change = bytes.cast_signed() - before.cast_signed();
        match self.seat {
            None => self.budget.add(self.purpose, change),
            Some(_) => _ = self.budget.seated_bytes.fetch_add(change, Relaxed),
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
    }
}

pub(super) type Seats = [AtomicUsize; USES + 1];
