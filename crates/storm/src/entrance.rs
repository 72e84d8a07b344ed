//! An admission that greets everyone, and holds each connection at its first call.
//!
//! Clients enter one for each pass, with a pause as long as the link's queue, and one for each
//! trip to a majority while renewals are slow. Its failures were measured on real machines
//! (`journal/ablation.md`), so a model in which it does not fail is not to be believed.

use std::{collections::VecDeque, time::Duration};

use crate::{
    setting::{MS, US},
    world::{Event, World},
};

#[derive(Default)]
pub struct Entrance {
    line: VecDeque<usize>,
    pause: Duration,
}

impl Entrance {
    pub fn observe(&mut self, link: Duration) {
        let wanted = link.saturating_sub(6 * MS).min(100 * MS);
        self.pause = match wanted.checked_sub(self.pause) {
            Some(lacking) => self.pause + lacking / 4,
            None => wanted.max(self.pause.mul_f64(0.95)),
        };
    }

    /// A call that is repeated joins at the back.
    pub fn leave(&mut self, connection: usize) {
        self.line.retain(|&other| other != connection);
    }
}

impl World {
    pub fn wait_at_entrance(&mut self, shard: usize, connection: usize) {
        self.shards[shard].entrance.line.push_back(connection);
    }

    pub fn let_one_enter(&mut self, index: usize) {
        let Some(connection) = self.shards[index].entrance.line.pop_front() else {
            return self.at(self.now + MS, Event::Enter(index));
        };
        self.admit(connection);
        let shard = &self.shards[index];
        let mut pause = shard.entrance.pause;
        if shard.last_renewal > 125 * MS {
            pause += self.quorum_trip(shard.node) + self.setting.sync;
        }
        let passed = self.compute(index, US);
        self.at(passed + pause, Event::Enter(index));
    }
}
