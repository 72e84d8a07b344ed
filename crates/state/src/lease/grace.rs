//! Which leases get more time, because their holders may be alive and unable to renew.
//!
//! After a fault the leader logs some time as *grace*. A lease that comes due is put off by all the
//! grace since its last renewal, unless its holder had *lapsed* before the fault: it used to renew
//! within half of the TTL, and had then been silent for a second longer than that.
//!
//! ```text
//!             renewed   renewed                lapsed    fault             ends
//! dead           |---------|----------------------|--------|=====|
//! alive                               |---------|----------|=== grace ===|-----------|
//! late renewer   |-----------------------------------------|=== grace ===|--|
//! ```
//!
//! So no holder that keeps to its own habit, whatever that is, loses any grace.
//!
//! Under strain a holder is safe once one renewal has got through, since that is for longer. One that
//! had lapsed and gets through shows that others may still be trying. That brings a *reprieve*: no
//! lease ends, unless it has had all the time that such a renewal would have given it. Silence may be
//! a jam, so it takes a timely renewal on a calm node to end that. A fleet that has died brings no
//! reprieve, however its successor strains the nodes.

use std::{num::NonZeroU64, time::Duration};

use tidewater_wire::{
    lengthening::{LONGEST_LENGTHENED, lengthened},
    planted::Bug,
};

use super::millis_up;

/// Covers a repeated renewal, and the time that the leader takes to notice a fault.
const MARGIN_MS: u64 = 1000;
/// A reprieve outlasts the first sign of calm by this long, and puts leases off by half as much at a
/// time. Put off to its end, they would all end in one entry.
const REPRIEVE_MS: u64 = 4000;

/// All the grace so far. Times are by the lease clock, which leaves grace out.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub(crate) struct Grace {
    #[prost(uint64, tag = "1")]
    pub total_ms: u64,
    /// When the latest spell began, and the total before it. Grace that soon follows belongs to it.
    #[prost(uint64, tag = "2")]
    pub spell_began_ms: u64,
    #[prost(uint64, tag = "3")]
    pub before_spell_ms: u64,
    #[prost(uint64, tag = "4")]
    pub reprieve_ends_ms: u64,
}

/// What the log has shown of a lease's holder. It stays at its default below format 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Habit {
    /// A millisecond after the last grant or renewal.
    pub heard_ms: Option<NonZeroU64>,
    pub is_punctual: bool,
    /// How much of all grace the lease's deadline has dealt with.
    pub settled_ms: u64,
}

impl Grace {
    pub fn give(&mut self, grace_ms: u64, now_ms: u64) {
        if grace_ms > 0 && now_ms > self.spell_began_ms.saturating_add(MARGIN_MS) {
            (self.spell_began_ms, self.before_spell_ms) = (now_ms, self.total_ms);
        }
        self.total_ms = self.total_ms.saturating_add(grace_ms);
    }

    /// How far a lease of `ttl_ms` is to be put off. Only the latest spell can be withheld.
    pub fn owed_ms(&self, habit: Habit, ttl_ms: u64) -> u64 {
        let had_lapsed = habit.has_lapsed(self.spell_began_ms, ttl_ms)
            || (habit.is_punctual && Bug::WithheldGrace.is_planted());
        let earned_ms = match had_lapsed {
            true => self.before_spell_ms,
            false => self.total_ms,
        };
        earned_ms.saturating_sub(habit.settled_ms)
    }

    pub fn note_renewal(&mut self, now_ms: u64, had_lapsed: bool, is_strained: bool) {
        let after = |millis| now_ms.saturating_add(millis);
        self.reprieve_ends_ms = match (had_lapsed, is_strained) {
            (true, true) => after(millis_up(LONGEST_LENGTHENED)),
            (false, false) => self.reprieve_ends_ms.min(after(REPRIEVE_MS)),
            _ => self.reprieve_ends_ms,
        };
    }

    /// How far a reprieve puts off a lease that would end at `end_ms`.
    pub fn reprieve_ms(&self, habit: Habit, ttl_ms: u64, end_ms: u64) -> u64 {
        let Some(heard_ms) = habit.heard_ms.filter(|_| end_ms < self.reprieve_ends_ms) else {
            return 0;
        };
        let longest_ms = millis_up(lengthened(Duration::from_millis(ttl_ms)));
        let latest_ms = (heard_ms.get() - 1).saturating_add(longest_ms);
        latest_ms.saturating_sub(end_ms).min(REPRIEVE_MS / 2)
    }
}

impl Habit {
    pub fn has_lapsed(self, now_ms: u64, ttl_ms: u64) -> bool {
        let silent_ms = (self.heard_ms).map_or(0, |heard| now_ms.saturating_sub(heard.get()));
        self.is_punctual && silent_ms > ttl_ms / 2 + MARGIN_MS
    }

    /// Notes a grant or a renewal. The holder of a lengthened lease may take its time.
    pub fn hear(&mut self, now_ms: u64, ttl_ms: u64, is_lengthened: bool) {
        let last = self
            .heard_ms
            .replace(NonZeroU64::MIN.saturating_add(now_ms));
        let gap_ms = last.map(|last| now_ms.saturating_sub(last.get()));
        self.is_punctual = !is_lengthened
            && match gap_ms {
                // A repeat says nothing, nor does the renewal that follows a grant at once.
                Some(gap_ms) if gap_ms >= ttl_ms / 8 => gap_ms <= ttl_ms / 2,
                _ => self.is_punctual,
            };
    }
}
