//! Two holders of the last writes go back at once: one silently, and one on a running machine.
//!
//! The random faults deal only one rollback at a time, since a power cut could take the restart note
//! that shows the second.

use crate::dice::{MS, SECOND};
use crate::machine::Loss;
use crate::world::World;

impl World {
    /// Every machine must be healed, and have caught up. The oracle notices any write that is lost.
    pub fn check_two_rollbacks_lose_nothing(&mut self) {
        let mut voters: Vec<_> = self.members().map(|(index, _)| index).collect();
        let are_sound = (self.members()).all(|(_, it)| it.is_serving() && !it.sync_sabotaged);
        let all_vote = voters.len() == self.oracle.membership.voters().count();
        if !(are_sound && all_vote && self.is_at_full_strength() && self.spare_members() >= 2) {
            return;
        }
        let Some(leader) = self.leader() else { return };
        self.dice.shuffle(&mut voters);
        voters.sort_by_key(|index| *index != leader);
        let (holders, behind) = voters.split_at(voters.len() / 2 + 1);
        let (noted, silent) = (holders[1], holders[2]);
        let images = [noted, silent].map(|index| (index, self.machines[index].volumes.image()));

        let (before, cut_at) = (self.oracle.revision(), self.now + 300 * MS);
        self.network.0.lock().separate(holders, behind, cut_at);
        (0..self.dice.size(1..=8)).for_each(|_| self.put_a_value(leader, false));
        self.run_until(cut_at);
        tracing::info!(noted, silent, ?behind, "two disks go back");
        let has_written = self.oracle.revision() > before;
        (self.coverage).add("run: two disks lost the last writes", has_written.into());

        for &index in &voters {
            let is_late = holders.contains(&index) && index != noted && index != silent;
            let down_for = match is_late {
                true => self.dice.time(4 * SECOND..=10 * SECOND),
                false => self.dice.time(10 * MS..=500 * MS),
            };
            let power_fails = index == silent || (index != noted && self.dice.one_in(2));
            self.crash(index, power_fails, down_for);
        }
        self.taking_data(|world| {
            for (index, image) in images {
                image.power_loss(world.dice.number());
                let machine = &mut world.machines[index];
                (machine.volumes, machine.loss) = (image, Some(Loss::Hidden));
                (machine.may_have_forgotten, machine.can_prove_log) = (true, false);
            }
        });
        self.await_whole(&voters);
    }
}
