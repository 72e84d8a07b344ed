//! Adding up clients' figures, as a node does over its connections and `top` over the nodes.

use crate::operatorpb::{Client, Traffic};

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
