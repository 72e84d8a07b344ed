//! Which sick nodes the leader lets stop.

use tidewater_consensus::Listing;
use tidewater_flow::placement::{Fitness, Reading};
use tidewater_wire::NodeId;

use crate::cluster::*;

fn report(cluster: &mut Cluster, nodes: impl IntoIterator<Item = u64>, fitness: Fitness) {
    for id in nodes {
        cluster.core(id).report_clients(Reading {
            fitness,
            ..Reading::default()
        });
    }
}

/// Those that hold a permit, by their own copies of the topology.
fn stopped(cluster: &Cluster) -> Vec<u64> {
    let is_stopped = |id: &u64| {
        let own = Listing::find(cluster.nodes[id].core.topology(), NodeId(*id));
        own.is_some_and(Listing::is_stopped)
    };
    cluster.nodes.keys().copied().filter(is_stopped).collect()
}

#[test]
fn a_sick_minority_stops_until_it_is_well_or_the_rest_are_sick_too() {
    let mut cluster = Cluster::with_edge(8);
    cluster.run(3 * SECOND);
    let weak = [4, 5, REPLICA, REPLICA + 1, REPLICA + 2];
    report(&mut cluster, weak, Fitness::Sick);
    cluster.within(2 * SECOND, |it| stopped(it) == weak);

    report(&mut cluster, REPLICA..REPLICA + 8, Fitness::Sick);
    cluster.within(2 * SECOND, |it| stopped(it) == [4, 5]);
    report(&mut cluster, [4], Fitness::Well);
    cluster.within(2 * SECOND, |it| stopped(it) == [5]);
}

#[test]
fn nobody_stops_when_all_fall_sick_together() {
    let mut cluster = Cluster::with_edge(8);
    cluster.run(3 * SECOND);
    let all = Vec::from_iter(cluster.nodes.keys().copied());
    report(&mut cluster, all.clone(), Fitness::Strained);
    cluster.run(500 * MS);
    for id in all {
        report(&mut cluster, [id], Fitness::Sick);
        for _ in 0..5 {
            cluster.run(100 * MS);
            assert_eq!(stopped(&cluster), []);
        }
    }
}

#[test]
fn a_permit_outlasts_its_leader_unless_too_few_voters_are_left() {
    let mut cluster = Cluster::with_edge(0);
    cluster.run(3 * SECOND);
    report(&mut cluster, [5], Fitness::Sick);
    cluster.within(2 * SECOND, |it| stopped(it) == [5]);
    cluster.stop(1);
    for _ in 0..50 {
        cluster.run(100 * MS);
        assert_eq!(stopped(&cluster), [5]);
    }
    cluster.stop(2);
    cluster.within(5 * SECOND, |it| stopped(it).is_empty());
}
