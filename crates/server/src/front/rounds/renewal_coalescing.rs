//! Reads periodic lease renewals in batches, so that each does not wake the shard by itself.
//!
//! On a shard with many sessions a renewal waits for the next round anyway. So shortly before one is
//! expected, its socket is *muted*: `SO_RCVLOWAT` is set just above a renewal's length. The renewal
//! then waits in the kernel, while any longer request still wakes the shard at once. Just before each
//! round, the muted sockets that hold any bytes are unmuted, upon which Linux reports them as readable
//! (since version 4.18).
//!
//! A wrong guess costs little. An unexpected renewal wakes the shard as usual, and a frame that is no
//! longer than a renewal, such as a ping, waits for one round at most.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Weak,
    time::{Duration, Instant},
};

use tokio::{sync::Notify, time::sleep_until};

/// Sockets are read this long before a round, so that their renewals are in time for it.
const LEAD: Duration = Duration::from_millis(2);
/// A socket is muted for this many rounds, of which the middle one is expected to bring its renewal.
const MUTED_ROUNDS: u64 = 3;
/// While clients start, rounds leave early and take periodic renewals along, which muting would delay.
/// So no socket is muted for this many sweeps after such a round.
const SWEEPS_AFTER_HURRY: u64 = 4;
/// With fewer renewals for each round, too few wake-ups are saved, and rounds may leave at once.
const MIN_RENEWALS: usize = 4;
/// No sweep mutes more sockets than this. A shard with so many renewals hardly sleeps anyway.
const MAX_RENEWALS: usize = 256;
/// Renewals are expected only at these intervals, so a socket is muted for a small part of its time.
const INTERVALS: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

/// A socket on which renewals arrive.
pub(crate) trait Mute {
    /// Returns false if the socket is in use, and so was left as it is.
    fn mute(&self) -> bool;
    /// Whether the socket is still muted, and nothing has arrived.
    fn is_silent(&self) -> bool;
    fn unmute(&self);
}

pub(crate) struct RenewalCoalescer {
    spacing: Duration,
    /// The time of sweep number 0.
    origin: Instant,
    /// The sockets to mute, by the number of the sweep that does so.
    expected: RefCell<BTreeMap<u64, Vec<Weak<dyn Mute>>>>,
    /// The muted sockets, each with the number of the sweep that unmutes it in any case.
    muted: Cell<Vec<(u64, Weak<dyn Mute>)>>,
    /// The number of the first sweep that may mute a socket.
    mutes_from: Cell<u64>,
    has_work: Notify,
}

impl RenewalCoalescer {
    /// Rounds start at `next_round`, and every `spacing` after that.
    pub fn new(next_round: Instant, spacing: Duration) -> Self {
        Self {
            spacing,
            origin: next_round + spacing - LEAD,
            expected: RefCell::default(),
            muted: Cell::default(),
            mutes_from: Cell::new(0),
            has_work: Notify::new(),
        }
    }

    /// Notes a renewal that was read at `read_at`, `interval` after the one before it.
    pub fn expect_next(&self, socket: Weak<dyn Mute>, read_at: Instant, interval: Duration) {
        if !INTERVALS.contains(&interval) {
            return;
        }
        // A renewal that a sweep found is read just after it, and arrived in the round before.
        let sweep = self.last_sweep_before(read_at + interval - self.spacing * 3 / 2);
        let mut expected = self.expected.borrow_mut();
        let overdue = self.last_sweep_before(read_at);
        while let Some(first) = expected.first_entry().filter(|it| *it.key() < overdue) {
            first.remove();
        }
        let sockets = expected.entry(sweep).or_default();
        if sockets.len() < MAX_RENEWALS {
            sockets.push(socket);
        }
        if sockets.len() == MIN_RENEWALS {
            self.has_work.notify_one();
        }
    }

    pub fn note_hurried_round(&self, now: Instant) {
        let next_sweep = self.last_sweep_before(now) + 1;
        self.mutes_from.set(next_sweep + SWEEPS_AFTER_HURRY);
    }

