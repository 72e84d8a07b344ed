//! What each fault does.

use std::time::Duration;

use super::{Fault, Move};
use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::process::Input;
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
        let mut struck = true;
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
                    Task::Notary,
                    Task::Chores,
                ]);
                machine.ailments.ambush = Some((task, self.dice.size(1..=10) - 1));
                if task == Task::Start {
                    self.crash(victim, true, time);
                }
            }
            Fault::Migrate => struck = self.go_back_to_format_1(victim, time),
            Fault::Pause => network.0.lock().paused_until[victim] = until,
            Fault::Stutter => {
                let heartbeat = self.settings.heartbeat;
                let period = self.dice.time(heartbeat * 2..=heartbeat * 10);
                machine.ailments.stutter = (until + 2 * SECOND, period);
            }
            Fault::SilenceTwo => {
                for index in [victim, all[0]] {
                    network.0.lock().paused_until[index] = until;
                }
            }
            Fault::LongerPath => {
                let heartbeat = self.settings.heartbeat;
                let delay = self.dice.time(heartbeat / 2..=heartbeat * 9);
                let site = self.dice.pick(&[left, &[victim]]).to_vec();
                self.lengthen_paths(&site, delay, until + SECOND);
            }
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
                    let is_proxy_down = self.dice.one_in(2);
                    for &peer in right {
                        self.give(peer, Input::Unreachable(id));
                        if is_proxy_down {
                            self.give(peer, Input::Refused(id));
                        }
                    }
                }
            }
            Fault::Narrow => self.narrow_links(victim, until),
            Fault::StallData => machine.ailments.data_stalled_until = until,
            Fault::StallDisk => machine.ailments.disk_stalled_until = until,
            Fault::SlowDisk => right
                .iter()
                .for_each(|index| self.machines[*index].ailments.disk_slow_until = until),
            Fault::FullDisk => {
                machine.ailments.disk_full_until = until;
                let room = self.dice.size(1..=8192);
                (machine.volumes.each())
                    .for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + room)));
            }
            Fault::FailSync => {
                machine.sync_sabotaged = true;
                let disks: Vec<_> = machine.volumes.each().collect();
                self.dice.pick(&disks).fail_next_sync();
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
            Fault::ChangeMembership | Fault::Away
                if self.members().any(|(_, m)| m.damaged || m.loss.is_some()) =>
            {
                return;
            }
            Fault::ChangeMembership => self.change_membership(),
            Fault::Away => {
                let back_at = self.now + self.dice.time(3 * SECOND..=8 * SECOND);
                network.0.lock().paused_until[victim] = back_at;
                network.0.lock().separate(&[victim], &all, back_at);
                self.add_a_voter();
                self.schedule(self.now + 2 * SECOND, Event::Nemesis(Move::Crown));
            }
            Fault::RollBack | Fault::CopyBack if self.machines[victim].old_volumes.is_none() => {
                return self.copy_disk(victim);
            }
            Fault::Wipe
            | Fault::RollBack
            | Fault::CopyBack
            | Fault::Damage
            | Fault::LoseCheckpoints
            | Fault::LoseValues
            | Fault::RestoreAgain
            | Fault::LateVolume
            | Fault::ForeignVolume => struck = self.lose_data(victim, fault, time),
            Fault::Twin => struck = self.start_twin(victim, time),
            Fault::AllVolumesLate
            | Fault::AllCheckpointsLost
            | Fault::AllLogsRot
            | Fault::NewDisks => struck = self.bring_disaster(fault, time),
            Fault::StrandAFollower => struck = self.strand_a_follower(time + 3 * SECOND),
            Fault::RollBackAWitness => self.set_up_betrayal(time),
            Fault::LateBoots => self.set_up_late_boots(),
        }
        self.coverage
            .add(&format!("fault: {fault:?}"), struck.into());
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
}
