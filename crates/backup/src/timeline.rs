//! Which second each entry belongs to, and which seconds are in doubt. It does no I/O.
//!
//! Segments give the order. Their times bound the dates that leaders gave to the entries. The
//! uploader and a restore both judge by this, so the one reports only what the other accepts.

use std::ops::RangeInclusive;

use prost::Message;

use crate::Segment;

/// How far the times of two sound clocks may differ.
const SKEW_SECONDS: u64 = 2;
/// How long after its date an entry may have committed.
const COMMIT_SECONDS: u64 = 10;

/// What the segments so far say of the time. All times are since 1970.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Timeline {
    /// The last second that has all of its writes, and is not in doubt.
    #[prost(uint64, tag = "1")]
    pub reached_seconds: u64,
    /// The first second after the last doubt. While that lasts, it is the greatest number.
    #[prost(uint64, tag = "2")]
    pub sound_from_seconds: u64,
    /// The second of the last entry that is not in doubt.
    #[prost(uint64, tag = "3")]
    pub newest_seconds: u64,
    /// The latest date that a leader has given since the last doubt.
    #[prost(uint64, tag = "4")]
    dated_seconds: u64,
    /// No entry to come had been acknowledged before this second.
    #[prost(uint64, tag = "5")]
    open_seconds: u64,
    #[prost(message, required, tag = "6")]
    sole_clock: SoleClock,
}

/// A sole voter's clock, which only an uploader's reading can contradict.
#[derive(Clone, Copy, PartialEq, Message)]
struct SoleClock {
    /// When its machine booted by it. That changes with a reboot, or a step while the node is down.
    #[prost(sint64, tag = "1")]
    boot_seconds: i64,
    /// Whether that has changed since the last reading.
    #[prost(bool, tag = "2")]
    is_unread: bool,
    /// Whether it has dated an entry since that change.
    #[prost(bool, tag = "3")]
    has_dated: bool,
}

impl SoleClock {
    /// Moves on by `segment`. Returns whether a clock came and went between two readings, and dated entries.
    fn note(&mut self, segment: &Segment) -> bool {
        let mut went_unread = false;
        for entry in &segment.log.entries {
            let is_new = |boot: &i64| boot.abs_diff(self.boot_seconds) > SKEW_SECONDS;
            if let Some(boot_seconds) = entry.sole_clock.filter(is_new) {
                went_unread |= self.is_unread && self.has_dated;
                *self = Self {
                    boot_seconds,
                    is_unread: true,
                    has_dated: false,
                };
            }
            self.has_dated |= entry.date_seconds.is_some();
        }
        if segment.log.state_hash.is_some() {
            self.is_unread = false;
            // The entry that named it may be from before the archive.
            self.boot_seconds = segment.log.sole_clock.unwrap_or(self.boot_seconds);
        }
        went_unread
    }
}

/// Whether a time that should be no earlier than `former` is.
pub(crate) fn runs_backwards(former: u64, seconds: u64) -> bool {
    seconds < former.saturating_sub(SKEW_SECONDS)
}

/// Whether a leader's clock was disputed, and the other voters did not come to confirm it.
fn has_open_dispute(segment: &Segment) -> bool {
    let mut terms = segment.log.entries.chunk_by(|a, b| a.term == b.term);
    terms.any(|term| term.iter().rev().find_map(|it| it.date_is_disputed) == Some(true))
}

impl Timeline {
    pub fn is_in_doubt(&self) -> bool {
        self.reached_seconds < self.sound_from_seconds
    }

    /// Whether the segments so far were read well after `seconds`.
    pub fn is_past(&self, seconds: u64) -> bool {
        runs_backwards(self.open_seconds, seconds)
    }

    /// Moves on by `segment`. Returns the second of each of its entries, or `None` if all entries
    /// since `reached_seconds` are in doubt.
    pub fn note(&mut self, segment: &Segment) -> Option<Vec<u64>> {
        let went_unread = self.sole_clock.note(segment);
        let seconds = (!went_unread).then(|| self.place(segment)).flatten();
        if seconds.is_none() {
            self.sound_from_seconds = u64::MAX;
            (self.newest_seconds, self.dated_seconds) = (0, 0);
        }
        if let Some(complete) = segment.complete_seconds() {
            let ended = segment.log.ended_seconds;
            if self.is_past(ended) {
                self.reached_seconds = 0;
            }
            if seconds.is_none() {
                self.sound_from_seconds = ended;
            }
            if complete >= self.sound_from_seconds {
                self.reached_seconds = self.reached_seconds.max(complete);
            }
            self.open_seconds = complete + 1;
        }
        seconds
    }

