use super::*;

const TUNING: Tuning = Tuning::DEFAULT;
const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

struct Shard {
    starts: Starts<u32>,
    now: Instant,
    /// Of every hundred packets.
    resent: u32,
}

impl Shard {
    fn new() -> Self {
        Self {
            starts: Starts::new(TUNING),
            now: Instant::now(),
            resent: 0,
        }
    }

    fn with_line(length: u32, waiting: Waiting) -> Self {
        let mut shard = Self::new();
        for client in 0..length {
            shard.join(client, waiting);
        }
        shard
    }

    /// From a host of its own.
    fn join(&mut self, client: u32, waiting: Waiting) -> Place {
        self.join_from(client, client, waiting)
    }

    fn join_from(&mut self, host: u32, client: u32, waiting: Waiting) -> Place {
        let place = self.starts.place(host.to_be_bytes().into(), self.now);
        self.starts.join(place, waiting, client);
        place
    }

    fn admit(&mut self) -> Vec<u32> {
        std::iter::from_fn(|| self.starts.admit(self.now)).collect()
    }

    fn hear(&mut self) -> Vec<u32> {
        std::iter::from_fn(|| self.starts.hear(self.now)).collect()
    }

    fn tick(&mut self, delays: Delays, are_busy: bool) {
        self.now += TUNING.tick;
        self.starts.count_packets(|_| Packets {
            sent: 100,
            resent: self.resent,
            are_overdue: false,
        });
        (self.starts).tick(self.now, TUNING.tick, delays, |_| are_busy);
    }

    /// Admits nobody.
    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.tick(link(0), false);
        }
    }

    /// Returns how many were admitted.
    fn run(&mut self, time: Duration, delays: Delays, are_busy: bool) -> usize {
        let (end, mut admitted) = (self.now + time, 0);
        while self.now < end {
            self.tick(delays, are_busy);
            admitted += self.admit().len();
        }
        admitted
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
    let repeated = shard.join(0, Waiting::New);
    shard.join(1, Waiting::Unknown);
    shard.join(2, Waiting::New);
    let moved = shard.join(3, Waiting::New);
    let gone = shard.join(4, Waiting::New);
    shard.starts.leave(gone);
    shard.starts.leave(repeated);
    shard.starts.join(repeated, Waiting::New, 0);
    shard.starts.join(moved, Waiting::Begun, 3);
    assert_eq!(shard.admit(), [3, 0, 1, 2]);
    assert_eq!(shard.starts.waiting(), 0);
}

#[test]
fn slow_starts_with_no_queue_widen_the_window_and_it_narrows_when_unused() {
    let mut shard = Shard::with_line(500, Waiting::New);
    assert_eq!(shard.admit().len(), TUNING.usual_window);
    shard.run(4 * SECOND, link(0), true);
    assert_eq!(shard.starts.waiting(), 0);
    shard.run(SECOND, link(0), false);
    assert_eq!(shard.starts.window(), TUNING.usual_window);
}

#[test]
fn a_standing_queue_narrows_the_window_but_shuts_nobody_out() {
    let mut shard = Shard::with_line(500, Waiting::New);
    shard.run(3 * TUNING.longest_start, link(500), true);
    let window = shard.starts.window();
    assert!((TUNING.least_window..2 * TUNING.least_window).contains(&window));
    let never_quiet = shard.run(5 * TUNING.longest_start, link(500), true);
    assert_eq!(never_quiet, 5 * window);
}

#[test]
fn a_queue_that_stood_before_anyone_started_narrows_nothing() {
    let window_after_resting_at = |millis| {
        let mut shard = Shard::new();
        shard.run(3 * SECOND, link(millis), false);
        for client in 0..5000 {
            shard.join(client, Waiting::New);
        }
        shard.run(10 * SECOND, link(55), false);
        shard.starts.window()
    };
    assert!(window_after_resting_at(55) > TUNING.usual_window);
    assert!(window_after_resting_at(0) < TUNING.usual_window / 2);
}

#[test]
fn only_losses_beside_a_queue_close_the_window_and_it_is_back_soon_after_them() {
    for (link_ms, resent, closes) in [(25, 20, true), (25, 1, false), (0, 20, false)] {
        let mut shard = Shard::with_line(50_000, Waiting::New);
        shard.resent = resent;
        shard.run(5 * SECOND, link(link_ms), false);
        assert_eq!(shard.starts.window() == 1, closes);
        shard.resent = 0;
        shard.run(TUNING.stale_after + SECOND / 2, link(0), false);
        assert!(shard.starts.window() >= TUNING.usual_window);
    }
}

