//! How many clients may be starting at once.
//!
//! One figure moves the window: its *room*, which is what the node can bear over what it has, for
//! whichever is shortest.
//!
//! | What is short | Can be borne |
//! |---|---|
//! | The link, as its standing queue shows | [`Tuning::crowded_link`], beyond what stands while hardly anyone starts |
//! | The link, once that queue is full and drops packets | One repeat in [`Tuning::packets_per_loss`] |
//! | The shard | [`Tuning::crowded_work`] |
//!
//! Without room the window shrinks, by at most half in each [`Tuning::memory`]. With room it grows as
//! starts end, since only then has their load shown. It remembers no shortage. It also gains a few slots
//! all the time, which evens the shards' windows out, and keeps a queue that will not go from shutting
//! everyone out.
//!
//! Fewer starts here do not cure a late apply: it is of the whole cluster's writes, or of an edge's source.
//! Write credit limits those. It only holds the window to its usual size.

use std::time::{Duration, Instant};

use crate::{Tuning, delay::Delays};

/// Starts that must end for the window to gain a slot, if it has all the room it could want.
const STARTS_PER_SLOT: f64 = 4.0;

/// What a starting client has been sent since the last look. Only they are known to be alive.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    pub sent: u32,
    /// Those of them that were repeats.
    pub resent: u32,
    /// Whether any should have been acknowledged by now, and has not been.
    pub are_overdue: bool,
}

#[derive(Debug)]
pub(super) struct Window {
    tuning: Tuning,
    size: f64,
    /// The part of the link's queue that holding newcomers back does not cure. It is that of running
    /// clients, a busy host or a path that has become longer.
    background: Duration,
    /// Packets, each fading away over [`Tuning::memory`].
    sent: f64,
    resent: f64,
    /// When a queue last stood on the link, if that was lately. Pings are lost too.
    queue_seen: Option<Instant>,
    /// The same for too many losses.
    loss_seen: Option<Instant>,
}

impl Window {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            size: tuning.usual_window as f64,
            background: Duration::ZERO,
            sent: 0.0,
            resent: 0.0,
            queue_seen: None,
            loss_seen: None,
        }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// Losses with no queue do not count, since sending less would not make them fewer.
    pub fn counts_losses(&self) -> bool {
        self.queue_seen.is_some()
    }

    pub fn count(&mut self, packets: Packets) {
        self.sent += f64::from(packets.sent);
        self.resent += f64::from(packets.resent);
    }

    /// Since the last tick, so many slots were in use, and so many of those have `ended`.
    pub fn tick(
        &mut self,
        now: Instant,
        passed: Duration,
        delays: Delays,
        used: usize,
        ended: usize,
    ) {
        let room = self.observe(now, passed, delays, used);
        let (tuning, has_room) = (&self.tuning, room >= 1.0);
        let change = match has_room {
            true => ended as f64 / STARTS_PER_SLOT * (1.0 - room.recip()),
            false => {
                let kept = room.max(0.5).powf(passed.div_duration_f64(tuning.memory));
                self.size * (kept - 1.0)
            }
        };
        let gain = match self.queue_seen {
            // Sessions end once the same renewal is lost several times in a row.
            _ if self.loss_seen.is_some() => 0,
            // In an election no start ends, and a line forms before a node that has nothing to do.
            None if has_room => 2 * tuning.usual_window,
            _ => tuning.least_window,
        };
        let gain = gain as f64 * tuning.tick.div_duration_f64(tuning.memory);
        // A window that is not used proves nothing, and would let the next storm in at once.
        let proved = if delays.apply < tuning.crowded_work {
            2 * used
        } else {
            0
        };
        let most = tuning.usual_window.max(proved) as f64;
        self.size = (self.size + change + gain).clamp(1.0, most);
    }

    /// Returns the room.
    fn observe(&mut self, now: Instant, passed: Duration, delays: Delays, used: usize) -> f64 {
        let (tuning, link) = (&self.tuning, delays.link);
        let (fading, has_queue) = (tuning.fading(passed), link > tuning.tolerated);
        let seen = |at: Option<Instant>, is_seen: bool| match is_seen {
            true => Some(now),
            false => at.filter(|&at| now < at + tuning.stale_after),
        };
        self.queue_seen = seen(self.queue_seen, has_queue);
        if self.loss_seen.is_some() {
            // That queue is full, whoever has filled it.
            self.background = Duration::ZERO;
        } else if used <= tuning.least_window || link < self.background {
            let seen = link.min(tuning.crowded_link);
            self.background = self.background.mul_f64(fading) + seen.mul_f64(1.0 - fading);
        }
        // One repeat says nothing, however few packets there were.
        let for_losses = match has_queue && self.resent > 1.0 {
            true => self.sent / f64::from(tuning.packets_per_loss) / (self.resent - 1.0),
            false => f64::INFINITY,
        };
        (self.sent, self.resent) = (self.sent * fading, self.resent * fading);
        let for_link = (tuning.crowded_link + self.background).div_duration_f64(link);
        self.loss_seen = seen(self.loss_seen, for_losses < 1.0);
        for_losses
            .min(for_link)
            .min(tuning.crowded_work.div_duration_f64(delays.shard))
    }
}
