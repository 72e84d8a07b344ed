//! The leader's grant of write credit, and how it reaches every node.
//!
//! Load reports count the nodes on their way up, and carry each voter's sealing rate. The grant goes
//! down with appends, heartbeats and feeds. It is only advice, so one that is late does no harm.
//!
//! A node that writes much shares the credit only with the others that do. The rest hardly use theirs.
//! If those outnumber the voters, their shares follow their [demand](tidewater_flow::demand), which
//! travels in the topology.

use std::time::Duration;

use tidewater_flow::credit::{Grant, Lag};
use tidewater_flow::demand::{Demand, DemandMeter};
use tidewater_flow::sealing::Sealing;

use crate::context::Context;
use crate::health::WAIT_UNIT;
use crate::proto;

/// A node writes much if it proposes this weight in one period: some 40 small puts.
const MUCH: u64 = 16 << 10;
/// How long it takes at most for the leader to count a writer, and for its grant to come back.
const COUNTED_AFTER_HEARTBEATS: u32 = 5;
/// A renewal waits for two syncs, and the most slack that it can ask for covers no slower ones.
const SLOWEST_USUAL_SYNC: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Grants {
    /// The weight proposed, and since when.
    written: (u64, Duration),
    writer_since: Duration,
    writer_until: Duration,
    pub meter: DemandMeter,
    /// As of the latest topology.
    pub demand: Demand,
    /// See [`ApplyTime::fleet_size`](crate::ApplyTime::fleet_size).
    pub fleet_size: u64,
    pub sealing: Sealing,
    /// `None` until a leader has made a grant.
    pub latest: Option<proto::Grant>,
}

impl Grants {
    pub fn note_written(&mut self, cx: &Context, weight: u64) {
        let (now, timing) = (cx.now, cx.timing.credit);
        if now >= self.written.1 + timing.writer_period {
            self.written = (0, now);
        }
        self.written.0 += weight;
        self.meter.record(now, weight);
        if self.written.0 >= MUCH {
            if now >= self.writer_until {
                self.writer_since = now;
            }
            self.writer_until = now + timing.writer_for;
        }
    }

    pub fn writes_much(&self, now: Duration) -> bool {
        now < self.writer_until
    }

    /// How long the leader's disk makes each commit take, which is no sign that renewals are stuck.
    pub fn usual_sync(&self) -> Duration {
        let tenths = self.latest.map_or(0, |grant| grant.sync_time);
        (WAIT_UNIT * tenths).min(SLOWEST_USUAL_SYNC)
    }

    /// What this node may write. Its own sealing limits it even where the leader does not heed that.
    pub fn grant(&self, cx: &Context, voters: u32) -> Grant {
        let Grants {
            sealing,
            latest,
            demand,
            fleet_size,
            ..
        } = self;
        let counted_at = self.writer_since + cx.config.heartbeat * COUNTED_AFTER_HEARTBEATS;
        let is_counted = (counted_at..self.writer_until).contains(&cx.now);
        let sharing = |grant: proto::Grant| match is_counted {
            true if grant.writers > voters => {
                demand.parts(grant.writers.min(grant.nodes)).max(voters)
            }
            true => voters.min(grant.nodes),
            false => grant.nodes,
        };
        let granted_rate = latest.and_then(|grant| grant.rate);
        Grant {
            nodes: latest.map_or(voters, sharing),
            rate: granted_rate.into_iter().chain(sealing.rate()).min(),
            fleet_size: *fleet_size,
            lag: Lag::default(),
        }
    }
}
