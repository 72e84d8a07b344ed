//! Answers the two questions behind automatic compaction: how old, and how large.

use std::{collections::VecDeque, time::Duration};

use tidewater_wire::Revision;

use super::History;

/// At one sample a second, the newest half hour or so is exact and older times ever coarser.
const MAX_SAMPLES: usize = 4096;

/// When the head was where, since this process started. Before that, the segments' names tell.
#[derive(Default)]
pub(super) struct Timeline {
    now: Option<Duration>,
    samples: VecDeque<(Duration, Revision)>,
}

impl Timeline {
    /// A whole second by which everything appended so far was committed. Before the clock has
    /// been read that is unknown, and the answer is a time that never counts as old.
    pub fn next_second(&self) -> Duration {
        Duration::from_secs(self.now.map_or(u32::MAX.into(), |now| now.as_secs() + 1))
    }

    pub fn record(&mut self, now: Duration, head: Revision) {
        self.now = Some(now);
        // If the clock stepped back, its earlier readings cannot be compared with later ones.
        while self.samples.pop_back_if(|sample| sample.0 > now).is_some() {}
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
    /// The newest revision known to have been committed by `time`, on the clock given to
    /// [`maintain`](Self::maintain). Compacting there keeps everything that is younger.
    pub fn revision_at(&self, time: Duration) -> Option<Revision> {
        let known = self.samples().into_iter();
        let newest = known
            .filter(|sample| sample.0 <= time)
            .map(|sample| sample.1);
        newest.max().map(|revision| revision.min(self.head()))
    }

    /// The earliest time by which `revision` is known to have been committed.
    pub fn time_of(&self, revision: Revision) -> Option<Duration> {
        let known = self.samples().into_iter();
        known
            .filter(|sample| sample.1 >= revision)
            .map(|sample| sample.0)
            .min()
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
