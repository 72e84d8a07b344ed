//! A ceiling on the window while the node's link overflows.
//!
//! A queue that drops packets shows the same delay however much is offered to it, and the least window
//! may be far too much. Sessions end once the same renewal is lost several times in a row. So the node
//! counts the packets that it has to send again to the clients that are starting, who are known to be
//! alive. Losses with no queue do not count, since sending less would not make them fewer.

use std::time::{Duration, Instant};

use crate::Tuning;

/// The part of its packets that a link may lose.
const TOLERATED_LOSS: f64 = 0.05;
/// The ceiling falls fastest when this much more is lost. Brief bursts of events must not ratchet it down.
const HEAVY_LOSS: f64 = 0.2;
/// The ceiling rises this many times more slowly than it falls, since a start's events follow it by seconds.
const RISE: u32 = 4;
/// And this many times, above half of the window that overflowed the link.
const WARY_RISE: u32 = 24;
/// For how long an overflow is remembered.
const WARY_FOR: Duration = Duration::from_secs(15);

/// What a client has been sent since the last look.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    pub sent: u32,
    /// Those of them that were repeats.
    pub resent: u32,
    /// Whether any should have been acknowledged by now, and has not been.
    pub are_overdue: bool,
}

#[derive(Debug)]
pub(super) struct Losses {
    tuning: Tuning,
    /// Packets, each fading away over [`Tuning::memory`].
    sent: f64,
    resent: f64,
    /// When a queue last stood on the link, if that was lately. Pings are lost too.
    queue_seen: Option<Instant>,
    /// When the link last overflowed, and the window with which that began.
    overflow: Option<(Instant, f64)>,
    ceiling: f64,
}

impl Losses {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            sent: 0.0,
            resent: 0.0,
            queue_seen: None,
            overflow: None,
            ceiling: f64::INFINITY,
        }
    }

    pub fn has_seen_queue(&self) -> bool {
        self.queue_seen.is_some()
    }

    pub fn count(&mut self, packets: Packets) {
        self.sent += f64::from(packets.sent);
        self.resent += f64::from(packets.resent);
    }

    pub fn ceiling(&self) -> usize {
        self.ceiling as usize
    }

    /// `window` is what the shard would allow without a ceiling.
    pub fn tick(&mut self, now: Instant, passed: Duration, link: Duration, window: usize) {
        let tuning = &self.tuning;
        let is_recent = |at: Instant| now < at + tuning.stale_after;
        self.queue_seen = match link > tuning.tolerated {
            true => Some(now),
            false => self.queue_seen.filter(|&at| is_recent(at)),
        };
        let (fading, window) = (tuning.fading(passed), window as f64);
        self.overflow = self.overflow.filter(|&(at, _)| now < at + WARY_FOR);
        let excess = self.resent - 1.0 - TOLERATED_LOSS * self.sent;
        self.ceiling = match self.overflow {
            earlier if excess > 0.0 => {
                let (open, same) = (
                    self.ceiling.min(window),
                    earlier.filter(|it| is_recent(it.0)),
                );
                self.overflow = Some((now, same.map_or(open, |(_, window)| window)));
                let severity = (excess / (HEAVY_LOSS * self.sent)).min(1.0);
                (open * fading.powf(severity)).max(1.0)
            }
            Some((_, too_wide)) if self.ceiling > too_wide / 2.0 => {
                self.ceiling / tuning.fading(tuning.tick / WARY_RISE)
            }
            None if self.ceiling > window.max(tuning.idle_window as f64) => f64::INFINITY,
            _ => self.ceiling / tuning.fading(tuning.tick / RISE),
        };
        self.sent *= fading;
        self.resent *= fading;
    }
}
