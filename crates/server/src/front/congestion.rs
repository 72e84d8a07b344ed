//! Makes events, and then new clients, give way when the machine's network is full.
//!
//! Events are most of a node's packets, and the only ones that can be made fewer: held twice as
//! long, the same events take half the writes. A starting instance makes 27 round trips in a row,
//! so each millisecond of queue on the link costs it 27. The shard therefore lengthens its hold
//! for as long as a queue stands, and shortens it slowly once there is none.
//!
//! ```text
//! queue on the link     0 ms     3 ms    10 ms    20 ms or more
//! hold, each second   -180 ms     0     +420 ms      +1 s
//! between new clients    0        0        4 ms    14 ms or more
//! ```
//!
//! A queue that still grows is the lists of starting clients. So each new client waits about as
//! long as the queue is, which keeps a few dozen starting on a shard however slow the link is.

use std::{cell::Cell, time::Duration};

use super::load::BEAT;

/// A busy network or host delays pings by this much without being full.
const TOLERATED_QUEUE: Duration = Duration::from_millis(3);
/// Each beat moves the hold by this many times the queue's distance from what is tolerated. A hold
/// that shrinks sends two beats' streams in one, so shrinking much faster would refill the link.
const GAIN: u32 = 3;
/// Past this, events are few beside requests, so a longer hold needs a longer queue: one part in
/// `HOLD_PER_QUEUE` of the difference.
const LONG_HOLD: Duration = Duration::from_secs(1);
const HOLD_PER_QUEUE: u32 = 200;
/// Sessions of the usual length renew within this, and events that leave with the answer cost no
/// packet at all.
const MOST_EXTRA_HOLD: Duration = Duration::from_secs(3);

/// While renewals are slow, sessions are at stake, and the hold grows at once by this many times
/// their extra delay. That also serves a node with no peers to time.
const RENEWAL_FACTOR: u32 = 8;

/// New clients pause for as long as the queue is beyond this.
const CROWDED_QUEUE: Duration = Duration::from_millis(6);
/// A pause goes one part in this many of the way up in a beat. Rising at once, it would stay at
/// the height of a busy host's worst hiccups, and starve a node that has room for more clients.
const PAUSE_RISE_BEATS: u32 = 4;
/// The part of a pause that outlasts a beat. If it ended with the queue, thousands of waiting
/// clients would come in before the first of them had asked for its lists.
const PAUSE_KEPT: f64 = 0.95;
/// A queue that new clients did not cause must not shut them out.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Timers count whole milliseconds.
const SHORTEST_PAUSE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Congestion {
    for_queue: Cell<Duration>,
    admission_pause: Cell<Duration>,
}

impl Congestion {
    /// `renewal_delay` is how much longer than usual renewals have lately taken.
    pub fn extra_hold(&self, renewal_delay: Duration) -> Duration {
        let for_renewals = MOST_EXTRA_HOLD.min(renewal_delay * RENEWAL_FACTOR);
        self.for_queue.get().max(for_renewals)
    }

    /// How long to wait before letting the next new client in.
    pub fn admission_pause(&self) -> Option<Duration> {
        Some(self.admission_pause.get()).filter(|&pause| pause >= SHORTEST_PAUSE)
    }

    /// Called every [`BEAT`].
    pub fn observe(&self, queue: Duration) {
        let wanted = LONGEST_PAUSE.min(queue.saturating_sub(CROWDED_QUEUE));
        self.admission_pause
            .update(|pause| match wanted.checked_sub(pause) {
                Some(lacking) => pause + lacking / PAUSE_RISE_BEATS,
                None => wanted.max(pause.mul_f64(PAUSE_KEPT)),
            });
        self.for_queue.update(|hold| {
            let tolerated = TOLERATED_QUEUE + hold.saturating_sub(LONG_HOLD) / HOLD_PER_QUEUE;
            let moved = (hold + queue * GAIN).saturating_sub(tolerated * GAIN);
            // A hold that grows as fast as time passes has already stopped every delivery.
            moved.min(hold + BEAT).min(MOST_EXTRA_HOLD)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hold_grows_while_a_queue_stands_and_ends_after_it() {
        let congestion = Congestion::default();
        let hold_after = |beats, queue| {
            (0..beats).for_each(|_| congestion.observe(queue));
            congestion.extra_hold(Duration::ZERO)
        };
        assert_eq!(hold_after(100, TOLERATED_QUEUE), Duration::ZERO);
        assert_eq!(hold_after(1, Duration::from_secs(5)), BEAT);
        let slight = TOLERATED_QUEUE + Duration::from_millis(1);
        assert!((LONG_HOLD..LONG_HOLD * 5 / 4).contains(&hold_after(1000, slight)));
        assert_eq!(hold_after(100, 10 * TOLERATED_QUEUE), MOST_EXTRA_HOLD);
        assert!(hold_after(20, Duration::ZERO) > MOST_EXTRA_HOLD / 2);
        assert_eq!(hold_after(300, Duration::ZERO), Duration::ZERO);
    }

    #[test]
    fn new_clients_pause_at_once_and_a_lull_does_not_let_them_all_in() {
        let congestion = Congestion::default();
        let pause_after = |beats, queue| {
            (0..beats).for_each(|_| congestion.observe(queue));
            congestion.admission_pause()
        };
        assert_eq!(pause_after(100, CROWDED_QUEUE), None);
        let first = pause_after(1, Duration::from_secs(5));
        assert_eq!(first, Some(LONGEST_PAUSE / PAUSE_RISE_BEATS));
        assert!(pause_after(100, Duration::from_secs(5)) <= Some(LONGEST_PAUSE));
        assert!(pause_after(10, Duration::ZERO) > Some(LONGEST_PAUSE / 2));
        assert_eq!(pause_after(100, Duration::ZERO), None);
    }
}
