//! One link on the way to the leader loses large writes, by silence or by a reset. Only the nodes that
//! the tests name have writers, and each waits for its write.

use std::time::Duration;

use tidewater_consensus::Content;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const FAULTS: [Pipe; 2] = [Pipe::Narrow(1400), Pipe::Resetting(1400)];

/// Five voters led by node 1, and replicas that begin at nodes 2, 3 and so on.
fn with_replicas(count: u64) -> Cluster {
    let mut cluster = Cluster::new(5);
    for n in 0..count {
        cluster.start(REPLICA + n);
        (cluster.core(REPLICA + n)).set_sources(vec![NodeId(2 + n)]);
    }
    cluster.run(4 * SECOND);
    for n in 0..count {
        (cluster.core(REPLICA + n)).set_sources(Vec::from_iter((1..=5).map(NodeId)));
    }
    cluster
}

/// Each of `writers` puts a large value every 3 s and a small one in the other seconds, and `renewers`
/// only small ones. Returns how long it takes until each writer has committed a large one, and whether
/// any other node stopped serving.
fn time_to_write(
    cluster: &mut Cluster,
    (writers, renewers): (&[u64], &[u64]),
    (fault, is_faulty): (Pipe, impl Fn(u64, u64) -> bool),
) -> (Duration, bool) {
    let mut pipes = Pipes::new(|from, to| match is_faulty(from, to) {
        true => fault,
        false => Pipe::Perfect,
    });
    let has_written = |cluster: &Cluster, id: u64| {
        let mut batches = cluster.nodes[&id].applied.iter().flat_map(|it| &it.batches);
        batches.any(|it| {
            it.origin.node == NodeId(id)
                && matches!(&it.content, Content::Payload(it) if it.len() > 1400)
        })
    };
    let (began, mut is_bystander_hit) = (cluster.now, false);
    for tenth in 0..300 {
        if writers.iter().all(|&id| has_written(cluster, id)) {
            break;
        }
        for (id, node) in &mut cluster.nodes {
            let (writes, serves) = (writers.contains(id), node.core.status().serving);
            is_bystander_hit |= !writes && !serves;
            if (writes || renewers.contains(id)) && serves && tenth % 10 == 0 {
                let payload = vec![0; if writes && tenth % 30 == 0 { 3000 } else { 10 }];
                let _ = node.core.propose(payload.into(), cluster.now);
            }
        }
        pipes.run(cluster, 100 * MS);
    }
    (cluster.now - began, is_bystander_hit)
}

#[test]
fn a_leader_gives_way_if_its_followers_writes_or_only_their_replicas_are_lost() {
    for fault in FAULTS {
        for writers in [[2, 3, 4], [REPLICA, REPLICA + 1, REPLICA + 2]] {
            let mut cluster = with_replicas(3);
            let (time, _) = time_to_write(&mut cluster, (&writers, &[]), (fault, |_, to| to == 1));
            assert!(time < 7 * SECOND, "{time:?} for {writers:?}");
            assert_ne!(cluster.leader(), Some(1));
        }
    }
}

#[test]
fn a_replica_leaves_a_source_that_cannot_pass_its_writes_on_though_small_ones_pass() {
    for fault in FAULTS {
        for renewers in [&[][..], &[2]] {
            let mut cluster = with_replicas(1);
            let link = |from, to| (from, to) == (2, 1);
            let (time, _) = time_to_write(&mut cluster, (&[REPLICA], renewers), (fault, link));
            assert!(time < 7 * SECOND, "{time:?} beside {renewers:?}");
            assert_eq!(cluster.leader(), Some(1));
        }
    }
}

#[test]
fn a_source_is_not_blamed_for_the_link_of_its_replica() {
    for fault in FAULTS {
        let mut cluster = with_replicas(1);
        let link = |from, to| (from, to) == (REPLICA, 2);
        let (time, is_bystander_hit) =
            time_to_write(&mut cluster, (&[REPLICA], &[2]), (fault, link));
        assert!(time < 7 * SECOND && !is_bystander_hit, "{time:?}");
    }
}