#[test]
fn a_client_that_makes_no_call_loses_its_admission() {
    let mut shard = Shard::with_line(500, Waiting::New);
    let admitted = shard.admit();
    shard.wait(TUNING.quiet);
    assert_eq!(Vec::from_iter(shard.starts.lapsed()), admitted);

    let mut shard = Shard::with_line(1, Waiting::New);
    shard.admit();
    shard.tick(link(0), true);
    shard.wait(TUNING.quiet);
    assert_eq!((shard.starts.starting(), shard.starts.started()), (0, 1));
    assert_eq!(shard.starts.lapsed().count(), 0);
}

#[test]
fn a_shard_that_is_late_takes_nobody_for_quiet() {
    let mut shard = Shard::with_line(1, Waiting::New);
    shard.admit();
    let late = 5 * TUNING.quiet;
    (shard.starts).tick(shard.now + late, late, link(0), |_| false);
    assert_eq!(shard.starts.starting(), 1);
}

#[test]
fn a_late_apply_holds_the_window_at_its_usual_size() {
    let mut shard = Shard::with_line(5000, Waiting::New);
    let delays = Delays {
        apply: SECOND,
        ..Delays::default()
    };
    shard.run(10 * SECOND, delays, true);
    assert_eq!(shard.starts.window(), TUNING.usual_window);
}

#[test]
fn sessions_that_resume_give_their_slots_back_at_once() {
    let time_for = |waiting| {
        let mut shard = Shard::with_line(200, waiting);
        let began = shard.now;
        while !shard.admit().is_empty() || shard.starts.starting() > 0 {
            let was_idle = shard.starts.starting.iter().filter(|it| !it.has_called);
            let calling = Vec::from_iter(was_idle.map(|it| it.client));
            shard.now += TUNING.tick;
            (shard.starts).tick(shard.now, TUNING.tick, link(0), |it| calling.contains(it));
        }
        shard.now - began
    };
    assert!(2 * time_for(Waiting::Begun) < time_for(Waiting::New));
}

#[test]
fn a_session_is_heard_at_once_one_that_may_be_in_time_and_a_newcomer_never() {
    let mut shard = Shard::with_line(500, Waiting::New);
    shard.join(500, Waiting::Unknown);
    shard.join(501, Waiting::Pressing);
    assert_eq!(shard.hear(), [501]);
    shard.wait(TUNING.longest_greeting - TUNING.tick);
    assert_eq!(shard.hear(), [0; 0]);
    shard.wait(TUNING.tick);
    assert_eq!(shard.hear(), [500]);
    shard.wait(60 * SECOND);
    assert_eq!((shard.hear().len(), shard.starts.waiting()), (0, 500));
}

#[test]
fn few_hearings_are_under_way_and_in_a_late_line_its_two_ends_take_turns() {
    let mut shard = Shard::with_line(500, Waiting::Unknown);
    shard.wait(TUNING.longest_greeting);
    assert_eq!(shard.hear(), Vec::from_iter(0..TUNING.usual_window as u32));
    shard.starts.note_opened(|&client| client == 7);
    shard.join(500, Waiting::Pressing);
    assert_eq!(shard.hear(), [500, 32]);
    shard.wait(TUNING.patience);
    assert_eq!(shard.hear()[..4], [33, 499, 34, 498]);
}

#[test]
fn a_flood_from_one_host_waits_behind_itself() {
    for waiting in [Waiting::Unknown, Waiting::New, Waiting::Begun] {
        let mut shard = Shard::new();
        for _ in 0..5000 {
            shard.join_from(0, 0, waiting);
        }
        shard.wait(3 * TUNING.quiet);
        shard.join(1, waiting);
        shard.wait(TUNING.tick);
        assert_eq!(shard.admit()[..6], [0, 0, 0, 0, 1, 0]);
    }
}

#[test]
fn a_host_that_is_served_from_the_back_does_not_stay_there() {
    let mut shard = Shard::with_line(100, Waiting::Unknown);
    shard.wait(TUNING.patience);
    for _ in 0..100 {
        shard.join_from(1000, 1000, Waiting::Unknown);
    }
    shard.wait(TUNING.tick);
    shard.join(100, Waiting::Unknown);
    assert_eq!(shard.admit()[..2], [100, 1000]);
}

#[test]
fn a_few_clients_of_one_host_keep_their_places() {
    let mut shard = Shard::new();
    for client in 0..20 {
        shard.join_from(client / 2, client, Waiting::New);
        shard.wait(TUNING.quiet);
    }
    assert_eq!(shard.admit(), Vec::from_iter(0..20));
}
