//! Slows writes while history is sealed more slowly than it grows.
//!
//! Apply stops when unsealed history reaches its bound, and renewals stop with it. So writes give
//! way first: they may use the room that is left only so fast that it lasts for several seals.
//!
//! Every node's writes reach every history, so a voter that is behind asks the others to keep to
//! its pace too. One whose disk is badly slow asks nothing: a minority may not hold up the rest.

use std::time::Duration;

use bytes::{Buf, BufMut};
use tidewater_storage::Backlog;
use tidewater_wire::NodeId;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The room must last this many seals. History weighs up to twice as much as the writes that made it.
const SEALS_OF_ROOM: u32 = 3;
/// Even on a full disk, the deletes and compactions that are the way out must get through.
const LONGEST_SEAL: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A node whose seals take longer than this is faulty rather than busy.
const LONGEST_HEALTHY_SEAL: Duration = Duration::from_secs(2);
/// The most that a peer can ask. It leaves the cluster some 35,000 small puts a second.
const HIGHEST_PEER_PRICE: Price = Price(Duration::from_millis(50));
/// A peer that is still behind asks again well within this.
const PLEA_LASTS: Duration = Duration::from_millis(100);
/// The first byte of a plea. Consensus's messages start with a small version number instead.
const PLEA_TAG: u8 = 0xff;
const MIB: f64 = (1 << 20) as f64;

/// The time over which the cluster should spread each MiB of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Price(Duration);

impl Price {
    pub const ENCODED_BYTES: usize = 1 + size_of::<u64>();

    pub fn encode(self, out: &mut impl BufMut) {
        out.put_u8(PLEA_TAG);
        out.put_u64_le(self.0.as_micros() as u64);
    }

    /// `None` if the message is of another kind.
    pub fn decode(message: &[u8]) -> Option<Self> {
        let micros = message.strip_prefix(&[PLEA_TAG])?.try_get_u64_le().ok()?;
        Some(Self(Duration::from_micros(micros)))
    }
}

#[derive(Default)]
pub struct Pace {
    /// Each is supposed to send as much as this node.
    pub voters: Vec<NodeId>,
    backlog: Backlog,
    next_sample: Duration,
    /// When the seal that is under way fell due, and how long recent ones took.
    seal_due: Duration,
    recent_seal: Duration,
    own: Price,
    /// The highest price that a peer has lately asked, and until when it holds.
    plea: (Price, Duration),
    next_write: Duration,
}

impl Pace {
    /// Looks at the backlog if it is time to. Returns the price to ask of the others, if any.
    pub fn observe(&mut self, now: Duration, backlog: impl FnOnce() -> Backlog) -> Option<Price> {
        if now < self.next_sample {
            return None;
        }
        self.next_sample = now + SAMPLE_INTERVAL;
        let before = std::mem::replace(&mut self.backlog, backlog());
        if !before.is_due() {
            self.seal_due = now;
        } else if self.backlog.unsealed < before.unsealed {
            self.recent_seal = (now - self.seal_due).max(self.recent_seal / 2);
            self.seal_due = now;
        }
        if !self.backlog.is_behind() {
            self.own = Price::default();
            return None;
        }
        let seal = self.recent_seal.max(now - self.seal_due).min(LONGEST_SEAL);
        let room_mib = (self.backlog.room() as f64 / MIB).max(1.0);
        self.own = Price((seal * SEALS_OF_ROOM).div_f64(room_mib));
        (seal <= LONGEST_HEALTHY_SEAL).then_some(self.own)
    }

    pub fn handle_plea(&mut self, now: Duration, price: Price) {
        let price = price.min(HIGHEST_PEER_PRICE);
        if price >= self.peers_price(now) {
            self.plea = (price, now + PLEA_LASTS);
        }
    }

    fn peers_price(&self, now: Duration) -> Price {
        let (price, until) = self.plea;
        if now < until { price } else { Price::default() }
    }

