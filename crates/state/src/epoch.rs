//! The jumps in the revision that an import or a restore makes.
//!
//! The cluster that a file came from may have gone on after the file was made, and other clusters
//! may have begun from the same file. None of their revisions may be used again. So the revision
//! jumps to the *epoch*, a number that follows the wall clock, when the folder is made. It jumps
//! again at the cluster's first entry, in case the operator gave the same epoch twice.
//!
//! ```text
//! imported history | skipped | leased keys, created again | skipped | new changes
//!                            ^ epoch
//! ```

use std::{ops::Range, time::Duration};

use tidewater_wire::Revision;

use crate::State;

/// A revision from here on counts microseconds since 1970. As a time, it is in 2001.
const LEAST_IN_MICROSECONDS: i64 = 1_000_000_000_000_000;
/// When [`RevisionClock::Short`] was at zero, since 1970: the start of 2024.
const SHORT_CLOCK_ORIGIN: Duration = Duration::from_secs(1_704_067_200);
/// The first entry's jump stays below this time's worth of revisions. The epoch was checked against a
/// clock, so a leader's clock that is much further on is hardly believed.
pub const LONGEST_WAIT: Duration = Duration::from_hours(12);
const LONGEST_WAIT_MICROS: i64 = LONGEST_WAIT.as_micros() as i64;

/// Turns a time into a revision that no cluster has reached by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevisionClock {
    /// Counts 100,000 revisions a second. Until 2055 that takes at most 14 digits, which is all
    /// that Lua's JSON encoder keeps.
    Short,
    /// Counts microseconds since 1970, for a history whose revisions have 16 digits already.
    Microseconds,
}

impl RevisionClock {
    /// The clock by which a history that has reached `revision` goes on.
    pub fn after(revision: Revision) -> Self {
        match revision.0 {
            LEAST_IN_MICROSECONDS.. => Self::Microseconds,
            _ => Self::Short,
        }
    }

    /// The revision for `time`, which counts from 1970.
    pub fn revision_at(self, time: Duration) -> Revision {
        let counted = match self {
            Self::Short => time.saturating_sub(SHORT_CLOCK_ORIGIN),
            Self::Microseconds => time,
        };
        let micros = i64::try_from(counted.as_micros()).unwrap_or(i64::MAX);
        Revision(micros / self.micros_per_revision())
    }

    /// `floor`, plus the count from the start of 2024 to `time`. The floor alone would stand still, and
    /// two clusters that were given the same one would begin at the same revision.
    pub(crate) fn counted_from(floor: Revision, time: Duration) -> Revision {
        let above = |clock: Self| {
            let count = clock.revision_at(time).0 - clock.revision_at(SHORT_CLOCK_ORIGIN).0;
            Revision(floor.0.saturating_add(count.max(0))).max(clock.revision_at(time))
        };
        above(Self::after(above(Self::Short)))
    }

    fn micros_per_revision(self) -> i64 {
        match self {
            Self::Short => 10,
            Self::Microseconds => 1,
        }
    }
}

impl State {
    /// Dates the start of a restored state's history, so that earlier times are known to lie before
    /// it. Call it for a lineage's first entry, ahead of [`State::skip_towards`].
    pub fn date_restore(&mut self, time: Duration) {
        if self.compacted == self.revision && self.has_jumped_to_an_epoch() {
            self.chronicle
                .note_time(self.revision.previous(), Some(time));
        }
    }

    /// Moves an imported or restored state on by half of the time from its epoch to `time`, and
    /// says whether it did. Call it for a lineage's first entry, with the time that this carries.
    ///
    /// One file and the same flags make the same state twice, and the later cluster must start
    /// beyond all that the earlier one reached. Going only halfway keeps it below the next
    /// restore's epoch, though this clock be fast. See `journal/import-and-restore.md`.
    pub fn skip_towards(&mut self, time: Duration) -> bool {
        // A state from before format 4 has no `epoch_micros`, and its revision is that time.
        let (epoch_micros, clock) = match self.epoch_micros {
            0 => (self.revision.0, RevisionClock::Microseconds),
            micros => (micros, RevisionClock::after(self.revision)),
        };
        let lag = i64::try_from(time.as_micros()).map_or(0, |time| time - epoch_micros);
        let is_new = self.revision == Revision(1);
        let is_late = self.has_jumped_to_an_epoch() && lag > LONGEST_WAIT_MICROS;
        let step_micros = match is_late {
            // A later start still goes further, but never as far as the limit.
            true => {
                let short_by = i128::from(LONGEST_WAIT_MICROS).pow(2) / 2 / i128::from(lag);
                LONGEST_WAIT_MICROS - short_by as i64
            }
            false => lag / 2,
        };
        let step = step_micros / clock.micros_per_revision();
        // A cluster that follows an etcd has that one's revisions, and no other cluster goes on from them.
        if is_new || self.is_moving() || step < 2 || (is_late && self.epoch.0 == 0) {
            return false;
        }
        if self.epoch_micros != 0 && self.skipped.end != self.revision {
            self.skipped_earlier = std::mem::take(&mut self.skipped);
        }
        if self.skipped.is_empty() {
            self.skipped.start = self.revision.next();
        }
        self.revision.0 += step;
        self.skipped.end = self.revision;
        true
    }

    /// How many revisions this state's epoch was ahead of the clock. Zero if the epoch has no date.
    pub(crate) fn lead_over_the_clock(&self) -> i64 {
        self.epoch_time().map_or(0, |time| {
            (self.epoch.0 - RevisionClock::after(self.revision).revision_at(time).0).max(0)
        })
    }

    /// When the import, restore or takeover that made this state began, since 1970.
    pub fn epoch_time(&self) -> Option<Duration> {
        (self.epoch_micros > 0).then(|| Duration::from_micros(self.epoch_micros.unsigned_abs()))
    }

    /// The spans of revisions `(after, through]` that an import or a restore passed over, newest
    /// first. None of those revisions has a change.
    pub fn skipped(&self) -> Vec<(Revision, Revision)> {
        let span = |range: &Range<Revision>| (range.start.previous(), range.end);
        self.skipped_ranges().map(span).collect()
    }

    /// The revision `count` changes ago, not counting those that were passed over.
    pub fn revision_before(&self, count: u64) -> Revision {
        let mut revision = self.revision.0.saturating_sub_unsigned(count);
        for (after, through) in self.skipped() {
            if revision < through.0 {
                revision = revision.saturating_sub(through.0 - after.0);
            }
        }
        Revision(revision)
    }

    /// The run of skipped revisions that `revision` lies in. Its end can be read again.
    pub(crate) fn skipped_around(&self, revision: Revision) -> Option<&Range<Revision>> {
        (self.skipped_ranges()).find(|range| range.contains(&revision))
    }

    fn skipped_ranges(&self) -> impl Iterator<Item = &Range<Revision>> {
        [&self.skipped, &self.skipped_earlier]
            .into_iter()
            .filter(|range| !range.is_empty())
    }

    fn has_jumped_to_an_epoch(&self) -> bool {
        self.epoch_micros != 0 || self.revision.0 >= LEAST_IN_MICROSECONDS
    }
}
