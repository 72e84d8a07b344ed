//! The restart note in a machine's memory, and the operator who vouches for a disk.

use tidewater_consensus::LogDoubt;

use crate::machine::{Loss, Machine};
use crate::world::World;

impl Machine {
    /// Whether its log is a copy or an old image, or has been displaced by the run of one.
    fn may_seem_old(&self) -> bool {
        let wait = (self.process.as_ref()).and_then(|it| it.driver.core.survey_wait());
        let is_displaced = wait.is_some_and(|wait| wait.doubt == LogDoubt::Displaced);
        self.loss >= Some(Loss::Stale)
            || (self.was_rolled_back && is_displaced)
            || self.runs_on_a_copy()
    }

    fn runs_on_a_copy(&self) -> bool {
        (self.process.as_ref()).is_some_and(|process| process.store.description().copied)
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
    /// majority of whole logs, without a note. Any other wait shows as a cluster that does not commit.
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
        let is_named = |machine: &Machine| wait.old_urls.iter().any(|url| url == machine.url());
        let old = (self.members())
            .filter(|(_, it)| it.may_seem_old() && is_named(it))
            .count();
        let majority = wait.voters / 2 + 1;
        let enough = majority + usize::from(needs_a_spare) + old;
        let is_bare = (majority..enough).contains(&wait.answering);
        let machine = &self.machines[index];
        if !is_bare || machine.may_have_forgotten {
            return;
        }
        // The log has caught up since another image of it was started, and only now hears of that run.
        if wait.doubt == LogDoubt::Displaced && machine.was_rolled_back {
            tracing::info!("the operator vouches for the disk despite a later run");
            self.process(index).driver.core.vouch_despite_later_run();
        } else if machine.runs_on_a_copy() && machine.loss < Some(Loss::Stale) {
            tracing::info!("the operator confirms that the copy is current");
            self.process(index).driver.core.accept_loss();
        } else if !machine.can_prove_log {
            tracing::info!("the operator vouches for the disk");
            self.process(index).driver.core.vouch();
        }
    }
}
