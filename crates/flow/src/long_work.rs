//! A window on long work: reads that need a worker, and replies that need the link for a while.
//!
//! If all of it began at once, or all in order of arrival, each piece would end just after its caller
//! had given up, and be asked for again. So a [`Gate`] lets only as much be under way as has lately
//! been finished, which is what can finish soon. The rest waits in line, for half of its caller's time
//! at most, so whatever begins still has the other half.
//!
//! ```text
//! lists of 2 MB on a link of 25 MB/s: 12 end in a second, so about 8 are under way, for 0.7 s each
//! ```
//!
//! A call that leaves the line unserved leaves its place to its connection's next one.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use crate::{
    Ticket, Tuning,
    line::{Line, Tickets},
};

const TUNING: Tuning = Tuning::DEFAULT;

/// A shorter reply leaves in TCP's first burst, and does not wait.
const LONG_REPLY_BYTES: usize = 16 << 10;
/// No reply weighs more, and two of these may always be under way. So one never shuts the gate.
const HEAVIEST_REPLY_BYTES: usize = 1 << 20;
/// A reply that takes longer while the node has room is held up by its own client's path.
const USUAL_SENDING: Duration = Duration::from_millis(250);
/// Even on a full link, a client with a slow path of its own gives up its place after this long.
const LONGEST_SENDING: Duration = Duration::from_secs(5);
/// For how long an address counts as slow after a reply to it was.
const SLOW_FOR: Duration = Duration::from_secs(60);
/// The bounds of the reads under way, for each worker. A place changes hands on a shard, so quick
/// reads need many to keep a worker busy.
const READS_PER_WORKER: [usize; 2] = [2, 64];

/// A node's. `T` stands for a call that waits.
#[derive(Debug)]
pub struct Gate<T> {
    /// The bounds of the weight that may be under way.
    least: usize,
    most: usize,
    under_way: usize,
    /// The weight that has been finished, fading away over [`Tuning::memory`], as of that time.
    finished: (f64, Instant),
    tickets: Tickets,
    line: Line<(usize, T)>,
}

/// A connection's place in one gate's line, and how much time the call had that earned it. Only one
/// of its calls may stand in that line at a time. Forget the place once one has begun.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seniority(Option<(Ticket, Duration)>);

/// How long a call that has so much time left may wait to begin.
pub fn patience(time_left: Duration) -> Duration {
    time_left / 2
}

/// `None` if a reply of this many bytes need not pass the gate.
pub fn reply_weight(len: usize) -> Option<usize> {
    (len >= LONG_REPLY_BYTES).then(|| len.min(HEAVIEST_REPLY_BYTES))
}

impl<T> Gate<T> {
    /// Each read weighs 1.
    pub fn for_reads(workers: usize, now: Instant) -> Self {
        let [least, most] = READS_PER_WORKER.map(|reads| reads * workers);
        Self::new(least, most, now)
    }

    pub fn for_replies(lane: Lane, now: Instant) -> Self {
        let heaviest = if lane == Lane::Usual { 2 } else { 1 };
        Self::new(heaviest * HEAVIEST_REPLY_BYTES, usize::MAX, now)
    }

    pub fn new(least: usize, most: usize, now: Instant) -> Self {
        Self {
            least,
            most,
            under_way: 0,
            finished: (0.0, now),
            tickets: Tickets::default(),
            line: Line::new(),
        }
    }

    /// Begins work, unless it must [`Gate::join`] the line.
    pub fn try_begin(&mut self, weight: usize, now: Instant) -> bool {
        let begins = self.line.is_empty() && self.has_room(now);
        self.under_way += weight * usize::from(begins);
        begins
    }

    /// Clients repeat a refused call within what is left of its deadline. Such a call goes to the back,
    /// or the head of a long line would always be about to give up.
    pub fn join(
        &mut self,
        waiter: T,
        weight: usize,
        time_left: Duration,
        seniority: &mut Seniority,
        now: Instant,
    ) -> Ticket {
        let new = self.tickets.issue(now);
        let (kept, most_time) = seniority.0.get_or_insert((new, time_left));
        *most_time = time_left.max(*most_time);
        let is_fresh = time_left >= *most_time / 4 * 3;
        let ticket = if is_fresh { *kept } else { new };
        self.line.insert(ticket, (weight, waiter));
        ticket
    }

    /// False if its work has begun, and so must [`Gate::end`].
    pub fn leave(&mut self, ticket: Ticket) -> bool {
        self.line.remove(&ticket).is_some()
    }

    /// Take every [`Gate::next`] after this. Nothing else makes room.
    pub fn end(&mut self, weight: usize, is_finished: bool, now: Instant) {
        self.under_way -= weight;
        if is_finished {
            self.finished = (self.lately_finished(now) + weight as f64, now);
        }
    }

