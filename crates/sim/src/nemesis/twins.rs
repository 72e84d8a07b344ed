//! A second live process for one member, like the pod that replaces one on a cut-off host.

use std::time::Duration;

use super::Move;
use crate::dice::{MS, SECOND};
use crate::machine::{Loss, MAX_MACHINES, MAX_TWINS, Task};
use crate::volumes::Part;
use crate::world::{Event, World};

impl World {
    /// Returns whether it was within the limits.
    pub(super) fn start_twin(&mut self, original: usize, time: Duration) -> bool {
        let machine = &self.machines[original];
        if machine.is_replica()
            || !machine.volumes.is_used()
            || self.nemesis.twins == MAX_TWINS
            || !self.may_lose(original, Loss::Known)
            || !self.may_forget(original, Part::Both)
        {
            return false;
        }
        self.nemesis.twins += 1;
        // Copies are trusted once they are a majority, and the originals must then have stopped.
        let copy =
            (!self.nemesis.reckless && self.dice.one_in(3)).then(|| machine.volumes.noticed_copy());
        let twin = self.add_machine(machine.config.clone());
        tracing::info!(original, twin, copied = copy.is_some(), "a twin starts");
        if let Some(copy) = copy {
            copy.power_loss(self.dice.number());
            let flaws = (
                self.machines[original].damaged,
                self.machines[original].sync_sabotaged,
            );
            let machine = &mut self.machines[twin];
            (machine.volumes, (machine.damaged, machine.sync_sabotaged)) = (copy, flaws);
        }
        self.machines[twin].twin = Some(original);
        self.machines[original].twin = Some(twin);
        if !self.dice.one_in(4) {
            let all: Vec<_> = (0..self.machines.len()).collect();
            let mut until = self.now + self.dice.time(500 * MS..=4 * SECOND);
            if self.dice.one_in(3) {
                until = self.now + 5 * SECOND;
                self.nemesis.staged_until = until;
            }
            self.network.0.lock().separate(&[original], &all, until);
        }
        self.reroute(twin, true);
        self.schedule(
            self.now + time + 2 * SECOND,
            Event::Nemesis(Move::EndTwins(twin)),
        );
        true
    }

    /// Changes which peers find which of the two, and may split the network the same way.
    pub(super) fn reroute(&mut self, one: usize, all_find_it: bool) {
        let Some(other) = self.machines[one].twin else {
            return;
        };
        let mut sides = [Vec::new(), Vec::new()];
        for caller in 0..MAX_MACHINES {
            let finds_one =
                caller == one || (caller != other && (all_find_it || self.dice.one_in(2)));
            self.machines[one].found_by[caller] = finds_one;
            self.machines[other].found_by[caller] = !finds_one;
            sides[usize::from(finds_one)].push(caller);
        }
        tracing::info!(?sides, "rerouted");
        if !all_find_it && self.dice.one_in(2) {
            let until = self.now + self.dice.time(500 * MS..=4 * SECOND);
            self.network.0.lock().separate(&sides[0], &sides[1], until);
        }
        let next = self.now + self.dice.time(500 * MS..=3 * SECOND);
        self.schedule(next, Event::Nemesis(Move::Reroute(one)));
    }

    /// Says that a leader is logging a change of voters, which may be the moment to split twins.
    pub fn tempt_twins(&mut self, leader: usize) {
        if self.now < self.nemesis.staged_until || (self.nemesis.twins > 0 && self.dice.one_in(2)) {
            self.schedule(self.now, Event::Nemesis(Move::SplitTwins(leader)));
        }
    }

    /// The leader commits the change, and only a minority and the newer twin hear that it has. The
    /// rest get the older twin back, and would be a majority of the former voters.
    pub(super) fn split_twins(&mut self, leader: usize) {
        let mut pairs = self.machines.iter().enumerate();
        let Some((older, newer)) = pairs.find_map(|(index, machine)| Some((index, machine.twin?)))
        else {
            return;
        };
        let mut rest: Vec<_> = self.members().map(|(index, _)| index).collect();
        rest.retain(|index| ![leader, older, newer].contains(index));
        self.dice.shuffle(&mut rest);
        let mut informed = rest.split_off(rest.len().div_ceil(2));
        informed.extend([leader, newer]);
        rest.push(older);
        tracing::info!(?informed, ?rest, "split at a change of voters");
        self.count("run: twins were split at a change of voters");
        let (mut wires, until) = (self.network.0.lock(), self.now + 4 * SECOND);
        wires.separate(&rest, &rest, self.now);
        for from in informed {
            rest.iter().for_each(|to| wires.cut(from, *to, until));
        }
    }

    /// Switches either of the two off for good.
    pub(super) fn end_twins(&mut self, one: usize) {
        let Some(other) = self.machines[one].twin else {
            return;
        };
        let (stays, goes) = self.dice.pick(&[(one, other), (other, one)]);
        tracing::info!(stays, goes, "a twin is switched off");
        self.taking_data(|world| {
            world.stop(goes);
            let blank = world.blank_volumes();
            let gone = &mut world.machines[goes];
            (gone.twin, gone.retired, gone.departed) = (None, true, true);
            (gone.volumes, gone.found_by) = (blank, [false; MAX_MACHINES]);
        });
        let survivor = &mut self.machines[stays];
        (survivor.twin, survivor.found_by) = (None, [true; MAX_MACHINES]);
        survivor.loss = survivor.loss.max(Some(Loss::Known));
        self.wake_within(stays, Task::Start, 10 * MS);
    }
}
