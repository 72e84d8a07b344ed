//! Messages leave when somebody waits for them, and a crowd's rounds are paced by the trip.

use std::time::Duration;

use tidewater_consensus::{Event, Urgency};
use tidewater_wire::{NodeId, Revision};

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const TICK: Duration = Duration::from_micros(200);

fn propose(cluster: &mut Cluster, id: u64, urgency: Urgency) -> String {
    let (now, text) = (cluster.now, format!("{id} at {:?}", cluster.now));
    let payload = text.clone().into();
    cluster.core(id).propose_as(payload, urgency, now).unwrap();
    text
}

/// Steps until `id` has applied `text`, and returns how long that took.
#[track_caller]
fn await_payload(cluster: &mut Cluster, id: u64, text: &str) -> Duration {
    let started = cluster.now;
    while !cluster.payloads(id).iter().any(|it| it == text) {
        assert!(cluster.now < started + SECOND);
        cluster.step(TICK);
    }
    cluster.now - started
}

fn take_messages(cluster: &mut Cluster) -> usize {
    let nodes = cluster.nodes.values_mut();
    nodes.map(|it| std::mem::take(&mut it.messages_sent)).sum()
}

/// Two followers write in turn. Returns the messages and the time that a hundred writes take.
fn take_turns(cluster: &mut Cluster, urgency: Urgency) -> (usize, Duration) {
    take_messages(cluster);
    let write = |id| {
        let text = propose(cluster, id, urgency);
        await_payload(cluster, id, &text)
    };
    let time = [2, 3].repeat(50).into_iter().map(write).sum();
    (take_messages(cluster), time)
}

#[test]
fn routine_writes_take_fewer_messages_and_no_longer() {
    let [prompt, routine] =
        [Urgency::Prompt, Urgency::Routine].map(|it| take_turns(&mut Cluster::new(5), it));
    assert!(routine.0 * 10 < prompt.0 * 7, "{routine:?}, {prompt:?}");
    assert!(routine.1 <= prompt.1, "{routine:?}, {prompt:?}");
}

#[test]
fn a_bystander_hears_of_a_prompt_write_at_once_and_of_a_routine_one_soon() {
    for (urgency, limit) in [
        (Urgency::Prompt, Duration::ZERO),
        (Urgency::Routine, 4 * MS),
    ] {
        let mut cluster = Cluster::new(5);
        take_turns(&mut cluster, Urgency::Routine);
        let text = propose(&mut cluster, 2, urgency);
        await_payload(&mut cluster, 2, &text);
        assert!(await_payload(&mut cluster, 5, &text) <= limit);
    }
}

#[test]
fn a_writer_that_waits_for_a_watch_on_another_node_is_hardly_slowed() {
    for pairs in [[(2, 5), (2, 5)], [(2, 5), (5, 2)]] {
        let [prompt, routine] = [Urgency::Prompt, Urgency::Routine].map(|urgency| {
            let mut cluster = Cluster::new(5);
            let write = |(writer, watcher)| {
                let text = propose(&mut cluster, writer, urgency);
                await_payload(&mut cluster, watcher, &text)
            };
            (pairs.repeat(250).into_iter().map(write)).sum::<Duration>()
        });
        assert!(routine < prompt * 11 / 10, "{routine:?}, {prompt:?}");
    }
}

#[test]
fn a_reader_is_sent_what_was_kept_from_its_node() {
    let mut cluster = Cluster::new(5);
    take_turns(&mut cluster, Urgency::Routine);
    let committed = cluster.core(1).committed();
    assert!(cluster.core(5).committed() < committed);
    let ticket = cluster.core(5).read();
    while cluster.nodes[&5].confirmed.0 < ticket {
        cluster.step(TICK);
    }
    assert!(cluster.core(5).committed() >= committed);
}

