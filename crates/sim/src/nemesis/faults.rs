//! What each fault does.

use std::time::Duration;

use tidewater_storage::MemDisk;

use super::{Fault, Move};
use crate::dice::{MS, SECOND};
use crate::machine::{Loss, Machine, Task};
use crate::process::{ELECTION_HEARTBEATS, Input};
use crate::world::{Event, World};

impl World {
    pub(super) fn strike(&mut self, fault: Fault, victim: usize) {
        let mut all: Vec<_> = (0..self.machines.len()).collect();
        self.dice.shuffle(&mut all);

        let (left, right) = all.split_at(self.dice.below(all.len()));
        let time = if self.dice.one_in(3) {
            self.dice.time(SECOND..=10 * SECOND)
        } else {
            self.dice.time(10 * MS..=2 * SECOND)
        };
        let until = self.now + time;
        tracing::info!(?fault, victim, ?left, ?time, "fault");
        let (network, machine) = (self.network.clone(), &mut self.machines[victim]);
        match fault {
            Fault::Kill => self.crash(victim, false, time),
            Fault::PowerLoss => self.crash(victim, true, time),
            Fault::Blackout => {
                for &index in &all {
                    let down_for = self.dice.time(10 * MS..=SECOND);
                    self.crash(index, true, down_for);
                }
            }
            Fault::Ambush => {
                let task = self.dice.pick(&[
                    Task::Start,
                    Task::Log,
                    Task::Checkpoint,
                    Task::History,
                    Task::Chores,
                ]);
                machine.ailments.ambush = Some((task, self.dice.size(1..=10) - 1));
                if task == Task::Start {
                    self.crash(victim, true, time);
                }
            }
            Fault::Pause => network.0.lock().paused_until[victim] = until,
            Fault::Depose => {
                let Some(leader) = self.leader() else { return };
                let wakes_at = self.now + self.dice.time(2 * SECOND..=6 * SECOND);
                let mut wires = network.0.lock();
                wires.paused_until[leader] = wakes_at;
                wires.separate(&[leader], &all, wakes_at + time);
            }
            Fault::Isolate => network.0.lock().separate(&[victim], &all, until),
            Fault::Partition => network.0.lock().separate(left, right, until),
            Fault::OneWay => {
                let one = [victim];
                let (senders, receivers) =
                    self.dice.pick(&[(left, right), (&one, &all), (&all, &one)]);
                for &from in senders {
                    receivers
                        .iter()
                        .for_each(|to| network.0.lock().cut(from, *to, until));
                }
            }
            Fault::Partial | Fault::StallLinks => self.spoil_some_links(fault, time),
            Fault::Mute => {
                for &to in all.iter().skip(self.dice.below(3)) {
                    network.0.lock().links[victim][to].stalled_until = until;
                }
            }
            Fault::Chaos => network.0.lock().chaos = (until, self.dice.size(2..=32) as usize),
            Fault::FalseReset => {
                if let Some(id) = machine.id {
                    right
                        .iter()
                        .for_each(|peer| self.give(*peer, Input::Unreachable(id)));
                }
            }
            Fault::StallDisk => machine.ailments.disk_stalled_until = until,
            Fault::SlowDisk => right
                .iter()
                .for_each(|index| self.machines[*index].ailments.disk_slow_until = until),
            Fault::FullDisk => {
                machine.ailments.disk_full_until = until;
                machine
                    .disk
                    .set_capacity(Some(machine.disk.used_bytes() + self.dice.size(1..=8192)));
            }
            Fault::FailSync => {
                machine.sync_sabotaged = true;
                machine.disk.fail_next_sync();
            }
            Fault::StallApply => machine.ailments.apply_stalled_until = until,
            Fault::StepClock if self.dice.one_in(2) => machine.clock.step_back(self.now, time),
            Fault::StepClock => {
                machine
                    .clock
                    .step_forward(self.now, self.dice.time(MS..=100_000 * SECOND));
                self.oracle.note_clock_jump(self.now);
            }
            Fault::LagFrontEnd => self.give(victim, Input::Lag(time)),
            Fault::Overload => right
                .iter()
                .for_each(|index| self.machines[*index].ailments.overloaded_until = until),
            Fault::MoveLeader => self
                .leader()
                .into_iter()
                .for_each(|leader| self.move_leader(leader)),
            // With data lost, a change could leave too few who hold it.
            Fault::ChangeMembership
                if self.members().any(|(_, m)| m.damaged || m.loss.is_some()) =>
            {
                return;
            }
            Fault::ChangeMembership => self.change_membership(),
            Fault::RollBack if self.machines[victim].old_disk.is_none() => {
                return self.copy_disk(victim);
            }
            Fault::Wipe | Fault::RollBack | Fault::Damage => return self.lose_data(victim, fault),
            Fault::RollBackAWitness => self.set_up_betrayal(time),
        }
        self.count(&format!("fault: {fault:?}"));
    }

