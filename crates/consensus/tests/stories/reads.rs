use std::time::Duration;

use tidewater_consensus::{Event, Grounds};

use crate::cluster::*;
use crate::members::{add, change};

#[test]
fn a_read_covers_every_write_before_it() {
    let mut cluster = Cluster::new(5);
    cluster.write(2, "a");
    let written = cluster.core(2).committed();
    let ticket = cluster.core(3).read();
    cluster.within(10 * MS, |cluster| cluster.nodes[&3].confirmed.0 >= ticket);
    assert!(cluster.node(3).confirmed.1 >= written);
}

#[test]
fn a_thousand_reads_share_one_round() {
    let mut cluster = Cluster::new(5);
    let before = cluster.node(1).messages_sent;
    let ticket = (0..1000).map(|_| cluster.core(3).read()).last().unwrap();
    cluster.within(10 * MS, |cluster| cluster.nodes[&3].confirmed.0 >= ticket);
    assert!(cluster.node(1).messages_sent - before < 20);
}

#[test]
fn a_deposed_leader_confirms_nothing_and_the_read_is_retried() {
    let mut cluster = Cluster::new(5);
    cluster.repeat_messages = true;
    cluster.separate(&[1, 2], &[3, 4, 5]);
    let ticket = cluster.core(2).read();
    cluster.write(3, "a");
    assert!(cluster.node(2).confirmed.0 < ticket);
    let written = cluster.core(3).committed();
    cluster.cut.clear();
    cluster.within(SECOND, |cluster| cluster.nodes[&2].confirmed.0 >= ticket);
    assert!(cluster.node(2).confirmed.1 >= written);
}

#[test]
fn any_two_followers_may_fall_silent_without_holding_up_a_read() {
    for silent in [[2, 3], [4, 5]] {
        let mut cluster = Cluster::new(5);
        for round in 0..10 {
            if round == 5 {
                cluster.separate(&[1], &silent);
            }
            let ticket = cluster.core(1).read();
            cluster.within(6 * MS, |cluster| cluster.nodes[&1].confirmed.0 >= ticket);
        }
    }
}

#[test]
fn apply_lag_rises_while_apply_is_stuck_and_is_gone_once_it_has_caught_up() {
    let mut cluster = Cluster::new(3);
    cluster.node(2).apply_stalled = true;
    cluster.write(1, "a");
    cluster.run(10 * SECOND);
    assert!(cluster.core(2).apply_lag().abs_diff(10 * SECOND) < 10 * MS);
    cluster.node(2).apply_stalled = false;
    cluster.node(2).report_applied();
    assert!(cluster.core(2).apply_lag().is_zero());
}

/// Reads on node `id`, and returns how long the confirmation took.
#[track_caller]
fn read(cluster: &mut Cluster, id: u64) -> Duration {
    let ticket = cluster.core(id).read();
    cluster.within(SECOND, |cluster| cluster.nodes[&id].confirmed.0 >= ticket)
}

/// The times of 200 reads in a row, shortest first. That is long enough to pick witnesses.
fn read_often(cluster: &mut Cluster, id: u64) -> Vec<Duration> {
    let mut times: Vec<_> = (0..200).map(|_| read(cluster, id)).collect();
    times.sort();
    times
}

/// One step until the node is polled, and two for the messages.
const ONE_ROUND_TRIP: Duration = Duration::from_millis(3);

#[test]
fn a_follower_confirms_its_reads_in_one_round_trip() {
    for voters in 2..=7 {
        let mut cluster = Cluster::new(voters);
        read_often(&mut cluster, 2);
        assert_eq!(read_often(&mut cluster, 2)[190], ONE_ROUND_TRIP);
        cluster.write(1, "a");
        let written = cluster.core(1).committed();
        read(&mut cluster, 2);
        assert!(cluster.node(2).confirmed.1 >= written);
    }
}