    /// Begins the work of the first in line, if there is room.
    pub fn next(&mut self, now: Instant) -> Option<T> {
        let (_, (weight, waiter)) = self.has_room(now).then(|| self.line.pop_first())??;
        self.under_way += weight;
        Some(waiter)
    }

    pub fn waiting(&self) -> usize {
        self.line.len()
    }

    fn has_room(&self, now: Instant) -> bool {
        self.under_way < (self.lately_finished(now) as usize).clamp(self.least, self.most)
    }

    fn lately_finished(&self, now: Instant) -> f64 {
        let (weight, at) = self.finished;
        weight * TUNING.fading(now.saturating_duration_since(at))
    }
}

/// A long reply takes the first of these that is [open](Congestion::opens) to it and has room. Each has a
/// [`Gate`] of its own, so slow clients that fill the usual one do not hold everybody up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Usual,
    /// For replies that are much lighter than those that were given up.
    Light,
    /// For addresses that have not lately been slow.
    Quick,
    /// For connections whose own path is not that of the slow ones, with which they may share an address.
    Near,
}

/// What is known of the way to one client.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    pub address: IpAddr,
    pub round_trip: Duration,
    /// Whether the connection's last long reply [was quick](is_quick).
    pub was_quick: bool,
}

/// Whether a reply that took so long was not held up on its way.
pub fn is_quick(age: Duration) -> bool {
    age < USUAL_SENDING
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Usual, Self::Light, Self::Quick, Self::Near];
}

/// Tells whether replies are slow because there are too many, or because their clients are far away.
#[derive(Debug, Default)]
pub struct Congestion {
    queue_seen: Option<Instant>,
    /// When a client last gave up on a slow reply, or the line that has stood since was last seen.
    /// This shows a full shard too, and a queue that no ping passes through.
    harm_seen: Option<Instant>,
    /// The weight of the lightest reply that has been given up since that began.
    lightest_harmed: usize,
    /// When a reply to each was last seen to be slow.
    slow_clients: HashMap<IpAddr, Instant>,
    /// That of the reply that was last seen to be slow.
    slow_round_trip: Duration,
}

/// What becomes of the place of a reply that is still on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    Kept,
    /// It counts as finished, since it takes nothing from others.
    Excused,
    Forfeited,
}

impl Congestion {
    /// A client has given up on a reply that had been on its way for so long.
    pub fn note_abandoned(&mut self, age: Duration, weight: usize, now: Instant) {
        if age > USUAL_SENDING {
            self.lightest_harmed = match is_recent(self.harm_seen, now) {
                true => self.lightest_harmed.min(weight),
                false => weight,
            };
            self.harm_seen = Some(now);
        }
    }

    /// A reply is still on its `path` at this `age`.
    pub fn note_under_way(&mut self, path: Path, age: Duration, now: Instant) {
        if !is_quick(age) {
            self.slow_round_trip = path.round_trip;
            let slow = &mut self.slow_clients;
            if slow.len() == slow.capacity() {
                slow.retain(|_, at| now < *at + SLOW_FOR);
                slow.reserve(slow.len());
            }
            slow.insert(path.address, now);
        }
    }

    /// Whether a reply of this `weight` may take `lane`. With no queue on the `link`, those that were
    /// given up may have had slow paths of their own, and say nothing of other replies.
    pub fn opens(
        &self,
        lane: Lane,
        (path, weight): (Path, usize),
        link: Duration,
        now: Instant,
    ) -> bool {
        let has_queue = link > TUNING.tolerated || is_recent(self.queue_seen, now);
        let is_in_doubt = !has_queue && is_recent(self.harm_seen, now);
        let is_slow =
            || (self.slow_clients.get(&path.address)).is_some_and(|&at| now < at + SLOW_FOR);
        match lane {
            Lane::Usual => true,
            Lane::Light => is_in_doubt && weight < self.lightest_harmed / 4,
            Lane::Quick => is_in_doubt && !is_slow(),
            Lane::Near => {
                is_in_doubt && (path.was_quick || path.round_trip < self.slow_round_trip / 4)
            }
        }
    }

    /// Judges a reply of this `age`. `link` is the link's standing delay, and so many replies are `waiting`.
    pub fn judge(&mut self, age: Duration, link: Duration, waiting: usize, now: Instant) -> Tenure {
        let is_recent = |at: &Instant| is_recent(Some(*at), now);
        let or_now = |at, goes_on| if goes_on { now } else { at };
        self.queue_seen = match link > TUNING.tolerated {
            true => Some(now),
            false => self.queue_seen.filter(is_recent),
        };
        self.harm_seen = (self.harm_seen.filter(is_recent)).map(|at| or_now(at, waiting > 0));
        match self.queue_seen.or(self.harm_seen) {
            None if age >= USUAL_SENDING => Tenure::Excused,
            Some(_) if age >= LONGEST_SENDING => Tenure::Forfeited,
            _ => Tenure::Kept,
        }
    }
}

