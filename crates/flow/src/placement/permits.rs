//! Which sick nodes the leader lets stop.
//!
//! A half-working node costs many times the sessions of a dead one. But load makes every node sick,
//! and nodes that each judged for themselves would all stop.

use super::Fitness;

/// A serving node, among those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Applicant {
    pub fitness: Fitness,
    pub is_stopped: bool,
}

/// Decides anew who is stopped. `absent` more nodes of the kind are down or do not serve, and together
/// with those, the stopped ones are always a minority.
///
/// A permit is given only while a majority is well. Taking in the clients strains the others, so it is
/// taken back only once half of them are sick too.
pub fn review(nodes: &mut [Applicant], absent: usize) {
    let size = nodes.len() + absent;
    let count = |is_one: fn(&Applicant) -> bool| nodes.iter().filter(|it| is_one(it)).count();
    let are_most_well = count(|it| it.fitness == Fitness::Well) * 2 > size;
    let is_load = count(|it| it.fitness == Fitness::Sick && !it.is_stopped) * 2
        >= count(|it| it.fitness < Fitness::Sick || !it.is_stopped);
    let mut permits = (size.saturating_sub(1) / 2).saturating_sub(absent);
    for node in nodes {
        let may_stop = are_most_well || (node.is_stopped && !is_load);
        node.is_stopped = node.fitness == Fitness::Sick && may_stop && permits > 0;
        permits -= usize::from(node.is_stopped);
    }
}