    /// When the next write may be proposed.
    pub fn next_write(&self) -> Duration {
        self.next_write
    }

    pub fn charge(&mut self, now: Duration, weight: usize) {
        let Price(price) = self.own.max(self.peers_price(now));
        let pause = price.mul_f64((weight * self.voters.len()) as f64 / MIB);
        self.next_write = now + pause.min(LONGEST_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: u64 = 96 << 20;
    const WRITE: usize = 64 << 10;
    const STEP: Duration = Duration::from_millis(1);

    fn among(voters: usize) -> Pace {
        Pace {
            voters: vec![NodeId(1); voters],
            ..Pace::default()
        }
    }

    struct Node {
        pace: Pace,
        backlog: Backlog,
        seal: Duration,
        spent: Duration,
        least_room: u64,
    }

    /// Floods nodes whose seals take this long. Returns their least room, and the segments written.
    fn flood<const N: usize>(seal_ms: [u64; N], length: Duration) -> ([u64; N], u64) {
        let mut nodes = seal_ms.map(|ms| Node {
            pace: among(N),
            backlog: Backlog {
                unsealed: 0,
                segment: SEGMENT,
            },
            seal: Duration::from_millis(ms),
            spent: Duration::ZERO,
            least_room: u64::MAX,
        });
        let mut total = 0;
        for now in (0..).map(|n| STEP * n).take_while(|&now| now < length) {
            let (mut written, mut pleas) = (0, Vec::new());
            for node in &mut nodes {
                pleas.extend(node.pace.observe(now, || node.backlog));
                if now >= node.pace.next_write() {
                    node.pace.charge(now, WRITE);
                    written += 2 * WRITE as u64;
                }
            }
            total += written;
            for node in &mut nodes {
                for &price in &pleas {
                    node.pace.handle_plea(now, price);
                }
                node.backlog.unsealed += written;
                if node.backlog.is_due() {
                    node.spent += STEP;
                }
                if node.spent >= node.seal {
                    node.spent = Duration::ZERO;
                    node.backlog.unsealed -= SEGMENT;
                }
                node.least_room = node.least_room.min(node.backlog.room());
            }
        }
        (nodes.map(|node| node.least_room), total / SEGMENT)
    }

    #[test]
    fn a_flood_keeps_the_slowest_sealer_busy_and_never_stops_apply() {
        for seal_ms in [[400; 3], [300, 300, 900], [10_000; 3]] {
            let (rooms, segments) = flood(seal_ms, 30 * Duration::from_millis(seal_ms[2]));
            assert!(!rooms.contains(&0), "with seals of {seal_ms:?}");
            assert!(segments >= 30, "{segments} with seals of {seal_ms:?}");
        }
    }

    #[test]
    fn a_faulty_disk_does_not_set_the_pace() {
        let (_, segments) = flood([500, 500, 60_000], Duration::from_secs(30));
        // The healthy disks could seal 60, and the faulty one none.
        assert!(segments >= 45, "{segments}");
    }

    #[test]
    fn writes_leave_at_once_unless_someone_is_behind() {
        let (mut pace, now) = (among(1), Duration::from_secs(100));
        let keeping_up = Backlog {
            unsealed: SEGMENT,
            segment: SEGMENT,
        };
        assert_eq!(pace.observe(now, || keeping_up), None);
        pace.charge(now, WRITE);
        assert_eq!(pace.next_write(), now);

        let mut plea = Vec::new();
        Price(Duration::from_secs(3600)).encode(&mut plea);
        pace.handle_plea(now, Price::decode(&plea).unwrap());
        pace.charge(now, 1 << 20);
        assert_eq!(pace.next_write(), now + HIGHEST_PEER_PRICE.0);
        pace.charge(now + PLEA_LASTS, WRITE);
        assert_eq!(pace.next_write(), now + PLEA_LASTS);
    }
}