fn is_recent(seen: Option<Instant>, now: Instant) -> bool {
    seen.is_some_and(|at| now < at + TUNING.stale_after)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const NEAR: Path = path(1, 1);
    const FAR: Path = path(2, 100);

    const fn path(host: u8, round_trip_ms: u64) -> Path {
        Path {
            address: IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, host)),
            round_trip: Duration::from_millis(round_trip_ms),
            was_quick: false,
        }
    }

    #[test]
    fn a_repeated_call_keeps_its_place_unless_its_time_is_running_out() {
        let (now, mut places) = (Instant::now(), [Seniority::default(); 3]);
        let mut gate = Gate::new(1, usize::MAX, now);
        assert!(gate.try_begin(9, now) && !gate.try_begin(1, now));
        for client in [0, 1] {
            let ticket = gate.join(client, 1, 5 * SECOND, &mut places[client], now);
            assert!(gate.leave(ticket));
        }
        for (client, seconds) in [(2, 5), (0, 2), (1, 5)] {
            gate.join(client, 1, seconds * SECOND, &mut places[client], now);
        }
        gate.end(9, true, now);
        assert!(std::iter::from_fn(|| gate.next(now)).eq([1, 2, 0]));
    }

    #[test]
    fn heavy_replies_that_are_given_up_hold_no_light_ones_back_unless_the_link_is_full() {
        let (now, mut congestion) = (Instant::now(), Congestion::default());
        let (light, heavy) = (LONG_REPLY_BYTES, HEAVIEST_REPLY_BYTES);
        congestion.note_abandoned(SECOND, heavy, now);
        assert!(congestion.opens(Lane::Light, (FAR, light), Duration::ZERO, now));
        assert!(!congestion.opens(Lane::Light, (FAR, heavy), Duration::ZERO, now));
        assert!(!congestion.opens(Lane::Light, (FAR, light), SECOND, now));
        congestion.note_abandoned(SECOND, light, now);
        assert!(!congestion.opens(Lane::Light, (FAR, light), Duration::ZERO, now));
    }

    #[test]
    fn slow_addresses_hold_no_others_back_unless_the_link_is_full() {
        let (start, mut congestion) = (Instant::now(), Congestion::default());
        congestion.note_under_way(FAR, SECOND, start);
        congestion.note_under_way(NEAR, USUAL_SENDING / 2, start);
        let mut is_quick = |client, link, now| {
            congestion.note_abandoned(SECOND, HEAVIEST_REPLY_BYTES, now);
            congestion.opens(Lane::Quick, (client, HEAVIEST_REPLY_BYTES), link, now)
        };
        assert!(is_quick(NEAR, Duration::ZERO, start));
        assert!(!is_quick(NEAR, SECOND, start));
        assert!(!is_quick(FAR, Duration::ZERO, start));
        assert!(is_quick(FAR, Duration::ZERO, start + SLOW_FOR));
    }

    #[test]
    fn a_slow_address_holds_no_connection_back_that_is_nearer_or_was_quick() {
        let (now, mut congestion) = (Instant::now(), Congestion::default());
        congestion.note_under_way(FAR, SECOND, now);
        congestion.note_abandoned(SECOND, HEAVIEST_REPLY_BYTES, now);
        let opens =
            |path, link| congestion.opens(Lane::Near, (path, HEAVIEST_REPLY_BYTES), link, now);
        let proven = Path {
            was_quick: true,
            ..FAR
        };
        for path in [path(2, 20), proven] {
            assert!(opens(path, Duration::ZERO) && !opens(path, SECOND));
        }
        assert!(!opens(path(2, 30), Duration::ZERO));
    }

    #[test]
    fn a_slow_reply_keeps_its_place_only_while_there_are_signs_of_too_many() {
        let (start, mut congestion) = (Instant::now(), Congestion::default());
        congestion.note_abandoned(SECOND, 1, start);
        let mut judge = |second: u32, age, link_ms, waiting| {
            let link = Duration::from_millis(link_ms);
            congestion.judge(age, link, waiting, start + second * SECOND)
        };
        assert!((0..9).all(|second| judge(second, SECOND, 0, 1) == Tenure::Kept));
        assert_eq!(judge(9, SECOND, 0, 0), Tenure::Kept);
        assert_eq!(judge(10, SECOND, 0, 1), Tenure::Excused);
        assert_eq!(judge(11, SECOND, 10, 1), Tenure::Kept);
        assert_eq!(judge(12, LONGEST_SENDING, 0, 1), Tenure::Forfeited);
        assert_eq!(judge(13, SECOND, 0, 1), Tenure::Excused);
    }
}
