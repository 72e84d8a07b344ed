//! Counts of watches, for the operator.

use tidewater_wire::{KeyRange, Revision};

use super::{Hub, Position, Stream, StreamId};

/// One stream's watches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub watches: usize,
    pub lagging: usize,
    /// The first revision that the slowest of the lagging ones has yet to pass.
    pub oldest_owed: Option<Revision>,
}

impl<T> Hub<T> {
    /// Each watched range, and how many watch it.
    pub fn audiences(&self) -> impl Iterator<Item = (&KeyRange, u64)> + Clone {
        (self.groups.iter()).map(|group| (&group.range, group.members as u64))
    }

    /// The sum of the lagging watches in [`Hub::tallies`].
    pub fn lagging(&self, revision: Revision, is_excused: impl Fn(&T) -> bool) -> usize {
        self.tallies(revision, is_excused)
            .map(|(_, tally)| tally.lagging)
            .sum()
    }

    /// Each stream's owner and tally. A watch lags if it has yet to be sent everything up to `revision`,
    /// unless its owner `is_excused`.
    pub fn tallies(
        &self,
        revision: Revision,
        is_excused: impl Fn(&T) -> bool,
    ) -> impl Iterator<Item = (&T, Tally)> {
        self.streams.iter().map(move |(_, stream)| {
            let owed = if is_excused(&stream.owner) {
                Revision(0)
            } else {
                revision
            };
            (&stream.owner, self.tally(stream, owed))
        })
    }

    /// The stream's owner, and whether any of its watches has yet to be sent everything up to `revision`.
    pub fn lags(&self, stream: StreamId, revision: Revision) -> (&T, bool) {
        let stream = &self.streams[stream.0];
        (&stream.owner, self.tally(stream, revision).lagging > 0)
    }

    fn tally(&self, stream: &Stream<T>, revision: Revision) -> Tally {
        let queued = stream.owed.iter().chain(&stream.behind);
        let (lagging, least_sent) = queued
            .map(|&slot| &self.watches[slot])
            .filter(|watch| watch.position == Position::Queued && watch.sent < revision)
            .fold((0, revision), |(count, least), watch| {
                (count + 1, least.min(watch.sent))
            });
        Tally {
            watches: stream.by_id.len(),
            lagging,
            oldest_owed: (lagging > 0).then(|| least_sent.next()),
        }
    }
}