    fn place(&mut self, segment: &Segment) -> Option<Vec<u64>> {
        let read = segment.ended_seconds()?;
        let has_stepped = segment.log.entries.iter().any(|it| it.date_has_stepped);
        if self.sound_from_seconds == u64::MAX
            || self.is_past(read)
            || has_stepped
            || has_open_dispute(segment)
        {
            return None;
        }
        let earliest = self.open_seconds.saturating_sub(COMMIT_SECONDS);
        let mut seconds = Vec::new();
        for entry in &segment.log.entries {
            if let Some(date) = entry.date_seconds {
                if date < earliest
                    || runs_backwards(self.dated_seconds, date)
                    || runs_backwards(date, read)
                {
                    return None;
                }
                self.dated_seconds = self.dated_seconds.max(date);
            }
            // The time of the reading stands in for a date that is missing.
            let has_writes = entry.steps.iter().any(|step| step.membership.is_none());
            if let Some(date) = entry.date_seconds.or(has_writes.then_some(read)) {
                let second = date.min(read).max(self.open_seconds);
                self.newest_seconds = self.newest_seconds.max(second);
            }
            seconds.push(self.newest_seconds);
        }
        Some(seconds)
    }
}

/// The spans that a wrong clock may have named, given `times` that were read one after another.
///
/// Where they run backwards, either a clock had been ahead since it leapt forward, or it stayed
/// behind until it did. Without any such leap, it was wrong from the start or to the end.
pub(crate) fn misdated_spans(times: &[u64]) -> Vec<RangeInclusive<u64>> {
    let steps = Vec::from_iter(times.windows(2).map(|pair| (pair[0], pair[1])));
    let length = |step: &(u64, u64)| step.1.saturating_sub(step.0);
    let mut lengths = Vec::from_iter(steps.iter().map(length));
    lengths.sort_unstable();
    let mut spans = Vec::new();
    for (at, &(high, low)) in steps.iter().enumerate() {
        if runs_backwards(high, low) {
            let usual = lengths[lengths.len() / 2];
            let least = (high - low - 1).max(usual.saturating_add(SKEW_SECONDS));
            let is_leap = |step: &&(u64, u64)| length(step) >= least;
            let before = steps[..at].iter().rfind(is_leap);
            spans.push(match (before, steps[at..].iter().find(is_leap)) {
                (None, None) => 0..=u64::MAX,
                (before, after) => {
                    before.map_or(low, |leap| leap.0.min(low))
                        ..=after.map_or(high, |leap| leap.1.max(high))
                }
            });
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use tidewater_wire::operatorpb::{LogEntry, ReadLogResponse};

    use super::*;

    /// Whether entries of these terms, sole clocks and disputes have times, after a reading of the clock 7.
    fn is_placed(entries: &[(u64, Option<i64>, Option<bool>)]) -> bool {
        let reading = |seconds, entries| {
            let log = ReadLogResponse {
                entries,
                state_hash: Some(0),
                began_seconds: seconds,
                ended_seconds: seconds,
                sole_clock: Some(7),
                ..ReadLogResponse::default()
            };
            Segment::new(None, log)
        };
        let entries = entries
            .iter()
            .map(|&(term, sole_clock, date_is_disputed)| LogEntry {
                term,
                sole_clock,
                date_is_disputed,
                date_seconds: Some(150),
                ..LogEntry::default()
            });
        let mut timeline = Timeline::default();
        timeline.note(&reading(100, Vec::new()));
        timeline.note(&reading(200, entries.collect())).is_some()
    }

    #[test]
    fn a_restart_and_one_reboot_leave_no_clock_unread() {
        assert!(is_placed(&[(2, Some(7), None), (3, Some(90), None)]));
        assert!(!is_placed(&[(2, Some(50), None), (3, Some(90), None)]));
    }

    #[test]
    fn a_dispute_is_ended_only_by_a_confirmation_in_its_term() {
        for (term, verdict, expected) in [
            (2, Some(false), true),
            (2, None, false),
            (3, Some(false), false),
        ] {
            assert_eq!(
                is_placed(&[(2, None, Some(true)), (term, None, verdict)]),
                expected
            );
        }
    }
}
