//! Which sick nodes the leader lets stop.
//!
//! A half-working node costs many times the sessions of a dead one. But load makes every node sick,
//! and nodes that each judged for themselves would all stop.

use super::{FEW, Fitness, MARGIN};

/// A node, among those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Applicant {
    pub fitness: Fitness,
    pub is_serving: bool,
    pub is_stopped: bool,
}

/// Whether a node has so many more sessions than the mean that those explain its lost packets. It then
/// hands some over at a pace that the others can take, and does not stop.
pub fn is_overfull(sessions: u32, mean: u32) -> bool {
    f64::from(sessions) > f64::from(mean) * (1.0 + 2.0 * MARGIN) + f64::from(FEW)
}

/// Decides anew who is stopped. `absent` more nodes of the kind are down. If any node is stopped, a
/// majority serves and is not.
///
/// A permit is given only while a majority is well. Taking in the clients strains the others, so it is
/// taken back only once half of all are sick or out.
pub fn review(nodes: &mut [Applicant], absent: usize) {
    let size = nodes.len() + absent;
    let count = |is_one: fn(&Applicant) -> bool| nodes.iter().filter(|it| is_one(it)).count();
    let are_most_well = count(|it| it.is_serving && it.fitness == Fitness::Well) * 2 > size;
    let are_most_fit = count(|it| it.is_serving && it.fitness < Fitness::Sick) * 2 > size;
    for node in nodes {
        let may_stop = are_most_well || (node.is_stopped && are_most_fit);
        node.is_stopped = node.fitness == Fitness::Sick && may_stop;
    }
}
