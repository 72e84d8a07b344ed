//! Which leases get the time that holders need to leave a failed node.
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

use std::num::NonZeroU64;

use tidewater_wire::planted::Bug;

/// Covers a repeated renewal, and the time that the leader takes to notice a fault.
const MARGIN_MS: u64 = 1000;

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
}

/// What the log has shown of a lease's holder. It stays at its default below format 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Habit {
    /// The last grant or renewal.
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
        let silent_ms = |heard: NonZeroU64| self.spell_began_ms.saturating_sub(heard.get());
        let had_lapsed = habit.is_punctual
            && (habit.heard_ms.map_or(0, silent_ms) > ttl_ms / 2 + MARGIN_MS
                || Bug::WithheldGrace.is_planted());
        let earned_ms = match had_lapsed {
            true => self.before_spell_ms,
            false => self.total_ms,
        };
        earned_ms.saturating_sub(habit.settled_ms)
    }
}

impl Habit {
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