    pub async fn run(&self) {
        loop {
            let sweep = self.last_sweep_before(Instant::now());
            if self.sweep(sweep) {
                let since_origin = self.spacing.as_nanos() as u64 * (sweep + 1);
                sleep_until((self.origin + Duration::from_nanos(since_origin)).into()).await;
            } else {
                self.has_work.notified().await;
            }
        }
    }

    fn last_sweep_before(&self, time: Instant) -> u64 {
        ((time - self.origin).as_nanos() / self.spacing.as_nanos()) as u64
    }

    /// Returns whether a later sweep has anything to do.
    fn sweep(&self, number: u64) -> bool {
        let mut muted = self.muted.take();
        muted.retain(|(last_sweep, socket)| {
            socket.upgrade().is_some_and(|socket| {
                let stays = number < *last_sweep && socket.is_silent();
                if !stays {
                    socket.unmute();
                }
                stays
            })
        });
        let mut expected = self.expected.borrow_mut();
        while let Some(first) = expected.first_entry().filter(|it| *it.key() <= number) {
            let (due, sockets) = first.remove_entry();
            if due == number && number >= self.mutes_from.get() && sockets.len() >= MIN_RENEWALS {
                let mutes = |socket: &Weak<dyn Mute>| socket.upgrade().is_some_and(|it| it.mute());
                let sockets = sockets.into_iter().filter(mutes);
                muted.extend(sockets.map(|socket| (number + MUTED_ROUNDS, socket)));
            }
        }
        let has_work = !muted.is_empty() || expected.values().any(|it| it.len() >= MIN_RENEWALS);
        self.muted.set(muted);
        has_work
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    const SPACING: Duration = Duration::from_millis(30);

    #[derive(Default)]
    struct FakeSocket {
        is_muted: Cell<bool>,
        has_bytes: Cell<bool>,
    }

    impl Mute for FakeSocket {
        fn mute(&self) -> bool {
            !self.is_muted.replace(true)
        }

        fn is_silent(&self) -> bool {
            self.is_muted.get() && !self.has_bytes.get()
        }

        fn unmute(&self) {
            self.is_muted.set(false);
        }
    }

    /// Sockets whose renewals were read in sweep 0, a hundred rounds after the ones before.
    fn expecting(count: usize) -> (RenewalCoalescer, Vec<Rc<FakeSocket>>) {
        let coalescer = RenewalCoalescer::new(Instant::now(), SPACING);
        let sockets: Vec<Rc<FakeSocket>> = (0..count).map(|_| Rc::default()).collect();
        for socket in sockets.iter().map(Rc::downgrade) {
            coalescer.expect_next(socket, coalescer.origin, 100 * SPACING);
        }
        (coalescer, sockets)
    }

    #[test]
    fn a_socket_is_muted_only_around_its_renewal_and_until_bytes_arrive() {
        let (coalescer, sockets) = expecting(MIN_RENEWALS);
        for sweep in 1..=101 {
            sockets[0].has_bytes.set(sweep >= 99);
            assert_eq!(coalescer.sweep(sweep), sweep < 101);
            assert_eq!(sockets[0].is_muted.get(), sweep == 98);
            assert_eq!(sockets[1].is_muted.get(), (98..101).contains(&sweep));
        }
    }

    #[test]
    fn a_shard_that_misses_sweeps_leaves_no_socket_muted() {
        for last_in_time in [97, 98] {
            let (coalescer, sockets) = expecting(MIN_RENEWALS);
            coalescer.sweep(last_in_time);
            assert!(!coalescer.sweep(500));
            assert!(sockets.iter().all(|socket| !socket.is_muted.get()));
        }
    }

    #[test]
    fn no_socket_is_muted_while_rounds_leave_early() {
        for (hurried_in, is_muted) in [(90, true), (97, false)] {
            let (coalescer, sockets) = expecting(MIN_RENEWALS);
            coalescer.note_hurried_round(coalescer.origin + hurried_in * SPACING);
            coalescer.sweep(98);
            assert_eq!(sockets[0].is_muted.get(), is_muted);
        }
    }

    #[test]
    fn a_few_sessions_are_never_muted_and_need_no_sweeps() {
        let (coalescer, sockets) = expecting(MIN_RENEWALS - 1);
        assert!((1..200).all(|sweep| !coalescer.sweep(sweep) && !sockets[0].is_muted.get()));
    }
}
