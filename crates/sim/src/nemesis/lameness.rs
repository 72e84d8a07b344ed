//! Faults under which a node goes on answering heartbeats. The others must commit all the same.

use std::{cell::RefCell, time::Duration};

use crate::dice::SECOND;
use crate::machine::Machine;
use crate::world::World;

/// Long enough for the load to fill the queues that hide such a fault at first.
const TIME_TO_BITE: Duration = Duration::from_secs(6);

impl World {
    pub(super) fn narrow_links(&mut self, victim: usize, until: Duration) {
        let narrow = (until, self.dice.size(200..=800) as usize);
        let links = &mut self.network.0.lock().links;
        links[victim].iter_mut().for_each(|to| to.narrow = narrow);
        links
            .iter_mut()
            .for_each(|from| from[victim].narrow = narrow);
    }

    /// Every machine must be healed, and the load running.
    pub fn check_a_lame_leader_stops_nobody(&mut self) {
        let mut others: Vec<_> = self.members().map(|(index, _)| index).collect();
        let is_sound = |index: &usize| {
            let machine = &self.machines[*index];
            machine.is_serving() && !machine.sync_sabotaged
        };
        let is_ready =
            self.is_at_full_strength() && self.spare_members() > 0 && others.iter().all(is_sound);
        let Some(leader) = self.leader().filter(|_| is_ready) else {
            return;
        };
        others.retain(|index| *index != leader);
        let for_ever = self.now + 1000 * SECOND;
        let ailments = &mut self.machines[leader].ailments;
        let kind = self.dice.below(3);
        match kind {
            0 => ailments.data_stalled_until = for_ever,
            1 => ailments.apply_stalled_until = for_ever,
            _ => self.narrow_links(leader, for_ever),
        }
        tracing::info!(leader, "the leader is lame");
        self.count("run: progress was demanded beside a lame leader");
        self.run_until(self.now + TIME_TO_BITE);
        // A leader stays while a majority gets through its links. The rest must send clients away.
        let (since, is_narrow, waiting) = (self.now, kind == 2, RefCell::new(others.clone()));
        self.demand("P8: a lame leader stopped the others", |world| {
            let has_written = |index: &usize| world.machines[*index].wrote_at > since;
            let is_excused =
                |machine: &Machine| machine.retired || (is_narrow && !machine.is_serving());
            let mut waiting = waiting.borrow_mut();
            waiting.retain(|index| !has_written(index) && !is_excused(&world.machines[*index]));
            waiting.is_empty() && others.iter().any(has_written)
        });
        self.heal();
    }
}
