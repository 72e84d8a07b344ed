use super::*;

const TUNING: Tuning = Tuning::DEFAULT;
const MS: Duration = Duration::from_millis(1);

/// With a queue of so many milliseconds on the link, a shard so many percent busy, and so many starts.
fn hold_after(deliveries: &mut Deliveries<usize>, ticks: u32, load: [u32; 3]) -> u128 {
    let [link, busy, starts] = load;
    let busy = f64::from(busy) / 100.0;
    (0..ticks).for_each(|_| deliveries.tick(TUNING.tick, link * MS, busy, starts.into()));
    deliveries.hold(Wait::Long).as_millis()
}

fn released(deliveries: &mut Deliveries<usize>, now: Instant) -> Vec<usize> {
    std::iter::from_fn(|| deliveries.next(now)).collect()
}

#[test]
fn the_hold_follows_the_queue_up_quickly_and_down_slowly() {
    let deliveries = &mut Deliveries::new(TUNING, Instant::now());
    assert_eq!(hold_after(deliveries, 100, [3, 75, 0]), 0);
    assert_eq!(hold_after(deliveries, 1, [5000, 0, 0]), 20);
    assert_eq!(hold_after(deliveries, 1, [0, 0, 50]), 160);
    let slight = hold_after(deliveries, 10_000, [4, 0, 0]);
    assert!((990..=1000).contains(&slight), "a slight queue: {slight}");
    assert!(deliveries.hold(Wait::Brief) < 200 * MS);
    assert_eq!(hold_after(deliveries, 200, [0, 100, 0]), 3000);
    assert_eq!(hold_after(deliveries, 200, [50, 0, 0]), 3000);
    assert_eq!(hold_after(deliveries, 200, [0, 0, 0]), 2000);
    assert_eq!(hold_after(deliveries, 400, [0, 0, 0]), 0);
    assert_eq!(hold_after(deliveries, 1, [0, 0, 1]), 20, "a lone start");
}

#[test]
fn a_fleet_waits_for_the_hold_and_a_monitor_beside_it_does_not() {
    let start = Instant::now();
    let deliveries = &mut Deliveries::new(TUNING, start);
    hold_after(deliveries, 1, [0, 0, 50]);
    let (now, early) = (start + 1000 * MS, TUNING.early_deliveries as usize);
    let fleet: Vec<_> = (0..1000)
        .map(|i| deliveries.join(i, Wait::Brief, now))
        .collect();
    assert_eq!(released(deliveries, now), Vec::from_iter(0..early));
    deliveries.join(5000, Wait::Monitor, now);
    assert_eq!(released(deliveries, now), [5000]);
    assert_eq!(deliveries.leave(fleet[999]), Some(999));
    assert_eq!(deliveries.due(), Some(now + 1250 * MS / 1000));
    let half = released(deliveries, now + TUNING.usual_hold / 2).len();
    assert_eq!(half, early / 2);
    let rest = released(deliveries, now + TUNING.usual_hold);
    assert_eq!(rest, Vec::from_iter(early + half..999));
    assert_eq!(deliveries.due(), None);
}

#[test]
fn events_that_ride_on_renewals_use_up_the_turns_of_the_pass() {
    let (now, long_pass) = (Instant::now(), 1000 * MS);
    let deliveries = &mut Deliveries::new(TUNING, now);
    let fleet: Vec<_> = (0..1000)
        .map(|i| deliveries.join(i, Wait::Brief, now))
        .collect();
    let riders = fleet.iter().filter_map(|&ticket| deliveries.ride(ticket));
    assert_eq!(riders.count(), TUNING.most_turns);
    assert_eq!(deliveries.turns(long_pass), TUNING.usual_turns);
    assert_eq!(deliveries.ride(fleet[999]), Some(999));
    assert_eq!(deliveries.turns(long_pass), TUNING.most_turns - 1);
}

#[test]
fn a_monitor_does_not_stand_behind_a_fleet_that_is_late() {
    let now = Instant::now();
    let deliveries = &mut Deliveries::new(TUNING, now);
    for i in 0..1000 {
        deliveries.join(i, Wait::Brief, now);
    }
    let later = now + 1000 * MS;
    deliveries.join(5000, Wait::Monitor, later);
    assert!(released(deliveries, later)[..2].contains(&5000));
}

#[test]
fn with_no_hold_all_go_at_once() {
    let now = Instant::now();
    let deliveries = &mut Deliveries::new(TUNING, now);
    for i in 0..1000 {
        deliveries.join(i, Wait::Brief, now);
    }
    assert_eq!(released(deliveries, now).len(), 1000);
}

const FLEET: Audience = Audience {
    watches: 20,
    renews: true,
    is_patient: false,
};

