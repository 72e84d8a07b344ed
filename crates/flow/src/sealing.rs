//! How fast the cluster may write, for one node's history and checkpoints to keep up.
//!
//! Apply stops when unsealed history reaches its bound, and renewals stop with it. So writes give
//! way first: they may use the room that is left only so fast that it lasts for several seals.
//! In the same way, the log that a start would replay may approach its limit only so fast that the
//! room lasts until the next checkpoint.
//!
//! Every node's writes reach every history, so the leader limits all of them by its slowest voter.
//! It leaves out one whose disk is badly slow: a minority may not hold up the rest.

use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The room must last this many seals. History weighs up to twice as much as the writes that made it.
const SEALS_OF_ROOM: u32 = 3;
/// A node whose seals take longer than this is faulty rather than busy.
const LONGEST_HEALTHY_SEAL: Duration = Duration::from_secs(2);
/// The same for checkpoints, from one to the next.
const LONGEST_HEALTHY_CHECKPOINT: Duration = Duration::from_secs(5);
/// Nothing stops when replay reaches its limit, so even a node that cannot write a checkpoint
/// allows this much, which is more than a fleet of 40,000 needs to restart.
const LEAST_RATE_FOR_CHECKPOINTS: u64 = 8 << 20;
/// For a larger fleet it allows this much for each lease, about twice what a restart in 30 s writes.
const LEAST_RATE_PER_LEASE: u64 = 200;
/// A voter may slow the others to this, which is some 35,000 small puts a second, or to a larger fleet's
/// rate for each lease. In that fleet's expiry one slow voter would otherwise hold up every start.
const LEAST_ASKED_RATE: u64 = 20 << 20;

/// The history that is only in memory, or the log that no checkpoint covers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unsealed {
    pub bytes: u64,
    /// There is a segment to seal, or a checkpoint to write.
    pub is_due: bool,
    /// What may still come before the bound. `None` while the node keeps up.
    pub room: Option<u64>,
}

/// Rates are in weight a second, for the whole cluster. `None` is no limit.
#[derive(Debug, Default)]
pub struct Sealing {
    history: Arrears,
    log: Arrears,
    /// The most leases that the cluster has lately held.
    pub fleet_size: u64,
}

#[derive(Debug, Default)]
struct Arrears {
    unsealed: Unsealed,
    sampled_at: Duration,
    /// When the seal that is under way fell due, and how long recent ones took.
    seal_due: Duration,
    recent_seal: Duration,
}

impl Sealing {
    /// Looks at the history if it is time to.
    pub fn observe(&mut self, now: Duration, unsealed: impl FnOnce() -> Unsealed) {
        self.history.observe(now, unsealed);
    }

    /// The same for the log since the last checkpoint.
    pub fn observe_log(&mut self, now: Duration, uncovered: impl FnOnce() -> Unsealed) {
        self.log.observe(now, uncovered);
    }

    /// How long the history that is due has waited for its seal.
    pub fn wait(&self) -> Duration {
        self.history.wait()
    }

    /// What this node holds its own writes to.
    pub fn rate(&self) -> Option<u64> {
        self.rates().into_iter().filter_map(|(rate, _)| rate).min()
    }

    /// What a voter asks of the leader.
    pub fn asked_rate(&self) -> Option<u64> {
        let healthy = self
            .rates()
            .into_iter()
            .filter(|(_, is_healthy)| *is_healthy);
        Some(
            healthy
                .filter_map(|(rate, _)| rate)
                .min()?
                .max(LEAST_ASKED_RATE.max(self.fleet_size * LEAST_RATE_PER_LEASE)),
        )
    }

    /// Each with whether its cause is a busy node, and not a faulty one.
    fn rates(&self) -> [(Option<u64>, bool); 2] {
        let (history, log) = (&self.history, &self.log);
        let least_rate = LEAST_RATE_FOR_CHECKPOINTS.max(self.fleet_size * LEAST_RATE_PER_LEASE);
        // Room that a flood takes during the first cannot be had back, since writes never stop.
        let checkpoint_time = match log.recent_seal.is_zero() {
            true => log.seal_time().max(LONGEST_HEALTHY_CHECKPOINT),
            false => log.seal_time(),
        };
        [
            (
                history.rate(history.seal_time().max(SAMPLE_INTERVAL) * SEALS_OF_ROOM),
                history.seal_time() <= LONGEST_HEALTHY_SEAL,
            ),
            (
                (log.rate(checkpoint_time.max(SAMPLE_INTERVAL))).map(|rate| rate.max(least_rate)),
                log.seal_time() <= LONGEST_HEALTHY_CHECKPOINT,
            ),
        ]
    }
}

