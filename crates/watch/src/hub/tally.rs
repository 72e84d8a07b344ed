//! Counts of watches, for the operator.

use tidewater_wire::Revision;

use super::{Hub, Position, Stream};

/// One stream's watches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub watches: usize,
    pub lagging: usize,
    /// The first revision that the slowest of the lagging ones has yet to pass.
    pub oldest_owed: Option<Revision>,
}

impl<T> Hub<T> {
    /// How many watches have yet to be sent everything up to `revision`.
    pub fn lagging(&self, revision: Revision) -> usize {
        self.tallies(revision).map(|(_, tally)| tally.lagging).sum()
    }

    /// Each stream's owner and tally. A watch lags if it has yet to be sent everything up to `revision`.
    pub fn tallies(&self, revision: Revision) -> impl Iterator<Item = (&T, Tally)> {
        let streams = self.streams.iter();
        streams.map(move |(_, stream)| (&stream.owner, self.tally(stream, revision)))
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
