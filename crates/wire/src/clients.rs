//! Adding up clients' figures, as a node does over its connections and `top` over the nodes.

use crate::operatorpb::{Client, HabitsResponse, Traffic, WatchedRange};

impl Traffic {
    pub fn since(self, earlier: Self) -> Self {
        self.zip(earlier, |now, then| now - then)
    }

    pub fn zip(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            calls: join(self.calls, other.calls),
            writes: join(self.writes, other.writes),
            failures: join(self.failures, other.failures),
            bytes_in: join(self.bytes_in, other.bytes_in),
            bytes_out: join(self.bytes_out, other.bytes_out),
        }
    }
}

impl Client {
    /// Adds the figures of `other`, and keeps the worse lag.
    pub fn absorb(&mut self, mut other: Self) {
        let [ours, theirs] = [self.traffic, other.traffic].map(Option::unwrap_or_default);
        self.traffic = Some(ours.zip(theirs, u64::saturating_add));
        self.connections += other.connections;
        self.watches += other.watches;
        self.lagging_watches += other.lagging_watches;
        self.leases.append(&mut other.leases);
        if let Some(theirs) = other.oldest_owed_revision
            && self.oldest_owed_revision.is_none_or(|ours| theirs < ours)
        {
            (self.oldest_owed_revision, self.lag_seconds) = (Some(theirs), other.lag_seconds);
        }
    }
}

impl HabitsResponse {
    pub fn absorb(&mut self, mut other: Self) {
        self.ranges.append(&mut other.ranges);
        self.watches += other.watches;
        self.views += other.views;
        self.rotating_connections += other.rotating_connections;
        self.library_connections += other.library_connections;
    }
}

impl WatchedRange {
    /// The range of every so-manyth watch. Each comes with the number of watches that it stands for.
    pub fn sample<Range>(
        audiences: impl Iterator<Item = (Range, u64)> + Clone,
    ) -> impl Iterator<Item = (Range, u64)> {
        const MOST: u64 = 1000;
        let all: u64 = audiences.clone().map(|(_, watches)| watches).sum();
        let step = all.div_ceil(MOST).max(1);
        let mut passed = step / 2;
        audiences.filter_map(move |(range, watches)| {
            let hits = (passed + watches) / step - passed / step;
            passed += watches;
            (hits > 0).then_some((range, hits * step))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_is_short_and_keeps_each_kinds_share() {
        let audiences = (0..100_000).map(|_| ("own", 1)).chain([("all", 100_000)]);
        let sample = Vec::from_iter(WatchedRange::sample(audiences));
        assert_eq!(sample.len(), 501);
        assert_eq!(sample[499..], [("own", 200), ("all", 100_000)]);
    }
}
