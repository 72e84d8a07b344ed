//! An outage of every node that must end with no operator, and with as few voters as are promised.
//!
//! In the other stages the operator may vouch as soon as a bare majority answers, which would hide
//! a wait that ought to end by itself.

use crate::dice::{MS, SECOND};
use crate::world::World;

impl World {
    /// Every machine must be healed, and have caught up.
    pub fn check_an_outage_ends_unattended(&mut self) {
        let mut voters: Vec<_> = self.members().map(|(index, _)| index).collect();
        let are_sound = (self.members()).all(|(_, it)| it.is_serving() && !it.sync_sabotaged);
        let all_vote = voters.len() == self.oracle.membership.voters().count();
        if !(are_sound && all_vote && self.is_at_full_strength()) {
            return;
        }
        // Heartbeats spread that the last change of members has settled.
        self.run_until(self.now + SECOND);
        let power_fails = self.dice.one_in(2);
        let enough = match power_fails {
            true => voters.len().div_ceil(2) + 1,
            false => voters.len() / 2 + 1,
        };
        self.dice.shuffle(&mut voters);
        let (back, dark) = voters.split_at(enough.min(voters.len()));
        tracing::info!(power_fails, ?back, "an outage with no operator");
        self.count("run: an outage had to end unattended");
        for &index in dark {
            self.crash(index, power_fails, 1000 * SECOND);
        }
        for &index in back {
            let down_for = self.dice.time(10 * MS..=500 * MS);
            self.crash(index, power_fails, down_for);
        }
        self.nemesis.is_operator_away = true;
        self.demand("P8: an outage did not end by itself", |world| {
            back.iter().all(|index| world.machines[*index].is_serving())
        });
        self.nemesis.is_operator_away = false;
        self.heal();
        self.await_whole(&voters);
    }
}
