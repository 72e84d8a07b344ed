//! Reads that are too long for a shard: catch-ups, old revisions and large lists.

use std::io;

use parking_lot::Mutex;
use tidewater_wire::{Status, errors};

use crate::pool::{Pool, Rank};

/// Each stream and each read has one job at a time, so this is that many clients catching up.
const MAX_QUEUED: usize = 262_144;

/// While the first three wait, short jobs get half of the turns and the others a quarter each. A long
/// catch-up is many jobs.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Length {
    Short,
    /// A catch-up's first read, which may be its only one. Thousands can come at once.
    Unknown,
    Long,
    /// The page of metrics, which is needed most when the others wait by the thousand.
    Metrics,
}

pub(crate) struct Workers {
    pool: Pool,
    /// The rank of the latest job of each [`Length`].
    latest: Mutex<[u64; 4]>,
}

impl Workers {
    pub fn start(threads: usize) -> io::Result<Self> {
        Ok(Self {
            pool: Pool::start("reader", threads, MAX_QUEUED)?,
            latest: Mutex::default(),
        })
    }

    pub fn backlog(&self) -> usize {
        self.pool.queued()
    }

    /// A job whose future is dropped before its turn does not run.
    pub async fn run<T: Send + 'static>(
        &self,
        length: Length,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let result = self.pool.submit(self.rank(length), job);
        result.await.map_err(|_| errors::TIMED_OUT)
    }

    /// Drops `garbage` on a worker.
    pub fn discard(&self, garbage: impl Send + 'static) {
        let rank = self.rank(Length::Short);
        drop(self.pool.submit(rank, move || drop(garbage)));
    }

    /// Just after the last job of its length, or near the front if none of those waits.
    fn rank(&self, length: Length) -> Rank {
        let stride = match length {
            Length::Short => 1,
            Length::Unknown | Length::Long | Length::Metrics => 2,
        };
        let front = self.pool.first_rank();
        let mut latest = self.latest.lock();
        let front = front.unwrap_or_else(|| {
            *latest = Default::default();
            Rank::default()
        });
        let latest = &mut latest[length as usize];
        *latest = front.0.max(*latest) + stride;
        Rank(*latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_read_passes_a_thousand_catch_ups_but_a_thousand_do_not_starve_them() {
        let workers = Workers::start(0).unwrap();
        let queue = |length| {
            let rank = workers.rank(length);
            drop(workers.pool.submit(rank, || ()));
            rank
        };
        let long = [Length::Long; 1000].map(queue);
        let short = [Length::Short; 1000].map(queue);
        assert!(short[0] < long[1]);
        assert!(long[499] < short[999] && short[999] < long[501]);
        assert!(queue(Length::Metrics) < short[4]);
    }
}
