//! The notary's thread, and the check that it records a catch-up before the node answers.

use tidewater_node::Fatal;

use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::world::World;

impl World {
    pub(super) fn step_notary(&mut self, machine: usize) -> Result<(), Fatal> {
        let is_full = self.now < self.machines[machine].ailments.disk_full_until;
        let process = self.process(machine);
        process.notary_met_full_disk |= is_full;
        if process.notary.step(&process.store)? {
            self.wake_within(machine, Task::Consensus, MS);
        }
        self.wake_within(machine, Task::Notary, SECOND);
        Ok(())
    }

    /// Call when a node says that it answers clients, since an operator may then stop it.
    pub(super) fn check_catch_up_is_recorded(&mut self, machine: usize) {
        let process = self.process(machine);
        let saved = process.store.description();
        assert!(
            process.notary_met_full_disk || !(saved.copied || saved.identity.incomplete),
            "P9: machine {machine} answers while its folders say that it has yet to catch up"
        );
    }
}
