//! The order in which watches get a [`Claim`] for a revision, when there is not room for all.
//!
//! A reader holds its claim for as long as it takes to read, so slow ones would come to hold all the
//! room. They must leave some to newcomers, and both must leave some to those who have lately given
//! theirs back promptly. Among equals the first to come is the first served.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use super::{Budget, Claim, Seat, Use};
use crate::long_work::is_quick;

/// How long one waits while none who came before it is served. Readers that have stopped are cut
/// off well within it.
const PATIENCE: Duration = Duration::from_secs(15);
/// A reader that is not prompt needs a longer claim than this for any but the small seat.
const VAST_BYTES: usize = 4 << 20;

/// How a reader did with its last claims. The better comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Pace {
    Prompt,
    Unknown,
    Slow,
}

/// What a reader's last few claims add up to. One pause does not make a fast reader slow, nor does
/// one revision that fits in its buffers make a slow one prompt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing(i8);

impl Standing {
    /// A prompt reader is as quick as a reply should be, but for a microsecond for each byte.
    pub fn note_claim(&mut self, bytes: usize, held: Duration) {
        self.0 = match is_quick(held.saturating_sub(Duration::from_micros(bytes as u64))) {
            true => (self.0 + 1).min(4),
            false => (self.0 - 3).max(-2),
        };
    }

    pub fn pace(self) -> Pace {
        match self.0 {
            1.. => Pace::Prompt,
            0 => Pace::Unknown,
            ..0 => Pace::Slow,
        }
    }
}

impl Pace {
    /// Of all the room that events could have.
    fn eighths_left_to_others(self) -> usize {
        match self {
            Self::Prompt => 0,
            Self::Unknown => 1,
            Self::Slow => 2,
        }
    }
}

pub trait Claimant {
    /// `None` if it no longer wants room.
    fn pace(&self) -> Option<Pace>;
    /// `None` if it has waited too long.
    fn answer(self, claim: Option<Claim>);
}

pub struct Line<T> {
    budget: Arc<Budget>,
    places: Vec<Place<T>>,
    arrivals: u64,
}

struct Place<T> {
    claimant: T,
    bytes: usize,
    pace: Pace,
    arrival: u64,
    moved_at: Instant,
}

impl<T: Claimant> Line<T> {
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self {
            budget: Arc::clone(budget),
            places: Vec::new(),
            arrivals: 0,
        }
    }

    /// Call [`Line::serve`] often until it is.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn join(&mut self, claimant: T, bytes: usize, now: Instant) {
        let Some(pace) = claimant.pace() else {
            return;
        };
        if (pace == Pace::Prompt || self.is_empty())
            && let Some(claim) = self.try_claim(bytes, pace)
        {
            return claimant.answer(Some(claim));
        }
        self.note_waiting(1);
        self.arrivals += 1;
        self.places.push(Place {
            claimant,
            bytes,
            pace,
            arrival: self.arrivals,
            moved_at: now,
        });
    }

    /// One that does not fit holds up none behind it.
    pub fn serve(&mut self, now: Instant) {
        let mut places = std::mem::take(&mut self.places);
        let before = places.len();
        places.retain_mut(|it| it.claimant.pace().map(|pace| it.pace = pace).is_some());
        places.sort_by_key(|it| (it.pace, it.arrival));
        let (mut first_served, mut least_refused) = (u64::MAX, usize::MAX);
        let mut left = Vec::with_capacity(places.len());
        for place in places {
            let may_fit = place.bytes < least_refused || place.bytes > VAST_BYTES;
            match may_fit.then(|| self.try_claim(place.bytes, place.pace)) {
                Some(Some(claim)) => {
                    first_served = first_served.min(place.arrival);
                    place.claimant.answer(Some(claim));
                }
                _ => {
                    least_refused = least_refused.min(place.bytes);
                    left.push(place);
                }
            }
        }
        for mut place in left {
            if first_served < place.arrival {
                place.moved_at = now;
            }
            match now.saturating_duration_since(place.moved_at) < PATIENCE {
                true => self.places.push(place),
                false => place.claimant.answer(None),
            }
        }
        self.note_waiting(self.places.len().cast_signed() - before.cast_signed());
    }

    fn try_claim(&self, bytes: usize, pace: Pace) -> Option<Claim> {
        let room = self.budget.free(Use::Events) + self.budget.used(Use::Events);
        let left_to_others = room / 8 * pace.eighths_left_to_others();
        let seat = || match pace == Pace::Prompt || bytes > VAST_BYTES {
            true => Seat::take(&self.budget, Use::Events),
            false => Seat::take_small(&self.budget),
        };
        let mut claim = Claim::new(&self.budget, Use::Events);
        (claim.try_resize_sparing(bytes, left_to_others / 2, seat)).then_some(claim)
    }

    fn note_waiting(&self, more: isize) {
        self.budget.waiting[Use::Events as usize].fetch_add(more, Relaxed);
    }
}
