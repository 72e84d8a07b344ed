//! The restart note in a machine's memory, and the operator who vouches for a disk.

use tidewater_consensus::LogDoubt;

use crate::machine::{Loss, Machine};
use crate::world::World;

impl Machine {
    /// Whether it runs on an old log beside that log's restart note. Such a voter counts as dark.
    fn is_short_of_note(&self) -> bool {
        let running = self.process.as_ref().map(|process| process.store.id);
        let has_note = (self.restart_note).is_some_and(|(id, _)| Some(id) == running);
        has_note && !self.can_prove_log && self.loss >= Some(Loss::Stale)
    }
}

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
        let membership = &self.oracle.membership;
        // A URL is listed once for each of its absent incarnations, which may be just a dead learner.
        let is_answering_voter = |machine: &Machine| {
            let is_own = |url: &&String| *url == machine.url();
            let seats = membership.members.values().filter(|it| it.is_entitled());
            let incarnations = seats.flat_map(|it| &it.peer_urls).filter(is_own).count();
            (machine.process.as_ref()).is_some_and(|it| membership.is_voter(it.store.id))
                && wait.absent_urls.iter().filter(is_own).count() < incarnations
        };
        let dark = (self.members())
            .filter(|(_, it)| it.is_short_of_note() && is_answering_voter(it))
            .count();
        let majority = wait.voters / 2 + 1;
        let is_bare = needs_a_spare && (majority..=majority + dark).contains(&wait.answering);
        let machine = &self.machines[index];
        if !is_bare || machine.may_have_forgotten {
            return;
        }
        // The log has caught up since another image of it was started, and only now hears of that run.
        if wait.doubt == LogDoubt::Displaced && machine.was_rolled_back {
            tracing::info!("the operator vouches for the disk despite a later run");
            self.process(index).driver.core.vouch_despite_later_run();
        } else if !machine.can_prove_log {
            tracing::info!("the operator vouches for the disk");
            self.process(index).driver.core.vouch();
        }
    }
}
