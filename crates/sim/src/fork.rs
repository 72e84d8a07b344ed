//! Past the limit: all nodes but one silently go back, and the cluster writes another history.
//!
//! No rule can save the writes in between. The node that still holds them must answer nobody, stop
//! at every start and keep them, and the others must not be the ones who stop.

use std::mem::{replace, take};

use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::world::World;

impl World {
    /// Every machine must be healed and whole, and the load stopped.
    pub fn abandon_a_history(&mut self) {
        self.count("run: a history was abandoned");
        self.heal();
        self.watchers.clear();
        let mut others: Vec<_> = (0..self.machines.len()).collect();
        others.retain(|index| !self.machines[*index].retired);
        let holder = others.swap_remove(self.dice.below(others.len()));
        self.crash_all(SECOND);
        let images: Vec<_> = self.machines.iter().map(|m| m.volumes.image()).collect();
        let before = self.oracle.clone();
        self.write_a_history(&[&others[..], &[holder]].concat());

        tracing::info!(holder, "the others go back");
        self.crash_all(SECOND);
        self.taking_data(|world| world.mark_strangers(|index| index != holder));
        let abandoned = (replace(&mut self.oracle, before), take(&mut self.copies));
        for (index, image) in images.into_iter().enumerate().filter(|(i, _)| *i != holder) {
            self.crash(index, true, SECOND);
            self.machines[index].volumes = image;
        }
        self.mark_strangers(|index| index == holder);
        self.machines[holder].departed = true;
        self.write_a_history(&others);

        self.machines[holder].departed = false;
        self.wake_within(holder, Task::Start, 10 * MS);
        let stops = self.machines[holder].stops;
        self.demand("P9: a node with an abandoned history ran on", |world| {
            world.machines[holder].stops >= stops + 2
        });
        self.write_and_settle(&others);

        // The check of the copies, which follows, is then of the holder's.
        self.crash_all(SECOND);
        (self.oracle, self.copies) = abandoned;
        self.mark_strangers(|index| index != holder);
    }

    fn mark_strangers(&mut self, is_stranger: impl Fn(usize) -> bool) {
        for (index, machine) in self.machines.iter_mut().enumerate() {
            machine.stranger = is_stranger(index);
        }
    }

    /// Each restart takes a term, so either history may end in the later one, or both in the same.
    fn write_a_history(&mut self, nodes: &[usize]) {
        for _ in 0..self.dice.pick(&[0, 0, 0, 1, 3]) {
            self.await_whole(nodes);
            nodes
                .iter()
                .for_each(|index| self.crash(*index, false, 10 * MS));
        }
        // With the last round, each log records that the rest have committed.
        for _ in 0..1 + self.dice.size(1..=32) {
            self.write_and_settle(nodes);
        }
    }

    fn write_and_settle(&mut self, nodes: &[usize]) {
        let before = self.oracle.revision();
        for _ in 0..10 {
            self.await_whole(nodes);
            let via = self.dice.pick(nodes);
            (0..self.dice.size(1..=8)).for_each(|_| self.put_a_value(via, false));
            self.run_until(self.now + 100 * MS);
            if self.oracle.revision() > before {
                return self.await_whole(nodes);
            }
            self.run_until(self.now + SECOND);
        }
        panic!("P8: the nodes that went back did not commit");
    }

    pub fn await_whole(&mut self, nodes: &[usize]) {
        self.demand("P9: a node did not catch up", |world| {
            let revision = world.oracle.revision();
            (nodes.iter()).all(|index| world.machines[*index].is_whole_at(revision))
        });
    }
}