#[test]
fn a_follower_with_witnesses_confirms_nothing_in_any_minority() {
    for (voters, minorities) in [
        (3, vec![vec![2]]),
        (4, vec![vec![1, 2], vec![2, 3]]),
        (5, vec![vec![1, 2], vec![2, 3]]),
        (7, vec![vec![1, 2, 3], vec![1, 2, 4], vec![2, 3, 4]]),
    ] {
        for minority in minorities {
            let mut cluster = Cluster::new(voters);
            cluster.repeat_messages = true;
            read_often(&mut cluster, 2);
            let others: Vec<_> = (1..=voters).filter(|id| !minority.contains(id)).collect();
            cluster.separate(&minority, &others);
            let ticket = cluster.core(2).read();
            cluster.run(3 * SECOND);
            assert!(cluster.node(2).confirmed.0 < ticket, "{minority:?}");
        }
    }
}

#[test]
fn a_late_answer_from_a_witness_confirms_no_later_read() {
    let mut cluster = Cluster::new(5);
    read_often(&mut cluster, 2);
    cluster.delayed.extend([(3, 2), (4, 2), (5, 2)]);
    read(&mut cluster, 2);
    cluster.separate(&[1], &[3, 4, 5]);
    cluster.cut.extend([(2, 3), (2, 4), (2, 5)]);
    cluster.delayed.clear();
    let ticket = cluster.core(2).read();
    cluster.run(150 * MS);
    assert!(cluster.node(2).confirmed.0 < ticket);
}

#[test]
fn a_silent_witness_delays_one_read_a_little_and_is_replaced() {
    for silent in 3..=5 {
        let mut cluster = Cluster::new(5);
        read_often(&mut cluster, 2);
        cluster.stop(silent);
        let times = read_often(&mut cluster, 2);
        assert!(times[199] <= 14 * MS && times[197] <= 5 * MS, "{times:?}");
        assert_eq!(times[100], ONE_ROUND_TRIP);
    }
}

#[test]
fn a_follower_that_reaches_only_the_leader_reads_through_it() {
    let mut cluster = Cluster::new(5);
    read_often(&mut cluster, 2);
    cluster.separate(&[2], &[3, 4, 5]);
    let times = read_often(&mut cluster, 2);
    assert!(times[199] <= 14 * MS && times[190] <= 6 * MS, "{times:?}");
}

/// A clone's survey leaves out learners. So only the learner's witnesses know that their leader has one.
#[test]
fn a_learner_confirms_nothing_with_a_leader_that_its_clone_has_displaced() {
    let mut cluster = Cluster::new(5);
    change(&mut cluster, 1, add(6, true)).unwrap();
    cluster.start(6);
    cluster.within(3 * SECOND, Cluster::all_serve);
    cluster.separate(&[6], &[4, 5]);
    read_often(&mut cluster, 6);

    // Only one process of an incarnation can be on this network, so the original is paused meanwhile.
    let original = (cluster.nodes.remove(&1).unwrap(), cluster.disks[&1].clone());
    cluster.paused.insert(6);
    cluster.separate(&[6], &[1]);
    cluster.reboot(1);
    cluster.within(SECOND, |it| it.saw(1, Event::Passed(Grounds::Everyone)));
    cluster.separate(&[2, 3], &[1, 4, 5]);
    cluster.within(5 * SECOND, |it| it.leader().is_some());
    cluster.write(4, "a");
    let written = cluster.core(4).committed();

    cluster.nodes.insert(1, original.0);
    cluster.disks.insert(1, original.1);
    cluster.paused.clear();
    cluster.in_flight.clear();
    cluster.cut.retain(|link| ![(1, 6), (6, 1)].contains(link));
    cluster.separate(&[1], &[4, 5]);
    let ticket = cluster.core(6).read();
    for _ in 0..3000 {
        cluster.core(6).read();
        cluster.run(MS);
    }
    let (confirmed, index) = cluster.node(6).confirmed;
    assert!(confirmed < ticket || index >= written, "a stale read");
}
