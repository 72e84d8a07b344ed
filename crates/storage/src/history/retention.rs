//! Answers the two questions behind automatic compaction: how old, and how large.
//!
//! Age is counted on history's own clock, which only monotonic time advances: a wall clock that
//! stepped forward would make fresh history look old enough to drop. The clock resumes from the
//! newest segment's name, so time that a node spends stopped does not count, and history is kept
//! that much longer.

use std::{collections::VecDeque, time::Duration};

use tidewater_wire::Revision;

use super::{History, segment::Segment};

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

    /// The size of the segments that are in use.
    pub fn disk_bytes(&self) -> u64 {
        let view = self.view.load();
        view.segments.iter().map(|segment| segment.bytes).sum()
    }
}