#[test]
fn a_patient_batch_shares_the_next_ones_entry_or_goes_alone_after_two_trips() {
    let mut cluster = Cluster::new(5);
    let usual = take_turns(&mut cluster, Urgency::Routine).1 / 100;
    let before = cluster.core(1).last_index();
    propose(&mut cluster, 2, Urgency::Patient);
    (0..2).for_each(|_| cluster.step(TICK));
    let text = propose(&mut cluster, 3, Urgency::Routine);
    assert!(await_payload(&mut cluster, 3, &text) <= usual);
    assert_eq!(cluster.core(1).last_index(), before.next());

    let text = propose(&mut cluster, 2, Urgency::Patient);
    assert!(await_payload(&mut cluster, 2, &text) <= usual * 3);
}

#[test]
fn a_hail_reaches_a_voter_that_knows_hails() {
    let mut cluster = Cluster::new(3);
    let is_sent = [2, 3, 9].map(|to| cluster.core(2).hail(NodeId(to), Revision(to as i64)));
    assert_eq!(is_sent, [true, true, false]);
    cluster.run(2 * MS);
    let hails = [1, 2, 3].map(|id| cluster.nodes[&id].hails.clone());
    assert_eq!(hails, [vec![], vec![Revision(2)], vec![Revision(3)]]);
}

/// For a second over trips of 15 ms, each node makes `writes` and a read in every millisecond.
/// Returns the messages of that second, and how long a follower's write then takes.
fn play_crowd(least_crowd: usize, writes: usize) -> (Cluster, usize, Duration) {
    let limits = tidewater_consensus::Limits {
        crowd: least_crowd,
        ..Default::default()
    };
    let mut cluster = Cluster::with_limits(5, limits);
    let mut pipes = Pipes::new(|_, _| Pipe::Late(6 * MS));
    let mut play = |cluster: &mut Cluster| {
        for id in 1..=5 {
            (0..writes).for_each(|_| _ = propose(cluster, id, Urgency::Routine));
            cluster.core(id).read();
        }
        pipes.run(cluster, MS);
    };
    (0..1000).for_each(|_| play(&mut cluster));
    take_messages(&mut cluster);
    (0..1000).for_each(|_| play(&mut cluster));
    let (messages, started) = (take_messages(&mut cluster), cluster.now);
    cluster.propose(2, "timed");
    while !cluster.payloads(2).iter().any(|it| it == "timed") {
        assert!(cluster.now < started + SECOND);
        play(&mut cluster);
    }
    let time = cluster.now - started;
    (cluster, messages, time)
}

#[test]
fn a_crowd_on_a_slow_network_takes_under_half_the_messages_and_little_longer() {
    let (_, unpaced, quickest) = play_crowd(1_000_000, 2);
    let (cluster, paced, time) = play_crowd(24, 2);
    assert!(paced * 2 < unpaced, "{paced} of {unpaced}");
    assert!(time < quickest * 3 / 2, "{time:?} against {quickest:?}");
    assert!(cluster.saw(1, Event::ReadRode));
}

#[test]
fn twenty_clients_that_wait_for_their_answers_are_no_crowd() {
    let writes_in_a_second = |crowd| {
        let limits = tidewater_consensus::Limits {
            crowd,
            ..Default::default()
        };
        let mut cluster = Cluster::with_limits(5, limits);
        let mut pipes = Pipes::new(|_, _| Pipe::Late(6 * MS));
        let mut proposed = [0; 5];
        for _ in 0..1000 {
            for (id, proposed) in (1..).zip(&mut proposed) {
                let own = format!("{id} at");
                let payloads = cluster.payloads(id);
                let answered = payloads.iter().filter(|it| it.starts_with(&own)).count();
                while *proposed < answered + 4 {
                    propose(&mut cluster, id, Urgency::Routine);
                    *proposed += 1;
                }
            }
            pipes.run(&mut cluster, MS);
        }
        proposed
    };
    let usual = tidewater_consensus::Limits::default().crowd;
    assert_eq!(writes_in_a_second(usual), writes_in_a_second(1_000_000));
    assert_ne!(writes_in_a_second(usual), writes_in_a_second(1));
}
