//! The faults that take a machine's data, or give it other data.

use std::time::Duration;

use super::{Fault, Move};
use crate::dice::{MS, SECOND};
use crate::machine::Loss;
use crate::volumes::{Part, Volumes};
use crate::world::{Event, World};

impl World {
    /// Returns whether the fault was within the limits, and so struck.
    pub(super) fn lose_data(&mut self, index: usize, fault: Fault, time: Duration) -> bool {
        let part = self.pick_part();
        let loss = match (fault, part) {
            (Fault::RollBack, Part::Log | Part::Both) => Loss::Hidden,
            (Fault::CopyBack, Part::Log | Part::Both) => Loss::Stale,
            _ => Loss::Known,
        };
        let machine = &self.machines[index];
        let is_possible = match fault {
            Fault::RollBack | Fault::CopyBack => {
                machine.old_volumes.is_some() && (part == Part::Both || machine.volumes.is_used())
            }
            Fault::Damage => self.nemesis.reckless || self.can_find_its_cluster(machine),
            Fault::LoseCheckpoints | Fault::LoseValues => true,
            Fault::Wipe => self.may_forget(index, part),
            Fault::RestoreAgain => {
                index < self.settings.layout.restored
                    && self.oracle.was_restored()
                    && self.may_forget(index, Part::Both)
            }
            Fault::LateVolume => machine.volumes.is_used() && self.may_forget(index, part),
            // More of them could bring the earlier cluster back to life.
            Fault::ForeignVolume => {
                index < self.settings.layout.founders
                    && self.settings.layout.first_voters() > 2
                    && !self.machines.iter().any(|machine| machine.stranger)
                    && machine.volumes.is_used()
                    && self.may_forget(index, Part::Both)
            }
            _ => unreachable!("{fault:?} loses nothing"),
        };
        if !is_possible || !self.may_lose(index, loss) {
            return false;
        }
        tracing::info!(?fault, machine = index, ?part, "data lost");
        self.taking_data(|world| {
            world.knock_out(index, loss);
            match fault {
                Fault::Damage => world.damage_a_file(index),
                Fault::LoseCheckpoints => world.lose_checkpoints(index, false),
                Fault::LoseValues => world.lose_values(index),
                Fault::Wipe => _ = world.put_in(index, part, world.blank_volumes()),
                Fault::RestoreAgain => {
                    let restored = world.restored_volumes(index);
                    world.put_in(index, Part::Both, restored);
                }
                Fault::LateVolume => world.stand_in(index, part, world.blank_volumes(), time),
                Fault::ForeignVolume => world.give_foreign_folders(index, part, time),
                _ => world.go_back(index, part, fault == Fault::CopyBack),
            }
        });
        self.machines[index].may_have_forgotten |= loss == Loss::Hidden;
        self.machines[index].was_rolled_back |= loss == Loss::Hidden;
        true
    }

    pub(super) fn pick_part(&mut self) -> Part {
        match self.settings.layout.separate_logs {
            true => self.dice.pick(&[Part::Data, Part::Log, Part::Both]),
            false => Part::Both,
        }
    }

    pub fn blank_volumes(&self) -> Volumes {
        Volumes::new(self.settings.layout.separate_logs)
    }

    /// Stops a machine so that its folders can be tampered with.
    pub(super) fn knock_out(&mut self, index: usize, loss: Loss) {
        let (power_fails, down_for) = (self.dice.one_in(2), self.dice.time(MS..=500 * MS));
        self.crash(index, power_fails, down_for);
        let machine = &mut self.machines[index];
        machine.loss = machine.loss.max(Some(loss));
        machine.can_prove_log = false;
    }

    /// Returns the folders that were taken out.
    fn put_in(&mut self, index: usize, part: Part, mut volumes: Volumes) -> Volumes {
        let machine = &mut self.machines[index];
        (machine.has_moved_since, machine.has_move_to_note) = (true, true);
        machine.volumes.exchange(part, &mut volumes);
        volumes
    }

    /// The machine runs on other folders for a time. Its own may have been retired when they return.
    pub(super) fn stand_in(&mut self, index: usize, part: Part, volumes: Volumes, time: Duration) {
        let own = self.put_in(index, part, volumes);
        self.machines[index].aside = Some((part, own));
        self.schedule(self.now + time + SECOND, Event::Nemesis(Move::Mount(index)));
    }

    pub(super) fn mount(&mut self, index: usize) {
        if let Some((part, own)) = self.machines[index].aside.take() {
            tracing::info!(machine = index, ?part, "its own folders are back");
            self.taking_data(|world| {
                world.knock_out(index, Loss::Known);
                world.put_in(index, part, own);
                world.machines[index].stranger = false;
            });
            let volumes = &mut self.machines[index].volumes;
            if part == Part::Data && volumes.has_superseded_log() {
                // A fault put this log in, and only the data folder that was away can tell.
                volumes.log_notes.incarnation = None;
            }
        }
    }

    /// Beside one folder of an earlier cluster, the other is the machine's own or empty.
    fn give_foreign_folders(&mut self, index: usize, mut part: Part, time: Duration) {
        let mut volumes = self.earlier_volumes(index);
        if self.dice.one_in(2) {
            let mut rest = self.blank_volumes();
            rest.exchange(part, &mut volumes);
            (volumes, part) = (rest, Part::Both);
        }
        self.stand_in(index, part, volumes, time);
        self.machines[index].stranger = true;
    }

    pub fn copy_disk(&mut self, index: usize) {
        let (machine, layout) = (&mut self.machines[index], self.settings.layout);
        // A disk from when the node was the only voter names no peer that could contradict it.
        let has_peers = machine.config.initial_cluster.len() > 2 && layout.first_voters() > 2;
        if (has_peers || machine.is_replica()) && machine.volumes.is_used() && !machine.stranger {
            machine.old_volumes = Some(machine.volumes.image());
            machine.has_moved_since = machine.has_move_to_note;
        }
    }

    fn go_back(&mut self, index: usize, part: Part, noticeably: bool) {
        let old = self.machines[index].old_volumes.as_ref();
        let old = old.expect("it was checked");
        let mut volumes = match noticeably {
            true => old.noticed_copy(),
            false => old.image(),
        };
        volumes.power_loss(self.dice.number());
        let machine = &self.machines[index];
        // The data folder notes each exchange, and takes a log from before one for superseded.
        let is_superseded = machine.has_moved_since && volumes.has_log_before(&machine.volumes);
        let is_outrun = || volumes.has_log_outrun_by(&machine.volumes, machine.tuning.log);
        if part == Part::Log && (is_superseded || is_outrun()) {
            volumes.log_notes.incarnation = None;
        }
        if noticeably {
            self.supersede_earlier_logs(index);
        }
        self.put_in(index, part, volumes);
    }

    /// If a copy of a log keeps its incarnation, no earlier log may.
    pub(super) fn supersede_earlier_logs(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let aside = machine.aside.as_mut().map(|(_, own)| own);
        for earlier in machine.old_volumes.iter_mut().chain(aside) {
            earlier.log_notes.incarnation = None;
        }
    }
}
