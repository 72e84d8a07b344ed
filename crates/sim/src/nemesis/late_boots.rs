//! A power cut in which one disk goes back, and the other holders of the last writes boot late.

use super::{Fault, Move};
use crate::dice::{MS, SECOND};
use crate::world::{Event, World};

impl World {
    /// Has a bare majority commit for a moment, and then cuts the power.
    pub(super) fn set_up_late_boots(&mut self) {
        let Some(leader) = self.leader() else { return };
        let mut holders: Vec<_> = self.members().map(|(index, _)| index).collect();
        self.dice.shuffle(&mut holders);
        holders.sort_by_key(|index| *index != leader);
        let behind = holders.split_off(holders.len() / 2 + 1);
        let forgetful = holders.swap_remove(self.dice.below(holders.len()));
        self.copy_disk(forgetful);
        let cut_at = self.now + self.dice.time(50 * MS..=400 * MS);
        self.network.0.lock().separate(&[leader], &behind, cut_at);
        let late = holders;
        self.schedule(cut_at, Event::Nemesis(Move::BootLate { forgetful, late }));
    }

    pub(super) fn boot_late(&mut self, forgetful: usize, late: &[usize]) {
        self.strike(Fault::RollBack, forgetful);
        let is_rolled_back = self.machines[forgetful].may_have_forgotten;
        (self.coverage).add(
            "run: a rolled-back disk with late boots",
            is_rolled_back.into(),
        );
        for index in 0..self.machines.len() {
            let down_for = match late.contains(&index) {
                true => self.dice.time(4 * SECOND..=10 * SECOND),
                false => self.dice.time(10 * MS..=500 * MS),
            };
            self.crash(index, true, down_for);
        }
    }
}
