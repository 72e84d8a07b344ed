//! Which sick nodes the leader lets stop.
//!
//! A half-working node costs many times the sessions of a dead one. But load makes every node sick,
//! and nodes that each judged for themselves would all stop.

use std::time::Instant;

use super::{FEW, Fitness, MARGIN, REST};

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

/// What the leader has said of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// It has not asked to stop.
    Open,
    Permitted(Sickness),
    Needed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// It loses packets to its clients.
    Lossy,
    /// A replica that lags, or a voter that the others hear late.
    Late,
}

/// A node's side of its permit.
///
/// A link that loses half of its packets carries no permit either, until the clients have left it. But a
/// node that has fallen too far behind to serve is useless anyway. So if it also loses packets, it stops
/// first and asks afterwards. If it is then refused, the trouble is everyone's, and it does not presume again.
#[derive(Debug, Default)]
pub struct Permit {
    sickness: Option<Sickness>,
    refused_at: Option<Instant>,
}

impl Permit {
    /// Why the node has stopped, if it has.
    pub fn sickness(&self) -> Option<Sickness> {
        self.sickness
    }

    /// Takes a new topology's word. `fitness` is the node's own, which the leader may have yet to hear.
    pub fn hear(&mut self, word: Word, fitness: Fitness, now: Instant) {
        match word {
            Word::Open if fitness == Fitness::Sick => {}
            Word::Open => self.sickness = None,
            Word::Permitted(sickness) => self.sickness = Some(sickness),
            Word::Needed => (self.sickness, self.refused_at) = (None, Some(now)),
        }
    }

    /// Call it often while the node knows of a leader, and does not serve. It must not be sooner: where all
    /// links are weak, the dials of a few nodes' clients would take every node down.
    pub fn presume(&mut self, fitness: Fitness, now: Instant) {
        if fitness > Fitness::Well && self.refused_at.is_none_or(|at| now > at + REST) {
            self.sickness = Some(Sickness::Lossy);
        }
    }
}
