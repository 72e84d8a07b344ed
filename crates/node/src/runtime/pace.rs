//! Slows this node's writes while history is sealed more slowly than it grows.
//!
//! Apply stops when unsealed history reaches its bound, and renewals stop with it. So writes give
//! way first: they may use the room that is left only so fast that it lasts for several seals.

use std::time::Duration;

use tidewater_storage::Backlog;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The room must last this many seals. History weighs up to twice as much as the writes that made it.
const SEALS_OF_ROOM: u32 = 3;
/// Even on a full disk, the deletes and compactions that are the way out must get through.
const LONGEST_SEAL: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pace {
    /// The nodes that share the room, since each one's writes reach every history.
    pub members: usize,
    backlog: Backlog,
    next_sample: Duration,
    /// When the seal that is under way fell due, and how long the one before it took.
    seal_due: Duration,
    last_seal: Duration,
    next_write: Duration,
}

impl Pace {
    pub fn observe(&mut self, now: Duration, backlog: impl FnOnce() -> Backlog) {
        if now < self.next_sample {
            return;
        }
        self.next_sample = now + SAMPLE_INTERVAL;
        let before = std::mem::replace(&mut self.backlog, backlog());
        if !before.is_due() || self.backlog.unsealed < before.unsealed {
            self.last_seal = now - std::mem::replace(&mut self.seal_due, now);
        }
    }

    /// When the next write may be proposed.
    pub fn next_write(&self) -> Duration {
        self.next_write
    }

    pub fn charge(&mut self, now: Duration, weight: usize) {
        if !self.backlog.is_behind() {
            return;
        }
        let seal = self.last_seal.max(now - self.seal_due).min(LONGEST_SEAL);
        let share = (weight * self.members) as f64 / self.backlog.room().max(1) as f64;
        let pause = (seal * SEALS_OF_ROOM).mul_f64(share.min(1.0));
        self.next_write = now + pause.min(LONGEST_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: u64 = 96 << 20;
    const WRITE: usize = 64 << 10;

    /// Floods a history that seals a segment in `seal`. Returns the least room, and the seals done.
    fn flood(seal: Duration, seals: u32) -> (u64, u32) {
        let mut pace = Pace {
            members: 5,
            ..Pace::default()
        };
        let mut backlog = Backlog {
            unsealed: 0,
            segment: SEGMENT,
        };
        let (mut least_room, mut sealed, mut spent) = (u64::MAX, 0, Duration::ZERO);
        let step = Duration::from_millis(1);
        for now in (0..)
            .map(|n| step * n)
            .take_while(|&now| now < seal * seals)
        {
            pace.observe(now, || backlog);
            if now >= pace.next_write() {
                pace.charge(now, WRITE);
                backlog.unsealed += (2 * WRITE * pace.members) as u64;
            }
            if backlog.is_due() {
                spent += step;
            }
            if spent >= seal {
                (spent, sealed) = (Duration::ZERO, sealed + 1);
                backlog.unsealed -= SEGMENT;
            }
            least_room = least_room.min(backlog.room());
        }
        (least_room, sealed)
    }

    #[test]
    fn a_flood_keeps_sealing_busy_and_never_stops_apply() {
        for seal in [Duration::from_millis(400), Duration::from_secs(10)] {
            let (least_room, sealed) = flood(seal, 20);
            assert!(least_room > 0, "with seals of {seal:?}");
            assert!(sealed >= 19, "{sealed} seals of {seal:?}");
        }
    }

    #[test]
    fn writes_leave_at_once_while_sealing_keeps_up() {
        let (mut pace, now) = (Pace::default(), Duration::from_secs(100));
        pace.members = 5;
        pace.observe(now, || Backlog {
            unsealed: SEGMENT,
            segment: SEGMENT,
        });
        pace.charge(now, WRITE);
        assert_eq!(pace.next_write(), Duration::ZERO);
    }
}
