use crate::cluster::*;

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
