//! The restart note in a machine's memory, and the operator who vouches for a disk.

use crate::world::World;

impl World {
    /// Call after each round of consensus, before its effects.
    pub fn store_restart_note(&mut self, index: usize) {
        let process = self.process(index);
        let (id, note) = (process.store.id, process.driver.core.restart_note());
        let machine = &mut self.machines[index];
        if let Some(note) = note {
            (machine.restart_note, machine.can_prove_log) = (Some((id, note)), true);
        }
    }

    /// The operator never lies, and acts only where the guarantees let a node wait: beside a bare
    /// majority, without a note. Any other wait is left to show as a cluster that does not commit.
    pub fn vouch_if_due(&mut self, index: usize) {
        let wait = self.process(index).driver.core.survey_wait();
        let Some(wait) = wait.filter(|_| !self.nemesis.is_operator_away) else {
            return;
        };
        // An even number of voters needs no spare one, unless a log may hold a change of members.
        let may_change = self
            .machines
            .iter()
            .any(|machine| machine.has_logged_change);
        let needs_a_spare = wait.voters % 2 == 1 || may_change;
        let is_bare = needs_a_spare && wait.answering == wait.voters / 2 + 1;
        let machine = &self.machines[index];
        if is_bare && !machine.can_prove_log && !machine.may_have_forgotten {
            tracing::info!("the operator vouches for the disk");
            self.process(index).driver.core.vouch();
        }
    }
}
