//! Faults on most members at once that leave every write somewhere.
//!
//! An ordinary run deals them only to a cluster at full strength, and still demands that it
//! recovers unaided. A reckless run deals them at any time, and spares no member.

use std::time::Duration;

use tidewater_wire::LogIndex;

use super::Fault;
use crate::machine::Loss;
use crate::volumes::Part;
use crate::world::World;

impl World {
    /// Returns whether it struck.
    pub(super) fn bring_disaster(&mut self, fault: Fault, time: Duration) -> bool {
        let reckless = self.nemesis.reckless;
        let is_plain = |world: &Self, index: usize| {
            let machine = &world.machines[index];
            machine.volumes.is_used() && machine.aside.is_none() && machine.twin.is_none()
        };
        let mut victims: Vec<_> = self.members().map(|(index, _)| index).collect();
        victims.retain(|index| is_plain(self, *index));
        let is_ready = self.oracle.membership.voters().count() > 1 && self.is_at_full_strength();
        if !reckless && !is_ready {
            return false;
        }
        self.dice.shuffle(&mut victims);
        let part = self.pick_part();
        let takes_state = match fault {
            Fault::AllVolumesLate => part != Part::Log,
            _ => fault == Fault::AllCheckpointsLost,
        };
        if takes_state && !reckless {
            let Some(keeper) = victims
                .iter()
                .position(|index| self.can_rebuild_the_rest(*index))
            else {
                return false;
            };
            victims.remove(keeper);
        } else if self.dice.one_in(2) {
            victims.truncate(victims.len() / 2 + 1);
        }
        // As a script run on every machine would. Chance alone nearly always leaves a damaged file.
        let removes_all = reckless && fault == Fault::AllCheckpointsLost && self.dice.one_in(2);
        let mut gaps = Vec::new();
        tracing::info!(?fault, ?victims, ?part, "disaster");
        self.taking_data(|world| {
            for index in victims {
                if fault == Fault::AllVolumesLate && !world.may_forget(index, part) {
                    continue;
                }
                world.knock_out(index, Loss::Known);
                match fault {
                    Fault::AllVolumesLate => {
                        let time = world.dice.time(time / 4..=time);
                        world.stand_in(index, part, world.blank_volumes(), time);
                    }
                    Fault::AllCheckpointsLost => world.lose_checkpoints(index, removes_all),
                    Fault::AllLogsRot => world.rot(index, &mut gaps),
                    _ => {
                        let machine = &mut world.machines[index];
                        machine.volumes = machine.volumes.noticed_copy();
                        world.supersede_earlier_logs(index);
                    }
                }
            }
        });
        true
    }

    pub(super) fn trimmed_anywhere(&self) -> LogIndex {
        let bases = self
            .members()
            .map(|(_, machine)| machine.volumes.log_notes.base);
        bases.max().unwrap_or_default()
    }

    /// Whether it is a voter that has synced everything that any member has trimmed.
    fn can_rebuild_the_rest(&self, index: usize) -> bool {
        let trimmed = self.trimmed_anywhere();
        (self.machines[index].id).is_some_and(|id| {
            self.oracle.membership.is_voter(id) && self.oracle.has_synced(id, trimmed)
        })
    }
}