impl Arrears {
    fn observe(&mut self, now: Duration, unsealed: impl FnOnce() -> Unsealed) {
        if now < self.sampled_at + SAMPLE_INTERVAL {
            return;
        }
        self.sampled_at = now;
        let before = std::mem::replace(&mut self.unsealed, unsealed());
        if !before.is_due {
            self.seal_due = now;
        } else if self.unsealed.bytes < before.bytes {
            self.recent_seal = (now - self.seal_due).max(self.recent_seal / 2);
            self.seal_due = now;
        }
    }

    /// At which the room `lasts` that long.
    fn rate(&self, lasts: Duration) -> Option<u64> {
        Some((self.unsealed.room? as f64 / lasts.as_secs_f64()) as u64)
    }

    fn seal_time(&self) -> Duration {
        self.recent_seal.max(self.wait())
    }

    fn wait(&self) -> Duration {
        self.sampled_at - self.seal_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: u64 = 50 << 20;
    const LIMIT: u64 = 5 * PERIOD;
    const FLOOD: u64 = 1000 << 20;

    /// Floods a node for a minute. Returns the longest uncovered log, and the mean rate of writes.
    fn flood(checkpoint_ms: u64, rate_of: fn(&Sealing) -> Option<u64>) -> (u64, u64) {
        let (mut sealing, mut written, mut covered, mut longest) = (Sealing::default(), 0, 0, 0);
        let mut checkpoint = None;
        for ms in 0..60_000 {
            let bytes = written - covered;
            sealing.observe_log(Duration::from_millis(ms), || Unsealed {
                bytes,
                is_due: bytes >= PERIOD,
                room: (bytes >= 3 * PERIOD).then(|| LIMIT.saturating_sub(bytes)),
            });
            if let Some((through, _)) = checkpoint.take_if(|(_, ends)| *ends <= ms) {
                covered = through;
            } else if bytes >= PERIOD {
                checkpoint.get_or_insert((written, ms + checkpoint_ms));
            }
            written += rate_of(&sealing).map_or(FLOOD, |rate| rate.min(FLOOD)) / 1000;
            longest = longest.max(bytes);
        }
        (longest, written / 60)
    }

    #[test]
    fn a_flood_keeps_replay_within_its_limit_and_gets_most_of_what_that_allows() {
        for checkpoint_ms in [200, 500, 1000, 2000, 4000] {
            let (longest, rate) = flood(checkpoint_ms, Sealing::asked_rate);
            // A start may have to replay what was written during two checkpoints.
            let most = LIMIT * 1000 / (2 * checkpoint_ms);
            assert!(longest <= LIMIT * 11 / 10, "{checkpoint_ms} ms: {longest}");
            assert!(
                rate >= most * 7 / 10,
                "{checkpoint_ms} ms: {rate} of {most}"
            );
        }
    }

    #[test]
    fn a_late_checkpoint_does_not_hold_up_a_large_fleets_restart() {
        let mut sealing = Sealing {
            fleet_size: 400_000,
            ..Sealing::default()
        };
        sealing.observe_log(Duration::from_secs(1), || Unsealed {
            bytes: LIMIT,
            is_due: true,
            room: Some(0),
        });
        assert_eq!(
            [sealing.rate(), sealing.asked_rate()],
            [Some(80_000_000); 2]
        );
    }

    #[test]
    fn a_node_that_writes_no_checkpoint_slows_only_its_own_clients_and_stops_none() {
        assert!(flood(u64::MAX / 2, Sealing::asked_rate).1 > FLOOD * 9 / 10);
        let (_, own) = flood(u64::MAX / 2, Sealing::rate);
        assert!((LEAST_RATE_FOR_CHECKPOINTS..2 * LEAST_RATE_FOR_CHECKPOINTS).contains(&own));
    }

    #[test]
    fn a_voter_that_is_out_of_room_does_not_slow_a_large_fleets_restart() {
        let asked = |fleet_size| {
            let mut sealing = Sealing {
                fleet_size,
                ..Sealing::default()
            };
            sealing.observe(SAMPLE_INTERVAL, || Unsealed {
                bytes: 1 << 30,
                is_due: true,
                room: Some(0),
            });
            assert_eq!(sealing.rate(), Some(0));
            sealing.asked_rate()
        };
        assert_eq!(asked(40_000), Some(LEAST_ASKED_RATE));
        assert_eq!(asked(400_000), Some(80_000_000));
    }
}
