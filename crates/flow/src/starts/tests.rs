use super::*;

const TUNING: Tuning = Tuning::DEFAULT;
const MS: Duration = Duration::from_millis(1);

struct Shard {
    starts: Starts<usize>,
    now: Instant,
}

impl Shard {
    fn new() -> Self {
        Self {
            starts: Starts::new(TUNING),
            now: Instant::now(),
        }
    }

    fn join(&mut self, client: usize, waiting: Waiting) -> Ticket {
        let ticket = self.starts.ticket(self.now);
        self.starts.join(ticket, waiting, client);
        ticket
    }

    fn admit(&mut self) -> Vec<usize> {
        std::iter::from_fn(|| self.starts.admit(self.now, false)).collect()
    }

    /// Returns how many were admitted.
    fn run(&mut self, time: Duration, delays: Delays, are_busy: bool) -> usize {
        let (end, mut admitted) = (self.now + time, 0);
        while self.now < end {
            self.now += TUNING.tick;
            self.starts
                .tick(self.now, TUNING.tick, delays, |_| are_busy);
            admitted += self.admit().len();
        }
        admitted
    }

    fn with_line(length: usize) -> Self {
        let mut shard = Self::new();
        for client in 0..length {
            shard.join(client, Waiting::WithCall);
        }
        shard
    }
}

fn link(millis: u32) -> Delays {
    Delays {
        link: millis * MS,
        ..Delays::default()
    }
}

#[test]
fn an_instance_that_has_begun_goes_first_and_a_repeated_call_keeps_its_place() {
    let mut shard = Shard::new();
    let repeated = shard.join(0, Waiting::WithCall);
    shard.join(1, Waiting::ForGreeting);
    shard.join(2, Waiting::WithCall);
    let moved = shard.join(3, Waiting::WithCall);
    let gone = shard.join(4, Waiting::WithCall);
    shard.starts.leave(gone);
    shard.starts.leave(repeated);
    shard.starts.join(repeated, Waiting::WithCall, 0);
    shard.starts.join(moved, Waiting::Begun, 3);
    assert_eq!(shard.admit(), [3, 0, 1, 2]);
}

#[test]
fn slow_starts_with_no_queue_widen_the_window_and_it_narrows_when_unused() {
    let mut shard = Shard::with_line(500);
    assert_eq!(shard.admit().len(), TUNING.usual_window);
    shard.run(1560 * MS, link(0), true);
    assert_eq!(shard.starts.waiting(), 0);
    shard.run(1000 * MS, link(0), false);
    assert_eq!(shard.starts.window(), TUNING.usual_window);
}

#[test]
fn a_standing_queue_narrows_the_window_but_shuts_nobody_out() {
    let mut shard = Shard::with_line(500);
    shard.run(2 * TUNING.longest_start, link(500), true);
    let never_quiet = shard.run(5 * TUNING.longest_start, link(500), true);
    assert_eq!(never_quiet, 5 * TUNING.least_window);
    let quick = shard.run(5 * (TUNING.quiet + 1000 * MS), link(500), false);
    assert_eq!(quick, 5 * TUNING.least_window);
}

#[test]
fn after_a_long_pass_only_the_least_window_is_open() {
    let Shard { mut starts, now } = Shard::with_line(500);
    let admitted = std::iter::from_fn(|| starts.admit(now, true));
    assert_eq!(admitted.count(), TUNING.least_window);
}

#[test]
fn a_client_that_makes_no_call_loses_its_admission_and_widens_nothing() {
    let mut shard = Shard::with_line(500);
    let admitted = shard.admit();
    shard.run(TUNING.quiet, link(0), false);
    assert_eq!(Vec::from_iter(shard.starts.lapsed()), admitted);
    assert_eq!(shard.starts.window(), TUNING.usual_window);

    let mut shard = Shard::with_line(1);
    shard.admit();
    shard.run(TUNING.tick, link(0), true);
    shard.run(TUNING.quiet, link(0), false);
    assert_eq!(shard.starts.starting(), 0);
    assert_eq!(shard.starts.lapsed().count(), 0);
}

#[test]
fn a_shard_that_is_late_takes_nobody_for_quiet() {
    let mut shard = Shard::with_line(1);
    shard.admit();
    let late = 5 * TUNING.quiet;
    shard
        .starts
        .tick(shard.now + late, late, link(0), |_| false);
    assert_eq!(shard.starts.starting(), 1);
}

#[test]
fn a_slow_node_greets_late_and_a_hiccup_does_not_count() {
    let mut shard = Shard::new();
    shard.run(TUNING.tick, link(5000), false);
    assert_eq!(shard.starts.greeting_delay(), Duration::ZERO);
    shard.run(5000 * MS, link(60), false);
    shard.join(0, Waiting::ForGreeting);
    shard.join(1, Waiting::WithCall);
    assert_eq!(shard.admit(), [1]);
    assert_eq!(shard.run(1000 * MS, link(60), false), 0);
    assert_eq!(shard.run(200 * MS, link(60), false), 1);
}

#[test]
fn nobody_waits_for_a_greeting_for_longer_than_a_session_can() {
    let mut shard = Shard::with_line(500);
    shard.join(500, Waiting::ForGreeting);
    shard.run(TUNING.longest_greeting - TUNING.tick, link(500), true);
    assert_eq!(shard.starts.overdue_greeting(shard.now), None);
    shard.run(TUNING.tick, link(500), true);
    assert_eq!(shard.starts.overdue_greeting(shard.now), Some(500));
}

#[test]
fn only_a_long_line_at_a_full_link_or_a_lagging_node_is_worth_leaving() {
    let is_worth_leaving = |time, link, shard, apply| {
        let (mut node, delays) = (Shard::with_line(500), Delays { link, shard, apply });
        node.run(time, delays, true);
        node.starts.is_worth_leaving(node.now)
    };
    let (long, slow, none) = (2 * TUNING.patience, 50 * MS, Duration::ZERO);
    assert!(is_worth_leaving(long, slow, none, none));
    assert!(is_worth_leaving(long, none, none, slow));
    assert!(!is_worth_leaving(long, none, slow, none));
    assert!(!is_worth_leaving(TUNING.patience / 2, slow, none, none));
}

#[test]
fn a_badly_linked_node_greets_last_but_holds_up_no_call() {
    let mut shard = Shard::new();
    shard.starts.is_badly_linked = true;
    shard.join(0, Waiting::ForGreeting);
    shard.join(1, Waiting::WithCall);
    assert_eq!(shard.admit(), [1]);
    let almost = TUNING.longest_greeting - TUNING.tick;
    assert_eq!(shard.run(almost, link(0), true), 0);
    assert_eq!(shard.run(TUNING.tick, link(0), true), 1);
}

#[test]
fn only_heavy_losses_beside_a_queue_take_the_window_below_its_least_and_not_for_good() {
    for (link_ms, resent, window) in [
        (65, 20, 1),
        (65, 2, TUNING.least_window),
        (0, 20, TUNING.usual_window),
    ] {
        let mut shard = Shard::with_line(5000);
        for _ in 0..200 {
            shard.starts.count_packets(|_| Packets {
                sent: 100,
                resent,
                are_overdue: false,
            });
            shard.run(TUNING.tick, link(link_ms), false);
        }
        assert_eq!(shard.starts.window(), window);
        shard.run(30_000 * MS, link(0), false);
        assert_eq!(shard.starts.window(), TUNING.usual_window);
    }
}