#[test]
fn under_any_pressure_a_fleet_waits_long_but_not_for_urgent_events() {
    for (load, brief) in [([0, 100, 0], 0), ([0, 100, 50], 160), ([50, 0, 0], 3000)] {
        let now = Instant::now();
        let deliveries = &mut Deliveries::new(TUNING, now);
        assert_eq!(hold_after(deliveries, 200, load), 3000);
        let without_session = Audience {
            renews: false,
            ..FLEET
        };
        let waits = [(FLEET, false), (FLEET, true), (without_session, false)]
            .map(|(audience, is_urgent)| deliveries.wait_for(audience, is_urgent));
        assert_eq!(waits, [Wait::Long, Wait::Brief, Wait::Brief]);
        let fleet: Vec<_> = (0..2000)
            .map(|i| deliveries.join(i, Wait::Long, now))
            .collect();
        assert_eq!(deliveries.wait_for(without_session, false), Wait::Long);
        (fleet[1000..].iter()).for_each(|&ticket| deliveries.hurry(ticket, Wait::Brief));
        let prompt = released(deliveries, now + brief * MS);
        assert!((1000..2000).all(|i| prompt.contains(&i)));
        assert!(brief == 3000 || prompt.len() < 1000 + TUNING.early_deliveries as usize);
        assert_eq!(deliveries.lag(now + TUNING.longest_hold), Duration::ZERO);
        let rest = released(deliveries, now + TUNING.longest_hold);
        assert_eq!(prompt.len() + rest.len(), 2000);
    }
}

#[test]
fn a_patient_stream_waits_on_a_calm_node_unless_an_event_is_urgent() {
    let now = Instant::now();
    let deliveries = &mut Deliveries::new(TUNING, now);
    let patient = Audience {
        is_patient: true,
        ..FLEET
    };
    let [usual, urgent] = [false, true].map(|it| deliveries.wait_for(patient, it));
    let tickets = [0, 1, 2].map(|i| deliveries.join(i, usual, now));
    deliveries.hurry(tickets[1], urgent);
    deliveries.hurry(tickets[1], usual);
    assert_eq!(released(deliveries, now + TUNING.longest_hold - MS), [1]);
    assert_eq!(deliveries.ride(tickets[2]), Some(2));
    assert_eq!(released(deliveries, now + TUNING.longest_hold), [0]);
}

/// Sends one event to 2,000 clients over a link that carries 5,000 packets a second and queues 150.
/// Returns the packets that it drops, and when the last left.
fn fan_out(deliveries: &mut Deliveries<()>, start: Instant) -> (u32, Duration) {
    let (step, tick) = (Duration::from_millis(1), Tuning::DEFAULT.tick);
    let (mut queues, mut dropped, mut took) = (vec![0; 100], 0, Duration::ZERO);
    (0..2000).for_each(|_| _ = deliveries.join((), Wait::Brief, start));
    for millis in 0..5000 {
        let now = start + step * millis;
        let sent = std::iter::from_fn(|| deliveries.next(now)).take(50).count() as u32;
        let queue = (queues[queues.len() - 1] + sent).saturating_sub(5);
        dropped += queue.saturating_sub(150);
        queues.push(queue.min(150));
        took = if sent > 0 { now - start } else { took };
        if millis % 20 == 0 {
            // The pings show it late.
            deliveries.tick(tick, step * queues[queues.len() - 60] / 5, 0.0, 0.0);
        }
    }
    (dropped, took)
}

#[test]
fn a_burst_that_overflows_the_link_slows_the_next_ones_for_a_while() {
    let (start, apart) = (Instant::now(), Duration::from_secs(5));
    let mut deliveries = Deliveries::new(Tuning::DEFAULT, start);
    let bursts = Vec::from_iter((0..24).map(|it| fan_out(&mut deliveries, start + apart * it)));
    assert!(bursts[0].0 > 1500 && bursts[0].1 < Duration::from_millis(50));
    let dropped: u32 = bursts[1..].iter().map(|it| it.0).sum();
    assert!(dropped < 23 * 20, "{bursts:?}");
    let slowest = bursts.iter().map(|it| it.1).max();
    assert!(slowest < Some(Tuning::DEFAULT.patience), "{bursts:?}");

    deliveries.tick(100 * apart, Duration::ZERO, 0.0, 0.0);
    assert!(fan_out(&mut deliveries, start + apart * 124).1 < Duration::from_millis(50));
}

/// 1,500 connections are owed 5,000 events a second, and the link has one queue of 12 ms for 0.1 s.
#[test]
fn a_passing_queue_does_not_slow_steady_events() {
    let start = Instant::now();
    let mut deliveries = Deliveries::new(TUNING, start);
    let (mut owed_since, mut slowest) = (vec![None; 1500], Duration::ZERO);
    for millis in 0..30_000 {
        let now = start + MS * millis;
        for event in 5 * millis as usize..5 * (millis as usize + 1) {
            let connection = event % owed_since.len();
            if owed_since[connection].is_none() {
                owed_since[connection] = Some(now);
                deliveries.join(connection, Wait::Brief, now);
            }
        }
        for connection in released(&mut deliveries, now) {
            slowest = slowest.max(now - owed_since[connection].take().unwrap());
        }
        if millis % 20 == 0 {
            let queue = 12 * u32::from((20_000..20_100).contains(&millis));
            deliveries.tick(TUNING.tick, MS * queue, 0.0, 0.0);
        }
    }
    assert!(slowest < 250 * MS, "{slowest:?}");
}
