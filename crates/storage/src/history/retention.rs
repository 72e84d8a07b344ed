//! Answers the two questions behind automatic compaction: how old, and how large.
//!
//! Age is counted on history's own clock, which only monotonic time advances: a wall clock that
//! stepped forward would make fresh history look old enough to drop. The clock resumes from the
//! newest segment's name, or from what was [saved](History::dates) if that is later, so time that a node spends stopped does not count, and history is kept
//! that much longer.

use std::{collections::VecDeque, time::Duration};

use tidewater_wire::Revision;

use super::{History, segment::Segment};
use crate::codec::{Decoder, Encode};

/// At one sample a second, the newest half hour or so is exact and older times ever coarser.
const MAX_SAMPLES: usize = 4096;

/// Where a new folder's clock starts, so that older history from peers has room before it.
const ORIGIN: Duration = Duration::from_secs(1_000_000_000);
const SECOND: Duration = Duration::from_secs(1);

/// The clock, and when the head was where since this process started. For earlier times, the
/// segments' names tell.
pub(super) struct Timeline {
    now: Duration,
    /// The caller's clock when it was last given.
    reading: Option<Duration>,
    samples: VecDeque<(Duration, Revision)>,
}

impl Timeline {
    pub fn resume(segments: &[Segment]) -> Self {
        // Names are rounded up, and restarts must not add those fractions to anything's age.
        let times = segments.iter().map(|s| s.sealed_at.saturating_sub(SECOND));
        Self {
            now: times.fold(ORIGIN, Duration::max),
            reading: None,
            samples: VecDeque::new(),
        }
    }

    /// How long ago `time` was, at least.
    pub fn age_of(&self, time: Duration) -> Duration {
        self.now.saturating_sub(time)
    }

    /// A whole second no earlier than `age` ago.
    pub fn date(&self, age: Duration) -> Duration {
        Duration::from_secs(self.now.saturating_sub(age).as_secs()) + SECOND
    }

    pub fn record(&mut self, reading: Duration, head: Revision) {
        self.now += reading.saturating_sub(self.reading.replace(reading).unwrap_or(reading));
        let now = self.now;
        let is_news =
            |&(time, revision): &_| revision < head && Duration::as_secs(&time) < now.as_secs();
        if self.samples.back().is_none_or(is_news) {
            self.samples.push_back((now, head));
        }
        if self.samples.len() > MAX_SAMPLES {
            let mut position = 0..;
            let mut keeps = || {
                position
                    .next()
                    .is_some_and(|n| n % 2 == 0 || n > MAX_SAMPLES / 2)
            };
            self.samples.retain(|_| keeps());
        }
    }
}

impl History {
    /// The newest revision known to be at least this old. Compacting there keeps everything that
    /// is younger.
    pub fn revision_aged(&self, age: Duration) -> Option<Revision> {
        let time = self.timeline.lock().now.checked_sub(age)?;
        let known = self.samples().into_iter();
        let newest = known
            .filter(|sample| sample.0 <= time)
            .map(|sample| sample.1);
        newest.max().map(|revision| revision.min(self.head()))
    }

    /// The clock, and the times of retained revisions that no segment's name tells, for the next
    /// start. `None` if there are no such revisions.
    pub fn dates(&self) -> Option<Vec<u8>> {
        let (oldest, timeline) = (self.oldest(), self.timeline.lock());
        let mut retained = timeline
            .samples
            .iter()
            .filter(|it| it.1 > oldest)
            .peekable();
        retained.peek()?;
        let mut out = Vec::new();
        out.varint(timeline.now.as_millis() as u64);
        out.varint(self.newest_sealed().0.cast_unsigned());
        for (time, revision) in retained {
            out.varint(time.as_millis() as u64 + 1);
            out.varint(revision.0.cast_unsigned());
        }
        Some(out)
    }

    /// Takes those of an earlier run with the same history. Call it before the first upkeep.
    pub fn resume_dates(&self, dates: &[u8]) {
        let (mut input, mut timeline) = (Decoder(dates), self.timeline.lock());
        let saved_at = Duration::from_millis(input.varint().unwrap_or(0));
        let sealed = Revision(input.varint().unwrap_or(0).cast_signed());
        // An older build has run since, on a clock that it took from the names alone. By the saved
        // one, what it sealed would look older than it is.
        let is_backdated = |it: &Segment| it.through > sealed && it.sealed_at < saved_at;
        if self.view.load().segments.iter().any(is_backdated) {
            return;
        }
        timeline.now = timeline.now.max(saved_at);
        while let (Some(time), Some(revision)) = (input.varint(), input.varint()) {
            let sample = (
                Duration::from_millis(time),
                Revision(revision.cast_signed()),
            );
            timeline.samples.push_back(sample);
        }
    }

    /// How old `revision` is known to be.
    pub fn age_of(&self, revision: Revision) -> Option<Duration> {
        let known = self.samples().into_iter();
        let (time, _) = known.filter(|sample| sample.1 >= revision).min()?;
        Some(self.timeline.lock().age_of(time))
    }

    /// Times, each with a revision that had been committed by then.
    fn samples(&self) -> Vec<(Duration, Revision)> {
        let view = self.view.load();
        let segments = view.segments.iter();
        let sealed = segments.map(|segment| (segment.sealed_at, segment.through));
        sealed
            .chain(self.timeline.lock().samples.iter().copied())
            .collect()
    }

    /// Where to compact so that the segments take at most `bytes`. `None` if they will anyway
    /// once earlier compactions have taken effect.
    pub fn revision_within(&self, bytes: u64) -> Option<Revision> {
        let view = self.view.load();
        let mut total = 0;
        let one_too_many = view.segments.iter().rev().find(|segment| {
            total += segment.bytes;
            total > bytes
        })?;
        let oldest = one_too_many.through.next().min(self.head());
        (oldest > self.oldest()).then_some(oldest)
    }

    /// Where the newest segment ends, even if that is after the head. Zero if there is none.
    pub fn newest_sealed(&self) -> Revision {
        let view = self.view.load();
        view.segments.last().map_or(Revision(0), |it| it.through)
    }

    /// The size of the segments that are in use.
    pub fn disk_bytes(&self) -> u64 {
        let view = self.view.load();
        view.segments.iter().map(|segment| segment.bytes).sum()
    }
}
