//! Every number that the scheduler goes by, and how they must relate.

use std::time::Duration;

/// The server runs [`Tuning::DEFAULT`]. The simulator varies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// How often the signals are read and the loops move.
    pub tick: Duration,
    /// Averages reach this far back, and the window changes by its room in this time.
    pub memory: Duration,
    /// A queue stands if so many waits in a row have shown it, over as many ticks.
    pub standing_waits: u32,
    /// A node whose peers have gone must not go on believing its last figure.
    pub stale_after: Duration,
    /// A busy network or host delays everything by this much without being full.
    pub tolerated: Duration,
    /// At this standing delay, events have no more to give.
    pub crowded: Duration,
    /// Past this one, starting more clients only makes each start slower.
    pub crowded_link: Duration,
    /// The same for the shard's tasks, which work in long steps.
    pub crowded_work: Duration,
    /// A full link may lose one packet in so many.
    pub packets_per_loss: u32,

    /// The slots that the window gains in each [`Self::memory`], however long the queues are.
    pub least_window: usize,
    /// Where the window rests between storms, and the hearings that may be under way.
    pub usual_window: usize,
    /// A client that has asked for nothing for this long has finished starting.
    pub quiet: Duration,
    /// One that never stops asking gives up its place after this long.
    pub longest_start: Duration,
    /// A client may be bringing a session from a failed node, and cannot say so until it is greeted.
    /// At 3 s, simulated sessions of 8 s were lost. And `etcdctl` allows 2 s for connecting.
    pub longest_greeting: Duration,
    /// How long a client that does not wait in silence may be expected to stay.
    pub patience: Duration,

    /// The hold while clients start.
    pub usual_hold: Duration,
    /// The part of its time that a shard tries to keep idle, by holding events longer.
    pub spare_percent: u32,
    /// Sessions of the usual length renew within this, and events that leave with the answer cost
    /// no packet at all.
    pub longest_hold: Duration,
    /// Deliveries in each hold that need not wait for it, so that a few watchers never do.
    pub early_deliveries: u32,
    /// A connection with no more than this is likely a monitor or a controller, not one of a fleet.
    pub few_watches: usize,

    /// The admissions in a pass, the hearings, and the deliveries.
    pub usual_turns: usize,
    /// No pass has more deliveries than this, however long it is.
    pub most_turns: usize,
    /// However long a pass is, it earns a delivery for each of these.
    pub slowest_delivery: Duration,
    /// Between ended connections. Clearing one away can mean a write, such as a candidate's
    /// withdrawal, and a dead fleet's would all stand ahead of the new fleet's.
    pub teardown_spacing: Duration,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        tick: Duration::from_millis(20),
        memory: Duration::from_millis(640),
        standing_waits: 3,
        stale_after: Duration::from_secs(2),
        tolerated: Duration::from_millis(3),
        crowded: Duration::from_millis(20),
        crowded_link: Duration::from_millis(30),
        crowded_work: Duration::from_millis(250),
        packets_per_loss: 50,
        least_window: 4,
        usual_window: 32,
        quiet: Duration::from_millis(100),
        longest_start: Duration::from_secs(2),
        longest_greeting: Duration::from_millis(1800),
        patience: Duration::from_secs(1),
        usual_hold: Duration::from_millis(160),
        spare_percent: 25,
        longest_hold: Duration::from_secs(3),
        early_deliveries: 128,
        few_watches: 4,
        usual_turns: 3,
        most_turns: 64,
        slowest_delivery: Duration::from_millis(1),
        teardown_spacing: Duration::from_micros(400),
    }
    .checked();

    pub(crate) fn standing(&self) -> Duration {
        self.tick * self.standing_waits
    }

    /// What is left of an average's past once this long has `passed`.
    pub(crate) fn fading(&self, passed: Duration) -> f64 {
        (-passed.div_duration_f64(self.memory)).exp()
    }

    /// Panics if the values contradict each other, which for a constant is at compile time.
    pub const fn checked(self) -> Self {
        const fn less(a: Duration, b: Duration) -> bool {
            a.as_nanos() < b.as_nanos()
        }
        assert!(
            less(self.tolerated, self.crowded) && less(self.tolerated, self.crowded_link),
            "events give way before new clients do"
        );
        assert!(
            less(self.crowded, self.quiet) && less(self.tick, self.quiet),
            "a client that waits for a crowded shard must not pass for one that has finished"
        );
        assert!(less(self.quiet, self.longest_start));
        assert!(
            less(self.quiet, self.longest_greeting),
            "a limit must leave room for the wait that it limits"
        );
        assert!(less(self.usual_hold, self.longest_hold));
        assert!(0 < self.least_window && self.least_window <= self.usual_window);
        assert!(0 < self.usual_turns && self.usual_turns <= self.most_turns);
        assert!(0 < self.early_deliveries);
        self
    }
}