    fn spoil_some_links(&mut self, fault: Fault, longest: Duration) {
        let mut wires = self.network.0.lock();
        for a in 0..self.machines.len() {
            for b in (0..self.machines.len()).filter(|b| *b != a) {
                let until = self.now + self.dice.time(longest / 4..=longest);
                match fault {
                    Fault::Partial if self.dice.one_in(5) => wires.separate(&[a], &[b], until),
                    Fault::StallLinks if self.dice.one_in(3) => {
                        wires.links[a][b].stalled_until = until
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn copy_disk(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        // A disk from when the node was the only voter names no peer that could contradict it.
        if machine.config.initial_cluster.len() > 2 || machine.is_replica() {
            machine.old_disk = Some(machine.disk.image());
        }
    }

    fn set_up_betrayal(&mut self, time: Duration) {
        let Some(leader) = self.leader() else { return };
        let mut followers: Vec<_> = self
            .members()
            .map(|(index, _)| index)
            .filter(|index| *index != leader)
            .collect();
        self.dice.shuffle(&mut followers);
        let Some((&witness, others)) = followers.split_first() else {
            return;
        };
        self.copy_disk(witness);
        let (left_out, rest) = others.split_at(followers.len() / 2);
        let mut wires = self.network.0.lock();
        wires.separate(
            &[leader],
            left_out,
            self.now + time.min(500 * MS) * self.dice.pick(&[1, 4]),
        );
        // The witness's acknowledgements then count only after it has forgotten them.
        if self.dice.one_in(2) {
            let until = self.now + time.min(500 * MS) + self.dice.time(20 * MS..=SECOND);
            rest.iter()
                .for_each(|other| wires.links[leader][*other].stalled_until = until);
        }
        drop(wires);
        self.schedule(
            self.now + time.min(500 * MS),
            Event::Nemesis(Move::Betray { witness, leader }),
        );
    }

    pub(super) fn lose_data(&mut self, index: usize, fault: Fault) {
        let machine = &self.machines[index];
        let files = machine.disk.files();
        if machine.retired
            || (!machine.is_replica() && self.spare_members() == 0)
            || (fault == Fault::RollBack && machine.old_disk.is_none())
            || (fault != Fault::RollBack && !self.can_find_its_cluster(machine))
            || files.is_empty()
        {
            return;
        }
        tracing::info!(?fault, machine = index, "data lost");
        self.count(&format!("fault: {fault:?}"));
        let (power_fails, down_for) = (self.dice.one_in(2), self.dice.time(MS..=500 * MS));
        self.crash(index, power_fails, down_for);
        let machine = &mut self.machines[index];
        machine.loss.get_or_insert(Loss::Known);
        match fault {
            Fault::Wipe => machine.disk = MemDisk::new(),
            Fault::Damage => {
                let (path, size) = self.dice.pick(&files);
                machine.damaged = true;
                if machine
                    .disk
                    .files()
                    .iter()
                    .any(|(survivor, _)| *survivor == path)
                {
                    let offset = self.dice.below(size as usize + 1) as u64;
                    tracing::info!(path, offset, "damaged");
                    machine
                        .disk
                        .damage(&path, offset, self.dice.size(1..=1024) as usize);
                }
            }
            _ => {
                machine.disk = machine.old_disk.as_ref().expect("it was checked").image();
                machine.disk.power_loss(self.dice.number());
                machine.loss = Some(Loss::Hidden);
                let soon = self.now + self.settings.heartbeat * ELECTION_HEARTBEATS * 3 / 2;
                self.schedule(soon, Event::Nemesis(Move::Relieve));
            }
        }
    }

    /// Whether its flags name a live peer, which it needs once its identity file is gone.
    fn can_find_its_cluster(&self, machine: &Machine) -> bool {
        let config = &machine.config;
        let named = config
            .initial_cluster
            .iter()
            .flat_map(|(_, urls)| urls)
            .chain(&config.replica_of);
        let named: Vec<_> = named
            .filter(|url| !config.advertise_peer_urls.contains(url))
            .collect();
        let peers = self
            .members()
            .filter(|(_, peer)| named.contains(&&peer.config.advertise_peer_urls[0]));
        peers.count() > usize::from(self.operator.is_changing())
    }
}
