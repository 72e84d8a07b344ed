use tidewater_flow::sealing::Unsealed;

use crate::cluster::*;

const LAST_REPLICA: u64 = REPLICA + 7;

/// Runs while a node's sealing is behind, and ends no seal.
fn fall_behind(cluster: &mut Cluster, id: u64, millis: u32) {
    for _ in 0..millis {
        cluster.core(id).observe_sealing(|| Unsealed {
            bytes: 200 << 20,
            is_due: true,
            room: Some(184 << 20),
        });
        cluster.run(MS);
    }
}

fn sealing_well() -> Cluster {
    let mut cluster = Cluster::with_two_tiers(8);
    for node in cluster.nodes.values_mut() {
        node.core.observe_sealing(Unsealed::default);
    }
    cluster
}

#[test]
fn credit_is_divided_among_replicas_too() {
    let mut cluster = sealing_well();
    assert_eq!(cluster.core(LAST_REPLICA).grant().nodes, 13);
    cluster.stop(LAST_REPLICA);
    cluster.run(3 * SECOND);
    assert_eq!(cluster.core(REPLICA).grant().nodes, 12);
}

#[test]
fn a_voter_that_seals_late_slows_every_replica_until_it_proves_faulty_or_dies() {
    for dies in [false, true] {
        let mut cluster = sealing_well();
        assert_eq!(cluster.core(LAST_REPLICA).grant().rate, None);
        fall_behind(&mut cluster, 2, 300);
        assert!(cluster.core(LAST_REPLICA).grant().rate.is_some());
        if dies {
            cluster.stop(2);
            cluster.run(1300 * MS);
        } else {
            fall_behind(&mut cluster, 2, 2000);
            assert!(cluster.core(2).grant().rate.is_some());
        }
        assert_eq!(cluster.core(LAST_REPLICA).grant().rate, None);
    }
}

#[test]
fn a_replica_that_seals_late_slows_only_itself() {
    let mut cluster = sealing_well();
    fall_behind(&mut cluster, REPLICA, 300);
    for (&id, node) in &cluster.nodes {
        assert_eq!(node.core.grant().rate.is_some(), id == REPLICA);
    }
}

#[test]
fn replicas_that_write_little_take_no_credit_from_those_that_write_much() {
    let mut cluster = sealing_well();
    let write = |cluster: &mut Cluster, writers: u64, rounds: u32| {
        for _ in 0..rounds {
            for id in REPLICA..=LAST_REPLICA {
                let weight = if id + writers > LAST_REPLICA {
                    1 << 20
                } else {
                    500
                };
                cluster.core(id).report_written(weight);
            }
            cluster.run(100 * MS);
        }
        [REPLICA, LAST_REPLICA].map(|id| cluster.core(id).grant().nodes)
    };
    assert_eq!(write(&mut cluster, 1, 1), [13, 13], "it is not counted yet");
    assert_eq!(
        write(&mut cluster, 1, 10),
        [13, 5],
        "as among five voters alone"
    );
    assert_eq!(write(&mut cluster, 7, 10), [13, 7]);
    assert_eq!(write(&mut cluster, 0, 40), [13, 13]);
}

#[test]
fn among_many_writers_the_busiest_gets_the_largest_share() {
    let mut cluster = sealing_well();
    for id in REPLICA..=LAST_REPLICA {
        cluster.core(id).set_profile(Default::default());
    }
    for _ in 0..30 {
        for id in REPLICA..=LAST_REPLICA {
            let weight = if id == LAST_REPLICA {
                1 << 20
            } else {
                64 << 10
            };
            cluster.core(id).report_written(weight);
        }
        cluster.run(100 * MS);
    }
    let parts = [REPLICA, LAST_REPLICA].map(|id| cluster.core(id).grant().nodes);
    assert_eq!(parts, [12, 5], "equal shares would be eighths");
}

#[test]
fn a_node_tells_its_own_lag_from_the_leaders_and_from_a_wait_for_commits() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    let follower = leader % 3 + 1;
    cluster.node(follower).apply_stalled = true;
    cluster.write(follower, "applied by the leader");
    cluster.run(600 * MS);
    let lag = cluster.core(follower).grant().lag;
    assert!(lag.own >= 600 * MS && lag.shared.is_zero(), "{lag:?}");

    cluster.node(leader).apply_stalled = true;
    cluster.write(follower, "only committed");
    cluster.run(400 * MS);
    let before = cluster.core(follower).grant().lag.shared;
    assert!(before >= 250 * MS, "{before:?}");

    cluster.separate(&[follower], &[leader, follower % 3 + 1]);
    cluster.propose(follower, "not committed");
    cluster.run(300 * MS);
    assert!(cluster.core(follower).grant().lag.shared >= before + 290 * MS);
}

#[test]
fn a_node_knows_when_its_own_writes_make_most_of_its_lag() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    let follower = leader % 3 + 1;
    let is_self_made_after = |cluster: &mut Cluster, writer: u64, bytes: usize| {
        cluster.propose(writer, &"x".repeat(bytes));
        cluster.run(100 * MS);
        cluster.core(follower).grant().lag.is_self_made
    };
    cluster.node(follower).apply_stalled = true;
    assert!(!is_self_made_after(&mut cluster, leader, 4000));
    assert!(!is_self_made_after(&mut cluster, follower, 3000));
    assert!(is_self_made_after(&mut cluster, follower, 3000));
    assert!(!is_self_made_after(&mut cluster, leader, 3000));
    assert!(is_self_made_after(&mut cluster, follower, 3000));

    cluster.node(follower).apply_stalled = false;
    cluster.run(100 * MS);
    cluster.node(follower).apply_stalled = true;
    assert!(!is_self_made_after(&mut cluster, leader, 100));
}
