//! Ending the faults, on every machine or on just enough of them for the cluster to commit.

use std::time::Duration;

use strum::VariantArray;

use crate::dice::MS;
use crate::machine::{Ailments, Machine, Task};
use crate::world::World;

const FOR_EVER: Duration = Duration::from_secs(1_000_000);

impl World {
    /// Ends every fault.
    pub fn heal(&mut self) {
        for index in 0..self.machines.len() {
            self.mount(index);
            self.end_twins(index);
        }
        self.network.0.lock().heal();
        for index in 0..self.machines.len() {
            self.machines[index].ailments = Ailments::default();
            self.machines[index].clock.resume(self.now);
            Task::VARIANTS
                .iter()
                .for_each(|&task| self.wake_within(index, task, 10 * MS));
        }
    }

    /// Returns the members that are healed.
    pub fn heal_a_majority(&mut self) -> Vec<usize> {
        self.heal();
        let mut healed: Vec<_> = self.members().map(|(index, _)| index).collect();
        self.dice.shuffle(&mut healed);
        // A majority of the new voters is enough only once they know that they are the voters.
        let version = self.oracle.membership.version;
        let knows = |machine: &Machine| {
            machine
                .process
                .as_ref()
                .is_some_and(|p| p.store.membership().version == version)
        };
        let informed = version == 0
            || healed
                .last()
                .is_some_and(|index| knows(&self.machines[*index]));
        let spare = if informed && !self.operator.is_changing() {
            self.spare_members()
        } else {
            0
        };
        let all: Vec<_> = (0..self.machines.len()).collect();
        // Of five or more voters, one that is left out may keep a single link. It cannot be elected.
        let mut contact = healed.last().copied().filter(|_| spare >= 2);
        for index in healed.drain(..spare) {
            tracing::info!(machine = index, "left out");
            self.count("run: a member left out while progress is demanded");
            if self.dice.one_in(2) {
                self.crash(index, true, FOR_EVER);
            } else {
                let contact = contact.take();
                let out_of_reach =
                    Vec::from_iter(all.iter().copied().filter(|it| Some(*it) != contact));
                self.network
                    .0
                    .lock()
                    .separate(&[index], &out_of_reach, self.now + FOR_EVER);
            }
        }
        healed
    }
}
