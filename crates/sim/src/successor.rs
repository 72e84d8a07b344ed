//! A cluster meets one that was restored from it, at the addresses of a minority of its members.
//!
//! The oracle knows one history, so the successor's nodes do not run. They only answer dials, and
//! describe themselves. Every machine must be healed and whole before either stage.

use std::mem::replace;

use tidewater_node::machine::{Identity, Stage};
use tidewater_wire::{Ancestry, ClusterId};

use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::volumes::Volumes;
use crate::world::World;

pub const SUCCESSOR: ClusterId = ClusterId(2);

impl World {
    /// All nodes stop, and a successor takes over some addresses. The other nodes return, and must
    /// commit nothing, even once the successor is out of reach. The operator then overrules that.
    pub fn return_from_a_lost_site(&mut self) {
        let taken = 1 + self.dice.below(2);
        let (taken, returning) = self.split_founders(taken);
        self.restart_at_random(&returning);
        taken
            .iter()
            .for_each(|index| self.hand_to_successor(*index, false));
        let committed = self.oracle.committed();
        for successor_answers in [true, false] {
            if !successor_answers {
                (taken.iter()).for_each(|index| self.machines[*index].successor = None);
                self.restart_at_random(&returning);
            }
            let stops: Vec<_> = self.machines.iter().map(|machine| machine.stops).collect();
            self.demand("P9: a superseded node ran on", |world| {
                let has_committed = world.oracle.committed() > committed;
                assert!(!has_committed, "P9: a superseded cluster committed");
                (returning.iter()).all(|index| world.machines[*index].stops >= stops[*index] + 2)
            });
        }

        for index in &returning {
            self.machines[*index].config.ignore_successor = Some(SUCCESSOR);
        }
        self.take_back(&taken);
        self.await_whole(&[taken, returning].concat());
        self.count("run: a lost site returned");
    }

    /// A backup is restored on one member: first within reach of the others, and then out of it, so
    /// that it founds a rehearsal. The others must go on, also after they have all restarted.
    pub fn outlive_a_rehearsal(&mut self) {
        let (taken, rest) = self.split_founders(1);
        self.restore_beside_the_cluster(taken[0]);
        let stops = |world: &Self| -> u32 { rest.iter().map(|it| world.machines[*it].stops).sum() };
        let before = stops(self);
        self.hand_to_successor(taken[0], true);
        self.run_until(self.now + 2 * SECOND);
        for _ in 0..3 {
            let victims = 1 + self.dice.below(rest.len());
            self.restart_at_random(&rest[..victims]);
            self.await_whole(&rest);
        }
        assert_eq!(stops(self), before, "P8: a rehearsal stopped a node");
        self.take_back(&taken);
        self.count("run: a rehearsal was outlived");
    }

    fn restore_beside_the_cluster(&mut self, index: usize) {
        self.crash(index, true, MS);
        let restored = Volumes::new(self.settings.layout.separate_logs);
        let machine = &mut self.machines[index];
        let identity = Identity::founder(&machine.config, SUCCESSOR.0).expect("it is a founder");
        let disks = restored.disks().expect("the disk is new");
        identity.save(&disks.data).expect("the disk is new");
        let (own, stops) = (replace(&mut machine.volumes, restored), machine.stops);
        machine.stranger = true;
        self.demand("P9: a restore beside its cluster ran on", |world| {
            world.machines[index].stops >= stops + 2
        });
        self.crash(index, true, MS);
        (self.machines[index].volumes, self.machines[index].stranger) = (own, false);
        self.await_whole(&[index]);
    }

    /// So many founders, picked at random, and the others.
    fn split_founders(&mut self, count: usize) -> (Vec<usize>, Vec<usize>) {
        let mut picked: Vec<_> = (0..self.settings.layout.founders).collect();
        self.dice.shuffle(&mut picked);
        let others = picked.split_off(count);
        (picked, others)
    }

    fn restart_at_random(&mut self, nodes: &[usize]) {
        let (power_fails, spread) = (self.dice.one_in(2), self.dice.pick(&[20 * MS, 8 * SECOND]));
        for index in nodes {
            let down_for = self.dice.time(10 * MS..=spread);
            self.crash(*index, power_fails, down_for);
        }
    }

    fn hand_to_successor(&mut self, index: usize, is_rehearsal: bool) {
        let mut node = self.process(index).store.description();
        let generation = node.identity.generation().successor(1);
        node.identity.membership.ancestry = Some(Ancestry {
            predecessor: node.identity.cluster,
            generation: match is_rehearsal {
                true => generation.rehearsed_by(SUCCESSOR),
                false => generation,
            },
        });
        node.identity.cluster = SUCCESSOR;
        node.identity.membership.lineage ^= 1;
        node.stage = self.dice.pick(&[Stage::Led, Stage::Leaderless]);
        self.crash(index, true, MS);
        let machine = &mut self.machines[index];
        (machine.departed, machine.successor) = (true, Some(node));
    }

    /// Starts these machines on their own folders again.
    fn take_back(&mut self, nodes: &[usize]) {
        for index in nodes {
            let machine = &mut self.machines[*index];
            (machine.departed, machine.successor) = (false, None);
            self.wake_within(*index, Task::Start, 10 * MS);
        }
    }
}
